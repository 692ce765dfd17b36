package main

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
)

// A seating is all that the documents say of a room's seats. Each set has a bit for each speaker.
type seating struct {
	version, guests, spotlight int
	seats                      [9]seatState
	invited, asking            uint64
	offAir, silenced, barred   uint64 // under their own mute, the host's and the operator's, seated or not
	ended                      bool
	old                        bool   // the build from before the mutes were separate keeps the room
	since                      [9]int // under that build, the version of each seat's join, or of the unmute that put it back on air
}

type seatState struct {
	Speaker int
	MutedBy int `json:"muted_by"`
	Mutes   mutes
	MicOff  bool `json:"mic_off"`
	Video   string
}

// mutes says who keeps a speaker off the air.
type mutes struct{ Self, Host, Operator bool }

// showMutes brings a seat in line with its speaker's mutes, and returns those.
func (s *seating) showMutes(i int) mutes {
	seat := &s.seats[i]
	seat.Mutes, seat.MutedBy = mutes{Self: s.offAir>>seat.Speaker&1 != 0, Host: s.silenced>>seat.Speaker&1 != 0}, 0
	if seat.Mutes.Operator = s.barred>>seat.Speaker&1 != 0; seat.Mutes.Host || seat.Mutes.Operator {
		seat.MutedBy = host
	} else if seat.Mutes.Self {
		seat.MutedBy = seat.Speaker
	}
	return seat.Mutes
}

func (s seating) String() string {
	return fmt.Sprintf("%d %v %d %b %b", s.version, s.seats, s.spotlight, s.invited, s.asking)
}

func stateOf(resp response) seating {
	said := decode[struct {
		State struct {
			Version, Spotlight int
			Seats              [9]seatState
			Invited            []int
			Asking             []struct{ Speaker int }
		}
	}](resp).State
	s := seating{version: said.Version, spotlight: said.Spotlight, seats: said.Seats}
	for _, who := range said.Invited {
		s.invited |= 1 << who
	}
	for _, a := range said.Asking {
		s.asking |= 1 << a.Speaker
	}
	return s
}

