package mixer

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/media/real"
)

// BenchmarkLowerRungs sets a 360p that is always encoded against one that is made from the saved 720p while it is watched.
func BenchmarkLowerRungs(b *testing.B) {
	const colour = "colormatrix=bt601:bt709"
	both, top, lower := realEngine(b, usualRoom.Ladder), realEngine(b, usualRoom.Ladder[:1]), realEngine(b, usualRoom.Ladder[1:])
	c := contest{footage: openFootage(b), cast: "mixed"}
	for seat := range c.cameras {
		c.cameras[seat], c.microphones[seat] = c.camera(c.cast, seat, 360, 350), c.microphone(seat)
	}
	b.Run("always", func(b *testing.B) { c.judge(b, colour, func() time.Duration { return c.mix(both) }) })
	b.Run("on-demand", func(b *testing.B) {
		var watched, first, later time.Duration
		c.judge(b, colour, func() time.Duration {
			unwatched, transcoder, file := c.mix(top), real.NewTranscoder(lower), slices.Clone(lower.Init())
			for _, p := range c.parts {
				began, before := time.Now(), ownCPU()
				data, err := transcoder.Transcode(p.Number, p.Mix())
				if err != nil {
					b.Fatal(err)
				}
				if file = append(file, data...); p.Number == 0 {
					first += time.Since(began)
				} else if p.Number > 1 {
					watched, later = watched+ownCPU()-before, later+time.Since(began)
				}
			}
			_ = os.WriteFile(filepath.Join(c.dir, "out1.mp4"), file, 0o600)
			return unwatched
		})
		b.ReportMetric(watched.Seconds()/(showSeconds-1)/float64(b.N), "more-cores-watched")
		b.ReportMetric(first.Seconds()*1000/float64(b.N), "ms-first-part")
		b.ReportMetric(later.Seconds()*1000/float64(b.N*(len(c.parts)-2)), "ms-a-part")
	})
}
