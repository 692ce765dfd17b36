package relay

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/relay/onair"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

func TestWhatALinkHoldsUntilAfterAMuteReachesTheMixerAndNoListener(t *testing.T) {
	for off, on := range map[room.Op]room.Op{room.Mute: room.Unmute, room.Backstage: room.OnStage, room.MuteVideo: room.UnmuteVideo} {
		for to, name := range relayNames {
			for _, returns := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s, to the %s, with a return: %v", off, name, returns), func(t *testing.T) {
					c, guests := start(t, clean, clean)
					g, mixer, since := guests[1], c.bothSources(), c.now.Add(ms)
					g.stall(6 * time.Second)
					c.run(300 * ms)
					g.move(to)
					c.run(2700 * ms)
					c.change(off, g.id)
					muted := c.now
					if c.run(2 * time.Second); returns {
						c.change(on, g.id)
					}
					until := c.now
					c.run(5 * time.Second)
					for _, video := range []bool{off == room.MuteVideo, true} {
						got, wrong := mixer.share(g, video, since, muted.Add(-100*ms))
						leaked, _ := mixer.share(g, video, muted, until)
						if got < 1 || wrong > 100*ms || leaked > 0 {
							t.Errorf("the mixer has %.2f from on air, up to %v off, and %.2f from off air (video: %v)", got, wrong, leaked, video)
						}
						if heard := guests[0].share(g, video, since, muted, time.Minute); heard > 0 {
							t.Errorf("a listener got %.2f of it (video: %v)", heard, video)
						}
					}
				})
			}
		}
	}
}

func TestMutedSpeechIsNotBackdatedByTimestampsThatStandStillOrJump(t *testing.T) {
	for name, slips := range map[string][2]time.Duration{
		"stand still": {4 * time.Second, 0}, "stand still and make up for it": {4 * time.Second, -4 * time.Second}, "jump": {0, -4 * time.Second},
	} {
		for to := range relayNames {
			c, guests := start(t, clean, clean)
			g, mixer := guests[1], c.bothSources()
			g.silent = true
			c.run(2 * time.Second)
			c.change(room.Mute, g.id)
			muted := c.now
			c.run(2 * time.Second)
			g.silent, g.slept = false, slips[0]
			g.move(to)
			c.run(60 * ms)
			g.slept += slips[1]
			c.run(5 * time.Second)
			if leaked, _ := mixer.share(g, false, muted, c.now); leaked > 0 {
				t.Errorf("if they %s, the %s passes on %.2f of the muted speech", name, relayNames[to], leaked)
			}
		}
	}
}

// A sender answers checks while its media is stalled, and then sends what it has captured meanwhile.
func TestASenderThatStallsAcrossAReturnToTheAirIsNotHeardFromBeforeIt(t *testing.T) {
	for off, on := range map[room.Op]room.Op{room.Mute: room.Unmute, room.Backstage: room.OnStage} {
		for to, name := range relayNames {
			for _, perPacket := range []time.Duration{0, 2 * ms, 5 * ms} {
				c, g := withoutRTCP(t, false, clean)
				mixer := c.bothSources()
				c.run(3 * time.Second)
				c.change(off, g.id)
				muted := c.now
				c.run(2 * time.Second)
				g.move(to)
				e := g.active
				var backlog []rtc.Header
				e.withheld = func(key rtc.Header) bool {
					backlog = append(backlog, key)
					return true
				}
				c.run(1500 * ms)
				c.change(on, g.id)
				unmuted := c.now
				for c.run(700 * ms); len(backlog) > 0; backlog = backlog[1:] {
					e.send(e.sent[backlog[0]])
					c.run(perPacket)
				}
				e.withheld = nil
				c.run(3 * time.Second)
				for _, video := range []bool{false, true} {
					leaked, _ := mixer.share(g, video, muted, unmuted)
					if got, _ := mixer.share(g, video, unmuted.Add(400*ms), c.now.Add(-time.Second)); leaked > 0 || got < 1 {
						t.Errorf("%s, to the %s, %v apart: the mixer has %.2f from before, and %.2f from after (video: %v)",
							on, name, perPacket, leaked, got, video)
					}
				}
			}
		}
	}
}

