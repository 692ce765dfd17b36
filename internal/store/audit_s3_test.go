package store

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/ledger/memory"
	"kiteline.dev/kiteline/internal/recording/bucket"
	"kiteline.dev/kiteline/internal/recording/bucket/s3test"
	"kiteline.dev/kiteline/internal/recording/catalog"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// An s3Cell is a ledger and an S3 service in memory.
type s3Cell struct {
	t  testing.TB
	kv *memory.Ledger
	s3 *bucket.S3
	*s3test.Server
}

func newS3Cell(t testing.TB) *s3Cell {
	c := &s3Cell{t: t, kv: memory.New(), Server: s3test.Start(t)}
	var err error
	c.s3, err = bucket.OpenS3(c.Node())
	c.check(err)
	return c
}

// janitor returns a store that has just started, and that sees some others up.
func (c *s3Cell) janitor(name string, others ...string) *janitor {
	j := newJanitor(c.kv, c.s3, func() team { return team{name, others} }, bucketLimits, 1, slog.New(slog.DiscardHandler))
	j.witness = witnessed
	return j
}

func (c *s3Cell) check(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func objectOf(writer, seq uint64) string { return fmt.Sprintf("%016x/%020d", writer, seq) }

// commit saves and commits a writer's packs in [from, to), each with a part of a room.
func (c *s3Cell) commit(writer, from, to uint64, id room.ID) {
	for seq := from; seq < to; seq++ {
		b := pack.NewBuilder(feed.PackID{Writer: writer, Seq: seq})
		b.Add(pack.Label{Room: id, Kind: pack.Part}, []byte("part"))
		p := b.Finish()
		c.Locked(func() { c.Objects[objectOf(writer, seq)] = bytes.Join(p.Chunks, nil) })
		_, err := ledger.Commit(c.t.Context(), c.kv, p.ID, nil)
		c.check(err)
	}
}

func (c *s3Cell) settle() {
	writers, err := ledger.Writers(c.t.Context(), c.kv)
	c.check(err)
	for _, w := range writers {
		c.check(ledger.Settle(c.t.Context(), c.kv, w, w.Reach(), w.Reach()))
	}
}

func (c *s3Cell) auditor() *bucketAuditor {
	return newBucketAuditor(c.kv, c.s3, slog.New(slog.DiscardHandler), newWantingGauge(prometheus.NewRegistry()), func() {})
}

// wantLacking runs some audits, and asks another store what they found.
func (c *s3Cell) wantLacking(a *bucketAuditor, audits, want int) {
	c.t.Helper()
	for range audits {
		c.check(a.audit(c.t.Context()))
	}
	other := c.auditor()
	other.unaudited.Store(a.unaudited.Load())
	_ = other.report(c.t.Context())
	why := other.unready()
	if (why != nil) != (want > 0) || want > 0 && !strings.Contains(why.Error(), fmt.Sprintf("lacks at least %d packs", want)) {
		c.t.Fatalf("the bucket lacks %d packs, and a store says: %v", want, why)
	}
}

func TestABucketThatGoesBackUnderARunningCellIsNoticed(t *testing.T) {
	c := newS3Cell(t)
	a := c.auditor()
	c.commit(1, 0, 1000, "room")
	var replica, whole map[string][]byte
	c.Locked(func() { replica = maps.Clone(c.Objects) })
	c.commit(1, 1000, 2100, "room")
	c.settle()
	c.wantLacking(a, 1, 0)

	c.Locked(func() { whole, c.Objects = c.Objects, replica })
	c.commit(1, 2100, 3200, "room")
	c.settle()
	c.wantLacking(a, 1, 1100)

	c.Locked(func() { maps.Copy(c.Objects, whole) })
	c.wantLacking(a, 1, 0)
}

func TestAnOldPackThatTheBucketHasLostIsNoticed(t *testing.T) {
	c := newS3Cell(t)
	for writer := range uint64(4) {
		c.commit(writer, 0, 1030, "room")
		c.settle()
	}
	a := c.auditor()
	c.wantLacking(a, 1, 0)
	c.Locked(func() { delete(c.Objects, objectOf(0, 7)) })
	c.wantLacking(a, 4, 1)
}

func TestNoPackThatWasRightlyRemovedIsWanted(t *testing.T) {
	c := newS3Cell(t)
	a := c.auditor()
	c.commit(1, 0, 3, "kept")
	c.commit(1, 4, 9, "deleted") // Pack 3 becomes void.
	c.commit(1, 9, 10, "kept")
	c.settle()
	c.wantLacking(a, 1, 0)

	c.check(catalog.NewDeleter(c.kv, c.s3.Write).Delete(t.Context(), "deleted"))
	c.check(c.janitor("store").eraser.erase(t.Context()))
	if held, err := c.s3.List(t.Context(), 1, 0, 10); err != nil || len(held) != 4 {
		t.Fatalf("the bucket holds %v (%v)", held, err)
	}
	c.wantLacking(a, 1, 0)

	t.Log("A pack is disowned and collected while it is looked for.")
	c.commit(1, 10, 11, "kept")
	collect := sync.OnceFunc(func() {
		_ = ledger.Disown(t.Context(), c.kv, feed.PackID{Writer: 1, Seq: 10})
		c.Locked(func() { delete(c.Objects, objectOf(1, 10)) })
	})
	c.Before = func(method, _ string) int {
		if method == "LIST" {
			collect()
		}
		return 0
	}
	c.wantLacking(a, 1, 0)

	c.Locked(func() { delete(c.Objects, objectOf(1, 1)) })
	c.wantLacking(a, 1, 1)
}

func TestAVoidPackIsNotDeletedIfTheLedgerGoesBackFirst(t *testing.T) {
	c := newS3Cell(t)
	c.commit(1, 0, 2, "room")
	c.check(ledger.Disown(t.Context(), c.kv, feed.PackID{Writer: 1}))
	c.settle()
	j := c.janitor("store")
	j.witness = func(ctx context.Context) bool {
		_, err := c.kv.Do(ctx, ledger.Txn{Then: []ledger.Op{ledger.DeleteRange("packs/void/", ledger.PrefixEnd("packs/void/"))}})
		return err == nil
	}
	_ = j.collect(t.Context())
	if held, err := c.s3.List(t.Context(), 1, 0, 2); len(held) != 2 {
		t.Errorf("the bucket holds %v (%v)", held, err)
	}
	if voids, err := c.s3.Voids(t.Context(), pack.Range{Writer: 1}); err != nil || len(voids) > 0 {
		t.Errorf("the bucket records %v as void (%v)", voids, err)
	}
}

func TestPacksThatAnOlderFormatErasedAreNotWanted(t *testing.T) {
	c := newS3Cell(t)
	c.commit(1, 0, 5, "deleted")
	c.check(catalog.NewDeleter(c.kv, c.s3.Write).Delete(t.Context(), "deleted"))
	c.Locked(func() { delete(c.Objects, objectOf(1, 4)) })
	a := c.auditor()
	c.wantLacking(a, 1, 0)

	c.commit(2, 0, 5, "room")
	c.Locked(func() { delete(c.Objects, objectOf(2, 4)) })
	c.wantLacking(a, 1, 1)
}

// record saves a feed of 20 parts, each in a pack of its own from a writer's pack 2 on, and its index page in pack 22.
func (c *s3Cell) record(writer uint64, id room.ID) {
	c.commit(writer, 2, 23, id)
	head := feed.Head{Profile: feed.Standard, Next: 20, Ended: true, Anchors: []feed.Anchor{{At: 1}}}
	for seq := range uint64(head.Next) {
		head.Recent = append(head.Recent, feed.Ref{Pack: feed.PackID{Writer: writer, Seq: 2 + seq}, Size: 4})
	}
	b := pack.NewBuilder(feed.PackID{Writer: writer, Seq: 22})
	head.Fold(b.Add(pack.Label{Room: id, Kind: pack.IndexPage}, head.NextPage()))
	c.check(c.s3.Write(c.t.Context(), b.Finish()))
	_, err := c.kv.Do(c.t.Context(), ledger.Txn{Then: []ledger.Op{ledger.Put(ledger.HeadKey(id), head.Encode())}})
	c.check(err)
}

func TestALostPackOfAnOlderFormatIsNoticedBesideADeletion(t *testing.T) {
	for _, cataloged := range []bool{false, true} {
		for _, lost := range []uint64{4, 21, 22} {
			c := newS3Cell(t)
			c.commit(1, 0, 2, "deleted")
			c.record(1, "kept")
			c.check(catalog.NewDeleter(c.kv, c.s3.Write).Delete(t.Context(), "deleted"))
			if cataloged {
				c.check(newArchiver(c.kv, c.s3, catalog.New(c.s3.Read), clock.New().Now).archive(t.Context()))
			}
			var saved []byte
			c.Locked(func() {
				saved = c.Objects[objectOf(1, lost)]
				for _, seq := range []uint64{0, 1, lost} {
					delete(c.Objects, objectOf(1, seq))
				}
			})
			a := c.auditor()
			_ = a.baseline(t.Context())
			if c.check(a.audit(t.Context())); a.report(t.Context()) == nil {
				t.Errorf("the bucket lacks pack %d of a recording, and the store is ready", lost)
			}
			c.Locked(func() { c.Objects[objectOf(1, lost)] = saved })
			c.check(a.baseline(t.Context()))
			c.wantLacking(a, 1, 0)
		}
	}
}

func TestAPackThatReturnsToTheBucketIsErasedIfItsRecordingWasDeletedMeanwhile(t *testing.T) {
	c := newS3Cell(t)
	c.commit(1, 0, 1, "kept")
	c.commit(1, 1, 2, "deleted")
	c.settle()
	a := c.auditor()
	j := c.janitor("store")
	e := j.eraser
	a.changed = func() { j.distrusted.Store(true) }
	var lacking []byte
	c.Locked(func() { lacking = c.Objects[objectOf(1, 1)]; delete(c.Objects, objectOf(1, 1)) })
	c.wantLacking(a, 1, 1)
	c.check(catalog.NewDeleter(c.kv, c.s3.Write).Delete(t.Context(), "deleted"))
	c.check(e.erase(t.Context()))

	c.Locked(func() { c.Objects[objectOf(1, 1)] = lacking })
	c.wantLacking(a, 1, 0)
	c.check(e.erase(t.Context()))
	if held, err := c.s3.List(t.Context(), 1, 0, 2); err != nil || len(held) != 1 {
		t.Errorf("the bucket holds %v (%v)", held, err)
	}
}

func TestAStoreOnS3IsWholeOnlyAfterAnAuditOfItsOwn(t *testing.T) {
	c := newS3Cell(t)
	for writer := range uint64(20) {
		c.commit(writer, 0, 2, "room")
		c.settle()
	}
	a := c.auditor()
	offDuty := func(context.Context) error { return nil }
	expect := func(wanting string) {
		t.Helper()
		_ = a.report(t.Context())
		if got := fmt.Sprint(testutil.ToFloat64(a.wanting)); got != wanting || (a.unready() == nil) != (wanting == "0") {
			t.Fatalf("the store wants %s packs, and should want %s; it is unready: %v", got, wanting, a.unready())
		}
	}
	expect("NaN")
	c.check(a.auditing(offDuty)(t.Context()))
	expect("0")

	c.Locked(func() { c.Before = func(string, string) int { return http.StatusForbidden } })
	_ = a.audit(t.Context())
	expect("NaN")

	c.Locked(func() {
		c.Before = func(string, string) int { return 0 }
		for writer := range uint64(10) {
			delete(c.Objects, objectOf(writer, 0))
		}
	})
	a = c.auditor()
	c.check(a.auditing(offDuty)(t.Context()))
	expect("10")
}

func TestAStoreOnS3IsNotWholeBeforeItHasListedEveryPackRange(t *testing.T) {
	const packRanges, lost = firstPassAudited + 300, 280
	c, ctx := newS3Cell(t), t.Context()
	c.check(ledger.CloseWriter(ctx, c.kv, ledger.Writer{ID: 1, Settled: packRanges * pack.RangeSize}))
	for i, packRange := range rangesOf(1, 0, packRanges*pack.RangeSize) {
		if i != lost {
			c.check(c.s3.NoteAbsent(ctx, packRange, []ledger.Span{{From: packRange.First, To: packRange.First + pack.RangeSize}}))
		}
	}
	a := c.auditor()
	for _, want := range []string{"NaN", fmt.Sprint(pack.RangeSize)} {
		c.check(a.audit(ctx))
		_ = a.report(ctx)
		if got := fmt.Sprint(testutil.ToFloat64(a.wanting)); got != want || a.unready() == nil {
			t.Fatalf("the store wants %s packs, and should want %s; it is unready: %v", got, want, a.unready())
		}
	}
}

// The cell has gone on from a replica, and the objects of the real bucket are copied to that later.
func TestPacksThatTurnUpInABucketAfterARecoveryAskForAnother(t *testing.T) {
	for name, id := range map[string]feed.PackID{
		"in a gap": {Writer: 1, Seq: 1}, "after the last": {Writer: 1, Seq: 3}, "of another writer": {Writer: 2, Seq: 2000},
	} {
		c, ctx := newS3Cell(t), t.Context()
		c.commit(1, 0, 1, "room")
		c.commit(1, 2, 3, "room")
		c.check(c.s3.NoteAbsent(ctx, pack.Range{Writer: 1}, []ledger.Span{{From: 1, To: 2}}))
		c.check(ledger.CloseWriter(ctx, c.kv, ledger.Writer{ID: 1, Settled: 3}))
		givenUp := bucket.NewGivenUp(c.kv, c.s3)
		first, _ := givenUp.Has(ctx, feed.PackID{Writer: 1, Seq: 1})
		if third, err := givenUp.Has(ctx, feed.PackID{Writer: 1, Seq: 2}); !first || third || err != nil {
			t.Error("the bucket does not say which pack is recorded as absent")
		}
		check := c.janitor("store").newRecoveryCheck("store")
		if c.check(check.checkRecovery(ctx)); check.unrecovered.Load() != nil {
			t.Fatalf("%s: a recovery is wanted too early: %v", name, *check.unrecovered.Load())
		}
		b := pack.NewBuilder(id)
		b.Add(pack.Label{Kind: pack.Checkpoint, Room: "later", Part: 100}, []byte("a head"))
		c.check(c.s3.Write(ctx, b.Finish()))
		c.check(check.checkRecovery(ctx))
		if remains, err := ledger.ReadRemains(ctx, c.kv); check.unrecovered.Load() == nil || len(remains.Unrecovered) == 0 {
			t.Errorf("%s: the store asks for no recovery, or the ledger would allow none (%v)", name, err)
		}
	}
}
