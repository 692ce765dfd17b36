package relay

import (
	"cmp"
	"image"
	"slices"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/trunk"
)

// A stream is what we hold of one speaker's audio and video, as sent on one connection between a join or
// an unmute and the next mute.
type stream struct {
	id      trunk.Stream
	source  uint64 // see trunk.Run
	speaker room.Speaker
	seat    uint8
	local   bool // it came from the speaker, not from the other relay
	ended   bool
	// revision changes with the state of any simulcast layer, of which the other relay must then be told.
	revision uint32

	// history holds what every subscriber gets: the audio, and the video too unless that is simulcast.
	history history
	archive *archive // the room's
	audio   track
	layers  []*layer   // lowest first
	keyed   clock.Time // the capture time of the latest whole keyframe, in any layer

	// A stream without simulcast is one block of memory, so that one prefetch brings all of it.
	ranked [trunk.Layers]*layer
	first  layer
}

func newStream(id trunk.Stream, speaker room.Speaker, archive *archive) *stream {
	s := &stream{id: id, speaker: speaker, history: history{spare: archive.spare}, archive: archive}
	s.audio, s.layers = track{history: &s.history, index: make([]position, firstAudioIndex)}, s.ranked[:0]
	return s
}

func kindOf(p *trunk.Packet) rtc.Kind {
	if p.Video {
		return rtc.Video
	}
	return rtc.Audio
}

// simulcast reports whether the stream's video comes in layers that subscribers choose among.
func (s *stream) simulcast() bool { return len(s.layers) > 0 && s.layers[0].simulcast() }

// layer returns the layer of that id, which it adds if it is new.
func (s *stream) layer(id trunk.Layer) *layer {
	for _, l := range s.layers {
		if l.id == id {
			return l
		}
	}
	l := &s.first
	if len(s.layers) > 0 {
		l = new(layer)
	}
	*l = layer{stream: s, id: id, track: track{history: &s.history, index: make([]position, firstVideoIndex)}}
	if l.simulcast() {
		l.history = &history{spare: s.history.spare}
	}
	s.layers = append(s.layers, l)
	s.rank()
	return l
}

// inherit takes over the simulcast layers of the connection's stream before a mute, which may be nil.
// Otherwise only a keyframe of each would show which is the lowest.
func (s *stream) inherit(before *stream) {
	if before != nil && before.simulcast() {
		s.setStates(trunk.Run{Records: before.appendStates(nil)})
	}
}

// rank sorts the layers by size, since senders list them in either order. One whose size is not known goes last.
func (s *stream) rank() {
	s.revision++
	area := func(l *layer) uint { return uint(l.size.X*l.size.Y - 1) }
	slices.SortFunc(s.layers, func(a, b *layer) int { return cmp.Or(cmp.Compare(area(a), area(b)), cmp.Compare(a.id, b.id)) })
}

// observe updates the state of the layers by a new simulcast packet from the speaker.
//
// A sender stops a layer without a word when it lacks bandwidth or CPU. Silence alone does not show that, since a still
// screen has few frames in any layer. So a layer counts as stopped once the others have gone on for videoPause without it.
func (s *stream) observe(now clock.Time, from *layer, p *trunk.Packet) {
	if p.Key {
		if size := rtc.FrameSize(p.Codec(), p.Payload); size != from.size && size != (image.Point{}) {
			from.size = size
			s.rank()
		}
	}
	if len(p.Payload) == 0 || p.Seq != from.newest { // Padding and retransmissions go on after a stop.
		return
	}
	for _, l := range s.layers {
		if l.missedSince = cmp.Or(l.missedSince, now); l == from {
			l.missedSince = 0
		}
		if stopped := l != from && (l.stopped || now.Sub(l.missedSince) > videoPause); stopped != l.stopped {
			l.stopped = stopped
			l.meter.pause()
			s.revision++
		}
	}
}

// appendStates appends the state of each layer, for the other relay.
func (s *stream) appendStates(b []byte) []byte {
	for _, l := range s.layers {
		b = trunk.LayerState{Layer: l.id, Stopped: l.stopped, Size: l.size, Bitrate: l.bitrate}.Append(b)
	}
	return b
}

// setStates takes the other relay's word on the layers of one of its streams.
func (s *stream) setStates(run trunk.Run) {
	for state := range run.LayerStates() {
		l := s.layer(state.Layer)
		l.stopped, l.size, l.bitrate = state.Stopped, state.Size, state.Bitrate
	}
	s.rank()
}

// layerFor returns the highest running layer at or below a place in s.layers, or else the lowest running one.
// The stream must have a layer.
func (s *stream) layerFor(target int) *layer {
	best := s.layers[0]
	for i, l := range s.layers {
		if l.running() && (i <= target || !best.running()) {
			best = l
		}
	}
	return best
}

// captured returns the capture time of the last whole frame, in any layer.
func (s *stream) captured() (t clock.Time) {
	for _, l := range s.layers {
		t = max(t, l.chain.capture)
	}
	return t
}

// tidy measures the layers, drops what no replay can need, and reports whether anything is left.
func (s *stream) tidy(now clock.Time) (holds bool) {
	for _, l := range s.layers {
		if s.local || !l.simulcast() {
			l.bitrate = l.meter.read(now)
		}
		l.forget(now)
		holds = holds || len(l.history.pages) > 0
	}
	if len(s.layers) == 0 || s.simulcast() {
		s.forget(nil, now.Add(-replayTime))
	}
	s.revision++
	return holds || len(s.history.pages) > 0
}

// forget drops the pages in which nothing has arrived since t from the history of a layer, or the stream's own
// if that is nil. They go to the archive if a mixer may still need them.
func (s *stream) forget(l *layer, t clock.Time) {
	h := s.historyOf(l)
	if (s.ended || s.archive.overdue) && s.archives(l) {
		s.archive.take(s, h, h.before(t))
	}
	h.forget(t)
}

func (s *stream) historyOf(l *layer) *history {
	if l == nil {
		return &s.history
	}
	return l.history
}

// archives reports whether a mixer may need a layer, or the stream's own history if that is nil.
func (s *stream) archives(l *layer) bool {
	return l == nil || !l.simulcast() || l.stopped || s.layersFor(s.archive.wants[s.seat]).Has(l.id)
}

// archiveAll has the archive take a copy of all that a mixer may need, up to the newest packet.
func (s *stream) archiveAll() {
	s.archive.take(s, &s.history, len(s.history.pages))
	for _, l := range s.layers {
		if s.archives(l) {
			s.archive.take(s, l.history, len(l.history.pages))
		}
	}
}

func (s *stream) end() {
	s.ended = true
	s.forget(nil, never)
	for _, l := range s.layers {
		s.forget(l, never)
	}
}
