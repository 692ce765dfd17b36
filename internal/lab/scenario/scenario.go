// Package scenario reads the files that say how the lab loads and breaks a cluster.
//
// A Scenario that Load or Parse returns is complete and sound: every default is filled in, every node that it
// names exists, and its faults respect the rules on damaging two disks at once. An unknown key is an error.
package scenario

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
)

// A Scenario is one run of the lab: a cluster, the rooms that load it and the faults that befall it.
type Scenario struct {
	Name     string        `yaml:"name"`
	Seed     uint64        `yaml:"seed"`     // fixes every draw that the lab makes
	Profile  string        `yaml:"profile"`  // "standard" or "thin"
	Ramp     time.Duration `yaml:"ramp"`     // rooms open evenly over this time
	Duration time.Duration `yaml:"duration"` // the time after the ramp that is judged

	Cluster   map[Role]int      `yaml:"cluster"`    // processes of each role in each cell, and how many cells
	Zones     int               `yaml:"zones"`      // zero gives each node of a role a zone of its own
	NodeRooms int               `yaml:"node_rooms"` // zero lets relays and mixers find their own cap
	CPUs      map[Role]int      `yaml:"cpus"`       // cores for each process of a role, and for Shared
	Flags     map[Role][]string `yaml:"flags"`      // added to the command line of each node of a role
	Flat      bool              `yaml:"flat"`       // the run also fails if what the nodes hold grows
	Regions   Regions           `yaml:"regions"`
	Backbone  *Backbone         `yaml:"backbone" json:",omitempty"`

	BetweenZones Link `yaml:"between_zones,omitempty"` // what befalls all that passes between nodes of two zones

	Rooms  []Group `yaml:"rooms"`
	Faults []Fault `yaml:"faults"` // in order of time
}

// A Group is a number of like rooms.
type Group struct {
	Name     string          `yaml:"name"`
	Count    int             `yaml:"count"`
	Speakers map[int]float64 `yaml:"speakers"` // the weight of each room size, host included
	Talking  float64         `yaml:"talking"`  // the share of the time that each speaker talks

	Start    *time.Duration `yaml:"start"`     // from the end of the ramp; nil opens the group in the ramp
	OpenOver time.Duration  `yaml:"open_over"` // with Start, how long the opening takes
	Lifetime time.Duration  `yaml:"lifetime"`  // the mean life of a room; zero is for ever

	Rehearsal time.Duration  `yaml:"rehearsal"` // the mean time for which a room has no feed
	LiveAt    *time.Duration `yaml:"live_at"`   // instead: when all of the group's rooms go live

	Place        map[Role]int `yaml:"place"`  // the relay and the mixer that the rooms ask to start on
	Client       string       `yaml:"client"` // how the speakers repair loss; empty means "app"
	MayBeRefused bool         `yaml:"may_be_refused"`
	Private      bool         `yaml:"private"`              // its viewers need a token
	Quarantine   *bool        `yaml:"quarantine,omitempty"` // false opens the rooms without one

	From      map[string]float64 `yaml:"from"` // the weight of each region among the speakers; by default all are in the first
	Link      Link               `yaml:"link"`
	OddGuests []OddGuest         `yaml:"odd_guests"`
	SeatOps   SeatOps            `yaml:"seat_ops"`
	Viewers   Viewers            `yaml:"viewers"`
}

// Rehearses reports whether the group's rooms open without a feed.
func (g *Group) Rehearses() bool { return g.Rehearsal > 0 || g.LiveAt != nil }

// An OddGuest gives one guest a link of their own in a share of a group's rooms.
type OddGuest struct {
	Rooms float64 `yaml:"rooms"`
	Link  Link    `yaml:"link"`
}

// SeatOps holds the rate of each seat change, per room and minute.
type SeatOps struct {
	Join   float64 `yaml:"join"`
	Leave  float64 `yaml:"leave"`
	Kick   float64 `yaml:"kick"`
	Mute   float64 `yaml:"mute"`
	Unmute float64 `yaml:"unmute"`
	// Moderate is the rate of bans, promotions, demotions and hand-overs together. With it, every speaker is a user.
	Moderate float64 `yaml:"moderate,omitempty"`
	Stage    float64 `yaml:"stage"`  // moves to and from backstage, and mutes and unmutes of video, together
	Racing   float64 `yaml:"racing"` // the share that is sent together with a conflicting change
}

// Viewers describes the audience of a group.
type Viewers struct {
	Total      int           `yaml:"total"`
	Zipf       float64       `yaml:"zipf"` // the exponent; zero spreads the audience evenly
	Stay       time.Duration `yaml:"stay"` // the mean time until one is replaced; zero is for ever
	ArriveOver time.Duration `yaml:"arrive_over"`
	Link       Link          `yaml:"link"`
}

