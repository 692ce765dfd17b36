package member

import (
	"path/filepath"
	"testing"
	"time"

	bolt "go.etcd.io/bbolt"
)

// flushes returns how many times the database of a member that is not running has been written to its file.
func (c *cell) flushes(i int) (n int) {
	files, _ := filepath.Glob(filepath.Join(c.configs[i].Dir, folderPrefix+"*", "member", "snap", "db"))
	if len(files) != 1 {
		c.Fatalf("member %d has the databases %q, want one", i, files)
	}
	db, err := bolt.Open(files[0], 0o600, &bolt.Options{ReadOnly: true})
	c.must(err)
	defer func() { c.must(db.Close()) }()
	c.must(db.View(func(tx *bolt.Tx) error { n = tx.ID(); return nil }))
	return n
}

// Nothing is applied during a flush, so flushes must be rare. Writes that were never flushed are in the WAL.
func TestWritesAreSeldomFlushedAndOutliveACrashOfAllMembers(t *testing.T) {
	t.Parallel()
	c := newCell(t)
	leader, idle, _ := c.roles()
	c.kill(idle)
	// Each pause is longer than etcd's default interval, with which every write would get a flush of its own.
	const writes, pause = 25, 110 * time.Millisecond
	for range writes {
		c.write(1)
		time.Sleep(pause)
	}
	c.kill(0, 1, 2)
	if more := c.flushes(leader) - c.flushes(idle); more > writes/2 {
		t.Errorf("%d writes took %d flushes", writes, more)
	}
	c.start(0, 1, 2)
	c.verify(0, 1, 2)
}
