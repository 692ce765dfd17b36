// Package cell is one control node's model of its cell: the nodes with their latest
// reports, the rooms, and what is assigned to each node. Placement and admission
// decide from this model, and neither imports the other.
package cell

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"kiteline.dev/kiteline/internal/control/health"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/heartbeat"
)

// Capacity is what the model and placement need from admission. Its methods are
// called with the cell open.
type Capacity interface {
	// Weight returns what a room counts for on a relay or a mixer, in the unit of
	// [Node.Size]. It must depend on nothing but the room.
	Weight(r *Room, role ledger.Role) int64
	// Enforced reports whether a node's size limits what it may be given.
	Enforced() bool
	// Count adds a live room to the cell's totals. A sign of -1 takes it out again.
	Count(r *Room, sign int)
	// NodesChanged is called when a node has registered, left, or changed its state or its speed. It sets each [Node.Size].
	NodesChanged()
}

// A Cell follows a mirror of the ledger change by change, so no question to it costs
// more than a walk over the nodes.
//
// It has one user at a time, between [Cell.Open] and [Cell.Close]. That user may
// [Cell.Assume] that its decisions have been carried out, so that a batch adds up.
// The next user finds the cell as the ledger has it.
type Cell struct {
	// Capacity must be set before the cell is first opened.
	Capacity Capacity

	mirror  *ledger.Mirror
	changes *ledger.Subscription
	health  *health.Monitor

	mu       sync.Mutex
	rev      int64
	nodes    map[string]*Node
	byRole   map[ledger.Role][]*Node // sorted by name
	relaysAt map[string][]*Node      // by their FarSite
	rooms    []*Room                 // sorted by id
	assumed  []room.ID
	newest   clock.Time
	events   uint64
}

// New returns a model of what mirror shows, and of what monitor hears.
func New(mirror *ledger.Mirror, monitor *health.Monitor) *Cell {
	return &Cell{mirror: mirror, changes: mirror.Subscribe(), health: monitor, nodes: map[string]*Node{}}
}

// Open locks the cell and brings it up to date. The caller must call [Cell.Close].
func (c *Cell) Open() {
	c.mu.Lock()
	c.rev = c.mirror.Rev() // Read first, so that the changes cover it.
	changes := c.changes.Take()
	for _, id := range append(c.assumed, changes.Rooms...) {
		r, _ := c.mirror.Room(id)
		c.put(id, NewRoom(r))
		c.newest = max(c.newest, r.Placement.Booking.At)
	}
	c.assumed = nil
	if changes.Nodes {
		c.setNodes(c.mirror.Nodes())
	}
	gauged := false
	c.health.Each(func(name string, status health.Status, report *heartbeat.Report) {
		n := c.nodes[name]
		heardAgain := n.Health.Overdue && !status.Overdue
		newlyImpaired := !n.Health.Impaired && status.Impaired
		if status.Silent != n.Health.Silent || heardAgain || newlyImpaired {
			c.events++
		}
		gauged = gauged || report.Speed != n.Report.Speed
		n.Health, n.Report = status, *report
	})
	if gauged {
		c.Capacity.NodesChanged()
	}
}

// Close unlocks the cell.
func (c *Cell) Close() { c.mu.Unlock() }

// Rev returns the revision of the ledger up to which the cell holds every change.
func (c *Cell) Rev() int64 { return c.rev }

// ColdStart is [ledger.Mirror.ColdStart].
func (c *Cell) ColdStart() int64 { return c.mirror.ColdStart() }

// Events counts the events after which some room may have to move at once.
func (c *Cell) Events() uint64 { return c.events }

// Newest returns when the latest room was admitted.
func (c *Cell) Newest() clock.Time { return c.newest }

// Rooms returns every room, ended ones included, sorted by id.
func (c *Cell) Rooms() []*Room { return c.rooms }

// Nodes returns a role's nodes in any state, sorted by name.
func (c *Cell) Nodes(role ledger.Role) []*Node { return c.byRole[role] }

// Node returns the node of that name, or nil.
func (c *Cell) Node(name string) *Node { return c.nodes[name] }

// NodesAt is Nodes for one far site, or with "" for the cell's own region.
func (c *Cell) NodesAt(site string, role ledger.Role) []*Node {
	if role != ledger.Relay {
		return c.byRole[role]
	}
	return c.relaysAt[site]
}

// Available returns the nodes of a role, in the cell's own region, that may be given work.
func (c *Cell) Available(role ledger.Role) []*Node { return Available(c.NodesAt("", role)) }

// Assignee returns the node that an assignment names, unless it has restarted since.
func (c *Cell) Assignee(assignment room.Assignment) *Node {
	if n := c.nodes[assignment.Node]; n != nil && !assignment.Vacant() && n.Run == assignment.Run {
		return n
	}
	return nil
}

// Holder returns the node that holds an assignment, unless it is down or has restarted. One that is
// heard again keeps what it has, or the first of several nodes to come back would be given the rooms of them all.
func (c *Cell) Holder(assignment room.Assignment) *Node {
	if n := c.Assignee(assignment); n != nil && (n.State != ledger.Down || !n.Health.Silent) {
		return n
	}
	return nil
}

