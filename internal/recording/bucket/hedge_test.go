package bucket

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

func TestSlowStoresGetFewHedges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const reads, stores = 10_000, 9
		_, p := newPatience(prometheus.NewRegistry())
		var tries atomic.Int32
		var running sync.WaitGroup
		for range reads {
			running.Go(func() {
				err := p.hedge(t.Context(), stores, &running, func(int) {}, func(int) (bool, error) {
					tries.Add(1)
					time.Sleep(time.Second)
					return true, nil
				})
				if err != nil {
					t.Error(err)
				}
			})
			time.Sleep(time.Millisecond)
		}
		if running.Wait(); tries.Load() > reads*5/4 {
			t.Errorf("%d reads took %d tries", reads, tries.Load())
		}
	})
}
