package relay

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/relay/packetlog"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// cutLink keeps a relay from hearing the other, until it is told to mend that or subscribes anew.
func (r *testRelay) cutLink() (mend func()) {
	s := r.core.roomsByID[testRoom]
	s.needLink(r.cell.now, r.cell.now)
	r.cell.run(500 * ms)
	link := s.link.(*testSubscriber)
	link.stalled = true
	return func() { link.stalled = false }
}

// detour subscribes as a mixer that cannot hear the other relay.
func (r *testRelay) detour(since clock.Time) *testSubscriber {
	return r.subscribe(trunk.Request{Epoch: 1, Scope: trunk.Copies}, since)
}

// mayGoOn reports whether a mixer is told that its feed need not wait for the other relay.
func (t *testSubscriber) mayGoOn() bool { return t.covered > t.relay.cell.now.Add(-2*exportEvery) }

// expectHeldAt fails unless a mixer is told that it has all up to about a time, and no further.
func (t *testSubscriber) expectHeldAt(at clock.Time) {
	c := t.relay.cell
	c.Helper()
	if t.mayGoOn() || t.covered.Sub(at).Abs() > longestMediaGap+spareEvery {
		c.Errorf("the mixer may go on (%v), or as far as %v past where the relay lacks speech", t.mayGoOn(), t.covered.Sub(at))
	}
}

func TestAPrimaryVouchesOnlyForWhatItHasOfTheStandby(t *testing.T) {
	c, guests := start(t, clean, clean)
	guests[1].move(standby)
	c.run(room.MoveTime)
	c.relays[primary].cutLink()
	cutAt := c.now
	c.run(300 * ms)
	mixer := c.relays[primary].detour(cutAt.Add(-time.Second))
	c.run(300 * ms)
	mixer.expectHeldAt(cutAt)
	guests[1].move(primary)
	c.run(2 * packetlog.Window)
	mixer.expectHeldAt(cutAt)
}

func TestAPrimaryNeedsNoLinkWhileAllSendToIt(t *testing.T) {
	c, guests := start(t, clean, clean)
	c.run(room.MoveTime)
	c.relays[primary].cutLink()
	mixer := c.relays[primary].detour(c.now)
	c.run(2 * packetlog.Window)
	guests[1].active = nil
	c.run(time.Second)
	guests[1].move(primary)
	if c.run(200 * ms); !mixer.mayGoOn() {
		t.Error("it holds the feed for a guest whose link was out for a moment")
	}
	movedAt := c.now
	guests[1].move(standby)
	c.run(room.MoveTime)
	guests[1].move(primary)
	c.run(time.Second)
	mixer.expectHeldAt(movedAt)
}

func TestAReplayFromLongAgoStopsWhereOnlyTheOtherRelayHasTheSpeech(t *testing.T) {
	c, _ := withStores(t, 1<<30)
	r := c.relays[standby]
	r.detour(c.now)
	mend := r.cutLink()
	cutAt := c.now
	c.run(3 * packetlog.Window)
	mend()
	c.run(time.Second)
	mixer := r.detour(cutAt.Add(-time.Second))
	c.run(time.Second)
	mixer.expectHeldAt(cutAt)
}

func TestAStandbyThatIsAskedAnewAfterTheEndVouchesOnlyForWhatItHad(t *testing.T) {
	c, _ := start(t, clean, clean)
	r := c.relays[standby]
	r.cutLink()
	cutAt := c.now
	c.run(room.MoveTime)
	r.core.carry(c.now, roomSpec{room: testRoom, logOnly: true})
	mixer := r.detour(cutAt.Add(-time.Second))
	c.run(time.Second)
	mixer.expectHeldAt(cutAt)
}

// skipsSilence reports whether the other relay has nothing of the time that a replay skips, but for the last moment before its death.
func (t *testSubscriber) skipsSilence() bool { return t.covered >= t.resumes.Add(-2*spareEvery) }

