package relay

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
)

func TestARelayThatInheritsARoomMutesOnlyThoseWhoHaveJustGoneOnAir(t *testing.T) {
	core := newCell(t).relays[primary].core
	ch := roomSpec{room: testRoom, epoch: firstEpoch + 1}
	for i, ago := range []time.Duration{time.Minute, 100 * ms} {
		ch.seats[i], ch.onAirAt[i] = room.Seat{Speaker: room.Speaker(i + 1), Since: 1}, epoch.Add(roomLead-ago)
	}
	core.carry(epoch, ch)
	if seats, at := &core.roomsByID[testRoom].seats, epoch.Add(-50*ms); seats[0].since(rtc.Audio) > at || seats[1].since(rtc.Audio) <= at {
		t.Errorf("the old speaker is on air from %v, and the new one from %v", seats[0].since(rtc.Audio), seats[1].since(rtc.Audio))
	}
}

// A speaker goes on sending while muted, as an encoder does. Nothing that they said before the unmute may be passed on.
func TestNothingSaidWhileMutedIsForwarded(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		up, down time.Duration
		encoder  bool
	}{
		"a good link":   {40 * ms, 40 * ms, false},
		"a slow link":   {400 * ms, 400 * ms, false},
		"a slow uplink": {300 * ms, 20 * ms, false},
		"an encoder":    {400 * ms, 400 * ms, true},
	} {
		c := newCell(t)
		listener := c.join(clean)
		if test.encoder {
			c.offer = func() *rtc.Offer { return &rtc.Offer{Formats: rtc.SpeakerFormats} }
		}
		talker := c.join(wire{delay: test.up})
		if talker.down.delay = test.down; test.encoder {
			talker.down.loss = 1 // It echoes no report.
		}
		c.run(15 * time.Second)
		c.change(room.Mute, talker.id)
		muted := c.now
		c.run(3 * time.Second)
		c.change(room.Unmute, talker.id)
		unmuted := c.now
		c.run(3 * time.Second)
		var leaked time.Duration
		for _, p := range listener.active.got[rtc.Audio] {
			if at := readFrameTag(p.Payload).Captured; at > muted && at < unmuted {
				leaked += 20 * ms
			}
		}
		heard := listener.share(talker, false, unmuted.Add(max(test.down, 2*captureError)+2*captureError), c.now.Add(-time.Second), time.Second)
		if leaked > 0 || heard < 1 {
			t.Errorf("%s: a listener got %v of muted speech, and %.0f%% of what followed", name, leaked, 100*heard)
		}
	}
}

func TestEveryPacketOfASlotNamesItsSpeaker(t *testing.T) {
	c, guests := start(t, lossy, lossy, lossy)
	c.change(room.Kick, guests[1].id)
	c.join(lossy)
	c.run(3 * time.Second)
	named := map[room.Speaker]bool{}
	for _, e := range guests[0].ends {
		for key, sealed := range e.seen {
			header := slices.Clone(sealed)
			p, _ := e.cipher.OpenRTP(header)
			who := room.Speaker(binary.BigEndian.Uint32(sealed[12:]))
			if named[who] = true; sealed[0]&0x0f != 1 || who != readFrameTag(p.Payload).Speaker {
				t.Fatalf("packet %d of SSRC %x is speaker %d's, and has the header %x", key.Seq, key.SSRC, readFrameTag(p.Payload).Speaker, sealed[:16])
			}
		}
	}
	if len(named) != 3 {
		t.Errorf("the slots named %v", named)
	}
}

// One-packet frames at the most that a real room allows are under a millisecond apart.
func TestAFloodOfFramesLeavesNothingInTheSlotsTimestamps(t *testing.T) {
	c := newCell(t)
	c.real = true
	listener, hostile := c.join(clean), c.join(clean)
	c.run(time.Second)
	for range 10_000 / 4 {
		for range 5 {
			hostile.sendFrame(rtc.Video, nalDelta, 40)
		}
		c.run(4 * ms)
	}
	slot := &c.relays[primary].core.byAddr[listener.active.addr].listener.videos[0]
	if ahead := rtc.H264.Time(slot.time).Sub(c.now); ahead > 100*ms {
		t.Errorf("the slot's timestamps are %v ahead", ahead)
	}
}

func TestARelaySaysWhichSpeakersHaveNoOtherRelay(t *testing.T) {
	c, guests := start(t, clean, clean, clean)
	expect := func(when string, want [2]bool) {
		t.Helper()
		c.run(standbyLife + time.Second)
		for i, r := range c.relays {
			if got := r.core.rooms[0].isSoleRelay(c.now); got != want[i] {
				t.Errorf("%s, the %s shelters the room: %v", when, relayNames[i], got)
			}
		}
	}
	expect("with everyone at the primary", [2]bool{})
	guests[1].move(standby)
	expect("with one speaker at the standby", [2]bool{standby: true})
	guests[1].move(primary)
	expect("after their return", [2]bool{})
	c.change(room.Mute, guests[1].id)
	for i := range time.Duration(8) {
		c.after(i*500*ms, func() { guests[1].ends[standby].report(c.now) })
	}
	expect("while a muted speaker reports on the connection that they have left", [2]bool{})
	c.offer = func() *rtc.Offer { return &rtc.Offer{Formats: rtc.SpeakerFormats} }
	guests[2].connect(primary)
	guests[2].move(primary)
	expect("with an encoder", [2]bool{primary: true})
	guests[2].up.loss = 1
	c.run(deliveryLife)
	expect("while the encoder may yet come back", [2]bool{primary: true})
	c.run(consentLife)
	expect("once it has gone", [2]bool{})
}

