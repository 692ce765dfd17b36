package catalog

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/ledger/memory"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// A library is a ledger and packs in memory, and a model of the recordings in them.
type library struct {
	testing.TB
	kv    *memory.Ledger
	packs [][]byte
	reads atomic.Int64
	ended map[room.ID]clock.Time
}

func newLibrary(t testing.TB) *library {
	l := &library{TB: t, kv: memory.New(), ended: map[room.ID]clock.Time{}}
	l.check(ledger.Enrol(t.Context(), l.kv, 0))
	return l
}

func (l *library) check(err error) {
	if l.Helper(); err != nil {
		l.Fatal(err)
	}
}

func (l *library) read(_ context.Context, ref feed.Ref) ([]byte, error) {
	l.reads.Add(1)
	return pack.Slice(l.packs[ref.Pack.Seq], ref), nil
}

func (l *library) save(_ context.Context, fill func(*pack.Builder) error) error {
	b := pack.NewBuilder(feed.PackID{Seq: uint64(len(l.packs))})
	err := fill(b)
	l.packs = append(l.packs, bytes.Join(b.Finish().Chunks, nil))
	return err
}

func (l *library) put(id room.ID, head []byte) {
	_, err := l.kv.Do(l.Context(), ledger.Txn{Then: []ledger.Op{ledger.Put(ledger.HeadKey(id), head)}})
	l.check(err)
}

func endedAt(at clock.Time) *feed.Head {
	return &feed.Head{Profile: feed.Standard, Ended: true, EndedAt: at}
}

// replace makes what change returns the catalog's root, and takes some feeds out of the ledger.
func (l *library) replace(feeds []ledger.Feed, change func(feed.Ref) (feed.Ref, error)) {
	current, err := ledger.ReadCatalog(l.Context(), l.kv)
	l.check(err)
	root, err := change(current.Root)
	l.check(err)
	l.check(ledger.MoveToCatalog(l.Context(), l.kv, feeds, current, root, root.Pack))
}

// archive moves the ended feeds to the catalog. That gets no timeline if it is to be of an older format.
func (l *library) archive(olderFormat bool) {
	ended, err := ledger.EndedFeeds(l.Context(), l.kv)
	l.check(err)
	for feeds := range slices.Chunk(ended, ledger.MovesPerTxn) {
		l.replace(feeds, func(root feed.Ref) (_ feed.Ref, err error) {
			l.check(l.save(l.Context(), func(b *pack.Builder) error {
				root, err = New(l.read).Amend(l.Context(), root, feeds, b)
				return err
			}))
			if olderFormat {
				root.Size = uint32(pageSize)
			}
			return root, nil
		})
	}
}

// wantAll pages through the list, and returns the most reads that one page took, with nothing cached.
func (l *library) wantAll(limit int, live ...room.ID) (most int64) {
	l.Helper()
	var got []room.ID
	for after, full := (Cursor{}), true; full; {
		l.reads.Store(0)
		page, err := New(l.read).List(l.Context(), l.kv, after, limit, nil)
		l.check(err)
		for _, r := range page {
			after, err = ParseCursor(after.Advance(r.Position.String()))
			got = append(got, r.Room)
			l.check(err)
		}
		full, most = len(page) == limit, max(most, l.reads.Load())
	}
	want := slices.SortedFunc(maps.Keys(l.ended), func(a, b room.ID) int {
		if l.ended[a] == l.ended[b] {
			return KeyOf(a).Compare(KeyOf(b))
		}
		return cmp.Compare(l.ended[a], l.ended[b])
	})
	if !slices.Equal(got, append(want, live...)) {
		l.Fatalf("pages of %d list %d recordings of %d, or out of order", limit, len(got), len(want)+len(live))
	}
	return most
}

func TestPagesListEveryRecordingOnceAndAViewMissesNoDeletion(t *testing.T) {
	l, random := newLibrary(t), rand.New(rand.NewPCG(1, 2))
	l.put("live", (&feed.Head{Profile: feed.Standard}).Encode())
	view := NewDeletions(l.kv, New(l.read))
	const migration = 6
	for round := range 16 {
		var deleted []Key
		for _, id := range slices.Sorted(maps.Keys(l.ended)) {
			switch draw := random.IntN(10); {
			case draw < 2 || round == 12:
				l.check(ledger.DeleteRecordings(t.Context(), l.kv, feed.PackID{}, id))
				delete(l.ended, id)
				deleted = append(deleted, KeyOf(id))
			case draw == 2: // A head returns to the ledger, with the same end or a later one.
				l.ended[id] += clock.Time(random.IntN(2))
				l.put(id, endedAt(l.ended[id]).Encode())
			}
		}
		for i := range random.IntN(120) * (round % 4) {
			id := room.ID(fmt.Sprint("room-", round, "-", i))
			l.ended[id] = clock.Time(random.IntN(50)) << (4 * random.IntN(12)) // Many end together.
			l.put(id, endedAt(l.ended[id]).Encode())
		}
		l.wantAll(7, "live")
		if round%3 != 1 {
			l.archive(round < migration)
		}
		if round == migration {
			l.replace(nil, func(root feed.Ref) (feed.Ref, error) { return New(l.read).AddTimeline(t.Context(), root, l.save) })
		}
		l.wantAll(1, "live")
		l.wantAll(100, "live")

		news, err := view.Update(t.Context())
		l.check(err)
		gone, err := view.Among(t.Context(), append(news, KeyOf("live"), KeyOf("unknown")))
		if l.check(err); len(gone) != len(slices.Compact(slices.SortedFunc(slices.Values(news), Key.Compare))) {
			t.Fatalf("in round %d, %d of the %d new deletions are in view", round, len(gone), len(news))
		}
		if slices.ContainsFunc(deleted, func(k Key) bool { return !gone[k] }) {
			t.Fatalf("in round %d a deletion was missed", round)
		}
	}
}

// fill builds a catalog of rooms that have ended at about two a second.
func (l *library) fill(count int) {
	var records []Record
	at, random := clock.Time(1.8e18), rand.New(rand.NewPCG(1, 2))
	for i := range count {
		id := room.ID(fmt.Sprint("room-", i))
		at += clock.Time(random.ExpFloat64() * 5e8)
		l.ended[id], records = at, append(records, Record{Key: KeyOf(id), Room: id, Head: *endedAt(at), Ended: at})
	}
	slices.SortFunc(records, func(a, b Record) int { return a.Key.Compare(b.Key) })
	l.replace(nil, func(feed.Ref) (feed.Ref, error) { return New(l.read).Build(l.Context(), records, l.save) })
}

func TestNoPageOfTheListCostsMoreInALargeCatalog(t *testing.T) {
	for _, count := range []int{2_000, 20_000, 200_000} {
		l := newLibrary(t)
		l.fill(count)
		most := l.wantAll(1000)
		if t.Logf("%d recordings: at most %d reads for a page of 1,000", count, most); most > 1600 {
			t.Fail()
		}
	}
}

func TestOnlyACursorIsTakenForOne(t *testing.T) {
	for _, text := range []string{"0", "abcd", "room-1", Position{}.String() + "00"} {
		if _, err := ParsePosition(text); err == nil {
			t.Errorf("%q is accepted", text)
		}
	}
}
