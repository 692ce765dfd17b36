package capture

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/lab/knownbug"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
)

const (
	ms    = time.Millisecond
	epoch = clock.Time(1_800_000_000e9)
	// tolerance is what a mixer allows audio.
	tolerance = 280 * ms
)

// A pipeline is a relay's Connection and a mixer's Estimator, which here places each packet as soon as it arrives.
type pipeline struct {
	Connection
	mixer Estimator
}

func newPipeline() *pipeline { return &pipeline{Connection: NewConnection(epoch, rtc.PCMU, 0)} }

func (p *pipeline) packet(now clock.Time, kind rtc.Kind, seq rtc.Seq, timestamp uint32) Bounds {
	_, s := p.Packet(now, kind, rtc.Header{SSRC: uint32(kind), Seq: seq, Time: timestamp}, false)
	p.mixer.Observe(kind, s)
	return p.mixer.Place(s, s, tolerance)
}

func report(kind rtc.Kind, ntp clock.Time, timestamp uint32) Report {
	return Report{uint32(kind), rtc.Reading{NTP: rtc.NTPAt(ntp), Time: timestamp}}
}

// A moment is a sender and its link at one instant. A trouble changes it.
type moment struct {
	age  time.Duration
	kind rtc.Kind

	media    time.Duration // what the RTP clock reads
	reported time.Duration // what a sender report gives for that
	delay    time.Duration // from capture to arrival, before jitter
	queue    time.Duration // the part of the delay that the round trip shows too
	silent   bool
	noReport bool
}

func (m *moment) from(s time.Duration) bool { return m.age >= s*time.Second }

func (m *moment) during(from, to time.Duration) bool { return m.from(from) && !m.from(to) }

// when returns d if cond holds.
func when(cond bool, d time.Duration) time.Duration {
	if cond {
		return d
	}
	return 0
}

