package recovery

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"slices"
	"sync"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/catalog"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// overwrittenEpoch is what recoveries of format 5 and before put in place of a head's own, so that no proposal would follow it.
const overwrittenEpoch = math.MaxUint32

func knownEpoch(h feed.Head) uint64 {
	if h.Epoch == overwrittenEpoch {
		return 0
	}
	return h.Epoch
}

// A recording is the outcome of a recovery for one room that was not deleted.
type recording struct {
	room room.ID
	// head is the furthest that may have been committed. It may not have ended.
	head feed.Head
	// headless says that the room has parts but no head, as after a build of format 1.
	headless bool
	// lostParts counts the parts and addenda that head covers, and that no pack holds.
	lostParts int
	// erased says that the stores had begun to erase the room, which they do only after its deletion.
	erased bool
	// unindexed are those of the lost parts to which no index page leads, in order.
	unindexed []feed.Part
	// sections has the bytes of each initialization section that is lost where head points, and that another entry has.
	sections map[feed.Ref][]byte
	// unplayable says that no entry has one of them.
	unplayable bool
	// cutParts counts the parts that the ledger had after head.
	cutParts int
	// rivals are the packs of two mixers that continue head differently under one epoch. Either may have been announced.
	rivals []feed.PackID
	// airLog is the air log that this recovery has rebuilt, and must save. It is empty if the room's final air log is in a pack.
	airLog room.AirLog
	// access is what the ledger knew of the bans and the host, if the packs say otherwise.
	access *room.Participants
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
	if err := inParallel(ctx, recordings, inv.resolve); err != nil {
		return nil, err
	}
	for _, r := range recordings {
		if r.erased {
			inv.deleted[catalog.KeyOf(r.room)] = true
		}
	}
	recordings = slices.DeleteFunc(recordings, func(r *recording) bool { return r.erased })
	return recordings, inv.findDetours(ctx, recordings)
}

// resolve advances a recording to the furthest head in the packs, and checks that its parts are there.
func (inv *inventory) resolve(ctx context.Context, r *recording) error {
	traces := inv.rooms[r.room]
	inLedger := r.head
	if len(traces.checkpoints) > 0 && inv.lacksEnd(inLedger) {
		// A recording that ends where its packs do can be played and downloaded. A later recovery appends what turns up.
		r.head, r.headless = feed.Head{}, true
	}
	r.head.Epoch = knownEpoch(r.head)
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
		epoch := max(r.head.Epoch, knownEpoch(head))
		if r.headless || head.Next > r.head.Next || head.Next == r.head.Next && head.Ended {
			r.head, r.headless = head, false
		}
		r.head.Epoch = epoch
		return nil
	}
	for _, ref := range traces.served(inv.generation) {
		if err := consider(ref, decodeCataloged); err != nil {
			return err
		}
	}
	for _, e := range traces.checkpoints {
		if !r.headless && e.Part <= r.head.Next && r.head.Epoch > 0 {
			break // The furthest checkpoint comes first, so the rest cannot advance the head. They are read only to find an epoch.
		}
		if err := consider(e.Ref, feed.DecodeHead); err != nil {
			return err
		}
	}
	// An earlier recovery may have ended the feed without the stores that have its last proposal.
	if !r.head.Ended || slices.ContainsFunc(traces.proposals, func(e pack.Entry) bool { return e.Part > r.head.Next }) {
		if err := inv.followProposals(ctx, r, traces.proposals); err != nil {
			return fmt.Errorf("read a proposed head of room %s: %w", r.room, err)
		}
	}
	if r.headless && inLedger.Next > 0 { // No checkpoint was readable.
		r.head, r.headless = inLedger, false
	}
	r.cutParts, r.head.Detours = max(0, int(inLedger.Next)-int(r.head.Next)), nil
	if err := inv.countLost(ctx, r); err != nil {
		return err
	}
	if err := inv.findSections(ctx, r); err != nil {
		return fmt.Errorf("read an initialization section of room %s: %w", r.room, err)
	}
	if err := inv.rebuildAirLog(ctx, r, traces.airNews); err != nil {
		return fmt.Errorf("read the air log of room %s: %w", r.room, err)
	}
	// An addendum that no store has would make all of the room's tracks unreadable. A later recovery finds it if it turns up.
	for _, ref := range r.head.Addenda {
		if !inv.holds(ref.Pack) {
			r.lostParts++
		}
	}
	r.head.Addenda, r.head.AirLog = traces.addenda, traces.airLog
	return nil
}

