package capture

import (
	"iter"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/rtc"
)

const (
	// Bounds are as far apart as the RTT, queues included, and their midpoint is off by half of any queue that only
	// one direction had. The 80 ms between speakers leave no room for that, so bounds are not passed on until
	// they are within rttJitter of the least RTT, and not much over longRTT, which is a poor link's.
	rttJitter = 25 * time.Millisecond
	longRTT   = 200 * time.Millisecond
	// An RTT that is longer than the [path] may be a queue that every echo has met. After settleTime it counts as the length
	// of the path. After twice that, so does a queue that is known to be one, but has not drained.
	settleTime = 5 * time.Second
	// The least RTT rises by one part in rttCreep with each echo, so that it follows a route that has become longer.
	rttCreep = 128
	// Bounds further apart than maxWidth are of no use unless the path explains them: no time is within 300 ms of both.
	maxWidth = 600 * time.Millisecond

	// A path is steady once the delays of steadyFrames frames in a row have stayed within steadyJitter.
	steadyFrames = 10
	steadyJitter = 80 * time.Millisecond
	// For a sender that does not echo, every believedFrames steady frames stand in for an echo.
	believedFrames = 50

	// A sender is taken for one that does not echo when it has ignored ignoredReports of ours, and the connection is
	// handshakeMultiple times as old as its handshake was long. If a queue may be the cause
	// (see mayYetAnswer), it takes ignoredByReceiver reports, which is about 20 s of probing.
	ignoredReports    = 20
	ignoredByReceiver = 200
	handshakeMultiple = 10
	// No media can leave a sender before its handshake has ended. So a frame that comes within promptStart of that has met no longer queue.
	promptStart = 300 * time.Millisecond

	// A sender that has echoed none of our reports for receiverReportGap is sent ICE checks, but no sooner than checkGap after its last answer.
	receiverReportGap = 2 * time.Second
	checkGap          = 500 * time.Millisecond
	// Audio that comes late after a silence is looked into for resumeProbing. If it is still late then, that is a queue.
	resumeProbing = time.Second
	// Audio that seems tooLate would be too far from its place, if that were only because its timestamps had stood still.
	tooLate = 250 * time.Millisecond
)

// DefaultRTT stands in for an RTT that has not been measured.
const DefaultRTT = 100 * time.Millisecond

// A ReceiverReport is a reception report that names one of our sender reports.
type ReceiverReport struct {
	RTT  time.Duration
	Held time.Duration // by the sender, before they answered
}

// A Report is an RTCP sender report.
type Report struct {
	SSRC uint32
	rtc.Reading
}

// A Connection bounds the capture times of the packets that come over one WebRTC connection.
//
// Where its lower bounds come from depends on the sender:
//   - A sender report that shares a datagram with an echo was written within that RTT. This is exact.
//   - Browsers send the two apart. Then a steady path carried the frames around an echo no slower than the echo itself.
//   - WHIP encoders echo nothing, or too seldom, and nobody echoes at once after a move. The answer to an ICE check does as well.
//   - A sender that answers neither has to be believed: the quickest of a steady run of frames is taken to have met no queue.
type Connection struct {
	tracks [rtc.Kinds]track
	layers []track // of simulcast, after the first to arrive. Each has timestamps of its own.
	early  [rtc.Kinds]earlyReport

	path      path
	uplink    uplink
	minRTT    time.Duration // DefaultRTT before the first echo
	answered  bool
	steady    int           // how many frames in a row have had a steady delay
	ignored   int           // our reports since the last echo
	receives  bool          // the sender has media to receive
	sendOnly  bool          // it never will
	videoLag  time.Duration // see LipSync
	deaf      bool          // it has reported on that media without an echo, so it does not read our reports
	reportDue clock.Time    // no first echo is overdue before this
	idleAt    clock.Time    // when the sender was first heard in the latest silence of their audio
	awayAt    clock.Time    // when they were first known to send to the other relay in that silence
	resumedAt clock.Time    // when that silence ended
	burstAt   clock.Time    // the last frame of the burst that ended it
	burstIn   clock.Time    // and its transit

	securedAt        clock.Time // the end of the handshake
	promptAt         clock.Time // the last frame that was as quick as the first of a prompt track
	receiverReportAt clock.Time // the last echo of a report
	exactAt          clock.Time // the last that came with a sender report
	answeredAt       clock.Time // the last answer to an ICE check
	// expectsExact says that the sender echoed before it sent any media, as a browser on a standby
	// does not, and that it has not since sent a report and an echo apart.
	expectsExact bool
}