func TestAConnectionsStreamKeepsItsNameThroughAStallAndShowsItsClient(t *testing.T) {
	c, guests := start(t, clean, clean)
	g := guests[1]
	var streams []trunk.Stream
	c.relays[primary].testSubscriber(trunk.Local, c.now).deliver = func(run trunk.Run) {
		if run.Speaker == g.id && !slices.Contains(streams, run.Stream) {
			streams = append(streams, run.Stream)
		}
	}
	c.run(time.Second)
	g.stall(20 * time.Second)
	c.run(22 * time.Second)
	g.client, g.port = "a phone", 100
	g.connect(primary)
	g.move(primary)
	if c.run(time.Second); len(streams) != 2 || streams[0].SameClient(streams[1]) {
		t.Errorf("the streams of two clients are %x", streams)
	}
}

func TestACheckThatWaitedInAStallCondemnsNoSpeechAfterAnUnmute(t *testing.T) {
	c, g := withoutRTCP(t, true, clean)
	mixer := c.bothSources()
	c.run(3 * time.Second)
	c.change(room.Mute, g.id)
	muted := c.now
	c.run(2 * time.Second)
	g.down.delay = 3 * time.Second
	c.run(time.Second)
	c.change(room.Unmute, g.id)
	unmuted := c.now
	c.run(3 * time.Second)
	g.down = clean
	c.run(6 * time.Second)
	leaked, _ := mixer.share(g, false, muted, unmuted)
	if got, _ := mixer.share(g, false, unmuted.Add(200*ms), c.now.Add(-time.Second)); leaked > 0 || got < 1 {
		t.Errorf("the mixer has %.2f of the muted speech, and %.2f of what followed", leaked, got)
	}
}

func TestSpeechThatStillAwaitsItsDateAtTheNextMuteReachesTheMixer(t *testing.T) {
	c, g, mixer := unmuteWithNoDownlink(t)
	moved := c.now
	c.run(3 * time.Second)
	c.change(room.Mute, g.id)
	muted := c.now
	c.run(time.Second)
	g.down.loss = 0
	c.run(4 * time.Second)
	leaked, _ := mixer.share(g, false, muted, c.now)
	if got, _ := mixer.share(g, false, moved, muted.Add(-100*ms)); leaked > 0 || got < 1 {
		t.Errorf("the mixer has %.2f from on air, and %.2f from under the mute", got, leaked)
	}
}

func TestABacklogThatIsCutShortAfterAMuteIsDatedByTheSendersClock(t *testing.T) {
	cutBacklogShort(t, "a page")
}

// cutBacklogShort demands that all of the backlog is saved. Up to its last sender report, a named client's must be on air.
func cutBacklogShort(t *testing.T, client string) {
	c, g := withoutRTCP(t, false, clean)
	g.nameClient(client)
	mixer := c.bothSources()
	talk := func(d time.Duration) {
		c.run(100 * ms)
		reading := rtc.Reading{NTP: rtc.NTPAt(c.now), Time: g.audioTime()}
		g.active.send(g.active.cipher.SealRTCP(nil, rtc.AppendSenderReport(nil, rtc.AudioSSRC, reading)))
		c.run(d - 100*ms)
	}
	talk(3 * time.Second)
	since := c.now
	g.stall(6 * time.Second)
	c.run(300 * ms)
	g.move(standby)
	talk(2 * time.Second)
	talk(100 * ms)
	reported := c.now
	c.run(500 * ms)
	cut := c.now
	g.active.withheld = func(rtc.Header) bool { return true }
	c.run(time.Second)
	c.change(room.Mute, g.id)
	c.run(2600 * ms)
	g.move(primary)
	talk(4 * time.Second)
	if leaked, _ := mixer.share(g, false, cut.Add(ms), c.now); leaked > 0 {
		t.Errorf("the mixer has %.2f from after the cut", leaked)
	}
	if got, off := mixer.share(g, false, since, reported); client != "" && (got < 1 || off > 100*ms) {
		t.Errorf("the mixer has %.2f from on air, up to %v off", got, off)
	}
	mixer.expectSaved(g, false, since, cut)
}

