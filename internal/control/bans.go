package control

import (
	"context"
	"maps"

	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/bans"
)

// publishBans keeps the list that the edges ask for, until ctx ends. While this node's mirror may be behind, it lets the list go stale.
func (s *server) publishBans(ctx context.Context) {
	changes, rooms := s.mirror.Subscribe(), bans.Rooms{}
	defer changes.Close()
	for again := true; again; again = clock.Sleep(ctx, bans.Interval) {
		for _, id := range changes.Take().Rooms {
			delete(rooms, id)
			if r, _ := s.mirror.Room(id); r.Placement.Booking.Private && len(r.Seats.Identities.Bans) > 0 {
				rooms[id] = r.Seats.Banned()
			}
		}
		if s.hasLedger() && !s.health.Behind(s.monotonic.Now(), s.mirror.Rev()) {
			s.bans.Set(maps.Clone(rooms))
		}
	}
}
