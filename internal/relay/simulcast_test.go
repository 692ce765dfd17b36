package relay

import (
	"bytes"
	"fmt"
	"image"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/relay/packetlog"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// startSimulcast returns a cell in which a camera has been sending three layers to a listener for three seconds.
// The offer lists them out of order.
func startSimulcast(t testing.TB, link wire, seed uint64) (*cell, *camera, *guest) {
	c := newRealCell(newCell(t))
	c.random = rand.New(rand.NewPCG(seed, 0))
	cam, listener := c.joinWithCamera(link, high, low, middle), c.join(link)
	c.run(3 * time.Second)
	return c, cam, listener
}

func TestASeatOffersItsLayersLowestFirstWithTheirBitrates(t *testing.T) {
	c, cam, _ := startSimulcast(t, clean, 1)
	cam.layer(middle).stopped = true
	c.run(5 * time.Second)
	for i, e := range []encoding{low, middle, high} {
		l := c.relays[primary].core.rooms[0].seats[0].layers()[i]
		if share := float64(l.bitrate) / float64(1000*e.kbps); l.size != e.size || share < 0.9 || share > 1.3 || l.running() != (e != middle) {
			t.Errorf("layer %d is %v at %d bit/s, running: %v; the sender has %+v", i, l.size, l.bitrate, l.running(), e)
		}
	}
}

func TestEachOfFourLayersReachesAListenerAtEitherRelay(t *testing.T) {
	layers := []encoding{{"t", image.Pt(160, 90), 50, 2, 2_000}, low, middle, high}
	c := newRealCell(newCell(t))
	c.joinWithCamera(clean, layers...)
	listener := c.join(clean)
	for _, relay := range []int{primary, standby} {
		c.run(time.Second)
		listener.move(relay)
		for target, e := range layers {
			c.run(time.Second)
			listener.aim(target)
			c.run(3 * time.Second)
			listener.expectHeight(e)
		}
	}
}

func TestASlotChangesLayerAtAKeyframeAndNeverBreaks(t *testing.T) {
	t.Parallel()
	for _, tt := range []struct {
		link           wire
		within, freeze time.Duration
	}{
		{clean, 2 * time.Second, 100 * ms},
		{lossy, 5 * time.Second, videoPause}, // A keyframe may overtake frames that are being repaired.
	} {
		for seed := range uint64(4) {
			c, cam, listener := startSimulcast(t, tt.link, seed)
			cam.keyEvery, cam.perLayer = 0, seed%2 == 1
			since := c.now
			for _, target := range []int{0, 2, 1, 2, 0, 1, 0} {
				listener.aim(target)
				c.run(tt.within)
				listener.expectHeight([]encoding{low, middle, high}[target])
			}
			frames := listener.shown()
			c.now = frames[len(frames)-1].Captured // What is being repaired is late, and not lost.
			if freeze := c.longestFreeze(frames, since); freeze > tt.freeze {
				t.Errorf("at %v loss, %v of video are missing", tt.link.loss, freeze)
			}
			c.expectCalm(cam.guest.keyRequests)
		}
	}
}

func TestRandomTargetsStopsAndMutesBreakNoFrameAndStayCalm(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		c, cam, listener := startSimulcast(t, lossy, seed)
		cam.perLayer = seed%2 == 1
		far := c.join(lossy)
		c.run(100 * ms)
		far.move(standby)
		listener.down.loss, far.down.loss = 0, 0 // What is lost just before a mute is never retransmitted.
		for range 40 {
			switch l := cam.layers[c.random.IntN(3)]; c.random.IntN(8) {
			case 0, 1:
				l.stopped = !l.stopped
			case 2:
				c.change(room.Mute, cam.guest.id)
				c.run(300 * ms)
				c.change(room.Unmute, cam.guest.id)
			default:
				[]*guest{listener, far}[c.random.IntN(2)].aim(c.random.IntN(4) - 1)
			}
			c.run(time.Duration(c.random.IntN(800)) * ms)
		}
		for _, l := range cam.layers {
			l.stopped = false
		}
		listener.aim(topLayer)
		far.aim(1)
		c.run(6 * time.Second)
		listener.expectHeight(high)
		far.expectHeight(middle)
		c.expectCalm(cam.guest.keyRequests)
	}
}

