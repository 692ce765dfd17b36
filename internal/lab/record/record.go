// Package record holds what the lab's clients sent and got, and what was done to the cluster meanwhile.
//
// It holds observations and no verdicts. Every time in it was read from the lab's own clock, at a client; what a
// server says about time, such as a playlist's dates, is kept as that server's claim. The methods that add to a
// record are safe for concurrent use. Its fields may be read once all of its clients have stopped.
package record

import (
	"context"
	"math"
	"time"

	"kiteline.dev/kiteline/internal/lab/scenario"
)

// A Time counts from the end of the ramp, as the times in a scenario do. It is negative during the ramp.
type Time = time.Duration

// Never is later than everything that happens. It leaves room to add a duration without overflow.
const Never Time = math.MaxInt64 / 4

// A Clock is the lab's clock. All the processes of a run must use the same Zero.
type Clock struct {
	Zero     time.Time     // the end of the ramp
	Duration time.Duration // how long the run is judged from then
}

// Now returns the present.
func (c Clock) Now() Time { return time.Since(c.Zero) }

// Of returns the place of t in the run.
func (c Clock) Of(t time.Time) Time { return t.Sub(c.Zero) }

// Reach waits until the run is at a time, and reports whether it got there before ctx ended.
func (c Clock) Reach(ctx context.Context, at Time) bool {
	select {
	case <-time.After(at - c.Now()):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// Judged returns the part of the run that is judged.
func (c Clock) Judged() Span { return Span{0, c.Duration} }

// A Fault is one of a scenario's faults as it was applied, with its nodes resolved to names such as "relay-0".
type Fault struct {
	At     Time
	Undone Time // Never if it stayed; for a node that is restarted, when its process was started
	Do     scenario.Action
	Delay  time.Duration // that a slow disk adds to each sync, or a degrade to each packet
	Share  float64       // of its nodes' CPU that a starve or a steal takes
	Nodes  []string
	// Zone is set if Nodes are one whole zone of three or more. Its stores then count as one.
	Zone   string
	Leader string // the control node that led when the fault began; needed only if it is among Nodes
	// Leaders, if it is set, gives the Leader for each of the scenario's cells.
	Leaders []string
	From    []string // of a cut: nodes, "speakers" and "viewers"; empty means everyone
	// Filled is when the cap of a degrade first queued a packet for 100 ms or dropped one. It is zero if it never did.
	Filled Time
}

// Steal is how much of some servers' cores the host of this virtual machine took, second by second.
type Steal struct {
	Machine   string   // in a run across machines, where all its cores count
	Nodes     []string // that run on these cores
	Cores     []int
	From      Time      // the start of the first second
	PerSecond []float64 // the share that was taken
}

// Usage is what the processes of one role, or of the lab, cost while the run was judged.
type Usage struct {
	Cores     float64   // user and system time over the judged duration
	RSSMB     float64   // the largest sum of their resident sets
	PerSecond []float64 // the cores used in each second from the end of the ramp
}

// Add returns the cost of both. Their largest resident sets are taken to coincide.
func (u Usage) Add(v Usage) Usage {
	sum := Usage{u.Cores + v.Cores, u.RSSMB + v.RSSMB, make([]float64, max(len(u.PerSecond), len(v.PerSecond)))}
	copy(sum.PerSecond, u.PerSecond)
	for i, cores := range v.PerSecond {
		sum.PerSecond[i] += cores
	}
	return sum
}

// A Run is what only the conductor of a run knows.
type Run struct {
	Scenario *scenario.Scenario
	Cell     int // whose rooms are judged, if the scenario has several
	Faults   []Fault
	Usage    map[string]Usage // by role, and for "lab"
	Steal    []Steal
	Crossed  Crossed // from node to node, in the judged time
	// ClockError bounds how far the clocks of the load machines may differ. It is zero on one machine.
	ClockError time.Duration
	// Invalid lists what kept the lab from doing as the scenario says, such as a fault that it could not apply.
	Invalid []string
	// Crashes describes each time that a node stopped without being told to, or tried to reuse an SRTP nonce. A run with one has not passed.
	Crashes []string
	// Moves counts the rooms that got another relay, standby or mixer in each second.
	Moves map[string][]int
	// Gauges holds evenly spaced readings of what the nodes hold, such as "relay goroutines", if it must stay flat.
	Gauges map[string][]float64
}
