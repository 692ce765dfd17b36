// Package store is the role that keeps packs on a disk.
//
// A store says yes to a pack only once it is synced, and serves only bytes that
// their checksum proves. It is never asked what exists, only for bytes that the
// ledger has promised, so a disk that comes back old, empty or rotten can delay
// an answer but not change it. In the background it settles the fate of packs
// in the ledger, deletes the void, copies from its peers the kept ones that it
// lacks, and reads its disk for rot.
package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"kiteline.dev/kiteline/internal/feed"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/node"
	"kiteline.dev/kiteline/internal/store/bucket"
	"kiteline.dev/kiteline/internal/store/disk"
	"kiteline.dev/kiteline/internal/store/pack"
)

// Config holds the store's own flags.
type Config struct {
	KeepFree float64 `default:"2" placeholder:"PERCENT" help:"Refuse packs once less than this much of the file system is free (${default})."`
}

// maxUnsynced bounds the bytes that wait for the disk, at about three seconds of
// a busy store's. Beyond it the store declines its own copy, which it fetches
// later, and still passes the pack on.
const maxUnsynced = 256 << 20

var errBehind = errors.New("the disk is too far behind")

type store struct {
	name   string
	log    *slog.Logger
	kv     ledger.KV
	mirror *ledger.Mirror
	disk   *disk.Disk
	peers  *bucket.Disks

	ctx      context.Context // outlives the requests whose copies are still being made
	unsynced *semaphore.Weighted
	fresh    freshPacks
	stock    stock
	gauge    gauge
	metrics  metrics
	warnings rate.Sometimes
}

// Run plays the store until ctx ends or it has been drained.
func Run(ctx context.Context, n *node.Node, cfg Config) error {
	var chores sync.WaitGroup
	defer chores.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()

	s, err := open(ctx, n, n.Ledger, cfg)
	if err != nil {
		return err
	}
	if s.gauge.capacity, err = s.disk.Speed(); err != nil {
		s.log.Warn("cannot write to the disk, and will only serve what it holds", "err", err)
	}
	if err := n.Announce(ctx, s.report); err != nil {
		return err
	}
	chores.Go(func() { s.every(ctx, round, newSettler(s).settle) })
	chores.Go(func() { s.every(ctx, round, newAuditor(s).audit) })
	chores.Go(func() { s.every(ctx, round, newScrubber(s).scrub) })

	select {
	case <-ctx.Done():
		return nil
	case <-n.Draining():
		return s.drain(ctx)
	}
}

// open returns a store that answers its peers.
func open(ctx context.Context, n *node.Node, kv ledger.KV, cfg Config) (*store, error) {
	if cfg.KeepFree < 0 || cfg.KeepFree > 100 {
		return nil, fmt.Errorf("--keep-free must be from 0 to 100, not %v", cfg.KeepFree)
	}
	d, err := disk.Open(n.Dir, cfg.KeepFree/100)
	if err != nil {
		return nil, err
	}
	s := &store{
		name: n.Name, log: n.Log, kv: kv, mirror: n.Mirror, disk: d, peers: bucket.Open(n),
		ctx: ctx, unsynced: semaphore.NewWeighted(maxUnsynced), metrics: newMetrics(n.Metrics),
		fresh: freshPacks{buffers: map[feed.PackID]*disk.Buffer{}}, warnings: rate.Sometimes{Interval: 5 * time.Second},
	}
	if err := s.stock.take(d); err != nil {
		return nil, err
	}
	n.Mesh.Handle(bucket.Protocol, func(conn net.Conn) {
		s.log.Debug("a stream has ended", "peer", conn.RemoteAddr(), "why", bucket.Serve(ctx, conn, s))
	})
	return s, nil
}

// round is the pace of the chores.
const round = time.Second

// every repeats a chore, with a pause between, until ctx ends.
func (s *store) every(ctx context.Context, pause time.Duration, chore func(context.Context) error) {
	for {
		if err := chore(ctx); err != nil && ctx.Err() == nil {
			s.warn("a chore failed, and will be tried again", err)
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(pause):
		}
	}
}

func (s *store) warn(what string, err error) { s.warnings.Do(func() { s.log.Warn(what, "err", err) }) }

// Write implements [bucket.Server]. The copies are made side by side, so a slow
// disk here does not keep the others from answering.
func (s *store) Write(id feed.PackID, r io.Reader, size int, onward []string) (<-chan bucket.Copy, error) {
	buf := disk.NewBuffer(size)
	defer buf.Release()
	if _, err := io.ReadFull(r, buf.Data); err != nil {
		return nil, err
	}
	if err := pack.Verify(id, buf.Data); err != nil {
		return nil, err
	}
	s.fresh.add(id, buf, time.Now())
	copies := make(chan bucket.Copy, 1+len(onward))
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
	return copies, nil
}

func (s *store) save(id feed.PackID, data []byte) error {
	err := errBehind
	if size := int64(len(data)); s.unsynced.TryAcquire(size) {
		began := time.Now()
		err = s.disk.Put(id, data)
		s.unsynced.Release(size)
		s.gauge.note(len(data), time.Since(began))
		s.metrics.syncs.Observe(time.Since(began).Seconds())
	}
	if err != nil {
		s.metrics.refused.Inc()
		s.warn("refusing packs", err)
		return fmt.Errorf("%s refuses pack %s: %w", s.name, id, err)
	}
	s.metrics.saved.Add(float64(len(data)))
	s.stock.added(id)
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

// List implements [bucket.Server]. It leaves out the copies known to be damaged,
// since the asker means to rely on them.
func (s *store) List(shelf pack.Shelf) ([]uint64, error) {
	seqs, err := s.disk.List(shelf)
	return slices.DeleteFunc(seqs, func(seq uint64) bool { return s.stock.isDamaged(shelf.Pack(seq)) }), err
}

func (s *store) lacks(id feed.PackID) error {
	return fmt.Errorf("%s has no copy of pack %s", s.name, id)
}