// checkContinues returns errUnreadable if a proposal would change the last part of a feed that has ended.
// An earlier recovery may have ended the feed with another mixer's version of that part, which viewers may have fetched.
func (inv *inventory) checkContinues(ctx context.Context, proposal, head feed.Head) error {
	if !head.Ended || head.Next == 0 {
		return nil
	}
	ref, err := feed.Locate(&proposal, head.Next-1, func(page feed.Ref) ([]byte, error) { return inv.read(ctx, page) })
	if last := head.Recent[len(head.Recent)-1]; err == nil && (ref.Size != last.Size || ref.CRC != last.CRC) {
		return errUnreadable
	}
	return err
}

// checkParts reads those of a proposal's last parts that a committed head lacks. A pack may be saved before the one that it follows.
func (inv *inventory) checkParts(ctx context.Context, proposal, committed feed.Head) error {
	first := proposal.Next - feed.Part(len(proposal.Recent))
	for i, ref := range proposal.Recent {
		// A part that was packed twice has two refs, and the pack that was not committed may be gone.
		if first+feed.Part(i) >= committed.Next-feed.Part(len(committed.Recent)) && !slices.Contains(committed.Recent, ref) {
			if _, err := inv.read(ctx, ref); err != nil {
				return err
			}
			secure, _ := inv.secured.LoadOrStore(ref.Pack, sync.OnceValue(func() error { return inv.ensureSecondCopy(ctx, ref.Pack) }))
			if err := secure.(func() error)(); err != nil {
				return err
			}
		}
	}
	return nil
}

// ensureSecondCopy copies a proposed pack to another store if no quorum has it. If no other store accepts the pack,
// it is counted in inv.uncopied, and stays in the recording: viewers may have seen its parts, since it may have been
// committed with a second copy on a disk that is now missing or rolled back.
func (inv *inventory) ensureSecondCopy(ctx context.Context, id feed.PackID) error {
	if !inv.copying {
		return nil
	}
	var holders []source
	var holding []ledger.Node
	for i, s := range inv.sources {
		switch _, err := s.Tail(ctx, id, 1); {
		case errors.Is(err, fs.ErrNotExist):
		case err == nil || errors.Is(err, pack.ErrDamaged):
			holders, holding = append(holders, s), append(holding, inv.placement.stores[i])
		default:
			return err
		}
	}
	if len(holders) == 0 || inv.placement.quorum.MetBy(holding) {
		return nil
	}
	data, err := readWhole(ctx, id, holders)
	if errors.Is(err, errUnreadable) {
		return nil // No store takes it whole. The audits copy what is sound.
	} else if err != nil {
		return err
	}
	durable, err := inv.placement.spread(ctx, pack.Pack{ID: id, Chunks: [][]byte{data}}, holding, func(s source) (bool, error) {
		_, err := s.Tail(ctx, id, 1) // It may have the pack after all, or have stopped answering.
		if errors.Is(err, fs.ErrNotExist) {
			return false, nil
		}
		return true, err
	})
	if err == nil && !durable {
		inv.uncopied.Add(1)
	}
	return err
}

// readWhole returns a sound copy of a pack from one of its holders.
func readWhole(ctx context.Context, id feed.PackID, holders []source) ([]byte, error) {
	return firstSound(holders, func(s source) ([]byte, error) {
		data, err := s.Tail(ctx, id, pack.MaxSize)
		return data, cmp.Or(err, pack.Verify(id, data))
	})
}

func decodeCataloged(data []byte) (feed.Head, error) {
	_, head, err := catalog.DecodeEntry(data)
	return head, err
}

// record returns the recording as the catalog will hold it. A live feed is ended after its last part.
// A room with no segment gets a record too, which keeps its id from being used again.
func (r *recording) record(now clock.Time, generation uint64) catalog.Record {
	head := r.head
	head.Gapped = r.lostParts > 0
	if !head.Ended {
		head.EndedAt = now
	}
	head.Ended, head.Cursors, head.Profile = true, nil, cmp.Or(head.Profile, feed.Standard)
	return catalog.Record{
		Key: catalog.KeyOf(r.room), Room: r.room, Head: head, Ended: cmp.Or(head.RetainedFrom(), now), RecoveryGeneration: generation,
	}
}

// records returns all that the new catalog holds. They are ordered by key, so that
// neighbours share their pages and few are written twice.
func (inv *inventory) records(recordings []*recording, now clock.Time, generation uint64) []catalog.Record {
	records := make([]catalog.Record, 0, len(recordings)+len(inv.deleted))
	for _, r := range recordings {
		records = append(records, r.record(now, generation))
	}
	for key := range inv.deleted {
		records = append(records, catalog.Record{Key: key})
	}
	slices.SortFunc(records, func(a, b catalog.Record) int { return bytes.Compare(a.Key[:], b.Key[:]) })
	return records
}
