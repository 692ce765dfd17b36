package relay

import (
	"time"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/rtc"
)

const (
	// floorWindow is the length of each of the two windows in which we look for
	// the quickest packet. At 15 frames a second it finds the floor under 20 ms of
	// jitter to about a millisecond, and notices a stalled capture within two seconds.
	floorWindow = time.Second
	// maxGap is the most that the wait for one packet counts towards a window, so
	// that a silence, or one burst after a pause, can never fill one.
	maxGap = 250 * time.Millisecond
	// driftDivisor allows a sender's clock 500 ppm while it is silent.
	driftDivisor = 2000
	// slewTime is the time constant with which a small lateness is taken up, and
	// stepAbove the error that is too large to be jitter or drift.
	slewTime  = time.Second
	stepAbove = 200 * time.Millisecond
	// maxLag is the most that we believe one of a sender's encoders to be slower
	// than the other. Reports that say more are lying.
	maxLag = 150 * time.Millisecond

	// maxTrip is the longest round trip by which we place a track. Half of it may be
	// error, and the mix allows 300 ms. A poor link's is at most 340 ms.
	maxTrip = 400 * time.Millisecond
	// boundLife is how long one such round trip speaks for the path. Echoes come
	// every second, and after echoPatience without one we stop expecting them.
	boundLife    = 1500 * time.Millisecond
	echoPatience = 20 * time.Second
	// onTime is how late a packet may be, and still vouch for the other track's first.
	onTime = 100 * time.Millisecond
)

// A timeline maps one connection's RTP timestamps to the room clock.
//
// It rests on arrival times, which a sender cannot get wrong. The packet whose
// arrival is least late against its timestamp met no queue, so it was captured one
// flight before it arrived, and the timestamps place the others around it.
// Sender reports add only what arrivals cannot show, which is how much longer one
// kind took to encode than the other. So wrong, stepping or missing reports cost
// at most maxLag.
//
// The quickest packet may still have been slow, and only a round trip can show that
// it was not. Until one does, a track is unsure; after that, it never moves later
// without one.
type timeline struct {
	// flight is the delay of the uplink when it is empty, and queue how much longer
	// the round trip has been of late.
	flight, queue time.Duration
	bounded       clock.Time    // when the last short round trip ended
	boundedQueue  time.Duration // how much of it was queue
	echoes        bool          // the sender has, at some time
	echoDue       clock.Time
	prompt        clock.Time // when a sure track last had a packet on time
	tracks        [rtc.Kinds]trackClock
}

type trackClock struct {
	codec rtc.Codec
	heard clock.Time // when the newest packet came; 0 before the first
	seq   rtc.Seq    // its number
	ticks int64      // its timestamp, widened

	// A transit is an arrival time less a timestamp. These are the least of this
	// window and of the last.
	floors [2]clock.Time
	filled time.Duration

	offset clock.Time // from a timestamp to the room clock
	sure   bool
	report rtc.Reading
}

func (t *trackClock) widen(wire uint32) int64 { return t.ticks + int64(int32(wire-uint32(t.ticks))) }

func (t *trackClock) floor() clock.Time { return min(t.floors[0], t.floors[1]) }

