package sim

import (
	"fmt"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/api"
	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/control"
	"kiteline.dev/kiteline/internal/feed"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
)

// hedgeAfter is when a client asks another control node, under the same key.
const hedgeAfter = 400 * time.Millisecond

// A show is one room: the people in it, what they asked and were told, and what
// the ledger has held of it.
type show struct {
	cell     *cell
	id       room.ID
	guests   []room.Speaker // Those whose invitation was answered.
	speakers []*speaker
	asks     []*ask // The first is for the room itself.

	placement room.Placement
	versions  []version // The seats, by version.
	head      feed.Head
	parts     []savedPart
	tracks    map[*speaker]*track
}

// An ask is one request, with all of its tries.
type ask struct {
	request         control.Request
	asked, answered clock.Time
	// answers holds every answer that a desk gave, whether or not it arrived.
	answers []*control.Request
}

// seats returns the latest version.
func (s *show) seats() *version { return &s.versions[len(s.versions)-1] }

// openRooms asks for more rooms than there is capacity for, most of them at once.
func (c *cell) openRooms() {
	for i := range 6 {
		s := &show{cell: c, id: room.ID(fmt.Sprint("room-", i)), tracks: map[*speaker]*track{}}
		c.shows[s.id] = s
		at := c.between(0, 5*time.Millisecond)
		if c.chance(0.3) {
			at = c.between(0, troubleTime)
		}
		c.after(at, func() {
			s.ask(control.Request{Open: &api.NewRoom{Profile: c.profile, Speakers: 3}}, func(r *control.Request) {
				if r.Refusal == nil {
					s.change(room.Join, room.Host, room.Host)
					s.invite()
					s.invite()
					s.stir()
				}
			})
		})
	}
}

// ask tries one control node after another until one answers.
func (s *show) ask(request control.Request, then func(*control.Request)) {
	c := s.cell
	request.Room, request.Key = s.id, fmt.Sprint(len(s.asks))
	a := &ask{request: request, asked: c.now}
	s.asks = append(s.asks, a)
	var try func()
	try = func() {
		if a.answered != 0 {
			return
		}
		c.after(hedgeAfter, try)
		h, r := pick(c.world, c.hostsOf(ledger.Control)), new(request)
		c.send(c.outside.host, h.process, func() {
			c.submit(h, r, func() {
				a.answers = append(a.answers, r)
				c.send(h, c.outside, func() {
					if a.answered == 0 {
						a.answered = c.now
						then(r)
					}
				})
			})
		})
	}
	try()
}

func (s *show) change(op room.Op, who, by room.Speaker) {
	s.ask(control.Request{Change: room.Change{Op: op, Speaker: who, By: by}}, func(*control.Request) {})
}

func (s *show) invite() {
	s.ask(control.Request{Change: room.Change{Op: room.Invite, By: room.Host}}, func(r *control.Request) {
		if r.Refusal == nil {
			s.guests = append(s.guests, r.Event.Speaker)
			s.change(room.Join, r.Event.Speaker, r.Event.Speaker)
		}
	})
}

// stir keeps changing the seats until all is healed. Changes often race, and
// often make no sense.
func (s *show) stir() {
	c := s.cell
	c.after(c.between(0, 1500*time.Millisecond), func() {
		if c.healed {
			return
		}
		s.stir()
		who := pick(c.world, append([]room.Speaker{room.Host}, s.guests[max(0, len(s.guests)-3):]...))
		for again := true; again; again = c.chance(0.4) {
			switch {
			case c.chance(0.01):
				s.change(room.End, room.Nobody, room.Host)
			case c.chance(0.1):
				s.invite()
			default:
				op := pick(c.world, []room.Op{room.Join, room.Join, room.Leave, room.Kick, room.Mute, room.Mute, room.Unmute, room.Unmute, room.Unmute})
				s.change(op, who, pick(c.world, []room.Speaker{room.Host, who}))
			}
		}
	})
}

// begin has the room's speakers speak, from when the ledger holds it.
func (s *show) begin() {
	s.cell.opened = append(s.cell.opened, s)
	s.cell.outside.every(soundLength, func() {
		for _, sp := range s.speakers {
			sp.speak()
		}
	})
}

// addSpeaker starts a speaker at their first join.
func (s *show) addSpeaker(who room.Speaker) {
	if !slices.ContainsFunc(s.speakers, func(sp *speaker) bool { return sp.id == who }) {
		s.speakers = append(s.speakers, s.newSpeaker(who))
	}
}
