package room

import (
	"errors"
	"maps"
	"slices"
)

// Mutes says who keeps a speaker off the air. The speaker is on air only while nobody does, so nobody can put them
// there against another's will. Each side lifts only its own mute, except that the operator also lifts the host's.
// A mute stays with its speaker when they leave and join again.
type Mutes struct {
	Self     bool `json:"self,omitempty" doc:"The speaker has gone off air. Only they can lift this."`
	Host     bool `json:"host,omitempty" doc:"The host has muted this guest. The host or the operator can lift this."`
	Operator bool `json:"operator,omitempty" doc:"Only the operator can lift this."`
}

// Why an unmute is refused.
var (
	ErrOwnMute       = errors.New("that speaker has chosen to be off air, and only they can go back on")
	ErrHostsMute     = errors.New("the host has muted that speaker, and only the host or the operator may lift that")
	ErrOperatorsMute = errors.New("the operator has muted that speaker, and only the operator may lift that")
)

// Any reports whether some side keeps the speaker off the air.
func (m Mutes) Any() bool { return m != Mutes{} }

func (m Mutes) imposed() bool { return m.Host || m.Operator }

// with returns m after a mute.
func (m Mutes) with(e Event) Mutes {
	switch {
	case e.Operator:
		m.Operator = true
	case e.By == e.Speaker:
		m.Self = true
	default:
		m.Host = true
	}
	return m
}

// without returns m after an unmute. That is refused while a side above the caller's has a mute, and if there is only the
// mute of a speaker who is not the caller. So an unmute that succeeds leaves at most the speaker's own.
func (m Mutes) without(e Event) (Mutes, error) {
	switch own := e.By == e.Speaker && !e.Operator; {
	case m.Operator && !e.Operator:
		return m, ErrOperatorsMute
	case own && m.Host:
		return m, ErrHostsMute
	case own:
		return Mutes{}, nil
	case m == Mutes{Self: true}:
		return m, ErrOwnMute
	}
	return Mutes{Self: m.Self}, nil
}

func (s *Seat) setMutes(m Mutes) {
	switch s.Mutes = m; {
	case m.imposed():
		s.MutedBy = Host
	case m.Self:
		s.MutedBy = s.Speaker
	default:
		s.MutedBy = Nobody
	}
}

// keepMutes notes the mutes of a speaker who leaves.
func (s *Seats) keepMutes(who Speaker, m Mutes) {
	if !m.Any() {
		return
	}
	kept := map[Speaker]Mutes{who: m}
	maps.Copy(kept, s.LeftMuted)
	if s.LeftMuted = kept; m.imposed() && who != Host {
		s.Silenced = slices.Concat(s.Silenced, []Speaker{who})
	}
}

// takeMutes returns the mutes under which a speaker left, and forgets them.
func (s *Seats) takeMutes(who Speaker) Mutes {
	m, kept := s.LeftMuted[who]
	if kept {
		s.LeftMuted = maps.Clone(s.LeftMuted)
		if delete(s.LeftMuted, who); len(s.LeftMuted) == 0 {
			s.LeftMuted = nil
		}
	}
	if i := slices.Index(s.Silenced, who); i >= 0 {
		s.Silenced = without(s.Silenced, i)
		m.Host = m.Host || !kept // Before format 6 there was only this list.
	}
	return m
}

// upgradeMutes fills in the Mutes of seats that were muted before format 6, which stored only MutedBy. There the host's mute
// hid the speaker's own, so the history is asked. If that does not reach back far enough, the speaker is taken to have one.
func (s *Seats) upgradeMutes() {
	for i := range s.Seat {
		seat := &s.Seat[i]
		if seat.MutedBy == Nobody || seat.Mutes.Any() {
			continue
		}
		events, complete := s.EventsAfter(seat.Since)
		wentOffAir := slices.ContainsFunc(events, func(e Event) bool { return e.Op == Mute && e.By == seat.Speaker })
		byHost := seat.MutedBy != seat.Speaker
		seat.Mutes = Mutes{Self: !byHost || wentOffAir || !complete, Host: byHost}
	}
}
