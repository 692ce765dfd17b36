package relay

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/lab/knownbug"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/relay/packetlog"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/space"
	"kiteline.dev/kiteline/internal/wire/addendum"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

func withFree(bytes int64) func(string) (space.Amount, space.Amount, error) {
	return func(string) (free, size space.Amount, _ error) {
		return space.Amount{Bytes: bytes, Inodes: space.Unlimited}, size, nil
	}
}

func (c *cell) openStores(memory int64) {
	for _, r := range c.relays {
		r.dir, r.memory = c.TempDir(), memory
		r.openStore()
	}
}

func (r *testRelay) openStore() {
	r.core.store = packetlog.Open(filepath.Join(r.dir, packetlog.Folder), r.memory)
	r.core.store.Space = withFree(1 << 40)
}

// restart leaves the relay only its folder.
func (r *testRelay) restart() {
	for _, s := range r.core.rooms {
		unlink(&s.link)
		unlink(&s.backupLink)
	}
	r.core = newCore(r, 0, 7<<32)
	r.core.lead = roomLead
	r.openStore()
	r.core.carry(r.cell.now, roomSpec{room: testRoom, logOnly: true})
}

func bytesIn(dir string) (bytes int64) {
	entries, _ := os.ReadDir(filepath.Join(dir, packetlog.Folder))
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			bytes += info.Size()
		}
	}
	return bytes
}

func TestTheLogOutlivesItsRelaysProcess(t *testing.T) {
	t.Parallel()
	for which := range relayNames {
		c, guests := withStores(t, 1<<30)
		r, since := c.relays[which], c.now
		c.run(30 * time.Second)
		until := c.now.Add(-600 * ms)
		r.restart()
		c.run(20 * time.Second)
		mixer := r.mixer(1, since)
		c.run(time.Second)
		if last := mixer.got[len(mixer.got)-1]; mixer.resumes > since || last.Captured.Sub(since) > 2*lookahead {
			t.Errorf("the replay skips %v, and has run %v ahead of its mixer", mixer.resumes.Sub(since), last.Captured.Sub(since))
		}
		mixer.expectAll(since, mixer.reached.Add(-100*ms), guests...)
		mixer.catchUp()
		mixer.expectAll(since, until, guests...)
		seen := map[frameTag]bool{}
		for _, p := range mixer.got {
			if seen[p.frameTag] || !p.unsure && p.capture.Sub(p.Captured).Abs() > 2*captureError {
				t.Fatalf("the %s replays %+v twice, or at another time", relayNames[which], p)
			}
			seen[p.frameTag] = true
		}
	}
}

func TestTheLogOutlivesARestartJustAfterItsMixersDeath(t *testing.T) {
	c, guests := withStores(t, 1<<30)
	r, since := c.relays[primary], c.now
	r.mixer(1, since).progress(since, since)
	c.run(3 * time.Second)
	until := c.now.Add(-500 * ms)
	r.restart()
	c.run(5 * time.Second)
	mixer := r.mixer(2, since)
	mixer.catchUp()
	if missed := mixer.missed(guests[0], false, since, until); missed > 0 {
		t.Errorf("the replay lacks %d audio frames", missed)
	}
}

func TestALongTimeWithoutAMixerTakesNoMoreMemoryAndLosesNoVideo(t *testing.T) {
	const budget = 2 << 20
	c, guests := withStores(t, budget)
	r, since := c.relays[primary], c.now
	c.run(2 * time.Minute)
	if bytes := r.core.store.Counts().InMemory; bytes > budget {
		t.Errorf("the store holds %d bytes", bytes)
	}
	mixer := r.mixer(1, since)
	mixer.catchUp()
	mixer.expectAll(since, c.now.Add(-500*ms), guests...)
}

// In an outage the mixer goes on, and commits nothing.
func TestTheLogIsWrittenOnlyWhileCommitsAreOverdue(t *testing.T) {
	t.Parallel()
	for which := range relayNames {
		c, guests := withStores(t, 2<<20)
		r := c.relays[which]
		first := r.mixer(1, c.now)
		if c.keepUp(20*time.Second, time.Second, first); r.core.store.Counts().Written > 0 {
			t.Errorf("the %s has written while commits kept up", relayNames[which])
		}
		since := c.now.Add(-time.Second)
		for ; c.now.Sub(since) < 40*time.Second; c.run(time.Second) {
			first.progress(c.now.Add(-time.Second), since)
		}
		until := c.now.Add(-600 * ms)
		r.restart()
		successor := r.mixer(2, since)
		successor.catchUp()
		successor.expectAll(since, until, guests...)
	}
}

