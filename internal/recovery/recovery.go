// Package recovery is `kiteline recover`: it rebuilds the ledger from the packs, after
// every control disk was lost or rolled back.
//
// It believes only positive records. A recording is what its furthest committed head
// says, or the head that its mixer last proposed to commit. A recording is deleted only
// if a tombstone says so. Recovery adds packs and never changes or removes one, and its
// last step alone makes the ledger usable, so it can be interrupted and run again. A later
// recovery may append to what an earlier one has served, and never changes it.
//
// A ledger that lacks only its last moment needs no command: a [Finisher] brings it up to the packs at every cold start.
package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/feed"
	"kiteline.dev/kiteline/internal/format"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/store/bucket"
	"kiteline.dev/kiteline/internal/store/catalog"
	"kiteline.dev/kiteline/internal/store/pack"
)

const (
	// progressInterval is the time between two lines of progress.
	progressInterval = 2 * time.Second
	// maxListed bounds each list of rooms or packs in the report.
	maxListed = 20
	// maxSpans bounds a writer's list of missing packs, which is one value in the ledger.
	maxSpans = 1000
)

var errHealthy = errors.New("the ledger matches the stores, so there is nothing to recover, and nothing was changed")

var errOutvoted = errors.New("most of the stores obey this ledger, so nothing was changed. Keep the disks of those that refuse it. " +
	"If those are the wrong ones, restart their stores on their own. If instead the ledger and most of the stores were all restored from copies, pass --force. " + lateBackup)

// lateBackup is the way out if a cell on empty folders has opened rooms before its backup was there.
const lateBackup = "If this cell started empty and the backup came late, see \"A backup that came late\" in docs/operating.md"

// A recovery is one run of the command.
type recovery struct {
	kv      ledger.KV
	remains ledger.Remains
	halt    *ledger.Halt // takes every write to the ledger
	// sources are the stores that answer, or the bucket, and stamps are theirs.
	sources []source
	stamps  []ledger.Stamp
	// absent names the cell's other stores.
	absent []string
	// storage is where the packs are, and bucketHost where a bucket is read.
	storage, bucketHost string
	// controlsHosts have been shown to lead to that bucket too.
	controlsHosts []string
	// firstSalt is what the secret gives, for stamps that are too old to have any.
	firstSalt ledger.Salts

	// quiesce is how long packs may still be saved after the halt.
	quiesce time.Duration
	// wait is how long the ledger may fail to answer.
	wait          time.Duration
	force, dryRun bool
	out           io.Writer

	// untold are the rooms whose end the webhook is to be told of.
	untold []room.ID
	// namings came with the keys that other cells have handed over.
	namings []ledger.Naming
	// rebuilt is the ledger's new identity, once run has succeeded.
	rebuilt ledger.Identity
}

func (r *recovery) run(ctx context.Context) error {
	identity, err := r.nextIdentity(ctx)
	if err == nil {
		err = r.countStores(ctx)
	}
	if err == nil {
		err = r.checkSecondStore()
	}
	if err != nil {
		return err
	}
	haltedBefore := r.remains.Halted
	if r.halt = ledger.NewHalt(r.kv); !r.dryRun {
		if identity, err = r.beginHalt(ctx, identity); err == nil && !clock.Sleep(ctx, r.quiesce) {
			err = ctx.Err()
		}
	}
	var inv *inventory
	var root feed.Ref
	if err == nil {
		inv, root, err = r.survey(ctx, identity.Lineage)
	}
	if err != nil && !r.dryRun && !haltedBefore {
		err = errors.Join(err, r.write(context.WithoutCancel(ctx), r.halt.Resume))
	}
	if err != nil || r.dryRun {
		return err
	}

	if err = r.listStores(ctx); err == nil {
		err = r.closeWriters(ctx, inv)
	}
	if err == nil {
		err = r.write(ctx, func(ctx context.Context) error { return ledger.ListUntold(ctx, r.halt, identity.Lineage, r.untold) })
	}
	if err == nil {
		to := ledger.Rebuilt{Identity: identity, Catalog: root, Storage: r.storage, At: clock.At(time.Now()), Salts: r.salts(), Directory: r.directory(identity.Cell)}
		to.BucketHosts = r.bucketHosts()
		err = r.write(ctx, func(ctx context.Context) error { return r.halt.Rebuild(ctx, r.remains, to) })
	}
	if err != nil {
		return fmt.Errorf("%w; it is safe to run the command again", err)
	}
	r.rebuilt = identity
	fmt.Fprintf(r.out, "The ledger of cell %s is rebuilt, as lineage %d. All its rooms have ended. The nodes rejoin by themselves.\n", identity.Cell, identity.Lineage)
	return nil
}

