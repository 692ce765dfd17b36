package sim

import (
	"time"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/feed"
	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/trunk"
)

const (
	keyframeInterval = 2 * time.Second
	// moveAfter is how long a speaker stays with a silent relay.
	moveAfter = 300 * time.Millisecond
	// mappingError is how far a relay's idea of a capture time may be from the truth.
	mappingError = 15 * time.Millisecond
)

// A speaker sends from its first join to the end of the run, whatever it is told.
type speaker struct {
	show *show
	id   room.Speaker
	// poor says that its link loses packets for good, and delivers others too late,
	// until all is healed.
	poor bool
	next [media.Kinds]clock.Time // When its next frames are captured.
	sent [media.Kinds][]*frame

	relay        *relay
	moved        clock.Time // When it came to that relay.
	heard        clock.Time // When the relay was last alive.
	stream       *relayedStream
	seq          [media.Kinds]int64
	offset       time.Duration // How far off that relay's idea of its capture times is.
	lastKeyframe clock.Time
}

func (s *show) newSpeaker(id room.Speaker) *speaker {
	c := s.cell
	sp := &speaker{show: s, id: id, poor: c.chance(0.2)}
	for kind := range sp.next {
		sp.next[kind] = c.now.Add(c.between(0, time.Second/5))
	}
	return sp
}

func frameInterval(p feed.Profile, kind media.Kind) time.Duration {
	if kind == media.Video {
		return p.FrameTime(1)
	}
	return soundLength
}

// speak sends what has been captured by now.
func (sp *speaker) speak() {
	c := sp.show.cell
	sp.connect()
	for k := range sp.next {
		kind := media.Kind(k)
		for ; sp.next[kind] <= c.now; sp.next[kind] = sp.next[kind].Add(frameInterval(c.profile, kind)) {
			f := &frame{speaker: sp, kind: kind, number: len(sp.sent[kind]), captured: sp.next[kind]}
			sp.sent[kind] = append(sp.sent[kind], f)
			if sp.relay != nil {
				sp.send(f)
			}
		}
	}
}

// connect moves to the first of the room's relays that answers, on a new stream.
func (sp *speaker) connect() {
	c, p := sp.show.cell, &sp.show.placement
	alive := func(r *relay) bool { return r != nil && !r.dead && !r.paused }
	primary, standby := c.relays[p.Relay.Run], c.relays[p.Standby.Run]
	if alive(sp.relay) {
		sp.heard = c.now
	}
	to := primary
	if !alive(primary) {
		to = standby
	}
	if to == sp.relay || !alive(to) || !alive(sp.relay) && c.now.Sub(sp.heard) < moveAfter {
		return
	}
	sp.relay, sp.stream = to, &relayedStream{room: sp.show.id, speaker: sp.id}
	sp.seq, sp.offset = [media.Kinds]int64{c.Int64N(1 << 16), c.Int64N(1 << 16)}, c.between(-mappingError, mappingError)
	sp.moved = c.now
	to.streams = append(to.streams, sp.stream)
}

func (sp *speaker) send(f *frame) {
	c := sp.show.cell
	p := trunk.Packet{Capture: f.captured.Add(sp.offset), Time: int64(f.number) * soundSamples, Payload: handle(len(c.frames))}
	c.frames = append(c.frames, f)
	packets := 1
	if f.kind == media.Video {
		f.key = sp.stream.wantsKeyframe || f.captured.Sub(sp.lastKeyframe) >= keyframeInterval
		if f.key {
			sp.stream.wantsKeyframe, sp.lastKeyframe = false, f.captured
		}
		p.Video, packets = true, picturePackets
	}
	for i := range packets {
		p.Key, p.Marker, p.Seq = f.key && i == 0, i == packets-1, sp.seq[f.kind]
		sp.seq[f.kind]++
		delay := c.between(20*time.Millisecond, 150*time.Millisecond)
		if sp.poor && !c.healed && c.chance(0.2) {
			if c.chance(0.2) {
				continue
			}
			delay = c.between(0, 1500*time.Millisecond)
		}
		sp.stream.coming = append(sp.stream.coming, arrival{f.captured.Add(delay), p})
	}
}
