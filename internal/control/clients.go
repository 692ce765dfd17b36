package control

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/token"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// This file keeps each seat's [room.Clients]. The ledger knows which clients have joined, and only the relays know which has connected.
// So while a seat is contested, every control node asks the relays and records the answer. A request that depends on the answer asks too.

// noteConnections is the change that only records what the relays have said. It makes no event, and its answer is not kept.
const noteConnections room.Op = "note_connections"

var (
	// errAskRelays reaches no client. The batcher answers with it when a request needs [Request.connected].
	errAskRelays  = &api.Error{Code: "ask_relays"}
	errLeaveWaits = errors.New("a later client has joined in this seat, which is freed unless that one connects; ask again with the same key")
)

// connections has, for some speakers, the client that has last connected in their seat at each relay that has had one.
// A client whose offer gave no name is 0.
type connections map[room.Speaker][]uint64

// clientsIn returns a seat's clients. A join that names no client changes only the sessions, and those then have the last word.
func (u *update) clientsIn(seat int) room.Clients {
	if clients := u.Seats.Clients[seat]; clients.Latest().ID == u.Tally.Sessions[seat].Latest {
		return clients
	}
	return room.Clients{}
}

// setClients records a seat's clients, and makes its sessions agree with them.
func (u *update) setClients(seat int, clients room.Clients) {
	if !clients.Equal(u.Seats.Clients[seat]) {
		u.Seats.Clients[seat], u.Reseated, u.altered = clients, true, true
	}
	if s, latest := &u.Tally.Sessions[seat], clients.Latest().ID; len(clients.Present) > 0 && s.Latest != latest {
		*s = ledger.Sessions{Latest: latest, Maker: s.Maker}
	}
}

// joinClient returns a seat's clients after a request has joined in it, though it was taken.
func (u *update) joinClient(seat int, r *Request) room.Clients {
	if r.Session == 0 {
		return room.Clients{}
	}
	clients := u.clientsIn(seat)
	if s := u.Tally.Sessions[seat]; len(clients.Present) == 0 {
		first := s.Latest
		if s.Refused {
			first = s.Earlier
		}
		clients.Present = []room.Client{{ID: first}}
	}
	return clients.Joined(r.Session, u.now)
}

// learnConnections records what the relays have said of a contested seat, or returns errAskRelays if the request depends on their word.
func (u *update) learnConnections(c *room.Change, r *Request) *api.Error {
	seat, inDoubt := u.Seats.Find(c.Speaker), u.inDoubt(c)
	settles := c.Op == noteConnections || c.Op == room.Leave && r.Session != 0 || c.Op == claimToken && u.Seats.HasUnboundRoles()
	if settles = settles && seat >= 0; settles && u.clientsIn(seat).Contested() {
		inDoubt = []room.Speaker{c.Speaker}
	}
	if len(inDoubt) > 0 && !r.askedRelays {
		r.connected = connections{}
		for _, who := range inDoubt {
			r.connected[who] = nil
		}
		return errAskRelays
	}
	if r.relaySilent && u.missesSecret(c, r) {
		return refuse(api.Unavailable, "a relay of room %s has not said who is connected; ask again with the same key", u.ID)
	}
	if settles {
		clients := u.clientsIn(seat)
		for _, id := range r.connected[c.Speaker] {
			clients = clients.Connected(id)
		}
		u.setClients(seat, clients)
	}
	return nil
}

// owns reports whether a seat belongs to a session.
func (u *update) owns(seat int, session uint64) bool {
	if clients := u.clientsIn(seat); len(clients.Present) > 0 {
		owner, ok := clients.Owner(u.now)
		return ok && owner == session
	}
	return hasSeat(u.Tally.Sessions[seat], session)
}

// maySwitch reports whether a session may say what a seat's devices and its name are. No client may while a later one is
// connecting: an encoder turns the devices on once, and would stay hidden by what the earlier client said afterwards.
func (u *update) maySwitch(seat int, session uint64) bool {
	_, overtaken := u.clientsIn(seat).Successor(session, u.now)
	return hasSeat(u.Tally.Sessions[seat], session) || !overtaken && u.owns(seat, session)
}

// leaveClient takes a client out of a contested seat. It returns nil if the seat is now to be freed.
func (u *update) leaveClient(seat int, session uint64) error {
	clients := u.clientsIn(seat)
	leaver, present := clients.Find(session)
	if clients = clients.Left(session); present && !clients.Held(u.now) {
		return nil
	}
	if u.setClients(seat, clients); leaver.Connected {
		return errLeaveWaits
	}
	return errReplaced
}

