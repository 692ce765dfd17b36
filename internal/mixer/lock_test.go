package mixer

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

func TestARoomThatIsBeingCutHoldsUpNoOtherRoomsReplay(t *testing.T) {
	withRig(t, func(ends [2]*farEnd, r *rig, _ func() time.Duration) {
		r.lock.Lock()
		before, other := r.runs.Load(), &intake{room: "other", lock: new(roomLock), deliver: func(trunk.Run, clock.Time) {}}
		other.follow(&r.placement, r.cell, 0)
		time.Sleep(time.Second)
		ends[0].set(func(f *farEnd) { f.cut = true })
		if other.readers[0].own.Queued() || r.runs.Load() != before {
			t.Error("the other room has had no replay, or the locked room was given packets")
		}
		r.lock.Unlock()
		r.lock.Lock()
		defer r.lock.Unlock()
		if got := r.runs.Load() - before; got != 20 {
			t.Errorf("the room got %d of the 20 runs that came meanwhile", got)
		}
	})
}
