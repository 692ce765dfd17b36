package bucket

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kiteline.dev/kiteline/internal/sys/clock"
)

// insistTogether makes a hundred requests, 100 ms apart. It returns when the last was answered, and how many tries there were.
func insistTogether(t *testing.T, serve func(ctx context.Context, at time.Duration)) (last time.Duration, tries int64) {
	synctest.Test(t, func(t *testing.T) {
		w, began := newWatchdog(), time.Now()
		var sent atomic.Int64
		var requests sync.WaitGroup
		for range 100 {
			time.Sleep(100 * time.Millisecond)
			requests.Go(func() {
				_, err := insist(t.Context(), w, func(ctx context.Context) (any, error) {
					sent.Add(1)
					serve(ctx, time.Since(began))
					return nil, ctx.Err()
				})
				if err != nil {
					t.Error(err)
				}
			})
		}
		requests.Wait()
		last, tries = time.Since(began), sent.Load()
	})
	return last, tries
}

func TestRequestsThatS3ForgotAreAnsweredSoonAfterItIsBack(t *testing.T) {
	const outage = 15 * time.Second
	last, _ := insistTogether(t, func(ctx context.Context, at time.Duration) {
		if at < outage {
			<-ctx.Done()
		}
	})
	if last > outage+2*time.Second {
		t.Errorf("after an outage of %v, the last answer came at %v", outage, last)
	}
}

func TestAnS3ThatIsSlowForAllGetsLittleMoreWork(t *testing.T) {
	if _, tries := insistTogether(t, func(ctx context.Context, _ time.Duration) { clock.Sleep(ctx, 5*time.Second) }); tries > 120 {
		t.Errorf("100 requests were sent %d times", tries)
	}
}
