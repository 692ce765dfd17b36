package mixer

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/trunk"
)

const (
	// silence is how long a trunk may bring nothing before we stop counting on it.
	// It ticks every 50 ms, and speakers give a relay up after as long.
	silence = 300 * time.Millisecond
	// failoverTime is by when control has taken a dead relay out of a placement. One
	// that is silent and still there is alive, and only cut off from us.
	failoverTime = 1500 * time.Millisecond
	// longestWait is how long a room's feed waits for a relay that we hear, and that delivers nothing
	// new. With no relay heard it waits twice silence, which is about when control would move the room to
	// a mixer that hears one. After that the feed goes on with held pictures, so that no player stalls.
	longestWait = 2 * time.Second
	// longestReplay is how long it waits for a replay from a relay that it hears. In a storm
	// that only has to wait its turn, and to go on without it would hold the picture for longer.
	longestReplay = 4 * time.Second
	// longestCatchUp is how long a feed that catches up by a replay from long ago waits for its relays, heard or not.
	// It is far behind in any case, and to go on would turn all that they still hold into silence.
	longestCatchUp = 10 * time.Second
	// lastWords is how late a part may become for the sake of a relay that was primary,
	// and may have lost that post for being slow. A viewer's buffer is a little longer.
	lastWords = 1100 * time.Millisecond
)

// A relay is our trunk to one life of a relay.
type relay struct {
	run   uint64
	trunk *trunk.Client

	busy  atomic.Bool // packets have come since the last round; a long replay has no ticks
	heard clock.Time
	// quiet is counted in rounds, so that a pause of our own accuses nobody.
	quiet time.Duration
}

