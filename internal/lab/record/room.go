package record

import (
	"sync"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

// A Room is the record of one attempt to open a room and, if it was admitted, of its speakers and its feed.
type Room struct {
	Name    string // the lab's name for the room, which is the same in every run
	Group   string
	ID      room.ID // empty unless the room was admitted
	Opening Request
	Host    room.User // as the opening named them
	// Rehearsal says that it opened without a feed.
	Rehearsal bool
	// NoQuarantine says that it was opened with "quarantine": false.
	NoQuarantine bool
	// Hosts names the control node at each host and port, which is all that a speaker knows of it.
	Hosts map[string]string

	Placement
	Changes  []Change
	Speakers []*Speaker
	Feed     []Part // as the probe read it, in order

	mu            sync.Mutex
	relaysVersion uint64
	sitesVersion  uint64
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
	Banned     Outcome = "banned"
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

// A Placement says which nodes carried a room, and when.
type Placement struct {
	Relays, Standbys, Mixers []Visit
	// Leaves has the room's primaries and standbys at each far site.
	Leaves map[string]Leaf
}

// A Leaf says which relays carried a room at one far site, and when.
type Leaf struct{ Relays, Standbys []Visit }

// AnyPrimary reports whether a test holds for the room's primaries in some region.
func (p *Placement) AnyPrimary(test func([]Visit) bool) bool {
	for _, leaf := range p.Leaves {
		if test(leaf.Relays) {
			return true
		}
	}
	return test(p.Relays)
}

// AnyRelay is like AnyPrimary, and also tries the standbys.
func (p *Placement) AnyRelay(test func([]Visit) bool) bool {
	for _, leaf := range p.Leaves {
		if test(leaf.Standbys) {
			return true
		}
	}
	return test(p.Standbys) || p.AnyPrimary(test)
}

// Changed records a change whose request is over.
func (r *Room) Changed(c Change) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.Changes = append(r.Changes, c)
}

// Placed records where the operator's API says that the room is. Speakers add what they are told of the relays,
// which is fresher, so this only needs to be called for the mixer's sake.
func (r *Room) Placed(at Time, p api.Room) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.Mixers = visit(r.Mixers, at, p.Mixer)
	if r.relaysVersion == 0 {
		r.Relays, r.Standbys = visit(r.Relays, at, p.Relay), visit(r.Standbys, at, p.Standby)
	}
}

func (r *Room) told(at Time, relays *api.Relays) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if relays.Version > r.relaysVersion {
		r.relaysVersion = relays.Version
		r.Relays, r.Standbys = visit(r.Relays, at, relays.Primary.Node), visit(r.Standbys, at, relays.Standby.Node)
	}
}

func (r *Room) toldSites(at Time, sites *api.Sites) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if sites.Version <= r.sitesVersion {
		return
	}
	if r.sitesVersion = sites.Version; r.Leaves == nil {
		r.Leaves = map[string]Leaf{}
	}
	for _, site := range sites.List {
		leaf := r.Leaves[site.Name]
		r.Leaves[site.Name] = Leaf{visit(leaf.Relays, at, site.Primary.Node), visit(leaf.Standbys, at, site.Standby.Node)}
	}
}
