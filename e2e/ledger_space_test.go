package e2e

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/space"
)

//e2e:cores 2
func TestHostsWhoRewriteTheLargestMetadataDoNotFillTheSmallestControlDisks(t *testing.T) {
	c := planCell(t)
	c.flagControl("--seat-timeout=0", "--node-rooms=100")
	onSmallDisks(t, space.Amount{Bytes: 256 << 20, Inodes: 20_000}, c.ofRole(ledger.Control))
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	largest := strings.Repeat("<", 4096) // Each takes six bytes of JSON.
	var hosts sync.WaitGroup
	var taken atomic.Int64
	for range 8 {
		r := await(t, "a room", c.openWithoutID)
		for via := range c.API {
			hosts.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
				defer cancel()
				for ctx.Err() == nil {
					if _, err := c.operator.Via(via).As(r.HostToken).SetMetadata(ctx, r.ID, largest); err == nil {
						taken.Add(1)
					}
				}
			})
		}
	}
	hosts.Wait()
	if await(t, "a room after the rewrites", c.openWithoutID); taken.Load() < 80 {
		t.Errorf("only %d changes were taken", taken.Load())
	}
}
