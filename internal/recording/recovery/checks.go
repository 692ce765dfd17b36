package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"kiteline.dev/kiteline/internal/format"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/bucket"
)

// These checks decide whether a recovery may begin, and which recovery generation it makes.

var errHealthy = errors.New("the ledger matches the stores, so there is nothing to recover, and nothing was changed")

var errOutvoted = errors.New("most of the stores obey this ledger, so nothing was changed. Keep the disks of those that refuse it. " +
	"If those are the wrong ones, restart their stores on their own. " +
	"If instead the ledger and most of the stores were all restored from copies, pass --force. " + lateBackup)

// lateBackup is the way out if a cell on empty folders has opened rooms before its backup was there.
const lateBackup = "If this cell started empty and the backup came late, see \"A backup that came late\" in docs/operations/recovering.md"

// nextIdentity returns the identity for the rebuilt ledger, or why the ledger must be left alone.
func (r *recovery) nextIdentity(ctx context.Context) (ledger.Identity, error) {
	current := r.remains.Identity
	if err := format.Check("the ledger", current.Format); err != nil {
		return ledger.Identity{}, err
	}
	// A store that obeys the ledger may be a wiped one that has joined a new cell. Those that refuse it say whose the packs are.
	var refusing []string
	obeying := 0
	for _, superblock := range r.superblocks {
		if err := format.Check("a store", superblock.Format); err != nil {
			return ledger.Identity{}, err
		}
		_, err := superblock.Check(ctx, r.kv)
		if _, mismatch := errors.AsType[*ledger.Mismatch](err); mismatch {
			refusing = append(refusing, superblock.Cell)
		} else if err != nil {
			return ledger.Identity{}, err
		} else if superblock.Cell != "" {
			obeying++
		}
	}
	// One store on a wrong disk is no reason to end the rooms of a cell that works.
	outvoted := len(refusing) > 0 && obeying > len(refusing)
	if outvoted && r.remains.HasRooms() && (!r.force || !slices.Contains(refusing, current.Cell)) {
		return ledger.Identity{}, errOutvoted
	}
	refusing = slices.Compact(slices.Sorted(slices.Values(refusing)))
	var next ledger.Identity
	ledgerFlawed := r.remains.Disputed || r.remains.Lacking || len(r.remains.Unrecovered) > 0
	switch {
	case r.readsReplica() && !r.force && !r.dryRun:
		return next, fmt.Errorf("the ledger has its packs on %s at %v, and --s3 may be a replica, "+
			"so nothing was changed. If it is the very same bucket, say so with --same-bucket. "+
			"If the bucket is lost, pass --force to go on from the replica: all rooms end, and what it lacks is lost",
			r.remains.Storage, r.remains.BucketHosts)
	case len(refusing) > 1:
		return next, fmt.Errorf("the stores belong to different cells (%s); name only those of one. %s", strings.Join(refusing, ", "), lateBackup)
	case len(refusing) == 1:
		next.Cell = refusing[0]
	case (ledgerFlawed || r.readsReplica()) && r.remains.HasRooms():
		next.Cell = current.Cell
	case r.remains.HasRooms():
		if err := r.acceptLostPacks(ctx); err != nil {
			return next, err
		}
		next.Cell = current.Cell
	default:
		// Disks of format 1 have no superblock, and adopt a ledger that knows nothing of their packs.
		if packRanges, err := newInventory(r.sources).packRanges(ctx); len(packRanges) == 0 {
			return next, cmp.Or(err, errHealthy)
		}
		next.Cell = cmp.Or(current.Cell, ledger.NewIdentity().Cell)
	}
	if next.Cell != current.Cell && r.remains.HasRooms() {
		return next, fmt.Errorf("the stores belong to cell %s, but the ledger is of cell %s and has rooms of its own; check --join. %s",
			next.Cell, current.Cell, lateBackup)
	}
	for _, seen := range append(slices.Clip(r.superblocks), ledger.Superblock{Identity: current}) {
		if seen.Cell == next.Cell {
			next.RecoveryGeneration = max(next.RecoveryGeneration, seen.RecoveryGeneration)
			next.Format = max(next.Format, seen.Format)
		}
	}
	if next.Format < format.Rolling { // Any later format is raised by the control nodes, once no older node is left.
		next.Format = format.Version
	}
	// A backup knows nothing of later recoveries, whose generations other nodes and cells may have seen. The time sets this one above those.
	next.RecoveryGeneration = max(next.RecoveryGeneration+1, uint64(max(time.Now().Unix(), 0)))
	return next, nil
}

