package store

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"slices"
	"sync"
	"testing"

	"golang.org/x/time/rate"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/ledger/memory"
	"kiteline.dev/kiteline/internal/recording/catalog"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// A history is a ledger and a storage in memory with many recordings. It counts the reads.
type history struct {
	testing.TB
	kv *memory.Ledger
	e  *eraser

	mu        sync.Mutex
	packs     map[uint64][][]byte // by writer
	summaries map[pack.Range][]byte
	work      work

	unwitnessed bool
}

type work struct{ pages, lists, tables, summaries int }

func roomNumber(i int) room.ID { return room.ID(fmt.Sprintf("room-%06d", i)) }

// newHistory gives each room a checkpoint in a pack of its own, as control does, and parts in ten packs that it shares with 49 others.
func newHistory(t testing.TB, recordings int) *history {
	h := &history{TB: t, kv: memory.New(), packs: map[uint64][][]byte{}, summaries: map[pack.Range][]byte{}}
	var records []catalog.Record
	var ids []room.ID
	for i := range recordings {
		id := roomNumber(i)
		ids = append(ids, id)
		head := feed.Head{Profile: feed.Standard, Ended: true}
		records = append(records, catalog.Record{Key: catalog.KeyOf(id), Room: id, Head: head, Ended: clock.Time(i+1) * 5e8})
		if h.add(1, pack.Checkpoint, id); i%5 == 4 {
			h.add(2, pack.Part, ids[max(0, i-49):]...)
		}
	}
	slices.SortFunc(records, func(a, b catalog.Record) int { return bytes.Compare(a.Key[:], b.Key[:]) })
	root, err := catalog.New(h.Read).Build(t.Context(), records, func(ctx context.Context, fill func(*pack.Builder) error) error {
		b := pack.NewBuilder(feed.PackID{Writer: 3, Seq: uint64(len(h.packs[3]))})
		h.check(fill(b))
		return h.Write(ctx, b.Finish())
	})
	h.check(err)
	h.check(ledger.MoveToCatalog(t.Context(), h.kv, nil, ledger.Catalog{}, root, root.Pack))
	return h
}

func (h *history) check(err error) {
	if h.Helper(); err != nil {
		h.Fatal(err)
	}
}

func (h *history) add(writer uint64, kind pack.Kind, ids ...room.ID) feed.PackID {
	b := pack.NewBuilder(feed.PackID{Writer: writer, Seq: uint64(len(h.packs[writer]))})
	for _, id := range ids {
		b.Add(pack.Label{Room: id, Kind: kind}, []byte(id))
	}
	p := b.Finish()
	h.check(h.Write(h.Context(), p))
	return p.ID
}

// start runs a new eraser until it has nothing to do, and returns what that took.
func (h *history) start() work {
	h.e = newEraser(h.kv, catalog.New(h.Read), h, eraseLimits{atOnce: 8, rewrites: 8, rate: rate.Inf}, 1, slog.New(slog.DiscardHandler))
	h.e.witness = h.witness
	for writer, packs := range h.packs {
		h.e.found(rangesOf(writer, 0, uint64(len(packs))), packSet{})
	}
	return h.erase()
}

func (h *history) erase() work {
	h.work = work{}
	for due, old := 1, 0; due+old > 0; due, old = h.e.waiting() {
		h.check(h.e.erase(h.Context()))
	}
	return h.work
}

func (h *history) delete(id room.ID) {
	h.check(catalog.NewDeleter(h.kv, h.Write).Delete(h.Context(), id))
}

func (h *history) archive() {
	h.check(newArchiver(h.kv, h, catalog.New(h.Read), clock.New().Now).archive(h.Context()))
}

// holders counts the packs with a room's name or bytes.
func (h *history) holders(id room.ID) (count int) {
	for _, packs := range h.packs {
		for _, data := range packs {
			if bytes.Contains(data, []byte(id)) {
				count++
			}
		}
	}
	return count
}

func (h *history) Write(_ context.Context, p pack.Pack) error {
	h.packs[p.ID.Writer] = append(h.packs[p.ID.Writer], bytes.Join(p.Chunks, nil))
	return nil
}

func (h *history) count(n *int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	*n++
}

func (h *history) Read(_ context.Context, ref feed.Ref) ([]byte, error) {
	h.count(&h.work.pages)
	return pack.Slice(h.packs[ref.Pack.Writer][ref.Pack.Seq], ref), nil
}

func (*history) discover(context.Context) error { return nil }

func (*history) owns(pack.Range) bool { return true }

func (h *history) list(_ context.Context, packRange pack.Range) (seqs []uint64, _ error) {
	h.count(&h.work.lists)
	for seq := packRange.First; seq < min(packRange.First+pack.RangeSize, uint64(len(h.packs[packRange.Writer]))); seq++ {
		seqs = append(seqs, seq)
	}
	return seqs, nil
}

