package real

import (
	"errors"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/media/real/hostile"
	"kiteline.dev/kiteline/internal/recording/feed"
)

// spare lends up to so much.
type spare time.Duration

func (s spare) Lend(_ int, _, want time.Duration) time.Duration { return min(want, time.Duration(s)) }

func TestACameraGetsItsShareAndWhatItsMixerLends(t *testing.T) {
	const parts = 60
	hd := func() *hostile.Video { return &hostile.Video{Width: 80, Height: 45, References: 1} }
	for name, tt := range map[string]struct {
		video  *hostile.Video
		spare  time.Duration
		whole  bool
		ration time.Duration
	}{
		"720p on a full mixer":    {hd(), 0, true, 0},
		"1080p on a full mixer":   {hostile.FullHD(), 0, false, 0},
		"1080p with a small loan": {hostile.FullHD(), 50 * time.Millisecond, false, 0},
		"1080p with enough":       {hostile.FullHD(), 150 * time.Millisecond, true, 0},
		"720p that is rationed":   {hd(), 0, false, 90 * time.Millisecond},
	} {
		e, cam, usage := &encoder{engine: &engine{profile: profile}, id: 1}, newCamera(), new(media.Usage)
		var shown media.Picture
		var refusals error
		for part := range feed.Part(parts) {
			c := media.Composition{Part: part, Lender: spare(tt.spare), Ration: tt.ration}
			for n := range 15 {
				frame := tt.video.Skips(1)
				if n == 0 && part%2 == 0 {
					frame = tt.video.Keyframe()
				}
				p, err := cam.Decode(media.H264, hostile.Payloads(frame))
				if refusals = errors.Join(refusals, err); p != nil {
					shown = p
				}
				c.Frames = append(c.Frames, []media.Tile{{Picture: shown, Usage: usage}})
			}
			e.sceneState.plan = oneTile
			e.borrow(&c)
			for _, tiles := range c.Frames {
				e.scene(&c, tiles)
			}
		}
		took := time.Duration(e.charged[cam.id]) * nanosPerMB
		most := (parts + burstParts) * (time.Duration(share(1))*nanosPerMB + tt.spare/feed.PartsPerSegment)
		if tt.ration > 0 {
			most = (parts + burstParts) * tt.ration / feed.PartsPerSegment
		}
		if took > most || took < most/2 || usage.Unshown == tt.whole || errors.Is(refusals, media.ErrOverAllowance) == tt.whole {
			t.Errorf("%s: charged %v of at most %v; pictures left out: %v, and refused: %v", name, took, most, usage.Unshown, refusals != nil)
		}
	}
}
