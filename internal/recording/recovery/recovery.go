// Package recovery is `kiteline recover`: it rebuilds the ledger from the packs, after
// every control disk was lost or rolled back.
//
// It concludes nothing from a record's absence. A recording is what its furthest committed head in any pack says, or the head that
// its mixer last proposed to commit. A recording counts as deleted only if a tombstone or an erased part says so.
// Recovery adds packs and never changes or removes one, and only its last step makes the ledger usable,
// so it can be interrupted and run again.
// A later recovery may append to a recording that was served after an earlier one, but never changes what was served.
//
// A ledger that lacks only its last moment needs no command: a [Finisher] brings it up to the packs at every cold start.
package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/mesh"
)

const (
	// progressInterval is the time between two lines of progress.
	progressInterval = 2 * time.Second
	// maxListed bounds each list of rooms or packs in the report.
	maxListed = 20
)

// A recovery is one run of the command.
type recovery struct {
	kv      ledger.KV
	remains ledger.Remains
	halt    *ledger.Halt // takes every write to the ledger
	// sources are the stores that answer, or the bucket, and superblocks are theirs.
	sources     []source
	superblocks []ledger.Superblock
	// absent names the cell's other stores.
	absent []string
	// storage is where the packs are, and bucketHost where a bucket is read.
	storage, bucketHost string
	// controlsHosts have been shown to lead to that bucket too.
	controlsHosts []string
	// controlsCells has the --cell of each control node that was given one.
	controlsCells []string
	// cellID is the cell whose packs the operator has said that these are, or "".
	cellID string
	secret mesh.Secret
	mesh   *http.Client
	// firstSalt is what the secret gives, for superblocks that are too old to have any.
	firstSalt ledger.Salts

	// quiesce is how long packs may still be saved after the halt.
	quiesce time.Duration
	// wait is how long the ledger may fail to answer.
	wait          time.Duration
	force, dryRun bool
	out           io.Writer

	// failedWrite says, by a source's index, whether its latest write has failed.
	failedWrite map[int]bool
	// sparesZone says that the stores outside one zone are all that the recovery needs.
	sparesZone bool
	// surveyedAgain says that the packs have been read once more, behind the fence.
	surveyedAgain bool
	// unsentEnds are the rooms whose end the webhook is to be told of, each with its saved [catalog.Unsent] if it has one.
	unsentEnds map[room.ID]feed.Ref
	// namings came with the keys that other cells have handed over.
	namings []ledger.Naming
	// uptime covers the new catalog.
	uptime ledger.Uptime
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
	var refusing []int
	if err == nil {
		refusing, err = r.refusingSources(ctx)
	}
	if err != nil {
		return err
	}
	haltedBefore := r.remains.Halted
	if r.halt = ledger.NewHalt(r.kv); !r.dryRun {
		identity, err = r.beginHalt(ctx, identity)
	}
	quiet := time.Now().Add(r.quiesce)
	if err == nil {
		err = r.checkOwner(ctx, refusing)
	}
	if err == nil && !r.dryRun && !clock.Sleep(ctx, time.Until(quiet)) {
		err = ctx.Err()
	}
	var inv *inventory
	var root feed.Ref
	if err == nil {
		inv, root, err = r.survey(ctx, identity.RecoveryGeneration)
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
		err = r.write(ctx, func(ctx context.Context) error {
			return ledger.AddToWebhookOutbox(ctx, r.halt, identity.RecoveryGeneration, r.unsentEnds)
		})
	}
	if err == nil {
		to := ledger.Rebuilt{
			Identity: identity, Catalog: root, Storage: r.storage, At: clock.At(time.Now()), Salts: r.salts(), Directory: r.directory(identity.Cell),
		}
		to.BucketHosts, to.Uptime = r.bucketHosts(), r.uptime
		err = r.write(ctx, func(ctx context.Context) error { return r.halt.Rebuild(ctx, r.remains, to) })
	}
	if err != nil {
		return fmt.Errorf("%w; it is safe to run the command again", err)
	}
	r.rebuilt = identity
	fmt.Fprintf(r.out, "The ledger of cell %s is rebuilt, as recovery generation %d. "+
		"All its rooms have ended. The nodes rejoin by themselves.\n", identity.Cell, identity.RecoveryGeneration)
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

// survey reads the packs and reports. Unless this is a dry run it saves the new recovery generation's catalog, and returns its root.
func (r *recovery) survey(ctx context.Context, generation uint64) (inv *inventory, root feed.Ref, err error) {
	if inv, err = r.takeInventory(ctx); err != nil {
		return nil, root, err
	}
	recordings, err := inv.recordings(ctx, r.remains.Feeds)
	if err == nil {
		keepAccess(recordings, r.remains.Access)
		r.namings, err = inv.readNamings(ctx)
	}
	if err == nil && r.report(inv, recordings) {
		err = r.accept("some of what was saved cannot be read on the stores that were named")
	}
	if err == nil {
		err = r.acceptRivals(recordings)
	}
	if n := inv.uncopied.Load(); err == nil && n > 0 {
		err = r.accept(fmt.Sprintf("%d packs with the last parts of live rooms are on one store, or in one zone, "+
			"and no other takes a copy, so make space on those. The parts would be lost with that one disk", n))
	}
	switch {
	case err != nil:
	case r.dryRun:
		fmt.Fprintln(r.out, "This was a dry run, and nothing was changed.")
	default:
		var complete bool
		if complete, err = r.fence(ctx, inv); err == nil && !complete && !r.surveyedAgain {
			fmt.Fprintln(r.out, "S3 has stored a pack since it was listed, so it is read again.")
			r.surveyedAgain = true
			return r.survey(ctx, generation)
		}
		if err == nil {
			r.unsentEnds, err = unsentEnds(ctx, inv, recordings)
		}
		if err == nil {
			root, err = r.writeCatalog(ctx, inv, recordings, generation)
		}
		if err != nil {
			err = fmt.Errorf("%w; it is safe to run the command again", err)
		}
	}
	return inv, root, err
}

// unsentEnds returns the rooms that were live when the ledger was lost, and those whose end control may still have
// been retrying, deleted or not.
func unsentEnds(ctx context.Context, inv *inventory, recordings []*recording) (map[room.ID]feed.Ref, error) {
	ids := map[room.ID]feed.Ref{}
	var lost clock.Time
	for _, e := range inv.unsentEnds {
		lost = max(lost, clock.Time(e.Part))
	}
	for _, r := range recordings {
		lost = max(lost, r.head.End())
	}
	for _, r := range recordings {
		if !r.head.Ended || lost.Sub(r.head.End()) < ledger.TellFor {
			ids[r.room] = feed.Ref{}
		}
	}
	for _, e := range inv.unsentEnds {
		if lost.Sub(clock.Time(e.Part)) >= ledger.TellFor {
			continue
		}
		if id, err := inv.read(ctx, e.Ref); err == nil {
			ids[room.ID(id)] = feed.Ref{}
		} else if !errors.Is(err, errUnreadable) {
			return nil, fmt.Errorf("read the id of a deleted room: %w", err)
		}
	}
	return ids, nil
}

// latestSuperblock returns the superblock of the source that saw the ledger last.
// It knows how many stores there were, also if the ledger does not.
func (r *recovery) latestSuperblock() (latest ledger.Superblock) {
	for _, superblock := range r.superblocks {
		if cmp.Or(cmp.Compare(superblock.RecoveryGeneration, latest.RecoveryGeneration), cmp.Compare(superblock.Rev(), latest.Rev())) > 0 {
			latest = superblock
		}
	}
	return latest
}

// salts returns those of every ledger that may have opened one of the rooms.
func (r *recovery) salts() (salts []ledger.Salts) {
	if r.remains.HasRooms() {
		salts = append(salts, r.remains.Salts)
	}
	for _, superblock := range r.superblocks {
		if superblock.Cell != "" {
			salts = append(salts, cmp.Or(superblock.Salts, r.firstSalt))
		}
	}
	if len(salts) == 0 {
		return []ledger.Salts{r.firstSalt}
	}
	return salts
}

// directory returns what the latest superblock and the ledger remember of the cell's service.
func (r *recovery) directory(cell string) ledger.Directory {
	var latest ledger.Superblock
	for _, superblock := range r.superblocks {
		if superblock.Cell == cell && superblock.Service != "" &&
			cmp.Or(cmp.Compare(superblock.RecoveryGeneration, latest.RecoveryGeneration), cmp.Compare(superblock.Rev(), latest.Rev())) > 0 {
			latest = superblock
		}
	}
	d := latest.Service.Recall(cell, r.remains.Directory)
	if d.Recalled {
		d.Namings = r.namings
	}
	return d
}

// write repeats an idempotent write to the ledger, so that an election does not waste a long scan.
func (r *recovery) write(ctx context.Context, do func(context.Context) error) error {
	_, err := await(ctx, r.wait, func(ctx context.Context) (struct{}, error) { return struct{}{}, do(ctx) })
	return err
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

func (r *recovery) takeInventory(ctx context.Context) (*inventory, error) {
	inv := newInventory(r.sources)
	inv.placement = r.placement()
	inv.copying, inv.generation = !r.dryRun, max(r.latestSuperblock().RecoveryGeneration, r.remains.Identity.RecoveryGeneration)
	packRanges, err := inv.packRanges(ctx)
	progress, began := rate.Sometimes{Interval: progressInterval}, time.Now()
	for i := 0; err == nil && i < len(packRanges); i++ {
		progress.Do(func() {
			fmt.Fprintf(r.out, "Reading the packs' tables: %d%%, %d packs, %d rooms\n", 100*i/len(packRanges), inv.packs, len(inv.rooms))
		})
		err = inv.scan(ctx, packRanges[i])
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
	var headless, holed, unplayable, cut, damaged []string
	recordings = slices.DeleteFunc(slices.Clone(recordings), func(rec *recording) bool { return rec.head.Rehearsal && rec.head.Next == 0 })
	for _, rec := range recordings {
		segments += rec.head.Next.Segment()
		if rec.headless {
			headless = append(headless, string(rec.room))
		}
		if rec.lostParts > 0 {
			holed = append(holed, fmt.Sprintf("%s (%d of %d parts)", rec.room, rec.lostParts, rec.head.Next))
		}
		if rec.unplayable {
			unplayable = append(unplayable, string(rec.room))
		}
		if rec.cutParts > 0 {
			cut = append(cut, fmt.Sprintf("%s (%d parts)", rec.room, rec.cutParts))
		}
	}
	for _, id := range inv.damaged {
		damaged = append(damaged, id.String())
	}
	fmt.Fprintf(r.out, "Found %d recordings with %d segments, and %d that were deleted and stay so.\n",
		len(recordings)-len(headless), segments, len(inv.deleted))
	list := func(what string, items []string) {
		if len(items) > 0 {
			fmt.Fprintf(r.out, "%s (%d):\n  %s\n", what, len(items), strings.Join(items[:min(len(items), maxListed)], "\n  "))
		}
	}
	list("Rooms of an older build with no saved head. Their bytes are kept, but their recordings are empty", headless)
	list("Recordings with parts that no store holds. Those parts are served again if a store comes back with them", holed)
	list("Recordings whose initialization section no store holds. They do not play until a recovery finds it, "+
		"as in any show with the same profile and ladder", unplayable)
	list("Recordings whose last parts no store holds. They end earlier, until a recovery finds those", cut)
	list("Packs that are damaged on every store. They may have held the end of a recording, or a deletion", damaged)
	root := r.remains.Catalog.Root
	uncataloged := root != feed.Ref{} && !inv.holds(root.Pack)
	if uncataloged {
		fmt.Fprintln(r.out, "The ledger has a catalog of recordings that is not among these packs. Check --store or --s3.")
	}
	return len(holed)+len(unplayable)+len(cut)+len(damaged) > 0 || uncataloged
}
