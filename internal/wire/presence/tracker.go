package presence

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/problem"
)

// Timeouts says how long an absence may last. They are flags of the control role.
type Timeouts struct {
	SeatTimeout      time.Duration `default:"1m" help:"Free the seat of a speaker who has been disconnected for this long (${default}). 0 means never. Under 30s it may act late: a relay that has lost all its speakers waits that long for them to reconnect."`
	EmptyRoomTimeout time.Duration `default:"5m" help:"End a room in which no speaker has been connected for this long (${default}). 0 means never."`
}

// Validate refuses settings that cannot work.
func (t Timeouts) Validate() error {
	if t.SeatTimeout < 0 || t.EmptyRoomTimeout < 0 {
		return errors.New("--seat-timeout and --empty-room-timeout cannot be negative; 0 turns them off")
	}
	return nil
}

// A Tracker measures absences from the relays' reports. It is a state machine
// that is handed the time, and is not safe for concurrent use. Its memory and its
// work grow with the rooms that the reports name, not with all rooms.
type Tracker struct {
	timeouts Timeouts
	relays   map[string]*witness // by name
	rooms    map[room.ID]*absence
	// outage is when speakers were last unable to connect: the ledger was unavailable, or the cell isolated.
	outage    clock.Time
	isolation isolation
}

// A witness is a relay or a mixer whose latest report is still valid.
type witness struct {
	Report
	// The relay's reports have been unbroken from since to until.
	since, until clock.Time
}

// An occupancy is a speaker in a seat, since the version of their join.
type occupancy struct {
	speaker room.Speaker
	since   uint64
}

func occupancyOf(seat room.Seat, r *ledger.Room) occupancy {
	return occupancy{seat.Speaker, cmp.Or(r.Seats.FirstSince[r.Seats.Find(seat.Speaker)], seat.Since)}
}

// An absence is a room that has a disconnected speaker, or no speaker.
type absence struct {
	relays [2]room.Assignment // that report it
	// seats holds when each seat fell silent. A speaker who takes a seat again between two steps starts from zero.
	seats   map[occupancy]clock.Time
	empty   bool       // no speaker is connected
	emptied clock.Time // since when
}

// An Expiry is the changes that timeouts call for in one room. They may be made
// only if the room's seats and placement are still those in Room.
type Expiry struct {
	Room    ledger.Room
	Changes []room.Change
}

// An Outcome is what a [Tracker] concludes at one step.
type Outcome struct {
	// Disconnected lists, by room and in order of seat, the speakers whom no relay hears.
	Disconnected map[room.ID][]room.Speaker `json:"disconnected,omitempty"`
	// Codecs has, by room, what each speaker's primary reports.
	Codecs map[room.ID][]room.CodecChoice `json:"codecs,omitempty"`
	// Problems has, by room, what its relays and its mixer report, in order and with none twice.
	Problems map[room.ID][]problem.Problem `json:"problems,omitempty"`
	// Expired repeats at each step, until the changes show in the rooms.
	Expired []Expiry `json:"-"`
}

// NewTracker returns a tracker that knows of no absence.
func NewTracker(timeouts Timeouts) *Tracker {
	return &Tracker{timeouts: timeouts, relays: map[string]*witness{}}
}

// Hear takes the report that a node gave when it was asked at a time.
func (t *Tracker) Hear(asked clock.Time, relay string, r Report) {
	w := t.relays[relay]
	if w != nil && asked < w.until {
		return
	}
	// When speakers reach a relay again that none could reach, the fault was probably ours.
	gapInReports := w == nil || w.Run != r.Run || asked.Sub(w.until) > MaxReportAge
	if gapInReports || w.unreachable() && r.Receiving {
		w = &witness{since: asked}
		t.relays[relay] = w
	}
	w.Report, w.until = r, asked
}

// Step brings the absences up to date. lookUp returns a room as the ledger last showed it.
func (t *Tracker) Step(now clock.Time, c Conditions, lookUp func(room.ID) (ledger.Room, bool)) Outcome {
	maps.DeleteFunc(t.relays, func(_ string, w *witness) bool { return now.Sub(w.until) > MaxReportAge })

	out := Outcome{Disconnected: map[room.ID][]room.Speaker{}, Codecs: map[room.ID][]room.CodecChoice{}}
	out.Problems = t.problems(lookUp)
	rooms := make(map[room.ID]*absence, len(t.rooms))
	receiving := false
	for name, w := range t.relays {
		receiving = receiving || w.Receiving
		for id, choices := range w.Codecs {
			r, _ := lookUp(id)
			for _, choice := range choices {
				if p := &r.Placement; p.At(p.SiteOf(choice.Speaker)).Relay.Node == name {
					out.Codecs[id] = append(out.Codecs[id], choice)
				}
			}
			slices.SortFunc(out.Codecs[id], func(a, b room.CodecChoice) int { return r.Seats.Find(a.Speaker) - r.Seats.Find(b.Speaker) })
		}
		for id := range w.Silent {
			r, ok := lookUp(id)
			if !ok || r.Seats.Ended || r.Placement.Relay.Node != name {
				continue // Each room is visited once, by way of its primary.
			}
			witnesses := t.witnesses(&r)
			if witnesses == nil {
				continue
			}
			silent := silentAtAll(&r, witnesses)
			for _, seat := range silent {
				out.Disconnected[id] = append(out.Disconnected[id], seat.Speaker)
			}
			rooms[id] = t.rooms[id].next(now, &r, silent)
			if changes := t.expire(rooms[id], &r, silent, witnesses); len(changes) > 0 {
				out.Expired = append(out.Expired, Expiry{r, changes})
			}
		}
	}
	t.rooms = rooms
	if t.isolation.suspect(now, c, receiving, len(out.Disconnected) > 0) || !c.LedgerAvailable {
		t.outage, out.Expired = now, nil
	}
	return out
}

