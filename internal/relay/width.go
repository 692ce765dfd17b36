package relay

import (
	"cmp"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/room"
)

const (
	// A link shows a sign of congestion when packets both wait and go missing, since
	// random loss makes no queue and jitter loses nothing, or when they wait for
	// very long. A good link loses one packet in twenty.
	fullQueue = 150 * time.Millisecond
	deepQueue = 450 * time.Millisecond
	lostShare = 8 // one packet in this many
	// A stall at either end looks the same for a moment, so it takes this many signs
	// in a row. While we are in doubt, reports go at watchEvery.
	signsNeeded = 6
	watchEvery  = 250 * time.Millisecond

	// After a calm of firstCalm we try more pictures. Each relapse doubles that.
	firstCalm = 2 * time.Second
	maxCalm   = 32 * time.Second
	// tryTime is how long a try must last to have succeeded.
	tryTime = time.Second

	// showBias keeps a picture on until another speaker has talked this much later,
	// as each change costs a keyframe.
	showBias = 2 * time.Second
)

// A width is how many pictures a listener's downlink can carry, and which.
// Sound is never held back.
type width struct {
	videos    int
	tried     int   // how many of them are on trial
	hidden    uint8 // a bit for each slot
	signs     int
	congested bool

	sent, resent int // packets since the last review without a sign
	reviewed     clock.Time
	changed      clock.Time
	calm         time.Duration
}

func (w *width) hides(slot int) bool { return w.hidden&(1<<slot) != 0 }

// reportEvery spaces our sender reports, whose echoes prompt the reviews.
func (w *width) reportEvery() time.Duration {
	if w.signs > 0 || w.videos < room.Slots {
		return watchEvery
	}
	return senderReportEvery
}

// review halves the pictures on congestion. After a calm it tries one more, then
// twice as many more each time, so that a mistake is soon undone. The listener
// could be shown offered of them.
func (w *width) review(now clock.Time, queue time.Duration, offered int) {
	if queue > deepQueue || queue > fullQueue && w.resent*lostShare > w.sent*copies {
		w.signs++
	} else {
		w.signs, w.sent, w.resent = 0, 0, 0
	}
	w.reviewed, w.congested = now, w.signs >= signsNeeded || w.signs > 0 && w.tried > 0

	shown, since := min(w.videos, offered), now.Sub(w.changed)
	switch {
	case w.congested && w.tried > 0:
		w.set(now, w.videos-w.tried, 0)
		w.calm = min(maxCalm, 2*w.calm)
	case w.congested:
		w.set(now, shown/2, 0)
		w.calm = firstCalm
	case w.signs > 0 || since < tryTime || since < w.calm && w.tried == 0:
	case shown < offered:
		more := min(offered-shown, max(1, 2*w.tried))
		w.set(now, shown+more, more)
	default:
		w.set(now, room.Slots, 0)
	}
}

func (w *width) set(now clock.Time, videos, tried int) {
	w.videos, w.tried, w.changed = videos, tried, now
	w.signs, w.sent, w.resent = 0, 0, 0
}

// reviewWidth fits the pictures to the link, keeping those who talked last.
func (c *conn) reviewWidth(now clock.Time) {
	w := &c.downlink.width
	if now.Sub(w.reviewed) < watchEvery/2 {
		return
	}
	var talked [room.Slots]clock.Time
	offered := make([]int, 0, room.Slots)
	for slot := range room.Slots {
		if source := &c.stage.seats[room.SeatInSlot(c.seat, slot)]; source.video != nil {
			offered, talked[slot] = append(offered, slot), source.audioAt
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
	for _, slot := range offered[min(w.videos, len(offered)):] {
		w.hidden |= 1 << slot
	}
}
