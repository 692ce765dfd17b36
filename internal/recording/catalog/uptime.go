package catalog

import (
	"context"
	"encoding/json"
	"math"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// A SavedUptime is a copy of the ledger's uptime in a pack, so that a recovery does not start every retention anew.
type SavedUptime struct {
	Uptime ledger.Uptime `json:"uptime"`
	// Root is that of a catalog whose recordings the uptime covers.
	Root feed.Ref `json:"root"`
}

// AddTo adds the copy to a pack.
func (s SavedUptime) AddTo(b *pack.Builder) {
	text, _ := json.Marshal(s) // Numbers always encode.
	b.Add(pack.Label{Kind: pack.Uptime, Part: feed.Part(s.Uptime.Total() / time.Second)}, text)
}

// ExtendUptime returns an uptime that covers some records, from a saved one. Of a recording that the saved catalog lacks, only the
// date is known, and a wrong clock may have given that. So the earliest such date is added as an interval of no length,
// after which no recording from that date on expires until a whole retention has passed.
func (c *Catalog) ExtendUptime(ctx context.Context, saved SavedUptime, records []Record) (ledger.Uptime, error) {
	keys := make([]Key, len(records))
	for i, r := range records {
		keys[i] = r.Key
	}
	covered, err := c.findAll(ctx, saved.Root, keys)
	if err != nil {
		return ledger.Uptime{}, err
	}
	earliest := clock.Time(math.MaxInt64)
	for _, r := range records {
		if s, listed := covered[r.Key]; r.Room != "" && (!listed || r.Ended < s.Ended) {
			earliest = min(earliest, r.Ended)
		}
	}
	u := ledger.Uptime{Intervals: saved.Uptime.Intervals}
	if earliest != math.MaxInt64 {
		u.Add(ledger.Interval{From: earliest, To: earliest})
	}
	return u, nil
}
