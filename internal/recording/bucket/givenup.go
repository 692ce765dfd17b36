package bucket

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"

	"github.com/minio/minio-go/v7"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
)

// GivenUp says which packs a forced recovery has gone on without. A download has a gap for such a pack, and fails for any other
// that cannot be read. It reads each record once, so make one for each request. It is safe for concurrent use.
type GivenUp struct {
	ledger ledger.KV
	bucket Bucket
	gapped bool

	writers  memo[struct{}, []ledger.Writer]
	records  memo[pack.Range, []ledger.Span] // on S3
	listings memo[pack.Range, []uint64]      // on disks
}

// A memo remembers the first answer to each question.
type memo[K comparable, V any] struct{ answers sync.Map }

func (m *memo[K, V]) get(question K, ask func() (V, error)) (V, error) {
	once, _ := m.answers.LoadOrStore(question, sync.OnceValues(ask))
	return once.(func() (V, error))()
}

// NewGivenUp returns the GivenUp of a cell's ledger and bucket.
func NewGivenUp(kv ledger.KV, b Bucket) *GivenUp { return &GivenUp{ledger: kv, bucket: b} }

// For makes g the GivenUp of one recording, before its first use, and returns it. If a recovery has missed too many packs to list them,
// only a recording that it found gapped goes on past those that are absent.
func (g *GivenUp) For(head *feed.Head) *GivenUp {
	g.gapped = head.Gapped
	return g
}

// Has reports whether a recovery is known not to have found a pack. The pack may have turned up since.
func (g *GivenUp) Has(ctx context.Context, id feed.PackID) (bool, error) {
	writers, err := g.writers.get(struct{}{}, func() ([]ledger.Writer, error) { return ledger.Writers(ctx, g.ledger) })
	i := slices.IndexFunc(writers, func(w ledger.Writer) bool { return w.ID == id.Writer && w.Closed && id.Seq < w.Settled })
	if i < 0 {
		return false, err
	}
	w, packRange := writers[i], pack.RangeOf(id)
	if s3, ok := g.bucket.(*S3); ok {
		w.Missing, err = g.records.get(packRange, func() ([]ledger.Span, error) { return s3.givenUp(ctx, packRange) })
	}
	if disks, ok := g.bucket.(*Disks); ok && g.gapped && w.Misses(id.Seq) && !w.SurelyMisses(id.Seq) {
		return g.onNoStore(ctx, disks, id)
	}
	return w.SurelyMisses(id.Seq), err
}

func (g *GivenUp) onNoStore(ctx context.Context, d *Disks, id feed.PackID) (bool, error) {
	held, err := g.listings.get(pack.RangeOf(id), func() ([]uint64, error) { return d.listAll(ctx, pack.RangeOf(id)) })
	return err == nil && !slices.Contains(held, id.Seq), err
}

// Lost reports whether a recovery has not found a pack, and the bucket says that it still lacks the pack.
// A read that fails shows neither. In doubt it reports false, so that the failed read stays an error.
func (g *GivenUp) Lost(ctx context.Context, id feed.PackID) bool {
	if given, _ := g.Has(ctx, id); !given {
		return false
	}
	switch b := g.bucket.(type) {
	case *S3:
		return b.lacks(ctx, id)
	case *Disks:
		absent, _ := g.onNoStore(ctx, b, id)
		return absent
	default:
		return true // It cannot be asked.
	}
}

// LostFromDisks is Lost in a cell of stores with disks, and false in any other.
// Ask it before a read, which for a lost pack would wait for every store, even one that is down.
func (g *GivenUp) LostFromDisks(ctx context.Context, id feed.PackID) bool {
	_, onDisks := g.bucket.(*Disks)
	return onDisks && g.Lost(ctx, id)
}

// lacks reports whether the bucket says that it has no such pack. To a node that may not list, AWS says so by denying access.
func (s *S3) lacks(ctx context.Context, id feed.PackID) bool {
	_, err := s.Tail(ctx, id, 1)
	if !says(err, minio.AccessDenied) {
		return errors.Is(err, fs.ErrNotExist)
	}
	_, err = s.List(ctx, id.Writer, id.Seq, id.Seq+1)
	return says(err, minio.AccessDenied)
}

// listAll returns the packs that any store has in a pack range. It does without one store, as a pack that turns up is soon on two.
func (d *Disks) listAll(ctx context.Context, packRange pack.Range) ([]uint64, error) {
	stores := d.mirror.Nodes(ledger.Store)
	held, errs := make([][]uint64, len(stores)), make([]error, len(stores))
	var asking sync.WaitGroup
	for i, store := range stores {
		if store.State == ledger.Down {
			errs[i] = fmt.Errorf("%s is down", store.Name)
		} else {
			asking.Go(func() { held[i], errs[i] = d.List(ctx, store, packRange) })
		}
	}
	asking.Wait()
	if errs = slices.DeleteFunc(errs, func(err error) bool { return err == nil }); len(errs) >= min(Quorum, len(stores)) {
		return nil, fmt.Errorf("%d of %d stores do not say which packs they have: %w", len(errs), len(stores), errors.Join(errs...))
	}
	return slices.Concat(held...), nil
}
