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
	// Echoes come every second, so one that is slower than boundLife has been
	// overtaken. After echoPatience without one we stop expecting them.
	boundLife    = 1500 * time.Millisecond
	echoPatience = 20 * time.Second
	// maxHeld is the longest that a sender may hold our report before they echo it.
	// They time that by their own clock, so each second adds half a millisecond of error.
	maxHeld = 10 * time.Second

	// To become sure, a track must show what it would on a path without a queue, give
	// or take leeway, so that it is in step with the other speakers.
	leeway = 25 * time.Millisecond
	// A queue that every echo has met for standingTime is part of the link. Such a link
	// is not a good one, and its speaker would rather be out of step than left out.
	standingTime = 10 * time.Second
	// If every echo so far has met a queue, the least round trip does not show it. So what one has
	// over longTrip counts as a queue too, until it has stood for longPathTime. That keeps a good
	// link's stamps within 60 ms of early, and does not keep a poor link waiting.
	longTrip     = 200 * time.Millisecond
	longPathTime = 6 * time.Second
	// What comes within firstBurst of a track's first packet may all have been held up in the
	// sender, where an echo passes it without meeting any queue.
	firstBurst = 150 * time.Millisecond
	// steadyFrames in a row that come within steadySpread of their floor show that
	// nothing overtakes by much on the uplink.
	steadyFrames, steadySpread = 10, 80 * time.Millisecond
	// unknown is the doubt of that which no echo has bounded.
	unknown = time.Hour
)

// maxDoubt is how late a track may possibly be stamped, and still be mixed. It leaves
// of the 300 ms what the mixer needs to fit sound, or a thin picture, to the feed.
var maxDoubt = [rtc.Kinds]time.Duration{rtc.Audio: 280 * time.Millisecond, rtc.Video: 180 * time.Millisecond}

// A timeline maps one connection's RTP timestamps to the room clock.
//
// It rests on arrival times, which a sender cannot get wrong. The packet whose
// arrival is least late against its timestamp met no queue, so it was captured one
// flight before it arrived, and the timestamps place the others around it.
// Sender reports add what arrivals cannot show, which is how much longer one
// kind took to encode than the other. So wrong, stepping or missing reports cost
// at most maxLag.
//
// The quickest packet may still have been slow. Only an echo can show that it was
// not: an echo left the sender after our report left us, and so did a sender report
// that came with it, and every packet that came behind it. That gives each track an
// earliest time. A track is unsure while that is far from its stamp, and a stamp
// never moves further from it. To become sure it must also show that it met no queue.
type timeline struct {
	flight  time.Duration // the delay of the uplink when it is empty
	left    clock.Time    // all that arrives from now on left the sender after this
	echoed  clock.Time    // when the last fresh echo came
	echoDue clock.Time
	clear   clock.Time    // when something last came that had met no queue
	queued  time.Duration // for how long every echo has met one
	steady  int           // how many frames in a row have come near their floor
	tracks  [rtc.Kinds]trackClock
}

type trackClock struct {
	codec rtc.Codec
	began clock.Time // when the first packet came
	heard clock.Time // and the newest; 0 before the first
	seq   rtc.Seq    // its number
	ticks int64      // its timestamp, widened

	// A transit is an arrival time less a timestamp. These are the least of this
	// window and of the last.
	floors [2]clock.Time
	filled time.Duration

	offset   clock.Time // from a timestamp to the room clock
	earliest clock.Time // the least that the true offset can be
	sure     bool

	report   rtc.Reading
	reported clock.Time // when that came
	inHand   bool       // it is in the datagram that is being read
	skew     clock.Time // the least that the room clock was then ahead of the reports'
}

// note takes in a sender report.
func (t *trackClock) note(now clock.Time, report rtc.Reading) {
	t.skew = t.skew.Add(-now.Sub(t.reported) / driftDivisor)
	if most := now - report.NTP.Time(); t.reported == 0 || t.skew > most {
		t.skew = most.Add(-unknown) // their clock is new to us, or has stepped
	}
	t.report, t.reported, t.inHand = report, now, true
}

func (t *trackClock) widen(wire uint32) int64 { return t.ticks + int64(int32(wire-uint32(t.ticks))) }

func (t *trackClock) floor() clock.Time { return min(t.floors[0], t.floors[1]) }

// goesByReport reports whether only the sender's own word can show that the track is prompt.
func (t *trackClock) goesByReport(now clock.Time) bool {
	return t.reported != 0 && now.Sub(t.began) < firstBurst
}

// stamp returns a packet's widened timestamp and its capture time.
func (l *timeline) stamp(now clock.Time, kind rtc.Kind, h rtc.Header) (int64, clock.Time) {
	t := &l.tracks[kind]
	if l.echoed != 0 && now.Sub(max(l.tracks[rtc.Audio].heard, l.tracks[rtc.Video].heard)) > boundLife {
		l.echoDue = now.Add(echoPatience) // an idle connection has had nothing to echo
	}
	if t.heard == 0 {
		transit := now - t.codec.Time(int64(h.Time))
		t.heard, t.seq, t.ticks, t.floors = now, h.Seq, int64(h.Time), [2]clock.Time{transit, transit}
		t.began, t.earliest = now, transit.Add(-unknown)
		l.place(now, kind, 0)
	}
	ticks := t.widen(h.Time)
	media := t.codec.Time(ticks)
	if h.Seq > t.seq && ticks != t.ticks { // a frame's first packet, and not a straggler
		waited := now.Sub(t.heard)
		t.heard, t.seq, t.ticks = now, h.Seq, ticks
		t.observe(now-media, waited)
		if l.steady++; (now - media).Sub(t.floor()) > steadySpread {
			l.steady = 0
		}
		l.place(now, kind, waited)
		if t.sure && t.reported == 0 {
			l.vouch(now, t, media)
		}
	}
	return ticks, min(now, media+t.offset)
}

