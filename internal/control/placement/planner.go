// Package placement assigns each room a relay, a standby and a mixer, and moves rooms
// when nodes fail, drain or are unevenly loaded.
package placement

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/control/cell"
	"kiteline.dev/kiteline/internal/control/health"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

const (
	// sweepInterval is how often every room is looked at when nothing has happened.
	sweepInterval = 250 * time.Millisecond
	// EndedRetention is how long an ended room keeps its state, so that every speaker
	// and every node hears of its end.
	EndedRetention = 30 * time.Second
)

// A Planner records the nodes' states in the ledger, and keeps every room on nodes that are up.
//
// Every member of the ledger runs one, and all of them act on a failure at once: each write
// is a compare-and-swap, so the first wins and none has to be elected. What can
// wait is left to the first control node that is up, which keeps its pace.
type Planner struct {
	cell    *cell.Cell
	self    string
	webhook bool

	tokens map[string]float64 // Each node's token bucket for moves that can wait.
	began  clock.Time
	swept  clock.Time
	events uint64 // The cell's count at the last sweep.
	wrote  int64  // Nothing is planned until the cell shows this revision.
	cursor int    // The first of the rooms that the next sweep may rebalance.
	pruned int    // The first of the rooms whose sources the next sweep may prune.
	ended  map[room.ID]ending

	// movedAt is when the last step that moved rooms began, until the next step has seen how long that took.
	// No room is rebalanced before calmAt. See noteLedgersPace.
	movedAt, calmAt clock.Time

	overloads overloads
	downSince map[uint64]clock.Time // When this planner first saw each disposable node down, by its run.
}

// An ending is when a room ended, and when the planner next tries to retire it.
type ending struct {
	at, due clock.Time
	// told is how far the webhook was found to have got, at toldAt for the first time.
	told   ledger.Told
	toldAt clock.Time
}

// tellPatience is how long the webhook must have accepted nothing of a room for the rest to be given up. It is twice
// the longest pause that a receiver can ask for.
const tellPatience = 10 * time.Minute

// awaitsWebhook reports whether the room's events may yet be delivered.
func (e ending) awaitsWebhook(now clock.Time) bool {
	return now.Sub(e.at) < ledger.TellFor || now.Sub(e.toldAt) < tellPatience
}

// An Action is one thing that a planner did.
type Action struct {
	Kind    ActionKind
	Subject string // A node's name or a room's id.
	Reason  string // For the log.
	txn     ledger.Txn
}

// ActionKind is a node's new state, or what was done to a room.
type ActionKind string

// What a planner does to rooms.
const (
	FailedOver ActionKind = "failed over" // Taken from a node that failed.
	Evacuated  ActionKind = "evacuated"   // Taken from a node that is degraded.
	Reconciled ActionKind = "reconciled"  // Given a new standby, or taken from a draining node.
	Rebalanced ActionKind = "rebalanced"  // Moved to even out the load.
	Retired    ActionKind = "retired"
)

// NewPlanner returns the planner of the control node called self. With a webhook, an ended
// room is kept until that has been told of its end.
func NewPlanner(c *cell.Cell, self string, webhook bool) *Planner {
	return &Planner{cell: c, self: self, webhook: webhook, tokens: map[string]float64{}, overloads: overloads{}}
}

// Step does whatever is due, and returns what took effect. A call with nothing
// due costs a walk over the nodes; how often it is made adds to every takeover.
// After an error, the next call plans afresh.
func (p *Planner) Step(ctx context.Context, kv ledger.KV, now clock.Time) ([]Action, error) {
	p.noteLedgersPace(now)
	plan, retirements := p.plan(now)
	if len(plan) > 0 {
		p.movedAt = now
	}
	prunable := p.prunable(now, plan)
	var done []Action
	for batch := range slices.Chunk(plan, ledger.RoomsPerTxn) {
		did, err := p.carryOut(ctx, kv, batch)
		if done = append(done, did...); err != nil {
			return done, err
		}
		if len(did) == 0 || did[len(did)-1].Subject != batch[len(batch)-1].Subject {
			p.events = 0 // We have come to another planner's share, and look again at what is left.
			break
		}
	}
	retired, err := p.retire(ctx, kv, now, retirements)
	return append(done, retired...), errors.Join(err, p.prune(ctx, kv, prunable))
}

// noteLedgersPace puts off rebalancing for ten times as long as the ledger took over the last moves, if that was over a sweep's
// interval. A move holds the room's feed for several transactions in a row. The bound is for a clock that has stepped.
func (p *Planner) noteLedgersPace(now clock.Time) {
	if took := now.Sub(p.movedAt); p.movedAt != 0 && took > sweepInterval {
		p.calmAt = now.Add(10 * took)
	}
	p.movedAt, p.calmAt = 0, min(p.calmAt, now.Add(formerPrimaryTime))
}

func (p *Planner) carryOut(ctx context.Context, kv ledger.KV, actions []Action) (done []Action, _ error) {
	txns := make([]ledger.Txn, len(actions))
	for i, d := range actions {
		txns[i] = d.txn
	}
	ok, rev, err := ledger.DoEach(ctx, kv, txns)
	if err != nil {
		p.events = 0
		return nil, fmt.Errorf("carry out %d moves and changes of state: %w", len(actions), err)
	}
	for i, d := range actions {
		if ok[i] {
			done, p.wrote = append(done, d), rev
		}
	}
	return done, nil
}

