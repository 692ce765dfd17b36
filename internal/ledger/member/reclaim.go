package member

import (
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/etcdserver"

	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/space"
)

// This file keeps the log short, and gives back the space that a burst of large writes has taken.
// See journal/bugs/many-bans-fill-small-control-disks.md.

// testHookDiskIsShort makes any disk count as short of space.
var testHookDiskIsShort bool

// reclaim gives back space once a second, until etcd stops.
func (m *Member) reclaim(e *etcd) {
	for shrinks := true; !e.stopped() && clock.Sleep(e.stopping, time.Second); {
		e.wal.look(e.Cfg.WALDir())
		shrinks = shrinks && m.shrinkDatabase(e)
	}
}

// A walTrimmer keeps the WAL to about one file, since a cold start must read all of it before any feed can go on. etcd needs
// only the files from its last snapshot on. But by itself it takes one every 10,000 entries, whatever their size, and deletes
// the older files up to 30 s later.
type walTrimmer struct {
	due atomic.Bool // A snapshot would let a file go.
}

// look deletes the files that etcd has unlocked, oldest first. If any but the last is left, a snapshot is due. That may be
// so twice in a row, since etcd keeps the file before until a snapshot is past the first entry of the next.
func (w *walTrimmer) look(dir string) {
	files, _ := fileutil.ReadDir(dir, fileutil.WithExt(".wal")) // etcd will say what is wrong with the folder.
	for ; len(files) > 1; files = files[1:] {
		file, err := fileutil.TryLockFile(filepath.Join(dir, files[0]), os.O_WRONLY, fileutil.PrivateFileMode)
		if err != nil {
			w.due.Store(true)
			return
		}
		if errors.Join(os.Remove(file.Name()), file.Close()) != nil {
			return
		}
	}
}

// trim asks for a snapshot if one is due. etcd allows that only in the goroutine that applies entries.
func (w *walTrimmer) trim(server *etcdserver.EtcdServer) {
	if w.due.CompareAndSwap(true, false) {
		server.ForceSnapshot()
	}
}

// shrinkDatabase rewrites the database if the disk is short of the space that it no longer uses. It reports false if that has failed.
// etcd applies nothing meanwhile, so this waits until there is little to copy.
func (m *Member) shrinkDatabase(e *etcd) bool {
	db := e.Backend()
	if used := db.SizeInUse(); db.Size() < databaseStep || used > min(databaseStep, db.Size()/2) {
		return true
	}
	spare, size := m.Space()
	free, _, _ := space.Of(m.cfg.Dir)
	if short := spare.Bytes < size.Bytes/5 || testHookDiskIsShort; !short || free.Bytes < 2*databaseStep || e.verify() != nil {
		return true
	}
	was, began := db.Size(), time.Now()
	if err := e.Defragment(); err != nil {
		m.cfg.Log.Warn("cannot shrink the ledger's database", "err", err)
		return false
	}
	m.cfg.Log.Info("shrank the ledger's database, as the disk is nearly full", "from", was, "to", db.Size(), "took", time.Since(began))
	return true
}
