// Package admission decides whether the cell can take another room or another speaker.
//
// Each room has a price in CPU time and bytes (price.go). Each node's record in the ledger says what it has to work with, and
// a relay's or a mixer's heartbeats say how much of that price a core carries ([tariff.Gauge]). A room is admitted if, after the
// worst loss of a node, machine or zone, the prices still fit every set of cores and every link (pools.go),
// the disks (disks.go) and the ledger, and if its speakers could all connect again in time (reconnects.go, streams.go).
// Two checks guard against what prices cannot foresee: rooms that open faster
// than their speakers can connect (backlog.go), and nodes that are running late (brake.go). What rooms cost
// beyond their prices comes with the heartbeats, and counts as booked.
//
// The package keeps no history, so every control node gives the same answer to the same ledger
// and heartbeats, and a fault that is over leaves no trace.
package admission

import (
	"kiteline.dev/kiteline/internal/control/cell"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/wire/api"
)

// Config is the operator's say in admission.
type Config struct {
	// NodeRooms, unless it is zero, is the most rooms on one relay or mixer.
	NodeRooms int
	// Off admits everything for which there is a node.
	Off bool
}

// A Controller admits rooms and speakers to one cell. Its methods must be called with
// that cell open, except where they say otherwise.
type Controller struct {
	config Config
	cell   *cell.Cell

	booked  usage // The price of the live rooms, with the speakers who are still expected.
	backlog backlog
	// cpuSize is the size that each node would have if no link limited it.
	cpuSize sizes
	// The limits on CPU and links, for new rooms and for the guests of existing ones.
	roomLimits  []limit
	guestLimits []guestLimit
}

// New returns the controller of a cell, and makes it the cell's [cell.Capacity].
func New(of *cell.Cell, config Config) *Controller {
	c := &Controller{config: config, cell: of}
	of.Capacity = c
	return c
}

// Enforced implements [cell.Capacity].
func (c *Controller) Enforced() bool { return !c.config.Off }

// forecasts reports whether prices decide how many rooms a relay or a mixer takes, and not the operator.
func (c *Controller) forecasts() bool { return c.config == Config{} }

// Weight implements [cell.Capacity]. Under the operator's cap, all rooms count alike.
func (c *Controller) Weight(r *cell.Room, role ledger.Role) int64 {
	weight := booked(r)[c.weightTerm(role)]
	if r.Site != "" { // A leaf has its speakers' share of the room, and one more share for the streams that cross.
		shares := int64(r.Booked + 1)
		return (weight*int64(r.Here+1) + shares - 1) / shares
	}
	return weight
}

func (c *Controller) weightTerm(role ledger.Role) term {
	if c.config.NodeRooms > 0 {
		return roomCount
	}
	return cpuOf[role]
}

// Count implements [cell.Capacity].
func (c *Controller) Count(r *cell.Room, sign int) {
	c.booked = c.booked.plus(booked(r), int64(sign))
	c.backlog.count(&r.Placement, sign)
}

// usage returns the cell's whole usage: what is booked, and what is only measured.
func (c *Controller) usage() usage { return c.surcharged(c.booked).plus(c.measured(), 1) }

func atCapacity(format string, args ...any) *api.Error {
	return api.Refusal(api.AtCapacity, format, args...)
}