func TestCaptureTimesSurvive(t *testing.T) {
	const flight, jitter, s = 40 * ms, 20 * ms, time.Second
	for name, test := range map[string]struct {
		trouble func(*moment)
		length  time.Duration // 30 s by default
		excused time.Duration // after the trouble starts at 10 s
		within  time.Duration // by default half the jitter
	}{
		"a clock that is 90 s wrong": {trouble: func(m *moment) { m.reported -= 90 * s }},
		"an hour 500 ppm fast":       {length: time.Hour, trouble: func(m *moment) { m.media += m.age / 2000; m.reported += m.age / 2000 }},
		"an hour 500 ppm slow":       {length: time.Hour, trouble: func(m *moment) { m.media -= m.age / 2000; m.reported -= m.age / 2000 }},
		"a sound card that drifts from the camera": {length: time.Hour, trouble: func(m *moment) {
			m.media += when(m.kind == rtc.Audio, m.age/2000)
		}},
		"a step of the sender's wall clock": {trouble: func(m *moment) { m.reported += when(m.from(10), -time.Hour) }},
		"a step of the timestamps forward":  {within: jitter, trouble: func(m *moment) { m.media += when(m.from(10), time.Minute) }},
		"a step of the timestamps backward": {excused: 2 * s, trouble: func(m *moment) { m.media -= when(m.from(10), time.Minute) }},
		"timestamps that wrap": {trouble: func(m *moment) {
			m.media += time.Duration(rtc.SpeakerFormats.Codec(m.kind).Time(1<<32)) - 10*s
		}},
		"no reports": {trouble: func(m *moment) { m.noReport = true }},
		"reports 2 s ahead of the media (livekit#1740)": {trouble: func(m *moment) { m.reported += when(m.kind == rtc.Video, 2*s) }},
		"reports that make no sense": {
			trouble: func(m *moment) { m.reported = m.age * m.age % time.Hour * time.Duration(m.kind+1) },
		},
		"a slow encoder, which only reports can show": {excused: 3 * s, trouble: func(m *moment) {
			m.delay += when(m.kind == rtc.Video && m.from(10), 90*ms)
		}},
		"a capture stall with continuous timestamps (bigbluebutton#25259)": {excused: 5 * s, trouble: func(m *moment) {
			m.silent = m.kind == rtc.Audio && m.during(10, 13)
			m.media -= when(m.kind == rtc.Audio && m.from(13), 3*s)
		}},
		"a long mute of a drifting sender (membrane_core#1034)": {length: 11 * time.Minute, within: jitter, trouble: func(m *moment) {
			m.silent, m.media, m.reported = m.during(10, 600), m.media-m.age/2000, m.reported-m.age/2000
		}},
		"sound in rare spurts":     {length: 5 * time.Minute, trouble: func(m *moment) { m.silent = m.kind == rtc.Audio && m.age%(40*s) > s }},
		"a track that starts late": {within: jitter, trouble: func(m *moment) { m.silent = m.kind == rtc.Audio && !m.from(20) }},
		"a link that holds everything for 3 s": {trouble: func(m *moment) {
			m.queue = when(m.during(10, 13), 13*s-m.age)
			m.delay += m.queue
		}},
		"a standing queue (obs-studio#3863)": {within: jitter, trouble: func(m *moment) {
			m.queue = when(m.from(10), 700*ms)
			m.delay += m.queue
		}},
	} {
		t.Run(name, func(t *testing.T) {
			random, line := rand.New(rand.NewPCG(1, 2)), newPipeline()
			line.RTCP(epoch, nil, &ReceiverReport{RTT: 2 * flight})
			var seq [rtc.Kinds]rtc.Seq
			var now clock.Time
			for age := time.Duration(0); age < max(test.length, 30*s); age += 20 * ms {
				for kind, every := range [rtc.Kinds]time.Duration{20 * ms, 60 * ms} {
					m := moment{age: age, kind: rtc.Kind(kind), media: time.Hour + age, reported: age, delay: flight}
					if test.trouble(&m); m.silent || age%every != 0 {
						continue
					}
					seq[kind]++
					h := rtc.Header{Seq: seq[kind], Time: uint32(rtc.SpeakerFormats.Codec(m.kind).Ticks(clock.Time(m.media)))}
					now = max(epoch.Add(age+m.delay+time.Duration(random.Int64N(int64(jitter)))), line.tracks[kind].heard)
					if age%(6*s/5) == 0 {
						var reports []Report
						if !m.noReport {
							reports = append(reports, report(m.kind, epoch.Add(m.reported), h.Time))
						}
						line.RTCP(epoch.Add(age+flight+m.queue), reports, &ReceiverReport{RTT: 2*flight + m.queue})
					}
					capture := line.packet(now, m.kind, h.Seq, h.Time).Capture

					miss, limit := capture.Sub(epoch.Add(age)), max(test.within, jitter/2, when(age < 2*s, jitter))
					if excused := m.from(10) && age <= 10*s+test.excused && test.excused > 0; miss.Abs() > limit && !excused {
						t.Fatalf("at %v, kind %d is stamped %v from its capture", age, kind, miss)
					}
				}
			}
		})
	}
}

func TestALatePacketKeepsItsPlaceAndMovesNothing(t *testing.T) {
	line := newPipeline()
	line.RTCP(epoch, nil, &ReceiverReport{RTT: 80 * ms})
	bounds := func(seq rtc.Seq, arrival time.Duration) time.Duration {
		return line.packet(epoch.Add(arrival), rtc.Audio, seq, uint32(160*seq)).Capture.Sub(epoch)
	}
	for _, p := range []struct {
		seq     rtc.Seq
		arrival time.Duration
	}{{0, 40 * ms}, {2, 80 * ms}, {1, 900 * ms}, {1, 901 * ms}, {44, 920 * ms}} {
		if got, want := bounds(p.seq, p.arrival), time.Duration(p.seq)*20*ms; got != want {
			t.Errorf("packet %d is stamped %v, want %v", p.seq, got, want)
		}
	}
}

