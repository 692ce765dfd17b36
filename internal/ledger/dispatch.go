package ledger

import (
	"maps"
	"math"
	"slices"
	"strings"
	"sync"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// followAfterLoss is how long a node still hears of a room in which it has lost its assignment. A relay
// may take such a room's media for [room.LongestStall] after it hears of the loss, and must obey kicks meanwhile.
const followAfterLoss = room.LongestStall + 2*room.MoveTime

// whileHeld is the expiry of a node's interest in a room in which it holds an assignment.
const whileHeld = clock.Time(math.MaxInt64)

// A Dispatcher follows the whole state once, and gives each relay and mixer its share: every node's
// record, and the rooms whose placement names it. So a change to a room costs the same however
// many nodes the cell has. Each member of the ledger runs one. It is safe for concurrent use.
//
// A share goes by the node's name and not by its run, so a node also hears of the assignments that its
// restart has cost it, and can refuse an offer that was meant for them.
type Dispatcher struct {
	mu        sync.Mutex
	rev       int64
	entries   map[string]Entry                  // the nodes' records, the seats and the placements, by key
	followers map[room.ID]map[string]clock.Time // for each room, the nodes that hear of it, and until when
	rooms     map[string]map[room.ID]struct{}   // for each node, the rooms that it hears of
	nodes     map[string]struct{}               // the keys of the nodes' records
	losses    []loss                            // oldest first
	shares    map[string][]*Share               // by node
	ahead     []*Share                          // those whose node has seen more than the dispatcher
}

// A loss says when a node will stop hearing of a room, unless it is given an assignment there again.
type loss struct {
	room  room.ID
	node  string
	until clock.Time
}

// NewDispatcher returns a dispatcher that has seen nothing.
func NewDispatcher() *Dispatcher {
	return &Dispatcher{
		entries: map[string]Entry{}, followers: map[room.ID]map[string]clock.Time{},
		rooms: map[string]map[room.ID]struct{}{}, nodes: map[string]struct{}{}, shares: map[string][]*Share{},
	}
}

// Apply advances the dispatcher by one update of a watch on [StatePrefix]. now is monotonic.
func (d *Dispatcher) Apply(now clock.Time, u Update) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if u.Rev <= d.rev {
		return
	}
	d.rev = u.Rev
	if u.Snapshot {
		gone := maps.Clone(d.entries)
		for _, e := range u.Events {
			delete(gone, e.Key)
		}
		for key := range gone {
			d.set(now, Event{Entry: Entry{Key: key}, Deleted: true})
		}
	}
	for _, e := range u.Events {
		d.set(now, e)
	}
	// A share may change only with the revision, so losses expire here and need no timer.
	for ; len(d.losses) > 0 && d.losses[0].until <= now; d.losses = d.losses[1:] {
		if l := d.losses[0]; d.followers[l.room][l.node] == l.until {
			d.mark(l.node, SeatsKey(l.room), PlaceKey(l.room))
			if delete(d.followers[l.room], l.node); len(d.followers[l.room]) == 0 {
				delete(d.followers, l.room)
			}
			if delete(d.rooms[l.node], l.room); len(d.rooms[l.node]) == 0 {
				delete(d.rooms, l.node)
			}
		}
	}
	for _, s := range d.ahead {
		s.ahead = false
		signal(s.wake)
	}
	d.ahead = nil
}

func (d *Dispatcher) set(now clock.Time, e Event) {
	id, ofRoom := roomOf(e.Key)
	if !ofRoom && !strings.HasPrefix(e.Key, NodesPrefix) {
		return
	}
	if d.entries[e.Key] = e.Entry; e.Deleted {
		delete(d.entries, e.Key)
	}
	if !ofRoom {
		if d.nodes[e.Key] = struct{}{}; e.Deleted {
			delete(d.nodes, e.Key)
		}
		for node := range d.shares {
			d.mark(node, e.Key)
		}
		return
	}
	if strings.HasPrefix(e.Key, PlacePrefix) {
		d.place(now, id)
	}
	for node := range d.followers[id] {
		d.mark(node, SeatsKey(id), PlaceKey(id))
	}
}