// An earlyReport came before any packet had shown which track its SSRC is.
type earlyReport struct {
	Report
	sent interval
	at   clock.Time
}

// NewConnection returns the state of a connection whose DTLS handshake has just ended, and took so long.
func NewConnection(now clock.Time, audio rtc.Codec, handshake time.Duration) Connection {
	return Connection{
		tracks:    [rtc.Kinds]track{rtc.Audio: {codec: audio}, rtc.Video: {codec: rtc.H264}},
		path:      path{least: handshake},
		minRTT:    DefaultRTT,
		securedAt: now,
		reportDue: now.Add(handshakeMultiple * (handshake + DefaultRTT)),
	}
}

// SendOnly notes that the sender can receive no media, like a WHIP encoder. Its frames are then placed by their arrivals and by ICE checks.
//
// Such a sender has nothing to report on, so no echo is waited for, however slow the handshake was. An echo that comes
// all the same is ignored: the next may be 20 s away, and until then nothing would correct a bound that was wrong.
// It is not asked for sender reports either. They serve a move, which it never makes, and the request hangs GStreamer 1.22.
func (c *Connection) SendOnly() { c.sendOnly, c.reportDue = true, 0 }

// SentReport notes that we have sent a sender report, and whether the speaker has media to
// receive. A browser echoes only then.
func (c *Connection) SentReport(receives bool) { c.ignored, c.receives = c.ignored+1, receives }

// WantsReceiverReport reports whether extra sender reports would help, because a running track is still Unbounded.
func (c *Connection) WantsReceiverReport(now clock.Time) bool {
	for t := range c.all() {
		if !t.converged && now.Sub(t.heard) < MaxFrameGap {
			return !c.believed(now)
		}
	}
	return false
}

// WantsCheck reports whether to send an ICE check with a sender report, since the report may not be echoed soon enough.
// A sender of exact reports needs none, and only those show a queue inside it.
func (c *Connection) WantsCheck(now clock.Time) bool {
	overdue := now.Sub(c.receiverReportAt) > receiverReportGap && now.Sub(c.answeredAt) > checkGap
	return now.Sub(c.exactAt) > settleTime && (overdue || c.WantsReceiverReport(now))
}

// Resuming reports whether the audio has just come back from a silence, in which a browser's timestamps stand still if it
// is suspended. Only a round trip and a new sender report tell that from a queue, and none of the audio is mixed meanwhile.
func (c *Connection) Resuming(now clock.Time) bool {
	return now.Sub(c.resumedAt) < resumeProbing && now.Sub(c.exactAt) > settleTime
}

// MayBeFresh reports whether an audio packet, which has just been given its timestamp and stamp, seems old
// only for lack of what [Connection.Resuming] waits for. See [Refresh]. The first after the silence does not count, nor any
// in a burst with it: they may have been on their way when the sender was suspended, and the timestamps would not show it.
func (c *Connection) MayBeFresh(now clock.Time, ticks int64, s Bounds) bool {
	if s.Unbounded || now.Sub(s.Latest()) < tooLate || !c.Resuming(now) {
		return false
	}
	since, gained := now.Sub(c.burstAt), c.burstIn.Sub(now-c.tracks[rtc.Audio].codec.Time(ticks))
	return since >= rttJitter && gained <= since && -gained <= maxJump
}

