package control

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"syscall"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

// A change to a seat is in force only where it is known: a relay forwards, and a mixer records, by the seats that it
// last saw. Either may have lost the ledger. So before a control node acknowledges such a change, it
// sends the seats to the room's nodes itself, and waits until each has them by either way, or has lost its assignment.

const (
	// noticeInterval is how often a change that waits looks at the heartbeats, and repeats a send that has failed.
	noticeInterval = 50 * time.Millisecond
	// standbyPatience is how long a change waits for a standby that is cut off. It is two of its heartbeats.
	standbyPatience = 400 * time.Millisecond
)

// A recipient is one incarnation of a node that a change has been sent to.
type recipient struct {
	node string
	run  uint64
}

// progress is how far the sends to one recipient have got.
type progress struct {
	tries            int
	sending, arrived bool
	refused          bool // Its port refused the last connection.
}

// A receipt is the outcome of one send.
type receipt struct {
	to     *progress
	err    error
	direct bool
}

// A notice brings one change to the nodes of its room, whichever those are by now.
type notice struct {
	*server
	event    room.Event
	state    ledger.Room
	progress map[recipient]*progress
	receipts chan receipt
}

// concernsNodes reports whether a change says anything of who is on the air. A kick of someone who has
// no seat does, since a node may not have heard of their leave. So does a ban, which stands for kicks.
func concernsNodes(e room.Event) bool {
	others := []room.Op{room.Demote, room.HandOver, room.Spotlight, room.GoLive}
	return e.Seat >= 0 || slices.Contains(revocationOps, e.Op) || slices.Contains(others, e.Op)
}

// notifyOfTimeout sends the room's nodes a change whose answer nobody waits for.
func (s *server) notifyOfTimeout(ctx context.Context, state ledger.Room, e room.Event) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if refusal := s.queue.notify(ctx, &Request{Room: state.ID, Event: e, State: state}); refusal != nil {
		slog.Debug("a node has not heard of a timeout", "room", state.ID, "err", refusal)
	}
}

// notify returns nil once the change that r has made is in force at the room's nodes.
func (s *server) notify(ctx context.Context, r *Request) *api.Error {
	switch {
	case r.Open != nil || r.State.SeatsRev == 0:
		return nil
	case revokes(r.Event, &r.State.Seats):
		confirmed, state := make(chan *api.Error, 1), r.State
		go func() { confirmed <- s.awaitMixer(ctx, &state) }()
		refusal := s.deliver(ctx, r)
		return cmp.Or(refusal, <-confirmed)
	case concernsNodes(r.Event):
		return s.deliver(ctx, r)
	}
	return nil
}

// deliver returns nil once the room's nodes have the seats that they need.
func (s *server) deliver(ctx context.Context, r *Request) *api.Error {
	n := &notice{s, r.Event, r.State, map[recipient]*progress{}, make(chan receipt)}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	began, tick := time.Now(), time.NewTicker(noticeInterval)
	defer tick.Stop()
	for n.send(ctx); slices.ContainsFunc(n.assignments(), n.unconfirmed) || n.beforeCutoff(began); {
		select {
		case got := <-n.receipts:
			if got.to.sending, got.to.arrived = false, got.err == nil; got.direct {
				got.to.refused = errors.Is(got.err, syscall.ECONNREFUSED)
			}
		case <-tick.C:
			n.send(ctx)
			if node, dispensable := n.awaited(); node == "" && !n.beforeCutoff(began) {
				return nil
			} else if dispensable && time.Since(began) > standbyPatience {
				n.dropStandby(ctx)
			}
		case <-ctx.Done():
			if node, _ := n.awaited(); node != "" || n.beforeCutoff(began) {
				return n.unheardBy(cmp.Or(node, "a former relay"))
			}
			return nil
		}
	}
	return nil
}

