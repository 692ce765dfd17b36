package packetlog

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/space"
)

// The store needs its disk only in an outage, which is too late to learn that the disk does not work. So a
// DiskWatch probes the disk regularly.

// The disk is probed every probeEvery, and counts as hanging if a probe takes probeTimeout.
const probeEvery, probeTimeout = 5 * time.Second, 20 * time.Second

// A DiskWatch follows whether a store's disk would take speech.
type DiskWatch struct{ last atomic.Pointer[diskState] }

type diskState struct {
	free, size space.Amount
	full       bool
	at         time.Time
}

// WatchDisk starts a DiskWatch, which lasts until ctx ends.
func (s *Store) WatchDisk(ctx context.Context) *DiskWatch {
	w, dir := new(DiskWatch), filepath.Dir(s.dir)
	measure := func(failed error) {
		_, size, _ := s.Space(dir)
		free, leave, err := s.spaceLeft()
		w.last.Store(&diskState{free, size, failed != nil || err != nil || !free.Covers(leave), time.Now()})
	}
	measure(nil)
	go func() {
		for probe := filepath.Join(dir, "probe"); clock.Sleep(ctx, probeEvery); {
			measure(errors.Join(os.WriteFile(probe, []byte{0}, 0o600), s.syncFile(probe), os.Remove(probe)))
		}
	}()
	return w
}

// State returns the disk's free space and size, and whether it is too full for speech, has failed or hangs. It never waits.
func (w *DiskWatch) State() (free, size space.Amount, full bool) {
	last := w.last.Load()
	return last.free, last.size, last.full || time.Since(last.at) > probeEvery+probeTimeout
}
