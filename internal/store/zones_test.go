package store

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kiteline.dev/kiteline/internal/format"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/ledger/memory"
	"kiteline.dev/kiteline/internal/recording/bucket"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
)

// newZonedCell returns a cell with a store for each letter, which names its zone.
func newZonedCell(t *testing.T, zones string) *cell {
	c := newCell(t, len(zones))
	c.rezone(zones)
	return c
}

// rezone restarts every store on its own disk, in the zone of its letter.
func (c *cell) rezone(zones string) {
	c.zones = map[string]string{}
	for i, m := range c.stores {
		c.zones[m.name] = zones[i : i+1]
	}
	for i, m := range c.stores {
		c.start(i, m.dir, Config{})
	}
}

// zonesOf returns the zones that have a copy of a pack.
func (c *cell) zonesOf(id feed.PackID) []string {
	zones := map[string]bool{}
	for _, m := range c.stores {
		if m.disk.HasFile(id) {
			zones[c.zones[m.name]] = true
		}
	}
	return slices.Sorted(maps.Keys(zones))
}

// markDown does what control does about stores that have fallen silent.
func (c *cell) markDown(stores ...int) {
	for _, i := range stores {
		n, _ := c.mirror.Node(c.stores[i].name)
		_, err := c.kv.Do(c.t.Context(), ledger.SetState(n, ledger.Down))
		c.must(err)
		c.mirror.Apply(c.kv.Since(ledger.StatePrefix, c.mirror.Rev()))
	}
}

func TestAPackIsAcknowledgedOnlyInTwoZones(t *testing.T) {
	for _, test := range []struct {
		zones        string
		lost         []int
		acknowledged bool
	}{
		{"aabbcc", []int{0, 1}, true},
		{"aabbcc", []int{0, 1, 2}, true},
		{"aabbcc", []int{0, 1, 2, 3}, false},
		{"aaaabc", []int{4}, true},
		{"aaaabc", []int{4, 5}, false},
		{"aabb", []int{2}, true},
		{"aabb", []int{2, 3}, false},
	} {
		for _, how := range []string{"silent", "down", "full"} {
			t.Run(fmt.Sprint(test.zones, test.lost, how), func(t *testing.T) {
				t.Parallel()
				c := newZonedCell(t, test.zones)
				for _, i := range test.lost {
					if how == "full" {
						c.start(i, c.stores[i].dir, Config{KeepFree: 100})
					} else if c.silence(i); how == "down" {
						c.markDown(i)
					}
				}
				packs, patience := 20, time.Minute
				if !test.acknowledged {
					packs, patience = 1, 2*time.Second // which is long enough to try every store
				}
				for range packs {
					ctx, cancel := context.WithTimeout(t.Context(), patience)
					p := c.nextPack()
					err := c.client.Write(ctx, p)
					cancel()
					if zones := c.zonesOf(p.ID); (err == nil) != test.acknowledged || err == nil && len(zones) < 2 {
						t.Fatalf("pack %s is in the zones %v, and its write returned %v", p.ID, zones, err)
					}
				}
			})
		}
	}
}

func TestACellThatCannotKeepTwoZonesOutlivesAnyOneStore(t *testing.T) {
	for _, zones := range []string{"aaa", "aab", "aaab"} {
		c := newZonedCell(t, zones)
		c.silence(len(zones) - 1)
		c.save(5)
	}
}

func TestASecondCopyInOneZoneIsAnsweredForLast(t *testing.T) {
	c := newZonedCell(t, "aabbcc")
	outcomes := make(chan bucket.Copy, 3)
	names := []string{"store-0", "store-1", "store-2"}
	for _, name := range names {
		outcomes <- bucket.Copy{Store: name}
	}
	ordered := c.client.ZonesFirst(names, outcomes)
	got := []string{(<-ordered).Store, (<-ordered).Store, (<-ordered).Store}
	if !slices.Equal(got, []string{"store-0", "store-2", "store-1"}) {
		t.Errorf("the writer is told of %v", got)
	}
}

