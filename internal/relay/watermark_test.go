package relay

import (
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// The loop's thread is stopped between reading the socket and giving a watermark, so that passes what has come meanwhile.
// The loop then works through that backlog. The mixer commits the watermark, and dies, alone or with the relay.
func TestWhatALateLoopReadsAfterAWatermarkIsNotTakenForSaved(t *testing.T) {
	t.Parallel()
	for _, relayDies := range []bool{false, true} {
		c, guests := withStores(t, 1<<30)
		r := c.relays[primary]
		mixer := r.subscribe(trunk.Request{Epoch: 1}, c.now)
		c.keepUp(time.Second, 0, mixer)

		type waiting struct {
			rtc.Datagram
			arrived clock.Time
		}
		var socket []waiting
		stopped := c.now
		r.dead, r.spy = true, func(e *end, data []byte) {
			socket = append(socket, waiting{rtc.Datagram{Addr: e.addr, Data: data}, c.now})
		}
		c.run(300 * ms)
		r.core.step(c.now)
		c.run(ms)
		given := mixer.upTo
		for some := range slices.Chunk(slices.Clone(socket), len(socket)/4+1) {
			c.run(60 * ms)
			for _, d := range some {
				r.core.receive(d.arrived, d.Datagram)
			}
			r.core.shedder.backlog = c.now.Sub(some[len(some)-1].arrived)
			r.core.step(c.now)
			r.core.store.Work()
		}
		if given.Sub(stopped) < 300*ms {
			t.Fatalf("the watermark is only %v past the last read", given.Sub(stopped))
		}

		mixer.Close()
		offsets := feed.Offsets{{Source: 1, Before: given.Add(r.core.lead)}}
		if relayDies {
			r.restart()
		} else {
			r.core.drop(c.now, testRoom)
		}
		mixer.got = nil
		r.core.store.End(testRoom, offsets)
		if u := r.core.store.Late(1); u != nil {
			for _, run := range u.Logs[0].Runs {
				mixer.deliver(run.Run)
			}
		}
		mixer.expectAll(stopped, given.Add(-100*ms), guests...)
	}
}
