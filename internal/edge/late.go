package edge

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/commitlog"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/poll"
)

// A room is late once quickLooks reads have missed its next part. Nobody can guess when that part will come, and a dead mixer or an outage
// makes thousands of rooms late at once. So the edge begins no more polls for such a room, and has the ledger hint at its writes.
//
// A late room in an open log goes with every poll that other rooms need, which costs nothing. If no room needs one, a hint at the log does.
// Any other late room is read after each hint at its head key. Those reads go apart from the polls, which so take no longer than usual.
//
// A hint only saves time. A late room's head is still read once a second, which renews its lease and shows whether the ledger is lost.
const quickLooks = 2

// lateRooms are those whose heads are read on a hint. The lock of their heads guards them.
type lateRooms struct {
	hinter ledger.Hinter
	hinted []*watched // not read since the last hint at their head keys
	wake   chan struct{}

	logs     map[ledger.LogID]*lateLog
	inLogs   int  // how many late rooms those have
	logMoved bool // one of those has been hinted at since the last poll began
	// allowance bounds the polls that follow such hints, since a log that has other rooms moves many times a second.
	// It has one for each part of each late room, which is less than a room takes that is on time, and saves up a second of ticks.
	allowance *rate.Limiter
}

// A lateLog is an open log that has late rooms. They share the hints at its keys.
type lateLog struct {
	rooms               int
	stopState, stopOpen func()
}

func newLateRooms(hinter ledger.Hinter) lateRooms {
	return lateRooms{
		hinter: hinter, wake: make(chan struct{}, 1), logs: map[ledger.LogID]*lateLog{},
		allowance: rate.NewLimiter(feed.PartsPerSegment, int(feed.SegmentDuration/pollTick)),
	}
}

// needPoll reports whether a poll should begin for the late rooms alone.
func (l *lateRooms) needPoll() bool {
	if !l.logMoved || l.inLogs == 0 {
		return false
	}
	l.allowance.SetLimit(rate.Limit(l.inLogs * feed.PartsPerSegment))
	return l.allowance.Allow()
}

// late reports whether the room's head is read on a hint.
func (w *watched) late() bool { return w.stopHints != nil }

// recheck has a late room's head read, if it has not been for a second. It reports whether the poll that begins now should do that.
// Only a poll can find that the ledger is lost, so one room goes in a poll if no read has succeeded for that second.
func (h *heads) recheck(w *watched, mayPoll bool) (inPoll bool) {
	now := time.Now()
	switch {
	case min(clock.Elapsed(w.read, now), clock.Elapsed(w.hintedAt, now)) < feed.SegmentDuration:
		return false
	case clock.Elapsed(h.reached, now) >= feed.SegmentDuration && mayPoll:
		return true
	}
	h.hint(w)
	return false
}

// hint has a late room's head read soon. A room that is less than a part behind goes with the polls, or it might wait for thousands.
func (h *heads) hint(w *watched) {
	w.hintedAt = time.Now()
	switch now := h.now(); {
	case !w.late() || w.hinted:
	case !w.due(now.Add(-feed.PartLength)):
		w.wanted = true
		nudge(h.hurry)
	default:
		w.hinted, h.late.hinted = true, append(h.late.hinted, w)
		nudge(h.late.wake)
	}
}

// noteLateness makes a room late, if this edge's reads have missed its next part often enough.
// It moves the hints of a late room that has entered or left an open log.
func (h *heads) noteLateness(w *watched) {
	log := w.place.OpenLog()
	switch {
	case w.late() && w.hintsFrom != log:
		w.stopHints()
	case w.late() || w.misses < quickLooks || w.view == nil || w.view.Ended:
		return
	}
	if w.hintsFrom = log; w.place.InOpenLog() {
		w.stopHints = h.hintAtLog(log)
		return
	}
	w.stopHints = h.late.hinter.Hint(ledger.HeadKey(w.id), func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.hint(w)
	})
}

// hintAtLog has a log's keys watched for one more room, until stop is called.
func (h *heads) hintAtLog(id ledger.LogID) (stop func()) {
	log := h.late.logs[id]
	if log == nil {
		moved := func() {
			h.mu.Lock()
			defer h.mu.Unlock()
			h.late.logMoved = true
		}
		state, open := id.Keys()
		log = &lateLog{stopState: h.late.hinter.Hint(state, moved), stopOpen: h.late.hinter.Hint(open, moved)}
		h.late.logs[id] = log
	}
	log.rooms, h.late.inLogs = log.rooms+1, h.late.inLogs+1
	return func() {
		if log.rooms, h.late.inLogs = log.rooms-1, h.late.inLogs-1; log.rooms == 0 {
			log.stopState()
			log.stopOpen()
			delete(h.late.logs, id)
		}
	}
}

// endLateness has the room polled again.
func (w *watched) endLateness() {
	if w.late() {
		w.stopHints()
	}
	w.stopHints, w.misses = nil, 0
}

// followHints reads the heads that the ledger has hinted at, until ctx ends.
func (h *heads) followHints(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-h.late.wake:
		}
		h.read(ctx, h.takeHinted()) // recheck repeats a read that fails.
		time.Sleep(poll.Period)
	}
}

func (h *heads) takeHinted() reading {
	h.mu.Lock()
	defer h.mu.Unlock()
	var rooms []commitlog.Followed
	for _, w := range h.late.hinted {
		if w.hinted = false; w.late() {
			rooms = append(rooms, w.place)
		}
	}
	h.late.hinted = nil
	return h.begin(rooms)
}

// endHints ends every room's hints.
func (h *heads) endHints() {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, w := range h.rooms {
		w.endLateness()
	}
}

// stillLate reports whether a room is late, and this edge would know by now if it had gone on: some read has just reached the ledger.
func (h *heads) stillLate(id room.ID, within time.Duration) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	w := h.rooms[id]
	return w != nil && w.late() && clock.Elapsed(h.reached, time.Now()) < within
}

func nudge(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