// A move is a speaker's first seconds on a standby connection, which was probed when it was made and has been idle since.
type move struct {
	up, down func(age time.Duration) time.Duration // the queue on each leg, for what is sent at that age
	talks    time.Duration                         // from when
	noReport bool
	length   time.Duration // 10 s by default
	jump     time.Duration // of the timestamps, half way through
	stepped  bool          // the clock of the reports jumps with them
	probed   time.Duration // the queue that the probes met
}

// play sends thin media over a good link, and calls stamped with the error of each packet that is sure.
func (m move) play(seed uint64, stamped func(age time.Duration, kind rtc.Kind, miss time.Duration)) {
	const flight, idle = 40 * ms, time.Minute
	length := max(m.length, 10*time.Second)
	random := rand.New(rand.NewPCG(seed, 1))
	leg := func() time.Duration { return flight + time.Duration(random.Int64N(int64(20*ms))) }
	line := newPipeline()
	for range 5 {
		line.RTCP(epoch.Add(-idle), nil, &ReceiverReport{RTT: leg() + leg() + m.probed})
	}
	var now clock.Time
	var seq [rtc.Kinds]rtc.Seq
	for age, due, gap := time.Duration(0), time.Duration(0), 60*ms; age < length; age += 20 * ms {
		media := clock.Time(time.Hour + age + when(age >= length/2, m.jump))
		ticks := func(kind int) uint32 { return uint32(line.tracks[kind].codec.Ticks(media)) }
		arrive := func() { now = max(now, epoch.Add(age+leg()+m.up(age))) }
		for kind, every := range [rtc.Kinds]time.Duration{60 * ms, 200 * ms} {
			if age%every == 0 && (kind == int(rtc.Video) || age >= m.talks) {
				arrive()
				seq[kind]++
				if s := line.packet(now, rtc.Kind(kind), seq[kind], ticks(kind)); !s.Unbounded {
					stamped(age, rtc.Kind(kind), s.Capture.Sub(epoch.Add(age)))
				}
			}
		}
		if age == due {
			due, gap = due+gap, min(2*gap, time.Second)
			arrive()
			var reports []Report
			for kind := range line.tracks {
				if !m.noReport {
					reports = append(reports,
						report(rtc.Kind(kind), epoch.Add(age-90*time.Second+when(m.stepped && age >= length/2, m.jump)), ticks(kind)))
				}
			}
			line.RTCP(now, reports, &ReceiverReport{RTT: now.Sub(epoch.Add(age)) + leg() + m.down(age)})
		}
	}
}

func TestAQueueAfterAMoveMisplacesNothing(t *testing.T) {
	const s, drained = time.Second, 8 * time.Second
	for seed := range uint64(3000) {
		random := rand.New(rand.NewPCG(seed, 2))
		draw := func(most time.Duration) time.Duration { return time.Duration(random.Int64N(int64(most))) }
		queue := func() func(time.Duration) time.Duration {
			from, length, depth := draw(4*s)-s, draw(3*s), when(random.IntN(3) > 0, draw(s))
			return func(age time.Duration) time.Duration { return when(age >= from && age < from+length, depth) }
		}
		m := move{up: queue(), down: queue(), talks: draw(4 * s), noReport: seed%4 == 0}
		var placed [rtc.Kinds]bool
		m.play(seed, func(age time.Duration, kind rtc.Kind, miss time.Duration) {
			placed[kind] = placed[kind] || age >= drained
			if miss > 45*ms || miss < -25*ms { // two speakers must stay within 80 ms of each other
				t.Fatalf("seed %d: at %v, kind %d is stamped %v from its capture", seed, age, kind, miss)
			}
		})
		if placed != [rtc.Kinds]bool{true, true} {
			t.Fatalf("seed %d: after the queue has drained, the tracks that are placed are %v", seed, placed)
		}
	}
}

func empty(time.Duration) time.Duration { return 0 }