// answersRequests has a guest send a sender report on a connection whenever a relay asks for one.
func (g *guest) answersRequests(e *end) {
	g.onReportRequest = func() {
		reading := rtc.Reading{NTP: rtc.NTPAt(g.cell.now), Time: g.audioTime()}
		e.send(e.cipher.SealRTCP(nil, rtc.AppendSenderReport(nil, rtc.AudioSSRC, reading)))
	}
}

func TestABacklogThatItsSpeakerLeftBehindIsDatedWithoutTheOtherRelay(t *testing.T) {
	t.Parallel()
	for i := range 4 {
		mutedAgain, reported := i&1 != 0, i&2 != 0
		c, g := withoutRTCP(t, false, clean)
		mixer := c.bothSources()
		c.run(3 * time.Second)
		c.change(room.Mute, g.id)
		muted := c.now.Add(ms)
		c.run(time.Second)
		c.relays[primary].dead = true
		g.stall(8 * time.Second)
		g.move(standby)
		c.run(100 * ms)
		if g.answersRequests(g.active); reported {
			g.onReportRequest()
		}
		c.run(2 * time.Second)
		c.change(room.Unmute, g.id)
		unmuted := c.now
		c.run(3 * time.Second)
		until := c.now
		if mutedAgain {
			c.change(room.Mute, g.id)
		}
		c.run(time.Second)
		g.move(primary)
		c.run(8 * time.Second)
		before, _ := mixer.share(g, false, muted, unmuted)
		after, _ := mixer.share(g, false, until, c.now)
		if got, _ := mixer.share(g, false, unmuted.Add(200*ms), until.Add(-100*ms)); got < 1 || before > 0 || mutedAgain && after > 0 {
			t.Errorf("case %d: the mixer has %.2f from on air, %.2f from before, and %.2f from after", i, got, before, after)
		}
	}
}

func TestARelayThatHearsOfAnUnmuteLateSavesWhatALinkHasHeldSince(t *testing.T) {
	t.Parallel()
	for i := range time.Duration(4) {
		ahead, late := i%2*clockMargin, (3+i/2*4)*time.Second // The later news comes after the backlog.
		c, guests := start(t, clean, clean)
		g, mixer := guests[1], c.bothSources()
		c.clockError = clockMargin
		c.change(room.Mute, g.id)
		muted := c.now.Add(ms)
		g.stall(8 * time.Second)
		c.run(2 * time.Second)
		unmuted := c.now
		c.run(late)
		c.seats.OnAirAt[c.seats.Find(g.id)] = unmuted.Add(roomLead - ahead)
		c.change(room.Unmute, g.id)
		c.run(6 * time.Second)
		for _, video := range []bool{false, true} {
			leaked, _ := mixer.share(g, video, muted, unmuted)
			if got, _ := mixer.share(g, video, unmuted.Add(700*ms), c.now.Add(-time.Second)); got < 1 || leaked > 0 {
				t.Errorf("%v late and %v ahead, it gives %.2f from on air, and %.2f of the mute (video: %v)", late, ahead, got, leaked, video)
			}
		}
	}
}

func TestARelayThatHasLostItsRoomProvesTheAgeOfABacklogThatCameJustBeforeAMute(t *testing.T) {
	t.Parallel()
	proveBacklogBeforeAMute(t, func(c *cell) { c.relays[primary].epoch = 0 })
	proveBacklogBeforeAMute(t, (*cell).loseTouch)
}

