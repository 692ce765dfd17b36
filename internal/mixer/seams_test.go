package mixer

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/media/synthetic"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// toASeam runs a taping until its head ends a segment, in the middle of an audio packet.
func toASeam(t *testing.T) *taping {
	s := newTaping(t, false)
	for s.run(3 * time.Second); s.head.Next.Index() != 0; s.commit() {
		s.step()
	}
	if s.head.End().Sub(opening)%(20*time.Millisecond) == 0 {
		t.Fatal("no packet lies across the end of a part")
	}
	return s
}

// takeOverUnserved is a takeover by a mixer to which the relay has replayed nothing yet.
func (s *taping) takeOverUnserved() {
	s.room = NewRoom("show", feed.Standard, synthetic.NewEngine(feed.Standard))
	s.room.Seat(s.now, s.seats, int64(s.seats.Version))
	s.refuse()
}

func TestAPacketAcrossATakeoverIsSavedIfTheReplayComesTooLateForItsRest(t *testing.T) {
	for name, then := range map[string]func(*taping){"at that mixer": (*taping).replay, "at a third": (*taping).takeOver} {
		t.Run(name, func(t *testing.T) {
			s := toASeam(t)
			for range 30 {
				s.step()
			}
			s.takeOverUnserved()
			s.pending = append(s.pending, s.room.Cut(s.now).Encode(nil))
			s.commit()
			then(s)
			s.wantAllKept(nil)
		})
	}
}

func TestAPacketAcrossTheEdgeOfASkipIsSaved(t *testing.T) {
	s := toASeam(t)
	s.delay = func(*trunk.Packet, time.Duration) time.Duration { return -1 }
	s.now = s.now.Add(2 * longestFill)
	s.takeOver()
	if s.wantAllKept(nil); len(s.head.Anchors) != 2 {
		t.Fatal("the feed has skipped nothing")
	}
}