// countStores returns nil if enough of the cell's stores are there with their packs.
//
// A pack is on two stores at least, so one may be absent or empty. Two may be empty if none is absent: that is
// how a backup is restored, and a store is backed up only when it has all of its share.
// All the stores of one zone may be absent or empty, if the others have been audited under the cell's last zoning.
// A store that is out of date stands in for no absent one.
func (r *recovery) countStores(ctx context.Context) error {
	if r.storage != ledger.OnDisks {
		return nil
	}
	var withPacks []int
	for i, s := range r.sources {
		packRanges, err := s.Ranges(ctx)
		if err != nil {
			return err
		}
		if len(packRanges) > 0 {
			withPacks = append(withPacks, i)
		}
	}
	latest := r.latestSuperblock()
	absent, filled, empty := slices.Clone(r.absent), len(withPacks), len(r.sources)-len(withPacks)
	current, outdated := r.splitOutdated(withPacks)
	r.sparesZone = r.needsNoMoreStores(current)
	if unnamed := latest.Stores - len(r.sources) - len(absent); unnamed > 0 {
		absent = append(absent, slices.Repeat([]string{"one that --store does not name"}, unnamed)...)
	}
	// A spare store, which the cell never had, takes nothing away.
	empty = min(empty, max(latest.Stores, bucket.Copies)-min(filled, max(latest.Stores, bucket.Copies)))
	const risk = "A pack may be on those alone, so recordings could come back short or not at all, and deleted ones could return"
	switch lacking := len(absent) + empty; {
	case len(outdated) > 0 && len(absent) > 0 && !r.sparesZone:
		return r.accept(fmt.Sprintf("%d stores are absent (%s), %d are empty, and %d may be on an old copy of their disk (%s). %s",
			len(absent), strings.Join(absent, ", "), empty, len(outdated), strings.Join(outdated, ", "), risk))
	case lacking < bucket.Quorum || filled == 0 && len(absent) == 0:
	case r.sparesZone:
		fmt.Fprintf(r.out, "%d stores are absent or empty. They are all of one zone, which the other zones can do without.\n", lacking)
	case len(absent) > 0:
		return r.accept(fmt.Sprintf("%d stores are absent (%s), and %d are empty. %s", len(absent), strings.Join(absent, ", "), empty, risk))
	case lacking >= bucket.Copies:
		return r.accept(fmt.Sprintf("%d of the cell's %d stores are empty, so restore more of their backups. %s", empty, latest.Stores, risk))
	default:
		fmt.Fprintf(r.out, "Warning: %d stores are empty. What was saved or deleted on those alone is not known.\n", empty)
	}
	return nil
}

// outdatedAfter is by how much a store's superblock may trail the latest. Each store renews its own every second until the ledger is lost.
const outdatedAfter = 10 * time.Second

// splitOutdated takes the indexes of some sources. It returns those that saw the ledger to its end, and the names of the others.
// One of the others may only have been stopped early, and then lacks nothing that it confirmed. But an old copy of its disk looks the same.
func (r *recovery) splitOutdated(sources []int) (current []int, outdated []string) {
	latest := r.latestSuperblock()
	for _, i := range sources {
		if i >= len(r.superblocks) || latest.Renewed.Sub(r.superblocks[i].Renewed) <= outdatedAfter {
			current = append(current, i)
		} else {
			outdated = append(outdated, r.superblocks[i].Name)
		}
	}
	return current, outdated
}

// checkSecondStore returns nil unless only one of several stores answers. The new catalog and the last parts would then have one copy.
func (r *recovery) checkSecondStore() error {
	if r.storage != ledger.OnDisks || len(r.sources) > 1 {
		return nil
	}
	const risk = "only one of the cell's stores answers, so the new catalog would be on one disk. " +
		"If no other can be started, name one on an empty folder in its place"
	superblock := r.superblocks[0]
	switch {
	case cmp.Or(superblock.Stores, 1+len(r.absent)) == 1:
		return nil
	case superblock.Peer.Name == "" && len(r.remains.Stores) < bucket.Quorum && !r.dryRun:
		// No second store could be listed, so one copy would do from now on.
		return fmt.Errorf("%s. Nothing was changed, and --force does not help, since the superblock of an older build names no other store", risk)
	}
	return r.accept(risk)
}

// readsElsewhere reports whether the ledger knows the cell's bucket by another name or host than the one that is read.
func (r *recovery) readsElsewhere() bool {
	return len(r.remains.BucketHosts) > 0 && r.remains.Storage != r.storage || r.remains.BucketHosts.Excludes(r.bucketHost)
}

// readsReplica reports whether the bucket that is read has the superblock of the ledger's cell, but may not be the ledger's own.
func (r *recovery) readsReplica() bool {
	return r.bucketHost != "" && r.remains.HasRooms() && r.superblocks[0].Cell == r.remains.Identity.Cell && r.readsElsewhere()
}

// acceptRivals returns nil unless a room has two versions of its last parts, and the operator has not agreed to do without both.
func (r *recovery) acceptRivals(recordings []*recording) error {
	var rooms []string
	for _, rec := range recordings {
		if rec.rivals != nil {
			rooms = append(rooms, fmt.Sprintf("%s, from part %d, in packs %v and %v", rec.room, rec.head.Next, rec.rivals[0], rec.rivals[1]))
		}
	}
	if len(rooms) == 0 {
		return nil
	}
	risk := fmt.Sprintf("two mixers saved different last parts of %d rooms under one epoch, and no pack says which version viewers got (%s)",
		len(rooms), strings.Join(rooms[:min(len(rooms), maxListed)], "; "))
	if !r.force && !r.dryRun {
		return fmt.Errorf("%s. Nothing was changed. Start and name every store that still exists, "+
			"or pass --force to end those recordings before the parts in doubt. Their packs are kept", risk)
	}
	fmt.Fprintf(r.out, "Warning: %s. Those recordings end before the parts in doubt, whose packs are kept.\n", risk)
	return nil
}

// accept returns nil if the operator has agreed to a risk.
func (r *recovery) accept(risk string) error {
	if !r.force && !r.dryRun {
		return fmt.Errorf("%s. Nothing was changed. Start and name every store that still exists, or pass --force to go on without them", risk)
	}
	fmt.Fprintf(r.out, "Warning: %s.\n", risk)
	return nil
}
