package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/node"
	"kiteline.dev/kiteline/internal/recording/bucket"
	"kiteline.dev/kiteline/internal/recording/catalog"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/store/disk"
	"kiteline.dev/kiteline/internal/sys/retry"
)

// maxUnsynced bounds the bytes that wait for the disk, at about three seconds of
// a busy store's. Beyond it the store declines its own copy, which it fetches
// later, and still passes the pack on.
const maxUnsynced = 256 << 20

var errBehind = errors.New("the disk is too far behind")

// A store is the role on a disk.
type store struct {
	covers       atomic.Pointer[[]string]      // See heartbeat.Report.
	writeFailure atomic.Pointer[error]         // Why the disk failed the latest pack, unless it was only full.
	caughtUp     atomic.Bool                   // The last audit found or copied every pack that belongs here and that any store has.
	lostPack     atomic.Pointer[error]         // It names a pack that belongs here, and that is on no store.
	leaving      atomic.Pointer[[]feed.PackID] // The surplus copies that are about to be shed.
	recoveryCheck

	name   string
	log    *slog.Logger
	kv     ledger.KV
	mirror *ledger.Mirror
	disk   *disk.Disk
	peers  *bucket.Disks
	// holdFolder returns nil if no other process can use the folder.
	holdFolder func() error
	diskFails  func() bool
	// refusal returns why the node does not obey the ledger that it reaches, or nil.
	refusal    func() error
	generation uint64 // of the ledger that it does obey
	// adopted says that the disk came to this ledger with packs and no superblock, so that the packs may be another cell's.
	adopted bool

	ctx       context.Context // outlives the requests whose copies are still being made
	unsynced  *semaphore.Weighted
	fresh     freshPacks
	diskState diskState
	eraser    *eraser
	gauge     gauge
	timed     bool // the disk's speed has been measured
	metrics   metrics
	warnings  rate.Sometimes
}

// open returns a store that answers its peers.
func open(ctx context.Context, n *node.Node, kv ledger.KV, cfg Config) (*store, error) {
	d, err := disk.Open(n.Dir, cfg.KeepFree/100)
	if err != nil {
		return nil, err
	}
	s := &store{
		name: n.Name, log: n.Log, kv: kv, mirror: n.Mirror, disk: d, peers: bucket.OpenDisks(n), refusal: n.Refusal, holdFolder: n.HoldFolder,
		ctx: ctx, unsynced: semaphore.NewWeighted(maxUnsynced), metrics: newMetrics(n.Metrics), diskFails: n.DiskFails,
		fresh: freshPacks{buffers: map[feed.PackID]*disk.Buffer{}}, warnings: rate.Sometimes{Interval: retry.LogInterval},
	}
	s.generation = s.peers.RecoveryGeneration()
	s.eraser = newEraser(kv, catalog.New(s.peers.Read), &onDisk{store: s}, cfg.limit(diskLimits), s.generation, n.Log)
	s.recoveryCheck = recoveryCheck{
		storeName: n.Name, medium: "this disk", ledger: kv, catalog: s.eraser.catalog, logger: n.Log, packs: &onDisk{store: s},
	}
	if err := s.diskState.take(d); err != nil {
		return nil, err
	}
	n.Mesh.Handle(bucket.Protocol, func(conn net.Conn) {
		s.log.Debug("a stream has ended", "peer", conn.RemoteAddr(), "why", bucket.Serve(ctx, conn, s))
	})
	return s, nil
}

func (s *store) warn(what string, err error) { s.warnings.Do(func() { s.log.Warn(what, "err", err) }) }

