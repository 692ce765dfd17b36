package speaker

import (
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/media/synthetic"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
)

const epoch = clock.Time(1e18)

func readPacket(profile feed.Profile, kind rtc.Kind, from rtc.Packet) (p packet) {
	p.read(profile, kind, &from)
	return p
}

// film returns the packets of a keyframe, three delta frames and another keyframe.
func film() (frames [5][]packet) {
	camera, seq := synthetic.NewCamera(feed.Standard, 1), rtc.Seq(0)
	for i := range frames {
		if i == 4 {
			camera.RequestKeyframe()
		}
		_, payloads := camera.Capture(0)
		for j, payload := range payloads {
			h := rtc.Header{Seq: seq, Time: 6000 * uint32(i), Marker: j == len(payloads)-1}
			frames[i], seq = append(frames[i], readPacket(feed.Standard, rtc.Video, rtc.Packet{Header: h, Payload: payload})), seq+1
		}
	}
	return frames
}

func TestAPictureIsPlayedOnceItsChainIsWhole(t *testing.T) {
	f := film()
	var d decoder
	for _, step := range []struct {
		what    string
		packets []packet
		want    []uint32
	}{
		{"a keyframe but for its middle", slices.Concat(f[0][3:], f[0][:2]), nil},
		{"the frame after it", f[1], nil},
		{"the middle", f[0][2:3], []uint32{0, 1}},
		{"a frame without its start, and the next", slices.Concat(f[2][1:], f[3]), nil},
		{"a keyframe, which waits for nothing", f[4], []uint32{4}},
		{"the missing start", f[2][:1], []uint32{2, 3}},
	} {
		var got []uint32
		for _, p := range step.packets {
			d.add(epoch, &p, func(s synthetic.Shot) { got = append(got, s.Index) })
		}
		if !slices.Equal(got, step.want) {
			t.Fatalf("after %s: played %v, want %v", step.what, got, step.want)
		}
	}
}

func TestAKeyframeIsWantedOnlyWhenRepairHasGivenUp(t *testing.T) {
	var d decoder
	for _, p := range film()[1] {
		d.add(epoch, &p, func(synthetic.Shot) { t.Error("a delta frame was played on its own") })
	}
	var asked []time.Duration
	for wait := time.Duration(0); wait < 5*rtc.Patience/2; wait += rtc.Patience / 10 {
		if d.wantsKeyframe(epoch.Add(wait), app.stuckFor) {
			asked = append(asked, wait)
		}
	}
	if want := []time.Duration{rtc.Patience, 2 * rtc.Patience}; !slices.Equal(asked, want) {
		t.Errorf("asked after %v, want %v", asked, want)
	}
}

func TestAWindowLetsEachFrameThroughOnce(t *testing.T) {
	var w window
	for _, step := range []struct {
		source, index uint32
		want          bool
	}{
		{1, 10, true}, {1, 10, false}, {1, 8, true}, {1, 264, true}, {1, 10, false}, {1, 8, false}, {1, 11, true}, {1, 9000, true}, {2, 10, true},
	} {
		if got := w.add(synthetic.FrameTag{Source: step.source, Index: step.index}); got != step.want {
			t.Errorf("frame %d of %d: new = %v, want %v", step.index, step.source, got, step.want)
		}
	}
}

func TestADamagedFrameIsNotPlayed(t *testing.T) {
	_, payloads := synthetic.NewCamera(feed.Standard, 1).Capture(0)
	payloads[2] = payloads[2][:1]
	var d decoder
	for i, payload := range payloads {
		p := readPacket(feed.Standard, rtc.Video, rtc.Packet{Header: rtc.Header{Seq: rtc.Seq(i), Marker: i == len(payloads)-1}, Payload: payload})
		d.add(epoch, &p, func(synthetic.Shot) { t.Error("a keyframe was played with a packet cut short") })
	}

	audio := synthetic.NewMicrophone(feed.Thin, 1).Capture(nil, 7, 0)
	tagged := func(payload []byte) bool {
		return readPacket(feed.Thin, rtc.Audio, rtc.Packet{Payload: payload}).shot.Source != 0
	}
	if !tagged(audio) || tagged(audio[:len(audio)-1]) {
		t.Error("an audio packet must be played if, and only if, it has all its samples")
	}
	for i := range audio {
		if audio[i] ^= 0x10; tagged(audio) {
			t.Fatalf("an audio packet was played with sample %d changed", i)
		}
		audio[i] ^= 0x10
	}
}