// problems gathers the reports' problems. A relay's or a mixer's report on a room counts only while it has an assignment there.
func (t *Tracker) problems(lookUp func(room.ID) (ledger.Room, bool)) map[room.ID][]problem.Problem {
	rooms := map[room.ID][]problem.Problem{}
	for name, w := range t.relays {
		for _, group := range w.Problems {
			for _, id := range group.Rooms {
				r, _ := lookUp(id)
				assignments := append(r.Placement.Relays(), r.Placement.Mixer)
				if w.OfEncoders || slices.ContainsFunc(assignments, func(p room.Assignment) bool { return p.Node == name }) {
					rooms[id] = append(rooms[id], group.Problem)
				}
			}
		}
	}
	for id, list := range rooms {
		slices.SortFunc(list, func(a, b problem.Problem) int {
			return cmp.Or(problem.Compare(a, b), cmp.Compare(a.Message, b.Message))
		})
		rooms[id] = slices.CompactFunc(list, func(a, b problem.Problem) bool { return problem.Compare(a, b) == 0 })
	}
	return rooms
}

// witnesses returns the relays of a room, or nil unless all of them report on it.
func (t *Tracker) witnesses(r *ledger.Room) (all []*witness) {
	for _, assignment := range r.Placement.Relays() {
		if assignment.Vacant() {
			continue
		}
		w := t.relays[assignment.Node]
		if w == nil || w.Run != assignment.Run {
			return nil
		}
		if _, reported := w.Silent[r.ID]; !reported {
			return nil
		}
		all = append(all, w)
	}
	return all
}

// silentAtAll returns the seats whose speaker every witness reports as silent.
func silentAtAll(r *ledger.Room, witnesses []*witness) (silent []room.Seat) {
	for _, seat := range r.Seats.Seat {
		hears := func(w *witness) bool { return !slices.Contains(w.Silent[r.ID], seat.Speaker) }
		if seat.Speaker != room.Nobody && !slices.ContainsFunc(witnesses, hears) {
			silent = append(silent, seat)
		}
	}
	return silent
}

// next returns what follows a, which may be nil. What is still absent keeps its start,
// unless the room has other relays now. The same two may have changed places.
func (a *absence) next(now clock.Time, r *ledger.Room, silent []room.Seat) *absence {
	primary, standby := r.Placement.Relay, r.Placement.Standby
	if a == nil || a.relays != [2]room.Assignment{primary, standby} && a.relays != [2]room.Assignment{standby, primary} {
		a = &absence{relays: [2]room.Assignment{primary, standby}}
	}
	seats := make(map[occupancy]clock.Time, len(silent))
	for _, seat := range silent {
		seats[occupancyOf(seat, r)] = cmp.Or(a.seats[occupancyOf(seat, r)], now)
	}
	a.seats = seats
	if !a.empty {
		a.emptied = now
	}
	a.empty = len(silent) == r.Seats.Taken()
	return a
}

// expire returns the changes that a room's absences have lasted long enough for.
func (t *Tracker) expire(a *absence, r *ledger.Room, silent []room.Seat, witnesses []*witness) (changes []room.Change) {
	// Only the time counts that all the witnesses have reported on without a break.
	since, until := t.outage, witnesses[0].until
	for _, w := range witnesses {
		if w.unreachable() {
			return nil
		}
		since, until = max(since, w.since), min(until, w.until)
	}
	lasted := func(start clock.Time, timeout time.Duration) bool {
		return timeout > 0 && until.Sub(max(start, since)) >= timeout
	}
	for _, seat := range silent {
		if lasted(a.seats[occupancyOf(seat, r)], t.timeouts.SeatTimeout) {
			changes = append(changes, room.Change{Op: room.Leave, Speaker: seat.Speaker, Timeout: room.Disconnected})
		}
	}
	if a.empty && lasted(a.emptied, t.timeouts.EmptyRoomTimeout) {
		changes = append(changes, room.Change{Op: room.End, Timeout: room.Empty})
	}
	return changes
}