// Nobody sends to the primary for a while, and then the standby dies.
func TestARelayCallsAGapSilenceOnlyIfTheOtherHasNothingEither(t *testing.T) {
	for name, test := range map[string]struct {
		befall  func(c *cell, r *testRelay)
		silence bool
	}{
		"it has heard all":           {func(*cell, *testRelay) {}, true},
		"its link was cut":           {func(_ *cell, r *testRelay) { r.cutLink() }, false},
		"it was paused":              {func(_ *cell, r *testRelay) { r.dead = true }, false},
		"it had lost its assignment": {func(c *cell, r *testRelay) { r.core.carry(c.now, roomSpec{room: testRoom, logOnly: true}) }, false},
	} {
		c, guests := withStores(t, 1<<30)
		r := c.relays[primary]
		for _, g := range guests {
			g.active = nil
		}
		c.run(time.Second)
		since := c.now
		test.befall(c, r)
		c.run(2 * lookahead)
		r.dead, c.alone, c.relays[standby].dead = false, true, true
		c.announce()
		for _, g := range guests {
			g.connect(primary)
			g.move(primary)
		}
		c.run(time.Second)
		mixer := r.mixer(1, since)
		if c.run(100 * ms); mixer.resumes.Sub(since) < lookahead || mixer.skipsSilence() != test.silence {
			t.Errorf("%s, and it skips %v, as silence: %v", name, mixer.resumes.Sub(since), mixer.skipsSilence())
		}
	}
}

func TestARelayKnowsThatNobodySendsAfterAnEnd(t *testing.T) {
	for _, ended := range []bool{true, false} {
		c, guests := withStores(t, 1<<30)
		r := c.relays[primary]
		for _, g := range guests {
			g.active = nil
		}
		c.run(time.Second)
		since := c.now
		r.core.roomsByID[testRoom].spec.ended = ended
		r.core.carry(c.now, roomSpec{room: testRoom, logOnly: true})
		c.run(2 * lookahead)
		mixer := r.mixer(1, since)
		if c.run(100 * ms); mixer.skipsSilence() != ended {
			t.Errorf("the room has ended: %v; the time since is silence: %v", ended, mixer.skipsSilence())
		}
	}
}

// The primary is only paused, and has the last moment before the speakers left it. Its offset must not pass that.
func TestACopysWatermarkStopsWhereItsLinkDid(t *testing.T) {
	c, guests := start(t, clean, clean)
	mixer := c.relays[standby].detour(c.now.Add(-time.Second))
	c.run(time.Second)
	paused := c.now
	c.relays[primary].dead = true
	c.run(300 * ms)
	for _, g := range guests {
		g.move(standby)
	}
	if c.run(2 * time.Second); !mixer.mayGoOn() || mixer.copied > paused || paused.Sub(mixer.copied) > spareEvery {
		t.Errorf("the feed may go on: %v; the copy is called whole up to %v before the pause", mixer.mayGoOn(), paused.Sub(mixer.copied))
	}
}

// The primary may only be cut off from the mixer, with all of its log.
func TestARelayThatHasDroppedSomeOfItsCopyDoesNotSpeakForTheOther(t *testing.T) {
	t.Parallel()
	for free, complete := range map[int64]bool{1 << 40: true, 0: false} {
		c, _ := withStores(t, 1<<20)
		r, since := c.relays[standby], c.now
		r.core.store.Space = withFree(free)
		c.run(30 * time.Second)
		mixer := r.detour(since)
		c.run(time.Second)
		if later := since.Add(time.Second); mixer.copied > later != complete || mixer.covered > later != complete {
			t.Errorf("with %d bytes free, it has copied %v and covers %v", free, mixer.copied.Sub(since), mixer.covered.Sub(since))
		}
	}
}

// The mixer hears only the primary after an outage, and the standby has copied all of that.
func TestWhatARelayHasDroppedIsHandedInFromTheOthersCopy(t *testing.T) {
	c, guests := withStores(t, 1<<20)
	since, intact := c.now, c.relays[standby].core.store
	c.relays[primary].core.store.Space = withFree(0)
	c.run(30 * time.Second)
	mixer := c.relays[primary].mixer(1, since)
	mixer.catchUp()
	if intact.LostUpTo() != 0 {
		t.Fatal("the standby has dropped some of its copy")
	}
	early, lead := since.Add(5*time.Second), c.relays[primary].core.lead
	if lost := mixer.missed(guests[0], false, since, early); lost > 0 {
		t.Errorf("the replay lacks %d frames of speech", lost)
	}
	dropped := mixer.missed(guests[0], true, since, early)
	offsets, full := feed.Offsets{{Source: 1, Before: c.now.Add(lead)}, mixer.loss}, c.relays[primary].core.store
	intact.End(testRoom, offsets)
	for u := intact.Late(1); u != nil; u = intact.Late(1) {
		for _, log := range u.Logs {
			log.Sent = c.now.Add(lead)
			for _, run := range log.Unsaved(offsets) {
				mixer.deliver(run.Run)
			}
		}
		intact.HandedIn(u)
	}
	if mixer.expectAll(since, c.now.Add(-time.Second), guests...); dropped == 0 || !intact.Empty() {
		t.Errorf("the primary has dropped %d frames; the standby has let go of all: %v", dropped, intact.Empty())
	}
	if full.End(testRoom, offsets); full.Late(1) != nil {
		t.Error("the primary hands in what it has replayed")
	}
}

