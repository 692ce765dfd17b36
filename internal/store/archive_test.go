package store

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/catalog"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// end leaves a room as control does when it has retired it.
func (c *cell) end(id room.ID, began clock.Time) feed.Head {
	h := feed.Head{Profile: feed.Standard, Next: 2, Ended: true, Anchors: []feed.Anchor{{At: began}}, Recent: make([]feed.Ref, 2)}
	_, err := c.kv.Do(c.t.Context(), ledger.Txn{Then: []ledger.Op{ledger.Put(ledger.HeadKey(id), h.Encode())}})
	c.must(err)
	return h
}

func (c *cell) delete(id room.ID) {
	c.t.Helper()
	c.must(catalog.NewDeleter(c.kv, c.client.Write).Delete(c.t.Context(), id))
}

func (c *cell) archiver(kv ledger.KV) *archiver {
	return newArchiver(kv, c.client, catalog.New(c.client.Read), clock.New().Now)
}

// expectCatalog checks that the catalog holds just these heads, and the ledger none that has ended.
func (c *cell) expectCatalog(want map[room.ID]feed.Head) {
	c.t.Helper()
	ctx, cold := c.t.Context(), catalog.New(c.client.Read)
	if left, _ := ledger.EndedFeeds(ctx, c.kv); len(left) > 0 {
		c.t.Fatalf("the ledger still has %d heads that have ended", len(left))
	}
	current, _ := ledger.ReadCatalog(ctx, c.kv)
	ids, err := cold.EndedBefore(ctx, current.Root, 1<<62, nil)
	c.must(err)
	got := map[room.ID]feed.Head{}
	for _, id := range ids {
		got[id], _, err = cold.Head(ctx, current.Root, id)
		c.must(err)
	}
	if diff := cmp.Diff(want, got); diff != "" {
		c.t.Fatal(diff)
	}
}

func TestEndedRoomsLeaveTheLedgerAndStayRecorded(t *testing.T) {
	c := newCell(t, 3)
	a, random, kept := c.archiver(c.kv), rand.New(rand.NewPCG(1, 2)), map[room.ID]feed.Head{}
	const hour = clock.Time(3600e9)
	var deleted []room.ID
	for round, rooms := range []int{1, 1, 30, 250, 0, 5} {
		for _, id := range slices.Sorted(maps.Keys(kept)) {
			if random.IntN(3) == 0 {
				c.delete(id)
				delete(kept, id)
				deleted = append(deleted, id)
			}
		}
		for i := range rooms {
			id := room.ID(fmt.Sprint("room-", round, "-", i))
			kept[id] = c.end(id, hour*clock.Time(1+round))
		}
		c.must(a.archive(t.Context()))
		c.expectCatalog(kept)
	}

	current, _ := ledger.ReadCatalog(t.Context(), c.kv)
	for _, id := range deleted {
		known, _ := a.catalog.Knows(t.Context(), current.Root, id)
		if statuses, err := a.catalog.Statuses(t.Context(), c.kv, []room.ID{id}); !known || err != nil || statuses[0] != catalog.Deleted {
			t.Fatalf("%s was deleted, and is known: %v, with the status %v (%v)", id, known, statuses, err)
		}
	}

	old, err := a.catalog.Outlived(t.Context(), current.Root, 4*hour, nil)
	c.must(err)
	for id, h := range kept {
		if slices.Contains(old, id) != (h.End() < 4*hour) {
			t.Errorf("the retention is wrong about %s", id)
		}
	}
}

func TestTheCatalogIsRepairedAndItsRecordingsAreNotErased(t *testing.T) {
	c := newCell(t, 3)
	c.save(2)
	last := c.end("last", 1)
	a := c.archiver(c.kv)
	c.must(a.archive(t.Context()))
	c.delete("first")
	c.must(a.archive(t.Context()))
	for i := range c.stores {
		c.start(i, t.TempDir(), Config{})
		for c.converge(three); c.holders(feed.PackID{Writer: a.next.Writer}) < 3; {
			c.converge(three)
		}
		c.must(c.stores[i].eraser.erase(t.Context()))
	}
	c.readAll()
	c.expectCatalog(map[room.ID]feed.Head{"last": last})
}

// meddled is a ledger in which something happens just before the next write.
type meddled struct {
	ledger.KV
	meddle func()
}

func (m *meddled) Do(ctx context.Context, t ledger.Txn) (ledger.Result, error) {
	if meddle := m.meddle; t.Writes() && meddle != nil {
		m.meddle = nil
		meddle()
	}
	return m.KV.Do(ctx, t)
}

