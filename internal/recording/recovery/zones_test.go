package recovery

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// storesIn returns a store for each letter, which names its zone.
func storesIn(zones string) (stores []ledger.Node) {
	for i, zone := range zones {
		stores = append(stores, ledger.Node{Name: fmt.Sprint("store-", i), Role: ledger.Store, Zone: string(zone)})
	}
	return stores
}

func TestARecoveryDoesWithoutAZoneOnlyIfTheOtherStoresWereAudited(t *testing.T) {
	for _, test := range []struct {
		zones    string // The first three stores answer.
		audited  int    // of those three
		recovers bool
	}{
		{"aabcc", 3, true},
		{"abcddd", 3, true},
		{"aabcc", 2, false},
		{"aabcc", 0, false},
		{"aabbcc", 3, false},
	} {
		c, stores := eventful(t), storesIn(test.zones)
		r := c.recovery()
		r.superblocks = nil
		for i, store := range stores[:3] {
			superblock := c.superblock
			if superblock.Name, superblock.Zone, superblock.Stores = store.Name, store.Zone, len(stores); i < test.audited {
				superblock.Audited = ledger.ZoningOf(stores)
			}
			r.superblocks = append(r.superblocks, superblock)
		}
		if err := r.run(t.Context()); (err == nil) != test.recovers {
			t.Errorf("%+v: %v", test, err)
		} else if err == nil {
			c.wantEventful()
		}
	}
}

func TestARecoveryCountsNoOldCopyInPlaceOfAnAbsentStore(t *testing.T) {
	for _, test := range []struct {
		zones    string        // The first three stores answer.
		behind   time.Duration // the first one's superblock
		recovers bool
	}{
		{"aabcc", 2 * time.Second, true},
		{"aabcc", time.Hour, false},
		{"abcd", 2 * time.Second, true},
		{"abcd", time.Hour, false},
		{"abc", time.Hour, true},
		{"abca", time.Hour, true}, // The old copy and the absent store make up one zone.
	} {
		c, stores, lost := eventful(t), storesIn(test.zones), clock.At(time.Now())
		r := c.recovery()
		r.superblocks = nil
		for _, store := range stores[:3] {
			superblock := c.superblock
			superblock.Name, superblock.Zone, superblock.Stores = store.Name, store.Zone, len(stores)
			superblock.Audited, superblock.Renewed = ledger.ZoningOf(stores), lost
			r.superblocks = append(r.superblocks, superblock)
		}
		r.superblocks[0].Renewed = lost.Add(-test.behind)
		r.superblocks[0].HighWaterMark.Rev--
		err := r.run(t.Context())
		if (err == nil) != test.recovers || err != nil && !strings.Contains(err.Error(), "old copy of their disk (store-0)") {
			t.Errorf("%+v: %v", test, err)
		}
	}
}

// A zonedStore is a source that says which store it is.
type zonedStore struct {
	source
	record *ledger.Node
}

func (s zonedStore) Superblock(context.Context) (ledger.Superblock, error) {
	return ledger.Superblock{Name: s.record.Name, Zone: s.record.Zone}, nil
}

func TestAColdStartCommitsNoPackThatIsInOneZone(t *testing.T) {
	c := newCell(t)
	c.publish("red", "a")
	c.queue("red", "b")
	c.step()
	id, stores := feed.PackID{Writer: 1, Seq: 1}, storesIn("aabcc")
	for _, store := range stores {
		must(ledger.Register(t.Context(), c.kv, store))
	}
	var inZoneA []source
	var inZoneB source
	for i, s := range c.sources {
		if _, err := os.Stat(c.disks[i].Path(id)); err == nil {
			inZoneA = append(inZoneA, zonedStore{s, &stores[len(inZoneA)]})
		} else {
			inZoneB = s
		}
	}
	err := finishCommits(t.Context(), c.kv, append(inZoneA, zonedStore{fullStore{inZoneB}, &stores[2]}))
	if !errors.Is(err, ledger.ErrUncopied) || c.announced("red") != 1 {
		t.Errorf("with the other zone full, %d parts are announced (%v)", c.announced("red"), err)
	}
	check(finishCommits(t.Context(), c.kv, append(inZoneA, zonedStore{inZoneB, &stores[2]})))
	if copies := c.lose(id, 3); copies != 3 || c.announced("red") != 2 {
		t.Errorf("the pack has %d copies, and %d parts are announced", copies, c.announced("red"))
	}
}
