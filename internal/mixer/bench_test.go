package mixer

import (
	"testing"

	"kiteline.dev/kiteline/internal/sys/machine"
)

// BenchmarkRooms mixes a core's worth of rooms of six, since one room alone would
// stay in the cache. Each iteration is one second of them all.
func BenchmarkRooms(b *testing.B) {
	const rooms = 250
	mixing := newBenchmark(rooms)
	for b.Loop() {
		mixing.round(new(machine.Stopwatch))
	}
	b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N)/rooms, "µs/room-s")
}

func BenchmarkRoomsPerCore(b *testing.B) {
	for b.Loop() {
		rooms, err := measureRoomsPerCore()
		if err != nil {
			b.Fatal(err)
		}
		b.ReportMetric(rooms, "rooms/core")
	}
}

// If the room dropped the benchmark's frames, the mixer would look faster than it is.
func TestTheBenchmarkMixesEverySpeaker(t *testing.T) {
	b := newBenchmark(1)
	machine.Fastest(benchmarkRounds, b.round)
	const frames = 15 * benchmarkSpeakers * benchmarkRounds
	if r := b.rooms[0].Report(); r.Decoded < frames || r.Late+r.Undecodable > 0 {
		t.Errorf("%d frames should have been mixed, and the room reports %+v", frames, r)
	}
}
