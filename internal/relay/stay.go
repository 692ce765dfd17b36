package relay

import (
	"time"

	"kiteline.dev/kiteline/internal/clock"
)

// Four requests are three spacings apart, less the savings that the first may use and the
// head start of one move. That is 3.15 s, and the rest is for jitter.
const (
	// savings is what a stay may hold beyond the price of a request, to repeat a lost one.
	savings = 950 * time.Millisecond
	// headStart is given after longAbsence, so that it comes only once among any four requests.
	headStart   = 550 * time.Millisecond
	longAbsence = 3500 * time.Millisecond
)

// A stay is the unbroken time for which a speaker has been sending on one connection.
//
// A speaker may get three keyframe requests in 3 s, from all relays together, and one
// relay cannot count on hearing from another. But a speaker sends to one at a time. So each
// pays for its requests with the time of a stay, which no other can have spent. That holds
// whoever is the primary, or thinks so, and whatever a relay has forgotten.
type stay struct {
	seen   clock.Time // the last sign of the speaker, or when the connection was made
	lapses clock.Time // unless there is another by then
	spent  clock.Time // the time up to here has paid for requests
}

// see notes a sign that the speaker sends here.
func (s *stay) see(now clock.Time, live bool) {
	if now.Sub(s.seen) > longAbsence {
		s.spent = now.Add(-headStart)
	} else if now > s.lapses {
		s.spent = now
	}
	s.seen, s.lapses = now, now
	s.expect(now, live)
}

// expect sets how long the next sign may take, now that the speaker is on air or off it.
// A muted one sends only reports, but no relay that knows of the mute asks them.
func (s *stay) expect(now clock.Time, live bool) {
	if now > s.lapses {
		return
	}
	if s.lapses = s.seen.Add(standbyLife); live {
		s.lapses = min(s.lapses, now.Add(videoPause))
	}
}

func (s *stay) affords() bool { return s.seen.Sub(s.spent) >= requestSpacing }

// pay allows for a queue, in which the next request could catch up with this one.
func (s *stay) pay(now clock.Time, queue time.Duration) {
	s.spent = max(s.spent, now.Add(-requestSpacing-savings)).Add(requestSpacing + queue)
}