// Half of such a round trip is too much if the queue was on the way down, and too little if on the way up.
func TestAQueueThatEveryProbeMetMisplacesNothing(t *testing.T) {
	for seed := range uint64(2000) {
		depth, lasts := time.Duration(seed%100)*10*ms, time.Duration(seed%7)*400*ms
		queue := func(age time.Duration) time.Duration { return when(age < lasts, depth) }
		m, late := move{up: empty, down: queue, probed: depth, noReport: seed/100%4 == 0}, 45*ms
		if seed >= 1000 {
			m.up, m.down, late = queue, empty, 115*ms // it may pass for a poor link
		}
		var placed [rtc.Kinds]bool
		m.play(seed, func(age time.Duration, kind rtc.Kind, miss time.Duration) {
			if placed[kind] = true; miss > late || miss < -60*ms {
				t.Fatalf("seed %d: at %v, kind %d is stamped %v from its capture", seed, age, kind, miss)
			}
		})
		if placed != [rtc.Kinds]bool{true, true} {
			t.Fatalf("seed %d: the tracks that are placed are %v", seed, placed)
		}
	}
}

func TestALongPathIsPlacedInTheMiddleOnceItHasStood(t *testing.T) {
	for seed := range uint64(120) {
		extra := time.Duration(seed) * ms
		leg := func(time.Duration) time.Duration { return extra }
		first, last := [rtc.Kinds]time.Duration{time.Hour, time.Hour}, [rtc.Kinds]time.Duration{}
		move{up: leg, down: leg, probed: 2 * extra}.play(seed, func(age time.Duration, kind rtc.Kind, miss time.Duration) {
			first[kind], last[kind] = min(first[kind], age), miss
		})
		wait := max(time.Second/2, when(extra > 50*ms, 6*time.Second)) // a poor link is not kept waiting
		if max(first[rtc.Audio], first[rtc.Video]) > wait || max(last[rtc.Audio].Abs(), last[rtc.Video].Abs()) > 25*ms {
			t.Errorf("with %v more each way, the tracks are placed from %v, and end %v from their capture", extra, first, last)
		}
	}
}

func TestAQueueThatNeverDrainsIsTakenForTheLink(t *testing.T) {
	standing := func(time.Duration) time.Duration { return 100 * ms }
	for seed := range uint64(100) {
		var placed [rtc.Kinds]bool
		move{up: standing, down: empty, length: 13 * time.Second}.play(seed, func(age time.Duration, kind rtc.Kind, miss time.Duration) {
			if placed[kind] = true; miss > max(45*ms, when(age > 8500*ms, 70*ms)) {
				t.Fatalf("seed %d: at %v, kind %d is stamped %v from its capture", seed, age, kind, miss)
			}
		})
		if placed != [rtc.Kinds]bool{true, true} {
			t.Fatalf("seed %d: the tracks that are placed are %v", seed, placed)
		}
	}
}

func TestTimestampsThatJumpBehindAQueueMisplaceNothing(t *testing.T) {
	const s, drained = time.Second, 14 * time.Second
	queue := func(age time.Duration) time.Duration { return when(age >= 4*s && age < drained, 700*ms) }
	for _, jump := range []time.Duration{300 * ms, 350 * ms, 700 * ms, s, time.Minute} {
		for seed := range uint64(200) {
			var placed [rtc.Kinds]bool
			m := move{up: queue, down: empty, noReport: seed%2 == 0, length: 20 * s, jump: jump, stepped: seed >= 100}
			m.play(seed, func(age time.Duration, kind rtc.Kind, miss time.Duration) {
				if placed[kind] = age >= drained; miss.Abs() > 45*ms {
					t.Fatalf("seed %d, a jump of %v: at %v, kind %d is stamped %v from its capture", seed, jump, age, kind, miss)
				}
			})
			if placed != [rtc.Kinds]bool{true, true} {
				t.Fatalf("seed %d, a jump of %v: after the queue has drained, the tracks that are placed are %v", seed, jump, placed)
			}
		}
	}
}

