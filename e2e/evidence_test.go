package e2e

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
)

// This file keeps what is needed to trace a failure.

// showLogsOfFailure prints the end of each log in a folder if the test has failed, and keeps the whole logs.
func showLogsOfFailure(t *testing.T, dir string) {
	if !t.Failed() && !panicked.Load() {
		return
	}
	for _, path := range must(filepath.Glob(filepath.Join(dir, "*.log"))) {
		text := must(os.ReadFile(path))
		t.Logf("%s ends:\n%s", filepath.Base(path), text[max(0, len(text)-2000):])
	}
	keepLogsOfFailure(t, dir)
}

// keepLogsOfFailure copies the logs and reports under a folder to the test's artifacts, if the test has failed.
func keepLogsOfFailure(t *testing.T, dir string) {
	if !t.Failed() && !panicked.Load() {
		return
	}
	_ = filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error { // What cannot be read is left out.
		if name := filepath.Base(path); filepath.Ext(name) == ".log" || name == "report.json" || name == "record.json" {
			if text, err := os.ReadFile(path); err == nil && !bytes.Contains(text, []byte{0}) { // A commit log is no text.
				name = strings.ReplaceAll(must(filepath.Rel(filepath.Dir(dir), path)), "/", "-")
				check(os.WriteFile(filepath.Join(t.ArtifactDir(), name), text, 0o644))
			}
		}
		return nil
	})
}

// newConsole returns the path for a log of a browser's console, which a failure shows.
func newConsole(t *testing.T) string {
	dir := must(os.MkdirTemp("", "browser"))
	t.Cleanup(func() {
		showLogsOfFailure(t, dir)
		_ = os.RemoveAll(dir) // A browser's last processes may open the log as they die.
	})
	return filepath.Join(dir, "console.log")
}

var lastError atomic.Pointer[error]

// succeeded reports whether err is nil. It keeps any other for the failure of [eventually].
func succeeded(err error) bool {
	if err != nil {
		lastError.Store(&err)
	}
	return err == nil
}

// soakSeed returns the seed that a soak has drawn for this run, or 0 if the test's own seeds hold.
func soakSeed() uint64 {
	seed, _ := strconv.ParseUint(os.Getenv("KITELINE_SEED"), 10, 64)
	return seed
}

// withSoakSeed adds the soak's seed, if any, to the arguments of the lab or the audit.
func withSoakSeed(args ...string) []string {
	if seed := soakSeed(); seed != 0 {
		return append(args, "--seed="+strconv.FormatUint(seed, 10))
	}
	return args
}
