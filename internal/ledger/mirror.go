package ledger

import (
	"context"
	"fmt"
	"iter"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"kiteline.dev/kiteline/internal/room"
)

// Room is the state of one room, with the revisions to compare when acting on
// it. A revision is 0 where the key is absent.
type Room struct {
	ID           room.ID
	Seats        room.Seats
	SeatsRev     int64
	Placement    room.Placement
	PlacementRev int64
	// Details are complete in a mirror that follows all of the state. A [File] has only those that were asked for.
	Details room.Details
}

// Mirror is a node's copy of the ledger's state. It always shows the ledger as
// it was at some one revision, but for the seats given to [Mirror.Reseat], and never goes back.
// It may be behind, so what is decided from it must be fenced by a compare.
//
// A Mirror is safe for concurrent use. What it returns shares memory with it,
// and must not be changed.
type Mirror struct {
	mu        sync.RWMutex
	rev       int64
	changed   atomic.Int64 // See LastChange.
	coldStart atomic.Int64
	advanced  chan struct{} // Closed and replaced whenever rev grows.
	nodes     map[string]Node
	rooms     map[room.ID]Room
	ahead     map[room.ID]Room         // the seats that are later than rev
	copied    map[room.ID]room.Details // those that the update in progress has changed
	subs      map[*Subscription]struct{}
}

// NewMirror returns an empty mirror at revision 0.
func NewMirror() *Mirror {
	return &Mirror{
		advanced: make(chan struct{}),
		nodes:    map[string]Node{},
		rooms:    map[room.ID]Room{},
		ahead:    map[room.ID]Room{},
		copied:   map[room.ID]room.Details{},
		subs:     map[*Subscription]struct{}{},
	}
}

// Follow keeps the mirror current until ctx is done.
func (m *Mirror) Follow(ctx context.Context, w Watcher) { w.Watch(ctx, StatePrefix, m.Apply) }

// FollowNodes is Follow for a node that has no use for the rooms. Its mirror
// holds none, and their changes cost it nothing.
func (m *Mirror) FollowNodes(ctx context.Context, w Watcher) { w.Watch(ctx, NodesPrefix, m.Apply) }

// FollowShare is Follow for a relay or a mixer. Its mirror holds every node, but only the rooms in which
// the named node has an assignment or has just lost one. The other rooms cost it and the ledger nothing.
func (m *Mirror) FollowShare(ctx context.Context, c *Client, node string) {
	c.WatchShare(ctx, node, m.Apply)
}

// Rev returns the revision that the mirror shows.
func (m *Mirror) Rev() int64 {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.rev
}

// LastChange returns the revision of the latest write that the mirror shows. Every mirror reaches
// that, whereas Rev after a snapshot may be that of a write to some other key. It never waits.
func (m *Mirror) LastChange() int64 { return m.changed.Load() }

// ColdStart returns the revision at which the ledger was last verified, or 0, if the mirror follows all of the state.
func (m *Mirror) ColdStart() int64 { return m.coldStart.Load() }

// WaitFor waits until the mirror has reached rev, which must be the revision of a
// write to what it follows. Waiting for revision 1 is waiting for the first snapshot.
func (m *Mirror) WaitFor(ctx context.Context, rev int64) error {
	for {
		m.mu.RLock()
		at, advanced := m.rev, m.advanced
		m.mu.RUnlock()
		if at >= rev {
			return nil
		}
		select {
		case <-advanced:
		case <-ctx.Done():
			return fmt.Errorf("wait for ledger revision %d, still at %d: %w", rev, at, ctx.Err())
		}
	}
}

// barrierKey has no value. It is written only so that mirrors have a revision to wait for.
const barrierKey = StatePrefix + "barrier"

// CatchUp waits until a mirror that follows all of the state shows every change that was acknowledged before the call.
func (m *Mirror) CatchUp(ctx context.Context, kv KV) error {
	res, err := kv.Do(ctx, Txn{Then: []Op{Put(barrierKey, nil)}})
	if err != nil {
		return fmt.Errorf("find the ledger's latest revision: %w", err)
	}
	return m.WaitFor(ctx, res.Rev)
}