// stamp returns a packet's widened timestamp and its capture time.
func (l *timeline) stamp(now clock.Time, kind rtc.Kind, h rtc.Header) (int64, clock.Time) {
	t := &l.tracks[kind]
	if l.echoes && now.Sub(max(l.tracks[rtc.Audio].heard, l.tracks[rtc.Video].heard)) > boundLife {
		l.echoDue = now.Add(echoPatience) // an idle connection has had nothing to echo
	}
	if t.heard == 0 {
		transit := now - t.codec.Time(int64(h.Time))
		t.heard, t.seq, t.ticks, t.floors = now, h.Seq, int64(h.Time), [2]clock.Time{transit, transit}
		t.offset = l.target(now, kind)
	}
	ticks := t.widen(h.Time)
	media := t.codec.Time(ticks)
	if h.Seq > t.seq && ticks != t.ticks { // a frame's first packet, and not a resent one
		waited := now.Sub(t.heard)
		t.heard, t.seq, t.ticks = now, h.Seq, ticks
		t.observe(now-media, waited)
		l.steer(now, t, l.target(now, kind), waited)
	}
	if !t.sure && (l.isBounded(now) || now.Sub(l.prompt) < maxGap) {
		// Whatever queue there is may be on either leg.
		t.sure, t.offset = true, l.target(now, kind).Add(-l.boundedQueue/2)
	}
	if t.sure && now.Sub(media+t.offset) < l.flight+onTime {
		l.prompt = now
	}
	return ticks, min(now, media+t.offset)
}

func (t *trackClock) observe(transit clock.Time, waited time.Duration) {
	if waited > floorWindow {
		drift := waited / driftDivisor
		t.floors = [2]clock.Time{t.floors[0].Add(drift), t.floors[1].Add(drift)}
	}
	if t.filled += min(waited, maxGap); t.filled >= floorWindow {
		t.floors, t.filled = [2]clock.Time{transit, t.floors[0]}, 0
	}
	t.floors[0] = min(t.floors[0], transit)
}

// target returns the offset that the evidence now calls for.
func (l *timeline) target(now clock.Time, kind rtc.Kind) clock.Time {
	target := l.tracks[kind].floor().Add(-l.flight)
	own, ok := l.senderTransit(now, kind)
	other, otherOK := l.senderTransit(now, rtc.Audio+rtc.Video-kind)
	if lag := own.Sub(other); ok && otherOK && lag > 0 && lag <= maxLag {
		return target.Add(-lag)
	}
	return target
}

// spoken returns a timestamp as trunk.Packet.Spoken has it.
func (t *trackClock) spoken(ticks int64) uint32 {
	if t.report.NTP == 0 {
		return 0
	}
	at := t.report.NTP.Time() + t.codec.Time(ticks) - t.codec.Time(t.widen(t.report.Time))
	return max(1, uint32(at/clock.Time(time.Millisecond)))
}

// senderTransit returns a track's floor measured from the sender's own clock,
// which both tracks share, if there is a report and the track is running.
func (l *timeline) senderTransit(now clock.Time, kind rtc.Kind) (clock.Time, bool) {
	t := &l.tracks[kind]
	transit := t.floor() + t.codec.Time(t.widen(t.report.Time)) - t.report.NTP.Time()
	return transit, t.report.NTP != 0 && now.Sub(t.heard) < 2*floorWindow
}

func (l *timeline) steer(now clock.Time, t *trackClock, target clock.Time, waited time.Duration) {
	miss := target.Sub(t.offset)
	if miss > 0 {
		// Packets that are late because of a queue were not captured later.
		miss = max(0, miss-l.queue)
		if !l.isBounded(now) {
			miss = min(miss, waited/driftDivisor)
		}
	}
	// A packet that came sooner than we thought possible proves us wrong, at once.
	if miss > 0 && miss <= stepAbove {
		miss = miss * min(waited, slewTime) / slewTime
	}
	t.offset = t.offset.Add(miss)
}

// measure takes in what an echo that has just come shows of a path of some age.
func (l *timeline) measure(now clock.Time, p *path, age time.Duration) {
	l.flight, l.queue, l.echoDue = min(p.least, maxTrip)/2, p.queue(), now.Add(echoPatience)
	if l.echoes = true; p.quick(age) {
		l.bounded, l.boundedQueue = now, max(0, p.latest-p.least-tripJitter)
	}
}

// isBounded reports whether we know that packets are not long on their way just now.
// A sender that echoes nothing, such as a browser alone in a room, has to be believed.
func (l *timeline) isBounded(now clock.Time) bool {
	return now.Sub(l.bounded) < boundLife || now > l.echoDue
}
