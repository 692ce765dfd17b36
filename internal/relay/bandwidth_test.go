package relay

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/lab/knownbug"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// The transport-cc extension's id for each kind, as a listener's offer has them.
var (
	chromiumIDs = [rtc.Kinds]uint8{rtc.Audio: 3, rtc.Video: 3}
	firefoxIDs  = [rtc.Kinds]uint8{rtc.Video: 3}
)

// startCameras returns a cell of speakers who send three layers, and a last one who listens on a link, as browsers do.
// Only the first talks.
func startCameras(t *testing.T, cameras int, link wire, ids [rtc.Kinds]uint8) (*cell, []*camera, *guest) {
	c := newRealCell(newCell(t))
	c.random = rand.New(rand.NewPCG(7, uint64(ids[0])))
	c.offer().Slots = [rtc.Kinds]int{} // They need not see each other.
	cams := make([]*camera, cameras)
	for i := range cams {
		cams[i] = c.joinWithCamera(clean, low, middle, high)
		cams[i].guest.silent = i > 0
	}
	formats := rtc.StockFormats
	formats.SlotVideo, formats.SlotTransportCC = rtc.VideoFormats{rtc.VP8: {Type: 120, RTX: 121}}, ids
	c.offerFormats(formats)
	listener := c.join(link)
	c.run(5 * time.Second)
	return c, cams, listener
}

// seen returns how many frames a listener has got whole in a slot, of those captured since a time, and the height of the last.
func (g *guest) seen(slot int, since clock.Time) (frames, height int) {
	parts := map[mark]uint16{}
	for _, p := range g.active.got[slot*rtc.Kinds+int(rtc.Video)] {
		if len(p.Payload) == 0 {
			continue
		}
		m := readMark(p.Payload)
		m.Part = 0
		if parts[m]++; parts[m] == m.Parts && m.Captured >= since {
			frames, height = frames+1, int(m.Height)
		}
	}
	return frames, height
}

// expectLayers runs on for 5 s, and fails unless the listener's first slots then move at their full frame rates in these layers.
func (g *guest) expectLayers(want ...encoding) {
	c := g.cell
	c.Helper()
	since := c.now
	c.run(5 * time.Second)
	for slot, e := range want {
		if frames, height := g.seen(slot, since); height != e.size.Y || frames < 130/e.every {
			c.Errorf("slot %d got %d frames in 5 s, the last with %d lines; want %d lines", slot, frames, height, e.size.Y)
		}
	}
}

func TestACappedListenerGetsAudioThenEveryoneThenTheTalkerSharp(t *testing.T) {
	for _, ids := range [][rtc.Kinds]uint8{chromiumIDs, firefoxIDs} {
		t.Run(fmt.Sprint(ids), func(t *testing.T) {
			t.Parallel()
			c, cams, listener := startCameras(t, 3, clean, ids)
			expectAudio := func(from *camera, since clock.Time) {
				t.Helper()
				if got := listener.share(from.guest, false, since, c.now.Add(-time.Second), 200*ms); got != 1 {
					t.Errorf("at %d kbit/s, %.1f%% of the audio came within 200 ms", listener.down.kbps, 100*got)
				}
			}
			listener.down.kbps = 1000
			c.run(4 * time.Second)
			since := c.now
			listener.expectLayers(middle, low, low)
			expectAudio(cams[0], since)

			cams[0].guest.silent, cams[2].guest.silent, since = true, false, c.now
			c.run(5 * time.Second)
			listener.expectLayers(low, low, middle)
			expectAudio(cams[2], since)

			listener.down.kbps = 150
			c.run(3 * time.Second)
			since = c.now
			c.run(10 * time.Second)
			expectAudio(cams[2], since)

			listener.down.kbps = 0
			c.run(15 * time.Second)
			listener.expectLayers(high, high, high)
			for _, cam := range cams {
				c.expectCalm(cam.guest.keyRequests)
			}
		})
	}
}

func TestRandomLossCostsABrowserNoLayer(t *testing.T) {
	t.Parallel()
	c, _, listener := startCameras(t, 2, wire{delay: 40 * ms, jitter: 60 * ms, loss: 0.15}, chromiumIDs)
	c.run(20 * time.Second)
	if counts := c.relays[primary].core.counts; counts[countCongestions] > 0 || counts[countProbeBytes] > 0 {
		t.Errorf("%d congestions, and %d bytes of probes", counts[countCongestions], counts[countProbeBytes])
	}
	listener.expectLayers(high, high)
}