// Node returns the node of that name.
func (m *Mirror) Node(name string) (Node, bool) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	n, ok := m.nodes[name]
	return n, ok
}

// Nodes returns the nodes of the given roles, or of all roles if none is given,
// whatever their state, ordered by name.
func (m *Mirror) Nodes(roles ...Role) []Node {
	m.mu.RLock()
	defer m.mu.RUnlock()
	// Each read of a part asks for the stores, and a Node is large. So only the names are sorted.
	names := make([]string, 0, 16)
	for name, n := range m.nodes {
		if len(roles) == 0 || slices.Contains(roles, n.Role) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	nodes := slices.Grow([]Node(nil), len(names))
	for _, name := range names {
		nodes = append(nodes, m.nodes[name])
	}
	return nodes
}

// Room returns the room with that id, if it has seats or a placement.
func (m *Mirror) Room(id room.ID) (Room, bool) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	r, ok := m.rooms[id]
	return r, ok
}

// Rooms returns every room, ordered by id.
func (m *Mirror) Rooms() []Room {
	m.mu.RLock()
	defer m.mu.RUnlock()
	rooms := make([]Room, 0, len(m.rooms))
	for _, id := range slices.Sorted(maps.Keys(m.rooms)) {
		rooms = append(rooms, m.rooms[id])
	}
	return rooms
}

// Apply advances the mirror by one update of a watch on [StatePrefix].
func (m *Mirror) Apply(u Update) {
	m.mu.Lock()
	defer m.mu.Unlock()
	// A snapshot of the revision that the mirror shows may hold more rooms than the share that it replaces.
	if u.Rev < m.rev || u.Rev == m.rev && !u.Snapshot {
		return
	}
	if u.Snapshot {
		for s := range m.subs {
			s.markAll()
		}
		clear(m.nodes)
		clear(m.rooms)
		m.coldStart.Store(0)
	}
	for _, e := range u.Events {
		m.changed.Store(max(m.changed.Load(), e.Rev))
		if e.Deleted {
			e.Entry = Entry{Key: e.Key}
		}
		if err := m.set(e.Entry); err != nil {
			slog.Error("treating a ledger key as absent", "err", err)
		}
	}
	m.rev = u.Rev
	if len(m.copied) > 0 {
		m.copied = map[room.ID]room.Details{}
	}
	for id, later := range m.ahead {
		if later.SeatsRev <= m.rev {
			delete(m.ahead, id)
		} else {
			m.setSeats(later)
		}
	}
	close(m.advanced)
	m.advanced = make(chan struct{})
}

// Reseat takes a room's seats as the ledger had them at rev, from a node that has read them there.
// It does nothing, and reports false, if the mirror does not hold the room.
func (m *Mirror) Reseat(id room.ID, seats room.Seats, rev int64) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	r, ok := m.rooms[id]
	if ok && rev > max(m.rev, r.SeatsRev) {
		m.ahead[id] = Room{ID: id, Seats: seats, SeatsRev: rev}
		m.setSeats(m.ahead[id])
	}
	return ok
}

// setSeats gives a room that the mirror holds the seats of later, unless it has them.
func (m *Mirror) setSeats(later Room) {
	if r, ok := m.rooms[later.ID]; ok && r.SeatsRev < later.SeatsRev {
		r.Seats, r.SeatsRev = later.Seats, later.SeatsRev
		m.setRoom(r.ID, r)
	}
}