// A sender that stalls sends what it captured meanwhile all at once, and its report among that.
// If the speaker has fallen silent by then, no prompt packet follows to put the others right.
func TestAFirstWordThatWasHeldUpInTheSenderIsNotMisplaced(t *testing.T) {
	const flight, stall = 40 * ms, 240 * ms
	for receiverReportAfter := range 3 {
		line := newPipeline()
		report := func(sent time.Duration) {
			line.RTCP(epoch.Add(sent+flight), []Report{report(rtc.Audio, epoch.Add(sent), uint32(8*sent/ms))}, &ReceiverReport{RTT: 2 * flight})
		}
		var seq rtc.Seq
		packet := func(captured, sent time.Duration) (bounded bool) {
			seq++
			s := line.packet(epoch.Add(sent+flight), rtc.Audio, seq, uint32(8*captured/ms))
			if late := s.Capture.Sub(epoch.Add(captured)); !s.Unbounded && late.Abs() > 25*ms {
				t.Errorf("with the echo after %d packets, number %d is stamped %v late", receiverReportAfter, seq, late)
			}
			return !s.Unbounded
		}
		for i := range time.Duration(5) {
			report(i * 100 * ms)
		}
		for i := range time.Duration(3) {
			if int(i) == receiverReportAfter {
				report(time.Second + stall + i*ms)
			}
			packet(time.Second+i*60*ms, time.Second+stall+i*ms)
		}
		if !packet(1500*ms, 1500*ms) {
			t.Errorf("with the echo after %d packets, the next word is not placed", receiverReportAfter)
		}
	}
}

// With a second of jitter, the first echoes may be lucky ones that have overtaken the first picture.
func TestAFewQuickReceiverReportsVouchForNothing(t *testing.T) {
	line, now := newPipeline(), epoch.Add(2*time.Second)
	for range 3 {
		line.RTCP(now, nil, &ReceiverReport{RTT: 150 * ms})
	}
	if !line.packet(now.Add(ms), rtc.Video, 0, 0).Unbounded {
		t.Error("the frame is bounded")
	}
}

func TestOnAnEmptyPathAMoveCostsNoSound(t *testing.T) {
	for seed := range uint64(100) {
		m, first := move{up: empty, down: empty, talks: time.Duration(seed) * 60 * ms}, time.Hour
		m.play(seed, func(age time.Duration, kind rtc.Kind, _ time.Duration) {
			if kind == rtc.Audio {
				first = min(first, age)
			}
		})
		if first > m.talks+120*ms {
			t.Errorf("seed %d: sound that began at %v was not placed until %v", seed, m.talks, first)
		}
	}
}

// A browser's RTCP passes the pacer in which its video waits, so the echoes are prompt all along.
func TestVideoThatWaitsInABrowsersPacerIsNotMisplaced(t *testing.T) {
	const flight, s = 40 * ms, time.Second
	for _, growth := range []time.Duration{1, 5, 20} {
		line := newPipeline()
		for age := time.Duration(0); age < 30*s; age += 40 * ms {
			queue := min(max(0, age-5*s)/growth, 700*ms)
			now := epoch.Add(age + queue + flight)
			if ticks := uint32(rtc.H264.Ticks(now.Add(-flight))); age%s == 0 {
				line.RTCP(now, []Report{report(rtc.Video, now.Add(-flight), ticks)}, nil)
				line.RTCP(now, nil, &ReceiverReport{RTT: 2 * flight})
			}
			bounds := line.packet(now, rtc.Video, rtc.Seq(age/ms), uint32(rtc.H264.Ticks(epoch.Add(age))))
			if miss := bounds.Capture.Sub(epoch.Add(age)); age > 2*s && (bounds.Unbounded || miss.Abs() > 40*ms) {
				t.Fatalf("behind a queue of %v, a frame is stamped %+v, %v from its capture", queue, bounds, miss)
			}
		}
	}
}

