package edge

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/catalog"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

const (
	// pollTick is how often the rooms whose next part is due are read, a hundred to a
	// request. On average it adds half of itself to a part's way to the viewer.
	pollTick = 40 * time.Millisecond
	// pollGap keeps a crowd that arrives at once from making a read each.
	pollGap = 5 * time.Millisecond
	// parallelReads is how many requests may be under way. One at a time, a ledger that
	// takes 30 ms could tell us of only a thousand feeds.
	parallelReads = 8
	// firstLag is the first guess at how long after its capture a part is committed.
	// Each room's guess then moves by lagStep towards what is seen, up to maxLag.
	firstLag = 500 * time.Millisecond
	lagStep  = 5 * time.Millisecond
	maxLag   = 700 * time.Millisecond
	// blockLimit is three target durations, after which LL-HLS has a server give up a blocked request.
	blockLimit = 3 * feed.SegmentDuration
)

var (
	errNoRoom     = errors.New("there is no such room")
	errDamaged    = errors.New("the ledger's record of this feed is damaged")
	errStalled    = errors.New("the feed has not advanced for 3 s; ask again")
	errLedgerLost = errors.New("this edge cannot reach the ledger; try another")
)

// heads follows the feeds that viewers wait for. It does not watch the ledger:
// a feed is regular, so it knows when to look. That keeps no state in etcd, any
// member can answer, and every answer proves that this edge is current.
type heads struct {
	kv            ledger.KV
	catalog       *catalog.Catalog
	now           func() clock.Time
	ledgerInReach func() bool
	hurry         chan struct{}
	owners        *owners
	borrowed      latestFetches[*view]
	lookups       *semaphore.Weighted // see maxLookups
	// delays is how long after its last frame each part that was waited for came.
	delays prometheus.Histogram

	mu    sync.Mutex
	rooms map[room.ID]*watched
	next  chan struct{} // closed when the next read to begin has ended
	lost  bool          // the last read failed
	// lostAt is when the first of an unbroken series of reads failed.
	lostAt clock.Time
}

type watched struct {
	id        room.ID
	view      *view
	catalog   feed.Ref      // where to look, if the last read found no head
	changed   chan struct{} // closed, and replaced, when the waiters should look again
	damaged   bool          // the last read found a head that cannot be decoded
	waiters   int
	borrowing bool // an owner has been asked for the next part
	polled    bool // someone keeps asking for the playlist, without waiting, until the feed grows
	wanted    bool // someone waits for the next read, due or not
	lag       time.Duration
	missed    bool // the next part was looked for too early
	used      clock.Time
	read      time.Time // when the last read began; the room clock would not do, as it may be set back
	// alarm wakes the waiters at alarmAt, when the first of them must give up. That spares each a timer.
	alarm   *time.Timer
	alarmAt time.Time
}

// lease returns for how much longer the view may be given to a new request.
func (w *watched) lease() time.Duration {
	if w == nil || w.view == nil {
		return 0
	}
	return max(0, ledger.HeadLease-clock.Elapsed(w.read, time.Now()))
}

func newHeads(kv ledger.KV, c *catalog.Catalog, now func() clock.Time) *heads {
	delays := prometheus.NewHistogram(prometheus.HistogramOpts{
		Name: "kiteline_edge_announce_delay_seconds", Help: "How long after its last frame was captured each awaited part was announced.",
		Buckets: []float64{.5, .6, .7, .8, 1, 1.5, 2, 3, 4}, // past 2 s, players stall
	})
	return &heads{
		delays: delays, kv: kv, catalog: c, now: now, hurry: make(chan struct{}, 1), lookups: semaphore.NewWeighted(maxLookups),
		rooms: map[room.ID]*watched{}, next: make(chan struct{}), ledgerInReach: func() bool { return false },
	}
}

// inOutage reports whether the ledger has been out of reach for longer than any request may block.
func (h *heads) inOutage() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.lost && h.now().Sub(h.lostAt) > blockLimit
}

// known returns the last view of a room, which may be a little old, or nil.
func (h *heads) known(id room.ID) *view {
	h.mu.Lock()
	defer h.mu.Unlock()
	if w := h.rooms[id]; w.lease() > 0 {
		return w.view
	}
	return nil
}

// keepFollowing has a room's next part looked for, though nobody waits for it.
func (h *heads) keepFollowing(id room.ID) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if w := h.rooms[id]; w != nil {
		w.polled, w.used = true, h.now()
	}
}

// lease returns for how much longer a room's files may be served without another read.
func (h *heads) lease(id room.ID) time.Duration {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.rooms[id].lease()
}

