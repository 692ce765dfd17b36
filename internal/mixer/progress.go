package mixer

import "kiteline.dev/kiteline/internal/sys/clock"

// progress is what a room's relays are told: its next part needs the packets since one time, and they must keep those from safe on.
// Only a commit makes a part safe. They are told once for each segment.
type progress struct{ since, safe clock.Time }
