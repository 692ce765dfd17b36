package recovery

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/room"
)

// These steps find which parts of a recording are lost, and keep a lost index page from taking sound parts with it.

const (
	// checkpointStep is for how many parts one checkpoint is remembered. A head lists at least as many itself.
	checkpointStep = 8
	// detourTries is how many of those are tried for a part. Any later one has folded the part into its page.
	detourTries = 4
)

// lacksEnd reports whether no store holds a head's last part.
func (inv *inventory) lacksEnd(h feed.Head) bool {
	return len(h.Recent) > 0 && !inv.holds(h.Recent[len(h.Recent)-1].Pack)
}

// cachedReader returns a read that remembers its answers. It is not safe for concurrent use.
func (inv *inventory) cachedReader(ctx context.Context) func(feed.Ref) ([]byte, error) {
	reads := map[feed.Ref]func() ([]byte, error){}
	return func(ref feed.Ref) ([]byte, error) {
		if reads[ref] == nil {
			reads[ref] = sync.OnceValues(func() ([]byte, error) { return inv.read(ctx, ref) })
			inv.expect(ref.Pack)
		}
		return reads[ref]()
	}
}

// expect reports whether a store holds a pack that a recording points into. If none does, the pack is listed as missing, even if it
// follows the last that was found of its writer, as before a change of mixer. Downloads go on only past the packs that are listed.
func (inv *inventory) expect(id feed.PackID) bool {
	if inv.holds(id) {
		return true
	}
	inv.mu.Lock()
	defer inv.mu.Unlock()
	inv.lostReach[id.Writer] = max(inv.lostReach[id.Writer], id.Seq+1)
	return false
}

// countLost counts the parts that a recording's index points to, and that no store holds. Looking for each part's number in the packs
// would miss some: a part whose commit was refused has the same number as the part that replaced it.
func (inv *inventory) countLost(ctx context.Context, r *recording) error {
	read, labelled := inv.cachedReader(ctx), &inv.rooms[r.room].parts
	for part := feed.Part(0); part < r.head.Next && !r.erased; part++ {
		switch ref, err := feed.Locate(&r.head, part, read); {
		case errors.Is(err, errUnreadable):
			r.lostParts, r.unindexed = r.lostParts+1, append(r.unindexed, part)
		case err != nil:
			return fmt.Errorf("read the index of room %s: %w", r.room, err)
		case !inv.expect(ref.Pack):
			r.lostParts++
		case labelled.Bit(int(part)) == 0:
			if err := inv.examineUnlabelled(ctx, r, ref); err != nil {
				return fmt.Errorf("read part %d of room %s: %w", part, r.room, err)
			}
		}
	}
	return nil
}

// examineUnlabelled looks for a part that its pack's table does not list. A backup may have an erased pack and lack the tombstone.
// An empty pack proves no deletion, since void packs are emptied too.
func (inv *inventory) examineUnlabelled(ctx context.Context, r *recording, ref feed.Ref) error {
	if _, err := inv.read(ctx, ref); !errors.Is(err, errUnreadable) {
		return err // Another copy has it.
	}
	entries, err := inv.table(ctx, ref.Pack)
	r.lostParts++
	r.erased = slices.ContainsFunc(entries, func(e pack.Entry) bool {
		return e.Kind == pack.Erased && e.Ref.Offset == ref.Offset && e.Ref.Size == ref.Size
	})
	return err
}

// table returns a pack's entries, or none if no copy is sound.
func (inv *inventory) table(ctx context.Context, id feed.PackID) ([]pack.Entry, error) {
	entries, err := firstSound(inv.sources, func(s source) ([]pack.Entry, error) { return pack.ReadTable(ctx, id, s.Tail) })
	if errors.Is(err, errUnreadable) {
		return nil, nil
	}
	return entries, err
}

// checkpointSteps has a room's furthest checkpoint in each checkpointStep of its parts.
type checkpointSteps map[feed.Part]pack.Entry

// findDetours leads to the parts behind lost index pages through their rooms' earlier checkpoints. The inventory
// has no space for every room's, so this reads the tables again, if any room needs it.
func (inv *inventory) findDetours(ctx context.Context, recordings []*recording) error {
	recordings = slices.DeleteFunc(slices.Clone(recordings), func(r *recording) bool { return len(r.unindexed) == 0 })
	if len(recordings) == 0 {
		return nil
	}
	checkpoints := map[room.ID]checkpointSteps{}
	for _, r := range recordings {
		checkpoints[r.room] = checkpointSteps{}
	}
	var held []feed.PackID
	for _, w := range inv.writers {
		for seq := range w.Settled {
			if id := (feed.PackID{Writer: w.ID, Seq: seq}); inv.holds(id) {
				held = append(held, id)
			}
		}
	}
	err := inParallel(ctx, held, func(ctx context.Context, id feed.PackID) error {
		entries, err := inv.table(ctx, id)
		inv.mu.Lock()
		defer inv.mu.Unlock()
		for _, e := range entries {
			steps, step := checkpoints[e.Room], e.Part/checkpointStep
			if steps != nil && e.Kind == pack.Checkpoint && e.Part > steps[step].Part {
				steps[step] = e
			}
		}
		return err
	})
	if err != nil {
		return err
	}
	return inParallel(ctx, recordings, func(ctx context.Context, r *recording) error {
		return inv.addDetours(ctx, r, checkpoints[r.room])
	})
}

// addDetours goes from the last part to the first, since a checkpoint that leads to a part mostly leads to all before it too.
func (inv *inventory) addDetours(ctx context.Context, r *recording, checkpoints checkpointSteps) error {
	steps, read := slices.Sorted(maps.Keys(checkpoints)), inv.cachedReader(ctx)
	var last *feed.Detour
	for _, part := range slices.Backward(r.unindexed) {
		var candidates []feed.Ref
		if last != nil {
			candidates = append(candidates, last.Checkpoint)
		}
		first, _ := slices.BinarySearch(steps, part/checkpointStep)
		for _, step := range steps[first:min(first+detourTries, len(steps))] {
			candidates = append(candidates, checkpoints[step].Ref)
		}
		detour, err := firstDetour(part, candidates, read)
		switch {
		case errors.Is(err, errUnreadable):
			continue
		case err != nil:
			return fmt.Errorf("read a checkpoint of room %s: %w", r.room, err)
		case last != nil && last.Checkpoint == detour.Checkpoint && last.From == detour.To:
			last.From = part
		default:
			r.head.Detours = append(r.head.Detours, detour)
			last = &r.head.Detours[len(r.head.Detours)-1]
		}
		if ref, _ := detour.Locate(part, read); inv.expect(ref.Pack) {
			r.lostParts--
		}
	}
	return nil
}

// firstDetour returns one through the first of some checkpoints that leads to a part, or errUnreadable.
func firstDetour(part feed.Part, checkpoints []feed.Ref, read func(feed.Ref) ([]byte, error)) (feed.Detour, error) {
	for _, checkpoint := range checkpoints {
		detour := feed.Detour{From: part, To: part + 1, Checkpoint: checkpoint}
		if _, err := detour.Locate(part, read); !errors.Is(err, errUnreadable) && !errors.Is(err, feed.ErrNotSaved) {
			return detour, err
		}
	}
	return feed.Detour{}, errUnreadable
}
