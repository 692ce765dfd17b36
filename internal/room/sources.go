package room

import (
	"slices"

	"kiteline.dev/kiteline/internal/sys/clock"
)

// MaxSources bounds a room's list of sources. Beyond it the feed does without some that have been dismissed.
const MaxSources = 16

// A Source is one run of a relay that has been appointed to a room. Speakers may have sent to it
// from From until [MoveTime] after To. Its packets form a log, in their order of arrival.
type Source struct {
	// ID is never 0, and is higher than those of the room's earlier sources.
	ID   uint64     `json:"id"`
	Node string     `json:"node"`
	Run  uint64     `json:"run"`
	From clock.Time `json:"from,omitempty"`
	To   clock.Time `json:"to,omitempty"` // 0 until it is dismissed
	// Led says that it is the room's primary, or has been.
	Led bool `json:"led,omitempty"`
	// Site is that of its [Leaf], if it is in one.
	Site string `json:"site,omitempty"`
}

// Holds reports whether the source has this assignment.
func (s Source) Holds(p Assignment) bool { return p.HeldBy(s.Node, s.Run) }

// Passed reports whether speakers had left the source by a time.
func (s Source) Passed(t clock.Time) bool { return s.To != 0 && t > s.To.Add(MoveTime) }

// SourceOf returns the ID of the source that is this run of a relay, or 0 if none is listed.
func (p *Placement) SourceOf(node string, run uint64) uint64 {
	for _, s := range p.Sources {
		if s.Node == node && s.Run == run {
			return s.ID
		}
	}
	return 0
}

// LastDismissal returns when the latest of the listed sources that have been dismissed was, or 0.
func (p *Placement) LastDismissal() (at clock.Time) {
	for _, s := range p.Sources {
		at = max(at, s.To)
	}
	return at
}

// ListSources brings the sources into line with the assignments. Whoever changes a relay's assignment must call it.
// A relay that is appointed again while it is listed stays the same source.
func (p *Placement) ListSources(now clock.Time) {
	assignments := p.Relays()
	sources := slices.Clone(p.Sources) // Copies of a placement share the list.
	for i, assignment := range assignments {
		if !assignment.Vacant() && p.SourceOf(assignment.Node, assignment.Run) == 0 {
			id := assignment.Epoch*MaxSources + uint64(i)
			site := p.SiteOfRelay(assignment.Node)
			sources = append(sources, Source{ID: id, Node: assignment.Node, Run: assignment.Run, From: now, Site: site})
		}
	}
	for i := range sources {
		s := &sources[i]
		if slices.ContainsFunc(assignments, s.Holds) {
			s.To, s.Led = 0, s.Led || s.Holds(p.Relay)
		} else if s.To == 0 {
			s.To = now
		}
	}
	for len(sources) > MaxSources {
		i := slices.IndexFunc(sources, func(s Source) bool { return s.To != 0 && !s.Led })
		if i < 0 {
			i = slices.IndexFunc(sources, func(s Source) bool { return s.To != 0 })
		}
		sources = slices.Delete(sources, i, i+1)
	}
	p.Sources = sources
}
