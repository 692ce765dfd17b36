package feed

import (
	"time"
)

// MaxRetention is the longest that a room may ask for: 100 years.
const MaxRetention = 36525 * 24 * time.Hour

// A Policy says who may watch a feed, and for how long it is kept. It is set when the room opens, and every head
// of the feed has it. Parts can be found only through a head, so no copy of a recording is without its policy.
type Policy struct {
	// Private has the edges serve the feed only to viewers with a token.
	Private bool `json:"private,omitempty"`
	// Retention is how long after its end the recording is deleted. With 0, the stores' own setting holds.
	Retention time.Duration `json:"retention,omitempty"`
	// NoQuarantine has relays, mixers and stores drop and count the media that they would otherwise put in the room's [Quarantine].
	NoQuarantine bool `json:"no_quarantine,omitempty"`
}
