package relay

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/addendum"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// The head ends just after a keyframe, and its offset just before. The successor may have to save those last frames in the track.
func TestAReplayHasTheKeyframeOfVideoThatIsUnsavedThoughTheNextPartNeedsOnlyALaterOne(t *testing.T) {
	for relay, name := range relayNames {
		c, guests := withStores(t, 1<<30)
		g := guests[0]
		mixer := c.relays[relay].mixer(1, c.now)
		c.keepUp(time.Second, 0, mixer)
		keyframe := func(n uint32) clock.Time { return g.captured[frameID{g.id, true, n * g.keyEvery}] }
		for keyframe(3) == 0 {
			c.run(100 * ms)
			mixer.progress(c.now, c.now.Add(-time.Second))
		}
		end := keyframe(3).Add(200 * ms)
		c.run(500 * ms)
		mixer.commit(end, end, keyframe(3).Add(-300*ms))
		c.run(300 * ms)
		successor := c.relays[relay].mixer(2, end)
		if c.run(100 * ms); successor.missed(g, true, keyframe(2), end) > 0 {
			t.Errorf("the %s's replay lacks %d frames since that keyframe", name, successor.missed(g, true, keyframe(2), end))
		}
	}
}

// The frames wait for their verdict, and may then go to a store, which has nothing that a mixer took before them.
func TestStalledVideoThatAMuteOvertookIsLoggedTogetherWithItsKeyframeThoughTheMixerIsNew(t *testing.T) {
	t.Parallel()
	c, g := senders["a client"](t)
	g.keyEvery = 0
	c.run(2 * time.Second)
	stalled := c.now
	g.stall(6 * time.Second)
	c.run(300 * ms)
	g.move(standby)
	c.run(2 * time.Second)
	c.change(room.Mute, g.id)
	c.run(time.Second)
	c.change(room.Unmute, g.id)
	c.relays[primary].mixer(2, c.now)
	c.run(stalled.Add(6200 * ms).Sub(c.now))
	later := c.relays[primary].testSubscriber(trunk.Local, c.now)
	c.run(5 * time.Second)
	if n := later.missed(g, true, epoch, stalled.Add(300*ms)); n > 0 {
		t.Errorf("%d frames since the keyframe are not logged with the stalled ones", n)
	}
}

// undecodableAfterAStall has a link stall some time after the only keyframe that its sender makes unasked, and its relay
// lose the room meanwhile. It returns how many frames since the last keyframe are missing from what the relay hands in.
func undecodableAfterAStall(t *testing.T, after time.Duration) int {
	c, guests := withStores(t, 1<<30)
	g, r := guests[1], c.relays[primary]
	mixer := r.mixer(1, c.now)
	g.keyEvery, g.keyWanted = 0, true
	keyed := c.now.Add(ms)
	c.keepUp(after, 0, mixer)
	stalled := c.now
	for _, p := range mixer.got {
		if p.Speaker == g.id && p.Video && p.NAL == nalKey {
			keyed = max(keyed, p.Captured)
		}
	}
	g.stall(20 * time.Second)
	c.after(300*ms, func() { g.move(standby) })
	c.keepUp(10*time.Second, 0, mixer)
	mixer.Close()
	r.epoch, c.lead = 0, standby
	c.announce()
	offsets := feed.Offsets{{Source: 1, Before: c.now.Add(roomLead - time.Second)}}
	c.run(14 * time.Second)
	r.core.drop(c.now, testRoom)
	r.core.store.Commit(testRoom, c.now.Add(roomLead+time.Minute), offsets)
	return r.handedIn(func(addendum.Run) bool { return true }).missed(g, true, keyed, stalled.Add(300*ms))
}

func TestAFormerRelayHandsInStalledVideoWithItsKeyframe(t *testing.T) {
	t.Parallel()
	for _, age := range []time.Duration{2000 * ms, 5500 * ms, 6500 * ms, 7000 * ms, 12_000 * ms, 19_500 * ms, 40_000 * ms} {
		if n := undecodableAfterAStall(t, age); n > 0 {
			t.Errorf("%d frames since the keyframe are missing, with a stall after %v", n, age)
		}
	}
}

// The stalled frames and their keyframe reach the store together, just before older packets are due to be handed in.
// That upload takes the keyframe, which is old enough, and leaves the frames for the next.
func TestAnUploadJustAfterAStallLeavesTheKeyframeForTheStalledVideo(t *testing.T) {
	t.Parallel()
	c, guests := withStores(t, 1<<30)
	g, r := guests[1], c.relays[primary]
	mixer := r.mixer(1, c.now)
	g.keyEvery, g.keyWanted = 0, true
	keyed := c.now.Add(ms)
	c.keepUp(2*time.Second, 0, mixer)
	stalled := c.now
	g.stall(20 * time.Second)
	c.after(300*ms, func() { g.move(standby) })
	c.keepUp(10*time.Second, 0, mixer)
	mixer.Close()
	offsets := feed.Offsets{{Source: 1, Before: c.now.Add(roomLead)}}
	c.run(time.Second) // What the others send now is for the first upload.
	guests[0].move(standby)
	guests[2].move(standby)
	r.epoch, c.lead = 0, standby
	c.announce()
	c.run(stalled.Add(20500 * ms).Sub(c.now))

	all := func(addendum.Run) bool { return true }
	r.core.store.Commit(testRoom, c.now.Add(roomLead-time.Second), offsets)
	saved := r.handedIn(all)
	if len(saved.got) == 0 || saved.missed(g, true, stalled, stalled.Add(300*ms)) == 0 {
		t.Fatalf("the first upload has %d packets, and should have some, but none of the stalled ones", len(saved.got))
	}
	c.run(4 * time.Second)
	r.core.drop(c.now, testRoom)
	r.core.store.Commit(testRoom, c.now.Add(roomLead+time.Minute), offsets)
	saved.got = append(saved.got, r.handedIn(all).got...)
	if n := saved.missed(g, true, keyed, stalled.Add(300*ms)); n > 0 {
		t.Errorf("%d frames since the keyframe are missing", n)
	}
	if !r.core.store.Empty() {
		t.Error("the store keeps some blocks")
	}
}

// The link stalls, its speaker turns to the standby, and their video is muted just before the stall ends. The pictures that the primary
// then gets are on air even by their arrival, but so narrowly that a mixer would quarantine them. The speaker's return dates them.
func TestPicturesThatAreOnlyJustOnAirWaitForTheirSpeakersReturn(t *testing.T) {
	t.Parallel()
	const stall, visitAfter = 3 * time.Second, 430 * ms
	for _, backAfter := range []time.Duration{400 * ms, 800 * ms, 1500 * ms} {
		c := newCell(t)
		c.join(clean)
		g := c.join(clean)
		g.client = "phone"
		g.connect(primary)
		g.connect(standby)
		mixer := c.bothSources()
		c.run(3 * time.Second)
		stalled := c.now
		g.up.gap = ms
		g.stall(stall)
		c.after(visitAfter, func() { g.move(standby) })
		c.after(stall+backAfter, func() { g.move(primary) })
		c.run(stall - 60*ms)
		c.change(room.MuteVideo, g.id)
		muted := c.now
		c.run(6 * time.Second)
		if got, off := mixer.share(g, true, stalled, stalled.Add(visitAfter)); got < 1 || off > 300*ms {
			t.Errorf("with a return %v after the stall, the mixer has %.2f of the pictures, up to %v off", backAfter, got, off)
		}
		if leaked, _ := mixer.share(g, true, muted.Add(ms), c.now); leaked > 0 {
			t.Errorf("the mixer has %.2f of the muted video", leaked)
		}
	}
}
