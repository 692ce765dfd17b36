package recovery

import (
	"cmp"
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
			name, obeys, err := r.obeysALedger(ctx, r.sources[i])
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
func (r *recovery) obeysALedger(ctx context.Context, s source) (name string, obeys bool, err error) {
	switch s := s.(type) {
	case storeSource:
		name, obeys = "the store at "+s.addr, node.ObeysALedger(ctx, s.mesh, s.addr)
	case s3Source:
		touch := s.TouchSuperblock
		if name = "the bucket"; r.dryRun {
			touch = context.Context.Err
		}
		obeys, err = markMoves(ctx, s.Superblock, touch)
	}
	return name, obeys, err
}

// markMoves watches a bucket's shared superblock for long enough to see a writer die, and another take over and renew it.
// After a ledger's end each node may still save the last mark that it had, so only a node's second new mark shows a running one.
//
// Silence shows nothing while S3 stalls the superblock's writes. So each half of the watch begins only once touch, which is
// such a write, has been answered, and lasts the longer the slower that was.
func markMoves(
	ctx context.Context, read func(context.Context) (ledger.Superblock, error), touch func(context.Context) error,
) (bool, error) {
	last, err := read(ctx)
	hasWritten := map[string]bool{}
	for half := 0; half < 2 && err == nil; half++ {
		began := time.Now()
		err = touch(ctx)
		for end := time.Now().Add(node.StoreTimeout + 2*time.Since(began)); err == nil && time.Now().Before(end); {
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
	}
	return false, err
}

// proveOwner returns nil if the sources are meant for this ledger. The secret shows that they are of this service. If anything then
// suggests that they are another of its cells, or of a copy, one of their stores must have reached this ledger, and objected to it.
func (r *recovery) proveOwner(ctx context.Context, refusing []int) error {
	owner := r.superblocks[refusing[0]]
	if !node.SealFits(r.secret, owner) { // A store has shown its secret in the handshake.
		return errors.New("the bucket was last written by nodes with another secret; check --s3 and --secret-file")
	}
	stores := r.refusingStores(ctx, refusing)
	doubt, err := r.doubtOwner(ctx, owner, len(stores) > 0)
	if doubt == nil || len(stores) == 0 {
		return cmp.Or(err, doubt)
	}
	_, err = await(ctx, r.wait, func(ctx context.Context) (none struct{}, err error) {
		for _, store := range stores {
			if objects, err := ledger.HasObjected(ctx, r.kv, store); objects || err != nil {
				return none, err
			}
		}
		return none, doubt
	})
	if err != nil {
		return fmt.Errorf("%w, and none of the cell's stores has reached this ledger; check --store or --s3, and the stores' own --join", doubt)
	}
	return nil
}

// doubtOwner returns why the cell that has a superblock may not be this ledger's, or nil. running says that a store of that cell is.
func (r *recovery) doubtOwner(ctx context.Context, owner ledger.Superblock, running bool) (doubt, _ error) {
	service := owner.Service.Recall(owner.Cell, ledger.Directory{})
	name := service.Own().Name
	switch i := slices.IndexFunc(r.controlsCells, func(given string) bool { return given != name }); {
	case owner.Cell == r.remains.Identity.Cell:
		return nil, nil
	case name != "" && i >= 0:
		return fmt.Errorf("the packs are those of the cell %q, but the control nodes have --cell %s", name, r.controlsCells[i]), nil
	case !running:
		return nil, nil
	case len(service.Cells) > 1 && len(r.controlsCells) == 0:
		return fmt.Errorf("the packs are those of the cell %q, which is one of several", name), nil
	}
	heard, err := ledger.StoresHeardOf(ctx, r.kv)
	for _, store := range heard {
		joined := func(s ledger.Superblock) bool { return s.Name == store && s.Cell != owner.Cell } // It has an empty disk.
		if !slices.ContainsFunc(r.superblocks, joined) {
			return fmt.Errorf("the control nodes have a store %s that may be none of these", store), nil
		}
	}
	return nil, err
}

// refusingStores returns the superblocks of the running stores that refuse this ledger. A bucket names one of its stores.
func (r *recovery) refusingStores(ctx context.Context, refusing []int) (stores []ledger.Superblock) {
	if r.storage == ledger.OnDisks {
		for _, i := range refusing {
			stores = append(stores, r.superblocks[i])
		}
		return stores
	}
	bucket := r.superblocks[0]
	if bucket.Peer.Addr == "" {
		return nil
	}
	asking, cancel := context.WithTimeout(ctx, node.StoreTimeout)
	defer cancel()
	if store, _ := node.FetchSuperblock(asking, r.mesh, bucket.Peer.Addr); store.Cell == bucket.Cell && store.Role == ledger.Store {
		return []ledger.Superblock{store}
	}
	return nil
}