func TestSlotsAndTheMixerFallBackWhenALayerStops(t *testing.T) {
	for _, relay := range []int{primary, standby} {
		c, cam, listener := startSimulcast(t, clean, 1)
		cam.keyEvery = 0
		listener.move(relay)
		mixer := c.relays[relay].tile(bothScopes, c.now, high)
		c.run(4 * time.Second)
		cam.receiveKeyframeRequest(0) // so that one is held
		c.run(time.Second)
		listener.expectHeight(high)

		stopped := c.now
		cam.layer(high).stopped = true
		c.run(time.Second)
		listener.expectHeight(middle)
		// It takes videoPause to notice, and an RTT for the keyframe.
		if freeze := c.longestFreeze(listener.shown(), stopped); freeze > 500*ms {
			t.Errorf("the listener at the %s was frozen for %v", relayNames[relay], freeze)
		}
		if freeze := c.longestFreeze(mixer.decodable(middle), stopped); freeze > 70*ms {
			t.Errorf("the mixer at the %s lacks %v of the next layer", relayNames[relay], freeze)
		}

		cam.layer(high).stopped, cam.layer(low).stopped = false, true
		restarted := c.now
		c.run(time.Second)
		listener.expectHeight(high)
		if freeze := c.longestFreeze(mixer.decodable(high), restarted); freeze > 70*ms {
			t.Errorf("the mixer at the %s lacks %v of the layer that came back", relayNames[relay], freeze)
		}
	}
}

func TestAMixersNextLayerReachesBackToWhereTheLastStopped(t *testing.T) {
	c, cam, _ := startSimulcast(t, clean, 1)
	mixer := c.relays[primary].tile(trunk.Local, c.now, high)
	c.run(200 * ms)
	stopped := c.now
	cam.layer(high).stopped = true
	c.run(150 * ms)
	cam.receiveKeyframeRequest(0) // This keyframe comes before the relay has noticed, and is too late to start from.
	c.run(time.Second)
	if freeze := c.longestFreeze(mixer.decodable(middle), stopped); freeze > 70*ms {
		t.Errorf("the mixer lacks %v of the next layer", freeze)
	}
}

func TestAStillScreenHasNoStoppedLayers(t *testing.T) {
	c, cam, listener := startSimulcast(t, clean, 1)
	asked := len(cam.guest.keyRequests)
	for _, l := range cam.layers {
		l.every, l.kbps, cam.keyEvery = 30, l.kbps/10, 0
	}
	c.run(10 * time.Second)
	frames := listener.shown()
	if len(cam.guest.keyRequests) > asked || slices.ContainsFunc(frames[len(frames)-9:], func(m mark) bool { return m.Height != 720 }) {
		t.Errorf("%d keyframe requests, and the frames %v", len(cam.guest.keyRequests)-asked, frames[len(frames)-9:])
	}
}

func TestAMixerGetsItsTilesLayerAndTheLowestWithNoKeyframeRequest(t *testing.T) {
	c, cam, _ := startSimulcast(t, clean, 1)
	c.run(5 * time.Second)
	asked, since := len(cam.guest.keyRequests), c.now.Add(-3*time.Second) // It takes over from one that died then.
	mixer := c.relays[primary].tile(trunk.Local, since, middle)
	expect := func(tile, unneeded encoding) {
		t.Helper()
		c.run(time.Second)
		for _, e := range []encoding{low, tile} {
			if freeze := c.longestFreeze(mixer.decodable(e), since); freeze > 140*ms {
				t.Errorf("for a tile of %v, the mixer lacks %v of the layer of %v", tile.size, freeze, e.size)
			}
		}
		if slices.ContainsFunc(mixer.packets, func(m mark) bool { return int(m.Height) == unneeded.size.Y && m.Captured > since.Add(100*ms) }) {
			t.Errorf("for a tile of %v, the mixer got the layer of %v", tile.size, unneeded.size)
		}
	}
	expect(middle, high)
	for range 3 {
		since = c.now
		mixer.Want(tileFor(high))
		expect(high, middle)
		since = c.now
		mixer.Want(tileFor(middle))
		expect(middle, high)
	}
	if len(cam.guest.keyRequests) > asked {
		t.Errorf("%d keyframes were requested", len(cam.guest.keyRequests)-asked)
	}
}