func TestAQuickReceiverReportBeforeTheFirstPacketIsNotLost(t *testing.T) {
	const ssrc = 1
	began := epoch
	report := func(written time.Duration) []Report {
		return []Report{{SSRC: ssrc, Reading: rtc.Reading{NTP: rtc.NTPAt(began.Add(written)), Time: uint32(rtc.PCMU.Ticks(clock.Time(written)))}}}
	}
	c := NewConnection(began, rtc.PCMU, 0)
	c.RTCP(began.Add(25*ms), report(0), &ReceiverReport{RTT: 50 * ms})
	c.RTCP(began.Add(180*ms), report(60*ms), &ReceiverReport{RTT: 240 * ms})
	_, bounds := c.Packet(began.Add(200*ms), rtc.Audio, rtc.Header{
		SSRC: ssrc, Seq: 1, Time: uint32(rtc.PCMU.Ticks(clock.Time(80 * ms))),
	}, false)
	if bounds.Unbounded || bounds.Capture.Sub(began.Add(80*ms)).Abs() > bounds.Error {
		t.Errorf("the first packet's stamp is %+v", bounds)
	}
}

// A pion client echoes only if its program reads the receivers' RTCP.
func TestAListenerThatReportsWithoutReceiverReportsIsSoonMixed(t *testing.T) {
	line := newPipeline()
	for age := time.Duration(0); age < 30*time.Second; age += 20 * ms {
		if age%(80*ms) == 0 {
			line.SentReport(true)
		}
		if age%time.Second == 980*ms {
			line.ReportWithoutRTT()
		}
		s := line.packet(epoch.Add(age+40*ms), rtc.Audio, rtc.Seq(age/ms), uint32(8*age/ms))
		if miss := s.Capture.Sub(epoch.Add(age)); age > 2*time.Second && (s.Unbounded || miss.Abs() > 25*ms) {
			t.Fatalf("the packet of %v is stamped %+v, %v from its capture", age, s, miss)
		}
	}
}

// The encoder starts with what it had buffered while it connected, and its keyframes are slow to send.
func TestAnEncoderWithASlowHandshakeIsSoonMixedAndNeverAskedForReports(t *testing.T) {
	const flight, buffered = 40 * ms, time.Second
	line := &pipeline{Connection: NewConnection(epoch, rtc.PCMU, 2200*ms)}
	line.SendOnly()
	var reported, placed time.Duration
	for age := -buffered; age < 30*time.Second; age += 20 * ms {
		sent := max(0, age)
		if sent-reported >= 40*ms {
			line.SentReport(false)
			reported = sent
		}
		for kind := range rtc.Kind(rtc.Kinds) {
			now := epoch.Add(sent + flight + when(kind == rtc.Video && age%(2*time.Second) == 0, 150*ms))
			s := line.packet(now, kind, rtc.Seq((age+buffered)/ms), uint32(line.tracks[kind].codec.Ticks(epoch.Add(age))))
			if miss := s.Capture.Sub(epoch.Add(age)); s.Unbounded {
				placed = age
			} else if miss.Abs() > 25*ms {
				t.Fatalf("the %v of %v is stamped %v from its capture", kind, age, miss)
			}
			if line.WantsReport(now, uint32(kind)) {
				t.Fatalf("at %v, a sender report is requested", age)
			}
		}
	}
	if placed > 1200*ms {
		t.Errorf("a packet of %v was left out", placed)
	}
}

// These are the reports of a GStreamer pipeline that does not know its latency. Its first waited behind its backlog.
func TestAnEncodersRareAndWrongReportsMisplaceNothing(t *testing.T) {
	const flight = 40 * ms
	for _, rtt := range []time.Duration{145 * ms, 2 * time.Second} {
		line := newPipeline()
		line.SendOnly()
		for age := time.Duration(0); age < 30*time.Second; age += 20 * ms {
			now, ticks := epoch.Add(age+flight), func(d time.Duration) uint32 { return uint32(8 * d / ms) }
			if age%(40*ms) == 0 {
				line.SentReport(false)
			}
			switch age {
			case 500 * ms:
				line.RTCP(now, []Report{report(rtc.Audio, now, ticks(age+2600*ms))}, &ReceiverReport{RTT: rtt})
			case 23 * time.Second:
				line.RTCP(now, []Report{report(rtc.Audio, now, ticks(2*age))}, nil)
			}
			s := line.packet(now, rtc.Audio, rtc.Seq(age/ms), ticks(age))
			if miss := s.Capture.Sub(epoch.Add(age)); s.Unbounded && age > 1200*ms || !s.Unbounded && miss.Abs() > 25*ms {
				t.Fatalf("after an echo of %v, the packet of %v is stamped %+v, %v from its capture", rtt, age, s, miss)
			}
		}
	}
}

