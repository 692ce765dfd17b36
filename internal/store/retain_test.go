package store

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"kiteline.dev/kiteline/internal/lab/knownbug"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/ledger/memory"
	"kiteline.dev/kiteline/internal/recording/catalog"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

const testRetention = 20 * time.Minute

// A skewedCell is a ledger, a bucket and one store's archiver in virtual time. All its clocks are off by skew.
type skewedCell struct {
	t        *testing.T
	kv       *memory.Ledger
	packs    map[feed.PackID][]byte
	skew     time.Duration
	archiver *archiver
	ended    map[room.ID]time.Time // when each room truly ended
}

func inSkewedCell(t *testing.T, test func(*skewedCell)) {
	synctest.Test(t, func(t *testing.T) {
		c := &skewedCell{t: t, kv: memory.New(), packs: map[feed.PackID][]byte{}, ended: map[room.ID]time.Time{}}
		c.restart(0)
		test(c)
	})
}

func (c *skewedCell) check(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *skewedCell) Write(_ context.Context, p pack.Pack) error {
	c.packs[p.ID] = bytes.Join(p.Chunks, nil)
	return nil
}

func (c *skewedCell) Read(_ context.Context, ref feed.Ref) ([]byte, error) {
	return pack.Slice(c.packs[ref.Pack], ref), nil
}

func (c *skewedCell) now() clock.Time { return clock.At(time.Now().Add(c.skew)) }

func (c *skewedCell) restart(skew time.Duration) {
	c.skew, c.archiver = skew, newArchiver(c.kv, c, catalog.New(c.Read), c.now)
	c.check(c.archiver.time.watch(c.t.Context()))
}

func (c *skewedCell) end(id room.ID) {
	h := feed.Head{Profile: feed.Standard, Ended: true, EndedAt: c.now()}
	_, err := c.kv.Do(c.t.Context(), ledger.Txn{Then: []ledger.Op{ledger.Put(ledger.HeadKey(id), h.Encode())}})
	c.check(err)
	c.ended[id] = time.Now()
}

// run lets the store work for a time, in which it must delete nothing early. It returns the recordings that have expired by then.
func (c *skewedCell) run(d time.Duration) (ids []room.ID) {
	c.t.Helper()
	for range d / archiveEvery {
		time.Sleep(archiveEvery)
		var err error
		ids, err = expired(c.t.Context(), c.archiver.time, c.archiver.catalog, testRetention, c.now())
		c.check(err)
		for _, id := range ids {
			if age := time.Since(c.ended[id]); age < testRetention-stepTolerance {
				c.t.Fatalf("%s is deleted %v after its end", id, age)
			}
		}
		c.check(c.archiver.archive(c.t.Context()))
	}
	return ids
}

func TestWrongWallClocksShortenNoRetention(t *testing.T) {
	for name, skews := range map[string][2]time.Duration{"behind at the end": {-time.Hour, 0}, "ahead afterwards": {0, time.Hour}} {
		for _, seen := range []time.Duration{0, time.Minute} {
			t.Run(fmt.Sprint(name, " for ", seen), func(t *testing.T) {
				inSkewedCell(t, func(c *skewedCell) {
					c.run(2 * time.Hour)
					c.restart(skews[0])
					c.end("room")
					c.run(seen)
					c.restart(skews[1])
					if len(c.run(testRetention+time.Minute)) == 0 {
						c.t.Error("the recording has not expired")
					}
				})
			})
		}
	}
}

func TestNoHistoryOfClocksAndRestartsDeletesEarly(t *testing.T) {
	for seed := range uint64(10) {
		inSkewedCell(t, func(c *skewedCell) {
			random := rand.New(rand.NewPCG(seed, 0))
			for i := range 300 {
				switch skew := time.Duration(random.IntN(121)-60) * time.Minute; random.IntN(4) {
				case 0:
					time.Sleep(time.Duration(random.IntN(100)) * time.Second)
					c.restart(skew)
				case 1:
					c.skew = skew // The store outlives the rest of the cell.
				case 2:
					c.end(room.ID(fmt.Sprint("room-", i)))
				case 3:
					c.run(time.Duration(random.IntN(6)) * archiveEvery)
				}
			}
			c.restart(time.Hour)
			if ids := c.run(testRetention + time.Minute); len(ids) != len(c.ended) {
				c.t.Errorf("seed %d: %d of %d recordings have expired", seed, len(ids), len(c.ended))
			}
		})
	}
}

func TestAStoreCountsTheTimeForWhichAnotherWasDown(t *testing.T) {
	inSkewedCell(t, func(c *skewedCell) {
		c.end("room")
		c.run(time.Minute)
		c.restart(0)
		time.Sleep(testRetention - time.Minute)
		if len(c.run(archiveEvery)) == 0 {
			c.t.Error("the recording has not expired")
		}
	})
}

func TestARecordingExpiresOnTime(t *testing.T) {
	bug := knownbug.Expect(t, "A recording outlives its retention by the time that no store saw pass")
	for _, fault := range []struct{ ahead, down time.Duration }{{ahead: time.Hour}, {down: testRetention}} {
		inSkewedCell(t, func(c *skewedCell) {
			c.restart(fault.ahead)
			c.end("room")
			c.run(time.Minute)
			time.Sleep(fault.down)
			if c.restart(0); !slices.Contains(c.run(testRetention-fault.down+time.Minute), "room") {
				bug.Errorf("after clocks that were %v ahead, and %v with no store, the recording has not expired", fault.ahead, fault.down)
				if late := fault.ahead + fault.down; !slices.Contains(c.run(late), "room") {
					t.Errorf("it has not expired %v later either", late)
				}
			}
		})
	}
}

func TestTheUptimeIsSavedInAPackEachHour(t *testing.T) {
	inSkewedCell(t, func(c *skewedCell) {
		c.end("room")
		c.run(3*time.Hour + 2*time.Minute)
		var hours []int
		for id, data := range c.packs {
			entries, err := pack.ReadTable(c.t.Context(), id, func(_ context.Context, _ feed.PackID, size int) ([]byte, error) {
				return data[max(0, len(data)-size):], nil
			})
			if c.check(err); entries[0].Kind == pack.Uptime {
				hours = append(hours, int(entries[0].Part)/3600)
			}
		}
		if slices.Sort(hours); len(hours) != 3 || hours[2] != hours[0]+2 {
			c.t.Errorf("the uptime was saved at these hours, and not once in each of three: %v", hours)
		}
	})
}
