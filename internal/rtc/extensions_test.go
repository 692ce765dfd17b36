package rtc

import (
	"testing"
	"time"

	"github.com/pion/rtp"
)

func TestPionReadsOurHeaderExtensionsInEitherForm(t *testing.T) {
	for _, ids := range [][2]uint8{{3, 0}, {0, 5}, {3, 5}, {15, 0}, {0, 15}, {3, 20}, {20, 5}} {
		h := Header{TransportID: ids[0], TransportSeq: 0x1234, PlayoutID: ids[1], Playout: NewPlayoutDelay(174*time.Millisecond, 2*time.Second)}
		wire := h.append(nil, false)
		var read rtp.Header
		if n, err := read.Unmarshal(wire); err != nil || n != len(wire) || n+tagSize != h.Overhead() || n > headerSize+maxExtensionsSize {
			t.Fatalf("ids %v: pion read %d of %d bytes, the overhead is %d, and the error %v", ids, n, len(wire), h.Overhead(), err)
		}
		var transport rtp.TransportCCExtension
		if err := transport.Unmarshal(read.GetExtension(h.TransportID)); h.TransportID != 0 &&
			(err != nil || transport.TransportSequence != 0x1234) {
			t.Errorf("ids %v: read %+v, %v", ids, transport, err)
		}
		var playout rtp.PlayoutDelayExtension
		if err := playout.Unmarshal(read.GetExtension(h.PlayoutID)); h.PlayoutID != 0 &&
			(err != nil || playout.MinDelay != 17 || playout.MaxDelay != 200) {
			t.Errorf("ids %v: read %+v, %v", ids, playout, err)
		}
	}
}
