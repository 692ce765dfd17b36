package store

import (
	"context"

	"golang.org/x/time/rate"
)

// A store copies the packs that it lacks only as fast as its disk and its link can spare, because after the loss of a zone
// every remaining store does so at once, while it also takes a larger share of the new packs. Rates are in bytes a second.
const (
	// maxRestoreRate refills a disk faster than a thousand rooms fill it.
	maxRestoreRate = 128 << 20
	// minRestoreRate lets a repair finish even on a disk that is always slow.
	minRestoreRate = 8 << 20
	// spareDiskShare is the share that a repair takes of what new packs leave of the disk's speed. The store's peers read about as much.
	spareDiskShare = 0.4
	// linkShare is the share that a repair takes of the link's speed.
	linkShare = 0.15
	// minRestoreCost is what a small pack counts as, in bytes, since its syncs cost the disk more than its bytes.
	minRestoreCost = 64 << 10
	// restoreBurst is how many bytes may be copied at once after a pause.
	restoreBurst = 4 << 20
)

// awaitTurn waits until a pack of this size, which has just been copied, is paid for.
func (a *auditor) awaitTurn(ctx context.Context, size int) error {
	self, _ := a.mirror.Node(a.name)
	a.pace.SetLimit(a.gauge.restoreRate(self.Resources.LinkMbps))
	for left := max(size, minRestoreCost); left > 0; left -= restoreBurst {
		if err := a.pace.WaitN(ctx, min(left, restoreBurst)); err != nil {
			return err
		}
	}
	return nil
}

// restoreRate returns how fast the store may copy packs now. linkMbps is 0 if the link's speed is not known.
// The rate falls in proportion once new packs take longer than easyLag to sync.
func (g *gauge) restoreRate(linkMbps float64) rate.Limit {
	g.mu.Lock()
	defer g.mu.Unlock()
	limit := float64(maxRestoreRate)
	if g.capacity > 0 {
		limit = min(limit, spareDiskShare*(g.capacity-g.load))
	}
	if linkMbps > 0 {
		limit = min(limit, linkShare*linkMbps*1e6/8)
	}
	if g.lag > easyLag {
		limit *= float64(easyLag) / float64(g.lag)
	}
	return rate.Limit(max(limit, minRestoreRate))
}
