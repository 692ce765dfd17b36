package mixer

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/feed"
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
	// longestWait is how long a room's feed waits for a relay that we hear, and that delivers nothing new. With
	// no relay heard it waits twice silence. After that the feed goes on with held pictures, so that no player
	// stalls. None of these limits applies while a relay keeps all the room's speech for us: see taps.withheld.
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
	// encoderWait is how late a part may become for the sake of an encoder whose relay has lost its post, and may only be
	// paused. With the part's own length, that is within the 3 s for which a failover may hold the feed.
	encoderWait = 2200 * time.Millisecond
	// encoderPause is for how long a feed stays that late. It costs a viewer no further stall, and saves the end of a longer pause.
	encoderPause = 5 * time.Second
)

// A relay is our trunk to one life of a relay.
type relay struct {
	run     uint64
	trunk   *trunk.Client
	alive   bool // control hears it
	removed bool // from the cell
	// irreplaceable says that it is down, and so are all the others. Its rooms cannot fail over.
	irreplaceable bool

	busy  atomic.Bool // packets have come since the last round; a long replay has no ticks
	heard clock.Time
	// quiet is counted in rounds, so that a pause of our own accuses nobody.
	quiet time.Duration
}

func connect(ctx context.Context, dialer trunk.Dialer, n ledger.Node) *relay {
	return &relay{run: n.Run, trunk: trunk.Connect(ctx, dialer, n.Addr)}
}

// close is for a relay that has restarted. No round listens to it again, so it is silent from now on.
func (r *relay) close() {
	r.trunk.Close()
	r.quiet = math.MaxInt64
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

// awaited reports whether the relay may be taking in speech, and no failover will end that.
func (r *relay) awaited() bool { return r.alive || r.irreplaceable && !r.trunk.Gone() }

// A tap is one room's subscription at one relay.
type tap struct {
	relay   *relay
	sub     *trunk.Subscription
	source  atomic.Uint64 // that its relay is
	scope   trunk.Scope
	since   clock.Time
	resumes clock.Time   // see trunk.Subscription.Resumes
	asked   time.Time    // when it was subscribed
	used    atomic.Bool  // a speaker has sent through it
	encoder atomic.Int64 // the relay's latest tick when it last passed on an encoder's packets
	rewound bool         // it was subscribed with the feed far behind, so its relay says where the replay goes on
	led     bool         // its relay is the primary, or has been
	// waited is for how long the feed has waited for it since it was last up to date. It is counted in rounds, so that a pause of our own is not.
	waited time.Duration
}

// owes reports whether a relay that holds no post is to be waited for. One that has not answered may be dead, or never have had the room.
func (tp *tap) owes(due clock.Time) bool {
	patience := longestReplay
	if tp.sub.Resumes() != 0 {
		patience = longestCatchUp - silence
	}
	return !tp.sub.Refused() && tp.sub.UpTo() < due && tp.relay.quiet <= patience
}

// tooSlow reports whether a live feed is to go on without a standby's own speakers. It is asked once in a round.
//
// One that nobody uses is worth no more waiting than a silent one. But after a takeover every part is overdue, and only its replay can show who uses it.
func (tp *tap) tooSlow(now, due clock.Time) bool {
	if upTo := tp.sub.UpTo(); upTo < due {
		tp.waited += round
	} else if now.Sub(upTo) < silence {
		tp.waited = 0
	}
	late := min(now.Sub(due), tp.waited)
	return !tp.used.Load() && late > silence && time.Since(tp.asked) > 2*silence || tp.led && late > lastWords
}

// owesEncoder reports whether an encoder, which has no other relay, was sending to this one as far as it has delivered, and may have gone on.
func (tp *tap) owesEncoder(due clock.Time) bool {
	upTo, last := tp.sub.UpTo(), clock.Time(tp.encoder.Load())
	return last != 0 && upTo < due && upTo.Sub(last) < time.Second && !tp.sub.Refused() && !tp.relay.trunk.Gone()
}

// away reports whether a tap, which may be nil, owes packets and is at a relay that we do not hear and expect back.
func (tp *tap) away(due clock.Time) bool {
	return tp != nil && tp.relay.silent() && tp.relay.awaited() && tp.sub.UpTo() < due
}

// leads reports whether a tap has delivered well past where another stands. A replay from
// long ago waits for the feed, so it cannot become current while the other holds that up.
func (tp *tap) leads(other *tap) bool {
	return !other.sub.Queued() && tp.sub.UpTo() > other.sub.UpTo().Add(silence)
}

// taps pull one room's packets from its two relays. Each gives the speakers who
// send to it. If we cannot hear one, the other is asked for its speakers too.
type taps struct {
	room    room.ID
	epoch   uint64
	deliver func(trunk.Run, clock.Time)

	primary, standby *tap // nil where the post is vacant
	// others are at the relays that hold no post, while the room catches up: one that has lost its post may have
	// the only archive. A relay that does not know the room has nil, so that it is asked only once.
	others map[*relay]*tap
	// searched are all the cell's relays meanwhile. holds says, of those that have answered, whether they have the next part's packets.
	searched []*relay
	holds    map[*relay]bool
	// former are at the relays that have lost their posts, until they let the room go or fall silent. Speakers
	// send to those until they have connected anew.
	former []*tap
	// deposed is the primary's, from when that loses its post until the next part is due.
	deposed *tap

	wants     trunk.Wants
	progress  progress
	offsets   feed.Offsets
	replaying bool // the room catches up by a replay from long ago, or is so far behind that it may
	ended     bool // the room has, and its feed not yet
	// absent says that someone who is on air has sent nothing for the part that is due, and so may be at a standby that we do not hear.
	absent bool
	// unannounced says that the ledger is out of reach. No viewer would then get held pictures, and the relays keep the speech.
	unannounced bool
	// stranded is for how long that has been so while no relay was heard either.
	stranded time.Duration
	// waited is for how long the feed has waited for its relays. Like a relay's silence it is counted in rounds, so that a pause of our own is not.
	waited time.Duration
}

// follow moves the taps to these relays, either of which may be nil. New ones start at since.
func (t *taps) follow(primary, standby *relay, since clock.Time) {
	old := append(t.former, t.primary, t.standby)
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
		t.dismiss(r)
		return t.open(r, since)
	}
	if t.primary != nil && t.primary.relay != primary {
		t.deposed = t.primary
	}
	if t.primary, t.standby = open(primary), open(standby); t.primary != nil {
		t.primary.led = true
	}
	t.former = slices.DeleteFunc(old, func(tp *tap) bool {
		over := tp != nil && (tp.sub.Refused() || tp.relay.quiet > failoverTime && tp.encoder.Load() == 0 || tp.relay.quiet > encoderPause)
		if over {
			tp.sub.Close()
		}
		return tp == nil || over
	})
}

