package mixer

import (
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/mixer/publish"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/sys/machine"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// BenchmarkRooms mixes a core's worth of rooms of six, since one room alone would
// stay in the cache. Each iteration is one second of them all.
func BenchmarkRooms(b *testing.B) {
	const rooms = 250
	mixing := newBenchmark(feed.Standard, rooms)
	for b.Loop() {
		mixing.round(new(machine.Stopwatch))
	}
	b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N)/rooms, "µs/room-s")
}

// BenchmarkTakeover has 500 successors each take the replay of a room that is 1.5 s behind, and catch up. Their cameras' last
// keyframes are about a second before the head's end.
func BenchmarkTakeover(b *testing.B) {
	const rooms, behind, page = 500, 1500 * time.Millisecond, 16 << 10
	for _, profile := range []feed.Profile{feed.Thin, feed.Standard} {
		first := newBenchmark(profile, 1)
		var replay []trunk.Run
		var latest [benchmarkSpeakers]int // one more than the index of each speaker's last run
		for step := range int((6*time.Second + behind) * batchesPerSecond / time.Second) {
			first.now = first.now.Add(time.Second / batchesPerSecond)
			var runs []trunk.Run
			for i := range first.speakers {
				run := first.speakers[i].upTo(first.now)
				if runs = append(runs, run); step < 4*batchesPerSecond {
					continue
				}
				if at := latest[i] - 1; at >= 0 && len(replay[at].Records)+len(run.Records) <= page {
					replay[at].Records, replay[at].Arrived = slices.Concat(replay[at].Records, run.Records), run.Arrived
				} else {
					replay, latest[i] = append(replay, run), len(replay)+1
				}
			}
			if step < 6*batchesPerSecond {
				first.mix(runs)
			}
		}
		b.Run(string(profile), func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				next := &benchmark{now: first.now, buffers: make([][]byte, rooms), heads: slices.Repeat(first.heads, rooms)}
				for range rooms {
					r := NewRoom("0", profile, first.rooms[0].engine)
					r.Seat(next.now, first.seats, 1)
					r.Hear(next.now, publish.Outcome{Kind: publish.Resume, Turn: 1, Head: first.heads[0]})
					next.rooms = append(next.rooms, r)
				}
				for runs, before := replay, feed.Part(0); next.heads[0].Next != before; runs = nil {
					before = next.heads[0].Next
					next.mix(runs)
				}
				if r := next.rooms[0].Report(); r.Decoded < 2*benchmarkSpeakers*profile.FrameRate() || r.Undecodable > 0 {
					b.Fatalf("the successor reports %+v", r)
				}
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N)/rooms, "µs/room")
		})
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

// If the room dropped the benchmark's frames, the mixer would look faster than it is.
func TestTheBenchmarkMixesEverySpeaker(t *testing.T) {
	b := newBenchmark(feed.Standard, 1)
	machine.Fastest(benchmarkRounds, b.round)
	const frames = 15 * benchmarkSpeakers * benchmarkRounds
	if r := b.rooms[0].Report(); r.Decoded < frames || r.Late+r.Undecodable > 0 {
		t.Errorf("%d frames should have been mixed, and the room reports %+v", frames, r)
	}
}
