package relay

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/control/health"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/heartbeat"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

func TestALoopWithLongStepsIsStillInTime(t *testing.T) {
	t.Parallel()
	c, guests := start(t, lossy, lossy, lossy, lossy, lossy, lossy)
	r := c.relays[primary]
	r.core.pace = load(1).pace()
	c.run(10 * time.Second)
	r.stepEvery = 3 * stepEvery
	since := c.now
	c.run(10 * time.Second)
	until := c.now
	c.run(time.Second)
	for _, from := range guests[1:] {
		if share := guests[0].share(from, true, since, until, 400*ms); share < 0.97 {
			t.Errorf("%.0f%% of speaker %d's video was in time", 100*share, from.id)
		}
	}
	for _, video := range []bool{false, true} {
		var sum, pairs float64
		for _, to := range guests {
			for _, from := range guests {
				if to != from {
					sum, pairs = sum+to.share(from, video, since, until, 400*ms), pairs+1
				}
			}
		}
		if sum < 0.99*pairs {
			t.Errorf("%.2f%% of all frames were in time (video: %v)", 100*sum/pairs, video)
		}
	}
}

func TestALateLoopGivesUpListenersVideoAndNothingElse(t *testing.T) {
	c, guests := start(t, clean, clean)
	r := c.relays[primary]
	for _, g := range guests {
		g.keyEvery, g.keyRequests = 0, nil
	}
	mixer, since := r.testSubscriber(trunk.Local, c.now), c.now
	r.punctual = 0
	c.run(4 * time.Second)
	until := since.Add(3 * time.Second)
	audio, video := guests[0].share(guests[1], false, since, until, 125*ms), guests[0].share(guests[1], true, since, until, time.Second)
	if audio < 1 || video > 0 {
		t.Errorf("a listener got %.0f%% of the audio and %.0f%% of the video", 100*audio, 100*video)
	}
	mixed := map[frameID]bool{}
	for _, p := range mixer.got {
		mixed[frameID{p.Speaker, p.Video, p.Frame}] = true
	}
	for id, captured := range guests[1].captured {
		if captured >= since && captured < until && !mixed[id] {
			t.Fatalf("the mixer did not get %+v", id)
		}
	}
	if requests, shed := len(guests[1].keyRequests), r.core.counts[countShed]; requests > 0 || shed != 1 {
		t.Errorf("the loop made %d keyframe requests, and counted %d shed rooms", requests, shed)
	}

	r.punctual = -1
	c.run(time.Second)
	since = c.now
	c.run(time.Second)
	c.expectAll(since, 125*ms, guests...)
}

func TestALoopThatIsLateForAMomentOnlyDelaysVideo(t *testing.T) {
	c, guests := start(t, clean, clean)
	r, since, requests := c.relays[primary], c.now, len(guests[1].keyRequests)
	r.punctual = 0
	c.run(200 * ms)
	r.punctual = -1
	c.run(time.Second)
	if c.expectAll(since, 325*ms, guests...); len(guests[1].keyRequests) > requests {
		t.Error("it cost a keyframe")
	}
}

func TestTheNewestRoomsLoseTheirVideoFirst(t *testing.T) {
	r := newCell(t).relays[primary]
	for _, opened := range []clock.Time{3, 1, 4, 2} {
		r.core.carry(epoch, roomSpec{room: room.ID(rune('0' + opened)), opened: opened, primary: true})
	}
	r.punctual = 2
	r.core.step(epoch)
	for _, s := range r.core.rooms {
		if withheld := s.withheld != 0; withheld != (s.spec.opened > 2) {
			t.Errorf("room %s had its video withheld: %v", s.spec.room, withheld)
		}
	}
}

func TestALoopSendsNoNACKsWhileDatagramsWait(t *testing.T) {
	c, _ := start(t, lossy, lossy)
	core := c.relays[primary].core
	for _, core.shedder.backlog = range []time.Duration{ms, 0} {
		core.counts[countNACKed] = 0
		if c.run(time.Second); (core.counts[countNACKed] == 0) != (core.shedder.backlog > 0) {
			t.Errorf("with a backlog of %v, it asked for %d packets", core.shedder.backlog, core.counts[countNACKed])
		}
	}
}

// A queue models a socket and its reader, in steps of maxLateness.
type queue struct {
	shedder
	now     clock.Time
	waiting []float64 // for each step's arrivals, the steps that a whole core needs to read them
}

