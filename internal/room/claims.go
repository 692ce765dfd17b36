package room

import "slices"

// A host who invites someone sees the invitation's token, and may keep a copy. Once that host has lost the role, the token gives no role
// either. The client that has the guest's seat then claims a token which the former host has never seen. See journal/hand-over.md.

// NoteHostsInvitation records that a host has seen the token of a new guest.
func (s *Seats) NoteHostsInvitation(guest Speaker) {
	s.Identities.Unclaimed = slices.Concat(s.Identities.Unclaimed, []Speaker{guest})
}

// Unclaimed reports whether a speaker was invited by a host, and is not known to have a token of their own.
func (s *Seats) Unclaimed(who Speaker) bool { return slices.Contains(s.Identities.Unclaimed, who) }

// Claim records that a speaker has a token which no host has seen.
func (s *Seats) Claim(who Speaker) {
	s.Identities.Unclaimed = withoutAny(s.Identities.Unclaimed, func(other Speaker) bool { return other == who })
}

// demotionsOfHostsModerators returns the changes that must precede a hand-over. A moderator who has only a host's invitation and no seat
// cannot be told from that host, who could otherwise go on moderating.
func (s *Seats) demotionsOfHostsModerators(handOver Change) (steps []Change) {
	for _, m := range s.Moderators {
		if m.Speaker != handOver.Speaker && s.Unclaimed(m.Speaker) && s.Find(m.Speaker) < 0 {
			steps = append(steps, Change{Op: Demote, Speaker: m.Speaker, By: handOver.By, Operator: handOver.Operator, Actor: handOver.Actor})
		}
	}
	return steps
}
