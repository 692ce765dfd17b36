package edge

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"slices"
	"strconv"
	"sync"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/fetch"
	"kiteline.dev/kiteline/internal/wire/audience"
)

// hitsHeader is how a cache, as it fetches a segment, says how often it has served one of the last few by itself.
const hitsHeader = "Kiteline-Hits"

var errNoTotals = errors.New("no control node has told this edge how many are watching; ask again")

// parseHits returns 0 for anything but a number of viewers that one cache could have.
func parseHits(value string) int {
	if value == "" {
		return 0
	}
	hits, err := strconv.ParseUint(value, 10, 24)
	if err != nil {
		return 0
	}
	return int(hits)
}

// isCache reports whether a client, by its HOST:PORT, is one of --caches.
func (s *hls) isCache(client string) bool {
	if len(s.caches) == 0 {
		return false
	}
	addr, _ := netip.ParseAddrPort(client) // No prefix contains the zero address.
	return slices.ContainsFunc(s.caches, func(p netip.Prefix) bool { return p.Contains(addr.Addr().Unmap()) })
}

// viewers returns how many viewers a request stands for.
func (r *request) viewers() int {
	if r.fromCache {
		return 1 + r.hits
	}
	return 1
}

// count notes a request that has been served to some viewers, if it was for the beginning of a segment.
func (s *hls) count(r *request, viewers int) {
	f, _ := parseFile(r.file)
	if f.kind != mediaFile || f.keyframes || f.first.Index() != 0 || !s.isLive(r.room, f.first.Segment()) {
		return
	}
	s.tally.Add(r.room, f.first.Segment(), viewers)
}

// isLive reports whether a segment is among the latest of a feed.
func (s *hls) isLive(id room.ID, segment uint64) bool {
	if s.others.upstreamOf(id) != nil {
		first, followed := s.others.windows.GetIfPresent(id)
		return followed && inWindow(first, segment) && (first == 0 || segment+audience.Reach >= first+window)
	}
	v := s.heads.known(id)
	if v != nil && !v.Ended && s.behind(v) > blockLimit { // Viewers who have rewound wait for no part, so nothing else renews the view.
		s.heads.keepFollowing(id)
	}
	return v != nil && segment+audience.Reach >= v.Next.Segment()
}

// serveCounts adds the route by which the control nodes of any cell ask for this edge's viewers of their rooms.
func (s *hls) serveCounts(mux *http.ServeMux, ownCell string) {
	mux.Handle("GET "+audience.Path, audience.EdgeHandler(func(cellID string) audience.Report {
		return s.tally.Report(func(id room.ID) bool {
			if u := s.others.upstreamOf(id); u != nil {
				return u.cell.ID == cellID
			}
			return ownCell == cellID
		})
	}))
}

// viewers answers with the count of a room's viewers at all edges.
func (s *hls) viewers(ctx context.Context, p pass) (answer, error) {
	if s.known(p) == nil {
		if _, err := s.fresh(ctx, p); err != nil {
			return answer{}, err
		}
	}
	totals, err := s.totals.get()
	return newAnswer("application/json", briefly, fmt.Appendf(nil, "{\"viewers\":%d}\n", totals[p.room])), err
}

// totals is an edge's copy of its cell's census. It is fetched only while pages ask for it, and once for all of them.
type totals struct {
	fetch func() (audience.Counts, error)

	mu      sync.Mutex
	fetched time.Time
	counts  audience.Counts
	err     error
}

func (t *totals) get() (audience.Counts, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if time.Since(t.fetched) >= audience.Interval {
		t.counts, t.err = t.fetch()
		t.fetched = time.Now()
	}
	return t.counts, t.err
}

// fetchTotals asks a cell's control nodes in turn.
func fetchTotals(ctx context.Context, cell *ledger.Mirror, client *http.Client) (audience.Counts, error) {
	up := slices.DeleteFunc(cell.Nodes(ledger.Control), func(n ledger.Node) bool { return n.State == ledger.Down })
	for _, i := range rand.Perm(len(up)) {
		asking, cancel := context.WithTimeout(ctx, fetch.PeerTimeout)
		counts, err := audience.Fetch(asking, client, up[i].Addr, "")
		if cancel(); err == nil {
			return audience.Count(counts), nil
		}
	}
	return nil, errNoTotals
}