// reread waits for the next read of a room's head. Callers go through fresh.
func (h *heads) reread(ctx context.Context, id room.ID) (*view, error) {
	if h.owners.lender(id) != nil {
		if v := h.known(id); v != nil && v.Ended {
			return v, nil
		}
		if v, err := h.borrowFresh(id); err == nil {
			return v, nil
		}
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.lost && h.rooms[id] == nil {
		return nil, errLedgerLost // before watch, or made-up ids would pile up for as long as it is lost
	}
	w := h.watch(id)
	if w.lease() > 0 && w.view.Ended {
		return w.view, nil
	}
	if h.lost {
		return nil, errLedgerLost
	}
	w.wanted = true
	select {
	case h.hurry <- struct{}{}:
	default:
	}
	switch err := h.wait(ctx, h.next); {
	case err != nil:
		return nil, err
	case w.damaged:
		return nil, errDamaged
	case w.view == nil:
		return h.recall(ctx, id, w.catalog, w.read)
	}
	return w.view, nil
}

// recall returns the view of a room that ended long ago. It lets go of the lock meanwhile.
func (h *heads) recall(ctx context.Context, id room.ID, root feed.Ref, read time.Time) (*view, error) {
	h.mu.Unlock()
	head, listed, err := h.catalog.Head(ctx, root, id)
	h.mu.Lock()
	switch {
	case err != nil:
		return nil, err
	case !listed:
		return nil, errNoRoom
	}
	w := h.watch(id)
	w.view, w.read = newView(id, head), read
	return w.view, nil
}

// await returns the first view that holds part, or that of a feed that ended
// without it. The room must exist.
func (h *heads) await(ctx context.Context, id room.ID, part feed.Part) (*view, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	w := h.watch(id)
	w.waiters++
	defer func() { w.waiters-- }()
	for deadline := time.Now().Add(blockLimit); w.view == nil || (w.view.Next <= part && !w.view.Ended); {
		switch {
		case h.lost:
			return nil, errLedgerLost
		case w.damaged:
			return nil, errDamaged
		case h.rooms[id] != w: // Its head has left the ledger.
			return h.recall(ctx, id, w.catalog, w.read)
		case !time.Now().Before(deadline):
			return nil, errStalled
		}
		h.wakeBy(w, deadline)
		if err := h.wait(ctx, w.changed); err != nil {
			return nil, err
		}
	}
	return w.view, nil
}

// wakeBy has a room's waiters woken no later than a time.
func (h *heads) wakeBy(w *watched, deadline time.Time) {
	if w.alarm != nil && !deadline.Before(w.alarmAt) {
		return
	}
	w.stopAlarm()
	w.alarmAt, w.alarm = deadline, time.AfterFunc(time.Until(deadline), func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		w.wake()
	})
}

func (w *watched) stopAlarm() {
	if w.alarm != nil {
		w.alarm.Stop()
		w.alarm = nil
	}
}

// wait lets go of the lock until done is closed.
func (h *heads) wait(ctx context.Context, done <-chan struct{}) error {
	h.mu.Unlock()
	select {
	case <-done:
	case <-ctx.Done():
	}
	h.mu.Lock()
	if h.lost {
		return errLedgerLost
	}
	return ctx.Err()
}

func (h *heads) watch(id room.ID) *watched {
	w := h.rooms[id]
	if w == nil {
		w = &watched{id: id, changed: make(chan struct{}), lag: firstLag}
		h.rooms[id] = w
	}
	w.used = h.now()
	return w
}

// follow reads the heads that are due or wanted until ctx ends.
func (h *heads) follow(ctx context.Context) {
	ticker := time.NewTicker(pollTick)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			h.poll(ctx, true)
		case <-h.hurry:
			h.poll(ctx, false)
			time.Sleep(pollGap)
		}
	}
}

func (h *heads) poll(ctx context.Context, alsoDue bool) {
	ids, done := h.choose(alsoDue)
	defer close(done)
	if len(ids) == 0 {
		return
	}
	ctx, stop := h.untilLedgerIsLost(ctx)
	defer stop()
	h.settle(h.read(ctx, ids))
}

// untilLedgerIsLost returns the context for a read.
//
// This edge has lost the ledger if a read outlasts an election, and neither the leader nor a majority answers its probes.
// A slow leader or a long election is the same for every edge, so viewers would gain nothing by moving.
// The read then runs to its own timeout.
func (h *heads) untilLedgerIsLost(ctx context.Context) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	late := time.AfterFunc(ledger.MaxElection, func() {
		for h.ledgerInReach() && clock.Sleep(ctx, pollTick) {
			continue
		}
		cancel()
	})
	return ctx, func() { late.Stop(); cancel() }
}

