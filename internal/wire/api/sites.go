package api

import (
	"slices"

	"kiteline.dev/kiteline/internal/room"
)

// Sites lists the places at which a speaker can connect, in a cell that has relays in several regions.
type Sites struct {
	Version uint64      `json:"version" doc:"As in relays. Ignore a message with a lower one than you have had."`
	List    []RelaySite `json:"list" doc:"The first is the cell's own region. It has no name, and its relays are those of the signal relays."`
}

// A RelaySite is one region's relays. A speaker sends a STUN binding request to each of Probes, and uses the site that answers first.
type RelaySite struct {
	Name    string          `json:"name,omitempty"`
	Probes  []string        `json:"probes,omitempty" doc:"The UDP addresses of some of its relays. There are none while the site is down."`
	Primary room.Assignment `json:"primary,omitzero" doc:"The room's relay there. Without one, make an offer that names the site and no relay."`
	Standby room.Assignment `json:"standby,omitzero"`
	TurnMS  int64           `json:"turn_ms,omitempty" doc:"As in relays."`
}

// Equal reports whether s and t name the same relays.
func (s RelaySite) Equal(t RelaySite) bool {
	return s.Name == t.Name && s.Primary == t.Primary && s.Standby == t.Standby && slices.Equal(s.Probes, t.Probes)
}