func TestADrainLeavesEachPackInTwoZones(t *testing.T) {
	c := newZonedCell(t, "aabb")
	c.save(20)
	c.converge(three)
	drained := c.stores[3]
	for try := 0; drained.dispensable(t.Context()) != nil; try++ {
		if try == 3 {
			t.Fatal(drained.dispensable(t.Context()))
		}
	}
	c.stores = c.stores[:3]
	for _, ref := range c.refs {
		if zones := c.zonesOf(ref.Pack); len(zones) < 2 {
			t.Errorf("without the drained store, pack %s is only in %v", ref.Pack, zones)
		}
	}
}

// A superblock is a store's, in memory.
type superblock struct{ saved ledger.Superblock }

func (s *superblock) Superblock() ledger.Superblock { return s.saved }
func (s *superblock) NoteAudited(z ledger.Zoning)   { s.saved.Audited = z }

// noteAudits gives each store a superblock of a format, and returns them.
func (c *cell) noteAudits(version int) (superblocks []*superblock) {
	for _, m := range c.stores {
		s := &superblock{ledger.Superblock{Identity: ledger.Identity{Format: version}}}
		m.auditor.zones, superblocks = zoneAudit{record: s}, append(superblocks, s)
	}
	return superblocks
}

// saveOnlyOn commits a pack that is on some stores alone, as an older build may leave it.
func (c *cell) saveOnlyOn(stores ...int) {
	p := c.nextPack()
	for _, i := range stores {
		c.must(c.client.Pass(c.t.Context(), c.stores[i].name, p))
	}
	_, err := ledger.Commit(c.t.Context(), c.kv, p.ID, nil)
	c.must(err)
}

func TestNoAuditIsNotedWhileAnOlderNodeMayWrite(t *testing.T) {
	c := newZonedCell(t, "aabbcc")
	superblocks := c.noteAudits(format.ZoneQuorums - 1)
	c.save(5)
	c.converge(three)
	for i, s := range superblocks {
		if s.saved.Audited != "" {
			t.Errorf("store %d has noted an audit", i)
		}
	}
}

func TestOnceTheOtherZonesHaveNotedTheirAuditsTheyHaveEveryPack(t *testing.T) {
	c := newZonedCell(t, "aabbcc")
	superblocks := c.noteAudits(format.ZoneQuorums - 1)
	c.converge(three)
	for range 20 {
		c.saveOnlyOn(0, 1)
	}
	covered := func() bool {
		zoning := ledger.ZoningOf(c.mirror.Nodes(ledger.Store))
		var audited []string
		for i, m := range c.stores[2:] {
			superblocks[2+i].saved.Format = format.ZoneQuorums
			if _ = m.auditor.audit(t.Context()); superblocks[2+i].saved.Audited == zoning {
				audited = append(audited, m.name)
			}
		}
		return zoning.CoveredBy(audited)
	}
	c.refuseConnections(0, 1)
	if covered() {
		t.Fatal("the audits are noted, although the only copies are out of reach")
	}
	c.start(0, c.stores[0].dir, Config{})
	if !covered() {
		t.Fatal("the audits are not noted")
	}
	c.refuseConnections(0)
	c.readAll()
}

// refuseConnections stops some stores, and leaves them up in the ledger.
func (c *cell) refuseConnections(stores ...int) {
	for _, i := range stores {
		c.stores[i].stop()
		c.must(c.listenAs(c.stores[i].name).Close())
	}
}

func TestRepairPutsEveryPackOfALostZoneInTwoOthers(t *testing.T) {
	for _, zones := range []string{"aabbcc", "aabbccdd", "aabbbc"} {
		c := newZonedCell(t, zones)
		c.save(20)
		c.converge(three)
		for range 20 {
			c.saveOnlyOn(0, 2) // The zone is lost before the third copy is made.
		}
		c.refuseConnections(0, 1)
		c.markDown(0, 1)
		c.stores = c.stores[2:]
		for _, m := range c.stores {
			longAgo := time.Now().Add(-absentAfter)
			m.auditor.downSince = map[string]time.Time{"store-0": longAgo, "store-1": longAgo}
		}
		for range 2 * graceRounds {
			for _, m := range c.stores {
				c.must(m.settler.settle(t.Context()))
				c.must(m.auditor.audit(t.Context()))
			}
		}
		for _, ref := range c.refs {
			if left := c.zonesOf(ref.Pack); len(left) < 2 || c.holders(ref.Pack) < bucket.Copies {
				t.Errorf("with stores in %s, pack %s has %d copies, in %v", zones, ref.Pack, c.holders(ref.Pack), left)
			}
		}
	}
}

