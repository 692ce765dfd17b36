package sim

import (
	"maps"
	"reflect"
	"slices"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/api"
)

// A version is one state of a room's seats, as the ledger came to hold it.
type version struct {
	room.Seats
	event room.Event
	at    clock.Time
}

// witnessSeats checks that the events that speakers will be told lead, one by
// one, from the last seats to these.
func (s *show) witnessSeats(seats room.Seats) {
	c := s.cell
	if s.versions == nil {
		opened, _ := room.Open(s.asks[0].request.Open.Host, "")
		opened.Rehearsal = s.asks[0].request.Open.Rehearsal
		s.versions = []version{{Seats: opened, at: c.now}}
		s.begin()
		c.checkCapacity()
	}
	held, _ := c.state.Room(s.id)
	maps.Copy(s.details, held.Details)
	seats.Metadata = held.Details.Metadata(&seats)
	events, _ := held.Details.EventsAfter(&seats, s.seats().Version)
	for _, told := range events {
		next, event, err := s.seats().Apply(told.Change())
		if err != nil || event != told {
			c.breach(SeatOrder, "room %s: %+v cannot follow version %d: %v", s.id, told, s.seats().Version, err)
			return
		}
		c.note("%s: %+v", s.id, event)
		c.result.SeatChanges++
		s.versions = append(s.versions, version{next, event, c.now})
		if c.moderated {
			s.checkModeration()
		}
		if event.Op == room.Join {
			s.addSpeaker(event.Speaker)
		}
	}
	// These times follow from no event. The check of absence catches a revocation that is placed too late.
	s.seats().Revocations, s.seats().EndedAt, s.seats().Looks = seats.Revocations, seats.EndedAt, seats.Looks
	s.seats().OnAirAt, s.seats().VideoOffAt, s.seats().VideoPauses = seats.OnAirAt, seats.VideoOffAt, seats.VideoPauses
	s.seats().LiveAt, s.seats().VideoOnAt, s.seats().ForgottenPauses = seats.LiveAt, seats.VideoOnAt, seats.ForgottenPauses
	s.seats().FiledLooks = seats.FiledLooks
	if !reflect.DeepEqual(s.seats().Seats, seats) {
		c.breach(SeatOrder, "room %s: its events lead to %+v, and not to %+v", s.id, s.seats().Seats, seats)
	}
}

// checkCapacity checks that the rooms would still fit if any one node died.
func (c *cell) checkCapacity() {
	live := 0
	for _, s := range c.opened {
		if !s.seats().Ended {
			live++
		}
	}
	if most := (nodesPerRole - 1) * c.nodeRooms; live > most {
		c.breach(Capacity, "%d rooms were admitted where %d fit", live, most)
	}
}

// checkOpening checks that the request for the room was answered, and that every
// answer to it says truly whether the ledger came to hold the room.
func (s *show) checkOpening() {
	c, opening, held := s.cell, s.asks[0], s.versions != nil
	if opening.answered == 0 {
		c.breach(Progress, "room %s: its opening is still not answered", s.id)
	}
	for _, r := range opening.answers {
		if lateTry := s.deleting && r.Refusal != nil && r.Refusal.Code == api.KeyReused; held != (r.Refusal == nil) && !lateTry {
			c.breach(Capacity, "room %s: the ledger holds it: %v, and its refusal was: %v", s.id, held, r.Refusal)
		}
	}
}

// checkAnswers checks that the answers are linearizable in the ledger's order:
// each change that was asked for happened at most once, between its asking and
// its answer; nothing else happened; and each refusal was right at some moment
// in between.
func (s *show) checkAnswers() {
	c := s.cell
	claimed := map[uint64]bool{}
	for _, a := range s.asks[1:] {
		change := a.request.Change
		if a.answered == 0 {
			c.breach(Progress, "room %s: %+v is still not answered", s.id, change)
			return
		}
		first := a.answers[0]
		for _, r := range a.answers {
			if r.Event != first.Event || (r.Refusal == nil) != (first.Refusal == nil) {
				c.breach(SeatOrder, "room %s: %+v was answered with %+v (%v), and with %+v (%v)",
					s.id, change, first.Event, first.Refusal, r.Event, r.Refusal)
			}
		}
		during := s.during(a)
		if first.Refusal != nil {
			if !slices.ContainsFunc(during, func(v version) bool { _, err := v.Decide(change, s.details); return err != nil }) {
				c.breach(SeatOrder, "room %s: %+v was valid throughout, and refused: %v", s.id, change, first.Refusal)
			}
			continue
		}
		i := slices.IndexFunc(during[1:], func(v version) bool { return v.event == first.Event })
		if i < 0 || claimed[first.Event.Version] {
			c.breach(SeatOrder, "room %s: %+v was answered with %+v, which is not its own", s.id, change, first.Event)
		} else if d, _ := during[i].Decide(change, s.details); d.Event != first.Event {
			c.breach(SeatOrder, "room %s: %+v was answered with another change, %+v", s.id, change, first.Event)
		}
		claimed[first.Event.Version] = true
	}
	for i, v := range s.versions[1:] {
		if leadsTo(s.versions[i].event, v.event) {
			claimed[uint64(i)] = true
		}
	}
	if uint64(len(claimed)) != s.seats().Version {
		c.breach(SeatOrder, "room %s has had %d changes, of which %d were asked for", s.id, s.seats().Version, len(claimed))
	}
}

// during returns the versions that stood at some time between a's asking and its answer.
func (s *show) during(a *ask) []version {
	from, to := 0, 0
	for i, v := range s.versions {
		if v.at <= a.asked {
			from = i
		}
		if v.at <= a.answered {
			to = i
		}
	}
	return s.versions[from : to+1]
}
