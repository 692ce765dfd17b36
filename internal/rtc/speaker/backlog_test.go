package speaker

import (
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/api"
)

// stalling returns a speaker who sends to relay a, and a function that runs it in virtual time with its link up or stalled.
func stalling(t *testing.T) (s *speaker, run func(d time.Duration, up bool)) {
	l := &loop{wakes: []clock.Time{never}, now: epoch}
	s = newSpeaker(t.Context(), nil, l, Config{Control: []string{"unused"}, Profile: feed.Standard, Link: perfect{}, Observer: Unobserved{}})
	s.place(l.now, api.Relays{Primary: room.Assignment{Node: "a"}})
	s.conns[0].cipher = new(rtc.Cipher)
	run = func(d time.Duration, up bool) {
		for end := l.now.Add(d); l.now < end; l.now = l.now.Add(10 * ms) {
			for _, c := range s.conns {
				if up && c.cipher != nil {
					c.heard, c.fed = l.now, l.now
				}
			}
			s.chooseRelay(l.now)
		}
	}
	run(10*time.Second, true)
	return s, run
}

func TestASpeakerDoesNotHangUpOnABacklog(t *testing.T) {
	for _, stall := range []time.Duration{0, 8 * time.Second} {
		s, run := stalling(t)
		left := s.active
		s.client = &listeningClient
		run(stall, false)
		s.place(s.loop.now, api.Relays{Primary: room.Assignment{Node: "b"}})
		s.conns[1].cipher = new(rtc.Cipher)
		if run(room.LongestStall-time.Second, true); s.active == left || left.closed != (stall == 0) {
			t.Errorf("after a stall of %v, it has moved: %v, and has hung up: %v", stall, s.active != left, left.closed)
		}
		if s.loop.take(left, []byte{0x80, 0, 20: 0}); s.incoming.first() != never {
			t.Errorf("after a stall of %v, it takes media from the relay that it has left", stall)
		}
		if run(2*time.Second, true); !left.closed {
			t.Errorf("after a stall of %v, it never hangs up", stall)
		}
	}
}

func TestAConnectionServesThroughALongStallBesideANewOffer(t *testing.T) {
	s, run := stalling(t)
	c := s.active
	if run(abandonAfter+time.Second, false); !s.givesUp(c, s.loop.now) {
		t.Fatal("it makes no new offer")
	}
	c.redial(s.loop.now)
	if run(8*time.Second, false); c.closed || s.active != c || s.connection(c.assignment) == c {
		t.Errorf("in the stall it has hung up: %v, with %d connections", c.closed, len(s.conns))
	}
	if run(time.Second, true); c.closed || !s.placed(c) || !slices.Equal(s.conns, []*connection{c}) {
		t.Errorf("afterwards it has hung up: %v, with %d connections", c.closed, len(s.conns))
	}
}