// Write implements [bucket.Server]. The copies are made side by side, so a slow
// disk here does not keep the others from answering.
func (s *store) Write(id feed.PackID, generation uint64, r io.Reader, size int, onward []string) (<-chan bucket.Copy, error) {
	buf := disk.NewBuffer(size)
	defer buf.Release()
	if _, err := io.ReadFull(r, buf.Data); err != nil {
		return nil, err
	}
	if err := pack.Verify(id, buf.Data); err != nil {
		return nil, err
	}
	copies := make(chan bucket.Copy, 1+len(onward))
	// The sender has slept through a recovery. The next one would append this pack to recordings that have ended.
	if generation < s.generation {
		s.metrics.refused.Inc()
		for range cap(copies) {
			copies <- bucket.Copy{Err: fmt.Errorf("%s refuses pack %s: its writer is from before the last recovery", s.name, id)}
		}
		return copies, nil
	}
	s.fresh.add(id, buf, time.Now())
	start := func(store string, save func() error) {
		buf.Hold()
		go func() {
			defer buf.Release()
			copies <- bucket.Copy{Store: store, Err: save()}
		}()
	}
	for _, name := range onward {
		start(name, func() error { return s.peers.Pass(s.ctx, name, pack.Pack{ID: id, Chunks: [][]byte{buf.Data}}) })
	}
	start(s.name, func() error { return s.save(id, buf.Data) })
	return s.peers.ZonesFirst(append(onward, s.name), copies), nil
}

func (s *store) save(id feed.PackID, data []byte) error {
	// A mixer on a new disk may not know that the ledger has gone backward. With no store
	// to take its packs, it still cannot announce a number a second time.
	if err := s.refusal(); err != nil {
		return fmt.Errorf("%s refuses pack %s: %w", s.name, id, err)
	}
	err := errBehind
	if size := int64(len(data)); s.unsynced.TryAcquire(size) {
		began := time.Now()
		err = cmp.Or(s.disk.Put(id, data), s.holdFolder()) // A folder that two stores share must not count twice.
		s.unsynced.Release(size)
		if took := time.Since(began); !errors.Is(err, disk.ErrFull) { // A refusal says nothing of the disk's speed.
			s.gauge.note(len(data), took)
			s.metrics.syncs.Observe(took.Seconds())
			if s.writeFailure.Store(nil); err != nil {
				s.writeFailure.Store(&err)
			}
		}
	}
	if err != nil {
		s.metrics.refused.Inc()
		s.warn("refusing packs", err)
		return fmt.Errorf("%s refuses pack %s: %w", s.name, id, err)
	}
	s.metrics.saved.Add(float64(len(data)))
	s.diskState.added(id)
	s.eraser.arrived(id)
	return nil
}

// Read implements [bucket.Server].
func (s *store) Read(ref feed.Ref, use func([]byte)) error {
	if buf := s.fresh.get(ref.Pack); buf != nil {
		defer buf.Release()
		// The pack was verified as it came, and the reader verifies again.
		s.metrics.served.Add(float64(ref.Size))
		use(pack.Slice(buf.Data, ref))
		return nil
	}
	buf := disk.NewBuffer(int(ref.Size))
	defer buf.Release()
	err := s.disk.ReadAt(ref.Pack, buf.Data, ref.Offset)
	if errors.Is(err, fs.ErrNotExist) {
		return s.lacks(ref.Pack)
	}
	if err != nil || !ref.Proves(buf.Data) {
		s.check(ref.Pack)
		return fmt.Errorf("%s has a damaged copy of pack %s", s.name, ref.Pack)
	}
	s.metrics.served.Add(float64(ref.Size))
	use(buf.Data)
	return nil
}

// Fetch implements [bucket.Server].
func (s *store) Fetch(id feed.PackID, use func([]byte)) error {
	buf, err := s.disk.Get(id)
	if errors.Is(err, fs.ErrNotExist) {
		return s.lacks(id)
	}
	if err != nil {
		return err
	}
	defer buf.Release()
	use(buf.Data)
	return nil
}

// List implements [bucket.Server]. It leaves out the copies that are known to be damaged or about to be shed,
// since the asker means to rely on them.
func (s *store) List(packRange pack.Range) ([]uint64, error) {
	leaving := s.leaving.Load() // This comes first, or a copy could be listed, shed and forgotten in between.
	seqs, err := s.disk.List(packRange)
	return slices.DeleteFunc(seqs, func(seq uint64) bool {
		id := packRange.Pack(seq)
		return s.diskState.isDamaged(id) || leaving != nil && slices.Contains(*leaving, id)
	}), err
}

func (s *store) lacks(id feed.PackID) error {
	return fmt.Errorf("%s has no copy of pack %s", s.name, id)
}
