package relay

import (
	"fmt"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// A timedLoop drives a core as a loop does, in a virtual time that each room's tick advances.
type timedLoop struct {
	driver
	core      *core
	now, read clock.Time
	tickCost  time.Duration

	longestStep, longestGap time.Duration // the latter between two ticks of a room
	wasLate                 bool
}

func (l *timedLoop) readClock() clock.Time { return l.now }

// late is asked once before each tick, until it has been true.
func (l *timedLoop) late() bool {
	l.now = l.now.Add(l.tickCost)
	l.wasLate = l.wasLate || l.now.Sub(l.read) > maxLateness
	return l.now.Sub(l.read) > maxLateness
}

func (l *timedLoop) run(d time.Duration) {
	l.longestStep, l.longestGap, l.wasLate = 0, 0, false
	for end := l.now.Add(d); l.now < end; l.now = max(l.now, l.read.Add(stepEvery)) {
		for _, s := range l.core.rooms {
			l.longestGap = max(l.longestGap, l.now.Sub(s.ticked))
		}
		l.read = l.now
		l.core.step(l.now)
		l.longestStep = max(l.longestStep, l.now.Sub(l.read))
	}
}

// newTimedLoop returns one with 100 rooms that are all due at once, and whose ticks take a share of its time.
func newTimedLoop(busy float64) *timedLoop {
	l := &timedLoop{driver: new(storm), now: epoch, tickCost: time.Duration(busy * float64(idleTick) / 100)}
	l.core = newCore(l, 0, 1)
	for i := range 100 {
		l.core.carry(l.now, roomSpec{room: room.ID(fmt.Sprint(i)), primary: true})
	}
	l.run(time.Second)
	return l
}

func TestRoomsThatAreDueTogetherDoNotKeepALoopFromItsSocket(t *testing.T) {
	for _, busy := range []float64{0.3, 0.6, 0.9} {
		l := newTimedLoop(busy)
		l.now = l.now.Add(200 * ms) // A stall joins them all again.
		l.run(time.Second)
		if l.run(time.Second); l.wasLate || l.longestStep > 2*stepEvery || l.longestGap > idleTick+2*stepEvery {
			t.Errorf("at a load of %v, a step takes up to %v, and a room waits %v (late: %v)", busy, l.longestStep, l.longestGap, l.wasLate)
		}
	}
}

func TestALoopThatLacksCPUStillCountsAsLateAndTicksEveryRoom(t *testing.T) {
	l := newTimedLoop(2)
	if l.run(time.Second); !l.wasLate || l.longestGap > 3*idleTick {
		t.Errorf("a room waits up to %v (late: %v)", l.longestGap, l.wasLate)
	}
}