// soonPlaced reports whether anything of the first 3 s is placed, of a listener that sends no RTCP over a perfect link.
func soonPlaced(answers bool) bool {
	line := newPipeline()
	var checks []clock.Time
	for age := time.Duration(0); age < 3*time.Second; age += 20 * ms {
		now := epoch.Add(age + 40*ms)
		if age%(40*ms) == 0 {
			if line.SentReport(true); answers && line.WantsCheck(now) {
				checks = append(checks, now)
			}
		}
		if slices.Contains(checks, now.Add(-80*ms)) {
			line.Answered(now, 80*ms)
		}
		if !line.packet(now, rtc.Audio, rtc.Seq(age/ms), uint32(rtc.PCMU.Ticks(epoch.Add(age)))).Unbounded {
			return true
		}
	}
	return false
}

func TestAListenerThatSendsNoReportsIsSoonMixed(t *testing.T) {
	if !soonPlaced(true) {
		t.Error("on a perfect link, nothing of the first 3 s is placed")
	}
}

// The speaker has moved away. Their last frames leave a queue together with the answer to a check, which met none.
func TestAnAnswerAmongTheLastFramesVouchesForNothing(t *testing.T) {
	const queue = 2 * time.Second
	line := newPipeline()
	line.Answered(epoch, 80*ms)
	for age := time.Duration(0); age < time.Second; age += 20 * ms {
		if age == 960*ms {
			line.Answered(epoch.Add(age+queue), 80*ms)
		}
		if s := line.packet(epoch.Add(age+queue), rtc.Audio, rtc.Seq(age/ms), uint32(8*age/ms)); !s.Unbounded {
			t.Fatalf("the packet of %v is stamped %v late", age, s.Capture.Sub(epoch.Add(age)))
		}
	}
}

func TestAStillScreenIsPlacedWheneverItsAnswersCome(t *testing.T) {
	for phase := time.Duration(0); phase < time.Second; phase += 10 * ms {
		line := newPipeline()
		line.SendOnly()
		for age := time.Duration(0); age < 15*time.Second; age += time.Second {
			s := line.packet(epoch.Add(age+40*ms), rtc.Video, rtc.Seq(age/ms), uint32(rtc.H264.Ticks(epoch.Add(age))))
			if age > 10*time.Second && (s.Unbounded || s.Capture.Sub(epoch.Add(age)).Abs() > 10*ms) {
				t.Fatalf("with answers %v after each frame, that of %v is stamped %+v", phase, age, s)
			}
			line.SentReport(false)
			line.Answered(epoch.Add(age+40*ms+phase), 80*ms)
		}
	}
}

func TestAListenerThatIgnoresChecksTooIsSoonMixed(t *testing.T) {
	if !soonPlaced(false) {
		t.Error("on a perfect link, nothing of the first 3 s is placed")
	}
}

// unanswered plays 10 s of a listener that completes no round trip. It begins to send some time after its handshake,
// and meets a queue from some time after that. It returns how much is placed, and how far from its capture.
func unanswered(start, queuedFrom, queue time.Duration) (placed, worst time.Duration) {
	line := newPipeline()
	var reported clock.Time
	for age := time.Duration(0); age < 10*time.Second; age += 20 * ms {
		now := epoch.Add(start + age + 40*ms + when(age >= queuedFrom, queue))
		for reported = max(reported, epoch); reported < now; reported = reported.Add(150 * ms) {
			line.SentReport(true)
		}
		if s := line.packet(now, rtc.Audio, rtc.Seq(age/ms), uint32(8*age/ms)); !s.Unbounded {
			placed, worst = placed+20*ms, max(worst, s.Capture.Sub(epoch.Add(start+age)).Abs())
		}
	}
	return placed, worst
}

