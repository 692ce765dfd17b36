package control

import (
	"context"
	"fmt"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
)

const (
	// sweepInterval is how often every room is looked at when nothing has happened.
	// The meter is read on the same beat.
	sweepInterval = meterInterval
	// afterlife is how long an ended room keeps its state, so that every speaker
	// and every node hears of its end.
	afterlife = 30 * time.Second
	// limbo is how long it keeps it for a webhook that has not accepted its end.
	limbo = time.Hour
	// fullGrace is how long the mixer of an ended room may wait for space in the stores.
	// After that the feed is closed without its unsaved parts.
	fullGrace = 10 * time.Second
)

// A Planner passes verdicts on nodes, and keeps every room on nodes that are up.
//
// Every control node runs one, and all of them act on a death at once: each write
// is a compare-and-swap, so the first wins and none has to be elected. What can
// wait is left to the first control node that is up, which keeps its pace.
type Planner struct {
	cell *Cell
	self string

	swept  clock.Time
	upsets uint64 // The cell's count at the last sweep.
	wrote  int64  // Nothing is planned until the cell shows this revision.
	cursor int    // The first of the rooms that the next sweep may rebalance.
	ended  map[room.ID]ending
}

// An ending is when a planner first saw that a room had ended, when it next
// tries to retire it, and when it next tries to close its feed if the stores are full.
type ending struct{ seen, due, closeDue clock.Time }

// A Deed is one thing that a planner did.
type Deed struct {
	Kind    DeedKind
	Subject string // A node's name or a room's id.
	txn     ledger.Txn
}

// DeedKind is a node's new state, or what was done to a room.
type DeedKind string

// What a planner does to rooms.
const (
	Rescued    DeedKind = "rescued"    // Taken from a node that failed.
	Tended     DeedKind = "tended"     // Given a new standby, or taken from a draining node.
	Rebalanced DeedKind = "rebalanced" // Moved to even out the load.
	Retired    DeedKind = "retired"
	CutShort   DeedKind = "cut short" // Its feed was ended at the last saved part, because the stores are full.
)

// NewPlanner returns the planner of the control node called self.
func NewPlanner(cell *Cell, self string) *Planner {
	return &Planner{cell: cell, self: self}
}

// Step does whatever is due, and returns what took effect. A call with nothing
// due costs a walk over the nodes; how often it is made adds to every takeover.
// After an error, the next call plans afresh.
func (p *Planner) Step(ctx context.Context, kv ledger.KV, now clock.Time) ([]Deed, error) {
	plan, retirements := p.plan(now)
	var done []Deed
	for batch := range slices.Chunk(plan, ledger.RoomsPerTxn) {
		did, err := p.carryOut(ctx, kv, batch)
		if done = append(done, did...); err != nil {
			return done, err
		}
		if len(did) == 0 || did[len(did)-1].Subject != batch[len(batch)-1].Subject {
			p.upsets = 0 // We have come to another planner's share, and look again at what is left.
			break
		}
	}
	retired, err := p.retire(ctx, kv, retirements)
	return append(done, retired...), err
}

func (p *Planner) carryOut(ctx context.Context, kv ledger.KV, deeds []Deed) (done []Deed, _ error) {
	txns := make([]ledger.Txn, len(deeds))
	for i, d := range deeds {
		txns[i] = d.txn
	}
	ok, rev, err := ledger.DoEach(ctx, kv, txns)
	if err != nil {
		p.upsets = 0
		return nil, fmt.Errorf("carry out %d moves and verdicts: %w", len(deeds), err)
	}
	for i, d := range deeds {
		if ok[i] {
			done = append(done, d)
		}
		if ok[i] && d.Kind != CutShort { // That changes only a head, which the mirror would never show.
			p.wrote = rev
		}
	}
	return done, nil
}

