package leftover

import (
	"testing"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

func TestAPacketThatSeemedToFollowAMuteIsSavedOnceItsRelayProvesItsAge(t *testing.T) {
	for cutsBetween := range 3 {
		r := newRig(t)
		r.air.Revocations = []room.Revocation{{Speaker: room.Host, Since: 1, Version: 2}}
		r.air.Revocations[0].Relayed = frameTime(50)
		send := func(seq, captured int64, proved bool) {
			p := trunk.Packet{Seq: seq, Time: 800 * seq, Straggler: proved, Payload: []byte{1}}
			p.Capture, p.Unbounded = frameTime(captured), !proved
			r.Receive(trunk.Run{Speaker: room.Host, Stream: stream, Source: 1, Records: p.Append(nil)})
		}
		send(10, 49, false)
		send(11, 49, false)
		for range cutsBetween {
			r.want(Cut{}, "")
		}
		send(10, 10, true)
		send(11, 49, false)
		r.want(Cut{}, "-10")
	}
}
