package bucket

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
)

// S3 charges for each request, and an edge reads a head for each part that it serves. A pack's heads lie side by side,
// and are asked for together. So the small reads of one pack wait a moment for each other, and neighbours share a request.
const (
	// smallRead is far more than a head takes, and less than nearly any part.
	smallRead = 4 << 10
	// maxSpan bounds the bytes from the first of the reads that share a request to the last. It covers the heads of a full pack.
	maxSpan = 128 << 10
	// gathersPerHedge says for what share of a hedge's least patience small reads are gathered.
	gathersPerHedge = 50
)

// Read implements [Bucket].
func (s *S3) Read(ctx context.Context, ref feed.Ref) ([]byte, error) {
	return s.Begin(ctx, ref).Await()
}

// Begin implements [Client].
func (s *S3) Begin(ctx context.Context, ref feed.Ref) *PendingRead {
	r := newPendingRead(ctx, ref)
	if ref.Size > smallRead {
		go s.readSpan([]*PendingRead{r})
	} else if s.queued.add(r) {
		time.AfterFunc(s.reads.least/gathersPerHedge, func() { s.serveReads(ref.Pack) })
	}
	return r
}

// serveReads starts the requests for all that is in a pack's queue.
func (s *S3) serveReads(id feed.PackID) {
	for batch := s.queued.take(id); len(batch) > 0; batch = s.queued.take(id) {
		slices.SortFunc(batch, func(a, b *PendingRead) int { return cmp.Compare(a.ref.Offset, b.ref.Offset) })
		for len(batch) > 0 {
			count := 1
			for count < len(batch) && batch[count].ref.Offset-batch[0].ref.Offset <= maxSpan {
				count++
			}
			go s.readSpan(batch[:count])
			batch = batch[count:]
		}
	}
}

// readSpan ends some reads of one pack, which are in order, by one request and its hedge. It gives up once all their callers have.
func (s *S3) readSpan(reads []*PendingRead) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	id, from, to := reads[0].ref.Pack, reads[0].ref.Offset, uint32(0)
	var abandoned atomic.Int64
	for _, r := range reads {
		to = max(to, r.ref.Offset+r.ref.Size)
		defer context.AfterFunc(r.ctx, func() {
			if abandoned.Add(1) == int64(len(reads)) {
				cancel()
			}
		})()
	}
	err := s.reads.hedge(ctx, s3Tries, new(sync.WaitGroup), func(int) {}, func(int) (bool, error) {
		span, err := s.get(ctx, id, fmt.Sprintf("bytes=%d-%d", from, to-1))
		if err != nil {
			return false, err
		}
		for _, r := range reads {
			switch data := pack.Slice(span, feed.Ref{Offset: r.ref.Offset - from, Size: r.ref.Size}); {
			case !r.ref.Proves(data):
				err = s.explain("read", id, pack.ErrDamaged)
			case len(reads) == 1:
				r.end(data, nil)
			default:
				r.end(bytes.Clone(data), nil) // A cache that keeps it should not keep the whole span.
			}
		}
		return err == nil, err
	})
	for _, r := range reads {
		r.end(nil, cmp.Or(r.ctx.Err(), err))
	}
}
