package store

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/addendum"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// returns maps each change that takes a speaker off the air, and leaves them their seat, to the one that ends it.
var returns = map[room.Op]room.Op{room.Mute: room.Unmute, room.Backstage: room.OnStage}

func storeClock() clock.Time { return second(100) }

// dated is sent, from a relay that knows the packet to be less than 100 ms older than that.
func dated(letter byte, since uint64, at float64) addendum.Run {
	run := sent(letter, since, at)
	run.Slack = 100
	return run
}

// handInAt hands in runs while their relay's clock reads a time.
func (s *show) handInAt(now clock.Time, runs ...addendum.Run) {
	s.must(addendum.Upload(s.t.Context(), s.server.Client(),
		s.server.Listener.Addr().String(), []addendum.Log{{Room: showID, Runs: runs, Sent: now}}))
}

// offAirFrom10To20 returns a show, and the version of its guest's join.
func offAirFrom10To20(t *testing.T, off, on room.Op) (*show, uint64) {
	s := newShow(t)
	joined := s.change(room.Join, guest, 1)
	s.change(off, room.Host, 10)
	s.change(on, room.Host, 20)
	return s, joined
}

func TestSpeechAfterAReturnThatItsRelayMissedIsSaved(t *testing.T) {
	for off, on := range returns {
		t.Run(string(on), func(t *testing.T) {
			s, joined := offAirFrom10To20(t, off, on)
			s.handInAt(storeClock(), dated('a', joined, 5), dated('x', joined, 15), dated('b', joined, 30))
			s.wantSaved("ab")

			s.change(off, room.Host, 40)
			s.change(on, room.Host, 50)
			s.change(room.Kick, room.Host, 60)
			s.change(room.End, room.Host, 70)
			s.retire()
			s.handInAt(storeClock(), dated('c', joined, 39), dated('x', joined, 40), dated('X', joined, 49.9),
				dated('d', joined, 52.2), dated('E', joined, 55), dated('x', joined, 60))
			s.wantSaved("abcdE")
		})
	}
}

func TestVideoAfterAnUnmuteThatItsRelayMissedIsSaved(t *testing.T) {
	s, joined := offAirFrom10To20(t, room.MuteVideo, room.UnmuteVideo)
	s.handInAt(storeClock(), dated('A', joined, 5), dated('X', joined, 19.9), sent('X', joined, 25), dated('B', joined, 30))
	s.wantSaved("AB")
}

func TestNothingThatMayPrecedeAReturnThatItsRelayMissedIsSaved(t *testing.T) {
	s, joined := offAirFrom10To20(t, room.Mute, room.Unmute)
	queued, unbounded := dated('q', joined, 30), dated('u', joined, 31)
	queued.Slack = trunk.SlackOf(11 * time.Second)
	for p := range unbounded.Packets() {
		p.Unbounded = true
		unbounded.Records = p.Append(nil)
	}
	s.handInAt(storeClock(), queued, unbounded, sent('n', joined, 32))
	s.handInAt(storeClock().Add(11*time.Second), dated('f', joined, 30)) // The relay's clock is fast.
	s.handInAt(0, dated('s', joined, 30))                                // It has been set back.
	s.wantSaved("")
}

func TestAConnectionFromBeforeALeaveThatItsRelayMissedAddsNothing(t *testing.T) {
	s := newShow(t)
	joined := s.change(room.Join, guest, 1)
	s.change(room.Mute, room.Host, 10)
	s.change(room.Leave, guest, 11)
	again := s.change(room.Join, guest, 12)
	s.change(room.Unmute, room.Host, 20)
	s.handInAt(storeClock(), dated('x', joined, 30), dated('a', again, 30))
	s.wantSaved("a")
}

func TestTheFirstWordsAfterAReturnThatItsRelayMissedAreInTheQuarantine(t *testing.T) {
	s, joined := offAirFrom10To20(t, room.Mute, room.Unmute)
	s.handInAt(storeClock(), dated('x', joined, 17), dated('q', joined, 19), dated('a', joined, 21))
	s.wantSaved("")
	s.wantQuarantined("qa")
}

func TestWhatArrivedAfterAMuteIsSavedOnlyIfItsRelayHasProvedItOlder(t *testing.T) {
	s, joined := offAirFrom10To20(t, room.Mute, room.Unmute)
	late := func(letter byte, captured float64, proved bool) addendum.Run {
		run := sent(letter, joined, captured)
		for p := range run.Packets() {
			p.Straggler = proved
			run.Records, run.Arrived = p.Append(nil), second(15)
		}
		return run
	}
	s.handInAt(storeClock(), late('a', 7, true), late('x', 8, false), late('y', 11, true))
	s.wantSaved("a")
}

func TestStalledVideoFromJustAfterAnUnmuteIsSavedUnlessItsRelayMissedTheMute(t *testing.T) {
	s, joined := offAirFrom10To20(t, room.MuteVideo, room.UnmuteVideo)
	proved := func(letter byte, captured float64, unmutes uint16) addendum.Run {
		run := sent(letter, joined, captured)
		for p := range run.Packets() {
			p.Straggler, p.Unmutes = true, unmutes
			run.Records, run.Arrived = p.Append(nil), second(30)
		}
		return run
	}
	s.handInAt(storeClock(), proved('X', 19, 1), proved('A', 21, 1), proved('Y', 22, 0))
	s.wantSaved("A")
}
