package edge

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/commitlog"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/poll"
)

// A read of heads has two steps. The ledger says which logs continue the rooms, and what those have committed. That takes one request
// for all the rooms in open logs, and one for each hundred of the others. The stores then give the heads that the logs point to.
// Polls go one at a time, but none waits for the stores, so a pack that is slow or lost holds up only the rooms whose heads it may have.

// A reading is one read of some rooms' heads.
type reading struct {
	number uint64
	rooms  []commitlog.Followed
}

func (h *heads) begin(rooms []commitlog.Followed) reading {
	h.reads++
	return reading{h.reads, rooms}
}

// follow reads the heads that are due or wanted until ctx ends.
func (h *heads) follow(ctx context.Context) {
	defer h.endHints()
	go h.followHints(ctx)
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
			time.Sleep(poll.Period) // A crowd that arrives at once must not make a read each.
		}
	}
}

func (h *heads) poll(ctx context.Context, alsoDue bool) {
	r := h.choose(alsoDue)
	if len(r.rooms) == 0 {
		return
	}
	ctx, stop := h.untilLedgerIsLost(ctx)
	defer stop()
	h.settle(h.read(ctx, r))
}

// choose begins a poll. Its rooms in open logs come first, so that they share its first request.
func (h *heads) choose(alsoDue bool) reading {
	h.mu.Lock()
	defer h.mu.Unlock()
	now, needed := h.now(), false
	var inLogs, others []commitlog.Followed
	add := func(w *watched) {
		if w.place.InOpenLog() {
			inLogs = append(inLogs, w.place)
		} else {
			others = append(others, w.place)
		}
	}
	for id, w := range h.rooms {
		unanswered := w.answered < w.awaited
		switch due := alsoDue && !w.borrowing && w.followed(now) && w.due(now); {
		case due && !w.wanted && !unanswered && w.view != nil && h.owners.lender(id) != nil:
			w.borrowing = true
			go h.borrowNext(id, w, w.view.Next, w.misses >= quickLooks)
		case w.wanted, alsoDue && unanswered, due && (!w.late() || h.recheck(w, !needed)):
			add(w)
			w.wanted, needed = false, true
		case unanswered:
		case w.waiters == 0 && now.Sub(w.used) > keepUnread:
			h.drop(w)
		case w.late() && w.waiters == 0 && now.Sub(w.used) > blockLimit:
			w.endLateness()
		case alsoDue && w.ridesAlong(now) && h.owners.lender(id) == nil:
			add(w)
		}
	}
	if alsoDue && (needed || h.late.needPoll()) {
		h.late.logMoved = false
	} else if !needed {
		return reading{}
	}
	return h.begin(append(inLogs, others...))
}

// ridesAlong reports whether a room that needs no poll should go with one that others need. That costs the ledger nothing,
// and finds a part that is late, or a little early.
func (w *watched) ridesAlong(now clock.Time) bool {
	return w.place.InOpenLog() && (w.late() || w.followed(now) && w.due(now.Add(quickLooks*pollTick)))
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
	if !h.lost && len(unread) > 0 {
		h.lostAt, h.back = h.now(), make(chan struct{})
	} else if h.lost && len(unread) == 0 {
		close(h.back)
	}
	if h.lost = len(unread) > 0; !h.lost {
		return
	}
	for _, id := range unread {
		h.watch(id).wanted = true // so that we notice its return with nobody waiting
	}
	for _, w := range h.rooms {
		w.wake()
		w.wakeAskers()
	}
}

// read returns once the ledger has answered, with the rooms for which it has not. Viewers are told as each head is found.
func (h *heads) read(ctx context.Context, r reading) (unread []room.ID) {
	var requests errgroup.Group
	requests.SetLimit(parallelReads)
	for _, batch := range commitlog.Batches(r.rooms) {
		requests.Go(func() error {
			err := h.readBatch(ctx, reading{r.number, batch})
			if err != nil {
				h.mu.Lock()
				defer h.mu.Unlock()
				for _, f := range batch {
					unread = append(unread, f.Room)
				}
			}
			return err
		})
	}
	_ = requests.Wait() // unread says it all
	return unread
}