// apply returns the state and the event after a change, or the codes with which it may be refused.
func (s seating) apply(c change) (next seating, e event, codes string) {
	who, by := uint64(1)<<c.Speaker, uint64(1)<<c.By
	seat := slices.IndexFunc(s.seats[:], func(seat seatState) bool { return seat.Speaker == c.Speaker && c.Speaker != 0 })
	device := strings.Contains(c.Op, "_")
	kicked := c.By != 0 && c.By != host && c.By != operator && (s.invited|s.asking)&by == 0
	switch {
	case s.ended && kicked && s.old:
		return s, e, "ended not_invited"
	case s.ended && (!kicked || isRead(c.Op)):
		return s, e, "ended"
	case kicked:
		return s, e, "not_invited"
	case device && c.By != c.Speaker:
		return s, e, "forbidden"
	}
	if s.version++; s.old && c.By == operator {
		c.By = host
	}
	e = event{Version: s.version, Speaker: c.Speaker, By: c.By, Seat: seat, Op: c.Op, Operator: c.By == operator}
	if e.Operator {
		e.By = host
	}
	switch {
	case c.Op == "invite" || c.Op == "ask":
		s.guests++
		if e.Speaker = host + s.guests; c.Op == "ask" {
			s.asking |= 1 << e.Speaker
		} else {
			s.invited |= 1 << e.Speaker
		}
	case c.Op == "end":
		s.ended = true
	case c.Op == "accept":
		if s.asking&who == 0 {
			codes = "not_seated"
		}
		s.asking, s.invited = s.asking&^who, s.invited|who
	case s.asking&who != 0 && (c.Op == "kick" || c.Op == "leave"):
		s.asking &^= who
	case c.Op == "join":
		if e.Seat = 0; c.Speaker != host {
			e.Seat = 1 + slices.Index(s.seats[1:], seatState{})
		}
		switch {
		case c.Speaker != host && s.invited&who == 0:
			codes = "not_invited forbidden"
		case seat >= 0:
			codes = "seated"
		case c.Speaker != host && e.Seat == 0:
			codes = "full"
		}
		s.seats[e.Seat] = seatState{Speaker: c.Speaker}
		if !s.old {
			e.Mutes = s.showMutes(e.Seat)
			break
		}
		if s.offAir, s.since[e.Seat] = s.offAir&^who, s.version; s.silenced&who != 0 {
			s.seats[e.Seat].MutedBy = host
		}
	case c.Op == "kick":
		if s.invited&who == 0 {
			codes = "not_invited forbidden"
		}
		if s.invited &^= who; seat >= 0 {
			s.seats[seat] = seatState{}
		}
	case c.Op == "spotlight" && c.Speaker == 0:
		s.spotlight = 0
	case c.ofFeed():
	case seat < 0:
		codes = "not_seated"
	case c.Op == "leave":
		s.seats[seat] = seatState{}
	case c.Op == "spotlight":
		s.spotlight = c.Speaker
	case s.old && strings.HasSuffix(c.Op, "mute"):
		codes = s.muteAsOfOld(c, seat)
	case c.Op == "mute" && e.Operator:
		s.barred |= who
		e.Mutes = s.showMutes(seat)
	case c.Op == "unmute" && !e.Operator && s.barred&who != 0:
		codes = "forbidden"
	case c.Op == "mute":
		if c.By == c.Speaker {
			s.offAir |= who
		} else {
			s.silenced |= who
		}
		e.Mutes = s.showMutes(seat)
	case c.Op == "unmute" && c.By == c.Speaker:
		if s.offAir &^= who; s.silenced&who != 0 {
			codes = "forbidden"
		}
		e.Mutes = s.showMutes(seat)
	case c.Op == "unmute":
		if s.offAir&^(s.silenced|s.barred)&who != 0 {
			codes = "forbidden"
		}
		s.silenced, s.barred = s.silenced&^who, s.barred&^who
		e.Mutes = s.showMutes(seat)
	case strings.HasPrefix(c.Op, "mic"):
		s.seats[seat].MicOff = c.Op == "mic_off"
	default:
		s.seats[seat].Video = map[string]string{"screen_on": "screen", "video_off": "off"}[c.Op]
	}
	if !slices.ContainsFunc(s.seats[:], func(seat seatState) bool { return seat.Speaker == s.spotlight }) {
		s.spotlight = 0
	}
	return s, e, codes
}

// muteAsOfOld applies a mute or an unmute as the old build did: a seat had one mute, and only the host's outlasted a leave.
func (s *seating) muteAsOfOld(c change, i int) (codes string) {
	who, seat := uint64(1)<<c.Speaker, &s.seats[i]
	if c.Op == "unmute" {
		if seat.MutedBy == host && c.By != host {
			return "forbidden"
		}
		if seat.MutedBy != 0 {
			s.since[i] = s.version
		}
		seat.MutedBy, s.silenced, s.offAir = 0, s.silenced&^who, s.offAir&^who
		return ""
	}
	if c.By == c.Speaker {
		s.offAir |= who
	}
	if seat.MutedBy != host {
		seat.MutedBy = c.By
	}
	if c.By == host && c.Speaker != host {
		s.silenced |= who
	}
	return ""
}

// upgraded returns the state as the new build takes it over. Nobody who was off the air may come on. So an own mute that the host's
// hid is kept, and one is assumed if it could be older than the events that a room remembers.
func (s seating) upgraded() seating {
	const remembered = 64
	own := s.offAir
	s.old, s.offAir = false, 0
	for i, seat := range s.seats {
		if seat.MutedBy != 0 && (own>>seat.Speaker&1 != 0 || s.version-s.since[i] > remembered) {
			s.offAir |= 1 << seat.Speaker
		}
		s.showMutes(i)
	}
	return s
}

