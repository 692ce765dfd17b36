package mixer

import (
	"fmt"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/capture"
	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/feed"
	"kiteline.dev/kiteline/internal/media/synthetic"
	"kiteline.dev/kiteline/internal/mixer/publish"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/trunk"
)

// BenchmarkRooms mixes a core's worth of rooms of six, since one room alone would
// stay in the cache. Each iteration is 50 ms of them all, with no network.
func BenchmarkRooms(b *testing.B) {
	const rooms, speakers, batch = 250, 6, 50 * time.Millisecond
	engine, now := synthetic.NewEngine(feed.Standard), opening
	var seats room.Seats
	var senders [speakers]sender
	for i := range senders {
		seats.Seat[i] = room.Seat{Speaker: room.Speaker(i + 1), Since: 1}
		senders[i] = sender{who: seats.Seat[i].Speaker, camera: synthetic.NewCamera(feed.Standard, uint32(i+1))}
	}
	var all [rooms]*Room
	var heads [rooms]feed.Head
	for i := range all {
		all[i], heads[i].Profile = NewRoom(room.ID(fmt.Sprint(i)), feed.Standard, engine), feed.Standard
		all[i].Seat(now, seats, 1)
		all[i].Hear(now, publish.Outcome{Kind: publish.Resume, Turn: 1})
	}
	var buf []byte
	for b.Loop() {
		now = now.Add(batch)
		var runs [speakers]trunk.Run
		for i := range senders {
			runs[i] = senders[i].upTo(now)
		}
		for _, r := range all {
			for _, run := range runs {
				r.Receive(run)
			}
		}
		for i, r := range all {
			if due, ok := r.Due(now); ok && due <= now {
				part := r.Cut(now).Encode(buf[:0])
				if buf, heads[i].Next = part.Data, part.Number+1; part.Anchor != 0 {
					heads[i].Anchors = []feed.Anchor{{At: part.Anchor}}
				}
				r.Hear(now, publish.Outcome{Kind: publish.Committed, Head: heads[i]})
			}
		}
	}
	b.ReportMetric(float64(b.Elapsed().Microseconds())/now.Sub(opening).Seconds()/rooms, "µs/room-s")
}

// A sender talks for one second in four.
type sender struct {
	who              room.Speaker
	camera           *synthetic.Camera
	frames, slots    int64
	packets, sounded int64
}

func (s *sender) upTo(now clock.Time) trunk.Run {
	run := trunk.Run{Speaker: s.who, Stream: trunk.NewStream(1, uint64(s.who))}
	for ; opening.Add(feed.Standard.FrameTime(uint64(s.frames))) < now; s.frames++ {
		at := opening.Add(feed.Standard.FrameTime(uint64(s.frames)))
		shot, payloads := s.camera.Capture(int64(at))
		for i, payload := range payloads {
			p := trunk.Packet{Video: true, Seq: s.packets, Time: s.frames * 6000, Stamp: capture.Stamp{Capture: at}, Payload: payload}
			p.Key, p.Marker = shot.Key && i == 0, i == len(payloads)-1
			run.Records, s.packets = p.Append(run.Records), s.packets+1
		}
	}
	for ; opening.Add(time.Duration(s.slots)*20*time.Millisecond) < now; s.slots++ {
		if (s.slots/50+int64(s.who))%4 == 0 {
			p := trunk.Packet{Seq: s.sounded, Time: s.slots * 160, Stamp: capture.Stamp{Capture: opening.Add(time.Duration(s.slots) * 20 * time.Millisecond)}}
			p.Payload = synthetic.NewMicrophone(feed.Standard, uint32(s.who)).Capture(nil, uint32(s.slots), int64(p.Capture))
			run.Records, s.sounded = p.Append(run.Records), s.sounded+1
		}
	}
	return run
}