// set records one key, which is absent if its revision is 0.
func (m *Mirror) set(e Entry) (err error) {
	if name, ok := strings.CutPrefix(e.Key, NodesPrefix); ok {
		if m.nodes[name], err = DecodeNode(e); err != nil || e.Rev == 0 {
			delete(m.nodes, name)
		}
		for s := range m.subs {
			s.markNodes()
		}
	} else if id, ok := strings.CutPrefix(e.Key, SeatsPrefix); ok {
		r := m.rooms[room.ID(id)]
		r.Seats, r.SeatsRev, err = decodeWithRev[room.Seats](e)
		m.setRoom(room.ID(id), r)
	} else if id, ok := strings.CutPrefix(e.Key, PlacePrefix); ok {
		r := m.rooms[room.ID(id)]
		r.Placement, r.PlacementRev, err = decodeWithRev[room.Placement](e)
		m.setRoom(room.ID(id), r)
	} else if name, ok := strings.CutPrefix(e.Key, detailsPrefix); ok {
		err = m.setDetail(name, e)
	} else if e.Key == coldStartKey {
		m.coldStart.Store(e.Rev)
	}
	return err
}

// decodeWithRev gives a value that cannot be read the revision of an absent
// key, so that every compare made from it fails.
func decodeWithRev[T any](e Entry) (T, int64, error) {
	v, err := Decode[T](e)
	if err != nil {
		return v, 0, err
	}
	return v, e.Rev, nil
}

func (m *Mirror) setRoom(id room.ID, r Room) {
	r.ID = id
	if details, changed := m.copied[id]; changed {
		r.Details = details
	}
	m.rooms[id] = r
	if r.SeatsRev == 0 && r.PlacementRev == 0 {
		delete(m.rooms, id)
	}
	for s := range m.subs {
		s.markRoom(id)
	}
}

// Subscription tells one reader which parts of a [Mirror] have changed. Changes
// to one room merge, so it holds at most an id for each room, and a slow reader
// delays nobody and misses nothing but states that have already passed.
type Subscription struct {
	// C receives when there is something to take.
	C <-chan struct{}

	mirror *Mirror // Its lock guards the rest.
	wake   chan struct{}
	rooms  map[room.ID]struct{}
	nodes  bool
}

// Changes says what to look up again in a [Mirror].
type Changes struct {
	// Rooms lists, in order of id, the rooms that came, changed or went.
	Rooms []room.ID
	// Nodes says that some node's record changed.
	Nodes bool
}

// Subscribe starts a subscription, to which all that the mirror holds is new.
func (m *Mirror) Subscribe() *Subscription {
	m.mu.Lock()
	defer m.mu.Unlock()
	wake := make(chan struct{}, 1)
	s := &Subscription{C: wake, mirror: m, wake: wake, rooms: map[room.ID]struct{}{}}
	s.markAll()
	m.subs[s] = struct{}{}
	return s
}

// Changes yields all that the mirror holds, and then what has changed since the last yield, until ctx ends.
func (m *Mirror) Changes(ctx context.Context) iter.Seq[Changes] {
	return func(yield func(Changes) bool) {
		s := m.Subscribe()
		defer s.Close()
		for more := true; more; more = yield(s.Take()) {
			select {
			case <-ctx.Done():
				return
			case <-s.C:
			}
		}
	}
}

// Take returns what has changed since the last call. It does not wait.
func (s *Subscription) Take() Changes {
	s.mirror.mu.Lock()
	defer s.mirror.mu.Unlock()
	c := Changes{Rooms: slices.Sorted(maps.Keys(s.rooms)), Nodes: s.nodes}
	clear(s.rooms)
	s.nodes = false
	return c
}

// Close ends the subscription.
func (s *Subscription) Close() {
	s.mirror.mu.Lock()
	defer s.mirror.mu.Unlock()
	delete(s.mirror.subs, s)
}

func (s *Subscription) markAll() {
	s.markNodes()
	for id := range s.mirror.rooms {
		s.markRoom(id)
	}
}

func (s *Subscription) markNodes() {
	s.nodes = true
	signal(s.wake)
}

func (s *Subscription) markRoom(id room.ID) {
	s.rooms[id] = struct{}{}
	signal(s.wake)
}

// signal wakes the reader of a channel of capacity one, without waiting.
func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