func TestAPromptStartVouchesForNoLaterQueue(t *testing.T) {
	for _, queue := range []time.Duration{100 * ms, 250 * ms, 400 * ms, 4 * time.Second} {
		for _, from := range []time.Duration{0, 20 * ms, 500 * ms, 5 * time.Second} {
			if _, worst := unanswered(0, from, queue); worst > tolerance {
				t.Errorf("with a queue of %v from %v on, audio is placed %v from its capture", queue, from, worst)
			}
		}
	}
}

// The relay gets the same packets at the same times from both.
func TestAListenerThatIgnoresChecksAndStartsLateIsSoonMixed(t *testing.T) {
	bug := knownbug.Expect(t, "Media that begins after a pause is left out until a round trip ends")
	if _, worst := unanswered(0, 0, time.Second); worst > tolerance {
		t.Errorf("behind a queue, audio is placed %v from its capture", worst)
	}
	if placed, _ := unanswered(time.Second, 0, 0); placed < 7*time.Second {
		bug.Errorf("on a perfect link, %v of 10 s is placed", placed)
	}
}

// overtaken plays a second of audio that a queue holds for 3 s, while it lets the answers to
// ICE checks pass. It returns how long after its capture any of that is placed.
func overtaken(line *pipeline) (worst time.Duration) {
	for seq := range rtc.Seq(50) {
		captured := epoch.Add(time.Duration(seq) * 20 * ms)
		now := captured.Add(3 * time.Second)
		if s := line.packet(now, rtc.Audio, seq, 160*uint32(seq)); !s.Unbounded {
			worst = max(worst, s.Capture.Sub(captured))
		}
		line.Answered(now, 80*ms)
	}
	return worst
}

func TestAnAnswerPlacesNothingOfASenderThatAnsweredWhileIdle(t *testing.T) {
	line := newPipeline()
	line.RTCP(epoch, nil, &ReceiverReport{RTT: 80 * ms})
	if worst := overtaken(line); worst > tolerance {
		t.Errorf("audio is placed %v after its capture", worst)
	}
}

func TestASenderThatStopsEchoingIsBelievedThoughItAnswers(t *testing.T) {
	line := newPipeline()
	line.RTCP(epoch, nil, &ReceiverReport{RTT: 80 * ms})
	placed := false
	for seq := range rtc.Seq(1500) {
		now := epoch.Add(time.Duration(seq) * 20 * ms)
		if placed = !line.packet(now, rtc.Audio, seq, 160*uint32(seq)).Unbounded; seq%5 == 0 {
			line.SentReport(false)
			line.Answered(now, 80*ms)
		}
	}
	if !placed {
		t.Error("after 30 s its audio is still not placed")
	}
}

func TestAnAnswerThatOvertakesAllElseMisplacesNothing(t *testing.T) {
	bug := knownbug.Expect(t, "A round trip that overtakes a connection's first frames has them mixed late")
	if worst := overtaken(newPipeline()); worst > tolerance {
		bug.Errorf("audio is placed %v after its capture", worst)
	}
}

// A mixer keeps a speaker's narrowest stamp for minutes, so a single false one would have them mixed late for as long.
func TestAPathWhoseLengthComesIntoDoubtGivesNoNarrowBounds(t *testing.T) {
	c, bounded := NewConnection(epoch, rtc.PCMU, 2*time.Second), 0
	for seq := range rtc.Seq(100) {
		captured, h := epoch.Add(time.Duration(seq)*20*ms), rtc.Header{Seq: seq, Time: 160 * uint32(seq)}
		now, rtt := captured.Add(450*ms), 960*ms+time.Duration(seq%2)*80*ms
		if c.Packet(now, rtc.Audio, h, false); seq == 90 {
			rtt = 900 * ms
		}
		c.Answered(now, rtt)
		if _, s := c.Packet(now, rtc.Audio, h, true); !s.Unbounded {
			if bounded++; s.Earliest() > captured {
				t.Fatalf("frame %d is said to be from at least %v after its capture", seq, s.Earliest().Sub(captured))
			}
		}
	}
	if bounded == 0 {
		t.Error("no frame was placed")
	}
}