// plan returns what to do, and the rooms to retire if their feeds have ended.
func (p *Planner) plan(now clock.Time) (plan, retirements []Action) {
	c := p.cell
	c.Open()
	defer c.Close()
	if c.Rev() < p.wrote {
		return nil, nil
	}
	for _, role := range cell.Roles {
		for _, n := range c.Nodes(role) {
			if state := n.Health.State; state != n.State {
				plan = append(plan, Action{ActionKind(state), n.Name, n.Health.Reason, ledger.SetState(n.Node, state)})
			}
		}
	}
	due := now.Sub(p.swept).Abs() >= sweepInterval
	if len(plan) > 0 || !due && p.events == c.Events() {
		return plan, nil
	}
	p.events = c.Events()
	p.began = cmp.Or(p.began, now)
	p.overloads.note(c, now)
	s := sweep{cell: c, now: now, began: p.began, tokens: p.tokens, overloads: p.overloads, moved: map[room.ID]bool{}}
	s.pass(FailedOver, c.Rooms(), s.failOver)
	s.actions = p.fromOwnShare(s.actions)
	if len(s.actions) == 0 {
		s.pass(Evacuated, c.Rooms(), s.evacuate())
	}
	if !due {
		return s.actions, nil
	}
	p.swept = now
	if !c.IsFirst(p.self) || len(s.actions) > 0 {
		return s.actions, nil
	}
	s.refill()
	if len(p.overloads) > 0 {
		s.pass(Evacuated, c.Rooms(), s.relieve)
	}
	s.pass(Reconciled, c.Rooms(), s.reconcile)
	// A move holds the room's feed for several transactions, which is long on a starved ledger.
	if self := c.Node(p.self); len(s.actions) == 0 && now >= p.calmAt && (self == nil || !health.ShortOfCPU(self.Report)) {
		s.rebalance(p.window)
	}
	return append(s.actions, p.departures(now)...), p.retirements(now)
}

// fromOwnShare turns a plan that every control node has made, so that each begins at a
// different part of it.
func (p *Planner) fromOwnShare(actions []Action) []Action {
	up := p.cell.Planners()
	rank := slices.IndexFunc(up, func(n *cell.Node) bool { return n.Name == p.self })
	start := max(0, rank) * len(actions) / max(1, len(up))
	return slices.Concat(actions[start:], actions[:start])
}

// window returns the next few rooms. Weighing a room against every node is costly,
// and any of a full node's rooms is as good to move as another.
func (p *Planner) window() []*cell.Room {
	const size = 200
	rooms := p.cell.Rooms()
	if p.cursor += size; p.cursor >= len(rooms) {
		p.cursor = 0
	}
	return rooms[p.cursor:min(p.cursor+size, len(rooms))]
}

// retirements returns a batch of the rooms that ended at least EndedRetention ago.
func (p *Planner) retirements(now clock.Time) (actions []Action) {
	ended := map[room.ID]ending{}
	for _, r := range p.cell.Rooms() {
		if !r.Ended {
			continue
		}
		e, seen := p.ended[r.ID]
		if !seen {
			at := min(cmp.Or(r.EndedAt, now), now)
			e = ending{at: at, due: at.Add(EndedRetention), toldAt: now}
		}
		if now >= e.due && len(actions) < ledger.RoomsPerTxn {
			var only []ledger.Compare
			if p.webhook && e.awaitsWebhook(now) {
				only = append(only, ledger.IsTold(r.ID, ledger.RecordedVersion(r.SeatsVersion)))
			}
			retire := ledger.Retire(r.ID, only...)
			if now.Sub(e.at) < room.AnswerLife {
				retire.If = append(retire.If, ledger.Present(ledger.SeatsKey(r.ID)))
				retire.Then = append(retire.Then, ledger.KeepOpening(p.cell.Mirrored(r.ID)))
			}
			actions, e.due = append(actions, Action{Retired, string(r.ID), "it has ended", retire}), now.Add(EndedRetention)
		}
		ended[r.ID] = e
	}
	p.ended = ended
	return actions
}

// retire removes the state of those rooms whose mixer has finished their feed.
func (p *Planner) retire(ctx context.Context, kv ledger.KV, now clock.Time, candidates []Action) ([]Action, error) {
	ids := make([]room.ID, len(candidates))
	for i, d := range candidates {
		ids[i] = room.ID(d.Subject)
	}
	if err := p.noteTold(ctx, kv, now, ids); err != nil {
		return nil, err
	}
	heads, err := ledger.Heads(ctx, kv, ids)
	var actions []Action
	for i, head := range heads {
		if head.Ended {
			actions = append(actions, candidates[i])
		}
	}
	if len(actions) == 0 {
		return nil, err
	}
	return p.carryOut(ctx, kv, actions)
}

// noteTold notes of which ended rooms the webhook has accepted more.
func (p *Planner) noteTold(ctx context.Context, kv ledger.KV, now clock.Time, ids []room.ID) error {
	if !p.webhook || len(ids) == 0 {
		return nil
	}
	all, err := ledger.ReadTold(ctx, kv, ids)
	for i, told := range all {
		if e := p.ended[ids[i]]; e.told != told {
			e.told, e.toldAt = told, now
			p.ended[ids[i]] = e
		}
	}
	return err
}
