package member

import (
	"os"
	"strings"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/wal"

	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/space"
)

// This file gives back the space that a burst of large writes has taken. See journal/bugs/many-bans-fill-small-control-disks.md.

// testHookDiskIsShort makes any disk count as short of space.
var testHookDiskIsShort bool

// A walTrimmer bounds the WAL in bytes. etcd deletes only the files from before its last snapshot,
// and by itself takes one every 10,000 entries, whatever their size.
type walTrimmer struct {
	looked time.Time
	newest string // The name of the WAL's last file.
}

// trim asks for a snapshot if the WAL has begun another file, and is over an eighth of what the disk has free.
// etcd allows that only in the goroutine that applies entries.
func (w *walTrimmer) trim(server *etcdserver.EtcdServer) {
	if time.Since(w.looked) < history { // A snapshot flushes the database, which happens this often anyway.
		return
	}
	was, size := w.newest, int64(0)
	files, _ := os.ReadDir(server.Cfg.WALDir()) // etcd will say what is wrong with the folder.
	for _, f := range files {
		if strings.HasSuffix(f.Name(), ".wal") {
			w.newest, size = f.Name(), size+wal.SegmentSizeBytes
		}
	}
	if w.looked = time.Now(); was == "" || was == w.newest {
		return
	}
	if free, _, _ := space.Of(server.Cfg.WALDir()); size > free.Bytes/8 || testHookDiskIsShort {
		server.ForceSnapshot()
	}
}

// shrinkDatabase rewrites the database whenever the disk is short of the space that it no longer uses, until etcd stops.
// etcd applies nothing meanwhile, so this waits until there is little to copy.
func (m *Member) shrinkDatabase(e *etcd) {
	for !e.stopped() && clock.Sleep(e.stopping, time.Second) {
		db := e.Backend()
		if used := db.SizeInUse(); db.Size() < databaseStep || used > min(databaseStep, db.Size()/2) {
			continue
		}
		spare, size := m.Space()
		free, _, _ := space.Of(m.cfg.Dir)
		if short := spare.Bytes < size.Bytes/10 || testHookDiskIsShort; !short || free.Bytes < 2*databaseStep || e.verify() != nil {
			continue
		}
		was, began := db.Size(), time.Now()
		if err := e.Defragment(); err != nil {
			m.cfg.Log.Warn("cannot shrink the ledger's database", "err", err)
			return
		}
		m.cfg.Log.Info("shrank the ledger's database, as the disk is nearly full", "from", was, "to", db.Size(), "took", time.Since(began))
	}
}