// Position returns how far a room's nodes have reported its media to be. Either of its relays may have dated
// a packet, so the one that is further behind counts.
func (c *Cell) Position(p *room.Placement) room.Position {
	report := func(assignment room.Assignment) (report heartbeat.Report) {
		if n := c.Assignee(assignment); n != nil {
			report = n.Report
		}
		return report
	}
	at := room.Position{Relayed: report(p.Relay).Relayed, Mixer: p.Mixer.Run, Composed: report(p.Mixer).Composed}
	if !p.Standby.Vacant() {
		at.Relayed = min(at.Relayed, report(p.Standby).Relayed)
	}
	// A leaf keeps its relays while they are down. They then count no more than a relay that has been failed over.
	for _, assignment := range p.Relays()[2:] {
		if n := c.Holder(assignment); n != nil {
			at.Relayed = min(at.Relayed, n.Report.Relayed)
		}
	}
	return at
}

// Suspect reports whether a node should be given no work that can wait or go elsewhere.
func (c *Cell) Suspect(n *Node) bool {
	return n.Missing() || n.State == ledger.Degraded || n.Health.Strained
}

// IsWell reports whether a node is up and not suspect.
func (c *Cell) IsWell(n *Node) bool { return n.IsUp() && !c.Suspect(n) }

// Planners returns the control nodes that plan, and may be given work. API nodes only serve clients.
func (c *Cell) Planners() []*Node {
	return slices.DeleteFunc(c.Available(ledger.Control), func(n *Node) bool { return n.API })
}

// IsFirst reports whether a control node is the one that does the work that needs only one.
// For a moment two may think so, which wastes a little work.
func (c *Cell) IsFirst(name string) bool {
	// One that has lost the ledger can do none of it, though its heartbeats may still go out.
	up := slices.DeleteFunc(c.Planners(), func(n *Node) bool { return n.Report.LedgerLost > ledger.MaxElection })
	return len(up) == 0 || up[0].Name == name
}

// Assume replaces a room in the model until the cell is next opened.
func (c *Cell) Assume(r *Room) {
	c.assumed = append(c.assumed, r.ID)
	c.put(r.ID, r)
}

func (c *Cell) setNodes(records []ledger.Node) {
	c.byRole, c.relaysAt = map[ledger.Role][]*Node{}, map[string][]*Node{}
	maps.DeleteFunc(c.nodes, func(name string, _ *Node) bool { // The operator has removed these.
		_, listed := slices.BinarySearchFunc(records, name, func(r ledger.Node, name string) int { return cmp.Compare(r.Name, name) })
		return !listed
	})
	for _, record := range records {
		n := c.nodes[record.Name]
		if n == nil {
			n = new(Node)
			c.nodes[record.Name] = n
		}
		n.Node = record
		n.Rooms, n.Standbys, n.Load, n.Pending = 0, 0, 0, 0
		n.Inherits, n.InheritsZone = map[string]int64{}, map[string]int64{}
		c.byRole[n.Role] = append(c.byRole[n.Role], n)
		if n.Role == ledger.Relay {
			c.relaysAt[n.FarSite()] = append(c.relaysAt[n.FarSite()], n)
		}
	}
	// A node that has restarted holds none of its last incarnation's assignments.
	for _, r := range c.rooms {
		if !r.Ended {
			c.countOnNodes(r, +1)
		}
	}
	c.events++
	c.health.SetNodes(records)
	c.Capacity.NodesChanged()
}

// put replaces what is known of a room. A nil r removes it.
func (c *Cell) put(id room.ID, r *Room) {
	i, known := slices.BinarySearchFunc(c.rooms, id, func(r *Room, id room.ID) int { return cmp.Compare(r.ID, id) })
	if known {
		c.count(c.rooms[i], -1)
	}
	if r != nil {
		c.count(r, +1)
	}
	switch {
	case known && r != nil:
		c.rooms[i] = r
	case known:
		c.rooms = slices.Delete(c.rooms, i, i+1)
	case r != nil:
		c.rooms = slices.Insert(c.rooms, i, r)
	}
}

// count adds a room to the totals. A sign of -1 takes it out again.
func (c *Cell) count(r *Room, sign int) {
	if !r.Ended {
		c.Capacity.Count(r, sign)
		c.countOnNodes(r, sign)
	}
}

func (c *Cell) countOnNodes(r *Room, sign int) {
	for leaf := range r.Leaves {
		c.countOnNodes(leaf, sign)
	}
	p, times := &r.Placement, int64(sign)
	if relay := c.Assignee(p.Relay); relay != nil {
		relay.Rooms += sign
		relay.Load += times * c.Capacity.Weight(r, ledger.Relay)
	}
	if mixer := c.Assignee(p.Mixer); mixer != nil {
		mixer.Rooms += sign
		mixer.Load += times * c.Capacity.Weight(r, ledger.Mixer)
	}
	if standby := c.Assignee(p.Standby); standby != nil {
		standby.Standbys += sign
		weight := times * c.Capacity.Weight(r, ledger.Relay)
		standby.Inherits[p.Relay.Node] += weight
		if primary := c.Node(p.Relay.Node); primary != nil {
			standby.InheritsZone[primary.Zone] += weight
		}
		if relay := c.Assignee(p.Relay); relay != nil && p.HandingOver() {
			standby.Pending += weight
			relay.Pending -= weight
		}
	}
}

// Details returns a room's details as the mirror has them. The cell need not be open.
func (c *Cell) Details(id room.ID) room.Details { return c.Mirrored(id).Details }

// Mirrored returns the mirror's copy of a room, or an empty one.
func (c *Cell) Mirrored(id room.ID) ledger.Room {
	r, _ := c.mirror.Room(id)
	return r
}