// beginHalt stops the ledger. One that has rooms may have been serving, or been replaced, so it is read and judged again.
func (r *recovery) beginHalt(ctx context.Context, next ledger.Identity) (ledger.Identity, error) {
	err := r.write(ctx, func(ctx context.Context) error { return r.halt.Begin(ctx, r.remains) })
	if err != nil || !r.remains.HasRooms() {
		return next, err
	}
	disputed := r.remains.Disputed
	r.remains, err = await(ctx, r.wait, func(ctx context.Context) (ledger.Remains, error) { return ledger.ReadRemains(ctx, r.kv) })
	if r.remains.Disputed = disputed; err != nil { // The halt is no reason to go on.
		return next, err
	}
	return r.nextIdentity(ctx)
}

// survey reads the packs and reports. Unless this is a dry run it saves the new lineage's catalog, and returns its root.
func (r *recovery) survey(ctx context.Context, lineage uint64) (inv *inventory, root feed.Ref, err error) {
	if inv, err = r.takeInventory(ctx); err != nil {
		return nil, root, err
	}
	recordings, err := inv.recordings(ctx, r.remains.Feeds)
	if err == nil {
		r.namings, err = inv.readNamings(ctx)
	}
	if err == nil && r.report(inv, recordings) {
		err = r.accept("some of what was saved cannot be read on the stores that were named")
	}
	if n := inv.uncopied.Load(); err == nil && n > 0 {
		err = r.accept(fmt.Sprintf("%d packs with the last parts of live rooms are on one store, and no other takes a copy, so make space on those. The parts would be lost with that one disk", n))
	}
	switch {
	case err != nil:
	case r.dryRun:
		fmt.Fprintln(r.out, "This was a dry run, and nothing was changed.")
	default:
		if r.untold, err = untold(ctx, inv, recordings); err == nil {
			root, err = r.writeCatalog(ctx, inv, inv.records(recordings, clock.At(time.Now()), lineage))
		}
		if err != nil {
			err = fmt.Errorf("%w; it is safe to run the command again", err)
		}
	}
	return inv, root, err
}

// untold returns the rooms that were live when the ledger was lost, and those whose end control may still have been retrying, deleted or not.
func untold(ctx context.Context, inv *inventory, recordings []*recording) (ids []room.ID, _ error) {
	var lost clock.Time
	for _, e := range inv.untold {
		lost = max(lost, clock.Time(e.Part))
	}
	for _, r := range recordings {
		lost = max(lost, r.head.End())
	}
	for _, r := range recordings {
		if !r.head.Ended || lost.Sub(r.head.End()) < ledger.TellFor {
			ids = append(ids, r.room)
		}
	}
	for _, e := range inv.untold {
		if lost.Sub(clock.Time(e.Part)) >= ledger.TellFor {
			continue
		}
		if id, err := inv.read(ctx, e.Ref); err == nil {
			ids = append(ids, room.ID(id))
		} else if !errors.Is(err, errUnreadable) {
			return nil, fmt.Errorf("read the id of a deleted room: %w", err)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(ids))), nil
}

