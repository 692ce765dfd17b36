package control

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

func TestARevocationJustAfterARelaysRestartKeepsAllThatItsLastProcessTook(t *testing.T) {
	t.Parallel()
	died := clock.Time(time.Hour)
	replaced := died.Add(50 * time.Millisecond)
	p := room.Placement{Relay: room.Assignment{Node: "relay", Run: 1, Epoch: 1}}
	p.ListSources(1)
	p.Relay = room.Assignment{Node: "relay", Run: 2, Epoch: 2}
	p.ListSources(replaced)
	for now := replaced; now.Sub(replaced) < 2*time.Second; now = now.Add(50 * time.Millisecond) {
		seats := room.Seats{Revocations: room.Revocations{Latest: []room.Revocation{{Version: 1}}}}
		placeRevocations(&seats, 0, &p, room.Position{Relayed: now.Add(-50 * time.Millisecond)}, now)
		x, source := seats.Revocations.Latest[0], p.SourceOf("relay", 1)
		if !x.Follows(died, source, died) {
			t.Errorf("a revocation %v after the death leaves out the last packet before it", now.Sub(died))
		}
		if x.Follows(x.Cutoff.At+1, source, x.Cutoff.At+1) {
			t.Error("a packet from after the cutoff is kept")
		}
		if now.Sub(replaced) > time.Second && x.Cutoff.Covers(source, died) {
			t.Errorf("a revocation %v after the death still waits for that process", now.Sub(died))
		}
	}
}
