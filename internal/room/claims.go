package room

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
)

// A host who invites someone sees the invitation's token, and may keep a copy. Once that host has lost the role, the token gives no role
// either. What tells the guest from the copy is a secret: the random name of the client that has the guest's seat. A hand-over or
// a promotion stores its hash, and only that secret then claims a token of its own. See journal/hand-over.md.

// Secrets has, for some speakers, the hash of a client's name. None is 0.
type Secrets map[Speaker]uint64

// SecretOf returns the hash of a client's name.
func SecretOf(client string) uint64 {
	sum := sha256.Sum256(fmt.Appendf(nil, "[%q]", client))
	return binary.BigEndian.Uint64(sum[:])
}

// NoteHostsInvitation records that a host has seen the token of a new guest.
func (s *Seats) NoteHostsInvitation(guest Speaker) {
	s.Identities.Unclaimed = slices.Concat(s.Identities.Unclaimed, []Speaker{guest})
}

// Unclaimed reports whether a speaker was invited by a host, and has been given no token of their own.
func (s *Seats) Unclaimed(who Speaker) bool { return slices.Contains(s.Identities.Unclaimed, who) }

// Claim records that a speaker has been given a token which no host has seen.
func (s *Seats) Claim(who Speaker) {
	s.Identities.Unclaimed = withoutAny(s.Identities.Unclaimed, func(other Speaker) bool { return other == who })
}

// HasUnboundRoles reports whether the room's last hand-over has left no Secrets, because a node of format 9 has made it or has
// rewritten the seats since.
func (s *Seats) HasUnboundRoles() bool { return s.Host != Nobody && s.Identities.GuestsAtHandOver == 0 }

// Exposed returns the speakers whose secrets a change binds. A hand-over binds those of all who are seated. A promotion binds
// its guest's, if a former host may have made a token for them.
func (s *Seats) Exposed(c *Change) (speakers []Speaker) {
	switch {
	case c.Op == HandOver:
		for _, seat := range s.Seat {
			if seat.Speaker != Nobody && seat.Speaker != s.HostNow() {
				speakers = append(speakers, seat.Speaker)
			}
		}
	case c.Op != Promote || s.Moderates(c.Speaker):
	case s.HasUnboundRoles() || c.Speaker > Host && uint32(c.Speaker-Host) <= s.Identities.GuestsAtHandOver:
		speakers = []Speaker{c.Speaker}
	}
	return speakers
}

// DecideWith is [Seats.Decide] for a change that may give a role. found has the secrets of those of [Seats.Exposed] who have one.
// It refuses to give a role that nobody could claim, or that a former host could claim as well as the guest.
func (s Seats) DecideWith(c Change, d Details, found Secrets) (Decision, error) {
	bound := s
	switch ids := &bound.Identities; {
	case c.Op == HandOver:
		ids.Secrets = found
	case len(s.Exposed(&c)) > 0:
		ids.Secrets = Secrets{}
		maps.Copy(ids.Secrets, s.Identities.Secrets)
		delete(ids.Secrets, c.Speaker)
		maps.Copy(ids.Secrets, found)
	default:
		return s.Decide(c, d)
	}
	if len(bound.Identities.Secrets) == 0 {
		bound.Identities.Secrets = nil // as when the record has been read
	}
	next, err := bound.Decide(c, d)
	if err == nil && s.Unclaimed(c.Speaker) && found[c.Speaker] == 0 {
		err = ErrNoSecret
	}
	if err != nil {
		return Decision{Seats: s, Details: d}, err
	}
	return next, nil
}

// forgetTokensOf drops what is recorded of the tokens of a speaker who can no longer join, which bounds the record.
func (s *Seats) forgetTokensOf(who Speaker) {
	if s.Claim(who); s.Identities.Secrets[who] != 0 {
		s.Identities.Secrets = maps.Clone(s.Identities.Secrets)
		delete(s.Identities.Secrets, who)
	}
}

// demotionsOfHostsModerators returns the changes that must precede a hand-over. A moderator who has only a host's invitation and no secret
// cannot be told from that host, who could otherwise go on moderating.
func (s *Seats) demotionsOfHostsModerators(handOver Change) (steps []Change) {
	for _, m := range s.Moderators {
		if m.Speaker != handOver.Speaker && s.Unclaimed(m.Speaker) && s.Identities.Secrets[m.Speaker] == 0 {
			steps = append(steps, Change{Op: Demote, Speaker: m.Speaker, By: handOver.By, Operator: handOver.Operator, Actor: handOver.Actor})
		}
	}
	return steps
}
