package bucket

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sync/errgroup"

	"kiteline.dev/kiteline/internal/recording/feed"
)

// S3 may carry out a PUT at any time after it has received it. A pack with a proposal that it stored after a recovery
// would lengthen an ended recording at the next one. So such a pack is put only if its name is free, and a recovery
// takes every name that may have a PUT on its way, with an empty object: a fence.
//
// A writer says beforehand which names those are. It has an object under "open/" for each window of names that it is using.
// It uses a window only once its ledger has answered after that PUT. A recovery halts the ledger before it lists
// the windows, so it misses none, even of a writer whose clock has stood still.

// windowSize is how many names a window has. Each costs its writer a PUT and a DELETE, and a recovery a PUT for each free name.
const windowSize = 64

var (
	// ErrFenced says that a recovery has taken a pack's name. The pack can never be saved.
	ErrFenced = errors.New("a recovery has fenced it off")
	// ErrNoConditions says that a bucket cannot be fenced.
	ErrNoConditions = errors.New("the S3 service does not honour If-None-Match on a PUT")
)

// windows are those that a node has open.
type windows struct {
	s3 *S3
	// confirm returns nil if the node's own ledger answers a read that begins now.
	confirm func() error
	// unconditional says that the service has answered a condition with "not implemented".
	unconditional atomic.Bool

	mu   sync.Mutex
	open map[feed.PackID]*window // by their first names
}

type window struct {
	key string
	// saved is closed once the PUT of key has ended, with err.
	saved chan struct{}
	err   error
	// unanswered has the packs that S3 may yet store.
	unanswered map[uint64]bool
}

func newWindows(s *S3, confirm func() error) *windows {
	return &windows{s3: s, confirm: confirm, open: map[feed.PackID]*window{}}
}

func (s *S3) windowPrefix() string { return path.Join(s.prefix, "open") + "/" }

// within calls write, which puts a pack, while the bucket says that the pack's window is open.
func (ws *windows) within(ctx context.Context, id feed.PackID, write func() error) error {
	first := feed.PackID{Writer: id.Writer, Seq: id.Seq - id.Seq%windowSize}
	ws.mu.Lock()
	w := ws.opened(first)
	w.unanswered[id.Seq] = true
	if id.Seq-first.Seq >= windowSize/2 { // The next is opened early, so that no pack waits for that.
		ws.opened(feed.PackID{Writer: id.Writer, Seq: first.Seq + windowSize})
	}
	ws.mu.Unlock()

	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-w.saved:
	}
	err := w.err
	if err == nil {
		err = write()
	}
	if err == nil || errors.Is(err, ErrFenced) { // The name is taken, so any other PUT of it fails.
		ws.mu.Lock()
		defer ws.mu.Unlock()
		delete(w.unanswered, id.Seq)
		ws.closeBefore(first)
	}
	return err
}

// opened returns a window, which it begins to open if need be. The key is new each time, so that no late DELETE removes it.
func (ws *windows) opened(first feed.PackID) *window {
	if w := ws.open[first]; w != nil {
		return w
	}
	w := &window{saved: make(chan struct{}), unanswered: map[uint64]bool{}}
	w.key = fmt.Sprintf("%s%016x-%d-%x", ws.s3.windowPrefix(), first.Writer, first.Seq, rand.Uint64())
	ws.open[first] = w
	go func() {
		defer close(w.saved)
		if w.err = ws.s3.putInsisting(context.Background(), w.key, []byte("open")); w.err == nil {
			w.err = ws.confirm()
		}
		if w.err != nil {
			go ws.remove(w)
			ws.mu.Lock()
			defer ws.mu.Unlock()
			if ws.open[first] == w {
				delete(ws.open, first)
			}
		}
	}()
	return w
}

// closeBefore closes a writer's earlier windows in which S3 has answered for every pack.
func (ws *windows) closeBefore(current feed.PackID) {
	for first, w := range ws.open {
		if first.Writer != current.Writer || first.Seq >= current.Seq || len(w.unanswered) > 0 {
			continue
		}
		delete(ws.open, first)
		go ws.remove(w)
	}
}

