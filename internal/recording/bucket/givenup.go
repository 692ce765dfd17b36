package bucket

import (
	"context"
	"slices"
	"sync"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
)

// GivenUp says which packs a forced recovery has gone on without. It reads each record once, so make one for each request.
// It is safe for concurrent use.
type GivenUp struct {
	ledger ledger.KV
	s3     *S3 // It has the records in place of the ledger, unless it is nil.
	// records has, by the pack range on S3 and under the zero range otherwise, the function that reads a record once.
	records sync.Map
}

// NewGivenUp returns the GivenUp of a cell's ledger and bucket.
func NewGivenUp(kv ledger.KV, b Bucket) *GivenUp {
	s3, _ := b.(*S3)
	return &GivenUp{ledger: kv, s3: s3}
}

// Has reports whether a recovery is known not to have found a pack. The pack may have turned up since.
func (g *GivenUp) Has(ctx context.Context, id feed.PackID) (bool, error) {
	key, read := pack.Range{}, func() ([]ledger.Writer, error) { return ledger.Writers(ctx, g.ledger) }
	if g.s3 != nil {
		key = pack.RangeOf(id)
		read = func() ([]ledger.Writer, error) {
			spans, err := g.s3.noted(ctx, key, "")
			return []ledger.Writer{{ID: id.Writer, Missing: spans}}, err
		}
	}
	once, _ := g.records.LoadOrStore(key, sync.OnceValues(read))
	writers, err := once.(func() ([]ledger.Writer, error))()
	return slices.ContainsFunc(writers, func(w ledger.Writer) bool { return w.ID == id.Writer && w.SurelyMisses(id.Seq) }), err
}
