package relay

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/relay/packetlog"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// A stall's backlog leaves a slot's timestamps ahead of the clock, by as much as the first packet was older than it seemed.
// If that is near maxLead, the link's jitter takes the packets that follow back and forth across the limit.
func TestASlotSendsAllAudioSoonAfterABacklogOfAnyLength(t *testing.T) {
	const packets, jitter = 200, 30 * ms
	began := clock.Time(time.Hour)
	for backlog := 300 * ms; backlog < 500*ms; backlog += 5 * ms {
		var slot audioSlot
		from := &stream{audio: track{history: new(packetlog.History), index: make([]packetlog.Position, firstAudioIndex)}}
		var last uint32
		for n := range int64(packets) {
			captured := began.Add(time.Duration(n) * usualPacket)
			now := max(began.Add(backlog), captured.Add(time.Duration(n%4)*jitter/3))
			p := trunk.Packet{Seq: n + 1}
			p.Time, p.Capture = p.Codec().Ticks(captured), now
			h, sent := slot.forward(now, from, &p)
			if !sent && now.Sub(began) > backlog+time.Second/2 {
				t.Errorf("%v after a backlog of %v, the slot still leaves audio out", now.Sub(began)-backlog, backlog)
				break
			}
			if sent && n > 0 && int32(h.Time-last) <= 0 {
				t.Errorf("after a backlog of %v, the timestamps step back", backlog)
			}
			if sent {
				last = h.Time
			}
		}
	}
}