func (ws *windows) remove(w *window) {
	_ = ws.s3.remove(context.Background(), w.key) // One that stays costs a recovery a listing.
}

// putIfFree puts an object unless its name is taken.
func (s *S3) putIfFree(ctx context.Context, key string, data []byte) (taken bool, _ error) {
	options := putOptions(data)
	options.SetMatchETagExcept("*")
	err := s.putWith(ctx, key, data, options)
	switch answer := minio.ToErrorResponse(err); {
	case answer.StatusCode == http.StatusPreconditionFailed:
		return true, nil
	case answer.StatusCode == http.StatusNotImplemented, answer.Code == minio.NotImplemented: // Some services say so with a 400.
		return false, ErrNoConditions
	default:
		return false, err
	}
}

func (s *S3) putUnlessFenced(ctx context.Context, id feed.PackID, data []byte) error {
	if s.windows.unconditional.Load() {
		return s.put(ctx, s.key(id), data)
	}
	taken, err := s.putIfFree(ctx, s.key(id), data)
	if errors.Is(err, ErrNoConditions) {
		s.windows.unconditional.Store(true)
		return s.put(ctx, s.key(id), data)
	}
	if taken { // By another try of this PUT, or by a fence.
		if _, err = s.Tail(ctx, id, 1); errors.Is(err, fs.ErrNotExist) {
			return ErrFenced
		}
	}
	return err
}

// Fence takes the free names in all open windows, and returns the packs that have the others.
// The ledger must have been halted, so that the writers use no further window.
func (s *S3) Fence(ctx context.Context) (stored []feed.PackID, _ error) {
	keys, err := s.keys(ctx, s.windowPrefix())
	if err != nil {
		return nil, fmt.Errorf("list the open windows in the S3 bucket %s: %w", s.bucket, err)
	}
	if len(keys) == 0 {
		return nil, nil
	}
	if err := s.checkConditions(ctx); err != nil {
		return nil, err
	}
	var mu sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(MaxS3Calls / windowSize)
	for _, key := range keys {
		var first feed.PackID
		if _, err := fmt.Sscanf(strings.TrimPrefix(key, s.windowPrefix()), "%x-%d-", &first.Writer, &first.Seq); err != nil {
			continue // It is no window.
		}
		group.Go(func() error {
			seqs, err := s.fenceWindow(ctx, first)
			mu.Lock()
			defer mu.Unlock()
			for _, seq := range seqs {
				stored = append(stored, feed.PackID{Writer: first.Writer, Seq: seq})
			}
			return err
		})
	}
	err = group.Wait()
	return stored, err
}

// checkConditions returns ErrNoConditions if a fence could replace a pack.
func (s *S3) checkConditions(ctx context.Context) error {
	for range 2 {
		if taken, err := s.putIfFree(ctx, s.windowPrefix()+"probe", []byte("probe")); taken || err != nil {
			return err
		}
	}
	return ErrNoConditions
}

// fenceWindow fences one window, and returns the numbers of the packs in it. It skips the fences of an earlier try.
func (s *S3) fenceWindow(ctx context.Context, first feed.PackID) ([]uint64, error) {
	packs, fences, err := s.list(ctx, first.Writer, first.Seq, first.Seq+windowSize)
	if err != nil || len(packs)+len(fences) == windowSize {
		return packs, err
	}
	var puts errgroup.Group
	for id := first; id.Seq < first.Seq+windowSize; id.Seq++ {
		if key := s.key(id); !slices.Contains(packs, id.Seq) && !slices.Contains(fences, id.Seq) {
			puts.Go(func() error {
				_, err := s.putIfFree(ctx, key, nil)
				return err
			})
		}
	}
	if err := puts.Wait(); err != nil {
		return nil, s.explain("fence", first, err)
	}
	return s.List(ctx, first.Writer, first.Seq, first.Seq+windowSize)
}
