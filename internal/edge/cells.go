package edge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/maypok86/otter/v2"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

const (
	heartbeatPath = "/heartbeat"
	// leaseHeader tells another cell's edge for how long it may go on giving an answer.
	leaseHeader = "Kiteline-Lease"
)

// meshPrefix is where an edge serves its own cell's feeds to the edges of other cells. It names
// the cell, so an address that has passed to another cell's edge sends no heartbeats.
func meshPrefix(cellID string) string { return "/edge/" + cellID }

// otherCells serves the feeds of the service's other cells. It is to their edges what a CDN would be: it fetches
// each file once, however many viewers ask for it. So no edge reads another cell's ledger or stores.
type otherCells struct {
	clients upstreamClients
	known   atomic.Pointer[knownCells]
	// files holds the answers that stay true. Each is used only within its lease, so a deleted recording goes too.
	files *otter.Cache[string, answer]
	// windows holds the first segment of the live playlist that was last fetched for each room.
	windows   *otter.Cache[room.ID, uint64]
	playlists latestFetches[answer]
	fetched   atomic.Int64
}

type knownCells struct {
	directory ledger.Directory
	upstreams map[string]*upstream // by the cell's ID
}

func newOtherCells(bytes uint64, clients upstreamClients) *otherCells {
	c := &otherCells{clients: clients, files: otter.Must(&otter.Options[string, answer]{
		MaximumWeight:    bytes,
		Weigher:          func(_ string, a answer) uint32 { return uint32(len(a.body[0])) },
		ExpiryCalculator: otter.ExpiryWriting[string, answer](keepUnread),
	})}
	c.windows = otter.Must(&otter.Options[room.ID, uint64]{
		MaximumSize:      maxUpstreamRequests,
		ExpiryCalculator: otter.ExpiryWriting[room.ID, uint64](time.Minute),
	})
	c.known.Store(&knownCells{})
	return c
}

// update keeps an upstream for each other cell in the directory, until ctx ends. Calls must not overlap.
func (c *otherCells) update(ctx context.Context, d ledger.Directory) {
	old, next := c.known.Load().upstreams, map[string]*upstream{}
	for _, cell := range d.Cells {
		switch u := old[cell.ID]; {
		case cell.ID == d.Self || !d.IsMember(cell.ID):
		case u != nil && slices.Equal(u.cell.Edges, cell.Edges):
			next[cell.ID] = u
		default:
			next[cell.ID] = newUpstream(ctx, cell, c.clients)
		}
	}
	c.known.Store(&knownCells{d, next})
	for id, u := range old {
		if next[id] != u {
			time.AfterFunc(blockLimit+fetchTimeout, u.stop) // By then its last request has ended.
		}
	}
}

// doubt replaces the denial of a room that may be in a cell which we do not ask, since a player believes a 404.
func (c *otherCells) doubt(id room.ID, err error) error {
	if errors.Is(err, errNoRoom) && id.Valid() {
		return cmp.Or(c.known.Load().directory.MayBeElsewhere(id), err)
	}
	return err
}

// upstreamOf returns the way to a room's cell, or nil if the room is ours to answer for.
func (c *otherCells) upstreamOf(id room.ID) *upstream {
	known := c.known.Load()
	if len(known.upstreams) == 0 {
		return nil
	}
	if cell, ok := known.directory.Elsewhere(id); ok && id.Valid() {
		return known.upstreams[cell.ID]
	}
	return nil
}

// A refusedUpstream carries an answer that must not be cached to all who waited for it.
type refusedUpstream struct {
	answer
	fetch int64 // which of otherCells.fetched it was
}

func (refusedUpstream) Error() string { return "the room's cell refused" }

