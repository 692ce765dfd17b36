package sim

import (
	"log/slog"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"testing"
)

func TestMain(m *testing.M) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	debug.SetGCPercent(-1) // A seed leaves next to nothing alive, so the collector would otherwise run all the time.
	debug.SetMemoryLimit(int64(runtime.GOMAXPROCS(0)+2) << 26)
	os.Exit(m.Run())
}

func TestLogSeeds(t *testing.T) {
	total := runSeeds(t, Logs)
	if *seeds < 200 || *until != "" {
		return
	}
	// Any change to the simulated code gives the seeds other stories, and the rarest paths take a few hundred.
	for seed := *first + *seeds; slices.Contains(total.Paths[:], 0) && seed < *first+2000; seed++ {
		total.Add(Run(Logs, seed, nil).Tally)
	}
	if p := slices.Index(total.Paths[:], 0); p >= 0 {
		t.Errorf("no run had %s", Path(p))
	}
}

func TestHeadSeeds(t *testing.T) { runSeeds(t, Heads) }
