package relay

import (
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/wire/trunk"
)

// A turnLog is a pipe that notes the watermark with which each turn of a replay ends.
type turnLog struct{ turns *[]trunk.Message }

func (turnLog) backlog() int { return 0 }

func (l turnLog) send(batch []byte) []byte {
	for m := new(trunk.Message); len(batch) > 0; {
		size, _ := m.Read(batch)
		if batch = batch[size:]; m.Kind == trunk.Current || m.Kind == trunk.Reached {
			*l.turns = append(*l.turns, *m)
		}
	}
	return nil
}

// askForReplays opens a trunk with a mixer's subscription for each age. The subscriptions are numbered from 0.
func (r *testRelay) askForReplays(turns *[]trunk.Message, ages ...time.Duration) {
	from, now := newSubscriber(turnLog{turns}), r.cell.now
	r.core.attach(from)
	for id, age := range ages {
		since := now.Add(r.core.lead - age)
		r.core.request(now, from, trunk.Request{Verb: trunk.Subscribe, ID: uint32(id), Room: testRoom, Epoch: 1, Since: since})
	}
}

func TestReplaysTakeAQuarterOfALoopHoweverManyTrunksAsk(t *testing.T) {
	for _, trunks := range []int{1, 10} {
		c, _ := start(t, clean)
		r := c.relays[primary]
		var turns []trunk.Message
		for range trunks {
			r.askForReplays(&turns, slices.Repeat([]time.Duration{time.Second}, 500/trunks)...)
		}
		r.turnCost = ms
		if c.run(stepEvery); len(turns) > 12 {
			t.Errorf("with %d trunks, one step spent %d ms on replays", trunks, len(turns))
		}
		turns = nil
		if c.run(time.Second); len(turns) < 245 || len(turns) > 255 {
			t.Errorf("with %d trunks, replays took %d ms of 1 s, want 250", trunks, len(turns))
		}
	}
}

func TestALateLoopReplaysOnlyWhatKeepsTheFeedsGoing(t *testing.T) {
	c, _ := start(t, clean)
	r := c.relays[primary]
	r.punctual, r.turnCost = 0, ms
	r.core.shedder.backlog = 2 * maxLateness
	var turns []trunk.Message
	r.askForReplays(&turns, slices.Repeat([]time.Duration{time.Second}, 100)...)
	listeners := r.testSubscriber(trunk.Peer, c.now)
	if c.run(replayPatience - 2*stepEvery); len(turns) > 0 || !listeners.current {
		t.Errorf("a late loop sent %d replays to a mixer, want none; it served the other relay's listeners: %v", len(turns), listeners.current)
	}
	if c.run(time.Second); len(turns) < 40 || len(turns) > 60 {
		t.Errorf("a loop that stayed late spent %d ms of 1 s on replays, want about 50", len(turns))
	}
}

func TestRoomsOnTimeAreReplayedFirstAndEveryLateRoomGetsOnePartBeforeAnyGetsTwo(t *testing.T) {
	c, _ := start(t, clean)
	c.run(4 * time.Second)
	r, asked := c.relays[primary], c.now.Add(roomLead)
	var turns []trunk.Message
	ages := []time.Duration{2500 * ms, 500 * ms, 3500 * ms, 1200 * ms, 3 * time.Second}
	r.askForReplays(&turns, ages...)
	r.turnCost = 3 * ms
	c.run(time.Second)
	var order []uint32
	for _, turn := range turns {
		order = append(order, turn.ID)
		if span := turn.UpTo.Sub(asked.Add(-ages[turn.ID])); turn.Kind == trunk.Reached && (span < 1200*ms || span > 1700*ms) {
			t.Errorf("the first turn of replay %d covered %v, want enough for one part", turn.ID, span)
		}
	}
	if want := []uint32{3, 1, 2, 4, 0, 2, 4, 0}; !slices.Equal(order, want) {
		t.Errorf("the replays had their turns in the order %v, want %v", order, want)
	}
}

func TestAReplayInTwoTurnsHasEveryPacket(t *testing.T) {
	c, guests := start(t, clean, clean)
	c.run(4 * time.Second)
	since := c.now.Add(-3 * time.Second)
	c.relays[primary].turnCost = 50 * ms
	mixer := c.relays[primary].subscribe(trunk.Request{Epoch: 1}, since)
	if c.run(20 * ms); mixer.current || mixer.reached == 0 {
		t.Fatalf("the first turn has ended the replay, or has not come")
	}
	until := mixer.reached.Add(-clean.delay - 10*ms)
	expectReceived(c, mixer.got, since, until, 10*ms, guests...)
	c.run(time.Second)
	expectReceived(c, mixer.got, since, mixer.upTo.Add(-50*ms), 10*ms, guests...)
}

func TestALoopThatStaysLateStillCopiesItsLogToANewStandby(t *testing.T) {
	c, _ := start(t, clean)
	r := c.relays[primary]
	r.punctual, r.core.shedder.backlog = 0, 2*maxLateness
	for range 5 { // Each meets the loop's rare turns in another phase of its ticks.
		copied := r.testSubscriber(trunk.Log, c.now)
		if c.run(time.Second + 3*stepEvery); !copied.current {
			t.Fatal("the log has not been copied after 1 s")
		}
		copied.Close()
	}
}

// Each loop orders only its own replays. A trunk that another loop keeps half full must leave that room to first parts.
func TestFurtherPartsWaitWhileOtherLoopsFillTheTrunk(t *testing.T) {
	c, _ := start(t, clean)
	c.run(4 * time.Second)
	mixer := c.relays[primary].subscribe(trunk.Request{Epoch: 1}, c.now.Add(-3*time.Second))
	mixer.queued = replayBacklog / 2
	if c.run(replayPatience / 2); mixer.reached == 0 || mixer.current {
		t.Errorf("the first part has been sent: %v; the rest too: %v", mixer.reached != 0, mixer.current)
	}
	mixer.queued = 0
	if c.run(2 * stepEvery); !mixer.current {
		t.Error("the rest has not followed once the trunk was free")
	}
}
