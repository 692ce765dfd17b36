package e2e

import (
	"cmp"
	"encoding/json"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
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
	measureDelays(t, bug, measureBrowsers(t, "--seed=21", "--for=20s"))
}

// orNever returns a delay of a report. What never arrived is null in JSON, and so zero in the report.
func orNever(delay browsers.Figure) float64 { return cmp.Or(float64(delay), math.Inf(1)) }

// measureDelays holds each listener's sound and video to the promise, and to bounds that only a regression breaks.
// A run that misses a bound is excused only if the machine was too slow for it, and never if a median is over 2 s.
func measureDelays(t *testing.T, bug *knownbug.Bug, report browsers.Report) {
	t.Helper()
	for _, l := range report.Phases[0].Listeners {
		if sound, video := orNever(l.MouthToEar.P50), orNever(l.GlassToGlass.P50); max(sound, video) > 2000 {
			t.Errorf("speaker %d had medians of %.0f ms for sound and %.0f ms for video", l.Speaker, sound, video)
		}
	}
	for _, l := range report.Phases[0].Listeners {
		for _, f := range []struct {
			what                 string
			got, promised, bound float64
		}{
			{"the sound's delay at the median, in ms", orNever(l.MouthToEar.P50), 400, 550},
			{"the video's delay at the median, in ms", orNever(l.GlassToGlass.P50), 400, 550},
			{"the video's delay at p99, in ms", orNever(l.GlassToGlass.P99), 400, 900},
			{"the seconds a minute that the picture froze", float64(l.FrozenPerMinute), 1, 4 * 60 / report.Phases[0].Seconds}, // 4 s in all
		} {
			if f.got > f.bound && len(report.Invalid) > 0 {
				skipAsLate(t, strings.Join(report.Invalid, "\n"))
			}
			bug.Measure(f.what, f.got, f.promised, f.bound)
		}
	}
}

// measureBrowsers runs the benchmark of two Chromiums.
func measureBrowsers(t *testing.T, flags ...string) browsers.Report {
	return measureBrowsersUnder(t, nil, flags...)
}

func measureBrowsersUnder(t *testing.T, wrapper []string, flags ...string) (report browsers.Report) {
	path := filepath.Join(t.TempDir(), "report.json")
	command := slices.Concat(wrapper, []string{kitelab, "browsers", "two", "--report", path}, withSoakSeed(flags...))
	// A busy machine makes the run invalid and the command fail, but the report is still written.
	output, _ := exec.CommandContext(t.Context(), command[0], command[1:]...).CombinedOutput()
	t.Logf("%s", output)
	if err := json.Unmarshal(must(os.ReadFile(path)), &report); err != nil {
		t.Fatal(err)
	}
	return report
}
