package room

import (
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/sys/clock"
)

// MaxLeaves bounds the far sites of one room.
const MaxLeaves = 3

// A Leaf is a room's pair of relays at one site that is far from its cell. The speakers there use
// it as the others use the room's own pair, and the fields that it shares with [Placement] mean the same.
type Leaf struct {
	Site      string        `json:"site"`
	Relay     Assignment    `json:"relay"`
	Standby   Assignment    `json:"standby,omitzero"`
	Since     clock.Time    `json:"since,omitempty"`
	Turn      time.Duration `json:"turn,omitempty"`
	ConnectBy clock.Time    `json:"connect_by,omitempty"`
	Successor uint64        `json:"successor,omitempty"`
	// Speakers are all who have made an offer there, and so may be sending to it. Some may have lost their seats since.
	Speakers []Speaker `json:"speakers,omitempty"`
	// Moved are those of them whom a relay elsewhere has answered while the site was down. The leaf is not kept for their sake.
	Moved []Speaker `json:"moved,omitempty"`
	// Elsewhere are those of them whose latest answer was from outside the leaf, whether or not the site was down.
	Elsewhere []Speaker `json:"elsewhere,omitempty"`
}

// Staying returns the speakers who are not known to have connected outside the leaf since they last did at it.
func (l *Leaf) Staying() []Speaker {
	return withoutAny(l.Speakers, func(who Speaker) bool { return slices.Contains(l.Moved, who) || slices.Contains(l.Elsewhere, who) })
}

// MayForward reports whether a leaf that is cut off may be forwarding to or from a speaker. One who has connected
// elsewhere may have left another client there, which counts for as long as somebody who has stayed has a seat.
func (l *Leaf) MayForward(who Speaker, seats *Seats) bool {
	return slices.Contains(l.Speakers, who) && slices.ContainsFunc(l.Staying(), func(s Speaker) bool { return s == who || seats.Find(s) >= 0 })
}

// Serves reports whether a speaker has connected at the leaf's site, and is not known to have moved.
func (l *Leaf) Serves(who Speaker) bool {
	return slices.Contains(l.Speakers, who) && !slices.Contains(l.Moved, who)
}

// SiteOf returns a far site that serves a speaker, or "".
func (p *Placement) SiteOf(who Speaker) string {
	for _, leaf := range p.Leaves {
		if leaf.Serves(who) {
			return leaf.Site
		}
	}
	return ""
}

// LeafAt returns the index of the leaf at a site, or -1.
func (p *Placement) LeafAt(site string) int {
	return slices.IndexFunc(p.Leaves, func(leaf Leaf) bool { return leaf.Site == site })
}

// At returns the placement as a site has it: with that site's pair of relays, and at a far site with no mixer.
func (p *Placement) At(site string) Placement {
	at := *p
	if site == "" {
		return at
	}
	var l Leaf
	if i := p.LeafAt(site); i >= 0 {
		l = p.Leaves[i]
	}
	at.Relay, at.Standby, at.Mixer, at.Leaves = l.Relay, l.Standby, Assignment{}, nil
	at.Since, at.Turn, at.ConnectBy, at.Successor = l.Since, l.Turn, l.ConnectBy, l.Successor
	return at
}

// SetAt is the inverse of At, for a far site that has a leaf. Without a primary, the leaf is removed.
func (p *Placement) SetAt(site string, at *Placement) {
	i := p.LeafAt(site)
	if p.Leaves = slices.Clone(p.Leaves); at.Relay.Vacant() {
		p.Leaves = slices.Delete(p.Leaves, i, i+1)
		return
	}
	l := &p.Leaves[i]
	l.Relay, l.Standby, l.Since, l.Turn, l.ConnectBy, l.Successor = at.Relay, at.Standby, at.Since, at.Turn, at.ConnectBy, at.Successor
}

// Relays returns the primary and the standby, and then those of each leaf. Any may be vacant.
func (p *Placement) Relays() []Assignment {
	assignments := []Assignment{p.Relay, p.Standby}
	for _, leaf := range p.Leaves {
		assignments = append(assignments, leaf.Relay, leaf.Standby)
	}
	return assignments
}

// SiteOfRelay returns the far site at which a relay serves the room, or "".
func (p *Placement) SiteOfRelay(node string) string {
	for _, leaf := range p.Leaves {
		if leaf.Relay.Node == node || leaf.Standby.Node == node {
			return leaf.Site
		}
	}
	return ""
}
