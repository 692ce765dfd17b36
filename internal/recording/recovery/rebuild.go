package recovery

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/bucket"
	"kiteline.dev/kiteline/internal/recording/catalog"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// These steps write what a recovery has found to the stores and the ledger.

// writeCatalog saves a new catalog, and all else that the recovery has put together, in packs of a new writer. It returns the root.
func (r *recovery) writeCatalog(ctx context.Context, inv *inventory, recordings []*recording, generation uint64) (feed.Ref, error) {
	w := inv.writer(rand.Uint64(), 0)
	save := func(ctx context.Context, fill func(*pack.Builder) error) error {
		b := pack.NewBuilder(feed.PackID{Writer: w.ID, Seq: w.Settled})
		if err := fill(b); err != nil {
			return err
		}
		if err := r.save(ctx, b.Finish()); err != nil {
			return fmt.Errorf("save the catalog: %w", err)
		}
		w.Settled++
		return nil
	}
	if err := saveAirLogs(ctx, recordings, generation, save); err != nil {
		return feed.Ref{}, err
	}
	if err := saveSections(ctx, recordings, save); err != nil {
		return feed.Ref{}, err
	}
	if err := r.saveUnsent(ctx, inv, recordings, save); err != nil {
		return feed.Ref{}, err
	}
	records := inv.records(recordings, clock.At(time.Now()), generation)
	var err error
	if r.uptime, err = inv.readUptime(ctx, records); err != nil {
		fmt.Fprintf(r.out, "Warning: the saved uptime cannot be read, so no recording expires until a whole retention has passed: %v\n", err)
	}
	return catalog.New(inv.read).Build(ctx, records, save)
}

// smallPack is the size, in bytes, that closes a pack of [saveEach]. A store that is full still takes one.
const smallPack = 256 << 10

// saveEach saves what add puts into a pack for each recording that is due.
func saveEach(
	ctx context.Context, recordings []*recording, save catalog.Saver, due func(*recording) bool, add func(*recording, *pack.Builder),
) (err error) {
	rest := slices.DeleteFunc(slices.Clone(recordings), func(r *recording) bool { return !due(r) })
	for len(rest) > 0 && err == nil {
		err = save(ctx, func(b *pack.Builder) error {
			for ; len(rest) > 0 && b.Size() < smallPack; rest = rest[1:] {
				add(rest[0], b)
			}
			return nil
		})
	}
	return err
}

// readUptime returns as much time as is known to have passed in the cell, in an uptime that covers the records.
func (inv *inventory) readUptime(ctx context.Context, records []catalog.Record) (ledger.Uptime, error) {
	if inv.uptime.Kind != pack.Uptime {
		return ledger.Uptime{}, nil
	}
	var saved catalog.SavedUptime
	text, err := inv.read(ctx, inv.uptime.Ref)
	if err = cmp.Or(err, json.Unmarshal(text, &saved)); err != nil {
		return ledger.Uptime{}, err
	}
	return catalog.New(inv.read).ExtendUptime(ctx, saved, records)
}

// fence has S3 refuse the PUTs that were sent before the halt, and that it has not carried out yet.
// It reports whether the inventory has all those that it did carry out.
func (r *recovery) fence(ctx context.Context, inv *inventory) (complete bool, _ error) {
	s3, ok := r.sources[0].(s3Source)
	if !ok || r.readsReplica() { // No PUT is on its way to a replica.
		return true, nil
	}
	var stored []feed.PackID
	err := r.write(ctx, func(ctx context.Context) (err error) {
		if stored, err = s3.Fence(ctx); errors.Is(err, bucket.ErrNoConditions) {
			fmt.Fprintf(r.out, "Warning: %v, so a later recovery may append a pack that it stores late.\n", err)
			return nil
		}
		return err
	})
	unseen := func(id feed.PackID) bool { return !inv.holds(id) && !inv.unreadable[id] && !inv.void[id] }
	return !slices.ContainsFunc(stored, unseen), err
}

// save writes a pack to every source. The stores drop the copies that they do not need once they are running.
// One that has failed a write may hang, so it is asked again only if the others are too few. Its audit copies the rest.
func (r *recovery) save(ctx context.Context, p pack.Pack) error {
	var failures []error
	var holding []ledger.Node
	placed, failedBefore := r.placement(), r.failedWrite
	r.failedWrite = map[int]bool{}
	maps.Copy(r.failedWrite, failedBefore)
	for _, lastResort := range []bool{false, true} {
		for i, s := range r.sources {
			if failedBefore[i] != lastResort || lastResort && placed.quorum.MetBy(holding) {
				continue
			}
			err := s.Write(ctx, p)
			if r.failedWrite[i], failures = err != nil, append(failures, err); err == nil {
				holding = append(holding, placed.stores[i])
			}
		}
	}
	if !placed.quorum.MetBy(holding) {
		return errors.Join(failures...)
	}
	return nil
}

// listStores tells the ledger which stores the cell has.
func (r *recovery) listStores(ctx context.Context) error {
	for i, superblock := range r.superblocks {
		if store, ok := r.sources[i].(storeSource); ok && superblock.Name != "" {
			err := r.write(ctx, func(ctx context.Context) error {
				unlisted := ledger.ListStore(ctx, r.halt, superblock.Name, store.addr)
				return errors.Join(unlisted, ledger.MoveStore(ctx, r.halt, superblock.Name, store.addr))
			})
			if err != nil {
				return err
			}
		}
	}
	if err := r.unlistStores(ctx); err != nil {
		return err
	}
	// A cell that listed only one would announce what is on one disk.
	if peer := r.superblocks[0].Peer; r.storage == ledger.OnDisks && len(r.superblocks) == 1 && peer.Name != "" {
		fmt.Fprintf(r.out, "The cell waits for a second store before it saves anything. Start %s, or, "+
			"if it is gone for good, start another and remove it with `kiteline node remove`.\n", peer.Name)
		return r.write(ctx, func(ctx context.Context) error { return ledger.ListStore(ctx, r.halt, peer.Name, peer.Addr) })
	}
	return nil
}

