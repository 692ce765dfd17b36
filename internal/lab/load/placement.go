package load

import (
	"context"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/lab/record"
)

const (
	// lookAhead is how long before a fault we ask where the rooms are: time enough for the answer, and no more.
	lookAhead = 300 * time.Millisecond
	// lookEvery serves for faults that come from outside, at times that we can't know.
	lookEvery = 5 * time.Second
)

// trackMixers keeps the records of the rooms told of their mixers, which signaling does not name. A mixer's fault
// excuses only the rooms that were on it.
func (w *Worker) trackMixers(ctx context.Context, cell int) {
	var looks []record.Time
	for _, f := range w.job.Scenario.Faults {
		looks = append(looks, f.At-lookAhead)
	}
	// Were all shards to ask at one moment, the lists would hold up the cell's other answers.
	turn := lookEvery * time.Duration(w.job.Shard.Index) / time.Duration(max(1, w.job.Shard.Of))
	for at := -lookAhead - turn; at < w.clock.Duration && w.job.Scenario.Backbone == nil; at += lookEvery {
		looks = append(looks, at)
	}
	slices.Sort(looks)
	for _, at := range slices.Compact(looks) {
		if !w.clock.Reach(ctx, at) {
			return
		}
		if !w.hasRoomsIn(cell) {
			continue
		}
		asking, cancel := context.WithTimeout(ctx, time.Second)
		rooms, _ := w.operators[cell].Rooms(asking) // While control can't answer, it moves no room either.
		cancel()
		for _, placed := range rooms {
			if r, ok := w.records[cell].Load(placed.ID); ok {
				r.(*record.Room).Placed(w.clock.Now(), placed)
			}
		}
	}
}

func (w *Worker) hasRoomsIn(cell int) bool {
	for range w.records[cell].Range {
		return true
	}
	return false
}