// countStores returns nil if enough of the cell's stores are there with their packs.
//
// A pack is on two stores at least, so one may be absent or empty. Two may be empty if none is absent: that is
// how a backup is restored, and a store is backed up only when it has all of its share.
func (r *recovery) countStores(ctx context.Context) error {
	if r.storage != ledger.OnDisks {
		return nil
	}
	empty := 0
	for _, s := range r.sources {
		shelves, err := s.Shelves(ctx)
		if err != nil {
			return err
		}
		if len(shelves) == 0 {
			empty++
		}
	}
	latest := r.latestStamp()
	absent, filled := slices.Clone(r.absent), len(r.sources)-empty
	if unnamed := latest.Stores - len(r.sources) - len(absent); unnamed > 0 {
		absent = append(absent, slices.Repeat([]string{"one that --store does not name"}, unnamed)...)
	}
	// A spare store, which the cell never had, takes nothing away.
	empty = min(empty, max(latest.Stores, bucket.Copies)-min(filled, max(latest.Stores, bucket.Copies)))
	const risk = "A pack may be on those alone, so recordings could come back short or not at all, and deleted ones could return"
	switch lacking := len(absent) + empty; {
	case lacking < bucket.Quorum || filled == 0 && len(absent) == 0:
	case len(absent) > 0:
		return r.accept(fmt.Sprintf("%d stores are absent (%s), and %d are empty. %s", len(absent), strings.Join(absent, ", "), empty, risk))
	case lacking >= bucket.Copies:
		return r.accept(fmt.Sprintf("%d of the cell's %d stores are empty, so restore more of their backups. %s", empty, latest.Stores, risk))
	default:
		fmt.Fprintf(r.out, "Warning: %d stores are empty. What was saved or deleted on those alone is not known.\n", empty)
	}
	return nil
}

// checkSecondStore returns nil unless only one of several stores answers. The new catalog and the last parts would then have one copy.
func (r *recovery) checkSecondStore() error {
	if r.storage != ledger.OnDisks || len(r.sources) > 1 {
		return nil
	}
	const risk = "only one of the cell's stores answers, so the new catalog would be on one disk. If no other can be started, name one on an empty folder in its place"
	stamp := r.stamps[0]
	switch {
	case cmp.Or(stamp.Stores, 1+len(r.absent)) == 1:
		return nil
	case stamp.Peer.Name == "" && len(r.remains.Stores) < bucket.Quorum && !r.dryRun: // No second store could be listed, so one copy would do from now on.
		return fmt.Errorf("%s. Nothing was changed, and --force does not help, since the stamp of an older build names no other store", risk)
	}
	return r.accept(risk)
}

// latestStamp returns the stamp of the source that saw the ledger last. It knows how many stores there were, also if the ledger does not.
func (r *recovery) latestStamp() (latest ledger.Stamp) {
	for _, stamp := range r.stamps {
		if cmp.Or(cmp.Compare(stamp.Lineage, latest.Lineage), cmp.Compare(stamp.Mark.Rev, latest.Mark.Rev)) > 0 {
			latest = stamp
		}
	}
	return latest
}

// salts returns those of every ledger that may have opened one of the rooms.
func (r *recovery) salts() (salts []ledger.Salts) {
	if r.remains.HasRooms() {
		salts = append(salts, r.remains.Salts)
	}
	for _, stamp := range r.stamps {
		if stamp.Cell != "" {
			salts = append(salts, cmp.Or(stamp.Salts, r.firstSalt))
		}
	}
	if len(salts) == 0 {
		return []ledger.Salts{r.firstSalt}
	}
	return salts
}

// directory returns what the latest stamp and the ledger remember of the cell's service.
func (r *recovery) directory(cell string) ledger.Directory {
	var latest ledger.Stamp
	for _, stamp := range r.stamps {
		if stamp.Cell == cell && stamp.Service != "" && cmp.Or(cmp.Compare(stamp.Lineage, latest.Lineage), cmp.Compare(stamp.Mark.Rev, latest.Mark.Rev)) > 0 {
			latest = stamp
		}
	}
	d := latest.Service.Recall(cell, r.remains.Directory)
	if own := d.Own(); d.Recalled {
		own.Namings = r.namings
		return d.With(own)
	}
	return d
}

// write repeats an idempotent write to the ledger, so that an election does not waste a long scan.
func (r *recovery) write(ctx context.Context, do func(context.Context) error) error {
	_, err := await(ctx, r.wait, func(ctx context.Context) (struct{}, error) { return struct{}{}, do(ctx) })
	return err
}

// accept returns nil if the operator has agreed to a risk.
func (r *recovery) accept(risk string) error {
	if !r.force && !r.dryRun {
		return fmt.Errorf("%s. Nothing was changed. Start and name every store that still exists, or pass --force to go on without them", risk)
	}
	fmt.Fprintf(r.out, "Warning: %s.\n", risk)
	return nil
}

// readsElsewhere reports whether the ledger knows the cell's bucket by another name or host than the one that is read.
func (r *recovery) readsElsewhere() bool {
	return len(r.remains.BucketHosts) > 0 && r.remains.Storage != r.storage || r.remains.BucketHosts.Excludes(r.bucketHost)
}