// inherit taps each relay that we hear and have not tapped, from since. It may have lost its post just before we were given the room.
func (t *taps) inherit(relays []*relay, since clock.Time) {
	for _, r := range relays {
		if !r.silent() && !slices.ContainsFunc(t.all(), func(tp *tap) bool { return tp.relay == r }) {
			t.former = append(t.former, t.open(r, since))
		}
	}
}

// search taps each of the cell's relays that holds no post and has not been asked yet, from since. It closes
// the taps at any others, so a search of none ends it.
func (t *taps) search(relays []*relay, since clock.Time) {
	if t.searched = relays; len(relays) == 0 {
		t.holds = nil
	} else if t.holds == nil {
		t.holds = map[*relay]bool{}
	}
	for r := range t.others {
		if !slices.Contains(relays, r) {
			t.dismiss(r)
		}
	}
	for _, r := range relays {
		tp, asked := t.others[r]
		switch {
		case tp != nil && tp.sub.Refused():
			tp.sub.Close()
			t.others[r] = nil
		case !asked && !slices.ContainsFunc(t.all(), func(tp *tap) bool { return tp.relay == r }):
			if t.others == nil {
				t.others = map[*relay]*tap{}
			}
			t.others[r] = t.open(r, since)
		}
	}
}

func (t *taps) close() {
	for _, tp := range t.all() {
		tp.sub.Close()
	}
	t.primary, t.standby, t.others, t.former, t.deposed = nil, nil, nil, nil, nil
	t.search(nil, 0)
}

// dismiss takes a relay out of the search.
func (t *taps) dismiss(r *relay) {
	if tp := t.others[r]; tp != nil {
		tp.sub.Close()
	}
	delete(t.others, r)
}

