package relay

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/capture"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/trunk"
)

// Neither device names its client. The first is muted before a round trip has dated it, and the second's clock is 5 s ahead.
func TestTheClockOfADeviceThatRejoinsBackdatesNothingOfTheFirst(t *testing.T) {
	t.Parallel()
	c, _ := start(t, clean)
	g, mixer := c.join(clean), c.bothSources()
	c.run(5 * time.Second)
	first := c.relays[standby].core.byAddr[g.ends[standby].addr]
	c.change(room.Mute, g.id)
	muted := c.now
	c.run(time.Second)
	g.move(standby)
	g.active.report(c.now)
	c.run(60 * ms)
	g.stall(time.Minute)
	c.run(300 * ms)
	c.change(room.Leave, g.id)
	c.change(room.Join, g.id)
	p := trunk.Packet{Bounds: capture.Bounds{Capture: c.now, Sender: capture.SenderTimeAt(c.now.Add(5 * time.Second))}}
	first.tie = capture.Bounds{}
	before := first.stragglers.late.bounds()
	first.room.noteRun(c.now, &trunk.Run{Speaker: g.id, Stream: first.streamID(0), Records: p.Append(nil)})
	if first.parting == nil || first.tie.Sender != 0 || first.stragglers.late.bounds() != before || first.stragglers.early.Sender == p.Sender {
		t.Errorf("the first device's connection is not parted, or goes by the second's clock: %+v", first.parting)
	}
	c.run(5 * time.Second)
	if leaked, _ := mixer.share(g, false, muted, c.now); leaked > 0 {
		t.Errorf("the mixer has %.2f of the mute", leaked)
	}
}