// MaxRoomViewers is the largest audience that one room is given.
const MaxRoomViewers = 50_000

// Stock reports whether the group's speakers repair loss only as a browser does.
func (g *Group) Stock() bool { return g.Client == "stock" }

// UnmarshalYAML fills in the defaults that are not zero. It takes a function rather than a node, because only
// that form passes on the decoder's refusal of unknown keys.
func (g *Group) UnmarshalYAML(decode func(any) error) error {
	type group Group
	given := struct {
		Link *Link          `yaml:"link"`
		Rest map[string]any `yaml:",inline"`
	}{}
	if err := decode(&given); err != nil {
		return err
	}
	*g = Group{Talking: 0.25, Viewers: Viewers{ArriveOver: 10 * time.Second}}
	if given.Link == nil {
		g.Link.Delay = 40 * time.Millisecond
	}
	return decode((*group)(g))
}

// Load reads a scenario file. One without a name is named after its file.
func Load(path string) (*Scenario, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("reading the scenario: %w", err)
	}
	s, err := Parse(text)
	if err != nil {
		return nil, fmt.Errorf("%s is a bad scenario: %w", path, err)
	}
	s.Name = cmp.Or(s.Name, strings.TrimSuffix(filepath.Base(path), filepath.Ext(path)))
	return s, nil
}

// Parse reads the text of a scenario file. Its error lists every mistake that it found.
func Parse(text []byte) (*Scenario, error) {
	s := &Scenario{Profile: "standard"}
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	decoder.KnownFields(true)
	if err := decoder.Decode(s); errors.Is(err, io.EOF) {
		return nil, errors.New("the file is empty")
	} else if err != nil {
		return nil, plainly(err)
	}
	if s.Flags == nil {
		s.Flags = map[Role][]string{}
	}
	for i := range s.Rooms {
		s.Rooms[i].Name = cmp.Or(s.Rooms[i].Name, fmt.Sprintf("group-%d", i))
	}
	for i, f := range s.Faults {
		s.Faults[i].Node, s.Faults[i].From = s.expandRegions(s.expandCells(f.Node)), s.expandRegions(s.expandCells(f.From))
	}
	if err := s.validate(); err != nil {
		return nil, err
	}
	s.nameSides()
	slices.SortStableFunc(s.Faults, func(a, b Fault) int { return cmp.Compare(a.At, b.At) })
	return s, nil
}

// RoomCount returns the number of rooms in all groups.
func (s *Scenario) RoomCount() int {
	total := 0
	for _, g := range s.Rooms {
		total += g.Count
	}
	return total
}

// Scaled returns a copy of the scenario with n rooms in all, in the same proportions and with the same audience.
// As long as n allows it, no group that had rooms is left without one.
func (s *Scenario) Scaled(n int) *Scenario {
	weights := make([]float64, len(s.Rooms))
	for i, g := range s.Rooms {
		weights[i] = float64(g.Count)
	}
	counts := Apportion(n, weights)
	for i, g := range s.Rooms {
		if most := slices.Index(counts, slices.Max(counts)); counts[i] == 0 && g.Count > 0 && counts[most] > 1 {
			counts[most]--
			counts[i]++
		}
	}
	scaled := *s
	scaled.Rooms = slices.Clone(s.Rooms)
	for i := range scaled.Rooms {
		scaled.Rooms[i].Count = counts[i]
	}
	scaled.Cluster = s.clusterFor(n)
	return &scaled
}

// ViewerCount returns the number of viewers in all groups.
func (s *Scenario) ViewerCount() int {
	total := 0
	for _, g := range s.Rooms {
		total += g.Viewers.Total
	}
	return total
}

// WithViewers returns a copy of the scenario with n viewers in all, in the same proportions.
func (s *Scenario) WithViewers(n int) *Scenario {
	weights := make([]float64, len(s.Rooms))
	for i, g := range s.Rooms {
		weights[i] = float64(g.Viewers.Total)
	}
	scaled := *s
	scaled.Rooms = slices.Clone(s.Rooms)
	for i, count := range Apportion(n, weights) {
		scaled.Rooms[i].Viewers.Total = count
	}
	return &scaled
}

// Apportion splits n into whole shares that follow the weights and add up to n, by largest remainder.
func Apportion(n int, weights []float64) []int {
	sum := 0.0
	for _, w := range weights {
		sum += w
	}
	shares := make([]int, len(weights))
	if sum == 0 {
		return shares
	}
	remainders := make([]float64, len(weights))
	order := make([]int, len(weights))
	left := n
	for i, w := range weights {
		exact := float64(n) * w / sum
		shares[i] = int(exact)
		remainders[i], order[i] = exact-float64(shares[i]), i
		left -= shares[i]
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(remainders[b], remainders[a]) })
	for _, i := range order[:left] {
		shares[i]++
	}
	return shares
}
