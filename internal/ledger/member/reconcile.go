package member

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
)

// An action is the next change that a leader should make to one member's enrolment.
type action int

const (
	nothing action = iota
	remove
	admit
	promote
	pad // Add a placeholder.
)

// actionFor compares the enrolment of the node at addr with its status. The roster must have
// been read before the poll. Then an enrolled ID that differs from the node's is one that it
// has left for good.
func (p poll) actionFor(addr string, r roster) action {
	enrolled, s := r[addr], p.of[addr]
	switch wanted := slices.Contains(p.list.WithJoining(), addr) && (addr != p.list.Leaving || !p.mayLeave(r)); {
	case !wanted && enrolled.ID != 0 && !strings.HasPrefix(addr, placeholderPrefix):
		return remove
	case !wanted || s.silent():
		return nothing
	case enrolled.ID != 0 && enrolled.ID != s.ID:
		return remove
	case enrolled.ID == 0 && s.Waiting && !s.Full:
		return admit
	case enrolled.Learner && s.CaughtUp && p.list.Has(addr):
		return promote
	}
	return nothing
}

// joinerIsReady reports whether the node that is joining, if any, has caught up as a learner.
func (p poll) joinerIsReady(r roster) bool {
	s := p.of[p.list.Joining]
	return p.list.Joining == "" || s.CaughtUp && r[p.list.Joining].ID == s.ID
}

// mayLeave reports whether the member that is leaving can lose its vote now: the voters that
// stay, and answer, are a majority of the list that will result.
func (p poll) mayLeave(r roster) bool {
	staying := count(p.list.Addrs, func(addr string) bool { return addr != p.list.Leaving && r.votes(addr, p.of[addr].ID) })
	return p.list.Leaving != "" && p.joinerIsReady(r) && staying >= p.list.Changed().Majority()
}

// nextList returns the list that takes a requested change one step further, if one is due.
//
// A member loses its vote before it leaves the list, and enters the list before it gets one.
// So every write, and every change of the list, is committed by members of the list in force.
func (p poll) nextList(r roster) (next ledger.Members, due bool) {
	switch {
	case p.mayLeave(r):
		return p.list.Changed(), r[p.list.Leaving].ID == 0
	case p.list.Joining != "" && p.joinerIsReady(r) && r.hasMajority(p.list):
		next, next.Leaving = p.list, ""
		next, next.Leaving = next.Changed(), p.list.Leaving
		return next, true
	}
	return p.list, false
}

// isolated reports whether a leader that has bootstrapped can never gather a majority of
// voters, because it has refused too many members or they run in other clusters.
func (p poll) isolated(r roster, refused map[uint64]string) bool {
	lost := count(p.list.Addrs, func(addr string) bool {
		s := p.of[addr]
		return !s.silent() && r[addr].ID != s.ID && (!s.Waiting || refused[s.ID] != "")
	})
	return !r.hasMajority(p.list) && len(p.list.Addrs)-lost < p.list.Majority()
}

// idRemoved is the objection to an incarnation that was admitted, and fell silent before it had joined.
const idRemoved = "its ID has been removed from the cluster, and it needs a new one"

// objection returns why the ledger in e is not known to descend from a member's disk, or "".
// An admitted member deletes its log, so this is what keeps a mistake from destroying one.
func (e *etcd) objection(list ledger.Members, s status) string {
	switch hasSuperblock := s.HighWaterMark != (ledger.HighWaterMark{}); {
	case e.IsIDRemoved(s.ID):
		return idRemoved
	case hasSuperblock && e.holds(s.HighWaterMark):
		return ""
	case s.foreignTo(list):
		return "this disk belongs to another cell than the ledger that is running"
	case hasSuperblock:
		return "the ledger that is running lacks writes that this disk has seen: one of them comes from a restored copy, or from another cell"
	}
	return ""
}

// reconcile takes a leader's roster one step closer to the member list and to the members'
// current incarnations, and the list one step closer to the change that was asked for.
// It returns the members that it refuses, and whether it is isolated.
func (m *Member) reconcile(ctx context.Context, e *etcd, list ledger.Members) (refused map[uint64]string, isolated bool) {
	r := e.roster()
	p := m.poll(ctx, list)
	voters, _, stale := e.narrowed(list)
	if p.deserted(voters) {
		return nil, true
	}
	actions := map[string]action{}
	for _, addr := range slices.Concat(list.WithJoining(), slices.Collect(maps.Keys(r))) {
		if a := p.actionFor(addr, r); a != nothing && (a != promote || voters.admits(addr)) {
			actions[addr] = a
		} else if p.lost(addr, r) && !p.backlogged() && m.streams.gone(addr) && e.hasStores() {
			actions[addr] = remove
		}
	}
	next, due := p.nextList(r)
	if len(actions) == 0 && !due && p.balanced(r) && !stale {
		return nil, p.isolated(r, nil)
	}
	// A leader's database can trail its log, and so lack a high-water mark or a change of the list.
	if e.sync(ctx) != nil {
		return nil, false
	}
	if now, err := e.members(); err != nil || now.Version != list.Version {
		return nil, false
	}

	refused = map[uint64]string{}
	for addr, a := range actions {
		s := p.of[addr]
		switch why := e.objection(list, s); {
		case !e.leads():
			return nil, false
		case a == admit && why != "":
			refused[s.ID] = why
		case a == remove && addr == m.cfg.Self:
			m.handOver(e, list)
		default:
			if err := m.carryOut(ctx, e, p, a, addr, r[addr].ID); err != nil {
				m.cfg.Log.Debug("a change of etcd's members will be tried again", "member", addr, "err", err)
				return refused, false // It may yet apply, and the next one would count on the roster as it is.
			}
		}
	}
	if err := errors.Join(e.balance(ctx, p), e.narrow(ctx, list)); err != nil {
		m.cfg.Log.Debug("a change of etcd's voters will be tried again", "err", err)
	}
	if due {
		if _, err := e.setMembers(ctx, next); err != nil {
			m.cfg.Log.Debug("a change of the member list will be tried again", "err", err)
		}
	}
	return refused, p.isolated(r, refused)
}

// carryOut takes an action for the member at addr, which was enrolled under an ID before the poll.
func (m *Member) carryOut(ctx context.Context, e *etcd, p poll, a action, addr string, enrolled uint64) error {
	if a == remove {
		if err := e.makeWay(ctx, p, addr); err != nil {
			return err
		}
		if enrolled != p.of[addr].ID {
			m.streams.reset(func(s stream) bool { return s.reader == enrolled })
		}
	}
	return e.do(ctx, a, enrolled, p.of[addr].ID, addr)
}

// handOver passes the lead, if this member has it, to a voter that answers, and
// forwards what clients send until they have turned there.
func (m *Member) handOver(e *etcd, list ledger.Members) {
	if !e.leads() {
		return
	}
	r := e.roster()
	p := m.poll(context.Background(), list)
	for _, addr := range list.Addrs {
		if id := p.of[addr].ID; addr != m.cfg.Self && r.votes(addr, id) && r.hasMajority(list) {
			e.passLead(id)
			time.Sleep(2 * ledger.ProbeInterval) // One interval, and as much for the RTT.
			return
		}
	}
}