// readsReplica reports whether the bucket that is read has the stamp of the ledger's cell, but may not be the ledger's own.
func (r *recovery) readsReplica() bool {
	return r.bucketHost != "" && r.remains.HasRooms() && r.stamps[0].Cell == r.remains.Identity.Cell && r.readsElsewhere()
}

// bucketHosts returns the hosts that are known to lead to the bucket that is read.
func (r *recovery) bucketHosts() ledger.BucketHosts {
	if r.bucketHost == "" {
		return nil
	}
	hosts := append([]string{r.bucketHost}, r.controlsHosts...)
	if !r.readsElsewhere() {
		hosts = append(hosts, r.remains.BucketHosts...)
	}
	return slices.Compact(slices.Sorted(slices.Values(hosts)))
}

// nextIdentity returns the identity for the rebuilt ledger, or why the ledger must be left alone.
func (r *recovery) nextIdentity(ctx context.Context) (ledger.Identity, error) {
	current := r.remains.Identity
	if err := format.Check("the ledger", current.Format); err != nil {
		return ledger.Identity{}, err
	}
	// A store that obeys the ledger may be a wiped one that has joined a new cell. Those that refuse it say whose the packs are.
	var refusing []string
	obeying := 0
	for _, stamp := range r.stamps {
		if err := format.Check("a store", stamp.Format); err != nil {
			return ledger.Identity{}, err
		}
		_, err := stamp.Check(ctx, r.kv)
		if _, mismatch := errors.AsType[*ledger.Mismatch](err); mismatch {
			refusing = append(refusing, stamp.Cell)
		} else if err != nil {
			return ledger.Identity{}, err
		} else if stamp.Cell != "" {
			obeying++
		}
	}
	// One store on a wrong disk is no reason to end the rooms of a cell that works.
	if len(refusing) > 0 && obeying > len(refusing) && r.remains.HasRooms() && (!r.force || !slices.Contains(refusing, current.Cell)) {
		return ledger.Identity{}, errOutvoted
	}
	refusing = slices.Compact(slices.Sorted(slices.Values(refusing)))
	next := ledger.Identity{Format: format.Version}
	switch {
	case r.readsReplica() && !r.force && !r.dryRun:
		return next, fmt.Errorf("the ledger has its packs on %s at %v, and --s3 may be a replica, so nothing was changed. If it is the very same bucket, say so with --same-bucket. "+
			"If the bucket is lost, pass --force to go on from the replica: all rooms end, and what it lacks is lost", r.remains.Storage, r.remains.BucketHosts)
	case len(refusing) > 1:
		return next, fmt.Errorf("the stores belong to different cells (%s); name only those of one. %s", strings.Join(refusing, ", "), lateBackup)
	case len(refusing) == 1:
		next.Cell = refusing[0]
	case (r.remains.Disputed || r.remains.Lacking || len(r.remains.Unrecovered) > 0 || r.readsReplica()) && r.remains.HasRooms():
		next.Cell = current.Cell
	case r.remains.HasRooms() && !r.catalogIsLost(ctx):
		return next, errHealthy
	case r.remains.HasRooms():
		if next.Cell = current.Cell; !r.force && !r.dryRun {
			return next, errors.New("the ledger's catalog of recordings is on none of the cell's stores. Nothing was changed. " +
				"If no disk that has it can be brought back, pass --force to rebuild it from the packs, which ends all rooms")
		}
	default:
		// Disks of format 1 have no stamp, and adopt a ledger that knows nothing of their packs.
		if shelves, err := newInventory(r.sources).shelves(ctx); len(shelves) == 0 {
			return next, cmp.Or(err, errHealthy)
		}
		next.Cell = cmp.Or(current.Cell, ledger.NewIdentity().Cell)
	}
	if next.Cell != current.Cell && r.remains.HasRooms() {
		return next, fmt.Errorf("the stores belong to cell %s, but the ledger is of cell %s and has rooms of its own; check --join. %s",
			next.Cell, current.Cell, lateBackup)
	}
	for _, seen := range append(slices.Clip(r.stamps), ledger.Stamp{Identity: current}) {
		if seen.Cell == next.Cell {
			next.Lineage = max(next.Lineage, seen.Lineage)
		}
	}
	// A backup knows nothing of later recoveries, whose lineages other nodes and cells may have seen. The time sets this one above those.
	next.Lineage = max(next.Lineage+1, uint64(max(time.Now().Unix(), 0)))
	return next, nil
}