func TestAFullRoomStaysUnderTheCeiling(t *testing.T) {
	t.Parallel()
	c, _, listener := startCameras(t, room.Slots, lossy, chromiumIDs)
	c.run(5 * time.Second)
	received := listener.active.stock.bytes
	clear(received)
	listener.expectLayers(middle)
	bits := 0
	for _, bytes := range received {
		bits += 8 * bytes
	}
	if bits/5 > galleryCeiling {
		t.Errorf("the listener got %d bit/s", bits/5)
	}
	for slot := range room.Slots {
		if frames, _ := listener.seen(slot, c.now.Add(-2*time.Second)); frames < 25 {
			t.Errorf("slot %d got %d frames in 2 s", slot, frames)
		}
	}
}

// On so narrow a link the queue drops most of the sender reports whose echoes would show it.
func TestWithoutTransportCCAFourfoldOverloadIsFoundInSeconds(t *testing.T) {
	t.Parallel()
	c, guests := start(t, clean, clean, clean, clean, clean)
	listener, talker := guests[0], guests[3]
	for _, g := range guests {
		g.silent = g != talker
	}
	listener.down.kbps = 250
	since := c.now
	c.run(91 * time.Second)
	if got := listener.share(talker, false, since, c.now.Add(-time.Second), 400*ms); got < 0.92 {
		t.Errorf("%.1f%% of the audio came within 400 ms", 100*got)
	}
}

// stall has a listener take in no media for one span after another. Between two spans they take a few packets,
// and after the last all the rest. That is how a client that is short of CPU behaves, or a phone whose radio is busy.
func stall(c *cell, g *guest, between int, spans ...time.Duration) {
	var held []rtc.Header
	e := g.active
	for i, d := range spans {
		e.stock.drop = func(p rtc.Packet) bool { held = append(held, rtc.Header{SSRC: p.SSRC, Seq: p.Seq}); return true }
		c.run(d)
		e.stock.drop = func(rtc.Packet) bool { return false }
		n := min(between, len(held))
		if i == len(spans)-1 {
			n = len(held)
		}
		for _, key := range held[:n] {
			e.receiveMedia(slices.Clone(e.seen[key]))
		}
		held = held[n:]
	}
}

// A listener's link has no cap and loses nothing. They stall for 280 ms in all, which is too short for a move.
// In one piece that is harmless.
func TestAShortStallIsNotCongestion(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		between int
		spans   []time.Duration
	}{{0, []time.Duration{280 * ms}}, {4, []time.Duration{100 * ms, 180 * ms}}, {16, []time.Duration{140 * ms, 140 * ms}}} {
		c := newCell(t)
		c.offerFormats(rtc.StockFormats)
		listener, guests := c.join(clean), []*guest{c.join(clean), c.join(clean), c.join(clean), c.join(clean), c.join(clean)}
		c.run(5 * time.Second)
		since, estimate := c.now, &c.relays[primary].core.byAddr[listener.active.addr].listener.link.Bandwidth
		stall(c, listener, test.between, test.spans...)
		least, freeze := estimate.Rate(), time.Duration(0)
		for range 1500 {
			c.run(10 * ms)
			least = min(least, estimate.Rate())
		}
		for _, from := range guests {
			last := since
			for frame := range from.frames[rtc.Video] {
				if at := listener.whole[frameID{from.id, true, frame}]; at > last {
					freeze, last = max(freeze, at.Sub(last)), at
				}
			}
			freeze = max(freeze, c.now.Sub(last))
		}
		t.Logf("stalls of %v with %d packets between: lowest estimate %.0f kbit/s, longest freeze %v",
			test.spans, test.between, least/1e3, freeze)
		if freeze > 700*ms {
			t.Error("the listener lost video for much longer than they had stalled")
		}
	}
}

func TestADownlinkThatNarrowsKeepsItsAudio(t *testing.T) {
	bug := knownbug.Expect(t, "A downlink that suddenly narrows costs a moment of audio")
	c, cams, listener := startCameras(t, 3, clean, chromiumIDs)
	since := c.now
	listener.down.kbps = 300
	c.run(3 * time.Second)
	if got := listener.share(cams[0].guest, false, since, since.Add(2*time.Second), 400*ms); got < 0.99 {
		bug.Errorf("%.0f%% of the next 2 s of audio came within 400 ms", 100*got)
	}
}
