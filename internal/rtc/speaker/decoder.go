package speaker

import (
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/media/synthetic"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// maxPending is over 2 s of frames, by when a keyframe has come. The oldest are dropped.
const maxPending = 40

// A decoder finds the moment at which each frame could be decoded: all its
// packets are in and intact, and so is the chain of frames back to a keyframe. It makes no pixels.
type decoder struct {
	pending []pendingFrame // in order of their first packet's arrival
	decoded window
	// stuckSince is when a frame first had to wait, if none has been decoded since.
	stuckSince, heard clock.Time
}

type pendingFrame struct {
	time        uint32
	first, last rtc.Seq // -1 until seen
	packets     rtc.Seq
	checksum    synthetic.Checksum
	shot        synthetic.Shot
	began       clock.Time
}

func (p *pendingFrame) whole() bool {
	return p.first >= 0 && p.packets == p.last-p.first+1 && p.checksum.Intact(int64(p.first))
}

// add takes a packet that it has not had before, and calls play for each frame
// that this makes decodable. If it completes a frame that is not, it returns that frame's tag.
func (d *decoder) add(now clock.Time, packet *packet, play func(synthetic.Shot)) (waiting synthetic.FrameTag) {
	if packet.size == 0 {
		return waiting
	}
	if now.Sub(d.heard) > rtc.Patience/2 {
		d.stuckSince = 0 // whoever stopped in mid-frame, what follows a pause opens afresh
	}
	d.heard = now
	p := d.frameAt(now, packet.Time)
	p.packets++
	p.checksum.Add(int64(packet.Seq), packet.sum)
	if packet.Marker {
		p.last = packet.Seq
	}
	if packet.shot.Source != 0 {
		p.first, p.shot = packet.Seq, packet.shot
		if d.stuckSince == 0 {
			d.stuckSince = now
		}
	}
	whole := p.whole()
	if whole && !d.decodable(p) {
		waiting = p.shot.FrameTag
	}
	// Each frame that is played may make any of the others decodable.
	for i := 0; whole && i < len(d.pending); i++ {
		if p := &d.pending[i]; d.decodable(p) {
			d.decoded.add(p.shot.FrameTag)
			play(p.shot)
			d.pending, d.stuckSince, i = slices.Delete(d.pending, i, i+1), 0, -1
		}
	}
	return waiting
}

func (d *decoder) frameAt(now clock.Time, rtpTime uint32) *pendingFrame {
	for i := len(d.pending) - 1; i >= 0; i-- {
		if d.pending[i].time == rtpTime {
			return &d.pending[i]
		}
	}
	for len(d.pending) >= maxPending || len(d.pending) > 0 && now.Sub(d.pending[0].began) > 2*rtc.Patience {
		d.pending = slices.Delete(d.pending, 0, 1)
	}
	d.pending = append(d.pending, pendingFrame{time: rtpTime, first: -1, last: -1, began: now})
	return &d.pending[len(d.pending)-1]
}

func (d *decoder) decodable(p *pendingFrame) bool {
	return p.whole() && (p.shot.Key || d.decoded.has(p.shot.Source, p.shot.Index-1))
}

// wantsKeyframe reports, once in a while, that repair has given up on the chain.
func (d *decoder) wantsKeyframe(now clock.Time, after time.Duration) bool {
	if d.stuckSince == 0 || now.Sub(d.stuckSince) < after {
		return false
	}
	d.stuckSince = now
	return true
}

// A window remembers which of one source's recent frames have been seen. Its
// span is longer than anything that a relay replays.
type window struct {
	source, newest uint32
	seen           [4]uint64
}

const windowSpan = 64 * uint32(len(window{}.seen))

func (w *window) has(source, index uint32) bool {
	return source == w.source && w.newest-index < windowSpan && w.seen[index%windowSpan/64]&(1<<(index%64)) != 0
}

// add marks a frame, and reports whether it is new. One too old to tell is not.
func (w *window) add(s synthetic.FrameTag) bool {
	if s.Source != w.source || s.Index > w.newest+windowSpan {
		*w = window{source: s.Source, newest: s.Index}
	}
	for w.newest < s.Index {
		w.newest++
		w.seen[w.newest%windowSpan/64] &^= 1 << (w.newest % 64)
	}
	if w.newest-s.Index >= windowSpan || w.has(s.Source, s.Index) {
		return false
	}
	w.seen[s.Index%windowSpan/64] |= 1 << (s.Index % 64)
	return true
}
