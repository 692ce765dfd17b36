package api

import (
	"cmp"
	"slices"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
)

// Capacity is how much more the service, or one cell, will admit.
type Capacity struct {
	Partial
	Rooms     int        `json:"rooms" doc:"The live rooms."`
	RoomsLeft int        `json:"rooms_left" doc:"How many more rooms of the default kind would be admitted, or -1 if nothing limits that."`
	Kinds     []RoomKind `json:"kinds,omitempty" doc:"The same for each kind of room, the default first. All draw on the same resources."`
	Resources []Resource `json:"resources"`
	Sites     []Site     `json:"sites,omitempty" doc:"The sites that have relays, by name."`
}

// RoomKind is how many more rooms of one kind would be admitted, if no others were opened.
type RoomKind struct {
	Engine    room.Engine  `json:"engine"`
	Profile   feed.Profile `json:"profile"`
	Speakers  int          `json:"speakers" doc:"How many each room is taken to have, which is the default."`
	RoomsLeft int          `json:"rooms_left" doc:"Or -1 if nothing limits them."`
	Sites     []Site       `json:"sites,omitempty"`
}

// Fits reports whether one more would be admitted.
func (k RoomKind) Fits() bool { return k.RoomsLeft != 0 }

// Site is how much space the relays at one site have.
type Site struct {
	Name      string `json:"name"`
	RoomsLeft int    `json:"rooms_left" doc:"How many more rooms of that kind would get a relay at this site, or -1 if nothing limits that."`
}

// Resource is one thing that a cell can run out of.
type Resource struct {
	Cell     string  `json:"cell,omitempty"`
	Name     string  `json:"name" enum:"relay,mixer,store,disk,inodes,ledger,commits,edge,cores,network,engine,signaling"`
	Fill     float64 `json:"fill" doc:"The share that is spoken for, after the reserve. New rooms are refused at 1."`
	Reserve  string  `json:"reserve" doc:"The loss that the reserve covers."`
	Shortage string  `json:"shortage,omitempty" doc:"If this resource keeps new rooms out: why, and what to do."`
}

// For returns c with the RoomsLeft and the Sites of the kind of room that is asked for.
func (c Capacity) For(ask NewRoom) Capacity {
	if i := c.kind(cmp.Or(ask.Engine, room.Real), cmp.Or(ask.Profile, feed.Standard)); i >= 0 {
		c.RoomsLeft, c.Sites = c.Kinds[i].RoomsLeft, c.Kinds[i].Sites
	}
	return c
}

func (c Capacity) kind(engine room.Engine, profile feed.Profile) int {
	return slices.IndexFunc(c.Kinds, func(k RoomKind) bool { return k.Engine == engine && k.Profile == profile })
}

// AdmitsAny reports whether a room of some kind would be admitted.
func (c Capacity) AdmitsAny() bool {
	return c.RoomsLeft != 0 || slices.ContainsFunc(c.Kinds, RoomKind.Fits)
}

// Closed returns c as it is while the cell takes no rooms, whatever space it has.
func (c Capacity) Closed() Capacity {
	c.RoomsLeft, c.Sites, c.Kinds = 0, nil, slices.Clone(c.Kinds)
	for i := range c.Kinds {
		c.Kinds[i].RoomsLeft, c.Kinds[i].Sites = 0, nil
	}
	return c
}

// Plus returns the capacity of two cells together.
func (c Capacity) Plus(other Capacity) Capacity {
	c.Rooms, c.Resources = c.Rooms+other.Rooms, slices.Concat(c.Resources, other.Resources)
	c.RoomsLeft, c.Sites, c.Kinds = addLeft(c.RoomsLeft, other.RoomsLeft), addSites(c.Sites, other.Sites), slices.Clone(c.Kinds)
	for _, k := range other.Kinds {
		if i := c.kind(k.Engine, k.Profile); i >= 0 {
			c.Kinds[i].RoomsLeft, c.Kinds[i].Sites = addLeft(c.Kinds[i].RoomsLeft, k.RoomsLeft), addSites(c.Kinds[i].Sites, k.Sites)
		} else {
			c.Kinds = append(c.Kinds, k)
		}
	}
	return c
}

func addSites(a, b []Site) []Site {
	sum := slices.Clone(a)
	for _, site := range b {
		if i := slices.IndexFunc(sum, func(other Site) bool { return other.Name == site.Name }); i >= 0 {
			sum[i].RoomsLeft = addLeft(sum[i].RoomsLeft, site.RoomsLeft)
		} else {
			sum = append(sum, site)
		}
	}
	return sum
}

// addLeft adds two numbers of rooms that are left, where -1 is no limit.
func addLeft(a, b int) int {
	if a < 0 || b < 0 {
		return -1
	}
	return a + b
}
