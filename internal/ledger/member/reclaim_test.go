package member

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"go.etcd.io/etcd/server/v3/storage/datadir"

	"kiteline.dev/kiteline/internal/ledger"
)

func TestAShortDiskGetsBackTheSpaceOfABurstAndLosesNothing(t *testing.T) {
	t.Parallel()
	c := newCellOf(t, 1, 1)
	c.write(3)
	burst := ledger.Txn{Then: []ledger.Op{ledger.Put("large", make([]byte, 512<<10))}}
	for i := range 80 {
		burst.Then[0].Key = "large/" + ackKey(i)
		c.eventually("a large write", func() bool { _, err := c.client.Do(t.Context(), burst); return err == nil })
	}
	_, err := c.client.Do(t.Context(), ledger.Txn{Then: []ledger.Op{ledger.DeleteRange("large/", "large0")}})
	c.must(err)
	folders, err := (&disk{dir: c.configs[0].Dir}).folders()
	c.must(err)
	c.eventually("the database shrinks, and a snapshot frees the log", func() bool {
		c.write(1)
		db, err := os.Stat(datadir.ToBackendFileName(folders[0]))
		snapshots, _ := filepath.Glob(filepath.Join(datadir.ToSnapDir(folders[0]), "*.snap"))
		return err == nil && db.Size() < 2*databaseStep && len(snapshots) > 0
	})
	c.write(3)
	c.kill(0)
	c.start(0)
	c.verify(0)
}

func TestTheLogThatAColdStartMustReadStaysShort(t *testing.T) {
	t.Parallel()
	c := newCellOf(t, 3, 3)
	c.write(3)
	churn := ledger.Txn{Then: []ledger.Op{ledger.Put("large", make([]byte, 512<<10))}}
	for range 80 {
		c.eventually("a large write", func() bool { _, err := c.client.Do(t.Context(), churn); return err == nil })
	}
	c.eventually("each member's log is one file", func() bool {
		c.write(1)
		return !slices.ContainsFunc(c.configs, func(cfg Config) bool {
			files, _ := filepath.Glob(filepath.Join(datadir.ToWALDir(filepath.Join(cfg.Dir, folderPrefix+"*")), "*.wal"))
			return len(files) != 1
		})
	})
	c.write(3)
	c.kill(0, 1, 2)
	c.start(0, 1, 2)
	c.verify(0, 1, 2)
}
