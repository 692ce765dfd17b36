package e2e

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"kiteline.dev/kiteline/internal/lab/browsers"
	"kiteline.dev/kiteline/internal/lab/knownbug"
)

// The benchmark must find the delay that its links add, in what two Chromiums really play. How much they add to that
// depends on the machine, and is left to `make bench`.
//
//e2e:cores 4
func TestTheBrowserBenchmarkMeasuresTheDelayOfItsLinks(t *testing.T) {
	const linksMs = 2 * 200
	report := measureBrowsers(t, "--camera=320x180@15", "--warmup=3s", "--for=8s", "--delay=200ms", "--loss=0", "--jitter=0s")
	for _, l := range report.Phases[0].Listeners {
		// A median of "never" is null in JSON, and so zero here.
		if l.MouthToEar.P50 < linksMs || l.GlassToGlass.P50 < linksMs {
			t.Errorf("speaker %d: want medians of at least the links' %d ms", l.Speaker, linksMs)
		}
	}
}

//e2e:cores 6
func TestChromiumsVideoIsInTimeAtFivePercentLoss(t *testing.T) {
	bug := knownbug.ExpectByChance(t, "A browser's video misses its targets at 5% loss")
	for _, l := range measureBrowsers(t, "--seed=21", "--for=20s").Phases[0].Listeners {
		// The bug is in the tail. A median of "never" is zero here.
		if min(l.MouthToEar.P50, l.GlassToGlass.P50) == 0 || max(l.MouthToEar.P50, l.GlassToGlass.P50) > 2000 {
			t.Errorf("speaker %d had medians of %.0f ms for sound and %.0f ms for video", l.Speaker, l.MouthToEar.P50, l.GlassToGlass.P50)
		}
		if l.GlassToGlass.P99 > 400 || l.FrozenPerMinute > 1 {
			bug.Errorf("speaker %d saw video %.0f ms late at p99, frozen for %.1f s a minute", l.Speaker, l.GlassToGlass.P99, l.FrozenPerMinute)
		}
	}
}

// measureBrowsers runs the benchmark of two Chromiums.
func measureBrowsers(t *testing.T, flags ...string) browsers.Report {
	return measureBrowsersUnder(t, nil, flags...)
}

func measureBrowsersUnder(t *testing.T, wrapper []string, flags ...string) (report browsers.Report) {
	path := filepath.Join(t.TempDir(), "report.json")
	command := slices.Concat(wrapper, []string{kitelab, "browsers", "two", "--report", path}, flags)
	// A busy machine makes the run invalid and the command fail, but the report is still written.
	output, _ := exec.CommandContext(t.Context(), command[0], command[1:]...).CombinedOutput()
	t.Logf("%s", output)
	if err := json.Unmarshal(must(os.ReadFile(path)), &report); err != nil {
		t.Fatal(err)
	}
	return report
}
