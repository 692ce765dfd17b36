package cell

import (
	"cmp"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/feed"
	"kiteline.dev/kiteline/internal/heartbeat"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
)

const (
	// missedBeats is the silence that makes a node down: 450 ms for a mixer. That
	// covers one interval and the 300 ms that a live node may need to find that its
	// member of the ledger has died.
	missedBeats = 4.5
	// recovery is how long a node that was down must beat before it is up again.
	recovery = time.Second
	// search is how long a mixer may take to find a peer that is back, and to say so.
	search = 300 * time.Millisecond
	// A gap of over stall between any two beats is the ledger's silence or our own,
	// not a node's. It counts as stallCredit, so a slow ledger only slows verdicts.
	stall       = 150 * time.Millisecond
	stallCredit = 25 * time.Millisecond
	// A node's network has turned bad if its beats take badTrip, and slowerBy times
	// as long as they once did and as those of another of its role do now. Short of that, a busy
	// disk or core would do the same.
	badTrip  = 30 * time.Millisecond
	slowerBy = 4
	// It may be narrow, and not yet full, if they take lagTrip more than twice as long, for lagProof.
	// That is held against it for lagMemory, as the sign goes when its rooms do.
	lagTrip             = 2 * time.Millisecond
	lagProof, lagMemory = 400 * time.Millisecond, time.Minute
	// Once nothing could be saved for LongOutage, the relays are about to forget what the
	// mixers have in hand. Those then get Homecoming to find the ledger and the stores again.
	LongOutage = 2 * time.Second
	Homecoming = 4 * time.Second
)

// A pulse is the clock by which silence is measured. It runs only while beats
// come through the ledger, so an election accuses nobody.
type pulse struct {
	last    clock.Time
	elapsed time.Duration
}

func (p *pulse) beat(now clock.Time) {
	gap := now.Sub(p.last)
	if gap > stall || gap < 0 {
		gap = stallCredit
	}
	p.last, p.elapsed = now, p.elapsed+gap
}

// vitals is what a node's beats have shown.
type vitals struct {
	beatRev    int64
	heard      time.Duration // The pulse at its last beat.
	steady     time.Duration // How long it has beaten without a break, since its record changed.
	back       time.Duration // The pulse when it last restarted, or beat after a gap.
	complained time.Duration // The pulse at which it last named a new peer as unreachable.
	bestTrip   time.Duration // The least that its beats have taken.
	Limping    bool          // See limps.
	Lagging    bool          // See noteLag.
	keptUp     time.Duration // The pulse at its last beat that did not queue,
	lagged     time.Duration // and at the last that proved it to lag.
}

// Hear takes note of a beat that the ledger stored at revision rev.
func (c *Cell) Hear(now clock.Time, name string, beat heartbeat.Report, rev int64) {
	c.Open()
	defer c.Close()
	m := c.node(name)
	if rev <= m.beatRev || beat.Run < m.Run {
		return
	}
	c.pulse.beat(now)
	if c.silent(m) {
		m.steady = 0
	} else if rev > m.Rev {
		m.steady += heartbeat.Interval(m.Role)
	}
	if c.missed(m) > missedBeats/2 {
		m.back = c.pulse.elapsed
	}
	resized := beat.Cores != m.Report.Cores || beat.Real != m.Report.Real
	if slices.ContainsFunc(beat.Unreachable, func(peer string) bool { return !slices.Contains(m.Report.Unreachable, peer) }) {
		m.complained, c.complained = c.pulse.elapsed, c.pulse.elapsed
	} else if m.heard <= c.complained {
		c.events++ // This may be the sign of life that bears a complaint out.
	}
	// It is judged by its beat before this one, by which time a slow ledger has shown in the others' too.
	if limping := c.limps(m); limping != m.Limping {
		m.Limping = limping
		c.events++
	}
	c.noteLag(m)
	m.Report, m.beatRev, m.heard = beat, rev, c.pulse.elapsed
	if beat.Trip > 0 {
		m.bestTrip = min(cmp.Or(m.bestTrip, beat.Trip), beat.Trip)
	}
	if resized {
		c.Capacity.Resize()
	}
	if slices.ContainsFunc(c.byRole[ledger.Mixer], c.saves) {
		if now.Sub(c.saving) > LongOutage && len(c.rooms) > 0 {
			c.resumed = now
		}
		c.saving = now
	}
}

// saves reports whether a mixer is there, and reaches enough stores. It goes by the
// mixer's word, since a store that we cannot hear may still be taking its packs.
func (c *Cell) saves(mixer *Node) bool {
	stores, reached := c.byRole[ledger.Store], 0
	for _, store := range stores {
		if !slices.Contains(mixer.Report.Unreachable, store.Name) {
			reached++
		}
	}
	return mixer.State != ledger.Down && reached >= min(2, len(stores))
}

// Unsaved reports whether the mixers may hold the only copy of parts from before an
// outage. A room that was moved now would lose them.
func (c *Cell) Unsaved(now clock.Time) bool {
	return now.Sub(c.saving) > LongOutage || now.Sub(c.resumed).Abs() < Homecoming
}

// Flushing reports whether a mixer is committing its backlog from an outage. That may fill
// its network, so it must not lose its rooms for being slow. No backlog takes as long to
// commit as it took to record.
func (c *Cell) Flushing(mixer *Node, now clock.Time) bool {
	return mixer.Report.Backlog && c.saves(mixer) && now.Sub(c.resumed).Abs() < feed.MaxBacklog
}

