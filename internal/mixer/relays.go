package mixer

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/mixer/cut"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// failoverTime is the longest that control takes to replace a dead relay. If a relay has been silent for longer and is still assigned
// to the room, it is alive, and only cut off from this mixer. A trunk takes up to the same time to reconnect after a cut has ended.
const failoverTime = 1500 * time.Millisecond

// An isolation is a countdown, during which the mixer assumes that it may itself be cut off from the network. A mixer that has lost
// the ledger cannot tell silent relays from its own isolation, and its trunks need a while to reconnect after the ledger is back.
type isolation time.Duration

// observe counts down by one round of the mixer's loop, or starts the countdown again if the ledger is lost.
// It reports whether any time is left. The mixer must call it once in every round.
func (i *isolation) observe(ledgerLost bool) bool {
	if *i = max(0, *i-isolation(round)); ledgerLost {
		*i = isolation(failoverTime + 2*cut.Silence)
	}
	return *i > 0
}

// A relay is the mixer's view of one relay process: the trunk to it, and how long that has been silent.
// A relay that restarts has a new run, and gets a new one of these.
type relay struct {
	name  string
	run   uint64
	trunk *trunk.Client
	// overflow has the further trunks, for the rooms that the first has no space for. connect opens one.
	overflow []*trunk.Client
	connect  func() *trunk.Client

	firstRun uint64 // see ledger.Node

	alive bool // control has not marked it as down
	far   bool // it is in another region
	// irreplaceable says that control has marked every relay as down, so this one's rooms have nowhere to fail over to.
	irreplaceable bool

	// busy says that packets have come since the last round. They are the only sign of life during a long replay,
	// when the relay sends no ticks, which are the trunk's heartbeats.
	busy  atomic.Bool
	heard clock.Time   // what the trunk's Heard returned in the last round
	ahead atomic.Int64 // a time.Duration: how far that was ahead of our clock
	// quiet is how long the trunk has brought nothing. It is counted in rounds of the mixer's loop, and not by the clock,
	// so that a pause of the mixer's own process does not make the relay look silent.
	quiet time.Duration
}

// trunkLoad is how many subscriptions fill a trunk. One thread reads a trunk, and on a busy machine a thread gets a fraction of a core,
// however many are idle. A takeover needs several times the live rate from it. See journal/bugs/a-storm-starved-the-last-rooms.md.
const trunkLoad = 250

// trunkWithSpace returns the trunk for one more room. The first is kept full, so its ticks are as late as any.
func (r *relay) trunkWithSpace() *trunk.Client {
	hasSpace := func(t *trunk.Client) bool { return t.Load() < trunkLoad }
	if hasSpace(r.trunk) {
		return r.trunk
	}
	if !slices.ContainsFunc(r.overflow, hasSpace) {
		r.overflow = append(r.overflow, r.connect())
	}
	return r.overflow[slices.IndexFunc(r.overflow, hasSpace)]
}

// closeUnused closes the further trunks that have no room left.
func (r *relay) closeUnused() {
	r.overflow = slices.DeleteFunc(r.overflow, func(t *trunk.Client) bool {
		unused := t.Load() == 0
		if unused {
			t.Close()
		}
		return unused
	})
}

func (r *relay) close() {
	for _, t := range append(r.overflow, r.trunk) {
		t.Close()
	}
}

// listen notes whether the trunk has brought anything since the last round.
func (r *relay) listen() {
	heard := r.trunk.Heard()
	if r.busy.Swap(false) || heard != r.heard {
		r.heard, r.quiet = heard, 0
	} else {
		r.quiet += round
	}
}

func (r *relay) silent() bool { return r.quiet > cut.Silence }

// late reports whether the relay's latest tick is old.
func (r *relay) late(now clock.Time) bool { return r.heard != 0 && now.Sub(r.heard) > 2*cut.Silence }

// relays holds all the relays of the cell, by name.
type relays map[string]*relay

// follow opens a trunk to each relay that the ledger lists, and closes all other trunks. It reports whether it did either.
//
// The mixer connects even to relays that have none of its rooms. So it needs no handshake when it takes over a room,
// and control learns which relays it cannot reach before assigning it one.
func (rs relays) follow(ctx context.Context, dialer trunk.Dialer, listed []ledger.Node) (changed bool) {
	for name, r := range rs {
		if !slices.ContainsFunc(listed, func(n ledger.Node) bool { return n.Name == name && n.Run == r.run }) {
			r.close()
			delete(rs, name)
			changed = true
		}
	}
	allDown := !slices.ContainsFunc(listed, func(n ledger.Node) bool { return n.State != ledger.Down && !n.Far })
	for _, n := range listed {
		if rs[n.Name] == nil {
			connect := func() *trunk.Client { return trunk.Connect(ctx, dialer, n.Addr) }
			rs[n.Name], changed = &relay{name: n.Name, run: n.Run, firstRun: n.FirstRun, far: n.Far, trunk: connect(), connect: connect}, true
		}
		rs[n.Name].alive, rs[n.Name].irreplaceable = n.State != ledger.Down, allDown
	}
	return changed
}