func TestRepairTakesOnlyWhatTheDiskAndTheLinkCanSpare(t *testing.T) {
	const mb = 1 << 20
	for _, test := range []struct {
		capacity, load, linkMbps float64
		lag                      time.Duration
		least, most              float64
	}{
		{capacity: 1000 * mb, load: 50 * mb, linkMbps: 10_000, least: 128 * mb, most: 128 * mb},
		{capacity: 125 * mb, load: 60 * mb, least: 16 * mb, most: 32 * mb},
		{capacity: 1000 * mb, linkMbps: 1000, least: 12 * mb, most: 25 * mb},
		{capacity: 1000 * mb, lag: 400 * time.Millisecond, least: 16 * mb, most: 32 * mb},
		{capacity: 10 * mb, load: 20 * mb, lag: time.Minute, least: 8 * mb, most: 8 * mb},
	} {
		synctest.Test(t, func(t *testing.T) {
			kv, s := memory.New(), &store{name: "store", mirror: ledger.NewMirror()}
			record := ledger.Node{Name: s.name, Role: ledger.Store}
			record.Resources.LinkMbps = test.linkMbps
			if _, err := ledger.Register(t.Context(), kv, record); err != nil {
				t.Fatal(err)
			}
			s.mirror.Apply(kv.Since(ledger.StatePrefix, 0))
			s.gauge.capacity, s.gauge.load, s.gauge.lag = test.capacity, test.load, test.lag
			const packs, size = 1000, 6 * mb
			a, began := newAuditor(s, witnessed), time.Now()
			for range packs {
				if err := a.awaitTurn(t.Context(), size); err != nil {
					t.Fatal(err)
				}
			}
			if got := packs * size / time.Since(began).Seconds(); got < test.least || got > 1.01*test.most {
				t.Errorf("%+v: it copies %.0f MB a second", test, got/mb)
			}
		})
	}
}

func TestACellWithZonesShedsEverySurplusCopy(t *testing.T) {
	for _, zones := range []string{"aabbcc", "aaabbb", "aaaabc"} {
		c := newZonedCell(t, zones)
		for range 20 {
			c.saveOnlyOn(0, 1, 2, 3, 4, 5)
		}
		c.converge(three)
		for _, ref := range c.refs {
			if left := c.zonesOf(ref.Pack); c.holders(ref.Pack) != bucket.Copies || len(left) < len(slices.Compact([]byte(zones))) {
				t.Errorf("with stores in %s, pack %s has %d copies, in %v", zones, ref.Pack, c.holders(ref.Pack), left)
			}
		}
	}
}

func TestStoresThatEachTakeTheOthersForTheHomesKeepThreeCopies(t *testing.T) {
	c := newZonedCell(t, "abcd")
	for range 30 {
		c.saveOnlyOn(0, 1, 2, 3)
	}
	for _, ref := range c.refs {
		var audits sync.WaitGroup
		for _, m := range c.stores {
			m.auditor.present = slices.DeleteFunc(c.mirror.Nodes(ledger.Store), func(s ledger.Node) bool { return s.Name == m.name })
			audits.Go(func() { _ = m.auditor.shed(t.Context(), pack.RangeOf(ref.Pack), []feed.PackID{ref.Pack}) })
		}
		if audits.Wait(); c.holders(ref.Pack) < bucket.Copies {
			t.Errorf("pack %s has %d copies left", ref.Pack, c.holders(ref.Pack))
		}
	}
}