// settle records which rooms a poll could not read. If there are any, the ledger is lost, and all waiters are told.
func (h *heads) settle(unread []room.ID) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.lost {
		h.lostAt = h.now()
	}
	if h.lost = len(unread) > 0; !h.lost {
		return
	}
	for _, id := range unread {
		h.rooms[id].wanted = true // so that we notice its return with nobody waiting
	}
	for _, w := range h.rooms {
		w.wake()
	}
	close(h.next) // nor should anyone sit through another read
	h.next = make(chan struct{})
}

// read returns the rooms that it could not. A dead mixer makes thousands due at once,
// so viewers are told after each request, and not after the last.
func (h *heads) read(ctx context.Context, ids []room.ID) (unread []room.ID) {
	var requests errgroup.Group
	requests.SetLimit(parallelReads)
	for batch := range slices.Chunk(ids, ledger.HeadsPerTxn) {
		requests.Go(func() error {
			asked := time.Now()
			found, current, err := ledger.FindHeads(ctx, h.kv, batch)
			h.mu.Lock()
			defer h.mu.Unlock()
			if err != nil {
				unread = append(unread, batch...)
				return err
			}
			for i, id := range batch {
				h.take(id, found[i], current.Root, asked)
			}
			return nil
		})
	}
	_ = requests.Wait() // unread says it all
	return unread
}

// take gives a room what the ledger has said of it. That is only known to be as new as the question.
func (h *heads) take(id room.ID, found ledger.Head, root feed.Ref, asked time.Time) {
	w := h.rooms[id]
	switch {
	case found.Deleted || found.Damaged:
		w.view, w.catalog, w.read = nil, feed.Ref{}, asked
	case found.Rev == 0:
		w.view, w.catalog, w.read = nil, root, asked
	default:
		h.learn(w, found.Head, asked)
	}
	w.damaged = found.Damaged
	if w.view == nil && !w.wanted {
		delete(h.rooms, id)
		w.wake()
	}
}

// learn takes a head whose read began at some time. An owner's answer and a read of our own may overtake each other.
func (h *heads) learn(w *watched, head feed.Head, read time.Time) {
	now, grows := h.now(), w.view != nil && head.Next > w.view.Next
	if ends := w.view != nil && head.Ended && !w.view.Ended; read.Before(w.read) && !grows && !ends {
		return
	}
	if grows && w.waiters > 0 {
		h.delays.Observe(now.Sub(head.CapturedAt(w.view.Next + 1)).Seconds())
	}
	w.read, w.damaged = read, false
	w.advance(head, now)
}

// choose begins a read: it returns the rooms to read and the channel to close after.
func (h *heads) choose(alsoDue bool) (ids []room.ID, done chan struct{}) {
	h.mu.Lock()
	defer h.mu.Unlock()
	now := h.now()
	for id, w := range h.rooms {
		switch due := alsoDue && !w.borrowing && w.followed(now) && w.due(now); {
		case due && !w.wanted && w.view != nil && h.owners.lender(id) != nil:
			w.borrowing = true
			go h.borrowNext(id, w, w.view.Next)
		case due, w.wanted:
			ids, w.wanted = append(ids, id), false
		case w.waiters == 0 && now.Sub(w.used) > keepUnread:
			delete(h.rooms, id)
		}
	}
	done, h.next = h.next, make(chan struct{})
	return ids, done
}

// followed reports whether a viewer needs to hear of the next part.
func (w *watched) followed(now clock.Time) bool {
	return w.waiters > 0 || w.polled && now.Sub(w.used) < feed.SegmentDuration
}

// due reports whether the part after the view's last has probably been committed.
func (w *watched) due(now clock.Time) bool {
	if w.view == nil || w.view.Next == 0 {
		return true
	}
	since := now.Sub(w.view.CapturedAt(w.view.Next + 1))
	// A part that seems far in the future means that our clock is wrong. Then look always.
	return since >= w.lag || since < -feed.SegmentDuration
}

// advance takes a head that was just read. The guess at the room's lag settles
// where the first look finds the part two times in three.
func (w *watched) advance(head feed.Head, now clock.Time) {
	goesLive := w.view.rehearses() && !head.Rehearsal
	unchanged := w.view != nil && head.Next <= w.view.Next && (w.view.Ended || !head.Ended)
	if unchanged && !goesLive {
		w.missed = w.missed || w.due(now)
		return
	}
	if w.missed {
		w.lag = min(w.lag+2*lagStep, maxLag)
	} else {
		w.lag = max(w.lag-lagStep, 0)
	}
	w.view, w.missed, w.polled = newView(w.id, head), false, false
	w.wake()
}

func (w *watched) wake() {
	w.stopAlarm()
	close(w.changed)
	w.changed = make(chan struct{})
}
