package mixer

import (
	"errors"
	"fmt"
	"time"

	"kiteline.dev/kiteline/internal/media"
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
	// fixedCores is what a mixer spends on its trunks, packs and commits, however few rooms it has.
	fixedCores = 0.04
	// usualUse is the least share of its price that a synthetic room counts if all its cameras are on.
	usualUse = 0.87
	// codecShare is the share of a real room's CPU that its codec takes.
	codecShare = 0.9
	// setupSeconds is for how many seconds of its price a synthetic room costs before its first part.
	setupSeconds = 1.3
)

// A benchmark is some rooms that all have the same speakers.
type benchmark struct {
	now      clock.Time
	lag      time.Duration // of each part
	speakers [benchmarkSpeakers]benchmarkSpeaker
	seats    room.Seats
	rooms    []*Room
	heads    []feed.Head
	buffers  [][]byte // of each room's last part
}

// measureRoomsPerCore returns how many standard rooms of six would keep one core completely busy.
func measureRoomsPerCore() (float64, error) {
	b := newBenchmark(feed.Standard, 1)
	spent := machine.Fastest(benchmarkRounds, b.round)
	if b.heads[0].Next < (benchmarkRounds-1)*feed.PartsPerSegment {
		return 0, errors.New("the benchmark's room made too few parts")
	}
	return benchmarkShare / spent.Seconds(), nil
}

func newBenchmark(profile feed.Profile, rooms int) *benchmark {
	b, engine := &benchmark{now: benchmarkStart}, synthetic.NewEngine(profile)
	seats := &b.seats
	for i := range b.speakers {
		seats.Seat[i] = room.Seat{Speaker: room.Speaker(i + 1), Since: 1}
		b.speakers[i] = benchmarkSpeaker{profile: profile, who: seats.Seat[i].Speaker, camera: synthetic.NewCamera(profile, uint32(i+1))}
	}
	for i := range rooms {
		r := NewRoom(room.ID(fmt.Sprint(i)), profile, engine)
		r.Seat(b.now, *seats, 1)
		r.Hear(b.now, publish.Outcome{Kind: publish.Resume, Turn: 1})
		b.rooms, b.heads = append(b.rooms, r), append(b.heads, feed.Head{Profile: profile})
		b.buffers = append(b.buffers, nil)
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
			r.Watermark(run.Source, b.now.Add(-time.Second/batchesPerSecond))
			r.Receive(run)
		}
	}
	for i, r := range b.rooms {
		if due, ok := r.Due(b.now); ok && due.Add(b.lag) <= b.now {
			part := r.Cut(b.now).Encode(b.buffers[i][:0])
			b.heads[i].Cursors, b.heads[i].Settled, b.heads[i].Offsets = part.Cursors, part.Settled, part.Offsets
			if b.buffers[i], b.heads[i].Next = part.Data, part.Number+1; part.Anchor != 0 {
				b.heads[i].Anchors = []feed.Anchor{{At: part.Anchor}}
			}
			r.Hear(b.now, publish.Outcome{Kind: publish.Committed, Head: b.heads[i]})
		}
	}
}

// benchmarkBounds returns those of a sender that reports its clock. Placing them costs more than placing a bare time.
func benchmarkBounds(at clock.Time) capture.Bounds {
	return capture.Bounds{Capture: at, Error: time.Second / batchesPerSecond, Sender: capture.SenderTimeAt(at)}
}

// A benchmarkSpeaker talks for a quarter of each second.
type benchmarkSpeaker struct {
	profile          feed.Profile
	who              room.Speaker
	camera           *synthetic.Camera
	frames, slots    int64
	packets, sounded int64
}

func (s *benchmarkSpeaker) upTo(now clock.Time) trunk.Run {
	run := trunk.Run{Speaker: s.who, Stream: trunk.NewStream(1, uint64(s.who)), Source: 1, Arrived: now}
	for ; benchmarkStart.Add(s.profile.FrameTime(uint64(s.frames))) < now; s.frames++ {
		at := benchmarkStart.Add(s.profile.FrameTime(uint64(s.frames)))
		ticks := s.frames * media.VideoClockRate / int64(s.profile.FrameRate())
		shot, payloads := s.camera.Capture(int64(at))
		for i, payload := range payloads {
			p := trunk.Packet{Video: true, Seq: s.packets, Time: ticks, Bounds: benchmarkBounds(at), Payload: payload}
			p.Key, p.Marker = shot.Key && i == 0, i == len(payloads)-1
			run.Records, s.packets = p.Append(run.Records), s.packets+1
		}
	}
	length := synthetic.PacketTime(s.profile)
	for ; benchmarkStart.Add(time.Duration(s.slots)*length) < now; s.slots++ {
		since := time.Duration(s.slots) * length
		if (since+time.Duration(s.who)*time.Second/benchmarkSpeakers)%time.Second < time.Second/4 {
			at := benchmarkStart.Add(since)
			p := trunk.Packet{Seq: s.sounded, Time: s.slots * int64(synthetic.PacketSamples(s.profile)), Bounds: benchmarkBounds(at)}
			p.Payload = synthetic.NewMicrophone(s.profile, uint32(s.who)).Capture(nil, uint32(s.slots), int64(p.Capture))
			run.Records, s.sounded = p.Append(run.Records), s.sounded+1
		}
	}
	return run
}
