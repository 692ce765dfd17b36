package e2e

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"kiteline.dev/kiteline/internal/lab/browsers"
)

// The benchmark must find the delay that its links add, in what two Chromiums really play. How much they add to that
// depends on the machine, and is left to `make bench`.
func TestTheBrowserBenchmarkMeasuresTheDelayOfItsLinks(t *testing.T) {
	t.Parallel()
	const linksMs = 2 * 200
	path := filepath.Join(t.TempDir(), "report.json")
	// A busy machine makes the run invalid and the command fail, but the report is still written.
	output, _ := exec.CommandContext(t.Context(), kitelab, "browsers", "two", "--camera=320x180@15", "--warmup=3s", "--for=8s",
		"--delay=200ms", "--loss=0", "--jitter=0s", "--report", path).CombinedOutput()
	t.Logf("%s", output)
	var report browsers.Report
	if err := json.Unmarshal(must(os.ReadFile(path)), &report); err != nil {
		t.Fatal(err)
	}
	for _, l := range report.Phases[0].Listeners {
		// A median of "never" is null in JSON, and so zero here.
		if l.MouthToEar.P50 < linksMs || l.GlassToGlass.P50 < linksMs {
			t.Errorf("speaker %d: want medians of at least the links' %d ms", l.Speaker, linksMs)
		}
	}
}
