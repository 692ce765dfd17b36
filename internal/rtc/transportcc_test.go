package rtc

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/pion/interceptor/pkg/twcc"
	"github.com/pion/rtcp"
)

// Pion's recorder writes runs and both kinds of vector, as the loss and the reordering call for.
func TestWeReadPionsTransportFeedback(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, loss := range []float64{0, 0.1, 0.9} {
		for _, jitter := range []int{1, 100} {
			recorder, want := twcc.NewRecorder(1), map[uint16]time.Duration{}
			for i := range 300 {
				if seq := uint16(65400 + i); i == 0 || random.Float64() >= loss {
					want[seq] = time.Minute + time.Duration(i+random.IntN(jitter))*time.Millisecond
					recorder.Record(2, seq, want[seq].Microseconds())
				}
			}
			raw, _ := rtcp.Marshal(recorder.BuildFeedbackPacket())
			got := map[uint16]time.Duration{}
			for m := range Messages(raw) {
				f, _ := ParseTransportFeedback(m.Body)
				for seq := f.First; f.Count > 0; seq++ {
					if arrival, ok := f.Next(); ok {
						got[seq] = arrival
					}
				}
			}
			if diff := cmp.Diff(want, got); diff != "" {
				t.Errorf("loss %v, jitter %d ms:\n%s", loss, jitter, diff)
			}
		}
	}
}

func FuzzTransportFeedback(f *testing.F) {
	f.Add([]byte{0, 1, 0, 9, 0, 0, 1, 0, 0x20, 0, 0x20, 2, 0xd8, 0, 1, 2, 3, 0xff, 0xfe})
	f.Fuzz(func(_ *testing.T, b []byte) {
		for feedback, _ := ParseTransportFeedback(b); feedback.Count > 0; {
			feedback.Next()
		}
	})
}