// unheardBy returns the answer to a change that has waited for a node in vain.
func (n *notice) unheardBy(node string) *api.Error {
	advice := "ask again with the same " + api.KeyHeader
	if slices.ContainsFunc(n.lostRelays(), func(a room.Assignment) bool { return a.Node == node }) {
		advice += ", after `kiteline node remove " + node + "` if that relay is dead"
	}
	return refuse(api.Unavailable, "the change to room %s is made, but %s has not heard of it; %s", n.state.ID, node, advice)
}

// assignments returns those whose holders must have the change. The mixer is only sent a revocation: see [server.awaitMixer].
func (n *notice) assignments() []room.Assignment {
	p := &n.state.Placement
	switch {
	case slices.Contains(revocationOps, n.event.Op):
		return append(p.Relays(), n.lostRelays()...)
	case n.event.Op == room.Join: // It forbids nothing, so it waits for no other region.
		return []room.Assignment{p.Relay, p.Standby, p.Mixer}
	}
	return n.recipients()
}

// recipients returns the assignments of all nodes that are sent the change.
func (n *notice) recipients() []room.Assignment {
	p := &n.state.Placement
	return append(append(p.Relays(), p.Mixer), n.lostRelays()...)
}

// lostRelays returns the relays of the lost leaves that may be forwarding what the change forbids.
func (n *notice) lostRelays() (relays []room.Assignment) {
	for _, leaf := range n.state.Placement.Lost {
		if slices.ContainsFunc(leaf.Speakers, func(who room.Speaker) bool { return n.restricts(who) && leaf.MayForward(who, &n.state.Seats) }) {
			relays = append(relays, leaf.Relay, leaf.Standby)
		}
	}
	return relays
}

// restricts reports whether the change may take from a speaker some right to send or to listen.
func (n *notice) restricts(who room.Speaker) bool {
	e, seats := &n.event, &n.state.Seats
	switch e.Op {
	case room.BanUser, room.Demote:
		forgotten := seats.Version-e.Version >= room.Remembered-room.MaxPerUser && !seats.Knows(who)
		return who == e.Speaker || seats.IsUser(who, e.User.ID) || forgotten
	case room.HandOver:
		return who == e.By
	case room.MicOff, room.VideoOff:
		return who == e.Speaker
	default:
		return who == e.Speaker && slices.Contains(revocationOps, e.Op)
	}
}

// bypasses reports whether the change is in force without a relay, because that is in a leaf
// and gets the change's one speaker only from other relays.
func (n *notice) bypasses(assignment room.Assignment) bool {
	p, e := &n.state.Placement, &n.event
	site, aboutOne := p.SiteOfRelay(assignment.Node), e.Speaker != room.Nobody && e.Op != room.HandOver && e.Op != room.BanUser
	stranger := site != "" && aboutOne && !slices.Contains(p.Leaves[p.LeafAt(site)].Speakers, e.Speaker)
	return stranger && !slices.Contains(n.lostRelays(), assignment)
}

func (n *notice) progressOf(assignment room.Assignment) *progress {
	to := recipient{assignment.Node, assignment.Run}
	if n.progress[to] == nil {
		n.progress[to] = new(progress)
	}
	return n.progress[to]
}

func (n *notice) unconfirmed(assignment room.Assignment) bool {
	return !assignment.Vacant() && !n.progressOf(assignment).arrived
}

// send starts a send to each of the room's present nodes that needs one.
func (n *notice) send(ctx context.Context) {
	if now, _ := n.mirror.Room(n.state.ID); now.PlacementRev > n.state.PlacementRev {
		n.state.Placement, n.state.PlacementRev = now.Placement, now.PlacementRev
	}
	state, p := n.state, &n.state.Placement
	for _, assignment := range n.recipients() {
		to := n.progressOf(assignment)
		if to.sending || !n.unconfirmed(assignment) {
			continue
		}
		via := assignment.Node
		if assignment == p.Mixer && to.tries%2 == 1 {
			via = p.Relay.Node // A mixer that is cut off from control alone is still recording.
		}
		to.sending, to.tries = true, to.tries+1
		go func() {
			select {
			case n.receipts <- receipt{to, n.sendSeats(ctx, via, assignment, &state), via == assignment.Node}:
			case <-ctx.Done():
			}
		}()
	}
}