// find answers a request from the room's cell. It passes on only what names a file, and in one spelling,
// so a viewer cannot make us fetch the same thing twice.
func (c *otherCells) find(ctx context.Context, u *upstream, p pass, r request) (answer, error) {
	f, ok := parseFile(r.file)
	if !ok {
		return answer{}, errNoFile
	}
	first, watched := c.windows.GetIfPresent(r.room)
	req := upstreamRequest{path: p.meshPath(r.file), live: watched, bulk: f.kind == replayFile}
	listed := func(part feed.Part) bool { return inWindow(first, part.Segment()) }
	fetch := func() (answer, error) {
		number := c.fetched.Add(1)
		a, err := u.fetch(req)
		if err == nil && a.status != http.StatusOK {
			return a, refusedUpstream{a, number}
		} else if err == nil && f.kind == liveFile {
			c.windows.Set(r.room, mediaSequence(a.body[0]))
		}
		return a, err
	}
	get := func() (answer, error) {
		return c.files.Get(ctx, req.path, otter.LoaderFunc[string, answer](func(context.Context, string) (answer, error) { return fetch() }))
	}
	switch {
	case f.kind == liveFile && !f.keyframes && isReload(r.query):
		part, ok := parseReload(r.query)
		if !ok {
			return answer{}, errBadReload
		}
		req.path += fmt.Sprintf("?_HLS_msn=%d&_HLS_part=%d", part.Segment(), part%feed.PartsPerSegment)
		req.due, req.live = feed.PartLength, watched && listed(part)
	case f.kind == mediaFile:
		req.live = watched && listed(f.first)
		req.bulk = !req.live
	case f.kind != initFile && f.kind != viewersFile:
		get = func() (answer, error) { return c.playlists.get(req.path, fetch) }
	}
	for began, before := time.Now(), c.fetched.Load(); ; {
		a, err := get()
		if err == nil && a.expiredBy(began) {
			c.expire(req.path, began)
			if !a.lease.Before(began) { // Only the wall clock says so, and would say so of every answer if it has stepped back since.
				began = time.Now()
			}
			continue
		}
		refused, ok := errors.AsType[refusedUpstream](err)
		if !ok {
			return a, err
		}
		// A fetch that began before this request may deny a file that has been announced since.
		if refused.fetch > before || refused.status == http.StatusServiceUnavailable {
			return refused.answer, nil
		}
	}
}

// inWindow reports whether a live playlist that began with a segment, or one of the next few, lists another.
func inWindow(first, segment uint64) bool { return segment >= first && segment <= first+2*window }

// expiredBy reports whether the answer's lease ended before a time.
func (a *answer) expiredBy(t time.Time) bool { return clock.Elapsed(a.lease, t) > 0 }

// expire forgets a file if its lease ended before a time.
func (c *otherCells) expire(path string, before time.Time) {
	c.files.ComputeIfPresent(path, func(a answer) (answer, otter.ComputeOp) {
		if a.expiredBy(before) {
			return a, otter.InvalidateOp
		}
		return a, otter.CancelOp
	})
}

// latestFetches shares the fetches of playlists or heads that must be current. A fetch that is under way may return
// one older than one that the viewer has just seen elsewhere, so all who come during it share the next.
type latestFetches[T any] struct {
	mu   sync.Mutex
	next map[string]*sharedFetch[T] // has a key while a fetch is under way, and a value once somebody waits for the next
}

type sharedFetch[T any] struct {
	fetch  func() (T, error) // of the first who waits for it
	done   chan struct{}
	answer T
	err    error
}

func (l *latestFetches[T]) get(path string, fetch func() (T, error)) (T, error) {
	l.mu.Lock()
	f, running := l.next[path]
	if f == nil {
		if l.next == nil {
			l.next = map[string]*sharedFetch[T]{}
		}
		f = &sharedFetch[T]{fetch: fetch, done: make(chan struct{})}
		l.next[path] = f
	}
	l.mu.Unlock()
	if !running {
		go l.run(path)
	}
	<-f.done
	return f.answer, f.err
}

// run fetches for as long as anybody is waiting.
func (l *latestFetches[T]) run(path string) {
	for {
		l.mu.Lock()
		f := l.next[path]
		if l.next[path] = nil; f == nil {
			delete(l.next, path)
			l.mu.Unlock()
			return
		}
		l.mu.Unlock()
		f.answer, f.err = f.fetch()
		close(f.done)
	}
}

// serveOtherCells adds the routes by which other cells' edges fetch our feeds. They never lead on to a third cell.
func (s *hls) serveOtherCells(mux *http.ServeMux, cellID string, notReady func() error) {
	prefix := "GET " + meshPrefix(cellID)
	for _, folder := range []string{publicFolder, admittedFolder} {
		mux.HandleFunc(prefix+folder+"{room}/{file...}", func(w http.ResponseWriter, r *http.Request) {
			p, file := pass{room: room.ID(r.PathValue("room")), hasToken: folder == admittedFolder}, r.PathValue("file")
			if file == recordingName || file == thumbnailName {
				s.downloads.serveOwn(w, r, p)
				return
			}
			a, err := s.find(r.Context(), p, request{room: p.room, file: file, query: r.URL.RawQuery})
			a = s.outcome(r.Context(), a, err)
			w.Header().Set(leaseHeader, s.heads.lease(p.room).String())
			a.writeTo(w)
		})
	}
	mux.HandleFunc(prefix+bansPath+"/{room}", s.serveBans)
	mux.HandleFunc(prefix+heartbeatPath, func(w http.ResponseWriter, r *http.Request) {
		if err := notReady(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		for flusher := http.NewResponseController(w); notReady() == nil; {
			if _, err := w.Write([]byte{0}); err != nil || flusher.Flush() != nil || !clock.Sleep(r.Context(), upstreamHeartbeat) {
				return
			}
		}
	})
}
