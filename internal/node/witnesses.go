package node

import (
	"context"
	"fmt"
	"sync"

	"kiteline.dev/kiteline/internal/fetch"
	"kiteline.dev/kiteline/internal/format"
	"kiteline.dev/kiteline/internal/ledger"
)

// witnesses checks a ledger against the stamps of the stores. A node's own stamp proves
// nothing if its folder is new, or was restored together with the ledger, whereas the
// stores' stamps are as recent as the recordings.
type witnesses struct {
	node        *Node
	bucketStamp func(context.Context, *Node) (ledger.Stamp, error)

	mu sync.Mutex
	// stamps holds the last stamp heard from each store's address, or from the S3 bucket.
	// A store that falls silent has not changed its mind.
	stamps map[string]ledger.Stamp
}

func newWitnesses(n *Node, options Options) *witnesses {
	return &witnesses{node: n, bucketStamp: options.BucketStamp, stamps: map[string]ledger.Stamp{}}
}

// check returns an error that wraps a [*ledger.Mismatch] if most of the stores that have
// answered refuse the ledger. It takes a majority, so that one store on a wrong disk stops
// no other node.
func (w *witnesses) check(ctx context.Context) error {
	if err := w.ask(ctx); err != nil {
		return err
	}
	var mismatches []error
	for _, stamp := range w.stamps {
		_, err := stamp.Check(ctx, w.node.Ledger)
		switch {
		case isMismatch(err):
			mismatches = append(mismatches, err)
		case err != nil:
			return err
		case stamp.Format > format.Version: // of the bucket; the mesh refuses such a store
			mismatches = append(mismatches, &ledger.Mismatch{Ledger: stamp.Identity})
		}
	}
	if 2*len(mismatches) > len(w.stamps) {
		return fmt.Errorf("by the stores' stamps, %w", mismatches[0])
	}
	return nil
}

func (w *witnesses) ask(ctx context.Context) error {
	stores, err := ledger.Nodes(ctx, w.node.Ledger, ledger.Store)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, fetch.PeerTimeout)
	defer cancel()
	if w.node.S3 != "" {
		stamp, err := w.bucketStamp(ctx, w.node)
		w.hear(w.node.S3, stamp, err)
		return nil
	}
	var asking sync.WaitGroup
	for _, store := range stores {
		asking.Go(func() {
			stamp, err := FetchStamp(ctx, w.node.Mesh.HTTP, store.Addr)
			w.hear(store.Addr, stamp, err)
		})
	}
	asking.Wait()
	return nil
}

func (w *witnesses) hear(from string, stamp ledger.Stamp, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case err != nil:
	case stamp.Cell == "": // a new disk, which has seen nothing
		delete(w.stamps, from)
	default:
		w.stamps[from] = stamp
	}
}
