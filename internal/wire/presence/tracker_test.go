package presence

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/lab/knownbug"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

const (
	guest    = room.Host + 1
	interval = 500 * time.Millisecond
)

var defaults = Timeouts{SeatTimeout: time.Minute, EmptyRoomTimeout: 5 * time.Minute}

// A rig runs a tracker in virtual time, over one room with a host and a guest on relays a and b.
type rig struct {
	*testing.T
	tracker    *Tracker
	now        clock.Time
	room       ledger.Room
	reports    map[string]*Report // A relay that is missing does not answer.
	conditions Conditions
	last       Outcome
}

func newRig(t *testing.T, timeouts Timeouts) *rig {
	r := &rig{T: t, tracker: NewTracker(timeouts), now: 1e18, room: seatedRoom("r"), conditions: Conditions{LedgerAvailable: true}}
	r.silence()
	return r
}

func seatedRoom(id room.ID) ledger.Room {
	r := ledger.Room{ID: id, Placement: room.Placement{Relay: room.Assignment{Node: "a", Run: 1}, Standby: room.Assignment{Node: "b", Run: 1}}}
	r.Seats = room.Seats{Version: 3, Invited: []room.Speaker{guest}}
	r.Seats.Seat[0], r.Seats.Seat[1] = room.Seat{Speaker: room.Host, Since: 1}, room.Seat{Speaker: guest, Since: 3}
	return r
}

// silence has both relays report these speakers, and receive somebody in another room.
func (r *rig) silence(speakers ...room.Speaker) {
	r.reports = map[string]*Report{}
	for _, name := range []string{"a", "b"} {
		r.reports[name] = &Report{Run: 1, Silent: map[room.ID][]room.Speaker{"r": speakers}, Receiving: true, Expecting: true}
	}
}

// run lets time pass, applies what expires, and returns that with how long it took.
func (r *rig) run(d time.Duration) (changes []string) {
	for start := r.now; r.now.Sub(start) < d; r.now = r.now.Add(interval) {
		for name, report := range r.reports {
			r.tracker.Hear(r.now, name, *report)
		}
		r.last = r.tracker.Step(r.now, r.conditions, func(id room.ID) (ledger.Room, bool) {
			if id != r.room.ID {
				return seatedRoom(id), true
			}
			return r.room, true
		})
		for _, e := range r.last.Expired {
			if e.Room.ID != r.room.ID {
				continue
			}
			for _, c := range e.Changes {
				var err error
				if r.room.Seats, _, err = r.room.Seats.Apply(c); err != nil {
					r.Fatal(err)
				}
				changes = append(changes, fmt.Sprint(c.Op, " ", c.Speaker, " after ", (r.now.Sub(start)+interval).Truncate(time.Second)))
			}
		}
	}
	return changes
}

func (r *rig) expect(d time.Duration, want ...string) {
	r.Helper()
	if got := r.run(d); !slices.Equal(got, want) {
		r.Fatalf("in %v: %q, want %q", d, got, want)
	}
}

func TestASeatIsFreedAfterAMinuteAndAnEmptyRoomEndsAfterFive(t *testing.T) {
	r := newRig(t, defaults)
	r.expect(time.Hour)
	r.silence(room.Host)
	if r.expect(interval); !slices.Equal(r.last.Disconnected["r"], []room.Speaker{room.Host}) {
		t.Errorf("disconnected: %v, want the host", r.last.Disconnected)
	}
	r.expect(time.Hour, "leave 1 after 1m0s") // The show goes on without its host.
	r.silence(guest)
	r.expect(time.Hour, "leave 2 after 1m0s", "end 0 after 5m0s")
}

func TestARoomThatNobodyJoinsEnds(t *testing.T) {
	r := newRig(t, defaults)
	r.room.Seats = room.Seats{}
	r.expect(time.Hour, "end 0 after 5m0s")
}

func TestASpeakerWhoJoinsAgainAtOnceHasAFullMinute(t *testing.T) {
	r := newRig(t, defaults)
	r.silence(guest)
	r.expect(time.Minute+interval, "leave 2 after 1m0s")
	r.room.Seats, _, _ = r.room.Seats.Apply(room.Change{Op: room.Join, Speaker: guest, By: guest})
	r.expect(time.Hour, "leave 2 after 1m0s")
}

func TestNoChangeButAJoinRestartsASeatsTimeout(t *testing.T) {
	r := newRig(t, defaults)
	r.silence(guest)
	for _, op := range []room.Op{room.Mute, room.Unmute, room.Backstage, room.OnStage} {
		r.expect(10 * time.Second)
		r.room.Seats, _, _ = r.room.Seats.Apply(room.Change{Op: op, Speaker: guest, By: room.Host})
	}
	r.expect(time.Hour, "leave 2 after 20s")
}

func TestZeroTurnsATimeoutOff(t *testing.T) {
	r := newRig(t, Timeouts{})
	r.silence(room.Host, guest)
	r.expect(time.Hour)
}

func TestASpeakerWhomOneRelayHearsIsPresent(t *testing.T) {
	for _, name := range []string{"a", "b"} {
		r := newRig(t, defaults)
		r.silence(room.Host, guest)
		r.reports[name].Silent = nil
		if r.expect(time.Hour); len(r.last.Disconnected) > 0 {
			t.Errorf("%v are disconnected, though relay %s hears them", r.last.Disconnected, name)
		}
	}
}

