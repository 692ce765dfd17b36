package mixer

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

func TestWhatARelaySaysItHasDroppedReachesTheRoom(t *testing.T) {
	withRig(t, func(ends [2]*farEnd, r *rig, wait func() time.Duration) {
		var told feed.Offsets
		r.lock.Lock()
		r.deliver = func(run trunk.Run, watermark clock.Time) {
			told = append(told, feed.Offset{Source: run.Source, Before: watermark})
		}
		r.lock.Unlock()
		ends[0].set(func(f *farEnd) { f.lost = 7 })
		wait()
		r.lock.Lock()
		defer r.lock.Unlock()
		if told.Of(feed.LossOf(ends[0].source())) != 7 {
			t.Errorf("the room gets the watermarks %v", told)
		}
	})
}

func TestALossIsCommittedWithTheOffsetThatPassesItAndOutlastsTheMixer(t *testing.T) {
	s := newTaping(t, false)
	s.run(3 * time.Second)
	lost := s.now
	s.room.Watermark(feed.LossOf(1), lost)
	for range 2 {
		for end := s.now.Add(3 * time.Second); s.now < end; s.commit() {
			if s.step(); s.head.Offsets.Saves(1, lost) {
				t.Fatalf("the offsets %v speak for what the relay has dropped", s.head.Offsets)
			}
		}
		s.takeOver()
	}
	if !s.head.Offsets.Saves(1, lost.Add(4*time.Second)) {
		t.Errorf("the offsets %v have not gone on after the loss", s.head.Offsets)
	}
}
