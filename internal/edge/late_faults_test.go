package edge

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
)

func TestALateRoomIsAnnouncedSoonAfterAnyCutFromTheLedger(t *testing.T) {
	for seed := range uint64(60) {
		withOrigin(t, func(o *origin) {
			random := rand.New(rand.NewPCG(seed, 1))
			within := func(d time.Duration) time.Duration { return time.Duration(random.Int64N(int64(d))) }
			o.mix(2)
			edges := o.siblings([]int{1, 8}[seed%2])
			viewed := edges[len(edges)-1:]
			o.followAt(viewed, 6)
			from, lasts, lateBy := within(4*time.Second), within(8*time.Second), within(10*time.Second)
			o.hintsLost.Store(seed%3 == 0)
			healed := time.Now().Add(from + lasts)
			time.AfterFunc(from, func() { o.ledgerCut.Store(true) })
			time.AfterFunc(from+lasts, func() { o.ledgerCut.Store(false) })
			delay := o.pause(viewed, lateBy)
			if delay = min(delay, time.Since(healed)); delay > feed.SegmentDuration+3*pollTick {
				t.Errorf("seed %d: with a cut of %v from %v on, a part that was %v late was announced after %v", seed, lasts, from, lateBy, delay)
			}
			for time.Since(healed) < feed.SegmentDuration || time.Since(o.head.CapturedAt(o.head.Next).UTC()) > feed.SegmentDuration {
				o.mix(1)
			}
			o.hintsLost.Store(false)
			o.followAt(viewed, 2)
			if late := o.followAt(viewed, 4); late > 3*pollTick || o.hints.Load() != 0 {
				t.Errorf("seed %d: afterwards a part came %v late, and %d keys are still watched", seed, late, o.hints.Load())
			}
		})
	}
}

func TestALateRoomsEndAndDeletionNeedNoHint(t *testing.T) {
	for _, count := range []int{1, 8} {
		withOrigin(t, func(o *origin) {
			o.mix(2)
			edges := o.siblings(count)
			o.followAt(edges, 4)
			o.hintsLost.Store(true)
			var viewers sync.WaitGroup
			next := fmt.Sprintf("r/index.m3u8?_HLS_msn=%d&_HLS_part=0", o.head.Next.Segment())
			for _, s := range edges {
				viewers.Go(func() {
					for get(s.hls, next).Code == http.StatusServiceUnavailable {
						time.Sleep(time.Millisecond)
					}
				})
			}
			time.Sleep(5 * time.Second)
			o.head.Ended = true
			o.commit()
			_ = ledger.DeleteRecordings(o.t.Context(), o.ledger, feed.PackID{}, "r")
			_ = ledger.AwaitLeases(o.t.Context(), time.Now())
			for _, s := range edges {
				o.expect(get(s.hls, "r/0.m4s"), http.StatusNotFound, "no such room")
			}
			if viewers.Wait(); o.hints.Load() != 0 {
				t.Errorf("%d keys are still watched", o.hints.Load())
			}
		})
	}
}