// all returns the taps that are open.
func (t *taps) all() []*tap {
	all := append([]*tap{t.primary, t.standby}, t.former...)
	for _, tp := range t.others {
		all = append(all, tp)
	}
	return slices.DeleteFunc(all, func(tp *tap) bool { return tp == nil })
}

func (t *taps) open(r *relay, since clock.Time) *tap {
	tp := &tap{relay: r}
	t.subscribe(tp, trunk.Local, since)
	return tp
}

func (t *taps) subscribe(tp *tap, scope trunk.Scope, since clock.Time) {
	if tp.sub != nil {
		tp.sub.Close()
	}
	tp.scope, tp.since, tp.resumes, tp.asked, tp.rewound = scope, since, 0, time.Now(), t.replaying
	request := trunk.Request{Room: t.room, Epoch: t.epoch, Scope: scope, Since: since, Wants: t.wants, Offsets: t.offsets}
	tp.sub = tp.relay.trunk.Mix(request, func(run trunk.Run, upTo clock.Time) {
		tp.relay.busy.Store(true)
		if !run.Spare {
			tp.used.Store(true)
		}
		if run.Encoder {
			tp.encoder.Store(int64(tp.sub.Heard()))
		}
		if run.Source != tp.source.Load() {
			upTo = 0
		}
		t.deliver(run, upTo)
	})
	if t.progress.since != 0 {
		tp.sub.Progress(t.progress.since, t.progress.safe, t.offsets)
	}
}

// rewind has the relays replay from a time, unless they have been asked to. If one's replay is under way, only those are asked that have not answered.
func (t *taps) rewind(since clock.Time, underWay bool) {
	for _, tp := range t.all() {
		if tp.since != since && (!underWay || tp.sub.Resumes() == 0) {
			t.subscribe(tp, tp.scope, since)
		}
	}
}

// reroute has each relay cover for the other while that is needed. A change of
// scope costs a replay, so none is made for a relay that no speaker uses.
func (t *taps) reroute(now, since clock.Time) {
	t.fetchCopy(now, since)
	// The primary may not have heard that its standby is dead or dismissed, and none is dismissed after an end.
	standbyGone := t.standby == nil || t.standby.relay.silent() && !t.standby.relay.awaited()
	if tp := t.primary; standbyGone && tp != nil && tp.scope == trunk.Everything && t.waited > 0 && !tp.sub.Queued() && now.Sub(tp.sub.UpTo()) > longestWait {
		t.subscribe(tp, trunk.Local, since)
	}
	if t.primary == nil || t.standby == nil {
		return
	}
	for _, pair := range [...][2]*tap{{t.primary, t.standby}, {t.standby, t.primary}} {
		tp, other := pair[0], pair[1]
		matters := other == t.primary || !standbyGone && (other.used.Load() || t.absent || other.relay.quiet > failoverTime)
		switch {
		case tp.relay.silent():
		case matters && tp.scope == trunk.Local && other.relay.silent():
			t.subscribe(tp, trunk.Everything, since)
		case tp.scope == trunk.Everything && !other.relay.silent() && (other.sub.UpTo() > now.Add(-silence) || other.leads(tp)):
			t.subscribe(tp, trunk.Local, since)
		case t.replaying && !tp.rewound && other.away(now): // See offered.
			t.subscribe(tp, tp.scope, since)
		}
	}
}

// fetchCopy is for a primary that has lost its post with packets still owed, before we had found it silent. Only a replay brings the other relay's copy of those.
func (t *taps) fetchCopy(now, since clock.Time) {
	if t.deposed != nil && now.Sub(t.deposed.sub.UpTo()) > 2*silence {
		for _, tp := range [...]*tap{t.primary, t.standby} {
			if tp != nil && tp != t.deposed && tp.scope == trunk.Local && tp.since != since && (!t.replaying || !tp.rewound) {
				t.subscribe(tp, tp.scope, since)
			}
		}
	}
	t.deposed = nil
}

