package relay

import (
	"cmp"
	"image"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/relay/packetlog"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// A stream is what we hold of one speaker's audio and video, as sent on one connection between a join or
// an unmute and the next mute.
type stream struct {
	id      trunk.Stream
	speaker room.Speaker
	seat    uint8
	reach   time.Duration // how long the last keyframe is kept, if that is longer than usual
	// keptUntil is the time until which the stream's video must be kept, because the frames that a stalled link holds depend on it.
	keptUntil clock.Time
	// endedBackstage says that the speaker was backstage when the stream ended.
	endedBackstage bool
	// revision changes with the state of any simulcast layer, so that the other relay is sent the new state.
	revision uint32
	seatedAt clock.Time     // see seat
	log      *packetlog.Log // the room's

	// Each packet uses the fields from local to history. intake.go prefetches them as a range, so keep their order.

	local   bool // the stream comes from the speaker, and not from the other relay
	encoder bool // the last packet came from an encoder
	ended   bool
	// videoPackets counts the video packets that have come, in all layers.
	videoPackets uint32
	clock        senderClock // the connection's senderClock, as of the last packet
	keyed        clock.Time  // the capture time of the latest whole keyframe, in any layer
	ticked       tickMark
	layers       []*layer // lowest first
	audio        track
	// history holds what every subscriber gets: the audio, and the video too unless that is simulcast.
	history packetlog.History

	// These back the field layers. So a stream without simulcast is one block of memory, and can be prefetched without following a pointer.
	ranked [trunk.Layers]*layer
	first  layer
}

func newStream(origin packetlog.Origin, log *packetlog.Log) *stream {
	s := &stream{id: origin.Stream, speaker: origin.Speaker, log: log}
	log.Open(&s.history, origin)
	s.audio, s.layers = track{history: &s.history, index: make([]packetlog.Position, firstAudioIndex)}, s.ranked[:0]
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
	*l = layer{stream: s, id: id, track: track{history: &s.history, index: make([]packetlog.Position, firstVideoIndex)}}
	if l.simulcast() {
		l.history = new(packetlog.History)
		s.log.Open(l.history, s.history.Origin)
	}
	s.layers = append(s.layers, l)
	s.rank()
	return l
}

// inherit copies the state of the simulcast layers from the connection's stream before a mute, which may be nil. Otherwise we would need a
// keyframe of each layer to tell which is the lowest.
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

// setStates applies the other relay's report on the layers of one of its streams.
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

// tidy measures the layers' bitrates, drops what no replay can need, and reports whether any packet is left. want is what the room's
// mixer has asked for of this stream.
func (s *stream) tidy(now clock.Time, want trunk.Want) (holds bool) {
	for _, l := range s.layers {
		if s.local || !l.simulcast() {
			l.bitrate = l.meter.read(now)
		}
		l.forget(now)
		l.history.Unwanted = l.simulcast() && !l.stopped && !s.layersFor(want).Has(l.id)
		holds = holds || !l.history.Empty()
	}
	if len(s.layers) == 0 || s.simulcast() {
		s.history.Forget(now.Add(-packetlog.Window))
	}
	s.revision++
	return holds || !s.history.Empty()
}

// histories yields the stream's own history, and those of its simulcast layers.
func (s *stream) histories(yield func(*packetlog.History) bool) {
	more := yield(&s.history)
	for _, l := range s.layers {
		more = more && (!l.simulcast() || yield(l.history))
	}
}

// setSource moves the stream to a source. See [packetlog.Origin] for appointed.
func (s *stream) setSource(source uint64, appointed clock.Time) {
	if source != s.history.Source {
		for h := range s.histories {
			s.log.Move(h, source)
			h.Appointed = appointed
		}
	}
}

func (s *stream) end() {
	s.ended = true
	for h := range s.histories {
		h.Close()
	}
}
