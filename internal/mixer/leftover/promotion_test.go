package leftover

import (
	"slices"
	"testing"

	"kiteline.dev/kiteline/internal/recording/track"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// The other relay's copy has no lower bound, and may come parts before the original.
func TestAQuarantinedPacketIsPromotedThoughItsCopyCameFirst(t *testing.T) {
	for partsApart := range 4 {
		m := newModerated(t)
		m.write(room.Mute, 1)
		since := m.seats.Seat[0].Since
		m.write(room.Unmute, 2)
		m.Seat(frameTime(2), new(m.seats))
		p := trunk.Packet{Seq: 1, Straggler: true, Payload: []byte{1}}
		p.Capture = frameTime(2).Add(2 * room.MaxClockError)
		p.AllowPromotion(since)
		run := trunk.Run{Speaker: room.Host, Stream: trunk.QuarantineStream(1), Source: 3, Arrived: p.Capture, Records: p.Append(nil)}
		m.Receive(run)
		for range partsApart {
			m.cut(Cut{})
			m.answer()
		}
		run.Slack = 100
		m.Receive(run)
		m.cut(Cut{})
		inTrack := func(c track.Chunk) bool {
			packets, _ := track.Decode(c.Data)
			return !c.Quarantined && len(packets) == 1 && packets[0].Stream.Within(m.seats.Seat[0].Since)
		}
		if !slices.ContainsFunc(m.last.Chunks, inTrack) {
			t.Errorf("with the copy %d parts ahead, the part has %+v", partsApart, m.last.Chunks)
		}
	}
}