// The mute may have been on its way for so long that the backlog came after its cutoff.
func TestARelayProvesTheAgeOfABacklogThatCameJustBeforeItHeardOfAMute(t *testing.T) {
	t.Parallel()
	for _, before := range []time.Duration{200 * ms, 2 * time.Second} {
		c, guests := start(t, clean, clean)
		g, proved := guests[1], c.latePacketsAt(standby)
		g.stall(4 * time.Second)
		c.run(300 * ms)
		g.move(standby)
		since := c.now.Add(ms)
		c.run(3700*ms + before)
		c.change(room.Mute, g.id)
		muted := c.now
		c.run(3 * time.Second)
		for _, video := range []bool{false, true} {
			leaked, _ := proved.share(g, video, muted, c.now)
			if got, off := proved.share(g, video, since, since.Add(3*time.Second)); got < 1 || off > 100*ms || leaked > 0 {
				t.Errorf("%v before, it proves %.2f, up to %v off, and %.2f of the mute (video: %v)", before, got, off, leaked, video)
			}
		}
	}
}

func TestABacklogThatNoMuteFollowsSoonIsLoggedOnce(t *testing.T) {
	t.Parallel()
	c, guests := start(t, clean, clean)
	g, again := guests[1], c.latePacketsAt(standby)
	g.stall(4 * time.Second)
	c.run(300 * ms)
	g.move(standby)
	c.run(5*time.Second + onair.NewsTime)
	c.change(room.Mute, g.id)
	if c.run(3 * time.Second); len(again.got) > 0 {
		t.Errorf("%d packets are logged again", len(again.got))
	}
}

// latePacketsAt returns a mixer's subscription to a relay, which notes only the late packets.
func (c *cell) latePacketsAt(relay int) *testSubscriber {
	proved := c.relays[relay].testSubscriber(trunk.Local, c.now)
	proved.deliver = func(run trunk.Run) {
		for p := range run.Packets() {
			if p.Straggler && !run.Stream.Quarantined() {
				proved.got = append(proved.got, receivedPacket{frameTag: readFrameTag(p.Payload), capture: p.Capture.Add(-roomLead)})
			}
		}
	}
	return proved
}

func proveBacklogBeforeAMute(t *testing.T, lose func(*cell)) {
	c, guests := start(t, clean, clean)
	g, proved, since := guests[1], c.latePacketsAt(primary), c.now.Add(ms)
	g.stall(4 * time.Second)
	lose(c)
	c.announce()
	c.run(4200 * ms)
	c.change(room.Mute, g.id)
	muted := c.now
	c.run(3 * time.Second)
	leaked, _ := proved.share(g, false, muted, c.now)
	if got, off := proved.share(g, false, since, since.Add(3500*ms)); got < 1 || off > 100*ms || leaked > 0 {
		t.Errorf("it proves %.2f of the backlog, up to %v off, and %.2f of the mute", got, off, leaked)
	}
}

// A browser answers a standby's reports only once it has moved there.
func TestAFirstReportThatWaitedInAStallCondemnsNoSpeechAfterAnUnmute(t *testing.T) {
	c, g, mixer := unmuteWithNoDownlink(t)
	moved, conn := c.now, c.relays[standby].core.byAddr[g.active.addr]
	c.run(6 * time.Second)
	conn.path.measure(4 * time.Second)
	g.down.loss = 0
	c.run(2 * time.Second)
	conn.path.measure(2 * clean.delay)
	c.run(2 * time.Second)
	if got, _ := mixer.share(g, false, moved, c.now.Add(-time.Second)); got < 1 {
		t.Errorf("the mixer has %.2f", got)
	}
}

