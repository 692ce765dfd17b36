package align

import (
	"errors"
	"math"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/capture"
	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/trunk"
)

const (
	// maxWaiting bounds the packets of one track that await decoding. It is four
	// seconds of a 2.5 Mbit/s camera. Past it, the older half is dropped.
	maxWaiting = 1024
	// stale is how long before a part a packet must have been captured for us to
	// skip it if we can, as after an outage.
	stale = time.Second
)

// An inbox holds one track's packets, in the order of their numbers, until they are decoded.
type inbox struct {
	packets []packet
	next    int64 // packets before this are done with
}

// add keeps p unless it is a duplicate, and returns how many packets made way.
func (in *inbox) add(p *trunk.Packet) (dropped int) {
	if len(in.packets) == maxWaiting {
		dropped = maxWaiting / 2
		in.drop(dropped)
	}
	i := len(in.packets)
	for i > 0 && in.packets[i-1].Seq > p.Seq {
		i--
	}
	if p.Seq < in.next || i > 0 && in.packets[i-1].Seq == p.Seq {
		return dropped
	}
	in.packets = slices.Insert(in.packets, i, packet{Packet: *p})
	return dropped
}

// drop is done with the first n packets, and with any missing among them.
func (in *inbox) drop(n int) {
	if n > 0 {
		in.next = in.packets[n-1].Seq + 1
		in.packets = slices.Delete(in.packets, 0, n)
	}
}

