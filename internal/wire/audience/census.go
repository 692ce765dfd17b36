package audience

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/fetch"
)

const (
	// Interval is the time between two rounds of a census.
	Interval = 2 * time.Second
	// Path is where an edge serves its counts on the mesh, and a control node its totals.
	Path = "/audience"
)

// Handler serves [Path] with the counts of the rooms of the cell whose ID the request names.
func Handler(counts func(cellID string) Counts) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_ = json.NewEncoder(w).Encode(counts(r.URL.Query().Get("cell"))) // If the peer has gone, it asks again.
	})
}

// EdgeHandler is [Handler] for an edge. A control node of an earlier build does not ask by segment, and gets counts.
func EdgeHandler(report func(cellID string) Report) http.Handler {
	counts := Handler(func(cellID string) Counts { return Count(report(cellID)) })
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if query := r.URL.Query(); query.Has("by_segment") {
			_ = json.NewEncoder(w).Encode(report(query.Get("cell"))) // If the peer has gone, it asks again.
		} else {
			counts.ServeHTTP(w, r)
		}
	})
}

// Fetch asks the node at a mesh address about one cell's rooms. A dead node does not answer, so ctx needs a deadline.
func Fetch(ctx context.Context, client *http.Client, addr, cellID string) (counts Report, _ error) {
	body, err := fetch.Get(ctx, client, "https://"+addr+Path+"?by_segment&cell="+url.QueryEscape(cellID))
	if err == nil {
		err = json.Unmarshal(body, &counts)
	}
	if err != nil {
		return nil, fmt.Errorf("ask the node at %s about viewers: %w", addr, err)
	}
	return counts, nil
}

// A Census adds up the counts of edges. The zero value is ready.
type Census struct {
	reports map[string]answer // by the edge's address
	floors  map[room.ID]floor
	totals  atomic.Pointer[Counts]
}

type answer struct {
	report Report
	before Report // the same edge's answer before that
	at     time.Time
}

// A floor holds a room's count up after an edge has died or restarted. The fetches since that edge's last answer are lost,
// and behind a cache they may be all the fetches of those segments.
type floor struct {
	viewers int
	since   time.Time // the edge's last answer
}

// floorLife is the time until the next round, and then the five segments that a count needs.
const floorLife = Interval + (Reach-1)*feed.SegmentDuration

// Totals returns the outcome of the last round, which must not be changed. It may be called during a round.
func (c *Census) Totals() Counts {
	if totals := c.totals.Load(); totals != nil {
		return *totals
	}
	return nil
}

// Round asks the edges at some addresses, for at most [Interval]. The last answer of one that is silent counts
// for about as long as its viewers take to show at other edges.
func (c *Census) Round(ctx context.Context, edges []string, ask func(ctx context.Context, addr string) (Report, error)) {
	ctx, cancel := context.WithTimeout(ctx, Interval)
	defer cancel()
	if c.reports == nil {
		c.reports, c.floors = map[string]answer{}, map[room.ID]floor{}
	}
	earlier := maps.Clone(c.reports)
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, addr := range edges {
		asking.Go(func() {
			if report, err := ask(ctx, addr); err == nil {
				mu.Lock()
				defer mu.Unlock()
				c.reports[addr] = answer{report, earlier[addr].report, time.Now()}
			}
		})
	}
	asking.Wait()
	for addr, last := range earlier {
		c.holdUp(last, c.reports[addr])
	}
	maps.DeleteFunc(c.floors, func(_ room.ID, f floor) bool { return time.Since(f.since) >= floorLife })
	maps.DeleteFunc(c.reports, func(_ string, r answer) bool { return time.Since(r.at) >= silence })
	reports := make([]Report, 0, len(c.reports))
	for _, r := range c.reports {
		reports = append(reports, r.report)
	}
	totals := Count(reports...)
	for id, f := range c.floors {
		totals[id] = max(totals[id], f.viewers)
	}
	c.totals.Store(&totals)
}

// holdUp sets a floor for each room that was being watched at an edge, if that has since been silent or forgotten the fetches.
func (c *Census) holdUp(last, latest answer) {
	silent := latest.at.Equal(last.at)
	for id, f := range last.report {
		_, held := c.floors[id]
		viewers := c.Totals()[id]
		watched := viewers > 0 && f.Newest > last.before[id].Newest
		if lost := silent || !latest.report[id].includes(f); lost && watched && !held {
			c.floors[id] = floor{viewers, last.at}
		}
	}
}
