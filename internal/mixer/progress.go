package mixer

import (
	"time"

	"kiteline.dev/kiteline/internal/sys/clock"
)

// progressStep is how much of a room's media lies between two reports to its relays.
const progressStep = time.Second

// progress is what a room's relays are told: its next part needs the packets since one time, and they must keep those from safe on.
// Only a commit makes a part safe.
type progress struct{ since, safe clock.Time }
