package member

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"

	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/space"
)

// etcd preallocates two WAL files when it starts. At its default of 64 MB each they would be
// nearly all that a member needs in order to start, and so nearly all of its reserves.
func init() { wal.SegmentSizeBytes = 16 << 20 }

// databaseStep is how many bytes bbolt adds to the database's file at a time.
const databaseStep = 16 << 20

// reserves keep a member working on a disk that something else has filled.
//
// A member starts etcd in a new folder while the old one still exists, and etcd ends the
// process when a write fails. So the member holds the space for one such folder twice over.
// One reserve is released when the disk runs low under a running etcd. The other is released
// only to start etcd, and is taken back as soon as the old folder has been deleted.
type reserves struct {
	dir            string
	mu             sync.Mutex
	toStart, toRun space.Reserve
	database       atomic.Int64                 // The size in bytes of the database that was last measured.
	lacking        atomic.Pointer[space.Amount] // What must be freed before etcd can start.
}

func newReserves(dir string) *reserves {
	r := &reserves{dir: dir}
	r.toStart.Dir, r.toRun.Dir = filepath.Join(dir, "reserve", "start"), filepath.Join(dir, "reserve", "run")
	r.lacking.Store(new(space.Amount))
	return r
}

// measure returns two amounts of space for an etcd with the database in folder, which may be "".
// It can start in least: two WAL files, a copy of the database and a few small files. A reserve
// holds ample, which is more, so that it still suffices after the database has grown on a full disk.
func (r *reserves) measure(folder string) (least, ample space.Amount) {
	if info, err := os.Stat(datadir.ToBackendFileName(folder)); err == nil && folder != "" {
		r.database.Store(info.Size())
	}
	database := max(databaseStep, r.database.Load())
	least = space.Amount{Bytes: 2*wal.SegmentSizeBytes + database + 1<<20, Inodes: 16}
	return least, least.Plus(space.Amount{Bytes: database / 4, Inodes: 10})
}

// suffice reports whether etcd could start with the database in folder, using the reserves if it must.
func (r *reserves) suffice(folder string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	var lacking space.Amount
	if free, _, err := space.Of(r.dir); err == nil { // Otherwise etcd will say what is wrong with the disk.
		least, _ := r.measure(folder)
		lacking = least.Minus(free.Plus(r.toRun.Held()).Plus(r.toStart.Held()))
	}
	r.lacking.Store(&lacking)
	return lacking == space.Amount{}
}

// releaseToStart frees as many of the reserves as etcd needs to start with the database in folder.
func (r *reserves) releaseToStart(folder string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	_, ample := r.measure(folder)
	for _, reserve := range []space.Reserve{r.toRun, r.toStart} {
		if free, _, _ := space.Of(r.dir); !free.Covers(ample) {
			reserve.Release()
		}
	}
}

// adjust fits the reserves to the disk, for an etcd that runs in folder.
func (r *reserves) adjust(folder string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	least, ample := r.measure(folder)
	// Half of a reserve holds the next WAL file and a snapshot from the leader.
	if free, _, err := space.Of(r.dir); err == nil && !free.Covers(ample.Times(0.5)) {
		r.toRun.Release()
	}
	// The database's file is sparse. Without this, etcd's next commit would fail as soon as the disk
	// was full, before a reserve could be released.
	space.Preallocate(datadir.ToBackendFileName(folder), databaseStep/16)
	// Being able to start again comes first, and leaves the database only a little to grow in.
	if r.toStart.Grow(ample, ample.Minus(least).Times(0.5)) == (space.Amount{}) {
		r.toRun.Grow(ample, ample.Times(0.75))
	}
}

// keepReserves adjusts the reserves for as long as the member votes, until ctx is done.
func (m *Member) keepReserves(ctx context.Context) {
	for clock.Sleep(ctx, 250*time.Millisecond) {
		if in := m.current.Load(); in.voting() {
			m.reserves.adjust(in.etcd.Cfg.DataDir)
		}
	}
}

// DiskFull returns an error that says how much to free, if the member cannot start etcd for
// lack of space. The member starts it by itself once that much is free.
func (m *Member) DiskFull() error {
	if lacking := *m.reserves.lacking.Load(); lacking != (space.Amount{}) {
		return fmt.Errorf("the disk is full, and the ledger's log on it is intact: free %v on the file system of %s", lacking, m.cfg.Dir)
	}
	return nil
}

// Space returns the size of the member's file system, and how much of it is free once both
// reserves are whole. Both are zero if they cannot be measured.
func (m *Member) Space() (free, size space.Amount) {
	r := m.reserves
	free, size, _ = space.Of(r.dir)
	_, ample := r.measure("")
	return free.Plus(r.toStart.Held()).Plus(r.toRun.Held()).Minus(ample.Times(2)), size
}

// MakeSpace lets the caller write a few small files beside the member's folder dir before
// [Start], even if the disk is full. It takes their space from a reserve.
func MakeSpace(dir string) {
	if free, _, err := space.Of(dir); err == nil {
		newReserves(dir).toStart.Spend(space.Amount{Bytes: 64 << 10}.Minus(free))
	}
}

// restartIfFull makes etcd's logger restart the process, where it would end it, if a write
// failed for lack of space. etcd cannot go on after that, but a new process uses the reserves
// or waits for space, and so needs no supervisor.
func (m *Member) restartIfFull() []zap.Option {
	return []zap.Option{
		zap.WithFatalHook(fullHook{m.cfg, zapcore.WriteThenFatal}), zap.WithPanicHook(fullHook{m.cfg, zapcore.WriteThenPanic}),
	}
}

type fullHook struct {
	cfg       Config
	otherwise zapcore.CheckWriteHook
}

func (h fullHook) OnWrite(entry *zapcore.CheckedEntry, fields []zapcore.Field) {
	full := func(f zapcore.Field) bool {
		err, _ := f.Interface.(error)
		return space.IsFull(err)
	}
	if h.cfg.Restart != nil && slices.ContainsFunc(fields, full) {
		h.cfg.Log.Error("restarting, because the disk is full; the ledger's log on it is intact", "dir", h.cfg.Dir)
		h.cfg.Log.Error("cannot restart", "err", h.cfg.Restart())
	}
	h.otherwise.OnWrite(entry, fields)
}
