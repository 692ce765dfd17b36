package sim

import (
	"fmt"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/control"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/retry"
	"kiteline.dev/kiteline/internal/wire/api"
)

// A show is one room: the people in it, what they asked and were told, and what
// the ledger has held of it.
type show struct {
	cell     *cell
	id       room.ID
	guests   []room.Speaker // Those whose invitation was answered.
	speakers []*speaker
	asks     []*ask        // The first is for the room itself.
	budget   *retry.Budget // Its clients share one.

	placement room.Placement
	versions  []version    // The seats, by version.
	details   room.Details // All that the ledger has ever held.
	head      feed.Head
	parts     []savedPart
	tracks    map[*speaker]*track

	// These are for a trial.
	tenure           ledger.Tenure
	acknowledgements []acknowledgement
	// deleting says that a tombstone may exist, and deleted that the ledger had the deletion in the timeline deletedIn.
	deleting, deleted bool
	deletedIn         int
	// lostClaim says that a cold start has lost a claim that was made without a log, and so was not witnessed.
	lostClaim      bool
	beforeDeletion feed.Head
}

// An ask is one request, with all of its tries.
type ask struct {
	request         control.Request
	asked, answered clock.Time
	then            func(*control.Request)
	// answers holds every answer that a batcher gave, whether or not it arrived.
	answers []*control.Request
}

// seats returns the latest version.
func (s *show) seats() *version { return &s.versions[len(s.versions)-1] }

func (c *cell) newShow(id room.ID) *show {
	c.shows[id] = &show{cell: c, id: id, budget: c.newBudget(), tracks: map[*speaker]*track{}, details: room.Details{}}
	return c.shows[id]
}

// openRooms asks for more rooms than there is capacity for, most of them at once.
func (c *cell) openRooms() {
	for i := range roomsAskedFor {
		s := c.newShow(room.ID(fmt.Sprint("room-", i)))
		at := c.between(0, 5*time.Millisecond)
		if c.chance(0.3) {
			at = c.between(0, troubleTime)
		}
		c.after(at, func() {
			wish := api.NewRoom{Engine: room.Synthetic, Profile: c.profile, Speakers: 3, Host: c.someUser(), Rehearsal: c.staged(0.5)}
			s.ask(control.Request{Open: &wish}, func(r *control.Request) {
				if r.Refusal == nil {
					s.change(room.Join, room.Host, room.Host)
					s.invite()
					s.invite()
					s.keepChangingSeats()
				}
			})
		})
	}
}

func (s *show) change(op room.Op, who, by room.Speaker) {
	s.ask(control.Request{Change: room.Change{Op: op, Speaker: who, By: by}}, func(*control.Request) {})
}

func (s *show) invite() {
	invite := room.Change{Op: room.Invite, By: s.host(), User: s.cell.someUser(), Backstage: s.cell.staged(0.3)}
	s.ask(control.Request{Change: invite}, func(r *control.Request) {
		if r.Refusal == nil {
			s.guests = append(s.guests, r.Event.Speaker)
			s.change(room.Join, r.Event.Speaker, r.Event.Speaker)
		}
	})
}

// keepChangingSeats keeps changing the seats until all is healed. Changes often race, and
// often make no sense.
func (s *show) keepChangingSeats() {
	c := s.cell
	longest := 1500 * time.Millisecond
	if c.trial != nil {
		longest *= c.trial.seatPace
	}
	c.after(c.between(0, longest), func() {
		if c.healed {
			return
		}
		s.keepChangingSeats()
		who := pick(c.world, append([]room.Speaker{room.Host}, s.guests[max(0, len(s.guests)-3):]...))
		for again := true; again; again = c.chance(0.4) {
			switch {
			case c.chance(0.01):
				s.change(room.End, room.Nobody, s.inCharge())
			case c.trial != nil && c.chance(0.01*float64(c.trial.seatPace)):
				s.endAndDelete()
			case c.chance(0.1):
				s.invite()
			case c.moderated && c.chance(0.4):
				s.moderate(who)
			case c.staged(0.7):
				s.restage(who)
			default:
				op := pick(c.world, []room.Op{room.Join, room.Join, room.Leave, room.Kick, room.Mute, room.Mute, room.Unmute, room.Unmute, room.Unmute})
				s.change(op, who, pick(c.world, []room.Speaker{s.inCharge(), who}))
			}
		}
	})
}

// begin has the room's speakers speak, from when the ledger holds it.
func (s *show) begin() {
	s.cell.opened = append(s.cell.opened, s)
	s.cell.outside.every(audioDuration, func() {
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

// endAndDelete ends the room, and usually has its recording deleted soon after, often before its mixer has ended the feed.
func (s *show) endAndDelete() {
	c := s.cell
	s.ask(control.Request{Change: room.Change{Op: room.End, By: s.host()}}, func(r *control.Request) {
		if r.Refusal == nil && !s.seats().Rehearsal && c.chance(0.7) {
			c.after(c.between(0, 3*time.Second), s.deleteRecording)
		}
	})
}