// missedAfterDeaths kills a room's mixer, and its only relay some time later. It
// returns how many audio frames are lost of those that had reached the relay so long before its death.
func missedAfterDeaths(t *testing.T, later, before time.Duration) int {
	c, guests := withStores(t, 1<<30)
	r, since := c.relays[primary], c.now
	c.run(later)
	until := c.now.Add(-before - clean.delay)
	r.restart()
	mixer := r.mixer(2, since)
	mixer.catchUp()
	return mixer.missed(guests[0], false, since, until)
}

func TestWhatHadArrivedTwoSecondsBeforeARelaysDeathIsOnItsDisk(t *testing.T) {
	t.Parallel()
	for later := 2 * time.Second; later < 4*time.Second; later += 130 * ms {
		if missed := missedAfterDeaths(t, later, 1800*ms); missed > 0 {
			t.Errorf("a death after %v loses %d audio frames", later, missed)
		}
	}
}

func TestTheLastInstantOutlivesTheMixerAndEveryRelay(t *testing.T) {
	bug := knownbug.Expect(t, "A packet that no disk has yet dies with the processes that hold it")
	if missed := missedAfterDeaths(t, clean.delay+25*ms, 0); missed > 0 {
		bug.Errorf("%d audio frames are lost", missed)
	}
}

func TestTheLastSecondOutlivesTheMixerAndEveryRelay(t *testing.T) {
	t.Parallel()
	for later := 100 * ms; later < 2*time.Second; later += 135 * ms {
		c, guests := withStores(t, 1<<30)
		r, since := c.relays[primary], c.now
		c.run(later)
		until := c.now.Add(-clean.delay - packetlog.TailEvery - 2*stepEvery)
		r.restart()
		r.restart() // The first start has written nothing yet.
		c.run(100 * ms)
		r.restart()
		mixer := r.mixer(2, since)
		mixer.catchUp()
		mixer.expectAll(since, until, guests...)
	}
}

func tailFiles(r *testRelay) []string {
	files, _ := filepath.Glob(filepath.Join(r.dir, packetlog.TailFolder, "*"))
	return files
}

// The machine loses power, and with it the end of the video, which was not synced.
func TestATailThatLacksVideoGivesItsAudioAndNoWatermark(t *testing.T) {
	c, guests := withStores(t, 1<<30)
	r, since := c.relays[primary], c.now
	c.run(time.Second)
	until, files := c.now.Add(-100*ms), tailFiles(r)
	if err := os.Truncate(files[len(files)-1], 5000); err != nil {
		t.Fatal(err)
	}
	r.restart()
	mixer := r.mixer(2, since)
	mixer.catchUp()
	if missed := mixer.missed(guests[0], false, since, until); missed > 0 {
		t.Errorf("%d audio frames are lost", missed)
	}
	if lost := r.core.store.LostUpTo(); lost < until.Add(roomLead) {
		t.Errorf("the relay would attest the last %v", until.Add(roomLead).Sub(lost))
	}
}

func TestTheTailHoldsOnlyTheLastSecondsAndAStartOnlyWhatIsUnsaved(t *testing.T) {
	c, _ := withStores(t, 1<<30)
	r := c.relays[primary]
	c.keepUp(30*time.Second, 500*ms, r.mixer(1, c.now))
	var bytes int64
	for _, file := range tailFiles(r) {
		info, err := os.Stat(file)
		if err != nil {
			t.Fatal(err)
		}
		bytes += info.Size()
	}
	if files := len(tailFiles(r)); files > 8 {
		t.Errorf("the tail has %d files", files)
	}
	if r.restart(); r.core.store.Counts().InMemory > bytes*2/3 || r.core.store.Empty() {
		t.Errorf("a start takes up %d bytes of %d", r.core.store.Counts().InMemory, bytes)
	}
	r = c.relays[standby]
	c.seats = room.Seats{}
	c.announce()
	if c.run(9 * time.Second); len(tailFiles(r))+len(tailFiles(c.relays[primary])) > 0 {
		t.Error("files stay after the last packet")
	}
}

// handedIn returns, as if a mixer had got them, the packets that a relay would upload now.
func (r *testRelay) handedIn(onAir func(addendum.Run) bool) *testSubscriber {
	got := r.testSubscriber(trunk.Log, never/2)
	for upload := r.core.store.Late(1); upload != nil; upload = r.core.store.Late(1) {
		for _, log := range upload.Logs {
			for _, run := range log.Runs {
				if onAir(run) {
					got.deliver(run.Run)
				}
			}
		}
		r.core.store.HandedIn(upload)
	}
	return got
}

