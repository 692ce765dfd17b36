package relay

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/knownbug"
	"kiteline.dev/kiteline/internal/relay/archivedir"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/space"
	"kiteline.dev/kiteline/internal/trunk"
)

func withFree(bytes int64) func(string) (space.Amount, space.Amount, error) {
	return func(string) (free, size space.Amount, _ error) {
		return space.Amount{Bytes: bytes, Inodes: space.Unlimited}, size, nil
	}
}

func (r *testRelay) openDisk(dir string) {
	r.core.archives.disk = archivedir.Open(filepath.Join(dir, archivedir.Folder), r.cell.now.Add(r.core.lead))
	r.core.archives.disk.Space = withFree(1 << 40)
}

// restart leaves the relay only its folder.
func (r *testRelay) restart(dir string) {
	bytes := r.core.archives.bytes
	r.core = newCore(r, 0, 7<<32)
	r.core.lead, r.core.archives.bytes = roomLead, bytes
	r.openDisk(dir)
	r.core.carry(r.cell.now, assignment{room: testRoom, shelved: true})
}

func bytesIn(dir string) (bytes int64) {
	entries, _ := os.ReadDir(filepath.Join(dir, archivedir.Folder))
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			bytes += info.Size()
		}
	}
	return bytes
}

func TestAnArchiveOutlivesItsRelaysProcess(t *testing.T) {
	for which := range relayNames {
		c, guests := withArchives(t, 1<<30)
		r, dir, since := c.relays[which], t.TempDir(), c.now
		r.openDisk(dir)
		c.run(30 * time.Second)
		until := c.now.Add(-600 * ms)
		r.restart(dir)
		c.run(20 * time.Second)
		mixer := r.mixer(1, since)
		c.run(time.Second)
		if last := mixer.got[len(mixer.got)-1]; mixer.resumes > since || last.Captured.Sub(since) > 2*lookahead {
			t.Errorf("the replay skips %v, and has run %v ahead of its mixer", mixer.resumes.Sub(since), last.Captured.Sub(since))
		}
		mixer.expectAll(since, mixer.reached.Add(-100*ms), guests...)
		mixer.catchUp()
		mixer.expectAll(since, until, guests...)
		seen := map[stamp]bool{}
		for _, p := range mixer.got {
			if seen[p.stamp] || !p.unsure && p.capture.Sub(p.Captured).Abs() > 2*captureError {
				t.Fatalf("the %s replays %+v twice, or at another time", relayNames[which], p)
			}
			seen[p.stamp] = true
		}
	}
}

func TestAnArchiveOutlivesARestartJustAfterItsMixersDeath(t *testing.T) {
	bug := knownbug.Expect(t, "What is said with no mixer is only on the room's relays")
	c, guests := withArchives(t, 1<<30)
	r, dir, since := c.relays[primary], t.TempDir(), c.now
	r.openDisk(dir)
	r.mixer(1, since).progress(since, since)
	c.run(3 * time.Second)
	until := c.now.Add(-500 * ms)
	r.restart(dir)
	c.run(5 * time.Second)
	mixer := r.mixer(2, since)
	mixer.catchUp()
	if missed := mixer.missed(guests[0], false, since, until); missed > 0 {
		bug.Errorf("the replay lacks %d audio frames", missed)
	}
}

func TestALongTimeWithoutAMixerTakesNoMoreMemoryAndLosesNoVideo(t *testing.T) {
	const budget = 2 << 20
	c, guests := withArchives(t, budget)
	r, since := c.relays[primary], c.now
	r.openDisk(t.TempDir())
	c.run(2 * time.Minute)
	if bytes := r.archivedBytes(); bytes > budget*5/4 {
		t.Errorf("the archive holds %d bytes", bytes)
	}
	mixer := r.mixer(1, since)
	mixer.catchUp()
	mixer.expectAll(since, c.now.Add(-500*ms), guests...)
}

// In an outage the mixer goes on, and commits nothing.
func TestWhatIsMixedIsWrittenOnlyIfItOutgrowsTheMemory(t *testing.T) {
	for _, test := range []struct {
		budget           int64
		commits, written bool
	}{{2 << 20, true, false}, {1 << 30, false, false}, {2 << 20, false, true}} {
		c, guests := withArchives(t, test.budget)
		r, dir, since := c.relays[primary], t.TempDir(), c.now
		r.openDisk(dir)
		first := r.mixer(1, since)
		for safe := since; c.now.Sub(since) < 40*time.Second; c.run(time.Second) {
			if test.commits {
				safe = c.now.Add(-2 * time.Second)
			}
			first.progress(c.now.Add(-time.Second), safe)
		}
		if bytes := bytesIn(dir); bytes > 0 != test.written {
			t.Errorf("%+v: the disk has %d bytes", test, bytes)
		}
		if !test.commits {
			successor := r.mixer(2, since)
			successor.catchUp()
			successor.expectAll(since, c.now.Add(-500*ms), guests...)
		}
	}
}

func TestTheDiskHasNothingOfASpeakerWhoWasOffAir(t *testing.T) {
	c, guests := withArchives(t, 1<<30)
	r, dir, since := c.relays[primary], t.TempDir(), c.now
	r.openDisk(dir)
	c.run(10 * time.Second)
	left := c.now
	c.change(room.Kick, guests[1].id)
	c.change(room.Mute, guests[2].id)
	c.run(5 * time.Second)
	unmuted := c.now
	c.change(room.Unmute, guests[2].id)
	c.run(5 * time.Second)
	until := c.now.Add(-500 * ms)
	r.restart(dir)
	c.run(time.Second)
	mixer, peer := r.mixer(1, since), r.tap(trunk.Peer, since)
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
		c, guests := withArchives(t, 1<<30)
		r, dir, since := c.relays[primary], t.TempDir(), c.now
		r.openDisk(dir)
		c.run(8 * time.Second)
		if r.diskHangs = hangs; !hangs {
			r.core.archives.disk.Space = withFree(0)
		}
		c.run(10 * time.Second)
		first := r.mixer(1, since)
		c.run(time.Second)
		first.expectAll(since, since.Add(lookahead-time.Second), guests...)
		c.expectAll(since, 400*ms, guests...)
		r.diskHangs, r.core.archives.disk.Space = false, withFree(1<<40)
		c.run(time.Second)
		until := c.now.Add(-500 * ms)
		r.restart(dir)
		successor := r.mixer(2, since)
		successor.catchUp()
		successor.expectAll(since, until, guests...)
	}
}

func TestADiskThatFillsKeepsTakingAudio(t *testing.T) {
	c, guests := withArchives(t, 1<<20)
	r, dir, since := c.relays[primary], t.TempDir(), c.now
	r.openDisk(dir)
	const spare = 12 << 20
	r.core.archives.disk.Space = func(path string) (space.Amount, space.Amount, error) {
		return withFree(1<<30 + spare - bytesIn(dir))(path)
	}
	c.run(90 * time.Second)
	mixer := r.mixer(1, since)
	mixer.catchUp()
	if missed, bytes := mixer.missed(guests[0], false, since, c.now.Add(-500*ms)), bytesIn(dir); missed > 0 || bytes > spare/2 {
		t.Errorf("the replay lacks %d audio frames, and the disk has %d bytes", missed, bytes)
	}
}