func TestARelayTellsOfNoLossThatItsOffsetHasPassed(t *testing.T) {
	c, _ := withStores(t, 1<<20)
	r, since := c.relays[primary], c.now
	r.core.store.Space = withFree(0)
	c.run(30 * time.Second)
	first := r.mixer(1, since)
	first.catchUp()
	c.keepUp(2*time.Second, 0, first)
	second := r.mixer(2, c.now)
	if second.catchUp(); first.loss.Before == 0 || second.loss.Before != 0 {
		t.Errorf("the first mixer is told of a loss up to %v, and the second of one up to %v", first.loss.Before, second.loss.Before)
	}
}

func TestARestartedRelayGivesTheWatermarkOfItsOwnOldLog(t *testing.T) {
	c, guests := withStores(t, 1<<30)
	r, since := c.relays[primary], c.now
	c.run(5 * time.Second)
	died := c.now
	r.restart()
	r.core.roomsByID[testRoom].coverEarlierRuns("own", []room.Source{{ID: 1, Node: "own"}, {ID: 2, Node: "other"}})
	mixer := r.mixer(1, since)
	c.run(time.Second)
	if early := died.Sub(mixer.copied); early < 0 || early > 400*ms {
		t.Fatalf("the watermark is %v before the relay's death", early)
	}
	mixer.expectAll(since, mixer.copied.Add(-100*ms), guests...)
	r.core.store.End(testRoom, feed.Offsets{{Source: 1, Before: mixer.copied.Add(r.core.lead)}})
	if u := r.core.store.Late(1); u != nil {
		t.Error("what the mixer has had is handed in as well")
	}
}

func TestAStandbyThatHearsOfANewRoomLateDoesNotCallItsCopyWhole(t *testing.T) {
	c, _ := start(t, clean, clean)
	r := c.relays[standby]
	c.run(2 * packetlog.Window)
	r.core.drop(c.now, testRoom)
	r.epoch = firstEpoch
	c.announce()
	mixer := r.detour(c.now)
	if c.run(time.Second); mixer.copied > epoch {
		t.Errorf("it says that it has the room's first %v", mixer.copied.Sub(epoch))
	}
}

func TestANewStandbysCopyHasTheLastWordsBeforeAMute(t *testing.T) {
	t.Parallel()
	for _, off := range []room.Op{room.Mute, room.Backstage, room.Kick} {
		c, guests := start(t, clean, clean)
		r, g, since := c.relays[standby], guests[1], c.now
		c.run(time.Second)
		c.change(off, g.id)
		muted := c.now
		c.run(100 * ms)
		r.core.drop(c.now, testRoom)
		c.announce()
		offsets := feed.Offsets{{Source: 1, Before: since.Add(r.core.lead)}}
		mixer := r.subscribe(trunk.Request{Epoch: 1, Scope: trunk.Copies, Offsets: offsets}, since)
		c.run(time.Second)
		for _, video := range []bool{false, true} {
			leaked, _ := mixer.share(g, video, muted, c.now)
			if got, _ := mixer.share(g, video, since, muted.Add(-100*ms)); got < 1 || leaked > 0 || mixer.copied < muted {
				t.Errorf("its copy is called whole up to %v after the %s, with %.2f from before and %.2f from after (video: %v)",
					mixer.copied.Sub(muted), off, got, leaked, video)
			}
		}
	}
}

func TestWhatAClockThatWasAheadHasTimedIsNotReplayed(t *testing.T) {
	const ahead = 30 * time.Second
	c, _ := withStores(t, 1<<30)
	r, since := c.relays[primary], c.now
	c.run(3 * time.Second)
	r.restart()
	r.core.lead -= ahead
	r.core.roomsByID[testRoom].coverEarlierRuns("own", []room.Source{{ID: 1, Node: "own"}})
	mixer := r.mixer(1, since)
	if c.run(time.Second); len(mixer.got) > 0 || mixer.copied >= since.Add(ahead) {
		t.Errorf("the replay has %d packets, and its watermark is %v past the first", len(mixer.got), mixer.copied.Sub(since)-ahead)
	}
}
