package store

import (
	"testing"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/addendum"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// Such a room's air log is empty, which must not be taken for one that was lost.
func TestNothingIsQuarantinedInARoomWhereNobodyWasEverOnAir(t *testing.T) {
	s := newShow(t)
	handIn := func(letter byte) {
		t.Helper()
		p := trunk.Packet{Straggler: true, Seq: int64(letter), Payload: []byte{letter}}
		p.Capture = second(20)
		run := trunk.Run{Speaker: guest, Stream: trunk.QuarantineStream(1), Slack: 1000, Records: p.Append(nil)}
		s.must(s.handIn(addendum.Run{Run: run, Arrived: second(20)}))
		s.wantQuarantined("")
		s.wantSaved("")
	}
	handIn('a')
	s.change(room.End, room.Host, 70)
	s.retire()
	handIn('b')
	s.must(s.archiver(s.kv).archive(t.Context()))
	s.wantNothingInTheLedger()
	handIn('c')
}
