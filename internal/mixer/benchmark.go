package mixer

import (
	"errors"
	"fmt"
	"time"

	"kiteline.dev/kiteline/internal/media/synthetic"
	"kiteline.dev/kiteline/internal/mixer/publish"
	"kiteline.dev/kiteline/internal/node/tariff"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc/capture"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/machine"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// The benchmark mixes standard rooms of six with the synthetic engine, in virtual time and with no network.
// Each round is one segment.
const (
	benchmarkSpeakers, benchmarkRounds = 6, 24
	benchmarkStart                     = clock.Time(1_800_000_000e9)
	// batchesPerSecond is how often a trunk delivers packets.
	batchesPerSecond = 20
	// benchmarkShare is the benchmark's CPU time for a room, over that of a room on a full mixer. The rest is
	// TLS, packs, commits and cache misses. journal/admission.md has the measurements.
	benchmarkShare = 0.8
)

// benchmarkPrice is that of the benchmark's room.
var benchmarkPrice = tariff.Of(&room.Placement{}).Mixer(benchmarkSpeakers)

// These are for the mixer's [tariff.Gauge], which takes over from the benchmark as rooms come.
const (
	// gaugeTrust leaves a steady mixer a twentieth of its cores for catching up after a takeover.
	gaugeTrust = 1.05
	// usualUse is the least share of its price that a synthetic room counts if all its cameras are on.
	usualUse = 0.87
)

// A benchmark is some rooms that all have the same speakers.
type benchmark struct {
	now      clock.Time
	speakers [benchmarkSpeakers]benchmarkSpeaker
	rooms    []*Room
	heads    []feed.Head
	buffer   []byte
}

// measureRoomsPerCore returns how many standard rooms of six would keep one core completely busy.
func measureRoomsPerCore() (float64, error) {
	b := newBenchmark(1)
	spent := machine.Fastest(benchmarkRounds, b.round)
	if b.heads[0].Next < (benchmarkRounds-1)*feed.PartsPerSegment {
		return 0, errors.New("the benchmark's room made too few parts")
	}
	return benchmarkShare / spent.Seconds(), nil
}

func newBenchmark(rooms int) *benchmark {
	b, engine := &benchmark{now: benchmarkStart}, synthetic.NewEngine(feed.Standard)
	var seats room.Seats
	for i := range b.speakers {
		seats.Seat[i] = room.Seat{Speaker: room.Speaker(i + 1), Since: 1}
		b.speakers[i] = benchmarkSpeaker{who: seats.Seat[i].Speaker, camera: synthetic.NewCamera(feed.Standard, uint32(i+1))}
	}
	for i := range rooms {
		r := NewRoom(room.ID(fmt.Sprint(i)), feed.Standard, engine)
		r.Seat(b.now, seats, 1)
		r.Hear(b.now, publish.Outcome{Kind: publish.Resume, Turn: 1})
		b.rooms, b.heads = append(b.rooms, r), append(b.heads, feed.Head{Profile: feed.Standard})
	}
	return b
}

// round plays one second, and times the mixer's part of it.
func (b *benchmark) round(watch *machine.Stopwatch) {
	for range batchesPerSecond {
		b.now = b.now.Add(time.Second / batchesPerSecond)
		var runs [benchmarkSpeakers]trunk.Run
		for i := range runs {
			runs[i] = b.speakers[i].upTo(b.now)
		}
		watch.Time(func() { b.mix(runs[:]) })
	}
}

func (b *benchmark) mix(runs []trunk.Run) {
	for _, r := range b.rooms {
		for _, run := range runs {
			r.Receive(run)
		}
	}
	for i, r := range b.rooms {
		if due, ok := r.Due(b.now); ok && due <= b.now {
			part := r.Cut(b.now).Encode(b.buffer[:0])
			if b.buffer, b.heads[i].Next = part.Data, part.Number+1; part.Anchor != 0 {
				b.heads[i].Anchors = []feed.Anchor{{At: part.Anchor}}
			}
			r.Hear(b.now, publish.Outcome{Kind: publish.Committed, Head: b.heads[i]})
		}
	}
}

// A benchmarkSpeaker talks for a quarter of each second.
type benchmarkSpeaker struct {
	who              room.Speaker
	camera           *synthetic.Camera
	frames, slots    int64
	packets, sounded int64
}

func (s *benchmarkSpeaker) upTo(now clock.Time) trunk.Run {
	run := trunk.Run{Speaker: s.who, Stream: trunk.NewStream(1, uint64(s.who))}
	for ; benchmarkStart.Add(feed.Standard.FrameTime(uint64(s.frames))) < now; s.frames++ {
		at := benchmarkStart.Add(feed.Standard.FrameTime(uint64(s.frames)))
		shot, payloads := s.camera.Capture(int64(at))
		for i, payload := range payloads {
			p := trunk.Packet{Video: true, Seq: s.packets, Time: s.frames * 6000, Bounds: capture.Bounds{Capture: at}, Payload: payload}
			p.Key, p.Marker = shot.Key && i == 0, i == len(payloads)-1
			run.Records, s.packets = p.Append(run.Records), s.packets+1
		}
	}
	for ; benchmarkStart.Add(time.Duration(s.slots)*20*time.Millisecond) < now; s.slots++ {
		if (s.slots+8*int64(s.who))%50 < 12 {
			p := trunk.Packet{Seq: s.sounded, Time: s.slots * 160, Bounds: capture.Bounds{
				Capture: benchmarkStart.Add(time.Duration(s.slots) * 20 * time.Millisecond),
			}}
			p.Payload = synthetic.NewMicrophone(feed.Standard, uint32(s.who)).Capture(nil, uint32(s.slots), int64(p.Capture))
			run.Records, s.sounded = p.Append(run.Records), s.sounded+1
		}
	}
	return run
}
