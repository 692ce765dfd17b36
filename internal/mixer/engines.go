package mixer

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/media/real"
	"kiteline.dev/kiteline/internal/media/real/job"
	"kiteline.dev/kiteline/internal/media/synthetic"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

const (
	// trialInterval is how long after a failed trial the codec is tried again. It may only have been slow, as on a machine that is booting.
	trialInterval = 2 * time.Second
	// maxEngines is how many ladders a mixer remembers. A room keeps its own engine, so one that is forgotten costs only another trial.
	maxEngines = 64
)

// usualRoom is a real room that asks for nothing. Control gives us no real rooms until the codec has worked for it.
var usualRoom = room.Placement{Engine: room.Real, Profile: feed.Standard, Ladder: feed.DefaultLadder(feed.Standard, false)}

// engines holds what this mixer can mix with. Each ladder has a real engine of its own, which takes a trial of the codec to make.
type engines struct {
	synthetic map[feed.Profile]media.Engine
	try       func(room.Placement) (media.Engine, error)
	// retry calls attempt in the background until it succeeds.
	retry func(attempt func() error)

	takesReal atomic.Bool
	news      atomic.Bool

	mu   sync.Mutex
	real map[string]media.Engine // nil while it is on trial
}

func openEngines(ctx context.Context, log *slog.Logger, config Config) *engines {
	e := &engines{synthetic: map[feed.Profile]media.Engine{}, real: map[string]media.Engine{}}
	for _, profile := range []feed.Profile{feed.Standard, feed.Thin} {
		e.synthetic[profile] = synthetic.NewEngine(profile)
	}
	var args []string
	if config.NoCodecSandbox {
		log.Warn("the codec runs without its sandbox: a speaker who exploits it can read the cell's secret")
		args = []string{job.NoSandbox}
	}
	e.try = func(p room.Placement) (media.Engine, error) {
		program, err := real.Program()
		if err != nil {
			return nil, err
		}
		return real.NewEngine(p.Profile, p.Ladder, program, args...)
	}
	e.retry = func(attempt func() error) { go keepTrying(ctx, log, attempt) }
	if err := e.add(usualRoom); err != nil {
		log.Warn("this mixer takes synthetic rooms only, until its codec works", "why", err)
		e.of(usualRoom)
	}
	return e
}

func keepTrying(ctx context.Context, log *slog.Logger, attempt func() error) {
	err := attempt()
	if err == nil {
		return
	}
	log.Warn("the codec has failed its trial, and is tried again until it works", "why", err)
	for clock.Sleep(ctx, trialInterval) {
		if attempt() == nil {
			log.Info("the codec works now, and this mixer takes real rooms")
			return
		}
	}
}

func ladderOf(p room.Placement) string { return fmt.Sprint(p.Profile, p.Ladder) }

// add makes a real room's engine.
func (e *engines) add(p room.Placement) error {
	engine, err := e.try(p)
	if err != nil {
		return err
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	for ladder, old := range e.real {
		if len(e.real) > maxEngines && old != nil && ladder != ladderOf(usualRoom) {
			delete(e.real, ladder)
		}
	}
	e.real[ladderOf(p)] = engine
	e.takesReal.Store(true)
	e.news.Store(true)
	return nil
}

// gained reports whether an engine has been made since the last call.
func (e *engines) gained() bool { return e.news.Swap(false) }

// of returns a room's engine, or nil if that is yet to be gained. It does not wait.
func (e *engines) of(p room.Placement) media.Engine {
	if p.Engine != room.Real {
		return e.synthetic[p.Profile]
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	engine, known := e.real[ladderOf(p)]
	if !known {
		e.real[ladderOf(p)] = nil
		e.retry(func() error { return e.add(p) })
	}
	return engine
}
