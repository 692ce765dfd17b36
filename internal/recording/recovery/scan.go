package recovery

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/big"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/bucket"
	"kiteline.dev/kiteline/internal/recording/catalog"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/room"
)

const (
	// parallelReads hides the latency of S3, and keeps the disks' queues full.
	parallelReads = 64
	// keptCheckpoints is how many of a room's furthest checkpoints are remembered, in
	// case the furthest cannot be read.
	keptCheckpoints = 3
)

// An inventory is what the tables of all the packs say. Its size follows the number of rooms.
type inventory struct {
	sources []source
	// placement is set by those who copy packs.
	placement placement
	// generation is the latest that the cell has had.
	generation uint64

	mu                  sync.Mutex
	rooms               map[room.ID]*roomTraces
	deleted             map[catalog.Key]bool
	unsentEnds, namings []pack.Entry              // of those kinds
	writers             map[uint64]*ledger.Writer // with Settled and Missing as far as the scan has come
	packs               int
	// lostReach has, for each writer, one past its last pack that a recording points into and that no store holds.
	lostReach map[uint64]uint64
	// sections has some copies of each initialization section.
	sections map[sectionID][]feed.Ref
	// uptime is the longest that was saved.
	uptime pack.Entry
	// damaged lists the packs that may have been acknowledged, and of which no copy can be read where it matters.
	damaged []feed.PackID
	// unreadable holds the packs of which no table can be read, acknowledged or not.
	unreadable map[feed.PackID]bool
	// void holds the packs that are still in a bucket, and whose DELETE may be under way. Nothing in them was announced.
	void map[feed.PackID]bool
	// copying says that the sources may be written to. secured then has a func() error for each proposed pack.
	copying bool
	secured sync.Map
	// uncopied counts the proposed packs that have no quorum of copies, and that no other source takes.
	uncopied atomic.Int64
}

// roomTraces is what the packs hold of one room.
type roomTraces struct {
	parts       big.Int      // has a bit for each part's number that a table lists
	checkpoints []pack.Entry // the furthest first
	proposals   []pack.Entry // those that no checkpoint has passed
	cataloged   []pack.Entry // its entries in any version of the catalog
	addenda     []feed.Ref   // committed or not: each was trimmed to what was on air before it was written
	airLog      feed.Ref     // any copy but a recovery's; it is written only once it is final
	airNews     []pack.Entry // as long as no final log is known
	unsent      []feed.Ref   // what the webhook was owed at various times
}

func newInventory(sources []source) *inventory {
	return &inventory{
		sources: sources, rooms: map[room.ID]*roomTraces{}, deleted: map[catalog.Key]bool{}, writers: map[uint64]*ledger.Writer{},
		unreadable: map[feed.PackID]bool{}, void: map[feed.PackID]bool{},
		sections: map[sectionID][]feed.Ref{}, lostReach: map[uint64]uint64{},
	}
}

// packRanges returns the pack ranges of all the sources, in order.
func (inv *inventory) packRanges(ctx context.Context) ([]pack.Range, error) {
	var all []pack.Range
	for _, s := range inv.sources {
		packRanges, err := s.Ranges(ctx)
		if err != nil {
			return nil, err
		}
		all = append(all, packRanges...)
	}
	slices.SortFunc(all, func(a, b pack.Range) int {
		return cmp.Or(cmp.Compare(a.Writer, b.Writer), cmp.Compare(a.First, b.First))
	})
	return slices.Compact(all), nil
}

// scan reads the table of each pack in a pack range, from one of its copies. Ranges must be scanned in order.
func (inv *inventory) scan(ctx context.Context, packRange pack.Range) error {
	holders := map[uint64][]source{}
	for _, s := range inv.sources {
		seqs, err := s.List(ctx, packRange)
		var voids []ledger.Span
		if s3, ok := s.(s3Source); ok && err == nil {
			voids, err = s3.Voids(ctx, packRange)
		}
		if err != nil {
			return err
		}
		for _, seq := range seqs {
			if (ledger.Writer{Missing: voids}).Misses(seq) {
				inv.void[packRange.Pack(seq)] = true
			} else {
				holders[seq] = append(holders[seq], s)
			}
		}
	}
	seqs := slices.Sorted(maps.Keys(holders))
	for _, seq := range seqs {
		w := inv.writer(packRange.Writer, seq)
		w.Settled++
		inv.packs++
	}
	return inParallel(ctx, seqs, func(ctx context.Context, seq uint64) error {
		// Each store takes its share of the reads.
		first := int(seq % uint64(len(holders[seq])))
		return inv.scanPack(ctx, packRange.Pack(seq), slices.Concat(holders[seq][first:], holders[seq][:first]))
	})
}