// AudioLate reports whether the audio has either met a queue or slipped back.
func (c *Connection) AudioLate() bool {
	t := &c.tracks[rtc.Audio]
	return t.level.Sub(t.offset.hi) > maxJump
}

// Answered takes in the answer to an ICE check. Unlike RTCP, one may be sent after the last frame, and then
// says nothing of the frames' path. So it counts as an echo only once a steady frame has followed it: see frame.
// It may also overtake the frames. That does an exact report no harm, so if one is expected, the answer does not count.
func (c *Connection) Answered(now clock.Time, rtt time.Duration) {
	c.Heard(now)
	c.measurePath(rtt)
	if c.answeredAt = now; c.expectsExact {
		return
	}
	c.ignored = 0
	for t := range c.all() {
		if w := &t.window; w.answeredAt == 0 {
			w.answeredAt, w.answer = now, rtt
		}
	}
}

// WantsReport reports whether to ask for a track's sender report. Until one comes, the track's packets have
// no time on the sender's clock, so the mixer cannot place them by what it learned before a move.
func (c *Connection) WantsReport(now clock.Time, ssrc uint32) bool {
	t := c.trackOf(ssrc)
	if t == nil || c.sendOnly {
		return false
	}
	running := now.Sub(t.heard) < MaxFrameGap
	return !t.reported && !t.converged && running && !c.believed(now)
}

func (c *Connection) believed(now clock.Time) bool {
	return now > c.reportDue && (c.ignored >= ignoredByReceiver || c.ignored >= ignoredReports && !c.mayYetAnswer())
}

// provenByHandshake reports whether a sender that has completed no other round trip is still as quick as it was just after its handshake.
func (c *Connection) provenByHandshake(now clock.Time) bool {
	return !c.answered && c.answeredAt == 0 && c.ignored >= ignoredReports && now.Sub(c.promptAt) < MaxFrameGap
}

// Assumed returns how much older than its stamps a track's packets may be. In a sender
// that has to be believed, a standing queue is taken for timestamps that have slipped.
func (c *Connection) Assumed(ssrc uint32) time.Duration {
	t := c.trackOf(ssrc)
	return max(0, t.offset.hi.Sub(t.proven))
}

// mayYetAnswer reports whether a queue could explain why a sender has not echoed. Our reports travel with
// our media, so no queue explains a sender that has reported on the media and has never named a report.
func (c *Connection) mayYetAnswer() bool {
	return c.answeredAt != 0 || c.receives && (c.answered || !c.deaf)
}

// Overloaded notes that the relay is behind. Its own queue must not pass for the length of the path.
func (c *Connection) Overloaded() {
	if !c.path.long() {
		c.path = path{least: c.path.least}
	}
}

// ReportWithoutRTT notes a reception report on our media that names none of our sender reports.
func (c *Connection) ReportWithoutRTT() { c.deaf = true }

// Heard notes a datagram of the sender's that is not media.
func (c *Connection) Heard(now clock.Time) {
	if heard := c.tracks[rtc.Audio].heard; c.idleAt <= heard && now.Sub(heard) > MaxFrameGap {
		c.idleAt = now
	}
}

// Away notes that the other relay has passed on some of the sender's media.
func (c *Connection) Away(now clock.Time) {
	if heard := c.tracks[rtc.Audio].heard; c.awayAt <= heard && now.Sub(heard) > MaxFrameGap {
		c.awayAt = now
	}
}

// paused reports whether the audio's timestamps have fallen behind in a silence, given the media time of the packet
// that ends it. A browser's stand still while it sends to the other relay, or make up for only part of that time.
// A stalled path looks alike, but lets nothing else through, and holds nothing that was captured after the sender left it.
func (c *Connection) paused(now, media clock.Time) bool {
	t := &c.tracks[rtc.Audio]
	captured := media + t.offset.hi
	stood := c.idleAt > t.heard && now.Sub(c.idleAt) > MaxFrameGap && c.idleAt.Sub(captured) > maxJump
	slipped := c.awayAt > t.heard && captured > c.awayAt && now.Sub(captured) > maxJump
	return !c.sendOnly && (stood || slipped)
}

