package relay

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// A mixer commits its watermarks as offsets, after which the relays let go of all that had arrived by then. So no watermark may
// pass a packet that the mixer was not sent, however its replay is put off, cut into turns or suspended, and whatever the speakers do.
func TestNoWatermarkOfARandomTakeoverPassesAPacketThatWasNotSent(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newTakeoverShow(t, seed)
			for range 3 {
				s.takeOver()
			}
		})
	}
}

// A takeoverShow is a room of three whose mixers are replaced at random.
type takeoverShow struct {
	*cell
	dice *rand.Rand
	// arrived has a time by which each packet had reached the primary.
	arrived map[frameTag]clock.Time
	offset  clock.Time // that the last mixer has committed
	mixers  []*watchedMixer
}

type watchedMixer struct {
	*testSubscriber
	from clock.Time // the offset at which it took over
	has  map[frameTag]bool
}

func (m *watchedMixer) watermark() clock.Time { return max(m.reached, m.upTo) }

func newTakeoverShow(t *testing.T, seed uint64) *takeoverShow {
	c, _ := withStores(t, 1<<30)
	s := &takeoverShow{cell: c, dice: rand.New(rand.NewPCG(seed, 63)), arrived: map[frameTag]clock.Time{}, offset: c.now}
	c.mixerEpoch = firstEpoch
	c.relays[primary].testSubscriber(trunk.Local, c.now).deliver = func(run trunk.Run) {
		for p := range run.Packets() {
			if tag := readFrameTag(p.Payload); s.arrived[tag] == 0 && tag.Captured > s.offset {
				s.arrived[tag] = run.Arrived.Add(-roomLead)
			}
		}
	}
	return s
}

func (s *takeoverShow) upTo(d time.Duration) time.Duration {
	return time.Duration(s.dice.Int64N(int64(d/ms))) * ms
}

// takeOver lets some time pass with no commit, and then has a successor catch up. Its predecessor stays subscribed.
func (s *takeoverShow) takeOver() {
	r := s.relays[primary]
	s.play(s.upTo([]time.Duration{2 * time.Second, 5 * time.Second, 12 * time.Second}[s.dice.IntN(3)]))
	s.nameMixer(s.mixerEpoch + 1)
	m := &watchedMixer{r.subscribe(trunk.Request{Epoch: s.mixerEpoch}, s.offset), s.offset, map[frameTag]bool{}}
	m.deliver = func(run trunk.Run) {
		for p := range run.Packets() {
			// A packet that comes as saved is not saved by the mixer, so it counts only if the head has it.
			if tag := readFrameTag(p.Payload); !run.Saved || s.arrived[tag] != 0 && s.arrived[tag] <= s.offset.Add(exportEvery) {
				m.has[tag] = true
			}
		}
	}
	s.mixers, r.turnCost = append(s.mixers, m), s.upTo(time.Second)
	for began := s.now; !m.current || s.offset < s.now.Add(-time.Second); {
		if s.play(100*ms + s.upTo(400*ms)); m.watermark() > s.offset {
			s.offset = min(m.watermark(), s.offset.Add(3*time.Second))
			m.progress(s.offset, s.offset)
		}
		if s.now.Sub(began) > time.Minute {
			s.Fatalf("the mixer of epoch %d does not catch up", s.mixerEpoch)
		}
	}
}

// play runs on while the guests are muted and unmuted, and their links stall. It checks each mixer's watermark all the while.
func (s *takeoverShow) play(d time.Duration) {
	for end := s.now.Add(d); s.now < end; s.run(100 * ms) {
		switch i := 1 + s.dice.IntN(2); s.dice.IntN(25) {
		case 0:
			op := room.Mute
			if !s.seats.Seat[i].Speaks() {
				op = room.Unmute
			}
			s.change(op, s.guests[i].id)
		case 1:
			s.guests[i].stall(s.upTo(3 * time.Second))
		}
		for i, m := range s.mixers {
			for tag, arrived := range s.arrived {
				// The witness gets packets in batches, so it dates them up to one batch late.
				if arrived > m.from.Add(exportEvery) && arrived <= m.watermark() && !m.has[tag] {
					s.Fatalf("the watermark of mixer %d is %v past %+v, which it lacks", i, m.watermark().Sub(arrived), tag)
				}
			}
		}
	}
}