// writer returns a writer's record, extended to reach pack number end. The packs that this adds are missing.
func (inv *inventory) writer(id, end uint64) *ledger.Writer {
	w := inv.writers[id]
	if w == nil {
		w = &ledger.Writer{ID: id}
		inv.writers[id] = w
	}
	if w.Settled < end {
		w.Missing, w.Settled = append(w.Missing, ledger.Span{From: w.Settled, To: end}), end
	}
	return w
}

// holds reports whether the scan has read a pack's table.
func (inv *inventory) holds(id feed.PackID) bool {
	w := inv.writers[id.Writer]
	if w == nil || id.Seq >= w.Settled || inv.unreadable[id] {
		return false
	}
	i, _ := slices.BinarySearchFunc(w.Missing, id.Seq+1, func(s ledger.Span, end uint64) int { return cmp.Compare(s.To, end) })
	return i == len(w.Missing) || id.Seq < w.Missing[i].From
}

func (inv *inventory) scanPack(ctx context.Context, id feed.PackID, holders []source) error {
	entries, err := firstSound(holders, func(s source) ([]pack.Entry, error) { return pack.ReadTable(ctx, id, s.Tail) })
	unreadable := errors.Is(err, errUnreadable)
	var deleted []catalog.Key
	for _, e := range entries {
		if e.Kind == pack.Tombstone || e.Kind == pack.CatalogPage {
			keys, failure := readDeletions(ctx, holders, e)
			if deleted = append(deleted, keys...); failure != nil && !errors.Is(failure, errUnreadable) {
				return failure
			}
			err = cmp.Or(err, failure)
		}
	}
	if errors.Is(err, errUnreadable) {
		err = inv.noteDamage(ctx, id)
	}
	if err != nil {
		return err
	}

	inv.mu.Lock()
	defer inv.mu.Unlock()
	if unreadable {
		inv.unreadable[id] = true
	}
	for _, key := range deleted {
		inv.deleted[key] = true
	}
	for _, e := range entries {
		if e.Kind == pack.Init {
			inv.noteSection(e.Ref)
		}
		switch {
		case e.Room != "":
			inv.room(e.Room).note(e)
		case e.Kind == pack.UnsentEnd:
			inv.unsentEnds = append(inv.unsentEnds, e)
		case e.Kind == pack.Uptime && e.Part > inv.uptime.Part:
			inv.uptime = e
		case e.Kind == pack.Namings:
			inv.namings = append(inv.namings, e)
		}
	}
	return nil
}

// noteDamage records a pack of which no copy is sound, if it may have been acknowledged.
// One with a single copy was not, unless a second store has failed as well.
func (inv *inventory) noteDamage(ctx context.Context, id feed.PackID) error {
	copies := 0
	for _, s := range inv.sources {
		switch _, err := s.Tail(ctx, id, 1); {
		case err == nil || errors.Is(err, pack.ErrDamaged):
			copies++
		case !errors.Is(err, fs.ErrNotExist):
			return err
		}
	}
	inv.mu.Lock()
	defer inv.mu.Unlock()
	if copies >= min(bucket.Quorum, len(inv.sources)) && !slices.Contains(inv.damaged, id) {
		inv.damaged = append(inv.damaged, id)
	}
	return nil
}

func readDeletions(ctx context.Context, holders []source, e pack.Entry) ([]catalog.Key, error) {
	data, err := firstSound(holders, func(s source) ([]byte, error) { return s.Read(ctx, e.Ref) })
	if err != nil {
		return nil, err
	}
	return catalog.DeletedKeys(e.Kind, data)
}

func (inv *inventory) room(id room.ID) *roomTraces {
	if inv.rooms[id] == nil {
		inv.rooms[id] = new(roomTraces)
	}
	return inv.rooms[id]
}