func TestAMixerKeepsItsLayerUntilTheNextHasAKeyframe(t *testing.T) {
	c, cam, _ := startSimulcast(t, clean, 1)
	cam.keyEvery = 0
	mixer := c.relays[primary].tile(trunk.Local, c.now, middle)
	c.run(2 * packetlog.Reach)
	since := c.now
	mixer.Want(tileFor(high))
	c.run(time.Second)
	freeze := c.longestFreeze(append(mixer.decodable(middle), mixer.decodable(high)...), since)
	if freeze > 70*ms || len(mixer.decodable(high)) == 0 {
		t.Errorf("the mixer lacks %v, and has %d frames of the new layer", freeze, len(mixer.decodable(high)))
	}
}

func TestTheOtherRelayGetsOnlyTheLayersThatItForwards(t *testing.T) {
	c, _, listener := startSimulcast(t, clean, 1)
	listener.move(standby)
	for _, target := range []int{0, 2, 1, 0} {
		listener.aim(target)
		c.run(2*time.Second + peerLinger)
		listener.expectHeight([]encoding{low, middle, high}[target])
		for i, l := range c.relays[standby].core.rooms[0].seats[0].layers() {
			if flows := c.now.Sub(l.demand.heard) < 100*ms; flows != (i == 0 || i == target) || l.bitrate == 0 {
				t.Errorf("with target %d, layer %d has %d bit/s, and comes: %v", target, i, l.bitrate, flows)
			}
		}
	}
}

func TestLayersSurviveARelaysDeath(t *testing.T) {
	c, cam, listener := startSimulcast(t, clean, 1)
	mixer := c.relays[standby].tile(trunk.Local, c.now, high)
	c.relays[primary].dead = true
	c.run(300 * ms)
	moved := c.now
	cam.guest.move(standby)
	listener.move(standby)
	c.run(2 * time.Second)
	listener.expectHeight(high)
	for who, frames := range map[string][]mark{"listener": listener.shown(), "mixer": mixer.decodable(high)} {
		if freeze := c.longestFreeze(frames, moved); freeze > 100*ms {
			t.Errorf("the %s lacks %v after the move", who, freeze)
		}
	}
}

func TestAMuteOrAKickEndsEveryLayer(t *testing.T) {
	for _, op := range []room.Op{room.Mute, room.Leave} {
		c := newRealCell(newCell(t))
		cam, listener := c.joinWithCamera(clean, high, middle, low), c.join(clean)
		c.run(3 * time.Second)
		mixer, off := c.relays[primary].tile(trunk.Local, c.now, high), c.now.Add(time.Second)
		c.run(time.Second)
		c.change(op, cam.guest.id)
		c.run(2 * time.Second)
		successor := c.relays[primary].tile(trunk.Local, epoch, high)
		c.run(100 * ms)
		if slices.ContainsFunc(append(listener.shown(), mixer.packets...), func(m mark) bool { return m.Captured >= off }) ||
			len(successor.packets) > 0 {
			t.Errorf("video was passed on after a %v", op)
		}
		if op == room.Mute {
			cam.keyEvery, cam.perLayer = 0, true
			c.change(room.Unmute, cam.guest.id)
			c.run(700 * ms)
			listener.expectHeight(low) // The first request is for the lowest layer.
			c.run(requestSpacing)
			listener.expectHeight(high)
		}
	}
}