// In every other run the audio's timestamps stand still on the connection that is not in use, as a browser's do.
func TestNoOrderOfStallsMovesAndMutesLetsMutedSpeechOut(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		c, g := withoutRTCP(t, false, clean)
		mixer, random := c.bothSources(), rand.New(rand.NewPCG(seed, 0))
		c.run(2 * time.Second)
		var edges []clock.Time // of the mutes
		var slept [2]time.Duration
		at, moved, stalled := primary, c.now, never
		for range 60 {
			switch random.IntN(6) {
			case 0:
				c.change([]room.Op{room.Mute, room.Unmute}[len(edges)%2], g.id)
				edges = append(edges, c.now.Add(ms))
			case 1:
				if c.now > g.up.stalledTo {
					stalled = c.now
					g.stall(time.Duration(500+random.IntN(4000)) * ms)
				}
			case 2, 3:
				if c.now < g.up.stalledTo && moved >= stalled {
					break // A client returns to no relay that it has not heard since it left.
				}
				at = 1 - at
				slept[at] += time.Duration(seed%2) * c.now.Sub(moved)
				g.slept, moved = slept[at], c.now
				g.move(at)
				c.run(time.Duration(random.IntN(2)) * 100 * ms)
			}
			reading := rtc.Reading{NTP: rtc.NTPAt(c.now), Time: g.audioTime()}
			g.active.send(g.active.cipher.SealRTCP(nil, rtc.AppendSenderReport(nil, rtc.AudioSSRC, reading)))
			c.run(time.Duration(300+random.IntN(700)) * ms)
		}
		for mute := range slices.Chunk(append(edges, never), 2) {
			if leaked, _ := mixer.share(g, false, mute[0], mute[len(mute)-1]); leaked > 0 {
				t.Errorf("seed %d: the mixer has %.2f of the mute from %v", seed, leaked, mute[0].Sub(epoch))
			}
		}
	}
}

func TestAReportOfALaterVisitBackdatesNoMutedSpeechOfAnEarlierOne(t *testing.T) {
	c, g := withoutRTCP(t, false, clean)
	mixer := c.bothSources()
	c.run(5 * time.Second)
	c.change(room.Mute, g.id)
	muted, unmuted := c.now, never
	for _, last := range []bool{false, true} {
		c.run(time.Second)
		g.stall(time.Second)
		c.run(300 * ms)
		g.move(standby)
		reading := rtc.Reading{NTP: rtc.NTPAt(c.now), Time: g.audioTime()}
		g.active.send(g.active.cipher.SealRTCP(nil, rtc.AppendSenderReport(nil, rtc.AudioSSRC, reading)))
		if c.run(400 * ms); last {
			c.change(room.Unmute, g.id)
			unmuted = c.now
		}
		c.run(340 * ms)
		g.move(primary)
		c.run(5 * time.Second)
	}
	if leaked, _ := mixer.share(g, false, muted.Add(ms), unmuted); leaked > 0 {
		t.Errorf("the mixer has %.2f of the muted speech", leaked)
	}
}

func TestVideoFromUnderAPauseIsNotSavedWithABacklogThatAMuteOvertook(t *testing.T) {
	t.Parallel()
	c, guests := start(t, clean, clean)
	g, mixer, paused := guests[1], c.bothSources(), c.now
	g.stall(8 * time.Second)
	c.run(2 * time.Second)
	resumed := c.now
	c.seats.VideoPauses = []room.VideoPause{{Version: 1, Speaker: g.id, From: paused.Add(roomLead), To: resumed.Add(roomLead)}}
	c.announce()
	c.run(4 * time.Second)
	g.active.withheld = func(rtc.Header) bool { return true } // So the backlog seems 2 s newer than it is.
	c.run(time.Second)
	c.change(room.Mute, g.id)
	c.run(5 * time.Second)
	for _, p := range mixer.got {
		if p.Speaker == g.id && p.Video && p.Captured > paused && p.Captured < resumed && p.capture >= resumed {
			t.Fatalf("a frame from %v before the pause's end is dated %v after it", resumed.Sub(p.Captured), p.capture.Sub(resumed))
		}
	}
	if got, _ := mixer.share(g, false, paused, resumed); got < 1 {
		t.Errorf("the mixer has %.2f of the speech", got)
	}
}

