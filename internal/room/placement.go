package room

import (
	"time"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// MoveTime is how long speakers are given to follow a change of their room's relays. Control makes
// no further move that can wait in that time, and a relay goes on forwarding a room that it has lost.
const MoveTime = 2 * time.Second

// LongestStall is how long after MoveTime a relay that has lost a room still logs what its connections bring.
const LongestStall = 30 * time.Second

// An Assignment is one node's appointment to carry a room. The zero Assignment is vacant.
type Assignment struct {
	Node string `json:"node"`
	// Run is the node's incarnation. A node that restarts has lost its assignments.
	Run uint64 `json:"run"`
	// Epoch is the Placement's version when the assignment was filled, so a node that
	// is appointed again holds a different assignment. The mixer's is the room's epoch.
	Epoch uint64 `json:"epoch"`
}

// Vacant reports whether no node holds the assignment.
func (p Assignment) Vacant() bool { return p.Node == "" }

// HeldBy reports whether the assignment belongs to this incarnation of a node.
func (p Assignment) HeldBy(node string, run uint64) bool { return p.Node == node && p.Run == run }

// An Engine names the way in which a room is mixed. A room keeps it for life.
type Engine string

// The engines. Every mixer has the first.
const (
	Synthetic Engine = "synthetic" // checkable media that stands in for people
	Real      Engine = "real"      // decodes and encodes cameras and microphones
)

// A Placement says which nodes carry a room. It changes apart from the Seats, so
// that moving a standby never makes a mixer's commit fail.
type Placement struct {
	Version uint64       `json:"version"`
	Profile feed.Profile `json:"profile"`
	Engine  Engine       `json:"engine,omitempty"`
	// Ladder is that of a real room, unless it is from before format 6.
	Ladder  feed.Ladder `json:"ladder,omitempty"`
	Relay   Assignment  `json:"relay,omitzero"`
	Standby Assignment  `json:"standby,omitzero"`
	Mixer   Assignment  `json:"mixer,omitzero"`
	// Leaves are its parts in other regions. Copies of a placement share the list.
	Leaves []Leaf `json:"leaves,omitempty"`
	// Lost are former leaves whose relays have not heard of that, and so may still be forwarding the room.
	Lost []Leaf `json:"lost,omitempty"`
	// SoleCodecs has the speakers who can decode only one video codec.
	// It is kept only in a cell with far relays, where no relay sees every offer.
	SoleCodecs map[Speaker]string `json:"sole_codecs,omitempty"`
	// Sources are the relays that may have media which the feed has not passed yet, oldest first.
	Sources []Source `json:"sources,omitempty"`
	// Since is when this version was made. A room is left to settle between moves.
	Since clock.Time `json:"since,omitempty"`
	// The speakers connect to the relay that was named last in turns of this length, one speaker to a
	// turn. ConnectBy is when the last turn ends.
	Turn      time.Duration `json:"turn,omitempty"`
	ConnectBy clock.Time    `json:"connect_by,omitempty"`
	// Successor is the epoch of a standby that was named in order to become the primary.
	Successor uint64  `json:"successor,omitempty"`
	Booking   Booking `json:"booking,omitzero"`
	// ColdStart names the ledger's last cold start that Version allows for. See [Placement.SkipLostVersions].
	ColdStart int64 `json:"cold_start,omitempty"`
}

// lostVersions is more than a room gets in the second or two by which a verified ledger can have gone back.
const lostVersions = 64

// SkipLostVersions moves Version past any that a cold start of the ledger may have lost, unless it has done so for that cold start.
// Whoever gives a room a new node must call it first. Epochs and the IDs of sources come from Version, and a relay that had a lost
// source would take the offsets of a new source with the same ID to say that its own packets are saved.
func (p *Placement) SkipLostVersions(coldStart int64) {
	if p.ColdStart != coldStart {
		p.Version, p.ColdStart = p.Version+lostVersions, coldStart
	}
}

// FirstHead returns the head of the room's feed before its first part.
func (p *Placement) FirstHead() *feed.Head {
	return &feed.Head{Profile: p.Profile, Policy: p.Booking.Policy, Rehearsal: p.Booking.Rehearsal}
}

// HandingOver reports whether the standby is to become the primary once the speakers have connected to it.
func (p *Placement) HandingOver() bool { return p.Successor != 0 && p.Successor == p.Standby.Epoch }

// A Booking is the terms on which a room was admitted. It never changes.
type Booking struct {
	At clock.Time `json:"at"`
	// Speakers is how many were expected.
	Speakers int `json:"speakers"`
	// Relay and Mixer are the nodes that were wished for, if any.
	Relay string `json:"relay,omitempty"`
	Mixer string `json:"mixer,omitempty"`
	// Site is where the room's primary relay should be, if it matters.
	Site string `json:"site,omitempty"`
	// WholeTracks asks that each speaker's track hold all that they send on air, and not only what the mix leaves out.
	WholeTracks bool `json:"whole_tracks,omitempty"`
	// Rehearsal says that the room opened without a feed. Its [Staging] says whether it has one by now.
	Rehearsal bool `json:"rehearsal,omitempty"`
	// Simulcast says that the speakers are expected to send simulcast, so the mixer decodes mostly small layers.
	Simulcast bool `json:"simulcast,omitempty"`
	feed.Policy
}
