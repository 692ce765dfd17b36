package recovery

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/feed"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/store/catalog"
)

// A recording is the outcome of a recovery for one room that was not deleted.
type recording struct {
	room room.ID
	// head is the furthest that is known to have been committed. It may not have ended.
	head feed.Head
	// headless says that the room has parts but no head, as after a build of format 1.
	headless bool
	// lostParts counts the parts that head covers and that no pack holds.
	lostParts int
}

// recordings merges what the ledger still knows into the inventory, and finds each room's furthest head.
// All the committed heads of a room are prefixes of one feed, so the furthest includes every other.
func (inv *inventory) recordings(ctx context.Context, known []ledger.Feed) ([]*recording, error) {
	inLedger := map[room.ID]feed.Head{}
	for _, f := range known {
		if f.Deleted {
			inv.deleted[catalog.KeyOf(f.Room)] = true
		} else {
			inLedger[f.Room] = f.Head.Head
			inv.room(f.Room)
		}
	}
	var recordings []*recording
	for _, id := range slices.Sorted(maps.Keys(inv.rooms)) {
		if head, found := inLedger[id]; !inv.deleted[catalog.KeyOf(id)] {
			recordings = append(recordings, &recording{room: id, head: head, headless: !found})
		}
	}
	return recordings, inParallel(ctx, recordings, inv.resolve)
}

// resolve advances a recording to the furthest head in the packs, and checks that its parts are there.
func (inv *inventory) resolve(ctx context.Context, r *recording) error {
	traces := inv.rooms[r.room]
	consider := func(ref feed.Ref, decode func([]byte) (feed.Head, error)) error {
		data, err := inv.read(ctx, ref)
		if errors.Is(err, errUnreadable) {
			return inv.noteDamage(ctx, ref.Pack)
		}
		var head feed.Head
		if err == nil {
			head, err = decode(data)
		}
		if err != nil {
			return fmt.Errorf("read a head of room %s: %w", r.room, err)
		}
		if r.headless || head.Next > r.head.Next || head.Next == r.head.Next && head.Ended {
			r.head, r.headless = head, false
		}
		return nil
	}
	for _, ref := range traces.cataloged {
		if err := consider(ref, decodeCataloged); err != nil {
			return err
		}
	}
	for _, e := range traces.checkpoints {
		if !r.headless && e.Part <= r.head.Next {
			break
		}
		if err := consider(e.Ref, feed.DecodeHead); err != nil {
			return err
		}
	}
	// The init section and each index page share a pack with a part of the room, so they need no check of their own.
	for part := range feed.FirstPart(r.head.Next.Segment()) {
		if !traces.parts.has(uint64(part)) {
			r.lostParts++
		}
	}
	return nil
}

func decodeCataloged(data []byte) (feed.Head, error) {
	_, head, err := catalog.DecodeEntry(data)
	return head, err
}

// record returns the recording as the catalog will hold it. A live feed is ended after its last whole segment.
// A room with no segment gets a record too, which keeps its id from being used again.
func (r *recording) record(now clock.Time) catalog.Record {
	head := r.head
	if !head.Ended {
		// Parts are folded out of Recent in whole segments, so those of an unfinished one are all there.
		head.Recent = head.Recent[:len(head.Recent)-head.Next.Index()]
		head.Next = feed.FirstPart(head.Next.Segment())
	}
	head.Ended, head.Cursors, head.Profile = true, nil, cmp.Or(head.Profile, feed.Standard)
	return catalog.Record{Key: catalog.KeyOf(r.room), Room: r.room, Head: head, Ended: cmp.Or(head.End(), now)}
}

// records returns all that the new catalog holds. They are ordered by key, so that
// neighbours share their pages and few are written twice.
func (inv *inventory) records(recordings []*recording, now clock.Time) []catalog.Record {
	records := make([]catalog.Record, 0, len(recordings)+len(inv.deleted))
	for _, r := range recordings {
		records = append(records, r.record(now))
	}
	for key := range inv.deleted {
		records = append(records, catalog.Record{Key: key})
	}
	slices.SortFunc(records, func(a, b catalog.Record) int { return bytes.Compare(a.Key[:], b.Key[:]) })
	return records
}
