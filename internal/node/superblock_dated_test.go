package node

import (
	"testing"

	"kiteline.dev/kiteline/internal/format"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/sys/clock"
)

func TestAStoresSuperblockIsDatedOnlyByANewMarkAndOnlyOnceOlderBuildsAreGone(t *testing.T) {
	f, err := openFolder(t.TempDir(), ledger.Superblock{})
	if err != nil {
		t.Fatal(err)
	}
	defer f.close()
	n := &Node{Role: ledger.Store, folder: f, Clock: clock.New()}
	save := func(version int, rev int64) clock.Time {
		superblock := ledger.Superblock{Identity: ledger.Identity{Format: version}, HighWaterMark: ledger.HighWaterMark{Rev: rev}}
		if err := f.save(n.dated(superblock)); err != nil {
			t.Fatal(err)
		}
		return n.Superblock().Renewed
	}
	older, first := save(format.ZoneQuorums-1, 1), save(format.Version, 2)
	if same, next := save(format.Version, 2), save(format.Version, 3); older != 0 || first == 0 || same != first || next <= first {
		t.Errorf("the dates are %d, %d, %d and %d", older, first, same, next)
	}
}