func (t *roomTraces) note(e pack.Entry) {
	switch {
	case e.Kind == pack.Bundle && e.Part == pack.Late:
		e.Ref.Bundled = true
		t.addenda = append(t.addenda, e.Ref)
	case e.Kind == pack.Part && e.Part != pack.Late:
		t.parts.SetBit(&t.parts, int(e.Part), 1)
	case e.Kind == pack.AirLog && e.Part == 0:
		t.airLog, t.airNews = e.Ref, nil
	case e.Kind == pack.AirNews && t.airLog == feed.Ref{}:
		e.Room = ""
		t.airNews = append(t.airNews, e)
	case e.Kind == pack.Unsent:
		t.unsent = append(t.unsent, e.Ref)
	case e.Kind == pack.Head:
		e.Room = ""
		t.cataloged = append(t.cataloged, e)
	case e.Kind == pack.Checkpoint:
		e.Room = "" // Each entry has a copy of the name, which need not stay in memory.
		t.checkpoints = append(t.checkpoints, e)
		slices.SortFunc(t.checkpoints, func(a, b pack.Entry) int { return cmp.Compare(b.Part, a.Part) })
		t.checkpoints = t.checkpoints[:min(len(t.checkpoints), keptCheckpoints)]
		t.proposals = slices.DeleteFunc(t.proposals, t.passed)
	case e.Kind == pack.Proposal && !t.passed(e):
		e.Room = ""
		t.proposals = append(t.proposals, e)
	}
}

// served returns those of a room's entries in the catalog that may have been served by a cell that has reached a recovery generation.
// A recovery may have been given up after it had saved its own, for the real ledger. So only those of the last one that took effect count.
func (t *roomTraces) served(generation uint64) (refs []feed.Ref) {
	var last feed.Part
	for _, e := range t.cataloged {
		if uint64(e.Part) <= generation {
			last = max(last, e.Part)
		}
	}
	for _, e := range t.cataloged {
		if e.Part == 0 || e.Part == last {
			refs = append(refs, e.Ref)
		}
	}
	return refs
}

func (t *roomTraces) passed(proposal pack.Entry) bool {
	return len(t.checkpoints) > 0 && t.checkpoints[0].Part > proposal.Part
}

// readNamings returns the namings that other cells have handed over with their keys.
func (inv *inventory) readNamings(ctx context.Context) (all []ledger.Naming, _ error) {
	for _, e := range inv.namings {
		var namings []ledger.Naming
		text, err := inv.read(ctx, e.Ref)
		if errors.Is(err, errUnreadable) {
			err = inv.noteDamage(ctx, e.Ref.Pack)
		} else if err == nil {
			err = json.Unmarshal(text, &namings)
		}
		if err != nil {
			return nil, fmt.Errorf("read the namings of other cells: %w", err)
		}
		for _, n := range namings {
			if !slices.Contains(all, n) {
				all = append(all, n)
			}
		}
	}
	return all, nil
}

// read returns the bytes that ref proves, from any source.
func (inv *inventory) read(ctx context.Context, ref feed.Ref) ([]byte, error) {
	if inv.void[ref.Pack] {
		return nil, fmt.Errorf("%w: pack %s is void", errUnreadable, ref.Pack)
	}
	return firstSound(inv.sources, func(s source) ([]byte, error) { return s.Read(ctx, ref) })
}

// errUnreadable says that every source answered, and that none has a sound copy.
var errUnreadable = errors.New("no store has a sound copy")

// firstSound reads from one source after another, until one has a sound copy. It stops at a
// source that fails to answer, since to go on would mistake silence for absence.
func firstSound[T any](sources []source, read func(source) (T, error)) (none T, _ error) {
	var last error
	for _, s := range sources {
		v, err := read(s)
		if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, pack.ErrDamaged) {
			return v, err
		}
		last = err
	}
	return none, fmt.Errorf("%w: %w", errUnreadable, last)
}

// inParallel calls do for each item, until a call fails.
func inParallel[T any](ctx context.Context, items []T, do func(context.Context, T) error) error {
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(parallelReads)
	for _, item := range items {
		if running.Err() != nil {
			break
		}
		group.Go(func() error { return do(running, item) })
	}
	return cmp.Or(group.Wait(), ctx.Err())
}
