package relay

import (
	"cmp"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/room"
)

const (
	// reviewEvery is a little under the interval of the reports that prompt a review.
	reviewEvery = 800 * time.Millisecond

	// A link is congested when packets both wait and go missing, since random loss
	// makes no queue and jitter loses nothing, or when they wait for very long.
	// A listener who asks twice for 5% of the packets is far below askedShare.
	fullQueue  = 100 * time.Millisecond
	deepQueue  = 400 * time.Millisecond
	askedShare = 4 // one request for this many packets

	// After a calm of firstCalm we try one more picture. Each relapse doubles that.
	firstCalm = 2 * time.Second
	maxCalm   = 32 * time.Second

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

	sent, asked int // packets since the last review
	reviewed    clock.Time
	changed     clock.Time
	calm        time.Duration
}

func (w *width) hides(slot int) bool { return w.hidden&(1<<slot) != 0 }

// review halves the pictures on congestion and adds one after a calm. The
// listener could be shown offered of them.
func (w *width) review(now clock.Time, queue time.Duration, offered int) {
	suspect := queue > deepQueue || queue > fullQueue && w.asked*askedShare > w.sent
	// One sign is enough of a link that is known to be narrow.
	w.congested, w.suspect = suspect && (w.suspect || w.pictures < room.Slots), suspect
	w.sent, w.asked, w.reviewed = 0, 0, now

	switch {
	case w.congested:
		w.pictures, w.changed = min(w.pictures, offered)/2, now
		w.calm = min(maxCalm, max(firstCalm, 2*w.calm))
	case suspect || now.Sub(w.changed) < w.calm:
	case w.pictures < offered:
		w.pictures, w.changed = w.pictures+1, now
	default:
		w.pictures, w.calm = room.Slots, 0
	}
}

// reviewWidth fits the pictures to the link, keeping those who talked last.
func (c *conn) reviewWidth(now clock.Time) {
	w := &c.downlink.width
	if now.Sub(w.reviewed) < reviewEvery {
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
	w.review(now, c.path.queue(), len(offered))
	if w.congested {
		c.core().counts[countNarrowed]++
	}
	slices.SortStableFunc(offered, func(a, b int) int { return cmp.Compare(talked[b], talked[a]) })
	w.hidden = 0
	for _, slot := range offered[min(w.pictures, len(offered)):] {
		w.hidden |= 1 << slot
	}
}