// submitWithConnections has the batcher decide r, and first asks the room's relays who has connected if the batcher needs that.
func (s *server) submitWithConnections(ctx context.Context, r *Request) *api.Error {
	refusal := s.queue.submit(ctx, r)
	if refusal != errAskRelays {
		return refusal
	}
	speakers := slices.Collect(maps.Keys(r.connected))
	answers, complete := make([][]uint64, len(speakers)), make([]bool, len(speakers))
	var asking sync.WaitGroup
	for i, who := range speakers {
		asking.Go(func() { answers[i], complete[i] = s.connectedClients(ctx, &r.State.Placement, r.Room, who) })
	}
	asking.Wait()
	for i, who := range speakers {
		r.connected[who] = answers[i]
	}
	r.askedRelays, r.relaySilent, r.Answered = true, slices.Contains(complete, false), false
	return s.queue.submit(ctx, r)
}

// connectedClients returns the client that has last connected in a speaker's seat at each of the room's relays, and whether all answered.
func (s *server) connectedClients(ctx context.Context, p *room.Placement, id room.ID, who room.Speaker) (clients []uint64, complete bool) {
	ctx, cancel := context.WithTimeout(ctx, api.HedgeAfter)
	defer cancel()
	relays := slices.DeleteFunc(p.Relays(), room.Assignment.Vacant)
	names, errs := make([]string, len(relays)), make([]error, len(relays))
	var asking sync.WaitGroup
	for i, assignment := range relays {
		relay, _ := s.mirror.Node(assignment.Node)
		asking.Go(func() { names[i], errs[i] = trunk.LastClient(ctx, s.clientFor(&relay), relay.Addr, id, who) })
	}
	asking.Wait()
	for _, name := range names {
		if name == trunk.NamelessClient {
			clients = append(clients, 0)
		} else if name != "" {
			clients = append(clients, hashOf(name))
		}
	}
	return clients, errors.Join(errs...) == nil
}

// settleContest asks the relays who has connected in a seat, for as long as it is contested and the client that joined last is the same.
// It also makes a leave that has waited for a client that never connected.
func (s *server) settleContest(ctx context.Context, id room.ID, seat int, latest room.Client) {
	for wait := firstHandshakePoll; clock.Sleep(ctx, wait); wait = min(wait*5/4, pollLimit(latest, s.clock.Now())) {
		r, _ := s.mirror.Room(id)
		clients, who := r.Seats.Clients[seat], r.Seats.Seat[seat].Speaker
		if !clients.Contested() || clients.Latest() != latest {
			return
		}
		connected, complete := s.connectedClients(ctx, &r.Placement, id, who)
		known := clients
		for _, client := range connected {
			known = known.Connected(client)
		}
		note := &Request{Room: id, Key: rand.Text(), Caller: Caller{Role: token.Guest}, connected: connections{who: connected}}
		note.askedRelays = true
		note.Change = room.Change{Op: noteConnections, Speaker: who, By: who}
		if complete && known.Present[0].Left && !known.Held(s.clock.Now()) {
			note.Change.Op, note.Session = room.Leave, known.Present[0].ID
		} else if known.Equal(clients) {
			continue
		}
		writing, cancel := context.WithTimeout(ctx, requestTimeout)
		_ = s.queue.submit(writing, note) // If it fails, the seat is still contested.
		cancel()
	}
}

// pollLimit returns the longest wait between two questions about a client. One that is past its time seldom connects.
func pollLimit(c room.Client, now clock.Time) time.Duration {
	if now.Sub(c.JoinedAt) > 2*room.ConnectTime {
		return room.ConnectTime / 4
	}
	return lastHandshakePoll
}

// checkUnconnected refuses a change that must not have the field unconnected.
func checkUnconnected(c *api.SeatChange) *api.Error {
	if c.Unconnected && (c.Op != room.Leave || c.Client == "") {
		return refuse(api.BadRequest, "only a leave that names its client takes unconnected")
	}
	return nil
}

// isReplaced reports whether a named client has lost a speaker's seat for good.
func isReplaced(seats *room.Seats, who room.Speaker, client string) bool {
	seat := seats.Find(who)
	return client != "" && seat >= 0 && slices.Contains(seats.Clients[seat].Gone, hashOf(client))
}

// yieldToSuccessor returns an error for an offer that must wait for a later client's. That client may have connected
// to relays which died before control could ask them, and the present relays would take whichever offer comes first.
func yieldToSuccessor(p *room.Placement, clients room.Clients, client string, now clock.Time) error {
	later, connecting := clients.Successor(hashOf(client), now)
	knowsLater := func(s room.Source) bool {
		return s.To == 0 && s.From <= later.JoinedAt && (s.Holds(p.Relay) || s.Holds(p.Standby))
	}
	if connecting && !slices.ContainsFunc(p.Sources, knowsLater) {
		return fmt.Errorf("%w: a later client of this speaker is reconnecting", trunk.ErrBusy)
	}
	return nil
}
