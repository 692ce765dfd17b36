package real

import (
	"bytes"
	"slices"
	"testing"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/media/avc"
	"kiteline.dev/kiteline/internal/media/avc/avctest"
	"kiteline.dev/kiteline/internal/media/real/hostile"
)

// relayed returns a stream's frames as a relay passes them on, and which of them are keyframes.
func relayed(s avctest.Stream) (c clip, keyframes []int) {
	var in avc.Ingress
	in.UseSets(s.Offered)
	for i, packets := range s.Frames {
		var payloads [][]byte
		for _, p := range packets {
			if in.Take(&p) {
				keyframes, payloads = append(keyframes, i), nil // A new mixer gets nothing from before this packet.
			}
			payloads = append(payloads, bytes.Clone(p.Payload))
		}
		c.frames = append(c.frames, payloads)
	}
	return clip{media.H264, c.frames}, keyframes
}

func TestEveryWayOfRefreshingPlaysFromAnyKeyframeAndThroughATakeover(t *testing.T) {
	// The noise makes every frame depend on the last, and the box keeps the colour from being a change of scene.
	const source = "color=red:640x368:r=30,drawbox=c=blue:t=fill:w=320:enable='gte(n,105)',noise=alls=8:allf=t"
	for name, style := range avctest.Styles {
		t.Run(name, func(t *testing.T) {
			c, keyframes := relayed(style.Encode(t, source, 190))
			if len(keyframes) < 6 {
				t.Fatalf("the keyframes are %v, and there is one every 30 frames", keyframes)
			}
			c.frames = c.frames[keyframes[slices.IndexFunc(keyframes, func(n int) bool { return n > 45 })]:]
			s := newShowOf(c)
			s.run(5)
			s.encoder = s.NewEncoder().(*encoder)
			s.run(3)
			frames := s.colours(t)
			shown := slices.Index(frames, "RR")
			if shown < 0 || shown > 32 || s.refusals[0] != nil {
				t.Fatalf("the feed shows %q; %v", frames, s.refusals[0])
			}
			expectRuns(t, frames[shown:], "RR", "BR")
		})
	}
}

func TestANewMixerCatchesUpWithALongGOP(t *testing.T) {
	c := record(t, "color=red:1280x720", "baseline", "-frames", "400", "-g", "400")
	s := newShowOf(clip{media.H264, c.frames[330:]})
	for _, frame := range c.frames[:330] {
		s.receive(0, frame)
	}
	s.run(8)
	frames := s.colours(t)
	if expectRuns(t, frames, "--", "RR"); slices.Index(frames, "RR") > 2*s.encoder.FrameRate() || s.refusals[0] != nil {
		t.Errorf("the picture is back after %d frames; %v", slices.Index(frames, "RR"), s.refusals[0])
	}
}

func TestASenderWithOneKeyframeIsShownForAsLongAsTheCodecLives(t *testing.T) {
	v := &hostile.Video{Width: 20, Height: 12, References: 1}
	cam, e, usage := newCamera(), &encoder{engine: &engine{profile: profile, format: usualLadder[0]}}, new(media.Usage)
	var tile media.Tile
	e.sceneState.plan = oneTile
	for n, frame := 0, v.Keyframe(); n < 2*maxChain; n, frame = n+1, v.Skips(1) {
		tile = media.Tile{Picture: must(cam.Decode(media.H264, hostile.Payloads(frame))), Usage: usage}
		if scene := e.scene(&media.Composition{}, []media.Tile{tile}); len(scene.Tiles) != 1 || len(scene.Tiles[0].Frames) != 1 {
			t.Fatalf("frame %d is not decoded", n)
		}
	}
	if _, shown := new(encoder).advance(tile, 0); shown != nil || cam.Refusal() == nil || len(cam.chain) > maxChain {
		t.Errorf("a new codec was given frames without their keyframe, or nobody was told, or %d are held", len(cam.chain))
	}
}

func TestParameterSetsInAFrameOfTheirOwnDoNotBreakTheChain(t *testing.T) {
	v, cam := &hostile.Video{Width: 2, Height: 2, References: 1}, newCamera()
	var units h264.AnnexB
	_ = units.Unmarshal(v.Keyframe())
	for i, payloads := range [][][]byte{units[:1], units[1:2], units[2:], units[:2], hostile.Payloads(v.Skips(1))} {
		if p, err := cam.Decode(media.H264, payloads); err != nil || (p != nil) != (i == 2 || i == 4) {
			t.Errorf("frame %d gave %v, %v", i, p, err)
		}
	}
}