// run has the loop work with a share of a core, and returns the longest backlog and the most lots dropped.
func (q *queue) run(d time.Duration, cpu float64) (longest time.Duration, most int) {
	const audio, video = 0.1, 0.3 // of a core
	for range d / maxLateness {
		q.now = q.now.Add(maxLateness)
		q.waiting = append(q.waiting, audio+video*(1-float64(q.dropped())/rtc.Lots))
		for left := cpu; left > 0 && len(q.waiting) > 0; {
			if left, q.waiting[0] = left-q.waiting[0], q.waiting[0]-left; left >= 0 {
				q.waiting = q.waiting[1:]
			}
		}
		if cpu > 0 {
			q.observe(q.now, time.Duration(len(q.waiting))*maxLateness, 0)
		}
		longest, most = max(longest, q.backlog), max(most, q.dropped())
	}
	return longest, most
}

func TestIncomingVideoIsDroppedOnlyWhileTheLoopCannotReadIt(t *testing.T) {
	q := queue{now: epoch}
	q.run(400*ms, 0)
	if _, most := q.run(time.Second, 0.75); most > 0 {
		t.Errorf("one stall cost %d lots of video", most)
	}
	for range 20 { // A step that sends video leaves a backlog, which the next clears.
		q.run(3*maxLateness, 0)
		q.run(maxLateness, 0.5)
		if _, most := q.run(5*maxLateness, 1); most > 0 {
			t.Fatalf("a loop that keeps catching up dropped %d lots of video", most)
		}
	}
	if longest, most := q.run(20*time.Second, 0.25); longest > 400*ms || most == 0 {
		t.Errorf("on a quarter of a core, datagrams waited for %v, and at most %d lots were dropped", longest, most)
	}
	if q.run(3*time.Second, 1); q.behind() {
		t.Errorf("3 s after its CPU came back, the loop still drops %d lots", q.dropped())
	}
}

// The host takes the core again each time that the loop begins to catch up.
func TestShortBacklogsInASocketWithRoomCostNoVideo(t *testing.T) {
	q := queue{now: epoch}
	for range 20 {
		for range 5 {
			q.run(maxLateness, 0)
			if _, most := q.run(maxLateness, 0.1); most > 0 {
				t.Fatalf("a backlog of %v cost %d lots of video", q.backlog, most)
			}
		}
		q.run(400*ms, 1)
	}
}

func TestALateLoopTakesItsOwnDelayForNoListenersQueue(t *testing.T) {
	c, guests := startStock(t, rtc.StockFormats, clean, clean)
	r, listener := c.relays[primary], guests[0]
	// The loop reads all that comes, but its packets leave long after the step that timed them began.
	r.punctual, listener.down.delay = 0, clean.delay+100*ms
	c.run(3 * time.Second)
	r.punctual, listener.down.delay = -1, clean.delay
	if c.run(2 * time.Second); r.core.counts[countCongestions] > 0 {
		t.Error("the listener's bandwidth estimate was lowered")
	}
}

// A loop that is late for 300 ms in every 400 must not answer its own lateness with FEC.
func TestALateLoopSendsNoMoreFEC(t *testing.T) {
	t.Parallel()
	var sent [2]uint64
	for i, late := range []bool{false, true} {
		c := newCell(t)
		c.offerFormats(rtc.StockFormats)
		for range 6 {
			c.join(lossy)
		}
		c.run(5 * time.Second)
		r := c.relays[primary]
		before := r.core.counts
		for range 25 {
			if late {
				r.punctual = 0
			}
			c.run(300 * ms)
			r.punctual = -1
			c.run(100 * ms)
		}
		sent[i] = r.core.counts[countFEC] - before[countFEC]
		t.Logf("late %v: %d FEC packets for %d forwarded", late, sent[i], r.core.counts[countForwarded]-before[countForwarded])
	}
	if sent[1] > sent[0]*5/4 {
		t.Error("a loop that lacks CPU has given itself more work")
	}
}

// The loop has time for the video of all its rooms but the newest.
func TestARelayThatShedsVideoSaysThatItIsLate(t *testing.T) {
	const rooms = 20
	r := newCell(t).relays[primary]
	for i := range clock.Time(rooms) {
		r.core.carry(epoch, roomSpec{room: room.ID(rune('a' + i)), opened: i, primary: true})
	}
	now := epoch
	for r.punctual = rooms - 1; now.Sub(epoch) < 5*time.Second; now = now.Add(idleTick) {
		r.served = 0
		r.core.step(now)
	}
	report := heartbeat.Report{Lateness: maxLateness + r.core.videoLateness(now)}
	if !health.Late(ledger.Relay, &report) {
		t.Errorf("a room has had no video for 5 s, and the relay's lateness is only %v", report.Lateness)
	}
}