// delivered reports whether a part that is due may be cut: every relay that we
// hear has delivered up to then, or we have waited for as long as we will.
func (t *taps) delivered(now, due clock.Time) bool {
	if len(t.searched) > 0 && t.missesArchive(due) {
		t.waited = 0
		return false
	}
	if now.Sub(due) < encoderWait && slices.ContainsFunc(t.former, func(tp *tap) bool { return tp.owesEncoder(due) }) {
		return false
	}
	heard, behind, patience := false, false, longestWait
	for _, tp := range [...]*tap{t.primary, t.standby} {
		if tp != nil && !tp.relay.silent() {
			spared := tp == t.standby && tp.scope == trunk.Local && (!t.replaying || tp.sub.Refused()) && tp.tooSlow(now, due)
			heard, behind = true, behind || tp.sub.UpTo() < due && !spared
			if (tp == t.primary || tp.scope == trunk.Everything) && tp.sub.Queued() {
				patience = longestReplay
			}
		}
	}
	if t.replaying { // Either relay may have the only archive.
		if !t.offered() && (t.primary.away(due) || t.standby.away(due)) {
			t.waited = 0
			return false
		}
		behind = behind || t.primary != nil && t.primary.relay.silent()
		behind = behind || t.standby != nil && t.standby.relay.silent() && t.standby.relay.quiet <= longestCatchUp-silence
	}
	for _, tp := range t.others {
		behind = behind || tp != nil && tp.owes(due)
	}
	for _, tp := range t.former { // A live feed waits only a moment, for a replay: the relay may have lost its post for being slow.
		behind = behind || t.replaying && tp.owes(due) || tp.sub.Queued() && !tp.relay.silent() && time.Since(tp.asked) < 2*silence
	}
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
	if t.withheld(due) {
		t.waited = min(t.waited, 2*silence) // The other relay gets its own time afterwards.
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

// withheld reports whether the room's packets up to due are late or out of reach, and not lost. A saved part is never
// changed, so the feed waits for them however long it takes. They come from the first relay that we hear, or else from either.
func (t *taps) withheld(due clock.Time) (withheld bool) {
	for _, tp := range [...]*tap{t.primary, t.standby} {
		if tp == nil {
			continue
		}
		if !tp.relay.silent() {
			if t.ended && tp.scope == trunk.Everything && tp == t.standby && !withheld {
				return false // It may stand where a primary that is gone left it, and is not promoted after an end.
			}
			return tp.relay.awaited() && tp.sub.UpTo() < due && !tp.sub.Refused()
		}
		withheld = withheld || tp.relay.awaited()
	}
	return withheld
}

// stalled reports whether the feed holds for a relay that is alive and cut off from us, and that the other does not cover for.
func (t *taps) stalled(now, due clock.Time) bool {
	return t.unheard() != nil && now.Sub(due) > lastWords && t.withheld(due)
}

// unheard returns the relay, if there is one, that has a post, is alive, has long been silent, and whose speakers we want.
func (t *taps) unheard() *relay {
	for _, tp := range [...]*tap{t.primary, t.standby} {
		if tp != nil && tp.relay.alive && tp.relay.quiet > failoverTime && (tp == t.primary || t.primary != nil && t.primary.scope == trunk.Everything) {
			return tp.relay
		}
	}
	return nil
}

// offered reports whether a relay that we hear replays from the room's next part on.
func (t *taps) offered() bool {
	return slices.ContainsFunc(t.all(), func(tp *tap) bool {
		from := tp.sub.Resumes()
		return !tp.relay.silent() && from != 0 && from <= t.progress.since.Add(progressStep+feed.SegmentDuration) || t.inSilence(tp)
	})
}

// want tells the relays the sizes of the tiles, if they have changed.
func (t *taps) want(wants trunk.Wants) {
	if wants == t.wants {
		return
	}
	t.wants = wants
	for _, tp := range t.all() {
		tp.sub.Want(wants)
	}
}

// resumes returns the earliest time from which a relay's replay from long ago goes on, and whether any has just said so.
func (t *taps) resumes() (from clock.Time, news bool) {
	for _, tp := range t.all() {
		if own := tp.sub.Resumes(); own != 0 {
			from, news, tp.resumes = min(cmp.Or(from, own), own), news || own != tp.resumes, own
		}
	}
	return from, news
}

// report tells the relays how far the room has got, if that has changed by enough to matter.
func (t *taps) report(p progress) {
	if p.since.Sub(t.progress.since).Abs() < progressStep && p.safe.Sub(t.progress.safe).Abs() < progressStep {
		return
	}
	t.progress = p
	for _, tp := range t.all() {
		tp.sub.Progress(p.since, p.safe, t.offsets)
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
