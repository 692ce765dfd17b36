package room

import (
	"fmt"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// Details are the application's texts in a room: its users, and its metadata. A room's record is rewritten at each
// change and sent to its relays and its mixer, so these are kept beside it. Each is written once, with the
// change that brings it, and is never altered. It is deleted when the record no longer [Identities.Needs] it.
type Details map[DetailKey]Detail

// A DetailKey names the user that a speaker is or, with no Speaker, what the change of one version brought.
type DetailKey struct {
	Speaker Speaker
	Version uint64
}

// A Detail is a user, or a room's metadata.
type Detail struct {
	User     User   `json:"user,omitzero"`
	Metadata string `json:"metadata,omitempty"`
	// Name is, of a ban, what the room called its user until then.
	Name string `json:"name,omitempty"`
}

// User returns the user that a speaker is.
func (d Details) User(who Speaker) User { return d[DetailKey{Speaker: who}].User }

// Metadata returns the metadata of the room whose seats are s.
func (d Details) Metadata(s *Seats) string {
	return d[DetailKey{Version: s.Identities.MetadataAt}].Metadata
}

// Open returns the seats and the details of a new room.
func Open(host User, metadata string) (s Seats, d Details) {
	s.HostUser, s.Identities.Opening, d = host.Brief(), OpeningDigest(host, metadata), Details{}
	if host.ID != "" {
		s.Identities.Bindings, d[DetailKey{Speaker: Host}] = []Binding{{Speaker: Host, Key: KeyOf(host.ID)}}, Detail{User: host}
	}
	if metadata != "" {
		d[DetailKey{}] = Detail{Metadata: metadata}
	}
	return s, d
}

// OpeningDigest returns a hash of a new room's host and metadata, which is 0 if it has neither.
func OpeningDigest(host User, metadata string) uint64 {
	if host == (User{}) && metadata == "" {
		return 0
	}
	return xxhash.Sum64(fmt.Appendf(nil, "%q %q", host, metadata))
}

// NeedsSame reports, without allocating, whether other is known to need the same details.
func (ids *Identities) NeedsSame(other *Identities) bool {
	return ids.MetadataAt == other.MetadataAt && slices.Equal(ids.Remarks, other.Remarks) &&
		slices.Equal(ids.Bindings, other.Bindings) && slices.Equal(ids.Bans, other.Bans)
}

// Needs returns the keys of the details that a room's record refers to.
func (ids *Identities) Needs() map[DetailKey]bool {
	keys := make(map[DetailKey]bool, len(ids.Bindings)+len(ids.Bans)+1)
	keys[DetailKey{Version: ids.MetadataAt}] = true
	for _, b := range ids.Bindings {
		keys[DetailKey{Speaker: b.Speaker}] = true
	}
	for _, b := range ids.Bans {
		keys[DetailKey{Version: b.Version}] = true
	}
	for _, r := range ids.Remarks {
		if r.Detail {
			keys[DetailKey{Version: r.Version}] = true
		}
	}
	return keys
}

// hasDetail reports whether an event of this kind has a detail under its version.
func (op Op) hasDetail() bool { return op == BanUser || op == UnbanUser || op == SetMetadata }

// shown returns a user as an event of this kind shows them. Only one that gives them a place in the room has their metadata.
func (op Op) shown(u User) User {
	switch {
	case slices.Contains([]Op{Invite, Ask, Join, Promote, HandOver}, op):
		return u
	case op.hasDetail():
		return User{ID: u.ID}
	}
	return u.Brief()
}

// EventsAfter is [Seats.EventsAfter] with each event's user, actor and metadata.
func (d Details) EventsAfter(s *Seats, version uint64) ([]Event, bool) {
	events, ok := s.EventsAfter(version)
	for i := 0; i < len(events) && len(d) > 0; i++ {
		e := &events[i]
		if e.User = e.Op.shown(d.User(e.Speaker)); e.Op.hasDetail() {
			brought := d[DetailKey{Version: e.Version}]
			e.User, e.Metadata = brought.User, brought.Metadata
		}
		e.setActor(d.User(e.By))
	}
	return events, ok
}

// setActor says who acted, given the user that e.By is.
func (e *Event) setActor(by User) {
	switch {
	case e.Operator:
	case e.Op == Ask:
		e.Actor = e.User.Brief()
	default:
		e.Actor = by.Brief()
	}
}

// Public is [Seats.Public] with the metadata of the room and of its users.
func (d Details) Public(s *Seats) Seats {
	shown := s.Public()
	shown.Metadata = d.Metadata(s)
	shown.setUserMetadata(func(who Speaker) string { return d.User(who).Metadata })
	return shown
}

func (s *Seats) setUserMetadata(of func(Speaker) string) {
	s.HostUser.Metadata, s.Asking, s.Moderators = of(s.HostNow()), slices.Clone(s.Asking), slices.Clone(s.Moderators)
	for i, seat := range s.Seat {
		s.Seat[i].User.Metadata = of(seat.Speaker)
	}
	for i, a := range s.Asking {
		s.Asking[i].User.Metadata = of(a.Speaker)
	}
	for i, m := range s.Moderators {
		s.Moderators[i].User.Metadata = of(m.Speaker)
	}
}

// with returns d, or a copy of it that also has what e brought.
func (d Details) with(e *Event) Details {
	key, brought := DetailKey{Version: e.Version}, Detail{User: e.User, Metadata: e.Metadata}
	if e.Op == Invite || e.Op == Ask {
		key = DetailKey{Speaker: e.Speaker}
	} else if !e.Op.hasDetail() {
		return d
	}
	if brought == (Detail{}) {
		return d
	}
	more := Details{key: brought}
	maps.Copy(more, d)
	return more
}
