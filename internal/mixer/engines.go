package mixer

import (
	"log/slog"

	"kiteline.dev/kiteline/internal/feed"
	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/media/real"
	"kiteline.dev/kiteline/internal/media/real/job"
	"kiteline.dev/kiteline/internal/media/synthetic"
	"kiteline.dev/kiteline/internal/room"
)

// engines holds what this mixer can mix with. real is nil if the codec does not
// work here, and control then gives us no real rooms.
type engines struct{ synthetic, real map[feed.Profile]media.Engine }

func openEngines(log *slog.Logger, config Config) engines {
	e := engines{map[feed.Profile]media.Engine{}, map[feed.Profile]media.Engine{}}
	program, err := real.Program()
	var args []string
	if config.NoCodecSandbox {
		log.Warn("the codec runs without its sandbox: a speaker who exploits it can read the cell's secret")
		args = []string{job.NoSandbox}
	}
	for _, profile := range []feed.Profile{feed.Standard, feed.Thin} {
		e.synthetic[profile] = synthetic.NewEngine(profile)
		if err == nil {
			e.real[profile], err = real.NewEngine(profile, program, args...)
		}
	}
	if err != nil {
		log.Warn("this mixer takes synthetic rooms only", "why", err)
		e.real = nil
	}
	return e
}

func (e engines) of(p room.Placement) media.Engine {
	if p.Engine == room.Real {
		return e.real[p.Profile]
	}
	return e.synthetic[p.Profile]
}
