package control

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestAnImageWaitsForOneOfAnotherRoomsAtMost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const largest = 2 * time.Second
		d := newDecoder()
		flooding, stop := context.WithCancel(t.Context())
		var uploads sync.WaitGroup
		for range maxUploads - 1 {
			uploads.Go(func() {
				for release, err := d.acquire(flooding, "busy"); err == nil; release, err = d.acquire(flooding, "busy") {
					time.Sleep(largest)
					release(largest)
				}
			})
		}
		for range 20 {
			time.Sleep(7 * time.Second)
			began := time.Now()
			if must(d.acquire(t.Context(), "quiet"))(time.Millisecond); time.Since(began) > largest {
				t.Errorf("a small image waited for %v", time.Since(began))
			}
		}
		stop()
		uploads.Wait()
		time.Sleep(time.Hour)
		if must(d.acquire(t.Context(), "later"))(0); len(d.rooms) != 1 {
			t.Errorf("the node keeps the queues of %d rooms", len(d.rooms))
		}
	})
}