func TestJudgingABusySendersBacklogAgainSavesNothingFromBackstage(t *testing.T) {
	t.Parallel()
	for i := range time.Duration(12) {
		lag, before := (90+i%3*3)*ms, (950+i/3*27)*ms
		link := clean
		link.delay = 30 * ms
		c, g := withoutRTCP(t, false, link)
		mixer := c.bothSources()
		c.run(3 * time.Second)
		c.change(room.Backstage, g.id)
		left, e := c.now.Add(ms), g.active
		c.run(time.Second)
		g.stall(before + 80*ms)
		e.withheld = func(key rtc.Header) bool {
			c.after(lag, func() { e.send(e.sent[key]) })
			return true
		}
		c.run(before)
		c.change(room.OnStage, g.id)
		returned := c.now
		c.run(4 * time.Second)
		leaked, _ := mixer.share(g, false, left, returned)
		if got, _ := mixer.share(g, false, returned.Add(200*ms), c.now.Add(-time.Second)); leaked > 0 || got < 1 {
			t.Errorf("with media %v behind the answers, the mixer has %.3f from backstage, and %.2f from on air", lag, leaked, got)
		}
	}
}

func TestABacklogThatComesInTwoBurstsIsDatedByBoth(t *testing.T) {
	t.Parallel()
	for pause := 600 * ms; pause < 600*ms+tidyEvery; pause += 25 * ms {
		c, g := joinDeafEncoder(t, clean)
		mixer := c.bothSources()
		c.run(3 * time.Second)
		since, e := c.now.Add(ms), g.active
		first, second := since.Add(4*time.Second), since.Add(4*time.Second+pause)
		e.withheld = func(key rtc.Header) bool {
			leaves := first
			if age := c.now.Sub(since); age > 500*ms {
				leaves = second.Add((age - 500*ms) / 4)
			}
			c.after(max(0, leaves.Sub(c.now)), func() { e.send(e.sent[key]) })
			return true
		}
		c.run(3900 * ms)
		c.change(room.Mute, g.id)
		c.run(5 * time.Second)
		if got, off := mixer.share(g, false, since, since.Add(500*ms)); got < 1 || off > 100*ms {
			t.Errorf("with %v between them, the mixer has %.2f of the first, up to %v off", pause, got, off)
		}
	}
}

func TestABacklogWithAReturnInItIsSavedThoughItsSpeakerHangsUp(t *testing.T) {
	t.Parallel()
	hangUpAfterAReturn(t, "a page")
}

func hangUpAfterAReturn(t *testing.T, client string) {
	s := newShow(t, 1)
	g := s.guest
	g.up, g.down = clean, clean
	g.nameClient(client)
	s.play(2 * time.Second)
	g.stall(8 * time.Second)
	s.play(300 * ms)
	g.move(standby)
	s.change(room.Backstage, g.id)
	left := s.now.Add(ms)
	s.play(3 * time.Second)
	s.change(room.OnStage, g.id)
	returned := s.now
	s.play(4 * time.Second)
	hungUp := s.now
	g.up.loss = 1
	s.play(5 * time.Second)
	if leaked, _ := s.mixer.share(g, false, left, returned); leaked > 0 {
		t.Errorf("the mixer has %.2f from backstage", leaked)
	}
	if got, _ := s.mixer.share(g, false, returned.Add(300*ms), hungUp); got < 1 && client != "" {
		t.Errorf("the mixer has %.2f from on air", got)
	}
	s.mixer.expectSaved(g, false, returned.Add(ms), hungUp)
}