// awaited names a node that the change must still wait for, if there is one, and says whether the room can do without it.
//
// It does not wait for a node that is dead, since the next reads the ledger first. An end does not
// wait for one that is missing either, so that a room whose machines have gone can be ended.
func (n *notice) awaited() (name string, dispensable bool) {
	n.cell.Open()
	defer n.cell.Close()
	p, primaryHasIt := &n.state.Placement, false
	for _, assignment := range n.assignments() {
		node := n.cell.Assignee(assignment)
		switch {
		case node == nil && n.unconfirmed(assignment) && n.cell.Rev() < n.state.PlacementRev:
			return assignment.Node, false
		case node == nil:
		case !n.unconfirmed(assignment) || node.Report.Rev >= n.state.SeatsRev:
			primaryHasIt = primaryHasIt || assignment == p.Relay
		case node.Missing() && (n.event.Op == room.End || n.progressOf(assignment).refused || n.bypasses(assignment)):
		default:
			cutOff := node.Missing() || node.State == ledger.Degraded || node.Report.LedgerLost > standbyPatience
			return assignment.Node, assignment == p.Standby && primaryHasIt && cutOff && !node.Report.SoleRelayOf.Has(n.state.ID)
		}
	}
	return "", false
}

// beforeCutoff reports whether a relay that has not confirmed the change may still take packets which a revocation's [room.Cutoff] covers.
// Earlier revocations count too, since a kick of someone who has just been muted has none of its own.
func (n *notice) beforeCutoff(began time.Time) bool {
	if !slices.Contains(revocationOps, n.event.Op) {
		return false
	}
	p, now := &n.state.Placement, n.monotonic.Now()
	present := n.health.Reached(now, p.Relay.Node, p.Relay.Run)
	return slices.ContainsFunc(n.state.Seats.Revocations.Latest, func(x room.Revocation) bool {
		// The relays' clocks had reached a position that they reported before the revocation was written.
		waited := time.Since(began) > min(x.Cutoff.At.Sub(x.Relayed), longestErasure+room.NoticeTime)
		if x.Cutoff.Estimated {
			waited = n.clock.Now().Sub(x.Cutoff.At) > room.MaxClockError || time.Since(began) > room.MaxClockError+room.NoticeTime
		}
		if waited || present.Sub(x.Cutoff.At) > longestErasure {
			return false
		}
		return slices.ContainsFunc(x.Cutoff.AllSources(), func(id uint64) bool {
			i := slices.IndexFunc(p.Sources, func(s room.Source) bool { return s.ID == id })
			if i < 0 {
				return id != 0
			}
			source := p.Sources[i]
			confirmed := n.progressOf(room.Assignment{Node: source.Node, Run: source.Run}).arrived
			return !confirmed && n.health.Reached(now, source.Node, source.Run) <= x.Cutoff.At
		})
	})
}

// dropStandby takes the room from a standby that cannot be told of its seats, so that it never takes over with old ones.
// Until the room has settled, speakers may still be on their way from it.
func (n *notice) dropStandby(ctx context.Context) {
	p, now := n.state.Placement, n.clock.Now()
	if now.Sub(p.Since).Abs() < room.MoveTime {
		return
	}
	name := p.Standby.Node
	p.Version, p.Since, p.Standby = p.Version+1, now, room.Assignment{}
	p.ListSources(now)
	if res, err := n.ledger.Do(ctx, ledger.Place(n.state.ID, n.state.PlacementRev, p)); err == nil && res.OK {
		n.state.Placement, n.state.PlacementRev = p, res.Rev
		slog.Warn("took a room from a standby that cannot be told of its seats", "room", n.state.ID, "peer", name)
	}
}