// catalogIsLost reports whether each of the cell's stores says that it lacks the pack with the catalog's root.
func (r *recovery) catalogIsLost(ctx context.Context) bool {
	root := r.remains.Catalog.Root
	if root == (feed.Ref{}) || r.storage != ledger.OnDisks || len(r.absent) > 0 || len(r.sources) < max(1, r.latestStamp().Stores) {
		return false
	}
	return !slices.ContainsFunc(r.sources, func(s source) bool {
		_, err := s.Tail(ctx, root.Pack, 1)
		return !errors.Is(err, fs.ErrNotExist)
	})
}

func (r *recovery) takeInventory(ctx context.Context) (*inventory, error) {
	inv := newInventory(r.sources)
	inv.copying, inv.lineage = !r.dryRun, max(r.latestStamp().Lineage, r.remains.Identity.Lineage)
	shelves, err := inv.shelves(ctx)
	progress, began := rate.Sometimes{Interval: progressInterval}, time.Now()
	for i := 0; err == nil && i < len(shelves); i++ {
		progress.Do(func() {
			fmt.Fprintf(r.out, "Reading the packs' tables: %d%%, %d packs, %d rooms\n", 100*i/len(shelves), inv.packs, len(inv.rooms))
		})
		err = inv.scan(ctx, shelves[i])
	}
	if err != nil {
		return nil, fmt.Errorf("%w; nothing was changed. Run the command again, and stop a store first if it keeps failing", err)
	}
	fmt.Fprintf(r.out, "Read the tables of %d packs in %v.\n", inv.packs, time.Since(began).Round(time.Millisecond))
	return inv, nil
}

// report prints what was found, and returns whether anything is lost that should be there.
func (r *recovery) report(inv *inventory, recordings []*recording) (losses bool) {
	var segments uint64
	var headless, holed, damaged []string
	for _, rec := range recordings {
		segments += rec.head.Next.Segment()
		if rec.headless {
			headless = append(headless, string(rec.room))
		}
		if rec.lostParts > 0 {
			holed = append(holed, fmt.Sprintf("%s (%d of %d parts)", rec.room, rec.lostParts, rec.head.Next))
		}
	}
	for _, id := range inv.damaged {
		damaged = append(damaged, id.String())
	}
	fmt.Fprintf(r.out, "Found %d recordings with %d segments, and %d that were deleted and stay so.\n", len(recordings)-len(headless), segments, len(inv.deleted))
	list := func(what string, items []string) {
		if len(items) > 0 {
			fmt.Fprintf(r.out, "%s (%d):\n  %s\n", what, len(items), strings.Join(items[:min(len(items), maxListed)], "\n  "))
		}
	}
	list("Rooms of an older build with no saved head. Their bytes are kept, but their recordings are empty", headless)
	list("Recordings with parts that no store holds. Those parts are served again if a store comes back with them", holed)
	list("Packs that are damaged on every store. They may have held the end of a recording, or a deletion", damaged)
	root := r.remains.Catalog.Root
	uncataloged := root != feed.Ref{} && !inv.holds(root.Pack)
	if uncataloged {
		fmt.Fprintln(r.out, "The ledger has a catalog of recordings that is not among these packs. Check --store or --s3.")
	}
	return len(holed)+len(damaged) > 0 || uncataloged
}

// writeCatalog saves a new catalog in packs of a new writer, and returns its root.
func (r *recovery) writeCatalog(ctx context.Context, inv *inventory, records []catalog.Record) (root feed.Ref, err error) {
	w := inv.writer(rand.Uint64(), 0)
	return catalog.New(inv.read).Build(ctx, records, func(ctx context.Context, fill func(*pack.Builder) error) error {
		b := pack.NewBuilder(feed.PackID{Writer: w.ID, Seq: w.Settled})
		if err := fill(b); err != nil {
			return err
		}
		if err := r.save(ctx, b.Finish()); err != nil {
			return fmt.Errorf("save the catalog: %w", err)
		}
		w.Settled++
		return nil
	})
}

