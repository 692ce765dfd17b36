package relay

import (
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

var powerSeeds = flag.Uint64("power-losses", 24, "how many takeovers to interrupt with losses of power")

// A volatileDisk keeps through a loss of power only the bytes that were synced, of the files whose folder was synced since they were made.
// A removal counts at once.
type volatileDisk struct {
	relay  *testRelay
	synced map[string]int64
	listed map[string]bool
}

func (d *volatileDisk) attach(syncRate int64) {
	d.relay.core.store.SyncRate = syncRate
	d.relay.core.store.SyncWith(func(paths ...string) error {
		for _, path := range paths {
			info, err := os.Stat(path)
			if err != nil {
				return err
			}
			entries, _ := os.ReadDir(path) // A file has none.
			for _, entry := range entries {
				d.listed[filepath.Join(path, entry.Name())] = true
			}
			d.synced[path] = info.Size()
		}
		return nil
	})
}

func (d *volatileDisk) losePower() {
	r, kept := d.relay, map[string]bool{}
	r.dead = true
	err := filepath.WalkDir(r.dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		if !d.listed[path] || !d.listed[filepath.Dir(path)] {
			return os.Remove(path)
		}
		kept[path] = true
		return os.Truncate(path, d.synced[path])
	})
	if err != nil {
		r.cell.Fatal(err)
	}
	for path := range d.synced {
		if info, err := os.Stat(path); err != nil || !info.IsDir() && !kept[path] {
			delete(d.synced, path)
			delete(d.listed, path)
		}
	}
}

// A powerCase is a takeover in which the mixer, and then each relay, loses power.
type powerCase struct {
	first       int           // the relay that does so first
	lag         time.Duration // of the commits before the mixer's death
	gaps        [2]time.Duration
	commitAfter time.Duration // when a successor commits once, if both relays are still up
	upFor       time.Duration // between the relays' restart and their second loss of power, or 0 for none
	syncRate    int64         // for video, or 0 for any
}

func TestWhatReachedARelayOutlivesALossOfPowerOfTheMixerAndBothRelaysInTurn(t *testing.T) {
	t.Parallel()
	for seed := range *powerSeeds {
		random := rand.New(rand.NewPCG(seed, 1))
		upTo := func(most int) time.Duration { return time.Duration(random.IntN(most)) * ms }
		k := powerCase{
			first: int(seed % 2), lag: 500*ms + upTo(2500), commitAfter: upTo(12_000), syncRate: int64(seed / 2 % 2),
			gaps: [2]time.Duration{upTo([]int{2000, 6000, 13_000}[seed%3]), upTo([]int{300, 3000, 11_000}[seed/3%3])},
		}
		if seed%5 < 2 {
			k.upFor = ms + upTo([]int{500, 12_000}[seed%5])
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if k.run(t, upTo(2000)); t.Failed() {
				t.Logf("%+v", k)
			}
		})
	}
}

// run demands what docs/design/relay.md promises. Audio is synced within 200 ms, and so is video unless that exceeds the sync rate.
// It must then outlive its relay after 2 s, or after 500 ms if the other relay lives for 2 s more.
func (k powerCase) run(t *testing.T, phase time.Duration) {
	c := newCell(t)
	c.openStores(1 << 30)
	var disks [2]*volatileDisk
	for i, r := range c.relays {
		disks[i] = &volatileDisk{r, map[string]int64{}, map[string]bool{}}
		disks[i].attach(k.syncRate)
	}
	c.join(clean)
	c.join(clean)
	witness := c.bothSources()
	mixers := func(epoch uint64, since clock.Time) []*testSubscriber {
		request := trunk.Request{Epoch: epoch}
		return []*testSubscriber{c.relays[primary].subscribe(request, since), c.relays[standby].subscribe(request, since)}
	}
	committing := mixers(1, c.now)
	c.run(k.lag + phase)
	c.keepUp(9*time.Second, k.lag, committing...)
	head := c.now.Add(-k.lag)
	c.run(2 * ms)
	for _, mixer := range committing {
		mixer.Close()
	}
	if k.commitAfter+100*ms < k.gaps[0] {
		c.after(k.commitAfter, func() {
			from := head
			head = head.Add(c.now.Sub(head) / 2)
			for _, mixer := range mixers(2, from) {
				c.after(50*ms, func() { mixer.progress(head, head) })
			}
		})
	}

	var died [2]clock.Time
	c.run(k.gaps[0] / 2)
	c.change(room.Mute, c.guests[1].id) // That closes their histories while their packets are unsaved.
	onAirTo := []clock.Time{never, c.now.Add(-clean.delay - 2*ms)}
	c.run(k.gaps[0] / 2)
	disks[k.first].losePower()
	died[k.first], c.lead = c.now, 1-k.first
	moved := c.now.Add(300 * ms)
	c.after(300*ms, func() {
		for _, g := range c.guests {
			if k.first == primary {
				g.move(standby)
			}
		}
	})
	c.run(k.gaps[1])
	disks[1-k.first].losePower()
	died[1-k.first] = c.now
	c.run(time.Second)
	for _, g := range c.guests {
		g.active, g.up.loss = nil, 1
	}
	restart := func() {
		for _, d := range disks {
			d.relay.restart()
			d.relay.dead = false
			d.attach(k.syncRate)
		}
	}
	if restart(); k.upFor > 0 {
		c.run(k.upFor)
		disks[primary].losePower()
		disks[standby].losePower()
		restart()
	}

	saved := &testSubscriber{relay: c.relays[primary]}
	for _, r := range c.relays {
		for _, scope := range []trunk.Scope{trunk.Local, trunk.Copies} {
			replay := r.subscribe(trunk.Request{Epoch: 3, Scope: scope}, head.Add(-captureError))
			for c.run(20 * ms); !replay.current; c.run(20 * ms) {
				replay.progress(max(head, replay.reached), head)
			}
			saved.got = append(saved.got, replay.got...)
		}
	}
	safeBefore := func(relay int, video bool) clock.Time {
		margin := 250 * ms
		if video && k.syncRate > 0 {
			if margin = 2 * time.Second; died[1-relay].Sub(died[relay]) >= margin {
				margin = 500 * ms
			}
		}
		return died[relay].Add(-margin - clean.delay)
	}
	for i, g := range c.guests {
		for video, from := range map[bool]clock.Time{false: head, true: lastKeyframe(witness, g, head)} {
			until := min(safeBefore(primary, video), onAirTo[i])
			if n := saved.missed(g, video, from, until); n > 0 && until > head {
				t.Errorf("%d frames are lost that the primary had (video: %v)", n, video)
			}
			if n := saved.missed(g, video, moved.Add(2*ms), safeBefore(standby, video)); n > 0 && k.first == primary && i == 0 {
				t.Errorf("%d frames are lost that the standby had (video: %v)", n, video)
			}
		}
	}
}