func TestAnArchiverThatIsOvertakenLosesNothing(t *testing.T) {
	c := newCell(t, 3)
	kv, kept := &meddled{KV: c.kv}, map[room.ID]feed.Head{}
	slow, other := c.archiver(kv), c.archiver(c.kv)
	for name, meddle := range map[room.ID]func(room.ID){
		"deleted": func(id room.ID) {
			c.delete(id)
			delete(kept, id)
		},
		"joined": func(room.ID) {
			kept["another"] = c.end("another", 1)
			ended, _ := ledger.EndedFeeds(t.Context(), c.kv)
			c.must(other.move(t.Context(), ended[:1]))
		},
	} {
		kept[name], kv.meddle = c.end(name, 1), func() { meddle(name) }
		c.must(slow.archive(t.Context()))
		c.must(slow.archive(t.Context()))
		c.expectCatalog(kept)
	}
}

func TestAnswersAndRefusalsLeaveTheLedgerOnlyWhenOld(t *testing.T) {
	c, now := newCell(t, 3), clock.Time(1)
	a := c.archiver(c.kv)
	a.now = func() clock.Time { return now }
	c.end("ended", 1)
	q := ledger.Question{Room: "ended", Caller: ledger.Caller{By: room.Host}}
	answers := []ledger.Op{
		ledger.PutJSON("answers/ended/tally", ledger.Tally{At: now}), ledger.PutJSON("answers/ended/0.0/1.0.0", ledger.Answer{}),
		ledger.PutJSON("refusals/refused", ledger.Refusal{At: now}),
	}
	_, err := c.kv.Do(t.Context(), ledger.Txn{Then: answers})
	c.must(err)
	for _, remembered := range []bool{true, false} {
		now = now.Add(room.AnswerLife)
		c.must(a.archive(t.Context()))
		files, err := ledger.ReadAnswers(t.Context(), c.kv, "", []room.ID{"ended", "refused"}, q)
		if c.must(err); len(files[0].Answers) > 0 != remembered || files[1].Refusal != nil != remembered {
			t.Errorf("at %v, the files are %+v", now, files)
		}
	}
}

func TestARoomThatTheLedgerDoesNotKnowIsNotErased(t *testing.T) {
	c := newCell(t, 3)
	c.save(2)
	_, err := c.kv.Do(t.Context(), ledger.Txn{Then: []ledger.Op{ledger.Delete(ledger.HeadKey("last"))}})
	c.must(err)
	c.delete("first")
	c.converge(three)
	for i, m := range c.stores {
		c.must(m.eraser.erase(t.Context()))
		c.start(i, m.dir, Config{}) // so that reads come from the disk
	}
	c.readAll()
}

func TestNoRecordingIsDeletedWithoutADurableTombstone(t *testing.T) {
	c := newCell(t, 1)
	var written int
	deleter := catalog.NewDeleter(c.kv, func(context.Context, pack.Pack) error {
		written++
		return errors.New("the stores are down")
	})
	_, err := c.kv.Do(t.Context(), ledger.Txn{Then: []ledger.Op{ledger.PutJSON(ledger.SeatsKey("last"), room.Seats{})}})
	c.must(err)
	if err := deleter.Delete(t.Context(), "last"); !errors.Is(err, ledger.ErrRecording) || written > 0 {
		t.Errorf("deleting a live room's recording gives %v, and writes %d tombstones", err, written)
	}
	err = deleter.Delete(t.Context(), "first")
	if heads, _ := ledger.Heads(t.Context(), c.kv, []room.ID{"first"}); err == nil || heads[0].Deleted {
		t.Errorf("with the stores down, a deletion gives %v and the head %+v", err, heads[0])
	}
}

func TestAChoreOfTheFirstStoreIsNotLeftToItAlone(t *testing.T) {
	c, done := newCell(t, 3), false
	second := chore(func(context.Context) error { done = true; return nil }).onDuty("store-1", c.mirror, time.Millisecond)
	time.Sleep(10 * time.Millisecond)
	if c.must(second(t.Context())); !done {
		t.Error("the second store never does it")
	}
}

func TestAnOutboxThatAnOlderControlNodeHasLeftGoesWithTheHead(t *testing.T) {
	c := newCell(t, 3)
	c.end("ended", 1)
	_, err := c.kv.Do(t.Context(), ledger.Txn{Then: ledger.QueueEvents("ended", []room.Event{{Version: 1}})})
	c.must(err)
	c.must(c.archiver(c.kv).archive(t.Context()))
	left, err := c.kv.Do(t.Context(), ledger.Txn{Then: []ledger.Op{ledger.GetPrefix("told/")}})
	if err != nil || len(left.Ops[0].Entries) > 0 {
		t.Errorf("the outbox has %v, %v", left, err)
	}
}