// RTCP takes in what one datagram held: any sender reports, and an echo or nil.
func (c *Connection) RTCP(now clock.Time, reports []Report, report *ReceiverReport) {
	c.Heard(now)
	if roundTrips, reported := report != nil && !c.sendOnly, len(reports) > 0; roundTrips != reported {
		c.expectsExact = roundTrips && !c.tracks[rtc.Audio].started && !c.tracks[rtc.Video].started
	}
	sent := interval{-unknown, unknown}
	if report != nil && !c.sendOnly {
		rtt := report.RTT + report.Held/driftDivisor // the sender measured Held by their own clock
		c.measure(rtt)
		c.measurePath(rtt)
		if c.receiverReportAt, c.ignored = now, 0; len(reports) > 0 {
			c.exactAt = now
		}
		sent = interval{now.Add(-rtt), now}
		for t := range c.all() {
			t.window.report(rtt)
		}
	}
	for _, r := range reports {
		if t := c.trackOf(r.SSRC); t != nil {
			c.report(now, t, r, sent)
			continue
		}
		c.keepEarly(earlyReport{r, sent, now})
	}
}

func (c *Connection) measure(rtt time.Duration) {
	if c.minRTT += c.minRTT / rttCreep; !c.answered || rtt < c.minRTT {
		c.minRTT = rtt
	}
	c.answered = true
}

// keepEarly remembers a report for a track that has not started. A recent one with a shorter RTT stays instead:
// it has lowered minRTT, and the track would not converge until another echo happened to be as quick.
func (c *Connection) keepEarly(r earlyReport) {
	if c.early[0].SSRC != r.SSRC {
		c.early[0], c.early[1] = c.early[1], c.early[0]
	}
	if old := &c.early[0]; old.SSRC != r.SSRC || r.sent.width() <= old.sent.width() || r.at.Sub(old.at) > settleTime {
		*old = r
	}
}

func (c *Connection) all() iter.Seq[*track] {
	return func(yield func(*track) bool) {
		for _, tracks := range [...][]track{c.tracks[:], c.layers} {
			for i := range tracks {
				if !yield(&tracks[i]) {
					return
				}
			}
		}
	}
}

func (c *Connection) trackOf(ssrc uint32) *track {
	for t := range c.all() {
		if t.started && t.ssrc == ssrc {
			return t
		}
	}
	return nil
}

// report takes in a sender report that was written within an interval of room time.
func (c *Connection) report(now clock.Time, t *track, r Report, sent interval) {
	media := t.codec.Time(t.widen(r.Time))
	exact := sent.hi != unknown
	if exact {
		t.drift(now)
		t.bound(interval{sent.lo - media, sent.hi - media})
		c.converge(now, t)
	}
	if t.toSender = r.NTP.Time() - media; !t.reported {
		t.pairedToSender = t.toSender
	}
	t.reported, t.exact = r.NTP != 0, exact
	t.reading.take(now-media, t.toSender)
}

// Packet returns an RTP packet's timestamp, widened so that it never wraps, and its stamp.
// Each SSRC is a track, so the caller must bound their number.
func (c *Connection) Packet(now clock.Time, kind rtc.Kind, h rtc.Header, retransmitted bool) (int64, Bounds) {
	return c.DatedPacket(now, kind, h, retransmitted, 0)
}

