package mixer

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/room"
)

func TestWhatFollowsAReturnThatItsRelayMissedIsSavedAndNothingFromOffAir(t *testing.T) {
	for _, ops := range [][2]room.Op{{room.Mute, room.Unmute}, {room.MuteVideo, room.UnmuteVideo}} {
		t.Run(string(ops[1]), func(t *testing.T) {
			s := newTaping(t, false)
			change := func(op room.Op, seats room.Seats) room.Seats { // The relay goes by s.seats, which stay as they are.
				next, _, err := seats.Apply(room.Change{Op: op, Speaker: room.Host, By: room.Host})
				if err != nil {
					t.Fatal(err)
				}
				next.Date(&seats, s.now)
				next.PlaceRevocations(seats.Version, room.Position{Relayed: s.now})
				s.room.Seat(s.now, next, int64(next.Version))
				return next
			}
			s.run(3 * time.Second)
			off, muted := s.now, change(ops[0], s.seats)
			s.run(3 * time.Second)
			on := s.now
			change(ops[1], muted)
			s.run(6 * time.Second)
			affected := func(p logged) bool { return p.Video || ops[0] == room.Mute }
			s.wantAllKept(func(p logged) bool {
				return affected(p) && off.Sub(p.Capture) < 350*time.Millisecond && p.Capture.Sub(on) < room.MaxClockError+tapingSlack*time.Millisecond
			})
			for _, p := range s.log {
				if affected(p) && off <= p.Capture && p.Capture < on && (s.isSaved(p) || s.mixed[frameName{p.Video, p.Capture}]) {
					t.Fatalf("the %v from %v into the mute is served", p.Codec(), p.Capture.Sub(off))
				}
			}
		})
	}
}
