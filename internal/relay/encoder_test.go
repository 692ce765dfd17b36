package relay

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

func TestWhatIsPolicedIsNeverNACKed(t *testing.T) {
	for kind := range rtc.Kind(rtc.Kinds) {
		c, guests := start(t, clean, clean)
		counts := &c.relays[primary].core.counts
		before := counts[countNACKed]
		for range 250 { // 4 Mbit/s
			guests[1].sendFrame(kind, nalDelta, 10_000)
			c.run(20 * ms)
		}
		c.run(2 * time.Second)
		if nacked := counts[countNACKed] - before; counts[countFlood] == 0 || nacked > 0 {
			t.Errorf("%d packets of %v were policed on a clean link, and %d were NACKed", counts[countFlood], kind, nacked)
		}
	}
}

func TestVideoIsNotNACKedUnlessTheOfferAllowsIt(t *testing.T) {
	c, guests := start(t, clean, clean)
	g, counts := guests[1], &c.relays[primary].core.counts
	c.relays[primary].core.rooms[0].seats[1].conn.formats.NoVideoNACK = true
	before := counts[countNACKed]
	g.active.seq[rtc.Video] += 3
	if c.run(time.Second); counts[countNACKed] > before {
		t.Errorf("%d packets were NACKed", counts[countNACKed]-before)
	}
}

// A broadcast encoder ignores keyframe requests, and x264 opens each frame with an access unit delimiter.
func TestAKeyframeIsFoundBehindAnAccessUnitDelimiter(t *testing.T) {
	const delimiter = 9
	c, guests := start(t, clean, clean)
	guests[1].keyEvery = 0
	e := guests[1].active
	h := rtc.Header{SSRC: rtc.VideoSSRC, Seq: e.seq[rtc.Video], Type: rtc.SpeakerFormats.Media[rtc.Video], Time: uint32(rtc.H264.Ticks(c.now))}
	e.send(e.cipher.SealRTP(nil, h, []byte{delimiter, 0x10}, 0))
	e.seq[rtc.Video]++
	guests[1].sendFrame(rtc.Video, nalKey, 3000)
	c.run(60 * ms)
	if got := c.relays[primary].core.rooms[0].seats[1].conn.stream.layers[0].chain.key; uint16(got) != uint16(h.Seq+1) {
		t.Errorf("a new listener would start at packet %d, and the last keyframe's SPS is packet %d", uint16(got), uint16(h.Seq+1))
	}
}

func TestAMixerIsToldWhichPacketsAreAnEncoders(t *testing.T) {
	c, guests := start(t, clean, clean)
	c.relays[primary].core.rooms[0].seats[1].conn.listener.slots = [rtc.Kinds]int{}
	marked := map[room.Speaker]bool{}
	c.relays[primary].mixer(1, c.now).deliver = func(run trunk.Run) { marked[run.Speaker] = run.Encoder }
	if c.run(time.Second); marked[guests[0].id] || !marked[guests[1].id] {
		t.Errorf("the marks are %v, and the encoder is %d", marked, guests[1].id)
	}
}

// Its sender reports come apart from its receiver reports, as a browser's do.
func TestASpeakersSlowVideoIsDatedByItsCapture(t *testing.T) {
	t.Parallel()
	for _, encoding := range []time.Duration{0, 200 * ms, 900 * ms} {
		c, g := senders["a client"](t)
		g.encoding, c.relays[primary].core.byAddr[g.ends[primary].addr].encoding = encoding, time.Second
		g.noRTCP = false
		mixer := c.bothSources()
		for i := range time.Duration(14) {
			c.after(i*time.Second+500*ms, func() {
				g.reportAudio(g.audioTime())
				g.active.report(c.now)
			})
		}
		c.run(2 * time.Second)
		since := c.now
		c.run(3 * time.Second)
		muted, unmuted := c.muteFor(g, 3*time.Second)
		for _, video := range []bool{false, true} {
			_, off := mixer.share(g, video, since, c.now)
			leaked, _ := mixer.share(g, video, muted.Add(ms), unmuted)
			got, _ := mixer.share(g, video, unmuted.Add(1200*ms), c.now.Add(-1200*ms))
			if got < 1 || leaked > 0 || off > 30*ms {
				t.Errorf("with %v to encode, the mixer has %.2f of a mute and %.2f after it, %v off (video: %v)", encoding, leaked, got, off, video)
			}
		}
	}
}
