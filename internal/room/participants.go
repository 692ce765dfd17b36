package room

import (
	"cmp"
	"maps"
	"slices"
)

// Participants says who took part in a room. It is kept in the room's [AirLog], so it lasts as long as the recording.
type Participants struct {
	// Users are those of the speakers who have had a seat.
	Users map[Speaker]User `json:"users,omitempty"`
	// Names has the last name that each speaker has chosen. A user's own name is in Users.
	Names map[Speaker]string `json:"names,omitempty"`
	// Host had the host's role at the version HostSince. Both are 0 if it was never handed over.
	Host      Speaker `json:"host,omitempty"`
	HostSince uint64  `json:"host_since,omitempty"`
	// Verdicts say who is banned from the recording.
	Verdicts map[UserKey]Ruling `json:"verdicts,omitempty"`
	// AllBansAt is a version up to which Verdicts lacks no ban that stood. Any other verdict until then is void.
	AllBansAt uint64 `json:"all_bans_at,omitempty"`
}

// A Ruling is the latest ban or unban of a user.
type Ruling struct {
	Version uint64 `json:"v"`
	Lifted  bool   `json:"lifted,omitempty"`
}

// Merge adds what another list of participants of the same room says.
func (p *Participants) Merge(more Participants) {
	if p.Users == nil && len(more.Users) > 0 {
		p.Users = map[Speaker]User{}
	}
	for who, user := range more.Users {
		if p.Users[who].Brief() != user { // A mixer knows nobody's metadata.
			p.Users[who] = user
		}
	}
	if p.Names == nil && len(more.Names) > 0 {
		p.Names = map[Speaker]string{}
	}
	maps.Copy(p.Names, more.Names)
	if more.HostSince > p.HostSince {
		p.Host, p.HostSince = more.Host, more.HostSince
	}
	if p.Verdicts == nil && len(more.Verdicts) > 0 {
		p.Verdicts = map[UserKey]Ruling{}
	}
	voidTo := p.AllBansAt
	if more.AllBansAt > p.AllBansAt {
		p.AllBansAt, voidTo = more.AllBansAt, 0
		maps.DeleteFunc(p.Verdicts, func(_ UserKey, v Ruling) bool { return v.Version <= p.AllBansAt })
	}
	for user, v := range more.Verdicts {
		if v.Version > max(voidTo, p.Verdicts[user].Version) {
			p.Verdicts[user] = v
		}
	}
}

// Banned returns the users whose ban has not been lifted.
func (p *Participants) Banned() (users []UserKey) {
	for user, v := range p.Verdicts {
		if !v.Lifted {
			users = append(users, user)
		}
	}
	return users
}

// LacksAccess reports whether merging more would change the host, or who is banned.
func (p *Participants) LacksAccess(more Participants) bool {
	var all Participants
	all.Merge(*p)
	all.Merge(more)
	was, now := p.Banned(), all.Banned()
	return all.LastHost() != p.LastHost() || len(now) != len(was) ||
		slices.ContainsFunc(now, func(user UserKey) bool { return !slices.Contains(was, user) })
}

// BanNews returns a list of participants that has the room's bans.
func (s *Seats) BanNews() Participants {
	verdicts := map[UserKey]Ruling{}
	for _, b := range s.Identities.Bans {
		verdicts[b.Key] = Ruling{Version: b.Version}
	}
	return Participants{Verdicts: verdicts, AllBansAt: s.Version}
}

// BanNewsAfter returns the room's bans, or nothing if surely none was made after a version.
// It voids no verdict, so it may be saved while a rollback can still give its versions to new bans.
func (s *Seats) BanNewsAfter(version uint64) Participants {
	if !s.mayHaveHad(BanUser, version) {
		return Participants{}
	}
	return Participants{Verdicts: s.BanNews().Verdicts}
}

// AccessAfter returns the room's bans if it may have had an unban after a version, and likewise its host for a hand-over.
// That outranks all earlier versions, so it must be saved only once no rollback can undo s.
func (s *Seats) AccessAfter(version uint64, private bool) (news Participants, changes bool) {
	if private && s.mayHaveHad(UnbanUser, version) {
		news = s.BanNews()
	}
	if s.Host != Nobody && s.mayHaveHad(HandOver, version) {
		news.Merge(s.HostNews())
	}
	return news, news.AllBansAt+news.HostSince > 0
}

// mayHaveHad is false only if the history shows that no change after a version was an op.
func (s *Seats) mayHaveHad(op Op, version uint64) bool {
	events, all := s.EventsAfter(version)
	return !all || slices.ContainsFunc(events, func(e Event) bool { return e.Op == op })
}

// AccessNews returns what e changes in who may read the room's recording or tracks, if anything.
func (e *Event) AccessNews(private bool) (_ Participants, changes bool) {
	switch {
	case e.Op == HandOver:
		return Participants{Host: e.Speaker, HostSince: e.Version}, true
	case private && (e.Op == BanUser || e.Op == UnbanUser):
		return Participants{Verdicts: map[UserKey]Ruling{KeyOf(e.User.ID): {e.Version, e.Op == UnbanUser}}}, true
	}
	return Participants{}, false
}

// LastHost returns who had the host's role last.
func (p *Participants) LastHost() Speaker { return cmp.Or(p.Host, Host) }

// HostNews returns a list of participants that says who has the host's role, if it has been handed over.
func (s *Seats) HostNews() Participants {
	if s.Host == Nobody {
		return Participants{}
	}
	return Participants{Host: s.Host, HostSince: s.Version}
}

// seatedUsers returns a list of participants that has the users who have a seat.
func (s *Seats) seatedUsers() (seated Participants) {
	for _, seat := range s.Seat {
		if seat.User.ID != "" {
			seated.Merge(Participants{Users: map[Speaker]User{seat.Speaker: seat.User}})
		}
	}
	return seated
}

// UserOf returns the user of a speaker who has been on air. Of one who is not listed, it has at most the id.
func (l *AirLog) UserOf(who Speaker) User {
	if u, listed := l.Users[who]; listed {
		return u
	}
	if i := slices.IndexFunc(l.Revocations, func(x Revocation) bool { return x.Speaker == who }); i >= 0 {
		return User{ID: l.Revocations[i].User}
	}
	return User{}
}
