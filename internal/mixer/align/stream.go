package align

import (
	"math"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/rtc/capture"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

const (
	// maxWaiting bounds the packets of one track that await decoding. It is the longest replay of a 6 Mbit/s
	// camera, which is waitingTime long. A feed that is behind may hold more at that rate. Past it, the older half is dropped.
	maxWaiting  = 6144
	waitingTime = 8 * time.Second
	// stale is how long before a part a packet must have been captured for us to
	// skip it if we can, as after an outage.
	stale = time.Second
	// maxReordering, in ticks, is how far a B-frame may precede the frame before it. That is 16 frames at 25 a second.
	maxReordering = 16 * media.VideoClockRate / 25
	// longQueue is how many parts' worth of packets an inbox must hold, for it to be cheaper to leave them where they are
	// than to move them up after each part.
	longQueue = 6
	// notDue is the place of a packet that waits for a later one to show its age.
	notDue = clock.Time(math.MaxInt64 / 2)
)

// An inbox holds one track's packets, in the order of their numbers, until they are decoded.
type inbox struct {
	packets []packet
	next    int64 // packets before this are done with
	run     run
	// reordered says that the track has B-frames. Their capture bounds follow the order of decoding, and their timestamps do not.
	reordered bool
}

// add keeps p unless it is a duplicate, and returns how many packets made way. The last part was composed for a time.
func (in *inbox) add(p *trunk.Packet, composed clock.Time) (dropped int) {
	in.run.add(p)
	newest := p.Capture
	if len(in.packets) > 0 {
		newest = max(newest, in.packets[len(in.packets)-1].Capture) // A replay may come after what followed it.
	}
	behind := min(newest.Sub(composed), feed.MaxBacklog)
	if len(in.packets) >= maxWaiting*(1+int(max(0, behind)/waitingTime)) {
		dropped = len(in.packets) / 2
		in.drop(dropped)
	}
	i := len(in.packets)
	for i > 0 && in.packets[i-1].Seq > p.Seq {
		i--
	}
	if p.Seq < in.next || i > 0 && in.packets[i-1].Seq == p.Seq {
		return dropped
	}
	if p.Video && i > 0 {
		last := &in.packets[i-1]
		if back := last.Time - p.Time; 0 < back && back <= maxReordering && min(len(p.Payload), len(last.Payload)) > 0 {
			in.reordered = true
		}
	}
	in.packets = slices.Grow(in.packets, 1)[:len(in.packets)+1]
	if i < len(in.packets)-1 {
		copy(in.packets[i+1:], in.packets[i:])
	}
	added := &in.packets[i]
	added.Packet, added.home, added.placed = *p, inFresh, p.Bounds
	return dropped
}

// drop is done with the first n packets, and with any missing among them.
func (in *inbox) drop(n int) {
	if n == 0 {
		return
	}
	if in.next = in.packets[n-1].Seq + 1; len(in.packets) < longQueue*n {
		in.packets = slices.Delete(in.packets, 0, n)
	} else {
		clear(in.packets[:n])
		in.packets = in.packets[n:]
	}
}

// place has the speaker's estimator place each waiting packet, by all that has come so far.
// Whatever may be too far from its place is left out of the mix.
//
// A packet that its relay has dated after the horizon keeps those bounds for now. No place near enough to them could be
// in this part, and a room that is behind would otherwise place its whole backlog again for each part.
func (in *inbox) place(e *capture.Estimator, f fit, horizon clock.Time) {
	if len(in.packets) == 0 {
		return
	}
	newest := &in.packets[len(in.packets)-1]
	tick := float64(time.Second) / float64(newest.AudioRate())
	if newest.Video {
		tick = float64(time.Second) / media.VideoClockRate
	}
	var next *packet // the first after p whose age is not in doubt
	for i := len(in.packets) - 1; i >= 0; i-- {
		p := &in.packets[i]
		if decides := i > 0 && in.packets[i-1].MayBeFresh; p.Capture > horizon && !p.MayBeFresh && !decides {
			p.placed, next = p.Bounds, p
			continue
		}
		if p.Video && next != nil && p.Time == next.Time && p.Bounds == next.Bounds {
			p.placed = next.placed // It is of the same frame.
			continue
		}
		hindsight := p.Bounds
		if !in.reordered {
			hindsight = newest.After(time.Duration(float64(p.Time-newest.Time) * tick))
		} else if p.Sender != 0 && newest.Sender != 0 {
			hindsight = newest.After(p.Sender.Sub(newest.Sender))
		}
		p.placed = f.place(e, p.Bounds, hindsight)
		switch {
		case !p.MayBeFresh:
			next = p
		case next == nil:
			p.placed = capture.Bounds{Capture: notDue, Doubt: capture.Doubt{Unbounded: true}}
		default:
			p.placed = capture.Refresh(p.placed, next.placed.After(time.Duration(float64(p.Time-next.Time)*tick)))
		}
	}
}

// due returns how many packets lead up to the last one captured by a time. Counting
// from the back keeps one packet with a wrong time from holding up the rest.
func (in *inbox) due(by clock.Time) int {
	n := len(in.packets)
	for n > 0 && in.packets[n-1].placed.Capture > by {
		n--
	}
	return n
}

// A stream is what a speaker sends over one connection.
type stream struct {
	id    trunk.Stream
	first clock.Time // the earliest capture time that has come
	// lastAudio and lastVideo are the capture times of the last packets to come. One track may be far behind, so latest is the later.
	lastAudio, lastVideo, latest clock.Time
	// encoder says that the stream is from a sender which only sends, as over WHIP or RTMP.
	encoder bool

	audio  audioTrack
	layers []*layer
}

func newStream(id trunk.Stream, engine media.Engine) *stream {
	return &stream{id: id, first: notDue, audio: audioTrack{inbox: inbox{next: math.MinInt64}, decoder: engine.NewAudioDecoder()}}
}

func (s *stream) layer(id trunk.Layer) *layer {
	for _, l := range s.layers {
		if l.Layer == id {
			return l
		}
	}
	return nil
}

// earliest returns the first capture time after a given one among the packets that await decoding, or notDue.
func (s *stream) earliest(after clock.Time) clock.Time {
	first := firstAfter(s.audio.packets, after, notDue)
	for _, l := range s.layers {
		first = firstAfter(l.packets, after, first)
	}
	return first
}

func (s *stream) receive(from *speaker, p *trunk.Packet, engine media.Engine, composed clock.Time) (dropped int) {
	if len(p.Payload) > 0 {
		if p.Video {
			s.lastVideo = p.Capture
		} else {
			s.lastAudio = p.Capture
		}
		s.first, s.latest = min(s.first, p.Capture), max(s.lastAudio, s.lastVideo)
	}
	if !p.Video {
		from.estimator.Observe(rtc.Audio, p.Bounds)
		return s.audio.add(p, composed)
	}
	from.estimator.Observe(rtc.Video, p.Bounds)
	l := s.layer(p.Layer)
	if l == nil {
		l = &layer{
			Source: trunk.Source{Stream: s.id, Layer: p.Layer}, inbox: inbox{next: math.MinInt64},
			decoder: engine.NewVideoDecoder(), follows: noChain,
		}
		s.layers = append(s.layers, l)
	}
	if len(p.Payload) > 0 {
		l.latest = p.Capture
	}
	return l.add(p, composed)
}
