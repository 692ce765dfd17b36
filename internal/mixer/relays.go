package mixer

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/mixer/cut"
	"kiteline.dev/kiteline/internal/trunk"
)

// failoverTime is by when control has taken a dead relay out of a placement. One that is silent
// and still there is alive, and only cut off from us. A trunk takes as long to notice that a cut has ended.
const failoverTime = 1500 * time.Millisecond

// isolation is for how much longer the silence of all relays may be our own fault, since we have lacked the ledger too.
type isolation time.Duration

// observe must be called in each round, and reports whether any of that time is left.
func (i *isolation) observe(ledgerLost bool) bool {
	if *i = max(0, *i-isolation(round)); ledgerLost {
		*i = isolation(failoverTime + 2*cut.Silence)
	}
	return *i > 0
}

// A relay is our trunk to one run of a relay.
type relay struct {
	name  string
	run   uint64
	trunk *trunk.Client
	alive bool // control hears it
	// irreplaceable says that it is down, and so are all the others. Its rooms cannot fail over.
	irreplaceable bool

	busy  atomic.Bool // packets have come since the last round; a long replay has no ticks
	heard clock.Time
	// quiet is counted in rounds, so that a pause of our own accuses nobody.
	quiet time.Duration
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

// relays are the cell's, by name.
type relays map[string]*relay

// follow keeps a trunk to every relay that is listed, with or without rooms there, and to no other. So a takeover waits for
// no handshake, and control knows whom we cannot reach before it gives us a room. It reports whether any trunk has changed.
func (rs relays) follow(ctx context.Context, dialer trunk.Dialer, listed []ledger.Node) (changed bool) {
	for name, r := range rs {
		if !slices.ContainsFunc(listed, func(n ledger.Node) bool { return n.Name == name && n.Run == r.run }) {
			r.trunk.Close()
			delete(rs, name)
			changed = true
		}
	}
	allDown := !slices.ContainsFunc(listed, func(n ledger.Node) bool { return n.State != ledger.Down })
	for _, n := range listed {
		if rs[n.Name] == nil {
			rs[n.Name], changed = &relay{name: n.Name, run: n.Run, trunk: trunk.Connect(ctx, dialer, n.Addr)}, true
		}
		rs[n.Name].alive, rs[n.Name].irreplaceable = n.State != ledger.Down, allDown
	}
	return changed
}