// DatedPacket is [Connection.Packet] for one that may say when it was captured, on the clock of its sender's reports.
// Chromium says so in a track's first packet, in the first after its timestamps have slipped, and once a second.
//
// The date stands in for a sender report until one comes, which takes seconds if our request for it is lost.
func (c *Connection) DatedPacket(now clock.Time, kind rtc.Kind, h rtc.Header, retransmitted bool, date rtc.NTP) (int64, Bounds) {
	t := &c.tracks[kind]
	if t.started && t.ssrc != h.SSRC {
		t = c.layer(t.codec, h.SSRC)
	}
	first := !t.started
	if first {
		c.start(now, t, h)
	}
	ticks := t.widen(h.Time)
	media := t.codec.Time(ticks)
	dated := date != 0 && !c.sendOnly && h.Seq > t.seq // An encoder may pass on the dates of another's clock.
	if !first && t == &c.tracks[rtc.Audio] && h.Seq > t.seq && !retransmitted {
		if slipped := dated && t.toDate != 0 && (date.Time()-media).Sub(t.toDate) > maxJump; slipped || c.paused(now, media) {
			t.resume(now)
		}
	}
	if h.Seq <= max(t.jumpedAfter, t.pausedAfter) {
		return ticks, Bounds{Capture: now, Unbounded: true} // its timestamp is from before a discontinuity
	}
	// Only a frame's first packet shows the path's delay. Later ones are paced, and a retransmission may be of any age.
	if first || h.Seq > t.seq && ticks != t.ticks && !retransmitted {
		t.seq = h.Seq - 1
		c.frame(now, t, now-media)
		t.seq, t.ticks = h.Seq, ticks
	} else if now-media < t.offset.hi {
		t.bound(interval{-unknown, now - media})
	}
	if dated {
		t.toDate = date.Time() - media
	}
	if !t.reported && t.toDate != 0 {
		t.toSender = t.toDate
	}
	return ticks, c.bounds(now, t, media)
}

// layer returns the track of a further simulcast layer, which it adds if it is new.
func (c *Connection) layer(codec rtc.Codec, ssrc uint32) *track {
	if i := slices.IndexFunc(c.layers, func(t track) bool { return t.ssrc == ssrc }); i >= 0 {
		return &c.layers[i]
	}
	c.layers = append(c.layers, track{codec: codec})
	return &c.layers[len(c.layers)-1]
}

func (c *Connection) start(now clock.Time, t *track, h rtc.Header) {
	if c.awayAt != 0 && c.uplink.provenAt == 0 {
		c.uplink.provenAt = now.Add(lossProbation) // The speaker was sending elsewhere while the path was measured.
	}
	t.started, t.ssrc, t.ticks, t.seq = true, h.SSRC, int64(h.Time), -unknown
	t.resume(now)
	t.prompt = now.Sub(c.securedAt) <= promptStart
	for _, r := range c.early {
		if r.SSRC == h.SSRC && r.at != 0 {
			t.updated = r.at
			c.report(r.at, t, r.Report, r.sent)
		}
	}
}

// frame takes in a new frame. Its transit is its arrival time less its media time.
func (c *Connection) frame(now clock.Time, t *track, transit clock.Time) {
	if t.drift(now); t == &c.tracks[rtc.Audio] && now.Sub(t.heard) > maxJump {
		c.resumedAt, c.burstAt, c.burstIn = now, now, transit
	} else if t == &c.tracks[rtc.Audio] && c.burstIn.Sub(transit) > now.Sub(c.burstAt) {
		c.burstAt, c.burstIn = now, transit // It has come at over twice the pace of speech.
	}
	// Behind a queue, timestamps that jump forward stay within the bounds. But a queue drains by degrees.
	if t.run >= steadyFrames && t.level.Sub(transit) > maxJump && now.Sub(t.heard) < MaxFrameGap {
		t.restart()
	}
	t.bound(interval{-unknown, transit})
	if t.run > 0 && transit.Sub(t.level).Abs() > steadyJitter {
		c.steady, t.run = 0, 0
	}
	w := &t.window
	if t.run == 0 {
		t.level, *w = transit, window{floor: transit}
	}
	c.steady, t.run, t.heard = c.steady+1, t.run+1, now
	w.floor, w.frames = min(w.floor, transit), w.frames+1
	// A frame that comes within the jitter after an answer may have been sent before it.
	if w.answeredAt != 0 && now.Sub(w.answeredAt) > steadyJitter {
		c.measure(w.answer)
		w.report(w.answer)
		w.answeredAt = 0
	}
	if t.prompt && transit.Sub(t.offset.hi) <= rttJitter {
		c.promptAt = now
	}
	if (w.frames >= believedFrames || t.offset.width() > longRTT) && (c.believed(now) || c.provenByHandshake(now)) {
		w.report(c.minRTT)
	}
	if w.answered && !t.exact && c.steady >= steadyFrames {
		c.pair(t, transit)
	}
	if t.proven = min(t.proven, t.offset.hi); !c.believed(now) {
		t.proven = t.offset.hi
	}
	c.converge(now, t)
	c.measureLag()
}

