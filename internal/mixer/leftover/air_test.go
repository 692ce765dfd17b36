package leftover

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/capture"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/trunk"
)

// unmutedAt returns a rig whose stream began with an unmute at the time of a frame.
func unmutedAt(t *testing.T, frame int64) (*rig, func(n int64, stamp capture.Bounds)) {
	r, seats := newRig(t), room.Seats{Version: 3}
	seats.Seat[0], seats.FirstSince[0], seats.OnAirAt[0] = room.Seat{Speaker: room.Host, Since: 3}, 1, frameTime(frame)
	r.Seat(frameTime(frame), &seats)
	return r, func(n int64, stamp capture.Bounds) {
		p := trunk.Packet{Seq: n, Time: 800 * n, Bounds: stamp, Payload: []byte{1}}
		r.Receive(trunk.Run{Speaker: room.Host, Stream: trunk.NewStream(3, 1), Source: 1, Records: p.Append(nil)})
	}
}

// The sender stalls across its unmute, and then sends all at once on a connection whose relay has nothing to date that by.
func TestSpeechThatLaterPacketsShowToPrecedeAnUnmuteIsNotSaved(t *testing.T) {
	r, send := unmutedAt(t, 50)
	for n := int64(46); n <= 52; n++ {
		send(n, capture.Bounds{Capture: frameTime(52), Error: 10 * time.Millisecond})
	}
	r.want(Cut{}, "-50 -51 -52")
}

func TestARelayWhoseClockIsBehindLosesNoSpeechAfterAnUnmute(t *testing.T) {
	r, send := unmutedAt(t, 50)
	for n := int64(47); n <= 50; n++ {
		send(n, capture.Bounds{Capture: frameTime(n), Error: 10 * time.Millisecond})
	}
	r.want(Cut{}, "-47 -48 -49 -50")
}