func TestEveryBreakStartsTheCountAgain(t *testing.T) {
	breaks := map[string]func(*rig){
		"the speakers return":       func(r *rig) { r.silence() },
		"the primary is silent":     func(r *rig) { delete(r.reports, "a") },
		"the standby is silent":     func(r *rig) { delete(r.reports, "b") },
		"a relay has restarted":     func(r *rig) { r.reports["b"].Run++ },
		"a relay receives nobody":   func(r *rig) { r.reports["b"].Receiving = false },
		"the ledger is unavailable": func(r *rig) { r.conditions.LedgerAvailable = false },
		"this node is paused":       func(r *rig) { r.now, r.reports = r.now.Add(time.Hour), nil },
	}
	for name, begin := range breaks {
		for _, length := range []time.Duration{3 * time.Second, time.Hour} {
			t.Run(fmt.Sprint(name, " for ", length), func(t *testing.T) {
				r := newRig(t, defaults)
				r.silence(room.Host, guest)
				r.expect(59 * time.Second)
				begin(r)
				r.expect(length)
				r.conditions.LedgerAvailable = true
				r.silence(room.Host, guest)
				r.expect(time.Hour, "leave 1 after 1m0s", "leave 2 after 1m0s", "end 0 after 5m0s")
			})
		}
	}
}

func TestANewRelayStartsTheCountAgainButASwapOrALostReportDoesNot(t *testing.T) {
	r := newRig(t, defaults)
	r.silence(guest)
	r.expect(50 * time.Second)
	p := &r.room.Placement
	p.Standby.Epoch++
	r.expect(29 * time.Second)
	p.Relay, p.Standby = p.Standby, p.Relay
	delete(r.reports, "a")
	r.expect(time.Second)
	r.silence(guest)
	r.expect(time.Hour, "leave 2 after 30s")
}

func TestTheLastSpeakersOfARelayTimeOutOnceTheyHaveStoppedTrying(t *testing.T) {
	r := newRig(t, defaults)
	r.room.Placement.Standby = room.Assignment{}
	r.silence(room.Host, guest)
	r.reports["a"].Receiving = false
	r.expect(30 * time.Second)
	r.reports["a"].Expecting = false
	r.expect(time.Hour, "leave 1 after 30s", "leave 2 after 30s", "end 0 after 4m30s")
}

func TestWhenEveryRoomFallsSilentNothingCountsWithoutASignFromOutside(t *testing.T) {
	for name, test := range map[string]struct{ before, after Conditions }{
		"the streams hang":        {Conditions{true, true, true}, Conditions{true, false, true}},
		"this node had no stream": {Conditions{true, true, false}, Conditions{true, false, false}},
		"the streams were closed": {Conditions{true, true, true}, Conditions{true, false, false}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, defaults)
			r.conditions = test.before
			r.expect(time.Minute)
			r.conditions = test.after
			r.expect(Silence)
			r.silence(room.Host, guest)
			for _, report := range r.reports {
				report.Silent["other"], report.Receiving, report.Expecting = []room.Speaker{guest}, false, false
			}
			if closed := test.before.Signaling && !test.after.Signaling; !closed {
				r.expect(time.Hour)
				r.conditions.Requested = true
			}
			r.expect(2*time.Minute, "leave 1 after 1m0s", "leave 2 after 1m0s")
		})
	}
}

func TestTheOnlyRoomWaitsForASignFromOutsideToo(t *testing.T) {
	r := newRig(t, defaults)
	r.conditions = Conditions{LedgerAvailable: true, Signaling: true}
	r.expect(time.Minute)
	r.silence(room.Host, guest)
	for _, report := range r.reports {
		report.Receiving, report.Expecting = false, false
	}
	r.expect(15 * time.Minute)
	r.conditions.Signaling = false // The kernel has given the streams up.
	r.expect(time.Hour)
	r.conditions.Requested = true
	r.expect(2*time.Minute, "leave 1 after 1m0s", "leave 2 after 1m0s")
}

func TestTheRoomOfACellsLastSpeakerEndsThoughTheyClosedNoStream(t *testing.T) {
	bug, r := knownbug.Expect(t, "A room stays open if a cell's last speaker vanishes"), newRig(t, defaults)
	r.expect(time.Minute)
	r.silence(room.Host, guest)
	for _, report := range r.reports {
		report.Receiving, report.Expecting = false, false
	}
	if r.run(25 * time.Hour); !r.room.Seats.Ended {
		bug.Errorf("it is still open when their tokens have expired")
	}
	r.conditions.Requested = true
	if r.run(defaults.EmptyRoomTimeout + time.Second); !r.room.Seats.Ended {
		t.Error("it stays open after somebody else has come")
	}
}

// BenchmarkStep is one control node's work for one interval, decoding included, in a
// cell of 20,000 rooms of which some have a disconnected speaker.
func BenchmarkStep(b *testing.B) {
	for _, troubled := range []int{0, 200, 20_000} {
		b.Run(fmt.Sprint(troubled), func(b *testing.B) {
			rooms, report := map[room.ID]ledger.Room{}, Report{Run: 1, Silent: map[room.ID][]room.Speaker{}, Receiving: true}
			for i := range 20_000 {
				id := room.ID(fmt.Sprintf("%016d", i))
				if rooms[id] = seatedRoom(id); i < troubled {
					report.Silent[id] = []room.Speaker{guest}
				}
			}
			encoded, _ := json.Marshal(report)
			lookUp := func(id room.ID) (ledger.Room, bool) { return rooms[id], true }
			tracker := NewTracker(defaults)
			for b.Loop() {
				for _, name := range []string{"a", "b"} {
					var r Report
					_ = json.Unmarshal(encoded, &r)
					tracker.Hear(1, name, r)
				}
				tracker.Step(1, Conditions{LedgerAvailable: true}, lookUp)
			}
		})
	}
}
