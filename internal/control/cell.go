package control

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
)

// A Cell is one control node's account of its cell: which nodes are alive, what
// is placed on each, and what that leaves. It follows a mirror change by change,
// so no question to it costs more than a walk over the nodes.
//
// The desk and the planner decide from it, one at a time. Each may suppose that
// its decisions have been carried out, so that a batch adds up; whoever opens
// the account next finds it as the ledger has it.
type Cell struct {
	config  Config
	mirror  *ledger.Mirror
	changes *ledger.Subscription

	mu       sync.Mutex
	rev      int64 // The account holds everything up to this revision.
	members  map[string]*member
	roster   map[ledger.Role][]*member // Each role's members, by name.
	rooms    []*tenant                 // By id.
	supposed []room.ID
	// upsets counts the events after which some room may have to move at once.
	upsets uint64
	// complained is the pulse at which any node last named a peer as unreachable.
	complained time.Duration
	// saving is when a beat last showed that some mixer can save, and resumed when the first after a long outage did.
	saving, resumed clock.Time

	booked  price      // What the rooms may use, with the speakers still expected.
	seated  price      // What they should be using now.
	vouched price      // What was booked when the newest room had been admitted.
	newest  clock.Time // When that was.

	rush   rush
	pulse  pulse
	meter  meter
	gauges []gauge
}

// A member is a node, with what is known of its health and its work.
type member struct {
	ledger.Node
	vitals
	rooms, standbys int
	load            int64            // Its rooms, in the unit of Cell.weigh.
	backs           map[string]int64 // What it inherits if the relay of that name dies.
	size            float64          // The most load that it can carry.
	busy            float64          // The cores that it keeps busy, smoothed.
	credit          float64          // How many rooms it may be handed without need.
}

// A tenant is a room, as far as placement and admission care.
type tenant struct {
	id             room.ID
	placement      room.Placement
	placementRev   int64
	version        uint64 // Of the seats.
	ended          bool
	booked, seated price
}

// NewCell returns an account of what mirror shows.
func NewCell(mirror *ledger.Mirror, config Config) *Cell {
	return &Cell{config: config, mirror: mirror, changes: mirror.Subscribe(), members: map[string]*member{}}
}

// open locks the account and brings it up to date. The caller must call close.
func (c *Cell) open() {
	c.mu.Lock()
	c.rev = c.mirror.Rev() // Read first, so that the changes cover it.
	changes := c.changes.Take()
	opened := false
	for _, id := range append(c.supposed, changes.Rooms...) {
		r, _ := c.mirror.Room(id)
		c.enter(id, newTenant(r))
		// Desks' clocks differ a little, and a room's opening may merge with its first change.
		at := r.Placement.Booking.At
		opened = opened || at > c.newest || r.Placement.Version == 1 && r.Seats.Version == 0
		c.newest = max(c.newest, at)
	}
	c.supposed = nil
	if opened {
		c.vouched = c.booked
	}
	if changes.Nodes {
		c.enrol(c.mirror.Nodes())
	}
}

func (c *Cell) close() { c.mu.Unlock() }

func (c *Cell) enrol(nodes []ledger.Node) {
	c.roster = map[ledger.Role][]*member{}
	maps.DeleteFunc(c.members, func(name string, m *member) bool { // The operator has removed these.
		_, listed := slices.BinarySearchFunc(nodes, name, func(n ledger.Node, name string) int { return cmp.Compare(n.Name, name) })
		return m.Rev != 0 && !listed
	})
	for _, n := range nodes {
		m := c.member(n.Name)
		if n.Run != m.Run {
			m.heard, m.back = c.pulse.elapsed, c.pulse.elapsed
		}
		if n.Rev != m.Rev {
			m.Node, m.steady = n, 0
		}
		m.rooms, m.standbys, m.load, m.backs = 0, 0, 0, map[string]int64{}
		c.roster[n.Role] = append(c.roster[n.Role], m)
	}
	// A node that has restarted holds none of the posts of its last life.
	c.booked, c.seated, c.rush = price{}, price{}, rush{}
	for _, t := range c.rooms {
		c.count(t, +1)
	}
	c.upsets++
	c.meter.rest = meterRest
	c.calibrate()
}

