package mixer

import (
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/mixer/deadline"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/sys/clock"
)

func TestAPartThatWasUnderWayAtARefusalDoesNotEndTheCatchingUp(t *testing.T) {
	var u Urgency
	u.Resume()
	for i, lag := range []time.Duration{0, 8 * time.Second, 2 * deadline.Tolerance} {
		if u.Cut(0, lag); !u.CatchingUp() {
			t.Fatalf("after %d parts, the room counts as on time", i+1)
		}
	}
	if u.Cut(0, 0); u.CatchingUp() {
		t.Error("a room that is on time again still counts as catching up")
	}
}

// A timetable is one cutter and its rooms, in virtual time. It takes the parts in the order that cutDue gives them.
type timetable struct {
	now   clock.Time
	rooms []*timedRoom
}

type timedRoom struct {
	urgency    Urgency
	due, ready clock.Time
	cuts       []clock.Time
	worstLag   time.Duration
}

// add adds rooms that are behind by so much, with their phases spread over a part. Unless they are taken over, they have been on time here.
func (tt *timetable) add(n int, behind time.Duration, takenOver bool) []*timedRoom {
	for i := range n {
		r := &timedRoom{due: tt.now.Add(feed.PartLength*time.Duration(i)/time.Duration(n) - behind), ready: tt.now}
		if r.urgency.Resume(); !takenOver {
			r.urgency.Cut(r.due.Add(-feed.PartLength), 0)
		}
		tt.rooms = append(tt.rooms, r)
	}
	return tt.rooms[len(tt.rooms)-n:]
}

// run cuts for a while. Each part takes a millisecond.
func (tt *timetable) run(length time.Duration) {
	for end := tt.now.Add(length); tt.now < end; tt.now = tt.now.Add(time.Millisecond) {
		var next *timedRoom
		var first order
		var triage Triage
		for _, r := range tt.rooms {
			triage.Count(&r.urgency, r.due, tt.now)
		}
		for _, r := range tt.rooms {
			o := order{due: r.due, rank: triage.Rank(&r.urgency, r.due, max(r.due, r.ready), tt.now)}
			if max(r.due, r.ready) <= tt.now && (next == nil || byRank(o, first) < 0) {
				next, first = r, o
			}
		}
		if next != nil {
			lag := tt.now.Sub(next.due)
			next.urgency.Cut(next.due, lag)
			next.due, next.ready = next.due.Add(feed.PartLength), tt.now
			next.cuts, next.worstLag = append(next.cuts, tt.now), max(next.worstLag, lag)
		}
	}
}

func TestLateRoomsTakeTurnsBehindTheRoomsThatAreOnTime(t *testing.T) {
	for name, test := range map[string]struct {
		behind    time.Duration
		takenOver bool
	}{
		"a takeover":           {time.Second, true},
		"a late takeover":      {20 * time.Second, true},
		"a relay that is back": {20 * time.Second, false},
	} {
		t.Run(name, func(t *testing.T) {
			tt := timetable{now: opening}
			onTime := tt.add(100, 0, false)
			late := append(slices.Clone(tt.add(150, test.behind, test.takenOver)), tt.add(150, 2*test.behind, test.takenOver)...)
			tt.run(2 * time.Second)
			for _, r := range onTime {
				if r.worstLag > 5*time.Millisecond {
					t.Fatalf("a room that was on time waited %v", r.worstLag)
				}
			}
			lastFirst, firstSecond := opening, tt.now
			for _, r := range late {
				if len(r.cuts) < 2 {
					t.Fatalf("a late room got %d parts", len(r.cuts))
				}
				lastFirst, firstSecond = max(lastFirst, r.cuts[0]), min(firstSecond, r.cuts[1])
			}
			if firstSecond < lastFirst {
				t.Errorf("a late room got its second part %v before another got its first", lastFirst.Sub(firstSecond))
			}
		})
	}
}

func TestALateRoomWhoseReplayComesLastGoesBeforeThoseThatHaveHadAPart(t *testing.T) {
	tt := timetable{now: opening}
	tt.add(300, 10*time.Second, true)
	tt.run(time.Second)
	last := tt.add(1, 10*time.Second, true)[0]
	if tt.run(time.Millisecond); len(last.cuts) != 1 {
		t.Error("another room had one more part first")
	}
}

func TestALateRoomGoesOnBesideRoomsThatOverfillItsMixer(t *testing.T) {
	tt := timetable{now: opening}
	tt.add(600, 0, false)
	late := tt.add(1, 10*time.Second, true)[0]
	tt.run(20 * time.Second)
	last := opening
	for _, at := range append(late.cuts, tt.now) {
		if at.Sub(last) > 3*time.Second {
			t.Fatalf("the late room had no part for %v", at.Sub(last))
		}
		last = at
	}
}

// The rooms would need 1.2 cutters for 3 s. If those that fell behind first lost their place, they would stall for the others' sake.
func TestAShortOverloadDelaysAllRoomsAlike(t *testing.T) {
	tt := timetable{now: opening}
	rooms := tt.add(600, 0, false)
	tt.run(3 * time.Second)
	for _, r := range rooms {
		if r.worstLag > feed.PartLength+5*time.Millisecond || tt.now.Sub(r.due) > feed.PartLength+5*time.Millisecond {
			t.Fatalf("a room was %v late, and is %v late", r.worstLag, tt.now.Sub(r.due))
		}
	}
}

// Claims are answered in batches, so the replays come in no order. A room's wait for its first part counts from when that was due.
func TestOfATakeoverTheRoomsThatHaveWaitedLongestGoFirst(t *testing.T) {
	tt := timetable{now: opening}
	tt.add(50, 0, false)
	late := tt.add(400, 700*time.Millisecond, true)
	for i, r := range late {
		r.ready = opening.Add(time.Duration(i*7919%150) * time.Millisecond)
	}
	tt.run(time.Second)
	for _, r := range late {
		if r.worstLag > 870*time.Millisecond {
			t.Fatalf("a room was %v late, and the latest was 700 ms late when it had up to 150 ms to wait for its replay", r.worstLag)
		}
	}
}

// The rooms need 97% of the cutter, which then loses 150 ms in every 5 s, as to a collection.
func TestRoomsThatANearlyFullMixerTakesOverDoNotStayOnTheBrinkOfAStall(t *testing.T) {
	tt := timetable{now: opening}
	onTime, late := tt.add(365, 0, false), tt.add(120, 1300*time.Millisecond, true)
	tt.run(3 * time.Second)
	for _, r := range late {
		r.worstLag = 0
	}
	for range 4 {
		tt.now = tt.now.Add(150 * time.Millisecond)
		tt.run(4850 * time.Millisecond)
	}
	worst := func(rooms []*timedRoom) (lag time.Duration) {
		for _, r := range rooms {
			lag = max(lag, r.worstLag)
		}
		return lag
	}
	if worst(onTime) > deadline.Loan+160*time.Millisecond || worst(late) > deadline.Reserve/2 {
		t.Errorf("the rooms that were on time were up to %v late, and after 3 s the others up to %v", worst(onTime), worst(late))
	}
}