// unlistStores removes the stores of a restored ledger that the cell has replaced since, for which every cold start would wait.
// It tells them from those that are away by the latest roster, or because as many have answered as the cell last had.
func (r *recovery) unlistStores(ctx context.Context) error {
	latest := r.latestSuperblock()
	silent := slices.DeleteFunc(slices.Clone(r.remains.Stores), func(store ledger.Node) bool {
		return r.storage != ledger.OnDisks ||
			slices.ContainsFunc(r.superblocks, func(s ledger.Superblock) bool { return s.Name == store.Name || s.Name == "" })
	})
	// The rebuilt ledger could not even start without these, so nobody could remove them. It counts on nothing that they hold.
	givenUp := (r.force || r.sparesZone) && len(silent) >= ledger.WitnessQuorum && len(r.sources) >= bucket.Quorum
	for _, store := range silent {
		switch {
		case latest.Roster.Excludes(store.Name) || latest.Stores > 0 && len(r.sources) >= latest.Stores:
			fmt.Fprintf(r.out, "The store %s is no longer listed, since the cell had replaced it.\n", store.Name)
		case givenUp:
			fmt.Fprintf(r.out, "The store %s is no longer listed, since the cell would wait for it. It joins again if it is started.\n", store.Name)
		default:
			fmt.Fprintf(r.out, "The ledger lists %s, which has not answered. If it is gone for good, "+
				"remove it with `kiteline node remove`, or a restart of the cell may wait for it.\n", store.Name)
			continue
		}
		if err := r.write(ctx, func(ctx context.Context) error { return ledger.UnlistStore(ctx, r.halt, store.Name) }); err != nil {
			return err
		}
	}
	return nil
}

// closeWriters tells the ledger which packs exist, so that the stores keep and repair them.
func (r *recovery) closeWriters(ctx context.Context, inv *inventory) error {
	for _, w := range r.remains.Writers {
		inv.writer(w.ID, w.Reach())
	}
	for writer, reach := range inv.lostReach {
		inv.writer(writer, reach)
	}
	for _, w := range inv.writers {
		if s3, ok := r.sources[0].(s3Source); ok {
			if err := r.noteAbsent(ctx, inv, s3, w); err != nil {
				return err
			}
			w.Missing = nil // In S3 they may be absent by the million, and only stores with disks look for them.
		} else if n := len(w.Missing); n > ledger.MaxSpans {
			// A pack that is listed in vain is kept and copied all the same.
			w.Missing = []ledger.Span{{From: w.Missing[0].From, To: w.Missing[n-1].To, Merged: true}}
		}
		if err := r.write(ctx, func(ctx context.Context) error { return ledger.CloseWriter(ctx, r.halt, *w) }); err != nil {
			return err
		}
	}
	return nil
}

// noteAbsent records in the bucket which of a writer's packs it does not hold, so that no audit wants them.
// Every pack range gets a record, so that an edge need not look for one.
func (r *recovery) noteAbsent(ctx context.Context, inv *inventory, s3 s3Source, w *ledger.Writer) error {
	packRanges := map[pack.Range][]ledger.Span{}
	for first := uint64(0); first < w.Settled; first += pack.RangeSize {
		packRanges[pack.Range{Writer: w.ID, First: first}] = nil
	}
	for _, s := range w.Missing {
		for s.From < s.To {
			packRange := pack.RangeOf(feed.PackID{Writer: w.ID, Seq: s.From})
			end := min(s.To, packRange.First+pack.RangeSize)
			packRanges[packRange], s.From = append(packRanges[packRange], ledger.Span{From: s.From, To: end}), end
		}
	}
	err := inParallel(ctx, slices.Collect(maps.Keys(packRanges)), func(ctx context.Context, packRange pack.Range) error {
		return r.write(ctx, func(ctx context.Context) error { return s3.NoteGivenUp(ctx, packRange, packRanges[packRange]) })
	})
	if err != nil {
		return err
	}
	return inv.withdrawAbsent(ctx, s3, w)
}

// withdrawAbsent takes those of a writer's packs that some recording needs out of all older records of absence.
// A pack that has only deleted rooms stays in them, since a store's DELETE may be on its way.
func (inv *inventory) withdrawAbsent(ctx context.Context, s3 s3Source, w *ledger.Writer) error {
	ids, err := s3.Unexpected(ctx, *w)
	if err != nil {
		return err
	}
	needed := map[pack.Range][]uint64{}
	for _, id := range slices.DeleteFunc(ids, func(id feed.PackID) bool { return !inv.holds(id) }) {
		entries, err := inv.table(ctx, id)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(entries, func(e pack.Entry) bool { return e.Room != "" && !inv.deleted[catalog.KeyOf(e.Room)] }) {
			needed[pack.RangeOf(id)] = append(needed[pack.RangeOf(id)], id.Seq)
		}
	}
	for packRange, seqs := range needed {
		if err := s3.WithdrawAbsent(ctx, packRange, seqs); err != nil {
			return err
		}
	}
	return nil
}