// pion dates its reports by the sending. One that it writes while it is starved makes its next second of packets seem later than they are.
func TestAStarvedSendersReportToTheOtherRelayBackdatesNoMutedSpeech(t *testing.T) {
	t.Parallel()
	c, g := withoutRTCP(t, false, clean)
	mixer := c.bothSources()
	report := func(behind time.Duration) {
		reading := rtc.Reading{NTP: rtc.NTPAt(c.now), Time: g.audioTime() - uint32(behind/ms*8)}
		g.active.send(g.active.cipher.SealRTCP(nil, rtc.AppendSenderReport(nil, rtc.AudioSSRC, reading)))
	}
	c.run(3 * time.Second)
	g.stall(time.Second)
	g.move(standby)
	c.run(500 * ms)
	c.change(room.Mute, g.id)
	muted := c.now.Add(ms)
	c.run(500 * ms)
	report(0)
	c.change(room.Unmute, g.id)
	unmuted := c.now
	g.move(primary)
	c.run(500 * ms)
	for _, behind := range []time.Duration{800 * ms, 0, 0, 0} {
		report(behind)
		c.run(time.Second)
	}
	if leaked, _ := mixer.share(g, false, muted, unmuted); leaked > 0 {
		t.Errorf("the mixer has %.2f of the muted speech", leaked)
	}
}

// No true report follows the one that was made in the lag, as when a sender reports seldom.
func TestALaggingSendersReportToTheOtherRelayBackdatesNoMutedSpeech(t *testing.T) {
	t.Parallel()
	reportInALag(t, "a page")
	reportInALag(t, "")
}

func reportInALag(t *testing.T, client string) {
	for _, sender := range []struct{ bounded, goesOnReporting bool }{{bounded: true}, {goesOnReporting: true}, {}} {
		c, g := withoutRTCP(t, false, clean)
		g.nameClient(client)
		mixer := c.bothSources()
		report := func(relay int, lag time.Duration) {
			e, reading := g.ends[relay], rtc.Reading{NTP: rtc.NTPAt(c.now), Time: g.audioTime() - uint32(8*lag/ms)}
			e.send(e.cipher.SealRTCP(nil, rtc.AppendSenderReport(nil, rtc.AudioSSRC, reading)))
		}
		if c.run(3 * time.Second); !sender.bounded {
			g.down.loss = 1
		}
		g.move(standby)
		since := c.now
		c.run(2 * time.Second)
		g.stall(900 * ms)
		c.run(500 * ms)
		c.change(room.Mute, g.id)
		muted := c.now
		c.run(400 * ms)
		report(standby, 0)
		g.move(primary)
		g.down.loss = 0
		c.run(100 * ms)
		c.change(room.Unmute, g.id)
		unmuted := c.now
		report(primary, 800*ms)
		for range 5 {
			if c.run(900 * ms); sender.goesOnReporting {
				report(standby, 0)
			}
		}
		leaked, _ := mixer.share(g, false, muted.Add(ms), unmuted)
		if got, _ := mixer.share(g, false, since.Add(ms), muted.Add(-100*ms)); leaked > 0 || got < 1 {
			t.Errorf("%+v: the mixer has %.2f of the muted speech, and %.2f from on air", sender, leaked, got)
		}
	}
}

func TestLatePacketsBringTheKeyframeWithWhichTheirSpeakerMoved(t *testing.T) {
	t.Parallel()
	c, guests := start(t, clean, clean)
	g, proved, keyed := guests[1], c.latePacketsAt(standby), c.now.Add(50*ms)
	g.move(standby)
	c.run(700 * ms)
	g.stall(5 * time.Second)
	c.run(3 * time.Second)
	c.change(room.Mute, g.id)
	muted := c.now
	c.run(5 * time.Second)
	leaked, _ := proved.share(g, true, muted, c.now)
	if got, _ := proved.share(g, true, keyed, muted.Add(-100*ms)); got < 1 || leaked > 0 {
		t.Errorf("the late packets have %.2f of the video since the keyframe, and %.2f of the mute", got, leaked)
	}
}
