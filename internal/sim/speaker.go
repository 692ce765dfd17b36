package sim

import (
	"time"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/rtc/capture"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

const (
	keyframeInterval = 2 * time.Second
	// moveAfter is how long a speaker stays with a silent relay.
	moveAfter = 300 * time.Millisecond
	// A speaker's first sender reports on a connection are firstReports apart, and the gap doubles up to a second.
	firstReports = 60 * time.Millisecond
)

// A speaker sends from its first join to the end of the run, whatever it is told.
type speaker struct {
	show *show
	id   room.Speaker
	// poor says that its link loses packets for good, and delivers others too late,
	// until all is healed.
	poor bool
	// good says that its link never has a queue, and is within what the scenarios call good.
	good bool
	// up and down are the queues on its link now. They come and go until all is healed.
	up, down time.Duration
	// Its own clock is offset ahead of the true time at startTime, and gains ppm.
	offset time.Duration
	ppm    int64

	next [media.Kinds]clock.Time // When its next frames are captured.
	sent [media.Kinds][]*frame

	relay        *relay
	moved        clock.Time // When it came to that relay.
	heard        clock.Time // When the relay was last alive.
	stream       *relayedStream
	seq          [media.Kinds]int64
	rtpBase      [media.Kinds]uint32
	reportAt     clock.Time
	reportGap    time.Duration
	lastKeyframe clock.Time
}

func (s *show) newSpeaker(id room.Speaker) *speaker {
	c := s.cell
	sp := &speaker{show: s, id: id, poor: c.chance(0.2), offset: c.between(-time.Hour, time.Hour), ppm: c.Int64N(1001) - 500}
	for kind := range sp.next {
		sp.next[kind] = c.now.Add(c.between(0, time.Second/5))
	}
	sp.good = c.goodLinks > 0 && c.chance(c.goodLinks)
	sp.drawQueues()
	return sp
}

// drawQueues gives each direction of the link a queue of up to 3 s, or more often none, for a while.
func (sp *speaker) drawQueues() {
	c := sp.show.cell
	for _, queue := range [...]*time.Duration{&sp.up, &sp.down} {
		if *queue = 0; c.chance(0.1) {
			*queue = c.between(0, pick(c.world, []time.Duration{300 * time.Millisecond, 3 * time.Second}))
		}
	}
	c.after(c.between(0, 4*time.Second), sp.drawQueues)
}

// delay returns how long a packet takes on a direction of the link that has this queue, or false if it is lost.
func (sp *speaker) delay(queue time.Duration) (time.Duration, bool) {
	c := sp.show.cell
	if sp.good {
		return c.between(40*time.Millisecond, 60*time.Millisecond), true
	}
	if c.healed {
		queue = 0
	} else if sp.poor && c.chance(0.2) {
		return c.between(0, 1500*time.Millisecond), !c.chance(0.2)
	}
	return queue + c.between(20*time.Millisecond, 150*time.Millisecond), true
}

// ownTime returns what the speaker's clock shows at a true time.
func (sp *speaker) ownTime(t clock.Time) clock.Time {
	return t.Add(sp.offset + t.Sub(startTime)/1e6*time.Duration(sp.ppm))
}

func (sp *speaker) timestamp(kind media.Kind, t clock.Time) uint32 {
	codec := rtc.PCMU
	if kind == media.Video {
		codec = rtc.H264
	}
	return sp.rtpBase[kind] + uint32(codec.Ticks(sp.ownTime(t)))
}

// report sends both tracks' sender reports, and a receiver report, which gives the relay the RTT.
func (sp *speaker) report() {
	now := sp.show.cell.now
	sp.reportAt, sp.reportGap = now.Add(sp.reportGap), min(2*sp.reportGap, time.Second)
	up, arrives := sp.delay(sp.up)
	a := arrival{at: now.Add(up)}
	for kind := range media.Kind(media.Kinds) {
		reading := rtc.Reading{NTP: rtc.NTPAt(sp.ownTime(now)), Time: sp.timestamp(kind, now)}
		a.reports = append(a.reports, capture.Report{SSRC: uint32(kind), Reading: reading})
	}
	if down, heard := sp.delay(sp.down); heard {
		a.echo = &capture.ReceiverReport{RTT: up + down}
	}
	if arrives {
		sp.stream.coming = append(sp.stream.coming, a)
	}
}

func frameInterval(p feed.Profile, kind media.Kind) time.Duration {
	if kind == media.Video {
		return p.FrameTime(1)
	}
	return audioDuration
}

// speak sends what has been captured by now.
func (sp *speaker) speak() {
	c := sp.show.cell
	if sp.connect(); sp.relay != nil && c.now >= sp.reportAt {
		sp.report()
	}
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
	sp.relay, sp.stream = to, &relayedStream{room: sp.show.id, speaker: sp.id, capture: capture.NewConnection(c.now, rtc.PCMU, 0)}
	sp.seq, sp.rtpBase = [media.Kinds]int64{c.Int64N(1 << 16), c.Int64N(1 << 16)}, [media.Kinds]uint32{c.Uint32(), c.Uint32()}
	sp.moved, sp.reportAt, sp.reportGap = c.now, c.now, firstReports
	to.streams = append(to.streams, sp.stream)
	to.cpu.charge(handshakeCost)
}

func (sp *speaker) send(f *frame) {
	c := sp.show.cell
	p := trunk.Packet{Time: int64(sp.timestamp(f.kind, f.captured)), Payload: handle(len(c.frames))}
	c.frames = append(c.frames, f)
	packets := 1
	if f.kind == media.Video {
		f.key = sp.stream.wantsKeyframe || f.captured.Sub(sp.lastKeyframe) >= keyframeInterval
		if f.key {
			sp.stream.wantsKeyframe, sp.lastKeyframe = false, f.captured
		}
		p.Video, packets = true, videoPackets
	}
	for i := range packets {
		p.Key, p.Marker, p.Seq = f.key && i == 0, i == packets-1, sp.seq[f.kind]
		sp.seq[f.kind]++
		if delay, arrives := sp.delay(sp.up); arrives {
			sp.stream.coming = append(sp.stream.coming, arrival{at: f.captured.Add(delay), Packet: p})
		}
	}
}
