package relay

import (
	"slices"

	"kiteline.dev/kiteline/internal/relay/packetlog"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// A room has a pair of relays in each region in which it has speakers. The relay of a pair that has listeners subscribes to the relays of
// the other regions, so a stream crosses to each region once. The mixer reads the far streams from the copies at the room's primary, which
// passes the mixer's progress on to the far relays. No relay forwards to another region what it got from one.

// A farSource is one of the room's relays in another region than ours.
type farSource struct {
	id   uint64
	addr string
	from clock.Time // on the room clock, when it was appointed
}

// A farLink is our subscription at a farSource, and the times for which that subscription has brought all of the source's packets.
type farLink struct {
	farSource
	coverage
	link link // nil while nobody here needs it
}

// farSourcesOf returns the relays that a placement has outside a site.
func (r *relay) farSourcesOf(p *room.Placement, site string) (far []farSource) {
	for _, source := range p.Sources {
		if source.Site == site || source.To != 0 {
			continue
		}
		if peer, ok := r.node.Mirror.Node(source.Node); ok {
			far = append(far, farSource{source.ID, peer.Addr, source.From})
		}
	}
	return far
}

// inLeaf reports whether we are far from the room's mixer, which then needs none of our copies of other regions' streams.
func (s *roomState) inLeaf() bool { return s.spec.site != "" }

// logs reports whether we keep another relay's packets until they are saved.
func (s *roomState) logs(source uint64) bool { return !s.inLeaf() || s.farLink(source) == nil }

// farLink returns our link to a source, or nil if the source is in our region.
func (s *roomState) farLink(source uint64) *farLink {
	for _, f := range s.far {
		if f.id == source {
			return f
		}
	}
	return nil
}

// reassignFar brings the far links into line with the assignment.
func (s *roomState) reassignFar(now clock.Time) {
	s.far = slices.DeleteFunc(s.far, func(f *farLink) bool {
		dismissed := !slices.Contains(s.spec.far, f.farSource)
		if dismissed {
			unlink(&f.link)
		}
		return dismissed
	})
	for _, source := range s.spec.far {
		if s.farLink(source.id) == nil {
			f, appointed := &farLink{farSource: source}, min(now, source.from.Add(-s.core.lead))
			f.copied.add(0, appointed)
			f.covered.add(0, appointed)
			s.far = append(s.far, f)
		}
	}
	if now.Sub(s.linkNeeded) <= peerLinger {
		s.followFar(now, now)
	}
}

// followFar opens the far links that are not open, from a time. Copies are of use to a mixer only if they reach back to what is saved.
func (s *roomState) followFar(now, since clock.Time) {
	for _, f := range s.far {
		if f.link != nil {
			continue
		}
		if f.linkedTo = since; !s.inLeaf() {
			unsaved := max(s.log.Offsets().Of(f.id), f.from).Add(-s.core.lead)
			f.linkedTo = max(min(since, unsaved), now.Add(regroupTime-packetlog.Window))
		}
		f.link = s.core.driver.follow(f.addr, s.spec.room, trunk.Far, f.linkedTo.Add(s.core.lead))
		s.forwardWants(now)
	}
}

func (s *roomState) unlinkFar() {
	for _, f := range s.far {
		unlink(&f.link)
	}
}

// coverFar brings the far links' coverage up to date. A relay that has restarted answers at the same address, but not for the same source.
func (s *roomState) coverFar() {
	for _, f := range s.far {
		if f.link != nil && f.link.UpTo() != 0 && f.link.Source() == f.id {
			f.follow(f.link.UpTo().Add(-s.core.lead))
		}
	}
}

// forwardProgress tells the leaves what the mixer has told us is saved.
func (s *roomState) forwardProgress() {
	for _, f := range s.far {
		if f.link != nil && !s.inLeaf() {
			f.link.Progress(never, s.log.Safe().Add(s.core.lead), slices.Clone(s.log.Offsets()))
		}
	}
}

// takeProgress is the other end of forwardProgress.
func (s *subscription) takeProgress(r trunk.Request) {
	s.room.log.CommitAsTold(r.Safe, r.Offsets, s.room.core.lead)
	for i, want := range s.wants {
		want.Layers = 0
		s.room.mixerWants[i] = want
	}
}

// linkTo returns the link that brings a stream from another relay, or nil.
func (s *roomState) linkTo(st *stream) link {
	if f := s.farLink(st.history.Source); f != nil {
		return f.link
	}
	return s.link
}
