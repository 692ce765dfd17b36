package mixer

import (
	"runtime"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/media/synthetic"
	"kiteline.dev/kiteline/internal/mixer/publish"
	"kiteline.dev/kiteline/internal/node"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc/capture"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// Nothing is committed or spooled, as when the stores and the mixer share a full disk. A relay sends a replay from long ago
// only a few seconds ahead of the mixer's next part, so a room that has asked for one stops growing.
// The test is not parallel, since it reads the heap.
func TestARoomWhoseFeedIsHeldLeavesItsPacketsWithTheRelays(t *testing.T) {
	withRig(t, func(ends [2]*farEnd, r *rig, _ func() time.Duration) {
		r.close()
		m := &mixer{node: &node.Node{Clock: clock.New()}, relays: r.cell, assignments: map[room.ID]*assignment{}}
		p := m.take("held", r.placement, synthetic.NewEngine(feed.Thin))
		p.placement, p.claimed, p.room.profile = r.placement, true, feed.Thin
		m.change(p, func(now clock.Time) {
			p.room.Seat(now, room.Seats{}, 1)
			p.room.Hear(now, publish.Outcome{Kind: publish.Resume, Head: feed.Head{Profile: feed.Thin}, Turn: 1})
		})
		for p.due != 0 {
			time.Sleep(p.due.Sub(m.node.Clock.Now()))
			m.change(p, func(now clock.Time) { p.room.Cut(now) })
		}
		needed := p.since
		const packetSize, replayLead = 1000, 8 * time.Second
		sent := 0
		ends[0].set(func(f *farEnd) {
			f.speech = func() (run trunk.Run) {
				now := m.node.Clock.Now()
				if sent++; f.since == needed && now.Sub(needed) > replayLead {
					return run
				}
				packet := trunk.Packet{Seq: int64(sent), Bounds: capture.Bounds{Capture: now}, Payload: make([]byte, packetSize)}
				return trunk.Run{Speaker: 1, Stream: trunk.NewStream(1, 1), Records: packet.Append(nil)}
			}
		})
		// measure returns the live heap, and the bytes that the relay has got from the speaker.
		measure := func() (heap, spoken float64) {
			var stats runtime.MemStats
			runtime.GC()
			runtime.GC() // A pool's contents outlive one collection.
			runtime.ReadMemStats(&stats)
			ends[0].set(func(*farEnd) { spoken = float64(sent * packetSize) })
			return float64(stats.HeapAlloc), spoken
		}
		expectAfter := func(hold time.Duration, subscriptions int) {
			t.Helper()
			for m.node.Clock.Now().Sub(needed) < hold {
				time.Sleep(round)
				m.cutDue(false)
			}
			for _, end := range ends {
				end.set(func(f *farEnd) {
					// The first subscription was the rig's own.
					if got := len(f.scopes) - 1; got != subscriptions || len(f.open) != 1 || (f.since == needed) != (got > 1) {
						t.Errorf("after %v, %s has had %d subscriptions, want %d; %d are open, and the last begins %v before the next part's packets",
							hold, f.relay.name, got, subscriptions, len(f.open), needed.Sub(f.since))
					}
				})
			}
		}
		expectAfter(keptInput-time.Second, 1)
		expectAfter(keptInput+time.Second, 2)
		heapBefore, spokenBefore := measure()
		expectAfter(10*time.Minute, 2)
		if heap, spoken := measure(); heap-heapBefore >= (spoken-spokenBefore)/10 {
			t.Errorf("the heap has grown by %.0f bytes, while the speaker has sent %.0f", heap-heapBefore, spoken-spokenBefore)
		}
		runtime.KeepAlive(m)
	})
}