// The sender's reports come apart from its echoes, as a browser's do.
func TestARelayDatesVideoByItsAudioAtAnUnmute(t *testing.T) {
	c, guests := start(t, clean)
	listener, talker := guests[0], c.join(wire{delay: 10 * ms})
	talker.keyEvery, talker.spread, talker.encoding = 1, 0, 300*ms
	report := func(d time.Duration) {
		for end := c.now.Add(d); c.now < end; c.run(time.Second) {
			if e := talker.active; e != nil {
				e.report(c.now)
				e.sendRTCP(rtc.AppendSenderReport(nil, rtc.AudioSSRC, rtc.Reading{NTP: rtc.NTPAt(c.now), Time: talker.audioTime()}))
			}
		}
	}
	report(10 * time.Second)
	c.change(room.Mute, talker.id)
	muted := c.now
	report(3 * time.Second)
	c.change(room.Unmute, talker.id)
	unmuted := c.now
	report(3 * time.Second)
	leaked, shown := listener.share(talker, true, muted, unmuted, time.Minute),
		listener.share(talker, true, unmuted.Add(100*ms), c.now.Add(-time.Second), time.Second)
	if leaked > 0 || shown < 1 {
		t.Errorf("a listener got %.0f%% of the muted video, and %.0f%% of what followed", 100*leaked, 100*shown)
	}
}

// stallThroughAnUnmute has a muted speaker's link stand still for 3 s, and lose nothing. They move to the standby meanwhile, and are
// unmuted just before it runs again. It returns the shares of their muted speech, and of what followed, that a listener gets.
func stallThroughAnUnmute(t *testing.T, answersChecks, visited bool) (leaked, heard float64) {
	c := newCell(t)
	listener, talker := c.join(clean), c.join(clean)
	talker.noRTCP = answersChecks
	if c.run(5 * time.Second); visited {
		talker.move(standby)
		c.run(3 * time.Second)
		talker.move(primary)
		c.run(5 * time.Second)
	}
	c.change(room.Mute, talker.id)
	muted := c.now
	c.run(2 * time.Second)
	var unmuted clock.Time
	c.after(300*ms, func() { talker.move(standby) })
	c.after(2700*ms, func() { c.change(room.Unmute, talker.id); unmuted = c.now })
	for end := c.now.Add(3 * time.Second); c.now < end; c.run(ms) {
		talker.up.delay = end.Sub(c.now) + clean.delay - ms
		talker.down.delay = talker.up.delay
	}
	talker.up, talker.down = clean, clean
	c.run(5 * time.Second)
	return listener.share(talker, false, muted, unmuted, time.Minute), listener.share(talker,
		false, unmuted.Add(500*ms), c.now.Add(-time.Second), time.Second)
}

func TestNothingSaidWhileMutedIsForwardedAfterAStall(t *testing.T) {
	for _, visited := range []bool{false, true} {
		if leaked, heard := stallThroughAnUnmute(t, true, visited); leaked > 0 || heard < 1 {
			t.Errorf("visited %v: a listener got %.0f%% of the muted speech, and %.0f%% of what followed", visited, 100*leaked, 100*heard)
		}
	}
}

func TestAStallLetsOutNoMutedSpeechOfASenderThatIgnoresChecks(t *testing.T) {
	if leaked, heard := stallThroughAnUnmute(t, false, false); leaked > 0 || heard < 1 {
		t.Errorf("a listener got %.0f%% of the muted speech, and %.0f%% of what followed", 100*leaked, 100*heard)
	}
}

func TestAMoveAfterAnUnmuteLosesNothingThoughTheDownlinkIsDead(t *testing.T) {
	c, talker := withoutRTCP(t, false, clean)
	c.run(5 * time.Second)
	c.change(room.Mute, talker.id)
	c.run(5 * time.Second)
	c.change(room.Unmute, talker.id)
	c.run(time.Second)
	talker.down.loss = 1
	talker.move(standby)
	moved := c.now
	c.run(3 * time.Second)
	if heard := c.guests[0].share(talker, false, moved, c.now.Add(-time.Second), time.Second); heard < 1 {
		t.Errorf("a listener got %.0f%%", 100*heard)
	}
}

// A sender of exact reports needs no checks for its bounds, so only the first might have been sent.
func TestANewConnectionIsCheckedUntilItAnswers(t *testing.T) {
	c := newCell(t)
	g := c.join(clean)
	g.obeys = true
	conn := c.relays[standby].core.byUfrag[g.ends[standby].credentials.Ufrag]
	c.run(time.Second)
	g.noRTCP = true // Only now does it answer.
	if c.run(time.Second); conn.checkedAt == 0 {
		t.Error("no check was answered")
	}
}
