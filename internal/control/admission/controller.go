// Package admission decides whether the cell can take another room or another speaker.
//
// It reads the nodes, their latest reports and their rooms from a [cell.Cell], and tells
// placement each node's size and each room's weight through [cell.Capacity].
package admission

import (
	"fmt"

	"kiteline.dev/kiteline/internal/api"
	"kiteline.dev/kiteline/internal/control/cell"
	"kiteline.dev/kiteline/internal/ledger"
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

	booked  price // What the rooms may use, with the speakers still expected.
	seated  price // What they should be using now.
	vouched price // What was booked when the newest room had been admitted.

	busy   map[string]float64 // The cores that each node keeps busy, smoothed.
	rush   rush
	meter  meter
	gauges []gauge
}

// New returns the controller of a cell, and makes it the cell's [cell.Capacity].
func New(of *cell.Cell, config Config) *Controller {
	c := &Controller{config: config, cell: of, busy: map[string]float64{}}
	of.Capacity = c
	return c
}

// Enforced implements [cell.Capacity].
func (c *Controller) Enforced() bool { return !c.config.Off }

// Weight implements [cell.Capacity]. Under the operator's cap, all rooms count alike.
func (c *Controller) Weight(r *cell.Room, role ledger.Role) int64 {
	if c.config.NodeRooms > 0 {
		return booked(r)[roomCount]
	}
	return booked(r)[timeOf[role]]
}

// Count implements [cell.Capacity].
func (c *Controller) Count(r *cell.Room, sign int) {
	c.booked = c.booked.plus(booked(r), int64(sign))
	c.seated = c.seated.plus(priceOf(&r.Placement, r.Seated), int64(sign))
	c.rush.count(&r.Placement, sign)
}

// RoomsOpened implements [cell.Capacity].
func (c *Controller) RoomsOpened() { c.vouched = c.booked }

// NodesChanged implements [cell.Capacity].
func (c *Controller) NodesChanged() {
	c.meter.rest = meterRest
	c.Resize()
}

// booked returns the price of what a room holds capacity for.
func booked(r *cell.Room) price {
	if r.Ended {
		return price{}
	}
	return priceOf(&r.Placement, r.Booked)
}

func atCapacity(format string, args ...any) *api.Error {
	return &api.Error{Status: api.AtCapacity.Status(), Code: api.AtCapacity, Reason: fmt.Sprintf(format, args...), RetryAfter: RetryAfter}
}
