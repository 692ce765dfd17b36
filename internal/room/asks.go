package room

import (
	"time"

	"kiteline.dev/kiteline/internal/sys/clock"
)

// AnswerLife is how long an answer is remembered under its idempotency key if its room has ended, or
// was refused. A client that tries again should do so within this time.
const AnswerLife = time.Minute

const (
	// asksPerAddress is half the queue: honest viewers may share an address, behind a NAT.
	asksPerAddress = MaxAsking / 2
	// askLife is how long an unanswered ask keeps its place against a newcomer to a full
	// queue. Without it, viewers who have closed the tab would hold the queue for good.
	askLife = 2 * time.Minute
)

// An Origin is who made an ask, and when. Clients are never shown it.
type Origin struct {
	// Viewer is a hash of the identity that the application gave the viewer if
	// Identified, and otherwise of the viewer's network address.
	Viewer     uint64     `json:"viewer"`
	Identified bool       `json:"identified,omitempty"`
	At         clock.Time `json:"at"`
}

// Displaced returns the asker who must leave the queue before an ask from origin
// joins it, or Nobody. No one viewer or address can keep the others out:
//
//   - An identified viewer has one place and an address has asksPerAddress. A further
//     ask replaces one of their own.
//   - In a full queue, an ask older than askLife gives way to anyone. Otherwise the address
//     with the most asks gives way to an identified viewer, or to an address with fewer.
func (s *Seats) Displaced(origin Origin) Speaker {
	byViewer := map[uint64][]Speaker{}
	var most []Speaker
	for _, a := range s.Asking {
		asks := append(byViewer[a.Origin.Viewer], a.Speaker)
		if byViewer[a.Origin.Viewer] = asks; !a.Origin.Identified && len(asks) >= len(most) {
			most = asks
		}
	}
	switch own := byViewer[origin.Viewer]; {
	case origin.Identified && len(own) > 0, len(own) >= asksPerAddress:
		return middle(own)
	case len(s.Asking) < MaxAsking:
		return Nobody
	case origin.At.Sub(s.Asking[0].Origin.At) > askLife:
		return s.Asking[0].Speaker
	case origin.Identified && len(most) > 0, len(most) > len(own)+1:
		return middle(most)
	}
	return Nobody
}

// middle picks which of an address's asks gives way. If a flood shares the address with honest
// viewers, those who came before it keep their places, and one who comes during it is shown for a while.
func middle(asks []Speaker) Speaker { return asks[len(asks)/2] }
