package leftover

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/lab/knownbug"
	"kiteline.dev/kiteline/internal/recording/track"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc/capture"
	"kiteline.dev/kiteline/internal/wire/trunk"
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
	r.Policy.NoQuarantine = true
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

func TestASuccessorSavesNoContextFromUnderAVideoPause(t *testing.T) {
	for _, passed := range []time.Duration{2 * time.Second, time.Hour} {
		seats := room.Seats{Version: 3, Seat: [room.MaxSeats]room.Seat{{Speaker: room.Host, Since: 1}}}
		seats.VideoPauses = []room.VideoPause{{Version: 3, Speaker: room.Host, From: frameTime(0), To: frameTime(2)}}
		seats.MakeRoom(frameTime(2).Add(passed))
		r := &rig{t: t}
		r.Policy.NoQuarantine = true
		r.Seat(frameTime(2).Add(passed), &seats)
		r.film(0, 20, 0, 1, 2, 3)
		r.want(Cut{Mixed: shown(0, 2)}, "-3")
	}
}

func TestARecentPauseCostsOtherSpeakersNoContextAtATakeover(t *testing.T) {
	seats := room.Seats{Version: 3, Seat: [room.MaxSeats]room.Seat{{Speaker: room.Host, Since: 1}}}
	seats.VideoPauses = []room.VideoPause{{Version: 3, Speaker: 2, From: frameTime(0), To: frameTime(2)}}
	seats.MakeRoom(frameTime(150))
	r := &rig{t: t}
	r.Seat(frameTime(150), &seats)
	r.film(0, 20, 0, 1, 2, 3)
	r.want(Cut{Mixed: shown(0, 0, 1, 2)}, "-0 -1 -2 -3")
}

func TestSpeechAfterARejoinIsNotDatedByTheLastDevicesClock(t *testing.T) {
	expectOnTime(t, changeDevice(t, 3, 1))
}

func TestSpeechFromADeviceThatTakesASeatOverIsNotDatedByTheLastOnesClock(t *testing.T) {
	expectOnTime(t, changeDevice(t, 1, trunk.SerialOf("a phone", 2)))
}

// A stream's name has eight bits of its client's, so two clients may share them.
func TestSpeechFromADeviceWhoseNameCollidesIsNotDatedByTheLastOnesClock(t *testing.T) {
	bug := knownbug.Expect(t, "A second device on a poor link can be dated by the first one's clock")
	bug.Measure("seconds by which the packet is off", changeDevice(t, 1, 2).Abs().Seconds(), 0.05, 6.1)
}

func expectOnTime(t *testing.T, off time.Duration) {
	t.Helper()
	if off.Abs() > 50*time.Millisecond {
		t.Errorf("the packet lies %v from its time", off)
	}
}

// changeDevice has a second device send a stream, and returns how far from its own time that is saved.
func changeDevice(t *testing.T, since, serial uint64) time.Duration {
	r := newRig(t)
	send := func(stream trunk.Stream, bounds capture.Bounds) {
		p := trunk.Packet{Bounds: bounds, Payload: []byte{1}}
		r.Receive(trunk.Run{Speaker: room.Host, Stream: stream, Source: 1, Records: p.Append(nil)})
	}
	send(trunk.NewStream(1, 1), capture.Bounds{Capture: frameTime(0), Error: 10 * time.Millisecond, Sender: 100_000})
	r.want(Cut{}, "-0")
	r.Seat(frameTime(99), &room.Seats{Version: 3, Seat: [room.MaxSeats]room.Seat{{Speaker: room.Host, Since: since}}})
	// Its clock is 6 s behind.
	send(trunk.NewStream(since, serial), capture.Bounds{Capture: frameTime(100), Doubt: capture.Doubt{Unbounded: true}, Sender: 104_000})
	r.want(Cut{}, "-0")
	saved, err := track.Decode(r.last.Chunks[0].Data)
	if err != nil {
		t.Fatal(err)
	}
	return saved[0].Capture.Sub(frameTime(100))
}

func TestAPictureThatMayPrecedeTheCamerasReturnIsNotSaved(t *testing.T) {
	seats := room.Seats{Version: 3, Seat: [room.MaxSeats]room.Seat{{Speaker: room.Host, Since: 1}}}
	seats.VideoPauses = []room.VideoPause{{Version: 3, Speaker: room.Host, From: frameTime(0), To: frameTime(2).Add(-30 * time.Millisecond)}}
	r := &rig{t: t}
	r.Policy.NoQuarantine = true
	r.Seat(frameTime(2), &seats)
	for n := int64(1); n <= 3; n++ {
		p := trunk.Packet{Video: true, VP8: true, Marker: true, Seq: n, Time: 9000 * n, Payload: []byte{0x10}}
		p.Bounds = capture.Bounds{Capture: frameTime(n), Error: 60 * time.Millisecond}
		r.Receive(trunk.Run{Speaker: room.Host, Stream: stream, Source: 1, Records: p.Append(nil)})
	}
	r.want(Cut{}, "-3")
}

func TestAForgottenPauseCostsOtherSpeakersNoVideoAtATakeover(t *testing.T) {
	seats := room.Seats{Version: 3, Seat: [room.MaxSeats]room.Seat{{Speaker: room.Host, Since: 1}}}
	seats.VideoPauses = []room.VideoPause{{Version: 3, Speaker: 2, From: frameTime(0), To: frameTime(2)}}
	later := frameTime(2).Add(time.Hour)
	seats.MakeRoom(later)
	r := &rig{t: t}
	r.Seat(later, &seats)
	r.film(0, 20, 0, 1, 2, 3)
	r.want(Cut{Mixed: shown(0, 0, 1, 2)}, "-0 -1 -2 -3")
}

// The speaker's relay has missed a mute at 5 s and its unmute at 10 s. Only its own runs have a slack.
func TestACopyThatComesFirstCostsNoSpeechAfterAMissedUnmute(t *testing.T) {
	for name, cuts := range map[string]int{"the copy is open": 0, "it is refused": 1, "it is forgotten": 3} {
		t.Run(name, func(t *testing.T) {
			r, seats := newRig(t), room.Seats{Version: 3}
			r.Policy.NoQuarantine = true
			seats.Seat[0], seats.FirstSince[0], seats.OnAirAt[0] = room.Seat{Speaker: room.Host, Since: 3}, 1, frameTime(100)
			seats.Revocations.Latest = []room.Revocation{{Version: 2, Speaker: room.Host, Since: 1}}
			seats.Revocations.Latest[0].Relayed = frameTime(50)
			r.Seat(frameTime(100), &seats)
			send := func(slack trunk.Slack) {
				for _, n := range []int64{40, 70, 121, 150, 151} {
					p := trunk.Packet{Seq: n, Time: 800 * n, Bounds: capture.Bounds{Capture: frameTime(n)}, Payload: []byte{1}}
					r.Receive(trunk.Run{Speaker: room.Host, Stream: stream, Source: 1, Slack: slack, Records: p.Append(nil)})
				}
			}
			send(0)
			want := "-40 -150 -151"
			for range cuts {
				r.cut(Cut{})
				want = "-150 -151"
			}
			send(trunk.SlackOf(time.Second))
			r.want(Cut{}, want)
			send(trunk.SlackOf(time.Second))
			r.want(Cut{}, "")
		})
	}
}