// plan returns what to do, and the rooms to retire if their feeds have ended.
func (p *Planner) plan(now clock.Time) (plan, retirements []Deed) {
	c := p.cell
	c.open()
	defer c.close()
	if c.rev < p.wrote {
		return nil, nil
	}
	for _, role := range roles {
		for _, m := range c.roster[role] {
			if state := c.verdict(m); state != m.State {
				plan = append(plan, Deed{DeedKind(state), m.Name, ledger.SetState(m.Node, state)})
			}
		}
	}
	due := now.Sub(p.swept).Abs() >= sweepInterval
	if len(plan) > 0 || !due && p.upsets == c.upsets {
		return plan, nil
	}
	p.upsets = c.upsets
	s := sweep{cell: c, now: now}
	s.pass(Rescued, c.rooms, s.rescue)
	s.deeds = p.fromOwnShare(s.deeds)
	if !due {
		return s.deeds, nil
	}
	p.swept = now
	c.measure()
	if !c.first(p.self) || len(s.deeds) > 0 {
		return s.deeds, nil
	}
	s.allow()
	s.pass(Tended, c.rooms, s.tend)
	if len(s.deeds) == 0 {
		s.pass(Rebalanced, p.window(), s.rebalance)
	}
	return s.deeds, p.retirements(now)
}

// fromOwnShare turns a plan that every control node has made, so that each begins at a
// different part of it.
func (p *Planner) fromOwnShare(deeds []Deed) []Deed {
	up := p.cell.up(ledger.Control)
	rank := slices.IndexFunc(up, func(m *member) bool { return m.Name == p.self })
	start := max(0, rank) * len(deeds) / max(1, len(up))
	return slices.Concat(deeds[start:], deeds[:start])
}

// window returns the next few rooms. Weighing a room against every node is dear,
// and any of a full node's rooms is as good to move as another.
func (p *Planner) window() []*tenant {
	const size = 200
	rooms := p.cell.rooms
	if p.cursor += size; p.cursor >= len(rooms) {
		p.cursor = 0
	}
	return rooms[p.cursor:min(p.cursor+size, len(rooms))]
}

// retirements returns a batch of the rooms that ended at least an afterlife ago, and
// of those whose feeds full stores may be keeping open.
func (p *Planner) retirements(now clock.Time) (deeds []Deed) {
	ended, full := map[room.ID]ending{}, p.cell.storesAreFull()
	for _, t := range p.cell.rooms {
		if !t.ended {
			continue
		}
		e, seen := p.ended[t.id]
		if !seen {
			e = ending{now, now.Add(afterlife), now.Add(fullGrace)}
		}
		if full && now >= e.closeDue && len(deeds) < ledger.RoomsPerTxn {
			deeds, e.closeDue = append(deeds, Deed{Kind: CutShort, Subject: string(t.id)}), now.Add(fullGrace)
		}
		if now >= e.due && len(deeds) < ledger.RoomsPerTxn {
			var only []ledger.Compare
			if p.cell.config.Webhook != "" && now.Sub(e.seen) < limbo {
				only = append(only, ledger.IsTold(t.id, t.version))
			}
			deeds, e.due = append(deeds, Deed{Retired, string(t.id), ledger.Retire(t.id, only...)}), now.Add(afterlife)
		}
		ended[t.id] = e
	}
	p.ended = ended
	return deeds
}

// retire removes the state of those rooms whose mixer has finished their feed, and cuts
// short those feeds that are still open.
func (p *Planner) retire(ctx context.Context, kv ledger.KV, candidates []Deed) ([]Deed, error) {
	ids := make([]room.ID, len(candidates))
	for i, d := range candidates {
		ids[i] = room.ID(d.Subject)
	}
	heads, err := ledger.Heads(ctx, kv, ids)
	var deeds []Deed
	for i, head := range heads {
		switch d := candidates[i]; {
		case d.Kind == Retired && head.Ended:
			deeds = append(deeds, d)
		case d.Kind == CutShort && !head.Ended && head.Rev != 0:
			d.txn = ledger.CloseFeed(ids[i], head)
			deeds = append(deeds, d)
		}
	}
	if len(deeds) == 0 {
		return nil, err
	}
	return p.carryOut(ctx, kv, deeds)
}
