package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/node"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// Stores, or a bucket, whose superblock refuses the ledger have obeyed another. Either that one is lost, or they are not this cell's,
// and a recovery would give them a second ledger, which takes their live rooms for ended and erases them in time.
// So a recovery takes them only if no ledger runs on them, and if they are shown to be the ones that this ledger is meant for.

// refusingSources returns the indexes of the sources that refuse this ledger. Call it before the halt, which they all refuse.
func (r *recovery) refusingSources(ctx context.Context) (refusing []int, _ error) {
	for i, superblock := range r.superblocks {
		if _, err := superblock.Check(ctx, r.kv); ledger.Refused(err) {
			refusing = append(refusing, i)
		} else if err != nil {
			return nil, err
		}
	}
	return refusing, nil
}

// checkOwner returns nil if the sources that refuse the ledger may be taken for it.
// It takes seconds, so it follows the halt, or an empty ledger would begin to serve meanwhile.
func (r *recovery) checkOwner(ctx context.Context, refusing []int) error {
	if len(refusing) == 0 {
		return nil
	}
	cell := r.superblocks[refusing[0]].Cell
	var asking errgroup.Group
	for _, i := range refusing {
		asking.Go(func() error {
			name, obeys, err := obeysALedger(ctx, r.sources[i])
			if obeys {
				return fmt.Errorf("%s obeys a running ledger of cell %s, and --join leads to another, so nothing was changed. "+
					"Check --store, --s3 and --join. If that cell's ledger is to be replaced, stop its control nodes first", name, cell)
			}
			return err
		})
	}
	if err := asking.Wait(); err != nil || r.cellID == cell {
		return err
	}
	if err := r.proveOwner(ctx, refusing); err != nil {
		return fmt.Errorf("%w. The recordings are those of cell %s, whose own ledger may only be down, so nothing was changed. "+
			"If that ledger is lost, and this one is to replace it, pass --cell-id %[2]s", err, cell)
	}
	return nil
}

// obeysALedger reports whether some ledger still moves the high-water mark in a source's superblock, and names the source.
func obeysALedger(ctx context.Context, s source) (name string, obeys bool, err error) {
	switch s := s.(type) {
	case storeSource:
		name, obeys = "the store at "+s.addr, node.ObeysALedger(ctx, s.mesh, s.addr)
	case s3Source:
		name = "the bucket"
		obeys, err = markMoves(ctx, s.Superblock)
	}
	return name, obeys, err
}

// markMoves watches a bucket's shared superblock for long enough to see a writer die, and another take over and renew it.
// After a ledger's end each node may still save the last mark that it had, so only a node's second new mark shows a running one.
func markMoves(ctx context.Context, read func(context.Context) (ledger.Superblock, error)) (bool, error) {
	last, err := read(ctx)
	hasWritten := map[string]bool{}
	for end := time.Now().Add(2 * node.StoreTimeout); err == nil && time.Now().Before(end); {
		if !clock.Sleep(ctx, ledger.ProbeInterval) {
			return false, ctx.Err()
		}
		var next ledger.Superblock
		if next, err = read(ctx); err == nil && next.HighWaterMark != last.HighWaterMark {
			if hasWritten[next.Name] {
				return true, nil
			}
			hasWritten[next.Name], last = true, next
		}
	}
	return false, err
}

// proveOwner returns nil if the nodes that keep the sources have been told to follow this ledger. A store shows that by objecting to it.
func (r *recovery) proveOwner(ctx context.Context, refusing []int) (err error) {
	var stores []ledger.Superblock
	if r.storage == ledger.OnDisks {
		for _, i := range refusing {
			stores = append(stores, r.superblocks[i])
		}
	} else if stores, err = r.bucketsStores(ctx, r.superblocks[0]); len(stores) == 0 {
		return err
	}
	_, err = await(ctx, r.wait, func(ctx context.Context) (none struct{}, err error) {
		for _, store := range stores {
			if objects, err := ledger.HasObjected(ctx, r.kv, store); objects || err != nil {
				return none, err
			}
		}
		return none, errors.New("none of the stores has reached this ledger; check --store or --s3, and the stores' own --join")
	})
	return err
}

// bucketsStores returns the superblock of the store that a bucket names, if that is running and refuses this ledger too.
// All of the bucket's nodes may be lost, so it first checks what the bucket itself says: the seal of their secret, and their cell's name.
func (r *recovery) bucketsStores(ctx context.Context, bucket ledger.Superblock) ([]ledger.Superblock, error) {
	name := bucket.Service.Name(bucket.Cell)
	switch i := slices.IndexFunc(r.controlsCells, func(given string) bool { return given != name }); {
	case !node.SealFits(r.secret, bucket):
		return nil, errors.New("the bucket was last written by nodes with another secret; check --s3 and --secret-file")
	case name != "" && i >= 0:
		return nil, fmt.Errorf("the bucket is that of the cell %q, and the control nodes have --cell %s; check --s3", name, r.controlsCells[i])
	case bucket.Peer.Addr == "":
		return nil, nil
	}
	asking, cancel := context.WithTimeout(ctx, node.StoreTimeout)
	defer cancel()
	if store, _ := node.FetchSuperblock(asking, r.mesh, bucket.Peer.Addr); store.Cell == bucket.Cell && store.Role == ledger.Store {
		if _, err := store.Check(ctx, r.kv); ledger.Refused(err) {
			return []ledger.Superblock{store}, nil
		}
	}
	return nil, nil
}
