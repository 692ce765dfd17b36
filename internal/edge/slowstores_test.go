package edge

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"kiteline.dev/kiteline/internal/recording/feed"
)

func TestAFetchIsAbandonedEarlyOnlyIfNoOtherSucceeds(t *testing.T) {
	for _, othersSucceed := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			c := newCache(1<<20, func(ctx context.Context, ref feed.Ref) ([]byte, error) {
				select {
				case <-time.After(time.Duration(ref.Size) * time.Second):
					return nil, nil
				case <-ctx.Done():
					return nil, ctx.Err()
				}
			})
			defer c.saved.StopAllGoroutines()
			defer time.Sleep(flightTimeout) // A fetch outlasts its viewer.
			if othersSucceed {
				go func() { _, _ = c.read(t.Context(), feed.Ref{Size: 1}) }()
			}
			if _, err := c.read(t.Context(), feed.Ref{Size: 3}); (err == nil) != othersSucceed || c.lost.Load() == othersSucceed {
				t.Errorf("others succeed: %v; a fetch of 3 s ends with %v, and the stores count as lost: %v", othersSucceed, err, c.lost.Load())
			}
		})
	}
}
