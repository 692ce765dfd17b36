package relay

import (
	"image"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/relay/downlink"
	"kiteline.dev/kiteline/internal/relay/packetlog"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/rtc/capture"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

const (
	// encoderReach is how long an encoder's last keyframe is kept for a new mixer, since an encoder may ignore keyframe requests. It is
	// x264's default GOP of 250 frames at 25 a second, plus the length of a replay.
	encoderReach = 10*time.Second + packetlog.Window
	// maxKeyframes bounds the list of a layer's keyframes. The oldest is forgotten.
	maxKeyframes = 32
	// We recognize a keyframe by its SPS. Up to maxLeadIn packets of the frame may precede the SPS. The first packet that overtakes the SPS
	// is among the next maxOvertaking.
	maxLeadIn, maxOvertaking = 4, 64

	// skipAfter is how old a layer's last whole frame must be before we stop waiting for a missing packet, and skip to a later keyframe.
	skipAfter = packetlog.RepairTime

	// bitrateWindow is the time constant of a layer's bitrate. It is one usual GOP, so that keyframes average out.
	bitrateWindow = 2 * time.Second
	// udpOverhead is what UDP and IPv4 add to each datagram, in bytes. With RTP and SRTP, a payload gains wireOverhead.
	udpOverhead  = downlink.UDPOverhead
	wireOverhead = rtc.Overhead + rtc.CSRCSize + udpOverhead
)

// A layer is one encoding of a speaker's camera: a simulcast layer, or the only video of a speaker who sends no simulcast.
type layer struct {
	track
	stream *stream
	id     trunk.Layer
	chain  chain
	reach  reach
	demand keyframeDemand
	meter  meter

	keyframes []keyframe // in order of sequence number

	// The choice among layers uses the next fields. For simulcast that comes from the other relay, that relay reports them.
	bitrate int         // in bits a second on the wire; a stopped layer keeps its last
	size    image.Point // of the last keyframe; known only for simulcast
	stopped bool

	missedSince clock.Time // when another layer first had a frame after this one's last, or 0
	neededAt    clock.Time // when a listener or a mixer last chose it
}

type keyframe struct {
	seq int64
	capture.Bounds
	arrived clock.Time
	from    packetlog.Position // no packet that is needed to decode from this frame on lies earlier in the history
}

// A chain is a layer's unbroken run of whole frames from a keyframe on, which is what can be decoded from the packets that we hold.
type chain struct {
	open    bool       // a keyframe has come
	start   int64      // no packet is missing from start to end
	end     int64      // where the first incomplete frame begins
	scanned int64      // no packet of that frame is missing before this
	capture clock.Time // of the last whole frame
	// The last whole keyframe runs from key to keyEnd. It is of no use if it is before start.
	key, keyEnd int64
}

// running reports whether the sender is sending this layer whenever it sends any.
func (l *layer) running() bool { return !l.stopped }

// simulcast reports whether the layer is one of several that a speaker may send. It then has a history of its own.
func (l *layer) simulcast() bool { return l.id != trunk.OnlyLayer }

func (l *layer) source() trunk.Source { return trunk.Source{Stream: l.stream.id, Layer: l.id} }

// add stores p, unless it is a duplicate.
func (l *layer) add(now clock.Time, p *trunk.Packet) bool {
	if !l.track.add(now, p) {
		return false
	}
	if len(p.Payload) > 0 {
		l.meter.count(now, len(p.Payload)+wireOverhead)
	}
	if p.Key {
		l.reach.barred = l.reach.barred || wrapped(p)
		if len(l.keyframes) == maxKeyframes {
			l.keyframes = slices.Delete(l.keyframes, 0, 1)
		}
		l.keyframes = slices.Insert(l.keyframes, l.keyframeAfter(p.Seq), keyframe{p.Seq, p.Bounds, now, l.firstOfFrame(p)})
	}
	return true
}

// firstOfFrame returns the earliest position in the history of any packet of p's frame or a later one. Such packets may have overtaken p.
func (l *layer) firstOfFrame(p *trunk.Packet) packetlog.Position {
	seq, first := p.Seq, *l.entry(p.Seq)
	for earlier := new(trunk.Packet); l.get(seq-1, earlier) && earlier.Time == p.Time && p.Seq-seq < maxLeadIn; {
		seq--
	}
	for ; seq <= min(l.newest, p.Seq+maxOvertaking); seq++ {
		if at := *l.entry(seq); at > forgotten {
			first = min(first, at)
		}
	}
	return first
}

// keyframeAfter returns the place in l.keyframes of the first that follows seq.
func (l *layer) keyframeAfter(seq int64) int {
	i := len(l.keyframes)
	for i > 0 && l.keyframes[i-1].seq > seq {
		i--
	}
	return i
}

// arrivingKeyframe returns a keyframe that has begun to arrive, and that the chain may yet reach.
func (l *layer) arrivingKeyframe(now clock.Time) (keyframe, bool) {
	if len(l.keyframes) == 0 {
		return keyframe{}, false
	}
	key := l.keyframes[len(l.keyframes)-1]
	return key, key.seq >= l.chain.end && now.Sub(key.arrived) < skipAfter
}

// extendChain takes in the frames that have become whole, and reports whether there were any.
func (l *layer) extendChain(now clock.Time) (grew bool) {
	for c := &l.chain; ; {
		next := 0
		if c.open {
			grew = l.scan() || grew
			next = l.keyframeAfter(c.end)
		}
		if next == len(l.keyframes) || c.open && now.Sub(c.capture) < skipAfter {
			return grew
		}
		key := l.keyframes[next]
		c.open, c.start, c.end, c.scanned, c.capture = true, key.seq, key.seq, key.seq, key.Capture
	}
}

func (l *layer) scan() (grew bool) {
	c := &l.chain
	var p trunk.Packet
	for l.get(c.scanned, &p) {
		padding := len(p.Payload) == 0
		c.scanned++
		switch {
		case padding && c.scanned == c.end+1:
			c.end = c.scanned
		case p.Marker && l.get(c.end, &p):
			// A keyframe's SPS need not be in its first packet: x264 puts an access unit delimiter before it.
			if i := l.keyframeAfter(c.end - 1); i < len(l.keyframes) && l.keyframes[i].seq < c.scanned {
				c.key, c.keyEnd, l.stream.keyed = l.keyframes[i].seq, c.scanned, max(l.stream.keyed, p.Capture)
			}
			c.end, c.capture, grew = c.scanned, p.Capture, true
		}
	}
	return grew
}

// replayFrom returns where a replay must begin so that all that was captured since t decodes. It uses the keyframes' positions and not a
// capture time, because the packets of one frame differ in capture time while a new stream's bounds are still narrowing.
func (l *layer) replayFrom(t clock.Time) packetlog.Position {
	from := l.history.Seek(t)
	for _, key := range slices.Backward(l.keyframes) {
		if from = min(from, key.from); key.Latest() <= t {
			return from
		}
	}
	if l.stream.keyed == 0 {
		return 0 // The packet that shows the first keyframe may be the one that is still missing.
	}
	return from
}

// forget drops what no replay can need.
func (l *layer) forget(now clock.Time) {
	keep := now.Add(-packetlog.Window)
	for len(l.keyframes) > 0 {
		superseded := len(l.keyframes) > 1 && l.keyframes[1].arrived <= keep
		if !superseded && now.Sub(l.keyframes[0].arrived) < max(packetlog.Reach, l.stream.reach) {
			keep = min(keep, l.keyframes[0].arrived, l.history.Written(l.keyframes[0].from))
			break
		}
		l.keyframes = slices.Delete(l.keyframes, 0, 1)
	}
	if now >= l.stream.keptUntil {
		l.history.Forget(keep)
	}
}

// A meter measures a bitrate. It keeps sums of bits and of time that decay together, so it is right from its first reading.
type meter struct {
	bytes         int        // since
	since         clock.Time // the last reading, or the first packet
	bits, seconds float32
}

func (m *meter) count(now clock.Time, bytes int) {
	if m.bytes += bytes; m.since == 0 {
		m.since = now
	}
}

// pause leaves the time until the next packet out of the average.
func (m *meter) pause() { m.bytes, m.since = 0, 0 }

// read returns the bitrate in bits a second. A first keyframe alone would overstate it, so it is 0 at first.
func (m *meter) read(now clock.Time) int {
	if elapsed := now.Sub(m.since); m.since != 0 && elapsed >= capture.MaxFrameGap {
		kept := float32(bitrateWindow) / float32(bitrateWindow+elapsed)
		m.bits, m.seconds = m.bits*kept+float32(8*m.bytes), m.seconds*kept+float32(elapsed.Seconds())
		m.bytes, m.since = 0, now
	}
	if m.seconds == 0 {
		return 0
	}
	return int(m.bits / m.seconds)
}
