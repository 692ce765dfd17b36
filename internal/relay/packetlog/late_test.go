package packetlog

import (
	"testing"

	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/addendum"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

func TestAnUploadThatEndsInsideABacklogNamesThePacketsThatFollow(t *testing.T) {
	const size, packets = 50_000, 2 * addendum.MaxBytes / 50_000
	s := open(t.TempDir())
	for seq := range int64(packets) {
		p := trunk.Packet{Video: true, Seq: seq, Payload: make([]byte, size)}
		p.Capture = second(1) + clock.Time(seq)
		var d draft
		d.add(trunk.Run{Speaker: 1, Stream: trunk.NewStream(1, 1), Source: 1, Arrived: p.Capture, Records: p.Append(nil)})
		s.add("red", &d)
	}
	s.End("red", nil)
	log := s.Late(1).Logs[0]
	if len(log.Runs) >= packets || len(log.Later) == 0 {
		t.Fatalf("the upload has %d runs of %d, and %d later ones", len(log.Runs), packets, len(log.Later))
	}
	for p := range log.Later[len(log.Later)-1].Packets() {
		if p.Seq != packets-1 || len(p.Payload) > 0 {
			t.Errorf("the last is packet %d of %d, with %d bytes", p.Seq, packets, len(p.Payload))
		}
	}
}
