package node

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
)

func TestABenchmarkIsRunOnceForEachMachineAndBinary(t *testing.T) {
	dir := t.TempDir()
	start := func(flags Flags, measured float64, err error) float64 {
		flags.Dir, flags.Listen = dir, "127.0.0.1"
		n := &Node{Flags: flags, Log: slog.New(slog.DiscardHandler)}
		n.Benchmark(func() (float64, error) { return measured, err })
		return n.resources().RoomsPerCore
	}
	want := func(what string, got, want float64) {
		t.Helper()
		if got != want {
			t.Errorf("%s registers %v rooms for each core, want %v", what, got, want)
		}
	}
	want("a node whose benchmark fails", start(Flags{}, 0, errors.New("no loopback")), 0)
	want("a new node", start(Flags{}, 250, nil), 250)
	want("a node that restarts at a noisy moment", start(Flags{}, 100, nil), 250)
	want("a node with the operator's figure", start(Flags{RoomsPerCore: 80}, 100, nil), 80)
	want("a node on another machine", start(Flags{Machine: "other"}, 300, nil), 300)
	if err := os.WriteFile(filepath.Join(dir, benchmarkFile), []byte(`{"for":`), 0o600); err != nil {
		t.Fatal(err)
	}
	want("a node whose file is torn", start(Flags{Machine: "other"}, 200, nil), 200)
}
