package scenario

import (
	"math"
	"slices"
)

// API is the role of the control nodes that are not members of the ledger. A cluster needs none.
const API Role = "api"

// Essential lists the roles of which every cell needs a node.
var Essential = []Role{Control, Store, Relay, Mixer, Edge}

// Command returns the role that a node of this role is started as, and under which its cost is reported.
func (r Role) Command() Role {
	if r == API {
		return Control
	}
	return r
}

// SpeakerCount returns how many speakers the rooms of all groups begin with, on average. Each has one signaling stream.
func (s *Scenario) SpeakerCount() int {
	var total float64
	for _, g := range s.Rooms {
		var speakers, weights float64
		for size, weight := range g.Speakers {
			speakers, weights = speakers+float64(size)*weight, weights+weight
		}
		total += float64(g.Count) * speakers / weights
	}
	return int(math.Round(total))
}

// FlagsOf returns what is added to the command line of a role's nodes. All control nodes must agree on their settings,
// so API nodes get the members' flags before their own.
func (s *Scenario) FlagsOf(role Role) []string {
	if role == API {
		return slices.Concat(s.Flags[Control], s.Flags[API])
	}
	return s.Flags[role]
}
