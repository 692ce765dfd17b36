package store

import (
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/bucket"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
)

func TestAPackThatHasReturnedToTheBucketIsNeitherAGapNorGivenUp(t *testing.T) {
	c, ctx, id := newS3Cell(t), t.Context(), feed.PackID{Writer: 1, Seq: 1}
	c.commit(1, 0, 3, "room")
	c.check(ledger.CloseWriter(ctx, c.kv, ledger.Writer{ID: 1, Settled: 3}))
	c.check(c.s3.NoteGivenUp(ctx, pack.RangeOf(id), []ledger.Span{{From: 1, To: 2}}))
	whole, lose := c.Objects[objectOf(1, 1)], func() { delete(c.Objects, objectOf(1, 1)) }
	c.Locked(lose)
	if c.wantLacking(c.auditor(), 1, 0); !bucket.NewGivenUp(c.kv, c.s3).Lost(ctx, id) {
		t.Fatal("the pack is not lost")
	}

	c.Locked(func() {
		c.Objects[objectOf(1, 1)] = whole
		c.Before = func(_, key string) int { return map[string]int{objectOf(1, 1): http.StatusForbidden}[key] }
	})
	if bucket.NewGivenUp(c.kv, c.s3).Lost(ctx, id) {
		t.Error("a read that fails makes a gap of a pack that is back")
	}
	c.Locked(func() { c.Before = nil })
	check := c.janitor("store").newRecoveryCheck("store")
	c.check(check.thenWithdraw(check.checkRecovery)(ctx))
	c.Locked(lose)
	c.wantLacking(c.auditor(), 1, 1)
}

func TestAPackThatHasReturnedWithItsStoreIsNeitherAGapNorGivenUp(t *testing.T) {
	c, ctx := newCell(t, 3), t.Context()
	c.save(1)
	c.converge(three)
	id, returning := c.refs[0].Pack, c.stores[0].dir
	wipeAll := func() {
		for i := range c.stores {
			c.start(i, t.TempDir(), Config{})
		}
	}
	wipeAll()
	c.must(ledger.CloseWriter(ctx, c.kv, ledger.Writer{ID: writer, Settled: 1, Missing: []ledger.Span{{To: 1}}}))
	if !bucket.NewGivenUp(c.kv, c.client).Lost(ctx, id) {
		t.Fatal("the pack is not lost")
	}

	c.start(0, returning, Config{})
	if bucket.NewGivenUp(c.kv, c.client).Lost(ctx, id) {
		t.Error("a read that fails would make a gap of a pack that is back")
	}
	withdraw := c.stores[0].watchForUnrecovered()
	c.must(withdraw(ctx))
	if givenUp, _ := bucket.NewGivenUp(c.kv, c.client).Has(ctx, id); !givenUp {
		t.Error("the pack counts as kept while it is on one disk")
	}
	c.converge(three)
	c.must(withdraw(ctx))
	wipeAll()
	if _ = c.stores[1].auditor.audit(ctx); testutil.ToFloat64(c.stores[1].metrics.wanting) != 1 {
		t.Error("the pack is lost a second time, and no store misses it")
	}
}

func TestAmongTooManyMissingPacksToListAGappedRecordingGoesOnPastThoseThatAreAbsent(t *testing.T) {
	c, ctx := newCell(t, 3), t.Context()
	c.save(2)
	c.converge(three)
	lost, held := c.refs[0].Pack, c.refs[1].Pack
	for _, m := range c.stores {
		c.must(m.disk.Delete(lost))
	}
	c.must(ledger.CloseWriter(ctx, c.kv, ledger.Writer{ID: writer, Settled: 2, Missing: []ledger.Span{{To: 2, Merged: true}}}))
	for _, gapped := range []bool{false, true} {
		givenUp := bucket.NewGivenUp(c.kv, c.client).For(&feed.Head{Gapped: gapped})
		if givenUp.Lost(ctx, lost) != gapped || givenUp.Lost(ctx, held) {
			t.Errorf("for a recording that the recovery found gapped (%v), the wrong packs are lost", gapped)
		}
	}
}

func TestAStoreThatIsDownIsNotAskedForAPackThatIsGivenUp(t *testing.T) {
	c, ctx := newCell(t, 3), t.Context()
	c.must(ledger.CloseWriter(ctx, c.kv, ledger.Writer{ID: writer, Settled: 1, Missing: []ledger.Span{{To: 1}}}))
	c.stores[2].stop()
	paused := c.listenAs("store-2")
	record, _ := c.mirror.Node("store-2")
	_, err := c.kv.Do(ctx, ledger.SetState(record, ledger.Down))
	c.must(err)
	c.mirror.Apply(c.kv.Since(ledger.StatePrefix, c.mirror.Rev()))
	if !bucket.NewGivenUp(c.kv, c.client).LostFromDisks(ctx, feed.PackID{Writer: writer}) {
		t.Error("the pack is not lost")
	}
	c.must(paused.(*net.TCPListener).SetDeadline(time.Now().Add(50 * time.Millisecond)))
	if conn, err := paused.Accept(); err == nil {
		conn.Close()
		t.Error("the answer has waited for the store that is down")
	}
}
