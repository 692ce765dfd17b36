package relay

import (
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/media/avc"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// withhold has the relays receive none of some video packets of a guest's for a time, however often they are sent.
// They are counted from the guest's next packet.
func (g *guest) withhold(span time.Duration, packets ...rtc.Seq) {
	first, until := g.active.seq[rtc.Video], g.cell.now.Add(span)
	g.active.withheld = func(h rtc.Header) bool {
		return g.cell.now < until && h.SSRC == rtc.VideoSSRC && slices.Contains(packets, h.Seq-first)
	}
}

// video returns what a guest has got in their first slot, in the order of the numbers. It fails the test
// unless the packets of each frame share a timestamp, which is later than that of the frame before.
func (g *guest) video() []rtc.Packet {
	g.cell.Helper()
	packets := slices.SortedFunc(slices.Values(g.active.got[rtc.Video]), func(a, b rtc.Packet) int { return int(a.Seq - b.Seq) })
	for i, p := range packets[1:] {
		same, step := readFrameTag(p.Payload).Frame == readFrameTag(packets[i].Payload).Frame, int32(p.Time-packets[i].Time)
		if same && step != 0 || !same && step <= 0 {
			g.cell.Fatalf("packet %d is %d ticks after packet %d; of the same frame: %v", p.Seq, step, packets[i].Seq, same)
		}
	}
	return packets
}

func gaps(packets []rtc.Packet) int {
	return int(packets[len(packets)-1].Seq-packets[0].Seq) + 1 - len(packets)
}

// Each frame has two packets, so these lose a head, a tail, both around a marker, and whole frames.
func TestVideoPassesAHoleWhichIsThenFilledInItsOwnFrame(t *testing.T) {
	for _, lost := range [][]rtc.Seq{{0}, {1}, {1, 2}, {0, 1}, {0, 1, 2, 3}, {0, 3, 4}} {
		c, guests := startStock(t, rtc.StockFormats, clean, clean)
		listener, speaker := guests[0], guests[1]
		speaker.spread, speaker.keyEvery = 0, 0
		since := c.now
		speaker.withhold(400*ms, lost...)
		if c.run(420 * ms); gaps(listener.video()) != len(lost) {
			t.Errorf("with %v lost, the listener has %d gaps", lost, gaps(listener.video()))
		}
		if c.run(time.Second); gaps(listener.video()) != 0 {
			t.Errorf("with %v lost, a hole was not filled", lost)
		}
		c.expectAll(since, 700*ms, guests...)
	}
}

func TestAHoleThatIsNeverFilledCostsOneKeyframe(t *testing.T) {
	for _, relay := range []int{primary, standby} {
		c, guests := startStock(t, rtc.StockFormats, clean, clean)
		listener, speaker := guests[0], guests[1]
		listener.move(relay)
		c.run(4 * time.Second)
		speaker.keyEvery, speaker.keyRequests = 0, nil
		speaker.withhold(time.Hour, 1)
		c.run(3 * time.Second)
		since := c.now
		c.run(time.Second)
		c.expectAll(since, 200*ms, guests...)
		slot := &listener.active.relay.core.byAddr[listener.active.addr].listener.videos[0]
		if n := gaps(listener.video()); n != 1 || len(speaker.keyRequests) != 1 || slot.firstHole != 0 {
			t.Errorf("at the %s: %d gaps, %d keyframe requests, and the slot waits for %d",
				relayNames[relay], n, len(speaker.keyRequests), slot.firstHole)
		}
	}
}

func TestAnOutageLeavesNoHoles(t *testing.T) {
	c, guests := startStock(t, rtc.StockFormats, clean, clean)
	guests[1].up.loss = 1
	c.run(1200 * ms)
	guests[1].up.loss = 0
	if c.run(3 * time.Second); gaps(guests[0].video()) != 0 {
		t.Errorf("the listener has %d gaps", gaps(guests[0].video()))
	}
}

func TestNoHoleIsFilledAfterAMuteOrAKick(t *testing.T) {
	t.Parallel()
	for _, op := range []room.Op{room.Mute, room.Kick} {
		for wait := 200 * ms; wait < 500*ms; wait += 5 * ms { // The packet comes long after the change, or in the same tick.
			c, guests := startStock(t, rtc.StockFormats, clean, clean)
			listener, speaker := guests[0], guests[1]
			speaker.withhold(300*ms, 0)
			c.run(wait)
			c.change(op, speaker.id)
			c.run(clean.delay + ms)
			got := len(listener.video())
			if c.run(time.Second); len(listener.video()) != got {
				t.Errorf("a packet left after a %v that came %v after the loss", op, wait)
			}
		}
	}
}

func TestVideoGoesOnAfterAMoveAcrossAHole(t *testing.T) {
	for mover := range 2 {
		c, guests := startStock(t, rtc.StockFormats, clean, clean)
		guests[1].withhold(time.Hour, 1)
		c.run(250 * ms)
		guests[mover].move(standby)
		c.run(2 * time.Second)
		since := c.now
		c.run(time.Second)
		c.expectAll(since, 200*ms, guests...)
		guests[0].video()
	}
}

// The layer stops within a frame, of which the listener has had a part.
func TestASlotLeavesALayerWhoseLastFrameNeverEnds(t *testing.T) {
	c, cam, listener := startSimulcast(t, clean, 1)
	top := cam.layer(high)
	for len(top.queue) != 1 {
		c.run(ms)
	}
	top.queue, top.stopped = nil, true
	clear(top.sent)
	c.run(2 * time.Second)
	listener.expectHeight(middle)
}

func TestALayerWhoseKeyframesNeedSeveralNumbersIsForwardedInWholeFrames(t *testing.T) {
	c, guests := startStock(t, rtc.StockFormats, clean, clean)
	listener, speaker := guests[0], guests[1]
	l := c.relays[primary].core.rooms[0].seats[1].video.layers[0]
	speaker.withhold(time.Hour, 0)
	c.run(300 * ms)
	hole := l.chain.scanned

	// The sender's first keyframe without parameter sets turns out to be the packet that is missing.
	var in avc.Ingress
	in.UseSets([][]byte{{0x67, 0x42, 0xc0, 0x0c, 0xd9, 0x01, 0x41, 0xfb, 0x01, 0x10}, {0x68, 0xcb, 0x83, 0xcb, 0x20}})
	var key trunk.Packet
	l.get(hole+1, &key)
	read := avc.Packet{Seq: hole, Payload: append([]byte{0x65, 0x88}, make([]byte, 100)...)}
	key.Seq, key.Marker, key.Key = hole, false, in.Take(&read)
	if key.Payload = read.Payload; !wrapped(&key) {
		t.Fatal("the keyframe is not wrapped")
	}
	c.relays[primary].core.rooms[0].seats[1].accept(c.now, l.stream, &key, false)
	before := len(listener.active.got[rtc.Video])
	speaker.withhold(400*ms, 0)
	c.run(400 * ms)
	after := listener.active.got[rtc.Video][before:]
	sets := slices.IndexFunc(after, func(p rtc.Packet) bool { return avc.FindSPS(p.Payload) != nil })
	if sets < 0 || after[sets+1].Payload[0] != 0x65 || gaps(after[sets:]) != 0 {
		t.Errorf("the slot did not start again from that keyframe, or has left another hole")
	}
}

func TestRunsOfLossDoNotTakeEveryCopy(t *testing.T) {
	t.Parallel()
	link := lossy
	link.run = 3
	c, guests := startStock(t, rtc.StockFormats, link, link, link, link)
	c.relays[primary].core.pace = load(0.7).pace()
	since := c.now
	c.run(40 * time.Second)
	if delays := videoDelays(guests, since, c.now.Add(-time.Second)); delays[len(delays)*99/100] > 350*ms {
		t.Errorf("video took %v at p99", delays[len(delays)*99/100])
	}
}
