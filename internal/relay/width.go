package relay

import (
	"cmp"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/room"
)

const (
	// tryingReportEvery is how often we ask for the round trip while trying one more
	// picture, since a failed try hurts until we know.
	tryingReportEvery = 250 * time.Millisecond

	// A link is congested when packets both wait and go missing, since random loss
	// makes no queue and jitter loses nothing, or when they wait for very long.
	// A good link loses one packet in twenty.
	fullQueue = 150 * time.Millisecond
	deepQueue = 450 * time.Millisecond
	lostShare = 8 // one packet in this many

	// After a calm of firstCalm we try one more picture. Each relapse doubles that.
	firstCalm = 3 * time.Second
	maxCalm   = 24 * time.Second

	// showBias keeps a picture on until another speaker has talked this much later,
	// as each change costs a keyframe.
	showBias = 2 * time.Second
)

// A width is how many pictures a listener's downlink can carry, and which.
// Sound is never held back.
type width struct {
	pictures  int
	hidden    uint8 // a bit for each slot
	suspect   bool  // the last review saw a queue
	congested bool  // and believed it
	trying    bool  // the last change was one more picture, so one sign is enough

	sent, lost int // packets since the last review
	reviewed   clock.Time
	changed    clock.Time
	calm       time.Duration
}

func (w *width) hides(slot int) bool { return w.hidden&(1<<slot) != 0 }

// reportEvery spaces our sender reports, whose echoes prompt the reviews.
func (w *width) reportEvery() time.Duration {
	if w.trying {
		return tryingReportEvery
	}
	return senderReportEvery
}

// review halves the pictures on congestion, and tries one more after a calm. The
// listener could be shown offered of them.
func (w *width) review(now clock.Time, queue time.Duration, offered int) {
	suspect := queue > deepQueue || queue > fullQueue && w.lost*lostShare > w.sent
	w.congested, w.suspect = suspect && (w.suspect || w.trying), suspect
	w.sent, w.lost, w.reviewed = 0, 0, now

	shown, since := min(w.pictures, offered), now.Sub(w.changed)
	switch {
	case w.congested && w.trying:
		w.set(now, max(0, shown-1), false)
		w.calm = min(maxCalm, 2*w.calm)
	case w.congested:
		w.set(now, shown/2, false)
		w.calm = firstCalm
	case suspect || since < firstCalm || since < w.calm && !w.trying:
	case shown < offered:
		w.set(now, shown+1, true)
	default:
		w.set(now, room.Slots, false)
	}
}

func (w *width) set(now clock.Time, pictures int, trying bool) {
	w.pictures, w.trying, w.changed, w.suspect = pictures, trying, now, false
}

// reviewWidth fits the pictures to the link, keeping those who talked last.
func (c *conn) reviewWidth(now clock.Time) {
	w := &c.downlink.width
	if now.Sub(w.reviewed) < w.reportEvery()*4/5 {
		return
	}
	var talked [room.Slots]clock.Time
	offered := make([]int, 0, room.Slots)
	for slot := range room.Slots {
		if source := &c.stage.seats[room.SeatInSlot(c.seat, slot)]; source.picture != nil {
			offered, talked[slot] = append(offered, slot), source.soundAt
		}
		if !w.hides(slot) {
			talked[slot] = talked[slot].Add(showBias)
		}
	}
	w.review(now, c.path.latest-c.path.least, len(offered))
	if w.congested {
		c.core().counts[countNarrowed]++
	}
	slices.SortStableFunc(offered, func(a, b int) int { return cmp.Compare(talked[b], talked[a]) })
	w.hidden = 0
	for _, slot := range offered[min(w.pictures, len(offered)):] {
		w.hidden |= 1 << slot
	}
}
