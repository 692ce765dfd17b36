package edge

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// pause has a viewer at each edge wait for the next part, which is committed late, with all the parts that are due by then.
// It returns how long after the commit the last of them heard of it.
func (o *origin) pause(edges []sibling, by time.Duration) (delay time.Duration) {
	var viewers sync.WaitGroup
	part := o.head.Next
	for _, s := range edges {
		viewers.Go(func() {
			for get(s.hls, fmt.Sprintf("r/index.m3u8?_HLS_msn=%d&_HLS_part=%d", part.Segment(), part.Index())).Code != http.StatusOK {
				time.Sleep(time.Millisecond)
			}
		})
	}
	committedAt := func() time.Time { return o.head.CapturedAt(o.head.Next + 1).Add(550 * time.Millisecond).UTC() }
	time.Sleep(time.Until(committedAt().Add(by)))
	for time.Since(committedAt()) >= 0 {
		o.add()
	}
	o.commit()
	committed := time.Now()
	viewers.Wait()
	return time.Since(committed)
}

func TestALateRoomTakesNoMoreReadsAndIsAnnouncedAtOnce(t *testing.T) {
	for _, count := range []int{1, 8} {
		for _, by := range []time.Duration{2500 * time.Millisecond, 5 * time.Second, 20 * time.Second} {
			withOrigin(t, func(o *origin) {
				o.mix(2)
				edges, parts := o.siblings(count), int(by/feed.SegmentDuration*feed.PartsPerSegment)+2
				viewed := edges[:1]
				if count > 1 {
					viewed = edges[ownersPerRoom:]
				}
				o.followAt(viewed, 40)
				cost := func(of func()) (reads, asks int64) {
					count := func(sign int64) {
						reads += sign * o.reads.Load()
						for _, s := range edges {
							asks += sign * s.heads.owners.asked.Load()
						}
					}
					count(-1)
					of()
					count(1)
					return reads, asks
				}
				usualReads, usualAsks := cost(func() { o.followAt(viewed, parts) })
				var delay time.Duration
				reads, asks := cost(func() { delay = o.pause(viewed, by) })
				t.Logf("%d edges, %v late: %d reads and %d requests, against %d and %d; announced after %v",
					count, by, reads, asks, usualReads, usualAsks, delay)
				if reads > usualReads || asks > usualAsks || delay > pollTick {
					t.Fail()
				}
				if late := o.followAt(viewed, 4); late > 2*pollTick || o.hints.Load() != 0 {
					t.Errorf("afterwards a part came %v late, and %d keys are still watched", late, o.hints.Load())
				}
			})
		}
	}
}

func TestALateRoomGoesOnWithoutItsHints(t *testing.T) {
	withOrigin(t, func(o *origin) {
		o.mix(2)
		edges := o.siblings(1)
		o.followAt(edges, 4)
		o.hintsLost.Store(true)
		if delay := o.pause(edges, 5*time.Second); delay > feed.SegmentDuration+pollTick {
			t.Errorf("the part was announced after %v", delay)
		}
	})
}

func TestALateRoomThatNobodyWaitsForIsNotWatched(t *testing.T) {
	withOrigin(t, func(o *origin) {
		o.mix(2)
		o.expect(o.edge()("r/index.m3u8?_HLS_msn=1&_HLS_part=0"), http.StatusServiceUnavailable, "has not advanced")
		if o.hints.Load() != 1 {
			t.Fatal("the room is not watched")
		}
		if time.Sleep(blockLimit); o.hints.Load() != 0 {
			t.Error("the room is still watched")
		}
	})
}

func TestALateRoomsDeletionIsNoticedAtOnce(t *testing.T) {
	withOrigin(t, func(o *origin) {
		o.mix(2)
		time.AfterFunc(1500*time.Millisecond, func() {
			_, _ = o.ledger.Do(o.t.Context(), ledger.Txn{Then: []ledger.Op{ledger.Put(ledger.HeadKey("r"), nil)}})
		})
		r := o.edge()("r/index.m3u8?_HLS_msn=1&_HLS_part=0")
		if r.Code == http.StatusOK || r.took > 1500*time.Millisecond+2*pollTick || o.hints.Load() != 0 {
			t.Errorf("the viewer got %d after %v, and %d keys are still watched", r.Code, r.took, o.hints.Load())
		}
	})
}

// crowdedLedger takes 200 ms for a request that reads any room but "r".
type crowdedLedger struct{ *origin }

func (l crowdedLedger) Do(ctx context.Context, t ledger.Txn) (ledger.Result, error) {
	for _, op := range t.Then {
		if strings.HasPrefix(op.Key, ledger.HeadKey("late")) {
			time.Sleep(200 * time.Millisecond)
			break
		}
	}
	return l.origin.Do(ctx, t)
}

func TestTwoThousandLateRoomsThatGoOnHoldUpNoOtherRoom(t *testing.T) {
	withOrigin(t, func(o *origin) {
		o.mix(2)
		ctx, lateHead := o.t.Context(), o.head
		h := newHeads(crowdedLedger{o}, o, nil, func() clock.Time { return clock.At(time.Now()) })
		commitLate := func(id room.ID) {
			_, _ = o.ledger.Do(ctx, ledger.Txn{Then: []ledger.Op{ledger.Put(ledger.HeadKey(id), lateHead.Encode())}})
		}
		var late []room.ID
		for i := range 2000 {
			late = append(late, room.ID(fmt.Sprint("late", i)))
			commitLate(late[i])
		}
		go h.follow(ctx)
		var viewers sync.WaitGroup
		for _, id := range late {
			viewers.Go(func() {
				for _, err := h.await(ctx, id, 2); err != nil; {
					_, err = h.await(ctx, id, 2)
				}
			})
		}
		o.mix(10)
		_, _ = h.fresh(ctx, "r")
		lateHead = o.head
		for _, id := range late {
			commitLate(id)
		}
		var announced time.Time
		next := o.head.Next
		viewers.Go(func() { _, _ = h.await(ctx, "r", next); announced = time.Now() })
		o.mix(1)
		committed := time.Now()
		if viewers.Wait(); announced.Sub(committed) > 2*pollTick {
			t.Errorf("the room that is on time was announced %v after its commit", announced.Sub(committed))
		}
	})
}

func TestALateRoomIsOnTimeAgainInWhicheverOrderTwoReadsEnd(t *testing.T) {
	early, late := firstLag+pollTick, firstLag+4*pollTick // from the part's capture to the start of each read
	for _, order := range [][]time.Duration{{early, late}, {late, early}} {
		withOrigin(t, func(o *origin) {
			o.mix(2)
			before, beforeRead := o.head, time.Now()
			o.add()
			captured := o.head.CapturedAt(o.head.Next).UTC()
			time.Sleep(time.Until(captured.Add(late + pollTick)))

			h := newHeads(o, o, o.fetch, func() clock.Time { return clock.At(time.Now()) })
			defer h.endHints()
			h.mu.Lock()
			defer h.mu.Unlock()
			w := h.watch("r")
			h.learn(w, &before, beforeRead)
			w.misses = quickLooks
			h.noteLateness(w)
			for _, began := range order {
				h.learnAfter(time.Since(captured.Add(began)), w, &o.head, captured.Add(began))
			}
			if w.late() {
				t.Errorf("after reads that began at %v, the room is still late", order)
			}
		})
	}
}