// pair bounds a track by its window: on a steady path, the quickest frame took no longer than the echo's RTT.
// If it did, either the timestamps have slipped back or the frames were held up in the sender.
func (c *Connection) pair(t *track, transit clock.Time) {
	w := &t.window
	b := interval{w.floor.Add(-w.rtt), w.floor}
	switch {
	case b.lo <= t.offset.hi:
		t.pairedToSender = t.toSender
	case t.reported && t.toSender.Sub(t.pairedToSender).Abs() <= steadyJitter:
		// The sender reports show no slip. A browser's pacer holds up video, and lets RTCP pass.
		b.lo = t.offset.hi.Add(-w.rtt)
	case w.frames < steadyFrames:
		return // so few may just have been slow to encode
	}
	t.bound(b)
	*w = window{floor: transit, frames: 1}
}

// converge decides whether a track's bounds are fit to pass on.
func (c *Connection) converge(now clock.Time, t *track) {
	width, waited := t.offset.width(), now.Sub(t.wideAt)
	unqueued, short := width <= c.minRTT+rttJitter, width <= longRTT+2*rttJitter
	switch {
	case c.path.explains(width) && !c.mayHideQueue(now, width):
		t.converged = true
	case width > maxWidth || c.path.long() && c.mayHideQueue(now, width):
		t.converged, t.wideAt = false, now
	case unqueued && (short || waited >= settleTime), waited >= 2*settleTime:
		t.converged = true
	}
}

// width returns how far apart the bounds of a track's stamps are, and whether that is the length of a long path.
func (c *Connection) width(now clock.Time, t *track) (width time.Duration, longPath bool) {
	switch width = t.offset.width(); {
	case t.converged && c.path.explains(width):
		return max(width, c.path.least), true
	case !t.converged && c.path.long() && c.path.least > safeWidth:
		return c.path.least, false // for the speaker's own track
	case !t.converged:
		width = min(c.minRTT, longRTT)
	case !t.exact:
		width = max(width, c.minRTT) // the frames around an echo were not the quickest ever
	}
	if now.Sub(t.wideAt) < settleTime && (!t.converged || !c.path.long()) {
		width = min(width, longRTT) // what is over may yet be a queue, which is more often on the way down
	}
	return width, false
}

func (c *Connection) bounds(now clock.Time, t *track, media clock.Time) Bounds {
	width, longPath := c.width(now, t)
	s := Bounds{Capture: (media + t.offset.hi).Add(-width / 2), Error: width / 2, Unbounded: !t.converged, LongPath: longPath}
	if width < 0 || s.Capture > now {
		return Bounds{Capture: now, Unbounded: true} // Timestamps that are centuries ahead overflow the bounds.
	}
	if (t.reported || t.toDate != 0) && (t.converged || t.keptSenderClock()) {
		s.Sender = senderTimeAt(media + t.toSender)
	}
	return s
}