// place has the speaker's estimator place each waiting packet, by all that has come so far.
// Whatever may be further than tolerance from its place is left out of the mix.
func (in *inbox) place(e *capture.Estimator, tolerance time.Duration) {
	if len(in.packets) == 0 {
		return
	}
	newest := &in.packets[len(in.packets)-1]
	tick := float64(time.Second) / float64(newest.SoundRate())
	if newest.Video {
		tick = float64(time.Second) / media.VideoClockRate
	}
	for i := range in.packets {
		p := &in.packets[i]
		p.placed = e.Place(p.Stamp, newest.After(time.Duration(float64(p.Time-newest.Time)*tick)), tolerance)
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
	id     trunk.Stream
	latest clock.Time // the capture time of the last packet to come

	audio, video inbox
	audioDecoder media.AudioDecoder
	videoDecoder media.VideoDecoder

	// follows is the number of the packet that opens the next delta frame. It is
	// noChain while only a keyframe will do.
	follows  int64
	blocked  bool // at the last part, frames that were due could not be decoded
	payloads [][]byte
}

const noChain = math.MinInt64

func newStream(id trunk.Stream, engine media.Engine) *stream {
	return &stream{
		id: id, audioDecoder: engine.NewAudioDecoder(), videoDecoder: engine.NewVideoDecoder(),
		audio: inbox{next: math.MinInt64}, video: inbox{next: math.MinInt64}, follows: noChain,
	}
}

func (s *stream) receive(from *speaker, p *trunk.Packet) (dropped int) {
	if len(p.Payload) > 0 {
		s.latest = p.Capture
	}
	if p.Video {
		from.estimator.Observe(rtc.Video, p.Stamp)
		return s.video.add(p)
	}
	from.estimator.Observe(rtc.Audio, p.Stamp)
	return s.audio.add(p)
}

// decodeAudio decodes the packets that begin within the part, or before it.
func (s *stream) decodeAudio(to *speaker, g *grid, report *Report) {
	s.audio.place(&to.estimator, maxShift-2*audioSlack)
	due := s.audio.due(g.at.Add(g.length() + audioSlack))
	for _, p := range s.audio.packets[:due] {
		if len(p.Payload) == 0 || p.placed.Unbounded || p.placed.Capture < g.at.Add(-stale) {
			continue
		}
		if to.audioWork > audioBurst*audioSpeed*g.samples {
			to.exceed(media.Audio, errAudioRate, report)
			continue
		}
		decoded, err := s.audioDecoder.Decode(p.Payload, p.Opus)
		if to.audioWork += len(decoded.PCM); err != nil {
			report.Undecodable++
		} else {
			to.audio = insert(to.audio, audioFrame{place{s.id, p.Seq, p.placed, p.Capture}, p.Time * int64(g.sampleRate) / int64(p.SoundRate()), decoded})
		}
	}
	s.audio.drop(due)
}

// decodeVideo decodes the frames that the part could show, and all before
// them: one that is too late to be shown is still needed by the next. Frames
// behind a gap stay, until it is filled or a keyframe passes them.
func (s *stream) decodeVideo(to *speaker, g *grid, report *Report) {
	s.video.place(&to.estimator, maxShift-audioSlack-g.window)
	s.skipStale(g.at.Add(-stale))
	packets, due, done := s.video.packets, s.video.due(g.frame(g.frames-1).Add(g.window)), 0
	for i := 0; i < due; {
		p := &packets[i]
		n := 0
		if p.Key || p.Seq == s.follows {
			n = frameLength(packets[i:])
		}
		if n == 0 {
			i++
			continue
		}
		s.follows = packets[i+n-1].Seq + 1
		if len(p.Payload) > 0 && !s.decodeFrame(packets[i:i+n], to, g, report) {
			s.follows = noChain
		}
		i += n
		done = i
	}
	s.video.drop(done)
	s.askForKeyframe(done == 0, due > done, g.at, report)
}

// skipStale drops all before the last keyframe that is older than a time.
func (s *stream) skipStale(before clock.Time) {
	for i, p := range slices.Backward(s.video.packets[:s.video.due(before)]) {
		if p.Key && (i == 0 || s.video.packets[i-1].Time != p.Time) {
			s.video.drop(i)
			return
		}
	}
}

// frameLength returns how many packets make the frame that opens packets, or 0 if
// it is not whole. Padding between frames counts as a frame of its own.
func frameLength(packets []packet) int {
	first := &packets[0]
	if len(first.Payload) == 0 {
		return 1
	}
	for i := range packets {
		switch p := &packets[i]; {
		case p.Seq != first.Seq+int64(i):
			return 0
		case len(p.Payload) == 0:
		case p.Time != first.Time:
			return i // The sender set no marker.
		case p.Marker:
			return i + 1
		}
	}
	return 0
}

func (s *stream) decodeFrame(packets []packet, to *speaker, g *grid, report *Report) bool {
	if to.credit == 0 {
		report.Overflowed += len(packets)
		to.exceed(media.Video, errFrameRate, report)
		return false
	}
	to.credit--
	s.payloads = s.payloads[:0]
	for _, p := range packets {
		if len(p.Payload) > 0 {
			s.payloads = append(s.payloads, p.Payload)
		}
	}
	decoded, err := s.videoDecoder.Decode(s.payloads)
	if errors.Is(err, media.ErrOverLimit) {
		to.exceed(media.Video, err, report)
		return false
	} else if err != nil {
		report.Undecodable++
		return false
	}
	report.Decoded++
	first := &packets[0]
	if first.placed.Unbounded || first.placed.Capture < g.at.Add(-g.window) {
		report.Late++
	}
	if !first.placed.Unbounded {
		to.frames = insert(to.frames, videoFrame{place: place{s.id, first.Seq, first.placed, first.Capture}, image: decoded})
	}
	return true
}

// askForKeyframe asks once a gap has outlasted a whole part, which is longer
// than any retransmission takes, while the speaker still sends and no keyframe is on its way.
// It asks again with each part. The relay merges the requests, and limits their rate.
func (s *stream) askForKeyframe(stood, waiting bool, at clock.Time, report *Report) {
	stuck := s.blocked && stood && waiting
	s.blocked = waiting
	if !stuck || s.latest < at.Add(-stale) {
		return
	}
	if !slices.ContainsFunc(s.video.packets, func(p packet) bool { return p.Key && p.placed.Capture > at }) {
		report.Stuck = append(report.Stuck, s.id)
	}
}