// stampResent is stamp for a packet that we asked for. It may be the newest, and
// have left the sender just now, and still say nothing of how late the track is.
func (l *timeline) stampResent(now clock.Time, kind rtc.Kind, h rtc.Header) (int64, clock.Time) {
	t := &l.tracks[kind]
	ticks := t.widen(h.Time)
	return ticks, min(now, t.codec.Time(ticks)+t.offset)
}

// vouch lets a packet that has been placed do as an echo does for the other track. Without
// reports, five pictures a second may never come soon enough after a real one.
func (l *timeline) vouch(now clock.Time, t *trackClock, media clock.Time) {
	l.left = max(l.left, media+t.earliest)
	if now.Sub(media+t.offset) <= l.flight+leeway/2 {
		l.clear = now
	}
}

// place moves a track's offset as its newest packet calls for, and decides whether it is sure.
func (l *timeline) place(now clock.Time, kind rtc.Kind, waited time.Duration) {
	t := &l.tracks[kind]
	l.bound(now, t, waited)
	allowed := maxDoubt[kind]
	if t.sure {
		l.steer(t, l.target(now, kind), waited)
	} else if t.offset = l.target(now, kind); !l.cleared(now, waited) || t.goesByReport(now) {
		allowed = min(allowed, l.flight+max(l.flight/2, leeway))
	}
	t.sure = t.offset.Sub(t.earliest) <= allowed
}

// cleared reports whether something that met no queue came between a running track's last
// packet and this one. Then one of the two met none either, however loose their bound is.
func (l *timeline) cleared(now clock.Time, waited time.Duration) bool {
	return now.Sub(l.clear) <= waited && waited <= maxGap
}

// bound brings a track's earliest offset up to date.
func (l *timeline) bound(now clock.Time, t *trackClock, waited time.Duration) {
	floor := t.floor()
	if t.earliest = t.earliest.Add(-waited / driftDivisor); !t.goesByReport(now) {
		t.earliest = max(t.earliest, floor.Add(-now.Sub(l.left)))
	}
	if t.reported != 0 {
		skew := t.skew.Add(-now.Sub(t.reported) / driftDivisor)
		// A report by which packets came before they were captured is lying.
		if byReport := skew + t.report.NTP.Time() - t.codec.Time(t.widen(t.report.Time)); byReport <= floor {
			t.earliest = max(t.earliest, byReport)
		}
	}
	// No echo can prove more than one on an empty path. A sender that echoes nothing,
	// such as a browser alone in a room, has to be believed.
	if best := floor.Add(-2 * l.flight); t.earliest > best || now > l.echoDue {
		t.earliest = best
	}
}

func (t *trackClock) observe(transit clock.Time, waited time.Duration) {
	drift := waited / driftDivisor
	if t.floor().Sub(transit) > stepAbove+drift {
		// A queue has gone at a stroke, or the timestamps have jumped. Only new evidence can tell.
		t.earliest, t.reported, t.sure = transit.Add(-unknown), 0, false
	}
	if waited > floorWindow {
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

func (l *timeline) steer(t *trackClock, target clock.Time, waited time.Duration) {
	// Packets that are late because of a queue were not captured later.
	target = min(target, max(t.offset, t.earliest.Add(l.flight)))
	miss := target.Sub(t.offset)
	// A packet that came sooner than we thought possible proves us wrong, at once.
	if miss > 0 && miss <= stepAbove {
		miss = miss * min(waited, slewTime) / slewTime
	}
	t.offset = t.offset.Add(miss)
}

// wantsEcho reports whether a speaker is sending what we cannot place, or is about to:
// after a move, their first report comes before their first picture.
func (l *timeline) wantsEcho(now clock.Time) bool {
	for kind := range l.tracks {
		t := &l.tracks[kind]
		if !t.sure && now.Sub(t.heard) < maxGap || now.Sub(t.reported) < maxGap && now.Sub(l.echoed) > maxHeld {
			return true
		}
	}
	return false
}

// measure takes in what an echo that has just come shows of the path.
func (l *timeline) measure(now clock.Time, p *path) {
	prompt, longest := p.latest <= p.least+leeway, longTrip
	if l.queued += min(now.Sub(l.echoed), boundLife); prompt && p.latest <= longTrip+tripJitter {
		l.queued = 0
	}
	if l.queued == 0 || prompt && l.queued > longPathTime || l.queued > standingTime {
		l.clear = now
	}
	if l.queued > longPathTime {
		longest = maxTrip
	}
	l.flight, l.echoed, l.echoDue = min(p.least, longest)/2, now, now.Add(echoPatience)
	left, reports := now.Add(-p.latest), false
	for kind := range l.tracks {
		t := &l.tracks[kind]
		if reports = reports || t.reported != 0; t.inHand {
			t.skew = max(t.skew, left-t.report.NTP.Time())
		}
	}
	// On an unsteady path the echo may have overtaken older packets. A sender
	// without reports has no other witness, so theirs counts even if it met a queue.
	steady := p.quick() || l.steady >= steadyFrames && p.latest <= maxTrip
	if steady && (p.queue() == 0 || !reports) {
		l.left = max(l.left, left)
	}
}

// endReports says that a datagram of reports has been read.
func (l *timeline) endReports() {
	for kind := range l.tracks {
		l.tracks[kind].inHand = false
	}
}