// Slow reports whether a node's beats take far longer than they once did.
func (v *Node) Slow() bool { return v.Report.Trip > max(badTrip, slowerBy*v.bestTrip) }

// noteLag lets one node of a role lag at a time. With more, the standbys would not be spread enough.
// One that limps is past that, and is trusted again as soon as it has healed.
func (c *Cell) noteLag(m *Node) {
	rival := func(other *Node) bool { return other != m && other.Lagging && !c.Suspect(other) }
	switch now := c.pulse.elapsed; {
	case m.Limping || slices.ContainsFunc(c.byRole[m.Role], rival):
		m.Lagging, m.keptUp = false, now
	case !c.queues(m):
		m.Lagging, m.keptUp = m.Lagging && now-m.lagged < lagMemory, now
	case now-m.keptUp >= lagProof:
		m.Lagging, m.lagged = true, now
	}
}

// queues reports the first sign of a narrow link: a node's beats queue behind its work, and
// those of no other of its role do. A busy core gives the same sign, so it justifies only planned moves.
func (c *Cell) queues(m *Node) bool {
	longer := func(than time.Duration) bool { return than > 0 && m.Report.Trip > 2*than+lagTrip }
	keepsItCompany := func(other *Node) bool { return other != m && !c.Suspect(other) && !longer(other.Report.Trip) }
	return longer(m.bestTrip) && !slices.ContainsFunc(c.byRole[m.Role], keepsItCompany)
}

// limps reports whether feeds have fallen behind on a mixer or a relay whose network
// has turned bad. It still beats and still reaches everyone, but TCP carries too
// little. It goes on limping when its rooms are gone, until the network is good again.
func (c *Cell) limps(m *Node) bool {
	if !m.Slow() {
		return false
	}
	faster := func(other *Node) bool { return !c.Suspect(other) && other.Report.Trip*slowerBy < m.Report.Trip }
	blames := func(mixer *Node) bool {
		// A trunk that stalls leaves no feed behind, since the mixer goes on without it.
		return !c.silent(mixer) && (slices.Contains(mixer.Report.Behind, m.Name) || slices.Contains(mixer.Report.Unreachable, m.Name))
	}
	return m.Limping || m.Report.Busy < m.Report.Cores*2/3 &&
		slices.ContainsFunc(c.byRole[m.Role], faster) && slices.ContainsFunc(c.byRole[ledger.Mixer], blames)
}

// missed returns how many of its own intervals a node has been silent for.
func (c *Cell) missed(m *Node) float64 {
	return float64(c.pulse.elapsed-m.heard) / float64(heartbeat.Interval(m.Role))
}

func (c *Cell) silent(m *Node) bool { return c.missed(m) > missedBeats }

// Suspect reports whether a node is down, halfway there, or limps. Nodes that fail
// together are found out one by one, and must not be given each other's rooms.
func (c *Cell) Suspect(m *Node) bool {
	return m.State == ledger.Down || m.Limping || c.missed(m) > missedBeats/2
}

// Verdict returns the state that a node should be in.
func (c *Cell) Verdict(m *Node) ledger.State {
	switch {
	case c.silent(m):
		return ledger.Down
	case m.State == ledger.Down && m.steady >= recovery:
		return ledger.Up
	}
	return m.State
}

// Holder returns the node that holds a post, unless it is down or has restarted.
// One that beats again keeps what it has, or the first of several nodes to come
// back would be given the rooms of them all.
func (c *Cell) Holder(post room.Post) *Node {
	if m := c.Assignee(post); m != nil && (m.State != ledger.Down || m.steady > 0 && !c.silent(m)) {
		return m
	}
	return nil
}

// CutOff reports whether a mixer cannot reach what a room needs, although that is
// there to be reached: one of the room's relays, and two stores. If the relays or
// the stores are themselves silent, no other mixer would do better.
func (c *Cell) CutOff(mixer *Node, p *room.Placement) bool {
	// A beat that came before the mixer's complaint proves nothing, and a complaint
	// is of no weight against a peer that has only just come back.
	return c.misses(mixer, p, func(peer *Node) bool { return peer.heard > mixer.complained && mixer.heard > peer.back+search })
}

// Unfit reports whether a mixer should not be given a room. It has no such benefit of the doubt.
func (c *Cell) Unfit(mixer *Node, p *room.Placement) bool {
	return c.misses(mixer, p, func(peer *Node) bool { return peer.heard > mixer.complained })
}

// misses reports whether a mixer reaches less than a room needs, of the peers that are there.
func (c *Cell) misses(mixer *Node, p *room.Placement, there func(*Node) bool) bool {
	if mixer.Limping || len(mixer.Report.Unreachable) == 0 {
		return mixer.Limping
	}
	lacks := func(need int, peers ...*Node) bool {
		var beating, reached int
		for _, peer := range peers {
			if peer == nil || peer.State == ledger.Down {
				continue
			}
			if !slices.Contains(mixer.Report.Unreachable, peer.Name) {
				reached++
			}
			if there(peer) {
				beating++
			}
		}
		return reached < need && beating >= need
	}
	stores := c.byRole[ledger.Store]
	return lacks(1, c.Holder(p.Relay), c.Holder(p.Standby)) || lacks(min(2, len(stores)), stores...)
}
