package member

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"time"
)

const (
	// A disk is timed by a few small syncs, so that one slow sync means nothing.
	paceSamples  = 3
	paceInterval = 200 * time.Millisecond
	// slowSync is where a leader's disk starts to show in the feed's delay: a
	// commit waits for about three of its syncs.
	slowSync = 25 * time.Millisecond
	// Disks of one kind under one load differ by less than this.
	slowerBy = 4
)

// pace is how long the last few syncs on a member's disk took. It is zero until
// they have been timed.
type pace struct{ Fastest, Slowest time.Duration }

// successor returns a voter to which the leader, self, should hand over because
// its own disk is far slower, or -1. Raft replaces a leader whose disk has
// stopped, but keeps one that only delays every commit.
func (s survey) successor(self int) int {
	own, r := s[self].Pace.Fastest, s[self].Roster
	if own < slowSync || r == nil {
		return -1
	}
	for i, peer := range s {
		if peer.Pace != (pace{}) && peer.Pace.Slowest*slowerBy < own && r.trusts(i, peer.ID) {
			return i
		}
	}
	return -1
}

// timeDisk keeps the member's pace current until ctx is done.
func (m *Member) timeDisk(ctx context.Context) {
	f, err := os.Create(filepath.Join(m.cfg.Dir, "pace"))
	if err != nil {
		return // etcd will say what is wrong with the disk.
	}
	defer func() { _ = f.Close() }()
	var took [paceSamples]time.Duration
	for i := 0; ctx.Err() == nil; i++ {
		start := time.Now()
		if _, err := f.WriteAt([]byte{byte(i)}, 0); err == nil && f.Sync() == nil {
			took[i%paceSamples] = time.Since(start)
			m.pace.Store(&pace{slices.Min(took[:]), slices.Max(took[:])})
		}
		sleep(ctx, paceInterval)
	}
}