func TestAnEncoderAtSixMegabitsReachesListenersAndAMixer(t *testing.T) {
	whip := encoding{size: image.Pt(1920, 1080), kbps: 6000, every: 1, keyBytes: 400_000}
	for name, link := range map[string]wire{"clean": clean, "lossy": {delay: 40 * ms, loss: 0.02}} {
		t.Run(name, func(t *testing.T) {
			c := newRealCell(newCell(t))
			cam, early := c.joinWithCamera(link, whip), c.join(link)
			cam.kbps = 100_000
			c.run(8500 * ms)
			joined, late := c.now, c.join(link)
			c.run(2 * time.Second)
			for g, since := range map[*guest]clock.Time{early: epoch.Add(100 * ms), late: joined} {
				if freeze := c.longestFreeze(g.shown(), since); freeze > 400*ms {
					t.Errorf("speaker %d lacks %v of video", g.id, freeze)
				}
			}
			since := c.now.Add(-packetlog.Window)
			mixer := c.relays[primary].tile(trunk.Local, since, whip)
			if c.run(100 * ms); link == clean && c.longestFreeze(mixer.decodable(whip), since) > 100*ms {
				t.Errorf("a replay lacks %v", c.longestFreeze(mixer.decodable(whip), since))
			}
			if n := c.relays[primary].core.counts[countFlood]; n > 0 || len(cam.guest.keyRequests) > 0 {
				t.Errorf("%d packets were policed, and %d keyframes requested", n, len(cam.guest.keyRequests))
			}
			st := c.relays[primary].core.rooms[0].seats[1].video
			if len(st.first.index) != firstVideoIndex || len(st.audio.index) != firstAudioIndex {
				t.Errorf("a small stream's indexes have grown to %d and %d", len(st.first.index), len(st.audio.index))
			}
		})
	}
}

func TestACameraOverTheLimitKeepsItsAudioAndIsLoggedOnce(t *testing.T) {
	var log bytes.Buffer
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.NewTextHandler(&log, nil)))
	c := newRealCell(newCell(t).idle())
	cam, listener := c.joinWithCamera(clean, encoding{size: high.size, kbps: 12_000, every: 1, keyBytes: 100_000}), c.join(clean)
	cam.kbps = 100_000
	c.run(10 * time.Second)
	if share := listener.share(cam.guest, false, epoch.Add(time.Second), c.now.Add(-time.Second), 150*ms); share != 1 {
		t.Errorf("the listener got %.1f%% of the audio", 100*share)
	}
	conn := c.relays[primary].core.rooms[0].seats[0].conn
	for conn.admitMedia(c.now, rtc.Video, rtc.Packet{}, 100) {
		continue
	}
	if !conn.admitMedia(c.now, rtc.Audio, rtc.Packet{}, 100) {
		t.Error("video has left no room for an audio packet that comes just behind it")
	}
	counts := &c.relays[primary].core.counts
	if counts[countFlood] < 1000 || counts[countNACKed] > 100 {
		t.Errorf("%d packets were dropped, and %d NACKed", counts[countFlood], counts[countNACKed])
	}
	want := fmt.Sprint("speaker=", cam.guest.id, ` kind=video reason=policed why="the room allows 8000 kbit`)
	if text := log.String(); strings.Count(text, "\n") != 1 || !strings.Contains(text, want) {
		t.Errorf("the log is:\n%s", text)
	}
}

func TestAnIndexThatGrowsTakesNoSequenceNumberTwice(t *testing.T) {
	tr := newStream(packetlog.Origin{}, packetlog.New(0, testRoom, new(packetlog.Pool), nil, nil)).layer(trunk.OnlyLayer)
	now, seq := epoch, int64(0)
	for ; len(tr.index) == firstVideoIndex; seq++ {
		if seq < 2*firstVideoIndex {
			now = now.Add(rtc.Patience / 100)
		}
		tr.add(now, &trunk.Packet{Video: true, Seq: seq})
	}
	for seq--; seq >= 0; seq-- {
		if tr.add(now, &trunk.Packet{Video: true, Seq: seq}) {
			t.Fatalf("packet %d was taken again, and a retransmission of it would reuse a nonce", seq)
		}
	}
}

// No offset would pass a copy with no source, so it would be handed in.
func TestACopyOfSimulcastKeepsItsSourceWhenItsLayersAreReported(t *testing.T) {
	t.Parallel()
	c, _, _ := startSimulcast(t, clean, 1)
	s := c.relays[standby].core.rooms[0]
	s.needLink(c.now, c.now)
	c.run(time.Second)
	copied := s.seats[0].streams[0]
	s.receiveRun(c.now, trunk.Run{Speaker: copied.speaker, Stream: copied.id, States: true, Records: copied.appendStates(nil)})
	for h := range copied.histories {
		if h.Source != s.spec.peerSource {
			t.Errorf("a history is of source %d, want %d", h.Source, s.spec.peerSource)
		}
	}
}