func (h *heads) readBatch(ctx context.Context, r reading) error {
	asked := time.Now()
	logs, err := commitlog.Poll(ctx, h.kv, r.rooms)
	var current ledger.Catalog
	// The catalog is read second, so a head that moves there meanwhile is not missed.
	if err == nil && slices.ContainsFunc(r.rooms, func(f commitlog.Followed) bool { return f.Head.Rev == 0 }) {
		current, err = ledger.ReadCatalog(ctx, h.kv)
	}
	if err != nil {
		return err
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if asked.After(h.reached) {
		h.reached = asked
	}
	inLogs := r.rooms[:0]
	for _, f := range r.rooms {
		w := h.rooms[f.Room]
		if w == nil {
			continue
		}
		f.Merge(&w.place)
		switch w.place = f; {
		case f.Stale:
			h.readKeySoon(w)
		case f.Head.Tenure == ledger.Tenure{}:
			w.answerRead(r.number)
			h.take(w, f.Head, current.Root, asked)
		default:
			inLogs = append(inLogs, f)
		}
	}
	if len(inLogs) > 0 {
		answered := time.Now()
		take := func(f *commitlog.Followed) { h.takeFromLog(f, r.number, asked, answered) }
		go h.logs.Advance(context.WithoutCancel(ctx), logs, inLogs, take)
	}
	return nil
}

// readKeySoon is for a room whose tenure may have ended. A close ends thousands at once, so a late room waits for its hints.
func (h *heads) readKeySoon(w *watched) {
	h.noteLateness(w)
	if now := h.now(); w.answered < w.awaited || !w.late() && w.followed(now) && w.due(now) {
		w.wanted = true
		nudge(h.hurry)
	}
}

// takeFromLog gives a room what the stores have said of it.
//
// A head with an error may be old, so it renews no lease. One directory that cannot be read leaves most of its log's rooms in doubt,
// but only until each has its next part. So viewers are refused only once the doubt has outlasted a segment.
func (h *heads) takeFromLog(f *commitlog.Followed, number uint64, asked, answered time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	w := h.rooms[f.Room]
	switch {
	case w == nil:
	case f.Err == nil:
		w.place.Merge(f)
		h.learnAfter(clock.Elapsed(answered, time.Now()), w, &f.Head.Head, asked)
		h.noteLateness(w)
		w.answerRead(number)
	case asked.Before(w.read): // A later read has succeeded.
		w.answerRead(number)
	default:
		if w.failing.IsZero() {
			w.failing = asked
		}
		if clock.Elapsed(w.failing, time.Now()) >= feed.SegmentDuration {
			w.err, w.polled = f.Err, true
			w.wake()
			w.answerRead(number)
		}
	}
}

// take gives a room the head in its key, which names no tenure.
// That is only known to be as new as the question.
func (h *heads) take(w *watched, found *ledger.Head, root feed.Ref, asked time.Time) {
	switch {
	case !found.Deleted && !found.Damaged && found.Rev != 0:
		h.learn(w, &found.Head, asked)
		h.noteLateness(w)
		return
	case asked.Before(w.read):
		return
	}
	w.view, w.catalog, w.read, w.err = nil, feed.Ref{}, asked, nil
	if found.Damaged {
		w.err = errDamaged
	} else if found.Rev == 0 {
		w.catalog = root
	}
	if !w.wanted && w.awaited <= w.answered {
		h.drop(w)
		w.wake()
	}
}

// answerRead ends the wait of those who need a read that began no later than one of some number.
func (w *watched) answerRead(number uint64) {
	if number > w.answered {
		w.answered = number
		w.wakeAskers()
	}
}
