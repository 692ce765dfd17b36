package relay

import (
	"testing"

	"kiteline.dev/kiteline/internal/sys/machine"
)

// If the core dropped the benchmark's packets, the relay would look faster than it is.
func TestTheBenchmarkForwardsEveryPacketToEveryListener(t *testing.T) {
	b, err := newBenchmark()
	defer b.close()
	if err != nil {
		t.Fatal(err)
	}
	machine.Fastest(benchmarkRounds, b.round)
	b.core.counts = [counts]uint64{}
	b.round(new(machine.Stopwatch))
	in, out := b.core.counts[countReceived], b.core.counts[countForwarded]
	if in == 0 || out != in*(benchmarkSpeakers-1) {
		t.Errorf("in the last round, %d packets came in and %d were forwarded", in, out)
	}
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
