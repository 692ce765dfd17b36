package cluster

import (
	"context"
	"time"

	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

// CountMoves lists the rooms at the end of every second of the judged time. It returns, for "relay", "standby" and "mixer",
// how many rooms got another node in that role in each second. While control does not answer, moves count for the next second
// in which it does.
func (c *Cluster) CountMoves(ctx context.Context, clock record.Clock) map[string][]int {
	moves := newMoveCounter(int(clock.Duration / time.Second))
	for second := -1; second < moves.seconds; second++ {
		if !clock.Reach(ctx, time.Duration(second+1)*time.Second) {
			break
		}
		for _, operator := range c.operators {
			asking, cancel := context.WithDeadline(ctx, time.Now().Add(time.Duration(second+2)*time.Second-clock.Now()))
			rooms, _ := operator.Rooms(asking) // The cells that did answer are listed all the same.
			cancel()
			moves.note(second, rooms)
		}
	}
	return moves.counts
}

// A moveCounter compares each list of rooms with the ones before.
type moveCounter struct {
	seconds int
	counts  map[string][]int
	last    map[post]string // The node that last held each post.
}

// A post is one role in one room.
type post struct {
	room room.ID
	role string
}

func newMoveCounter(seconds int) *moveCounter {
	counts := map[string][]int{"relay": make([]int, seconds), "standby": make([]int, seconds), "mixer": make([]int, seconds)}
	return &moveCounter{seconds, counts, map[post]string{}}
}

// note takes a list from the end of a second. Second -1 is the last of the ramp, whose moves do not count.
func (m *moveCounter) note(second int, rooms []api.Room) {
	for _, r := range rooms {
		for role, node := range map[string]string{"relay": r.Relay, "standby": r.Standby, "mixer": r.Mixer} {
			if node == "" {
				continue
			}
			if last := m.last[post{r.ID, role}]; last != "" && last != node && second >= 0 {
				m.counts[role][second]++
			}
			m.last[post{r.ID, role}] = node
		}
	}
}