// plain returns an event without the fields that the old build lacked.
func (e event) plain() event {
	e.Mutes, e.Operator = mutes{}, false
	return e
}

// plainOldEvents makes the events of all that was asked before an upgrade plain, since either build may have told them.
func (room *roomRecord) plainOldEvents(upgraded moment) {
	old := map[int]bool{}
	for _, c := range room.Changes {
		for i := 0; c.Call < upgraded && i < len(c.Answers); i++ {
			c.Answers[i].Event, old[c.Answers[i].Event.Version] = c.Answers[i].Event.plain(), true
		}
	}
	lists := room.Told[:2:2]
	for _, d := range room.Hooked {
		lists = append(lists, d.Events)
	}
	for _, events := range lists {
		for i, e := range events {
			if old[e.Version] {
				events[i] = e.plain()
			}
		}
	}
}

// seatTimeout is the default of --seat-timeout.
const seatTimeout = time.Minute

// allowTimeouts adds a change for each seat that the cell took from a guest who never sends anything, as a follower was told of it.
// The order must have a place for it that is a timeout or more after they asked to join.
func (room *roomRecord) allowTimeouts() {
	acknowledged := room.acknowledged()
	for _, e := range room.Told[0] {
		_, known := acknowledged[e.Version]
		if known || e.Op != "leave" || e.By != 0 || slices.ContainsFunc(room.Voices, func(v *voice) bool { return v.Speaker == e.Speaker }) {
			continue
		}
		var joined change
		version := 0
		for _, c := range room.Changes {
			if !c.done() || c.Op != "join" || c.Speaker != e.Speaker {
				continue
			}
			if v := c.Answers[0].Event.Version; version < v && v < e.Version {
				joined, version = c, v
			}
		}
		room.Changes = append(room.Changes, change{"leave", 0, e.Speaker, joined.Call + seatTimeout, never, []answer{{Event: e}}})
	}
}

// checkOrder wants one order that fits every change, with the seats' numbers, the refusals' codes and all of a read.
func checkOrder(rec *record, room *roomRecord, v *result) {
	var history []porcupine.Operation
	if room.OldBuild {
		history = append(history, porcupine.Operation{Input: change{Op: "upgrade"}, Call: int64(rec.Upgraded), Return: int64(rec.Upgraded)})
	}
	for _, c := range room.Changes {
		if v.require(len(c.Answers) > 0, "no node ever answered %+v", c); len(c.Answers) > 0 {
			history = append(history, porcupine.Operation{Input: c, Call: int64(c.Call), Return: int64(c.Return)})
		}
	}
	model := porcupine.Model{
		Init: func() any { return seating{old: room.OldBuild} },
		Step: func(state, input, _ any) (bool, any) {
			s, c := state.(seating), input.(change)
			if c.Op == "upgrade" {
				return true, s.upgraded()
			}
			a := c.Answers[0]
			_, code, _ := strings.Cut(a.Refusal, " ")
			if c.Op == "read" {
				return s.ended && code == "ended" || !s.ended && a.State == s.String(), s
			}
			next, e, codes := s.apply(c)
			if codes != "" {
				return slices.Contains(strings.Fields(codes), code), s
			}
			if c.Call < rec.Upgraded {
				e = e.plain()
			}
			return a.Refusal == "" && a.Event == e, next
		},
	}
	if room.Show {
		model = showModel
	}
	result, search := porcupine.CheckOperationsVerbose(model, history, patience)
	longest := slices.MaxFunc(append(slices.Concat(search.PartialLinearizations()...), nil), func(a, b []int) int { return len(a) - len(b) })
	for i, op := range history {
		if result != porcupine.Ok && !slices.Contains(longest, i) {
			v.require(false, "the search for one order says %s, and gets as far as %+v", result, op.Input)
			break
		}
	}
}