// place brings a room's followers into line with its placement.
func (d *Dispatcher) place(now clock.Time, id room.ID) {
	p, _ := Decode[room.Placement](d.entries[PlaceKey(id)]) // A mirror, too, takes what it cannot read for absent.
	holders := []string{p.Relay.Node, p.Standby.Node, p.Mixer.Node}
	for _, leaf := range slices.Concat(p.Leaves, p.Lost) {
		holders = append(holders, leaf.Relay.Node, leaf.Standby.Node)
	}
	for node, until := range d.followers[id] {
		if until == whileHeld && !slices.Contains(holders, node) {
			l := loss{id, node, now.Add(followAfterLoss)}
			d.followers[id][node], d.losses = l.until, append(d.losses, l)
		}
	}
	for _, node := range holders {
		if node == "" {
			continue
		}
		if d.followers[id] == nil {
			d.followers[id] = map[string]clock.Time{}
		}
		if d.rooms[node] == nil {
			d.rooms[node] = map[room.ID]struct{}{}
		}
		d.followers[id][node], d.rooms[node][id] = whileHeld, struct{}{}
	}
}

// roomOf returns the room whose seats or placement a key holds.
func roomOf(key string) (room.ID, bool) {
	id, ok := strings.CutPrefix(key, SeatsPrefix)
	if !ok {
		id, ok = strings.CutPrefix(key, PlacePrefix)
	}
	return room.ID(id), ok
}

func (d *Dispatcher) mark(node string, keys ...string) {
	for _, s := range d.shares[node] {
		for _, key := range keys {
			s.stale[key] = struct{}{}
		}
		signal(s.wake)
	}
}

// entryFor returns a key as a node should hold it: absent, if it is outside the node's share.
func (d *Dispatcher) entryFor(node, key string) Entry {
	if id, ofRoom := roomOf(key); ofRoom {
		if _, follows := d.followers[id][node]; !follows {
			return Entry{}
		}
	}
	return d.entries[key]
}

// Holdings is what a node has of its share: the revision that it has reached, and that of each key.
type Holdings struct {
	Rev  int64
	Keys map[string]int64
}

func (h *Holdings) apply(u Update) {
	if h.Keys == nil {
		h.Keys = map[string]int64{}
	}
	h.Rev = u.Rev
	for _, e := range u.Events {
		if h.Keys[e.Key] = e.Rev; e.Deleted {
			delete(h.Keys, e.Key)
		}
	}
}

// A Share keeps one node's mirror current. Changes to one key merge, so a slow node delays nobody,
// costs no more memory than a quick one, and misses nothing but states that have already passed.
type Share struct {
	// C receives when there may be something to take.
	C <-chan struct{}

	dispatcher *Dispatcher // Its lock guards the rest.
	node       string
	wake       chan struct{}
	held       Holdings
	stale      map[string]struct{} // the keys that may differ from held
	ahead      bool                // It is listed in the dispatcher's ahead.
}

// Open starts a node's share from what the node holds, which it may have had from any dispatcher
// of the same ledger. Only the difference will be sent. The share takes held over.
func (d *Dispatcher) Open(node string, held Holdings) *Share {
	d.mu.Lock()
	defer d.mu.Unlock()
	wake := make(chan struct{}, 1)
	s := &Share{C: wake, dispatcher: d, node: node, wake: wake, held: held, stale: maps.Clone(d.nodes)}
	for key := range held.Keys {
		s.stale[key] = struct{}{}
	}
	for id := range d.rooms[node] {
		s.stale[SeatsKey(id)], s.stale[PlaceKey(id)] = struct{}{}, struct{}{}
	}
	d.shares[node] = append(d.shares[node], s)
	signal(wake)
	return s
}

// Take returns the update that brings the node to the dispatcher's revision, unless it has reached
// that already. The caller must deliver it, or close the share. Take does not wait.
func (s *Share) Take() (Update, bool) {
	d := s.dispatcher
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.rev <= s.held.Rev {
		if !s.ahead {
			s.ahead, d.ahead = true, append(d.ahead, s)
		}
		return Update{}, false
	}
	u := Update{Rev: d.rev}
	for _, key := range slices.Sorted(maps.Keys(s.stale)) {
		switch e := d.entryFor(s.node, key); e.Rev {
		case s.held.Keys[key]:
		case 0:
			u.Events = append(u.Events, Event{Entry: Entry{Key: key, Rev: d.rev}, Deleted: true})
		default:
			u.Events = append(u.Events, Event{Entry: e})
		}
	}
	s.stale = map[string]struct{}{} // A map that was only cleared would take as long to visit as when it was largest.
	s.held.apply(u)
	return u, true
}

// Close ends the share.
func (s *Share) Close() {
	d := s.dispatcher
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.shares[s.node] = slices.DeleteFunc(d.shares[s.node], func(other *Share) bool { return other == s }); len(d.shares[s.node]) == 0 {
		delete(d.shares, s.node)
	}
}