// The relay is cut off from the mixer, whose feed goes on without it.
func TestWhatTheFeedHasPassedIsHandedInWithItsKeyframes(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		c, guests := withStores(t, 1<<30)
		r, cut := c.relays[primary], c.now
		c.run(5 * time.Second)
		until, offsets := c.now.Add(-100*ms), feed.Offsets{{Source: 1, Before: cut.Add(roomLead)}}
		if r.core.drop(c.now, testRoom); restarts {
			r.restart()
		}
		if r.core.store.Commit(testRoom, cut.Add(roomLead), offsets); r.core.store.Late(1) != nil {
			t.Error("packets are handed in that a mixer may yet take")
		}
		r.core.store.Commit(testRoom, c.now.Add(roomLead+packetlog.Reach+time.Second), offsets)
		got := r.handedIn(func(addendum.Run) bool { return true })
		got.expectAll(cut, until, guests...)
		for _, g := range guests {
			keyed := g.captured[frameID{g.id, true, g.keyEvery}]
			if missed, spared := got.missed(g, true, keyed, cut), got.missed(g, false, keyed, cut); missed > 0 || spared == 0 {
				t.Errorf("of what was saved since the keyframe, %d video frames are left out, and %d of audio", missed, spared)
			}
		}
		if r.core.store.Work(); !r.core.store.Empty() || bytesIn(r.dir) > 0 {
			t.Errorf("afterwards the disk has %d bytes", bytesIn(r.dir))
		}
	}
}

// A store saves only what had arrived before the room's end, which comes in the pause.
func TestAPauseDoesNotPostdateWhatHadArrived(t *testing.T) {
	for phase := range time.Duration(5) {
		c, guests := withStores(t, 1<<30)
		r, since := c.relays[primary], c.now
		c.run(time.Second + phase*10*ms)
		r.dead = true
		paused := c.now
		c.run(10 * time.Second)
		c.seats, r.dead = room.Seats{}, false
		c.announce()
		c.run(100 * ms)
		r.core.store.End(testRoom, nil)
		got := r.handedIn(func(run addendum.Run) bool { return run.Arrived <= paused.Add(roomLead+10*ms) })
		got.expectAll(since, paused.Add(-clean.delay-ms), guests...)
	}
}

func TestTheDiskHasNothingOfASpeakerWhoWasOffAir(t *testing.T) {
	c, guests := withStores(t, 1<<30)
	r, since := c.relays[primary], c.now
	c.run(10 * time.Second)
	left := c.now
	c.change(room.Kick, guests[1].id)
	c.change(room.Mute, guests[2].id)
	c.run(5 * time.Second)
	unmuted := c.now
	c.change(room.Unmute, guests[2].id)
	c.run(5 * time.Second)
	until := c.now.Add(-500 * ms)
	r.restart()
	c.run(time.Second)
	mixer, peer := r.mixer(1, since), r.testSubscriber(trunk.Peer, since)
	mixer.catchUp()
	mixer.expectAll(since, left.Add(-100*ms), guests...)
	mixer.expectAll(unmuted.Add(200*ms), until, guests[0], guests[2])
	for _, p := range mixer.got {
		if p.Captured > left && (p.Speaker == guests[1].id || p.Speaker == guests[2].id && p.Captured < unmuted) {
			t.Fatalf("the mixer got %+v", p)
		}
	}
	if len(peer.got) > 0 {
		t.Errorf("the other relay got %+v", peer.got[0])
	}
}

func TestADiskThatHangsOrIsFullHoldsUpNobodyAndIsCaughtUpWith(t *testing.T) {
	for _, hangs := range []bool{false, true} {
		c, guests := withStores(t, 1<<30)
		r, since := c.relays[primary], c.now
		c.run(8 * time.Second)
		if r.diskHangs = hangs; !hangs {
			r.core.store.Space = withFree(0)
		}
		c.run(10 * time.Second)
		first := r.mixer(1, since)
		c.run(time.Second)
		first.expectAll(since, since.Add(lookahead-time.Second), guests...)
		c.expectAll(since, 400*ms, guests...)
		r.diskHangs, r.core.store.Space = false, withFree(1<<40)
		c.run(time.Second)
		until := c.now.Add(-500 * ms)
		r.restart()
		successor := r.mixer(2, since)
		successor.catchUp()
		successor.expectAll(since, until, guests...)
	}
}

func TestADiskThatFillsKeepsTakingAudio(t *testing.T) {
	t.Parallel()
	c, guests := withStores(t, 1<<20)
	r, since := c.relays[primary], c.now
	const spare = 12 << 20
	r.core.store.Space = func(path string) (space.Amount, space.Amount, error) {
		return withFree(1<<30 + spare - bytesIn(r.dir))(path)
	}
	c.run(90 * time.Second)
	mixer := r.mixer(1, since)
	mixer.catchUp()
	if missed, bytes := mixer.missed(guests[0], false, since, c.now.Add(-500*ms)), bytesIn(r.dir); missed > 0 || bytes > spare/2 {
		t.Errorf("the replay lacks %d audio frames, and the disk has %d bytes", missed, bytes)
	}
}