// member returns the node of that name. One that has not registered has no state.
func (c *Cell) member(name string) *member {
	m := c.members[name]
	if m == nil {
		m = new(member)
		c.members[name] = m
	}
	return m
}

// newTenant returns nil for a room that does not exist.
func newTenant(r ledger.Room) *tenant {
	if r.Placement.Version == 0 {
		return nil
	}
	t := &tenant{id: r.ID, placement: r.Placement, placementRev: r.PlacementRev, version: r.Seats.Version, ended: r.Seats.Ended}
	if !t.ended {
		t.seated = priceOf(&r.Placement, r.Seats.Taken())
		t.booked = t.seated
		if expected := r.Placement.Booking.Speakers; r.Seats.Peak < expected {
			t.booked = priceOf(&r.Placement, expected)
		}
	}
	return t
}

// suppose enters t until the account is next opened.
func (c *Cell) suppose(t *tenant) {
	c.supposed = append(c.supposed, t.id)
	c.enter(t.id, t)
}

// enter replaces what is known of a room. A nil t removes it.
func (c *Cell) enter(id room.ID, t *tenant) {
	i, known := slices.BinarySearchFunc(c.rooms, id, func(t *tenant, id room.ID) int { return cmp.Compare(t.id, id) })
	if known {
		c.count(c.rooms[i], -1)
	}
	if t != nil {
		c.count(t, +1)
	}
	switch {
	case known && t != nil:
		c.rooms[i] = t
	case known:
		c.rooms = slices.Delete(c.rooms, i, i+1)
	case t != nil:
		c.rooms = slices.Insert(c.rooms, i, t)
	}
}

// count adds a room to the totals, or with a sign of -1 takes it out again.
func (c *Cell) count(t *tenant, sign int) {
	if t.ended {
		return
	}
	p, times := &t.placement, int64(sign)
	c.booked, c.seated = c.booked.plus(t.booked, times), c.seated.plus(t.seated, times)
	c.rush.count(p, sign)

	if relay := c.appointee(p.Relay); relay != nil {
		relay.rooms += sign
		relay.load += times * c.weigh(t.booked, ledger.Relay)
	}
	if mixer := c.appointee(p.Mixer); mixer != nil {
		mixer.rooms += sign
		mixer.load += times * c.weigh(t.booked, ledger.Mixer)
	}
	if standby := c.appointee(p.Standby); standby != nil {
		standby.standbys += sign
		standby.backs[p.Relay.Node] += times * c.weigh(t.booked, ledger.Relay)
	}
}

// appointee returns the node that a post names, unless it has restarted since.
func (c *Cell) appointee(post room.Post) *member {
	if m := c.members[post.Node]; m != nil && !post.Vacant() && m.Run == post.Run {
		return m
	}
	return nil
}

// first reports whether a control node is the one that does the chores. For a
// moment two may think so, which wastes a little work.
func (c *Cell) first(name string) bool {
	up := c.up(ledger.Control)
	return len(up) == 0 || up[0].Name == name
}

// cores returns how many a node has. Until its first beat, it has at least one.
func (m *member) cores() float64 { return cmp.Or(m.beat.Cores, 1) }

// coreSet is the same for all nodes that run on the same cores.
func (m *member) coreSet() string { return cmp.Or(m.beat.CoreSet, m.Name) }

// settled reports whether the room has stayed where it is for d.
func (t *tenant) settled(now clock.Time, d time.Duration) bool {
	return now.Sub(t.placement.Since).Abs() >= d // Whoever moved it may have had the time wrong.
}
