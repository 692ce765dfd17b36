package relay

import (
	"cmp"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/clock"
)

// Admission goes by a forecast, and cores can be taken away. A loop that cannot keep
// up would lose packets of every room, and the requests for those would add to its
// work. So it sends no pictures in its newest rooms, which is half of what a room
// costs. Their sound and their feeds go on, and the older rooms are on time again.
const (
	// Rooms are shed after shedAfter steps in a row have each taken lateStep, which is
	// about a second. A shorter lapse does less harm than shedding would.
	lateStep  = longestRead
	shedAfter = 8
	// shedShare is the part of the rooms that is shed at a time: one in this many.
	shedShare = 8
	// Below restoreLoad, one room gets its pictures back every restoreEvery.
	restoreLoad  = 0.9
	restoreEvery = 50 * time.Millisecond
)

// shedding is a core's memory of being overloaded.
type shedding struct {
	behind   int // steps in a row
	restored clock.Time
}

// cope is told after each step how long it took, and how busy the loop is.
func (c *core) cope(now clock.Time, took time.Duration, busy load) {
	s := &c.shedding
	if s.behind++; took < lateStep {
		s.behind = 0
	}
	switch {
	case s.behind >= shedAfter:
		s.behind = shedAfter / 2
		c.shed()
	case busy < restoreLoad && now.Sub(s.restored) >= restoreEvery:
		s.restored = now
		c.restore()
	}
}

func (c *core) shed() {
	shown := slices.DeleteFunc(slices.Clone(c.stages), func(s *stage) bool {
		_, listening := s.attendance()
		return s.shed || listening == 0
	})
	slices.SortFunc(shown, func(a, b *stage) int { return cmp.Compare(b.charge.opened, a.charge.opened) })
	for _, s := range shown[:(len(shown)+shedShare-1)/shedShare] {
		s.shed = true
		c.counts[countShed]++
	}
}

func (c *core) restore() {
	var oldest *stage
	for _, s := range c.stages {
		if s.shed && (oldest == nil || s.charge.opened < oldest.charge.opened) {
			oldest = s
		}
	}
	if oldest != nil {
		oldest.shed = false
	}
}
