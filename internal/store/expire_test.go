package store

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/bucket"
	"kiteline.dev/kiteline/internal/recording/catalog"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/store/disk"
)

func (c *skewedCell) endWith(id room.ID, retention time.Duration) {
	h := feed.Head{Policy: feed.Policy{Retention: retention}, Profile: feed.Standard, Ended: true, EndedAt: c.now()}
	_, err := c.kv.Do(c.t.Context(), ledger.Txn{Then: []ledger.Op{ledger.Put(ledger.HeadKey(id), h.Encode())}})
	c.check(err)
	c.ended[id] = time.Now()
}

func (c *skewedCell) isDeleted(id room.ID) bool {
	statuses, err := c.archiver.catalog.Statuses(c.t.Context(), c.kv, []room.ID{id})
	c.check(err)
	return statuses[0] == catalog.Deleted
}

func TestARoomsOwnRetentionHoldsWhetherItIsShorterOrLonger(t *testing.T) {
	inSkewedCell(t, func(c *skewedCell) {
		c.run(time.Minute)
		c.end("usual")
		retentions := map[room.ID]time.Duration{}
		for i := range 60 {
			id := room.ID(fmt.Sprint("room-", i))
			retentions[id] = time.Second + time.Duration(i)*testRetention/30
			c.endWith(id, retentions[id])
		}
		for time.Since(c.ended["usual"]) < 2*testRetention+time.Minute {
			if due := c.run(archiveEvery); len(due) > 0 && !slices.Equal(due, []room.ID{"usual"}) {
				c.t.Fatalf("the stores' retention is applied to %v", due)
			}
			for id, retention := range retentions {
				if late := time.Since(c.ended[id]) - retention; c.isDeleted(id) && late < 0 || !c.isDeleted(id) && late > archiveEvery {
					c.t.Fatalf("%v after its retention, %s is deleted: %v", late, id, c.isDeleted(id))
				}
			}
		}
		if c.isDeleted("usual") {
			c.t.Error("a room with no retention of its own has gone with the others")
		}
		current, _ := ledger.ReadCatalog(c.t.Context(), c.kv)
		left, err := c.archiver.catalog.Expired(c.t.Context(), current.Root, 1<<62, nil, func(*feed.Head) bool { return true })
		if len(left) > 0 || err != nil {
			c.t.Errorf("the expiries still have %v: %v", left, err)
		}
	})
}

func TestWrongWallClocksShortenNoRoomsOwnRetention(t *testing.T) {
	for seed := range uint64(5) {
		inSkewedCell(t, func(c *skewedCell) {
			random := rand.New(rand.NewPCG(seed, 0))
			c.run(time.Minute)
			for i := range 40 {
				c.endWith(room.ID(fmt.Sprint("room-", i)), testRetention)
				c.run(time.Duration(random.IntN(3)) * archiveEvery)
				c.restart(time.Duration(random.IntN(121)-60) * time.Minute)
				c.run(time.Duration(random.IntN(6)) * archiveEvery)
				for id, ended := range c.ended {
					if age := time.Since(ended); age < testRetention-stepTolerance && c.isDeleted(id) {
						c.t.Fatalf("seed %d: %s is deleted %v after its end", seed, id, age)
					}
				}
			}
			c.restart(time.Hour)
			c.run(testRetention + time.Minute)
			for id := range c.ended {
				if !c.isDeleted(id) {
					c.t.Errorf("seed %d: %s is kept", seed, id)
				}
			}
		})
	}
}

func TestAShowExpiresThoughItsFeedCannotClose(t *testing.T) {
	inSkewedCell(t, func(c *skewedCell) {
		c.run(time.Minute)
		for id, own := range map[room.ID]time.Duration{"usual": 0, "own": testRetention, "live": time.Second} {
			h := feed.Head{Policy: feed.Policy{Retention: own}, Profile: feed.Standard}
			var seats room.Seats
			seats.Ended = id != "live"
			_, err := c.kv.Do(c.t.Context(), ledger.Txn{Then: []ledger.Op{ledger.NewFeed(id, &h), ledger.PutJSON(ledger.SeatsKey(id), seats)}})
			c.check(err)
			c.ended[id] = time.Now()
		}
		c.run(testRetention / 2)
		c.restart(0)
		if c.run(testRetention/2 - archiveEvery); c.isDeleted("own") {
			c.t.Fatal("the recording is deleted early")
		}
		if due := c.run(3 * archiveEvery); !slices.Equal(due, []room.ID{"usual"}) || !c.isDeleted("own") || c.isDeleted("live") {
			c.t.Errorf("due are %v; the ended room is deleted: %v, and the live one: %v", due, c.isDeleted("own"), c.isDeleted("live"))
		}
	})
}

// A fullBucket refuses every pack. Tombstones do not go through it.
type fullBucket struct{ bucket.Bucket }

func (fullBucket) Write(context.Context, pack.Pack) error { return disk.ErrFull }

func TestARecordingExpiresThoughNoHeadCanMoveToTheCatalog(t *testing.T) {
	inSkewedCell(t, func(c *skewedCell) {
		c.run(time.Minute)
		c.endWith("room", time.Minute)
		c.archiver.bucket = fullBucket{c}
		for range 4 {
			time.Sleep(archiveEvery)
			if err := c.archiver.archive(c.t.Context()); !errors.Is(err, disk.ErrFull) {
				c.t.Fatalf("the move gives %v", err)
			}
		}
		if !c.isDeleted("room") {
			c.t.Error("the recording has not expired")
		}
	})
}

func TestLateMediaOfAnOldRoomHoldsUpNoOtherRecording(t *testing.T) {
	inSkewedCell(t, func(c *skewedCell) {
		c.run(time.Minute)
		old := feed.Head{Profile: feed.Standard, Ended: true, EndedAt: c.now(), Addenda: []feed.Ref{{Size: 1}}}
		c.end("old")
		c.run(time.Minute)
		c.end("later")
		c.run(testRetention - 2*time.Minute)
		_, err := c.kv.Do(c.t.Context(), ledger.Txn{Then: []ledger.Op{ledger.NewFeed("old", &old)}})
		c.check(err)
		if due := c.run(3 * time.Minute); !slices.Contains(due, "later") {
			c.t.Errorf("only %v have expired", due)
		}
	})
}
