package relay

import (
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// share returns how many of the frames that a guest captured in a span the subscriber got, and how far off its worst stamp is.
func (t *testSubscriber) share(g *guest, video bool, since, until clock.Time) (share float64, off time.Duration) {
	got, all := map[uint32]bool{}, 0
	for _, p := range t.got {
		if p.Speaker == g.id && p.Video == video && p.Captured >= since && p.Captured < until {
			got[p.Frame], off = true, max(off, p.capture.Sub(p.Captured).Abs())
		}
	}
	for id, at := range g.captured {
		if id.video == video && at >= since && at < until {
			all++
		}
	}
	return float64(len(got)) / float64(all), off
}

// expectSaved runs on until no packet is in doubt any more. It fails the test unless the subscriber then has every packet
// that a guest captured in a span, either as on air or for the quarantine.
func (t *testSubscriber) expectSaved(g *guest, video bool, since, until clock.Time) {
	c := g.cell
	c.Helper()
	missing := map[frameID]bool{}
	for id, at := range g.captured {
		if id.video == video && at >= since && at < until {
			missing[id] = true
		}
	}
	all, giveUpAt := len(missing), c.now.Add(consentLife+2*time.Second)
	for ; len(missing) > 0 && c.now < giveUpAt; c.run(time.Second) {
		parts := map[frameID]uint8{}
		for _, p := range slices.Concat(t.got, t.quarantined) {
			id := p.id().frameID
			if parts[id] |= 1 << p.Part; parts[id] == 1<<p.Parts-1 {
				delete(missing, id)
			}
		}
	}
	if all == 0 || len(missing) > 0 {
		c.Errorf("%d of %d frames are neither on air nor in the quarantine (video: %v)", len(missing), all, video)
	}
}

// unmuteWithNoDownlink returns a speaker who has been unmuted without a downlink, and has just moved to the standby.
func unmuteWithNoDownlink(t *testing.T) (*cell, *guest, *testSubscriber) {
	c, talker := withoutRTCP(t, false, clean)
	mixer := c.relays[standby].testSubscriber(trunk.Local, c.now)
	c.run(5 * time.Second)
	c.change(room.Mute, talker.id)
	c.run(5 * time.Second)
	talker.down.loss = 1
	c.change(room.Unmute, talker.id)
	c.run(300 * ms)
	talker.move(standby)
	c.run(ms)
	return c, talker, mixer
}

func TestWhatFollowsAnUnmuteBehindADeadDownlinkReachesTheMixerOnceItIsDated(t *testing.T) {
	for _, outage := range []time.Duration{3 * time.Second, 25 * time.Second} {
		c, talker, mixer := unmuteWithNoDownlink(t)
		moved := c.now
		c.run(outage)
		talker.down.loss = 0
		back := c.now
		c.run(4 * time.Second)
		for _, video := range []bool{false, true} {
			if got, off := mixer.share(talker, video, moved, c.now.Add(-time.Second)); got < 1 || off > 40*ms {
				t.Errorf("after %v, the mixer has %.1f%% (video: %v), stamped up to %v off", outage, 100*got, video, off)
			}
			if heard := c.guests[0].share(talker, video, back.Add(2*time.Second), c.now.Add(-time.Second), 400*ms); heard < 1 {
				t.Errorf("after %v, a listener gets %.0f%% (video: %v)", outage, 100*heard, video)
			}
		}
		if stale := c.guests[0].share(talker, false, moved, back.Add(-400*ms), time.Minute); stale > 0 {
			t.Errorf("a listener was played %.0f%% of the old speech", 100*stale)
		}
	}
}

func TestHeldPacketsAreDatedByWhatTheirSpeakerSendsToTheOtherRelay(t *testing.T) {
	leaveHeldPacketsBehind(t, "a page")
}

func leaveHeldPacketsBehind(t *testing.T, client string) {
	c, talker, mixer := unmuteWithNoDownlink(t)
	talker.nameClient(client)
	moved := c.now
	report := func() {
		c.run(time.Second)
		reading := rtc.Reading{NTP: rtc.NTPAt(c.now), Time: talker.audioTime()}
		talker.active.send(talker.active.cipher.SealRTCP(nil, rtc.AppendSenderReport(nil, rtc.AudioSSRC, reading)))
		c.run(2 * time.Second)
	}
	report()
	left := c.now
	talker.move(primary)
	report()
	if got, _ := mixer.share(talker, false, moved, left); got < 1 && client != "" {
		t.Errorf("the mixer has %.0f%%", 100*got)
	}
	mixer.expectSaved(talker, false, moved, left)
}

// heldAcrossConnections returns the share that reaches the mixer of the speech that a connection held when a client's next one replaced it.
// It demands that the quarantine has the rest.
func heldAcrossConnections(t *testing.T, next string, reports bool) float64 {
	c, talker, mixer := unmuteWithNoDownlink(t)
	c.relays[standby].core.byUfrag[talker.active.credentials.Ufrag].client = "a page"
	talk := func() {
		if c.run(time.Second); reports {
			reading := rtc.Reading{NTP: rtc.NTPAt(c.now), Time: talker.audioTime()}
			talker.active.send(talker.active.cipher.SealRTCP(nil, rtc.AppendSenderReport(nil, rtc.AudioSSRC, reading)))
		}
		c.run(2 * time.Second)
	}
	moved := c.now
	talk()
	left := c.now
	talker.client, talker.port, talker.down.loss = next, 100, 0
	talker.connect(standby)
	talker.move(standby)
	talk()
	got, _ := mixer.share(talker, false, moved, left.Add(-100*ms))
	if heard := c.guests[0].share(talker, false, left.Add(time.Second), c.now.Add(-500*ms), 400*ms); heard < 1 {
		t.Errorf("a listener gets %.0f%% of the new connection's speech", 100*heard)
	}
	mixer.expectSaved(talker, false, moved, left.Add(-100*ms))
	return got
}

func TestHeldPacketsAreDatedByTheSameClientsNextConnectionOnly(t *testing.T) {
	if same, other := heldAcrossConnections(t, "a page", true), heldAcrossConnections(t, "a phone", true); same < 1 || other > 0 {
		t.Errorf("the mixer has %.0f%% by the same client's clock, and %.0f%% by another's", 100*same, 100*other)
	}
}

func TestSpeechThatNothingDatesAfterAnUnmuteIsSaved(t *testing.T) {
	heldAcrossConnections(t, "a page", false)
}

// joinDeafEncoder seats an encoder that hears nothing: no check, no report and no request for a keyframe.
func joinDeafEncoder(t *testing.T, link wire) (*cell, *guest) {
	c, encoder := withoutRTCP(t, true, link)
	encoder.down.loss = 1
	return c, encoder
}

func TestAStandingQueueLetsOutNoMutedSpeechOfAnEncoderThatAnswersNothing(t *testing.T) {
	c, encoder := joinDeafEncoder(t, clean)
	c.run(5 * time.Second)
	c.change(room.Mute, encoder.id)
	muted := c.now
	encoder.up.delay = 2 * time.Second
	c.run(10 * time.Second)
	c.change(room.Unmute, encoder.id)
	unmuted := c.now
	c.run(8 * time.Second)
	leaked := c.guests[0].share(encoder, false, muted, unmuted, time.Minute)
	if heard := c.guests[0].share(encoder, false, unmuted.Add(200*ms), c.now.Add(-3*time.Second), time.Minute); leaked > 0 || heard < 1 {
		t.Errorf("a listener got %.0f%% of the muted speech, and %.0f%% of what followed", 100*leaked, 100*heard)
	}
}

// Nothing but its offer shows how long this sender takes to encode.
func TestNoVideoFromUnderAMuteOutlastsTheEncodingTimeOfItsOffer(t *testing.T) {
	for _, takes := range []time.Duration{0, 300 * ms, time.Second} {
		c, talker := withoutRTCP(t, true, wire{delay: 10 * ms})
		talker.keyEvery, talker.spread, talker.encoding = 1, 0, takes
		c.relays[primary].core.byAddr[talker.ends[primary].addr].encoding = time.Second
		mixer := c.relays[primary].testSubscriber(trunk.Local, c.now)
		c.run(5 * time.Second)
		c.change(room.Mute, talker.id)
		muted := c.now
		c.run(3 * time.Second)
		c.change(room.Unmute, talker.id)
		unmuted := c.now
		c.run(5 * time.Second)
		leaked, _ := mixer.share(talker, true, muted, unmuted)
		seen, _ := mixer.share(talker, true, unmuted.Add(1200*ms-takes), c.now.Add(-2*time.Second))
		heard, _ := mixer.share(talker, false, unmuted.Add(100*ms), c.now.Add(-time.Second))
		if leaked > 0 || seen < 1 || heard < 1 {
			t.Errorf("at %v, the mixer has %.2f of the muted video, and then %.2f of the video and %.2f of the audio", takes, leaked, seen, heard)
		}
	}
}

func TestAnEncoderIsSeenFromItsOpeningKeyframe(t *testing.T) {
	for _, delay := range []time.Duration{0, 5 * ms, 40 * ms} {
		c, encoder := joinDeafEncoder(t, wire{delay: delay})
		encoder.keyEvery = 250
		c.relays[primary].core.byAddr[encoder.ends[primary].addr].encoding = time.Second
		mixer := c.relays[primary].testSubscriber(trunk.Local, c.now)
		c.run(3 * time.Second)
		for _, video := range []bool{false, true} {
			if got, _ := mixer.share(encoder, video, epoch, c.now.Add(-time.Second)); got < 1 {
				t.Errorf("%v away, the mixer has %.0f%% (video: %v)", delay, 100*got, video)
			}
		}
	}
}

// A standby gets speech from under the mute out of a queue, after the unmute. Some is lost, and comes again after a round trip.
func TestMutedSpeechThatIsRepairedAfterAnUnmuteStaysOffAir(t *testing.T) {
	c, talker := withoutRTCP(t, false, clean)
	mixer := c.relays[standby].testSubscriber(trunk.Local, c.now)
	c.run(5 * time.Second)
	c.change(room.Mute, talker.id)
	c.run(time.Second)
	muted, e := c.now, talker.ends[standby]
	talker.up.delay = 4 * time.Second
	talker.move(standby)
	c.run(100 * ms)
	lost := rtc.Header{SSRC: rtc.AudioSSRC, Seq: e.seq[rtc.Audio]}
	talker.up.loss = 1
	c.run(20 * ms)
	talker.up.loss = 0
	c.run(60 * ms)
	talker.up = clean
	talker.move(primary)
	c.run(time.Second)
	unmuted := c.now
	talker.down.loss = 1
	c.change(room.Unmute, talker.id)
	c.run(3050 * ms)
	talker.down.loss = 0
	e.relay.core.byUfrag[e.credentials.Ufrag].sendCheck(c.now)
	c.run(300 * ms)
	e.send(e.sent[lost])
	c.run(time.Second)
	if got, _ := mixer.share(talker, false, muted, unmuted); got > 0 {
		t.Errorf("the mixer has %.0f%% of the muted speech", 100*got)
	}
}

func TestAMixerGetsAllThatAListenerHeardOfAStreamThatHasEnded(t *testing.T) {
	for phase := time.Duration(0); phase < exportEvery; phase += 10 * ms {
		c := newCell(t)
		listener, talker := c.join(clean), c.join(clean)
		mixer := c.relays[primary].subscribe(trunk.Request{Epoch: 1, Scope: trunk.Local}, c.now)
		c.run(time.Second + phase)
		c.change(room.Mute, talker.id)
		muted := c.now
		c.run(time.Second)
		heard := listener.share(talker, false, muted.Add(-500*ms), c.now, time.Second)
		if got, _ := mixer.share(talker, false, muted.Add(-500*ms), c.now); got < heard {
			t.Errorf("at a phase of %v, the listener got %.0f%% and the mixer %.0f%%", phase, 100*heard, 100*got)
		}
	}
}

func TestAnEndWritesTheLogAtOnceOnlyIfOldPacketsHaveJustCome(t *testing.T) {
	for _, queue := range []time.Duration{0, 400 * ms} {
		c, guests := withStores(t, 1<<30)
		r := c.relays[primary]
		mixer := r.mixer(1, c.now)
		c.keepUp(3*time.Second, 500*ms, mixer)
		guests[0].up.delay += queue
		c.keepUp(time.Second, 500*ms, mixer)
		before, ended := r.core.store.Counts().Written, r.core.roomsByID[testRoom].spec
		ended.ended = true
		r.core.carry(c.now, ended)
		if c.run(200 * ms); (r.core.store.Counts().Written > before) != (queue > 0) {
			t.Errorf("behind a queue of %v, the end wrote %d bytes", queue, r.core.store.Counts().Written-before)
		}
	}
}

func TestSpeechAfterAnUnmuteInAStallReachesTheMixer(t *testing.T) {
	c, talker := withoutRTCP(t, false, clean)
	mixer := c.bothSources()
	c.run(5 * time.Second)
	c.change(room.Mute, talker.id)
	muted := c.now
	c.run(2 * time.Second)
	talker.stall(3400 * ms)
	talker.down.stalledTo, talker.down.delay = 0, 3300*ms // The oldest checks are answered first.
	c.run(200 * ms)
	c.change(room.Unmute, talker.id)
	unmuted := c.now
	c.run(100 * ms)
	talker.move(standby)
	c.run(3500 * ms)
	talker.down = clean
	c.run(5 * time.Second)
	leaked, _ := mixer.share(talker, false, muted, unmuted)
	if got, _ := mixer.share(talker, false, unmuted.Add(200*ms), c.now.Add(-time.Second)); leaked > 0 || got < 1 {
		t.Errorf("the mixer has %.0f%% of the muted speech, and %.0f%% of what followed", 100*leaked, 100*got)
	}
}
