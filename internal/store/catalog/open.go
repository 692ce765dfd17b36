package catalog

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"

	"kiteline.dev/kiteline/internal/feed"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/store/pack"
)

// A Registrar saves the empty head of each new room in the stores, so that a recovery knows
// a room whose mixer has saved nothing yet. It is safe for concurrent use.
type Registrar struct {
	kv       ledger.KV
	write    func(context.Context, pack.Pack) error
	writer   uint64
	enrolled atomic.Bool
	packs    atomic.Uint64 // how many it has started
}

// NewRegistrar returns a registrar that makes packs durable with write.
func NewRegistrar(kv ledger.KV, write func(context.Context, pack.Pack) error) *Registrar {
	return &Registrar{kv: kv, write: write, writer: rand.Uint64()}
}

// Register saves a checkpoint of a room that has been opened.
func (r *Registrar) Register(ctx context.Context, id room.ID) error {
	if !r.enrolled.Load() {
		if err := ledger.Enrol(ctx, r.kv, r.writer); err != nil {
			return err
		}
		r.enrolled.Store(true)
	}
	b := pack.NewBuilder(feed.PackID{Writer: r.writer, Seq: r.packs.Add(1) - 1})
	b.Add(pack.Label{Room: id, Kind: pack.Checkpoint}, (&feed.Head{Profile: feed.Standard}).Encode())
	p := b.Finish()
	if err := r.write(ctx, p); err != nil {
		return fmt.Errorf("record room %s in the stores: %w", id, err)
	}
	_, err := ledger.Commit(ctx, r.kv, p.ID, nil)
	return err
}
