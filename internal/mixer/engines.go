package mixer

import (
	"context"
	"log/slog"
	"time"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/feed"
	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/media/real"
	"kiteline.dev/kiteline/internal/media/real/job"
	"kiteline.dev/kiteline/internal/media/synthetic"
	"kiteline.dev/kiteline/internal/room"
)

// trialInterval is how long after a failed trial the codec is tried again. It may only have been slow, as on a machine that is booting.
const trialInterval = 2 * time.Second

type enginesByProfile = map[feed.Profile]media.Engine

// engines holds what this mixer can mix with. real is nil until the codec has
// worked here, and control gives us no real rooms meanwhile.
type engines struct {
	synthetic, real enginesByProfile
	late            chan enginesByProfile // brings real, if its first trial failed
}

func openEngines(ctx context.Context, log *slog.Logger, config Config) engines {
	e := engines{synthetic: enginesByProfile{}, late: make(chan enginesByProfile, 1)}
	for _, profile := range profiles {
		e.synthetic[profile] = synthetic.NewEngine(profile)
	}
	var args []string
	if config.NoCodecSandbox {
		log.Warn("the codec runs without its sandbox: a speaker who exploits it can read the cell's secret")
		args = []string{job.NoSandbox}
	}
	var err error
	if e.real, err = tryCodec(args); err != nil {
		log.Warn("this mixer takes synthetic rooms only, until its codec works", "why", err)
		go func() {
			for clock.Sleep(ctx, trialInterval) {
				if working, err := tryCodec(args); err == nil {
					log.Info("the codec works now, and this mixer takes real rooms")
					e.late <- working
					return
				}
			}
		}()
	}
	return e
}

var profiles = []feed.Profile{feed.Standard, feed.Thin}

func tryCodec(args []string) (enginesByProfile, error) {
	program, err := real.Program()
	if err != nil {
		return nil, err
	}
	working := enginesByProfile{}
	for _, profile := range profiles {
		if working[profile], err = real.NewEngine(profile, program, args...); err != nil {
			return nil, err
		}
	}
	return working, nil
}

// gained reports, once, that the codec has come to work.
func (e *engines) gained() bool {
	select {
	case e.real = <-e.late:
		return true
	default:
		return false
	}
}

func (e *engines) of(p room.Placement) media.Engine {
	if p.Engine == room.Real {
		return e.real[p.Profile]
	}
	return e.synthetic[p.Profile]
}
