package relay

import (
	"bytes"
	"context"
	"io"
	"net"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/wire/trunk"
)

func TestOnlyTheFirstLoopsTickOnATrunkThatHasNoSubscriptionWithThem(t *testing.T) {
	for _, index := range []uint8{0, firstLoops} {
		c, guests := start(t, clean)
		r := c.relays[primary]
		r.core.index = index
		mixer := r.mixer(1, c.now)
		c.run(time.Second)
		mixer.ask(trunk.Request{Verb: trunk.Unsubscribe})
		c.run(time.Second)
		if ticks := c.now.Sub(mixer.ticked) < 2*exportEvery; ticks != (index == 0) {
			t.Errorf("loop %d ticks with no subscription: %v", index, ticks)
		}
		since := c.now
		mixer.got = nil
		mixer.ask(trunk.Request{Verb: trunk.Subscribe, Room: testRoom, Epoch: 1, Since: since.Add(roomLead)})
		if c.run(3 * stepEvery); mixer.upTo < since.Add(-exportEvery) {
			t.Errorf("on loop %d, a new subscription's watermark is %v old", index, c.now.Sub(mixer.upTo))
		}
		c.run(time.Second)
		expectReceived(c, mixer.got, since, mixer.upTo.Add(-50*ms), 10*ms, guests...)
	}
}

func TestATrunksWriterThatIsBehindSendsEveryBatchInOrder(t *testing.T) {
	pipe := &trunkPipe{full: make(chan []byte, maxBatches)}
	var want []byte
	for i := range 200 {
		batch := bytes.Repeat([]byte{byte(i)}, 1+i*i*i%(2*batchSize))
		want = append(want, batch...)
		pipe.send(batch)
	}
	ours, theirs := net.Pipe()
	pipe.conn, pipe.wrote = ours, func() {}
	ctx, stop := context.WithCancel(t.Context())
	go func() {
		defer stop()
		got := make([]byte, len(want))
		if _, err := io.ReadFull(theirs, got); err != nil || !bytes.Equal(got, want) {
			t.Errorf("the subscriber got other bytes than were sent: %v", err)
		}
	}()
	if pipe.write(ctx); pipe.backlog() != 0 {
		t.Errorf("%d bytes count as unwritten", pipe.backlog())
	}
}