func connect(ctx context.Context, dialer trunk.Dialer, n ledger.Node) *relay {
	return &relay{run: n.Run, trunk: trunk.Connect(ctx, dialer, n.Addr)}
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

func (r *relay) silent() bool { return r.quiet > silence }

// A tap is one room's subscription at one relay.
type tap struct {
	relay   *relay
	sub     *trunk.Subscription
	scope   trunk.Scope
	since   clock.Time
	resumes clock.Time  // see trunk.Subscription.Resumes
	asked   time.Time   // when it was subscribed
	used    atomic.Bool // a speaker has sent through it
	led     bool        // its relay is the primary, or has been
}

// taps pull one room's packets from its two relays. Each gives the speakers who
// send to it. If we cannot hear one, the other is asked for its speakers too.
type taps struct {
	room    room.ID
	epoch   uint64
	deliver func(trunk.Run)

	primary, standby *tap // nil where the post is vacant
	wants            trunk.Wants
	progress         progress
	replaying        bool // the room catches up by a replay from long ago, or is so far behind that it may
	// unannounced says that the ledger is out of reach. No viewer would then get held pictures, and the relays keep the speech.
	unannounced bool
	// stranded is for how long that has been so while no relay was heard either.
	stranded time.Duration
	// waited is for how long the feed has waited for its relays. Like a relay's silence it is counted in rounds, so that a pause of our own is not.
	waited time.Duration
}

// follow moves the taps to these relays, either of which may be nil. New ones start at since.
func (t *taps) follow(primary, standby *relay, since clock.Time) {
	old := [...]*tap{t.primary, t.standby}
	open := func(r *relay) *tap {
		if r == nil {
			return nil
		}
		for i, tp := range old {
			if tp != nil && tp.relay == r {
				old[i] = nil
				return tp
			}
		}
		tp := &tap{relay: r}
		t.subscribe(tp, trunk.Local, since)
		return tp
	}
	if t.primary, t.standby = open(primary), open(standby); t.primary != nil {
		t.primary.led = true
	}
	for _, tp := range old {
		if tp != nil {
			tp.sub.Close()
		}
	}
}

func (t *taps) subscribe(tp *tap, scope trunk.Scope, since clock.Time) {
	if tp.sub != nil {
		tp.sub.Close()
	}
	tp.scope, tp.since, tp.resumes, tp.asked = scope, since, 0, time.Now()
	tp.sub = tp.relay.trunk.Mix(t.room, t.epoch, scope, since, t.wants, func(run trunk.Run) {
		tp.relay.busy.Store(true)
		if !run.Spare {
			tp.used.Store(true)
		}
		t.deliver(run)
	})
	if t.progress.since != 0 {
		tp.sub.Progress(t.progress.since, t.progress.safe)
	}
}

// rewind has both relays replay from a time, unless they have been asked to.
func (t *taps) rewind(since clock.Time) {
	for _, tp := range [...]*tap{t.primary, t.standby} {
		if tp != nil && tp.since != since {
			t.subscribe(tp, tp.scope, since)
		}
	}
}

// reroute has each relay cover for the other while that is needed. A change of
// scope costs a replay, so none is made for a relay that no speaker uses.
func (t *taps) reroute(now, since clock.Time) {
	if t.primary == nil || t.standby == nil {
		return
	}
	for _, pair := range [...][2]*tap{{t.primary, t.standby}, {t.standby, t.primary}} {
		tp, other := pair[0], pair[1]
		matters := other == t.primary || other.used.Load() || other.relay.quiet > failoverTime
		switch {
		case !matters || tp.relay.silent():
		case tp.scope == trunk.Local && other.relay.silent():
			t.subscribe(tp, trunk.Everything, since)
		case tp.scope == trunk.Everything && !other.relay.silent() && other.sub.UpTo() > now.Add(-silence):
			t.subscribe(tp, trunk.Local, since)
		}
	}
}

// delivered reports whether a part that is due may be cut: every relay that we
// hear has delivered up to then, or we have waited for as long as we will.
func (t *taps) delivered(now, due clock.Time) bool {
	heard, behind, patience := false, false, longestWait
	for _, tp := range [...]*tap{t.primary, t.standby} {
		if tp != nil && !tp.relay.silent() {
			// A slow standby that nobody uses is worth no more waiting than a silent one. But
			// after a takeover every part is overdue, and only its replay can show who uses it.
			idle := !tp.used.Load() && now.Sub(due) > silence && time.Since(tp.asked) > 2*silence
			spared := tp == t.standby && tp.scope == trunk.Local && (idle || tp.led && now.Sub(due) > lastWords)
			heard, behind = true, behind || tp.sub.UpTo() < due && !spared
			if (tp == t.primary || tp.scope == trunk.Everything) && tp.sub.Queued() {
				patience = longestReplay
			}
		}
	}
	behind = behind || t.replaying && t.primary != nil && t.primary.relay.silent() // A new standby has no archive.
	if heard && !behind {
		t.waited, t.stranded = 0, 0
		return true
	}
	t.waited += round
	if !heard && t.unannounced {
		if t.stranded += round; t.stranded > 2*silence {
			t.waited = 0 // When the ledger is back, a trunk gets its time to connect again.
		}
		return false
	}
	if !heard && t.stranded <= 2*silence {
		patience, t.stranded = 2*silence, 0
	}
	if t.replaying && (t.primary != nil || t.standby != nil) {
		patience = longestCatchUp
	}
	return t.waited > patience+round
}

// want tells both relays the sizes of the tiles, if they have changed.
func (t *taps) want(wants trunk.Wants) {
	if wants == t.wants {
		return
	}
	t.wants = wants
	for _, tp := range [...]*tap{t.primary, t.standby} {
		if tp != nil {
			tp.sub.Want(wants)
		}
	}
}

// resumes returns the earliest time from which a relay's replay from long ago goes on, and whether either has just said so.
func (t *taps) resumes() (from clock.Time, news bool) {
	for _, tp := range [...]*tap{t.primary, t.standby} {
		if tp == nil {
			continue
		}
		if own := tp.sub.Resumes(); own != 0 {
			from, news, tp.resumes = min(cmp.Or(from, own), own), news || own != tp.resumes, own
		}
	}
	return from, news
}

// report tells both relays how far the room has got, if that has changed by enough to matter.
func (t *taps) report(p progress) {
	if p.since.Sub(t.progress.since).Abs() < progressStep && p.safe.Sub(t.progress.safe).Abs() < progressStep {
		return
	}
	t.progress = p
	for _, tp := range [...]*tap{t.primary, t.standby} {
		if tp != nil {
			tp.sub.Progress(p.since, p.safe)
		}
	}
}

// requestKeyframe asks both relays, since only the stream's own will act on it.
func (t *taps) requestKeyframe(source trunk.Source) {
	for _, tp := range [...]*tap{t.primary, t.standby} {
		if tp != nil {
			tp.sub.RequestKeyframe(source)
		}
	}
}
