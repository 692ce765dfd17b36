package relay

import (
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/relay/onair"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// A relay that was paused or cut off hears of an unmute late, and a stalled link may still hold what was said in between.
// The ledger dates the unmute by a control node's clock. See journal/bugs/a-relay-missed-a-return.md.

// clockMargin allows for clocks that have slewed since they were compared.
const clockMargin = 300 * time.Millisecond

// measureClockError finds by how much our clock may be ahead of any control node's.
func (r *relay) measureClockError() {
	var worst time.Duration
	for _, control := range r.node.Mirror.Nodes(ledger.Control) {
		ahead, known := r.node.Clock.AheadOf(control.Addr)
		if !known || r.node.Clock.WasSetBack() {
			worst = 0
			break
		}
		worst = max(worst, max(0, ahead)+clockMargin)
	}
	r.clockError.Store(int64(worst))
}

// noteContact tells the loops whether news from the ledger may be overdue. That holds until onair.NewsTime after a cut has healed.
func (r *relay) noteContact() {
	now := r.node.Clock.Now()
	if !r.node.Clock.ReadWithin(2 * time.Second) {
		r.cutOffAt = now
	}
	if outOfTouch := now.Sub(r.cutOffAt).Abs() < onair.NewsTime; outOfTouch != r.outOfTouch {
		r.outOfTouch = outOfTouch
		for _, l := range r.loops {
			l.post(func(clock.Time) { l.core.outOfTouch = outOfTouch })
		}
	}
}

// noteFormat tells the loops of each room again when the cell's upgrade finishes, since the rooms may then keep a quarantine.
func (r *relay) noteFormat() {
	if format := r.node.Ledger.Superblock().Format; format != r.format {
		r.format = format
		for _, id := range r.roomsThat(func(*heldRoom) bool { return true }) {
			r.update(id)
		}
	}
}

// happenedBy returns a time by which a change had been decided, given the ledger's date for it, or 0, and that we hear of it now.
func (s *roomState) happenedBy(now, dated clock.Time) clock.Time {
	if dated == 0 || s.spec.clockError == 0 {
		return now
	}
	return min(now, dated.Add(s.spec.clockError-s.core.lead))
}

// videoBeganBy is happenedBy for the last of the changes that have let a seat's video on air. counted says that an unmute
// of the video is among them, and lifted that we have been withholding it.
func (s *roomState) videoBeganBy(now clock.Time, i int, counted, lifted bool) clock.Time {
	if lifted && !counted {
		return now
	}
	who, dated := s.spec.seats[i].Speaker, max(s.spec.onAirAt[i], s.spec.videoOnAt[i])
	if dated == 0 {
		return now
	}
	for _, pause := range s.spec.pauses {
		if pause.Speaker == who {
			dated = max(dated, pause.To)
		}
	}
	return s.happenedBy(now, max(dated, s.spec.forgottenPauses.Until(who)))
}
