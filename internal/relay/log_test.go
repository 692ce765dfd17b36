package relay

import (
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/relay/packetlog"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// mixer subscribes as the mixer of an epoch does when it catches up.
func (r *testRelay) mixer(epoch uint64, since clock.Time) *testSubscriber {
	return r.subscribe(trunk.Request{Epoch: epoch, Scope: bothScopes}, since.Add(-captureError))
}

// progress reports a head that has saved all which reached either relay before safe.
func (t *testSubscriber) progress(since, safe clock.Time) { t.commit(since, safe, safe) }

func (t *testSubscriber) commit(since, safe, offset clock.Time) {
	lead := t.relay.core.lead
	offsets := feed.Offsets{{Source: 1, Before: offset.Add(lead)}, {Source: 2, Before: offset.Add(lead)}}
	t.ask(trunk.Request{Verb: trunk.Progress, Since: since.Add(lead), Safe: safe.Add(lead), Offsets: offsets})
}

// catchUp follows a replay to its end, as a mixer that takes all that it is sent.
func (t *testSubscriber) catchUp() {
	c := t.relay.cell
	for c.run(20 * ms); !t.current; c.run(20 * ms) {
		t.progress(t.reached, t.reached.Add(-time.Second))
	}
}

// missed counts the frames of a guest's, from a span, of which the subscriber lacks a packet.
func (t *testSubscriber) missed(g *guest, video bool, since, until clock.Time) (n int) {
	parts, whole := map[frameID]uint8{}, map[frameID]bool{}
	for _, p := range t.got {
		id := frameID{p.Speaker, p.Video, p.Frame}
		parts[id] |= 1 << p.Part
		whole[id] = parts[id] == 1<<p.Parts-1
	}
	for id, captured := range g.captured {
		if id.video == video && captured >= since && captured < until && !whole[id] {
			n++
		}
	}
	return n
}

func (t *testSubscriber) expectAll(since, until clock.Time, guests ...*guest) {
	c := t.relay.cell
	c.Helper()
	for _, g := range guests {
		if audio, video := t.missed(g, false, since, until), t.missed(g, true, since, until); audio+video > 0 {
			c.Errorf("the replay lacks %d audio and %d video frames of speaker %d", audio, video, g.id)
		}
	}
}

// withStores returns a room of three on relays whose stores have so much memory. All that was said so far is saved.
func withStores(t *testing.T, bytes int64) (*cell, []*guest) {
	c := newCell(t)
	c.openStores(bytes)
	guests := []*guest{c.join(clean), c.join(clean), c.join(clean)}
	local := trunk.Request{Epoch: 1}
	mixers := []*testSubscriber{c.relays[primary].subscribe(local, c.now), c.relays[standby].subscribe(local, c.now)}
	c.keepUp(3*time.Second, 0, mixers...)
	for _, mixer := range mixers {
		mixer.Close()
	}
	return c, guests
}

// keepUp runs on with mixers that commit twice a second, some time behind.
func (c *cell) keepUp(d, behind time.Duration, mixers ...*testSubscriber) {
	for range d / (500 * ms) {
		c.run(500 * ms)
		for _, mixer := range mixers {
			mixer.progress(c.now, c.now.Add(-behind))
		}
	}
}

// A mixer that dies with the primary has committed all but the last second or so.
func TestTheStandbyKeepsTheAudioAndVideoOfADeadPrimary(t *testing.T) {
	t.Parallel()
	for phase := range time.Duration(8) {
		c, guests := withStores(t, 1<<30)
		mixer := c.relays[standby].mixer(1, c.now)
		for range 20 + phase {
			mixer.progress(c.now, c.now.Add(-1200*ms))
			c.run(270 * ms)
		}
		died := c.now
		c.relays[primary].dead = true
		c.run(time.Second)
		since, until := died.Add(-1200*ms), died.Add(-500*ms)
		successor := c.relays[standby].mixer(2, since)
		c.run(100 * ms)
		for _, g := range guests {
			keyed := since
			for id, captured := range g.captured {
				if id.video && id.number%g.keyEvery == 0 && captured <= since && since.Sub(captured) < 2*time.Second {
					keyed = captured
				}
			}
			if audio, video := successor.missed(g, false, since, until), successor.missed(g, true, keyed, until); audio+video > 0 {
				t.Errorf("the replay lacks %d audio frames of speaker %d, and %d video frames since their keyframe", audio, g.id, video)
			}
		}
	}
}

// The sound needs neither a store nor a mixer's word.
func TestTheStandbyKeepsTheSoundOfADeadPrimary(t *testing.T) {
	c, guests := start(t, clean, clean, clean)
	died := c.now
	c.relays[primary].dead = true
	c.run(time.Second)
	since, until := died.Add(-1200*ms), died.Add(-500*ms)
	successor := c.relays[standby].mixer(1, since)
	c.run(100 * ms)
	for _, g := range guests {
		if audio := successor.missed(g, false, since, until); audio > 0 {
			t.Errorf("the replay lacks %d audio frames of speaker %d", audio, g.id)
		}
	}
}

func TestBothRelaysKeepWhatNoMixerHasCalledSafe(t *testing.T) {
	t.Parallel()
	c, guests := withStores(t, 1<<30)
	since := c.now
	c.run(30 * time.Second)
	until := c.now.Add(-500 * ms)
	for _, r := range c.relays {
		mixer := r.mixer(1, since)
		c.run(time.Second)
		if last := mixer.got[len(mixer.got)-1]; mixer.current || mixer.resumes > since || last.Captured.Sub(since) > 2*lookahead {
			t.Errorf("the replay skips %v, and has run %v ahead of its mixer", mixer.resumes.Sub(since), last.Captured.Sub(since))
		}
		mixer.expectAll(since, mixer.reached.Add(-100*ms), guests...)
		mixer.catchUp()
		mixer.expectAll(since, until, guests...)
	}
}

func TestTheStoreHoldsNothingThatIsSaved(t *testing.T) {
	t.Parallel()
	c, _ := withStores(t, 1<<30)
	c.run(20 * time.Second)
	r := c.relays[primary]
	mixer := r.mixer(1, c.now)
	c.keepUp(12*time.Second, time.Second, mixer)
	if counts := r.core.store.Counts(); counts.InMemory > 0 || bytesIn(r.dir) > 0 || counts.Written == 0 {
		t.Errorf("the disk has %d bytes, after %+v", bytesIn(r.dir), counts)
	}
}

func TestADeposedMixerReleasesNothing(t *testing.T) {
	c, guests := withStores(t, 1<<30)
	r, since := c.relays[primary], c.now
	deposed := r.mixer(1, since)
	r.mixer(2, since).progress(since, since)
	for range 12 {
		deposed.progress(c.now, c.now)
		c.run(time.Second)
	}
	successor := r.mixer(3, since)
	successor.catchUp()
	successor.expectAll(since, c.now.Add(-500*ms), guests...)
}

func TestAFullStoreGivesUpVideoBeforeAudioAndTheOldestFirst(t *testing.T) {
	t.Parallel()
	const budget = 2 << 20
	for length, audioKept := range map[time.Duration]time.Duration{40 * time.Second: 40 * time.Second, 2 * time.Minute: 45 * time.Second} {
		c, guests := withStores(t, budget)
		r, since := c.relays[primary], c.now
		r.core.store.Space = withFree(0)
		c.run(length)
		if bytes := r.core.store.Counts().InMemory; bytes > budget {
			t.Errorf("after %v the store holds %d bytes", length, bytes)
		}
		until := c.now.Add(-500 * ms)
		mixer := r.mixer(1, since)
		mixer.catchUp()
		mixer.expectAll(until.Add(-packetlog.Window), until, guests...)
		if missed := mixer.missed(guests[0], false, until.Add(500*ms-audioKept), until); missed > 0 {
			t.Errorf("after %v the replay lacks %d audio frames of the last %v", length, missed, audioKept)
		}
		if missed := mixer.missed(guests[0], false, mixer.resumes.Add(2*time.Second), until); missed > 0 {
			t.Errorf("after %v the replay lacks %d audio frames since where it began", length, missed)
		}
	}
}

func TestTheLogOutlastsAnyTimeWithoutAMixer(t *testing.T) {
	t.Parallel()
	c, guests := withStores(t, 1<<20)
	since := c.now
	c.run(time.Minute)
	mixer := c.relays[primary].mixer(1, since)
	mixer.catchUp()
	if missed := mixer.missed(guests[0], false, since, c.now.Add(-500*ms)); missed > 0 {
		t.Errorf("the replay lacks %d audio frames", missed)
	}
}

func TestAReplaySkipsALongTimeInWhichNobodyWasOnAir(t *testing.T) {
	t.Parallel()
	c, guests := withStores(t, 1<<30)
	since := c.now
	c.run(10 * time.Second)
	muted := c.now
	for _, op := range []room.Op{room.Mute, room.Unmute} {
		for _, g := range guests {
			c.change(op, g.id)
		}
		c.run(30 * time.Second)
	}
	unmuted := c.now.Add(-30 * time.Second)
	mixer := c.relays[primary].mixer(1, since)
	c.run(20 * ms)
	for at := since; at < muted.Add(time.Second); at = at.Add(time.Second) {
		if mixer.resumes > since {
			t.Fatalf("the mixer is told to skip %v before the mutes", muted.Sub(at))
		}
		mixer.progress(at, at)
		c.run(20 * ms)
	}
	if mixer.resumes.Sub(unmuted).Abs() > 200*ms {
		t.Errorf("the replay goes on %v after the unmutes", mixer.resumes.Sub(unmuted))
	}
	mixer.catchUp()
	mixer.expectAll(since, muted.Add(-100*ms), guests...)
	mixer.expectAll(unmuted.Add(200*ms), c.now.Add(-500*ms), guests...)
}

func TestOnlyAMixerIsReplayedWhatWasSaidBeforeAKick(t *testing.T) {
	c, guests := withStores(t, 1<<30)
	r, since, kicked := c.relays[primary], c.now.Add(-time.Second), c.now
	c.change(room.Kick, guests[1].id)
	c.run(10 * time.Second)
	mixer, peer := r.mixer(1, since), r.testSubscriber(trunk.Peer, since)
	mixer.catchUp()
	mixer.expectAll(since, kicked.Add(-100*ms), guests[1])
	for _, p := range mixer.got {
		if p.Speaker == guests[1].id && p.Captured > kicked {
			t.Fatalf("the mixer got %+v, from after the kick", p)
		}
	}
	for _, p := range peer.got {
		if p.Speaker == guests[1].id {
			t.Fatalf("the other relay got %+v", p)
		}
	}
}

// With no mixer, nobody asks a browser for keyframes.
func TestTheLogKeepsTheChainsOfTheMixersLayers(t *testing.T) {
	c := newRealCell(newCell(t))
	c.openStores(1 << 30)
	cam := c.joinWithCamera(clean, low, middle, high)
	c.run(3 * time.Second)
	first := c.relays[primary].subscribe(trunk.Request{Epoch: 1, Wants: tileFor(middle)}, c.now)
	c.run(3 * time.Second)
	since := c.now
	first.progress(since, since)
	first.Close()
	cam.keyEvery = 0
	c.run(20 * time.Second)
	until := c.now.Add(-500 * ms)

	got := new(tile)
	successor := c.relays[primary].subscribe(trunk.Request{Epoch: 2, Wants: tileFor(middle)}, since)
	seen := map[mark]bool{}
	successor.deliver = func(run trunk.Run) {
		for p := range run.Packets() {
			if p.Video && !seen[readMark(p.Payload)] {
				seen[readMark(p.Payload)], got.packets = true, append(got.packets, readMark(p.Payload))
			}
		}
	}
	successor.catchUp()
	for _, e := range []encoding{low, middle} {
		last := since
		for _, m := range got.decodable(e) {
			if m.Captured.Sub(last) < 100*ms {
				last = max(last, m.Captured)
			}
		}
		if last < until {
			t.Errorf("layer %s can be decoded for only %v", e.rid, last.Sub(since))
		}
	}
}

func TestTheLogGetsAKeyframeFromASenderThatMakesNoneUnasked(t *testing.T) {
	t.Parallel()
	c, guests := withStores(t, 1<<30)
	g := guests[1]
	g.keyEvery = 0
	mixer := c.relays[primary].mixer(1, c.now)
	c.keepUp(20*time.Second, time.Second, mixer)
	died := c.now
	c.run(20 * time.Second)
	if len(g.keyRequests) < 5 || len(c.guests[0].keyRequests) > 0 {
		t.Fatalf("it was asked %d times, and a sender that makes its own %d times", len(g.keyRequests), len(c.guests[0].keyRequests))
	}
	for i, asked := range g.keyRequests[1:] {
		if gap := asked.Sub(g.keyRequests[i]); gap < 6*time.Second || gap > packetlog.Reach-time.Second {
			t.Errorf("a keyframe was requested %v after the last", gap)
		}
	}
	successor := c.relays[primary].mixer(2, died)
	if successor.catchUp(); !slices.ContainsFunc(successor.got, func(p receivedPacket) bool {
		return p.Speaker == g.id && p.NAL == nalKey && p.Captured < died
	}) {
		t.Error("the replay has no keyframe from before the mixer's death")
	}
}

// The packets of a stall arrive long after the feed has passed their time.
func TestASuccessorIsReplayedWhatIsPastTheOffsetWhateverItsCapture(t *testing.T) {
	for which := range relayNames {
		c, guests := withStores(t, 1<<30)
		r, late := c.relays[which], guests[1]
		first := r.mixer(1, c.now)
		late.up.delay = 3 * time.Second
		c.keepUp(6*time.Second, time.Second, first)
		head := c.now.Add(-time.Second)
		c.run(300 * ms)
		successor := r.mixer(2, head)
		saved := map[bool]int{}
		deliver := successor.deliver
		successor.deliver = func(run trunk.Run) {
			for p := range run.Packets() {
				if s := readFrameTag(p.Payload); run.Saved && s.Captured.Add(c.guests[s.Speaker-room.Host].up.delay) > head {
					t.Fatalf("the %s calls %+v saved", relayNames[which], s)
				}
			}
			saved[run.Saved]++
			deliver(run)
		}
		c.run(100 * ms)
		if successor.expectAll(head.Add(-late.up.delay), head.Add(time.Second-late.up.delay), late); saved[true] == 0 {
			t.Errorf("the %s has marked no context", relayNames[which])
		}
	}
}

func TestAMixerWhoseTrunkStallsMissesNothing(t *testing.T) {
	for _, stall := range []time.Duration{2 * time.Second, 3 * packetlog.Window} {
		c, guests := withStores(t, 1<<30)
		mixer, since := c.relays[primary].mixer(1, c.now), c.now
		c.run(500 * ms)
		mixer.stalled = true
		c.run(stall)
		muted := c.now
		c.change(room.Mute, guests[1].id)
		mixer.stalled, mixer.current = false, false
		mixer.catchUp()
		mixer.expectAll(since, muted.Add(-100*ms), guests...)
	}
}

func TestAStandbyFetchesTheLogThatItHasMissed(t *testing.T) {
	t.Parallel()
	for name, miss := range map[string]func(*cell, *testRelay){
		"before it was appointed": func(c *cell, r *testRelay) {
			c.run(30 * time.Second)
			r.core.drop(c.now, testRoom)
			r.dir, r.epoch = c.TempDir(), firstEpoch+1
			r.restart()
			c.announce()
		},
		"while its link was cut": func(c *cell, r *testRelay) {
			link := r.core.roomsByID[testRoom].backupLink.(*testSubscriber)
			link.stalled = true
			c.run(30 * time.Second)
			link.stalled = false
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, guests := withStores(t, 4<<20)
			r, since := c.relays[standby], c.now
			miss(c, r)
			c.run(3 * time.Second)
			until := c.now.Add(-600 * ms)
			c.relays[primary].dead = true
			r.restart()
			mixer := r.mixer(1, since)
			mixer.catchUp()
			mixer.expectAll(since, until, guests...)
		})
	}
}

func TestANewMixerGetsTheKeyframeOfVideoThatALongStallHeld(t *testing.T) {
	t.Parallel()
	c, guests := withStores(t, 1<<30)
	g, first := guests[1], c.relays[standby].subscribe(trunk.Request{Epoch: 1}, c.now)
	g.move(standby)
	c.keepUp(time.Second, 0, first)
	stalled := c.now
	g.stall(10 * time.Second)
	c.keepUp(500*ms, 0, first)
	left := c.now
	g.move(primary)
	c.keepUp(9*time.Second, 0, first)
	first.Close()
	second := c.relays[standby].mixer(2, c.now)
	c.run(3 * time.Second)
	if got, _ := second.share(g, true, stalled, left); got < 1 {
		t.Errorf("it gets %.2f of the stalled video", got)
	} else if before, _ := second.share(g, true, stalled.Add(-500*ms), stalled.Add(-100*ms)); before < 1 {
		t.Errorf("it gets %.2f of the frames that lead to it", before)
	}
}
