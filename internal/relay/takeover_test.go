package relay

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// A takeoverCost is what a mixer's death has cost the primary of one room, in bytes of payload.
type takeoverCost struct {
	// live is what a subscriber was sent, as it arrived, of the span that the successor needs. That span begins at the
	// head's end, and for each speaker's video at the keyframe before that.
	live     int
	replayed int
	repeated int // packets that the replay had more than once
}

// headAge is how far the head's end is behind the present when a mixer reports a commit.
const headAge = time.Second

// takeOver kills the mixer of a room of six, whose successor subscribes after a delay. The first mixer had been
// committing for some time, a given lag behind the present.
func takeOver(t *testing.T, lag, committing, delay time.Duration) (c *cell, successor *testSubscriber, cost takeoverCost) {
	c = newCell(t)
	c.openStores(1 << 30)
	for range 6 {
		c.join(clean)
	}
	r := c.relays[primary]
	witness := r.testSubscriber(trunk.Local, c.now)
	sizes := payloadSizes(witness)
	first := []*testSubscriber{r.subscribe(trunk.Request{Epoch: 1}, c.now), c.relays[standby].subscribe(trunk.Request{Epoch: 1}, c.now)}
	c.keepUp(committing, lag, first...)
	head := c.now.Add(-lag)
	for _, mixer := range first {
		mixer.Close()
	}
	c.run(delay)

	successor, until := r.subscribe(trunk.Request{Epoch: 2}, head), c.now
	for c.run(20 * ms); !successor.current; c.run(20 * ms) {
		successor.progress(max(head, successor.reached), head)
	}
	successor.expectAll(head, until.Add(-100*ms), c.guests...)
	got := map[frameTag]bool{}
	for _, p := range successor.got {
		if cost.replayed += sizes[p.frameTag]; got[p.frameTag] {
			cost.repeated++
		}
		got[p.frameTag] = true
	}
	for _, g := range c.guests {
		keyed := lastKeyframe(witness, g, head)
		if missed := successor.missed(g, true, keyed, head); missed > 0 {
			t.Errorf("the replay lacks %d frames since the keyframe of speaker %d", missed, g.id)
		}
		for tag, size := range sizes {
			if tag.Speaker == g.id && (tag.Captured >= head || tag.Video && tag.Captured >= keyed) {
				cost.live += size
			}
		}
	}
	return c, successor, cost
}

// payloadSizes returns a map that the subscriber fills with the size of each packet that it gets.
func payloadSizes(t *testSubscriber) map[frameTag]int {
	sizes, deliver := map[frameTag]int{}, t.deliver
	t.deliver = func(run trunk.Run) {
		for p := range run.Packets() {
			sizes[readFrameTag(p.Payload)] = len(p.Payload)
		}
		deliver(run)
	}
	return sizes
}

func lastKeyframe(t *testSubscriber, g *guest, before clock.Time) (captured clock.Time) {
	for _, p := range t.got {
		if p.Speaker == g.id && p.NAL == nalKey && p.Captured <= before {
			captured = max(captured, p.Captured)
		}
	}
	return captured
}

func TestAReplayIsLittleMoreThanItsSpanHoweverLateTheTakeover(t *testing.T) {
	t.Parallel()
	// With the longer lag the commits were overdue already, so the store has more than the replay needs.
	for lag, delays := range map[time.Duration][]time.Duration{
		headAge:   {0, 1200 * ms, 2600 * ms, 3500 * ms, 8 * time.Second, 20 * time.Second},
		2500 * ms: {0, 5 * time.Second},
	} {
		for _, delay := range delays {
			t.Run(fmt.Sprintf("lag=%v/delay=%v", lag, delay), func(t *testing.T) {
				t.Parallel()
				if _, _, cost := takeOver(t, lag, 10*time.Second, delay); cost.replayed > cost.live*13/10 || cost.repeated > 0 {
					t.Errorf("%+v", cost)
				}
			})
		}
	}
}

func TestATakeoverOfThreeSecondsWritesOnlyTheStandbysCopy(t *testing.T) {
	t.Parallel()
	// The tail begins a generation every 2 s, and the speakers send keyframes as often.
	for committing := 10 * time.Second; committing < 12*time.Second; committing += 500 * ms {
		t.Run(committing.String(), func(t *testing.T) {
			t.Parallel()
			c, successor, cost := takeOver(t, headAge, committing, 3*time.Second)
			c.keepUp(8*time.Second, headAge, successor, c.relays[standby].subscribe(trunk.Request{Epoch: 2}, c.now))
			own, copied := c.relays[primary].core.store.Counts(), c.relays[standby].core.store.Counts()
			if own.Written > 0 || own.InMemory > 0 || copied.Written < int64(cost.live)*9/10 {
				t.Errorf("for a span of %d bytes, the primary's store has %+v, and the standby's %+v", cost.live, own, copied)
			}
		})
	}
}

// An encoder's audio is dated after its arrival if its video is slow, so that the two are mixed together.
func TestNoTurnOfAReplayPassesAPacketThatIsDatedAfterItsArrival(t *testing.T) {
	const postponed = time.Second
	c, guests := start(t, clean)
	r, since := c.relays[primary], c.now
	encoder := r.core.rooms[0].open(0, trunk.NewStream(1, 99), true)
	var arrivals []clock.Time
	for ; c.now.Sub(since) < 3*time.Second; c.run(20 * ms) {
		p := trunk.Packet{Seq: int64(len(arrivals)), Payload: make([]byte, 1000)}
		p.Capture, arrivals = c.now.Add(postponed), append(arrivals, c.now)
		encoder.history.Append(c.now, &p)
	}
	r.turnCost = 50 * ms
	mixer, got := r.subscribe(trunk.Request{Epoch: 1}, since), 0
	mixer.deliver = func(run trunk.Run) {
		if run.Stream == encoder.id && run.Speaker == guests[0].id {
			got += len(run.Records) / (trunk.RecordHeader + 1000)
		}
	}
	if c.run(20 * ms); mixer.current || got == 0 || got < len(arrivals) && arrivals[got] <= mixer.reached {
		t.Errorf("the first turn has %d packets, and its watermark is %v after the first", got, mixer.reached.Sub(since))
	}
}

// A batchSizes is a pipe that notes the size of each batch.
type batchSizes []int

func (*batchSizes) backlog() int { return 0 }

func (b *batchSizes) send(batch []byte) []byte {
	*b = append(*b, len(batch))
	return batch[:0]
}

// A larger batch would not be reused, so each room's replay would take fresh memory.
func TestALongReplayComesInBatchesOfTheUsualSize(t *testing.T) {
	for _, age := range []time.Duration{3500 * ms, 7 * time.Second} { // from the histories, and from the store
		c, _ := withStores(t, 1<<30)
		r, since := c.relays[primary], c.now
		c.run(age)
		sizes := new(batchSizes)
		mixer := newSubscriber(sizes)
		r.core.attach(mixer)
		r.core.request(c.now, mixer, trunk.Request{Verb: trunk.Subscribe, Room: testRoom, Epoch: 2, Since: since.Add(roomLead)})
		if c.run(100 * ms); slices.Max(*sizes) < batchSize || slices.Max(*sizes) > batchSize+trunk.MaxRun {
			t.Errorf("a replay of %v has batches of %v bytes", age, *sizes)
		}
	}
}
