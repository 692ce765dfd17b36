package record

import (
	"sync"

	"kiteline.dev/kiteline/internal/room"
)

// A Room is the record of one attempt to open a room and, if it was admitted, of its speakers and its feed.
type Room struct {
	Name    string // the lab's name for the room, which is the same in every run
	Group   string
	ID      room.ID // empty unless the room was admitted
	Opening Request

	Placements []Placement
	Changes    []Change
	Speakers   []*Speaker
	Feed       []Part // as the probe read it, in order

	mu     sync.Mutex
	placed uint64 // the version of the last placement
}

// A Request is a call to the API, with all its retries under one idempotency key.
type Request struct {
	Asked    Time     // when the client began the first attempt
	Answered Time     // when it had the answer, or gave up
	Via      []string // the control nodes that it tried
	Outcome  Outcome
	Reason   string // the words of a refusal, or the error that left the outcome unknown
}

// Span returns the time in which the request was in flight.
func (r Request) Span() Span { return Span{r.Asked, r.Answered} }

// An Outcome is what a client learned from a request.
type Outcome string

// The outcomes. Any answer that is none of the others is Unknown.
const (
	Unknown    Outcome = ""            // the request may have taken effect, or may yet
	Done       Outcome = "done"        // it took effect
	NoCapacity Outcome = "no capacity" // a clear refusal: status 503, a reason, and when to try again

	// The refusals that follow from the state of the seats.
	Ended      Outcome = "ended"
	Full       Outcome = "full"
	NotInvited Outcome = "not invited"
	Seated     Outcome = "seated"
	NotSeated  Outcome = "not seated"
	Forbidden  Outcome = "forbidden" // only the host may do that, or it may not be done to the host
)

// A Change is a request to change a room's seats. All must be recorded, the invitations and the room's end too.
type Change struct {
	Request
	room.Change
	Event room.Event // the answer, if the outcome is Done
}

// A Placement says which nodes carried a room from some time on.
type Placement struct {
	At                    Time
	Relay, Standby, Mixer string
}

// Changed records a change whose request is over.
func (r *Room) Changed(c Change) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.Changes = append(r.Changes, c)
}

// Placed records where the room is, as any client or the operator learned. It ignores a version older than the
// newest so far, so all the speakers of a room may report what they are told.
func (r *Room) Placed(at Time, p room.Placement) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.Placements) == 0 || p.Version > r.placed {
		r.placed = p.Version
		r.Placements = append(r.Placements, Placement{at, p.Relay.Node, p.Standby.Node, p.Mixer.Node})
	}
}