// save writes a pack to every source. The stores drop the copies that they do not need once they are running.
func (r *recovery) save(ctx context.Context, p pack.Pack) error {
	var failures []error
	for _, s := range r.sources {
		if err := s.Write(ctx, p); err != nil {
			failures = append(failures, err)
		}
	}
	if len(r.sources)-len(failures) < min(bucket.Quorum, len(r.sources)) {
		return errors.Join(failures...)
	}
	return nil
}

// listStores tells the ledger which stores the cell has.
func (r *recovery) listStores(ctx context.Context) error {
	for i, stamp := range r.stamps {
		if store, ok := r.sources[i].(storeSource); ok && stamp.Name != "" {
			if err := r.write(ctx, func(ctx context.Context) error { return ledger.ListStore(ctx, r.halt, stamp.Name, store.addr) }); err != nil {
				return err
			}
		}
	}
	if err := r.unlistStores(ctx); err != nil {
		return err
	}
	// A cell that listed only one would announce what is on one disk.
	if peer := r.stamps[0].Peer; r.storage == ledger.OnDisks && len(r.stamps) == 1 && peer.Name != "" {
		fmt.Fprintf(r.out, "The cell waits for a second store before it saves anything. Start %s, or, if it is gone for good, start another and remove it with `kiteline node remove`.\n", peer.Name)
		return r.write(ctx, func(ctx context.Context) error { return ledger.ListStore(ctx, r.halt, peer.Name, peer.Addr) })
	}
	return nil
}

// unlistStores removes the stores of a restored ledger that the cell has replaced since, for which every cold start would wait.
// It tells them from those that are away by the latest roster, or because as many have answered as the cell last had.
func (r *recovery) unlistStores(ctx context.Context) error {
	latest := r.latestStamp()
	for _, store := range r.remains.Stores {
		switch {
		case r.storage != ledger.OnDisks || slices.ContainsFunc(r.stamps, func(s ledger.Stamp) bool { return s.Name == store.Name || s.Name == "" }):
		case !latest.Roster.Excludes(store.Name) && (latest.Stores == 0 || len(r.sources) < latest.Stores):
			fmt.Fprintf(r.out, "The ledger lists %s, which has not answered. If it is gone for good, remove it with `kiteline node remove`, or a restart of the cell may wait for it.\n", store.Name)
		default:
			fmt.Fprintf(r.out, "The store %s is no longer listed, since the cell had replaced it.\n", store.Name)
			if err := r.write(ctx, func(ctx context.Context) error { return ledger.UnlistStore(ctx, r.halt, store.Name) }); err != nil {
				return err
			}
		}
	}
	return nil
}

// closeWriters tells the ledger which packs exist, so that the stores keep and repair them.
func (r *recovery) closeWriters(ctx context.Context, inv *inventory) error {
	for _, w := range r.remains.Writers {
		inv.writer(w.ID, w.Reach())
	}
	for _, w := range inv.writers {
		if s3, ok := r.sources[0].(s3Source); ok {
			if err := r.noteAbsent(ctx, s3, w); err != nil {
				return err
			}
			w.Missing = nil // In S3 they may be absent by the million, and only stores with disks look for them.
		} else if n := len(w.Missing); n > maxSpans {
			w.Missing = []ledger.Span{{From: w.Missing[0].From, To: w.Missing[n-1].To}} // A pack that is listed in vain is kept and copied all the same.
		}
		if err := r.write(ctx, func(ctx context.Context) error { return ledger.CloseWriter(ctx, r.halt, *w) }); err != nil {
			return err
		}
	}
	return nil
}

// noteAbsent records in the bucket which of a writer's packs it does not hold, so that no audit wants them.
func (r *recovery) noteAbsent(ctx context.Context, s3 s3Source, w *ledger.Writer) error {
	shelves := map[pack.Shelf][]ledger.Span{}
	for _, s := range w.Missing {
		for s.From < s.To {
			shelf := pack.ShelfOf(feed.PackID{Writer: w.ID, Seq: s.From})
			end := min(s.To, shelf.First+pack.ShelfSize)
			shelves[shelf], s.From = append(shelves[shelf], ledger.Span{From: s.From, To: end}), end
		}
	}
	return inParallel(ctx, slices.Collect(maps.Keys(shelves)), func(ctx context.Context, shelf pack.Shelf) error {
		return r.write(ctx, func(ctx context.Context) error { return s3.NoteAbsent(ctx, shelf, shelves[shelf]) })
	})
}