func (h *history) tail(_ context.Context, id feed.PackID, _ int) ([]byte, error) {
	h.count(&h.work.tables)
	return h.packs[id.Writer][id.Seq], nil
}

func (h *history) rewrite(_ context.Context, id feed.PackID, gone func(room.ID) bool) (_ int, err error) {
	h.packs[id.Writer][id.Seq], _, err = pack.Erase(id, h.packs[id.Writer][id.Seq], gone)
	return 0, err
}

func (h *history) discard(_ context.Context, packRange pack.Range, seqs []uint64) error {
	for _, seq := range seqs {
		h.packs[packRange.Writer][seq] = bytes.Join(pack.NewBuilder(packRange.Pack(seq)).Finish().Chunks, nil)
	}
	return nil
}

func (h *history) loadSummary(_ context.Context, packRange pack.Range) ([]byte, error) {
	if h.count(&h.work.summaries); h.summaries[packRange] == nil {
		return nil, fs.ErrNotExist
	}
	return h.summaries[packRange], nil
}

func (h *history) saveSummary(_ context.Context, packRange pack.Range, data []byte) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.summaries[packRange] = data
	return nil
}

func TestADeletionCostsTheSameWhateverElseIsKept(t *testing.T) {
	for _, recordings := range []int{2_000, 20_000} {
		h := newHistory(t, recordings)
		h.start()
		for i, archived := range []bool{false, true} {
			id := roomNumber(500 + i)
			if h.delete(id); archived { // The store sees only the tombstone in the catalog.
				h.archive()
			}
			w := h.erase()
			if h.holders(id) > 0 || w.tables > 13 || w.lists != 3 || w.summaries != 3 || w.pages > 20 {
				t.Errorf("among %d recordings, a deletion takes %+v and leaves the room in %d packs", recordings, w, h.holders(id))
			}
		}
		if count := h.holders(roomNumber(502)); count != 12 {
			t.Errorf("its neighbour is in %d packs", count)
		}
		if w := h.erase(); w != (work{}) {
			t.Errorf("a round with no deletion takes %+v", w)
		}
	}
}

func TestARestartReadsSummariesAndMissesNoDeletion(t *testing.T) {
	h := newHistory(t, 3000)
	h.start()
	h.delete(roomNumber(1))
	h.archive()
	// These are the room's packs, the tombstone, and the amendment of the catalog.
	if w := h.start(); h.holders(roomNumber(1)) > 0 || w.tables != 12+2 {
		t.Errorf("a start takes %+v, and leaves the room in %d packs", w, h.holders(roomNumber(1)))
	}
	for _, data := range h.summaries {
		clear(data[len(data)/2:])
	}
	h.delete(roomNumber(2))
	if h.start(); h.holders(roomNumber(2)) > 0 {
		t.Error("a damaged summary was believed")
	}
}

func TestWhatIsSavedLongAfterARoomsEndIsErasedWithIt(t *testing.T) {
	h, id := newHistory(t, 6000), roomNumber(0)
	h.start()
	h.e.arrived(h.add(2, pack.Track, id, "another"))
	h.e.arrived(h.add(4, pack.Track, id))
	h.erase()
	if h.delete(id); h.erase().tables != 12+2 || h.holders(id) > 0 {
		t.Errorf("the deletion takes %+v, and leaves the room in %d packs", h.work, h.holders(id))
	}
	h.e.arrived(h.add(4, pack.Track, id))
	if h.erase(); h.holders(id) > 0 || h.holders("another") != 1 {
		t.Error("a pack from after the deletion is not erased, or another room is")
	}
}

func TestAnOlderFileThatIsCopiedOverAPackIsErasedAgain(t *testing.T) {
	c := newCell(t, 1)
	c.save(1)
	m := c.stores[0]
	path := m.disk.Path(c.refs[0].Pack)
	whole, err := os.ReadFile(path)
	c.must(err)
	c.delete("last")
	m.eraser.quiet = 0
	c.must(m.eraser.erase(t.Context()))
	_, err = m.disk.Summary(pack.RangeOf(c.refs[0].Pack))
	c.must(err)

	c.must(os.WriteFile(path, whole, 0o600))
	c.start(0, m.dir, Config{})
	c.must(newScrubber(c.stores[0].store).scrub(t.Context()))
	c.must(c.stores[0].eraser.erase(t.Context()))
	if data, _ := os.ReadFile(path); bytes.Contains(data, []byte("part 0")) || !bytes.Contains(data, []byte("first")) {
		t.Error("the deleted recording is back on the disk, or the other is gone")
	}
}
