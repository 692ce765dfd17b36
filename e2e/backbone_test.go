package e2e

import (
	"os/exec"
	"path/filepath"
	"testing"
)

const smallBackbone = `
profile: thin
ramp: 3s
duration: 10s
backbone: {followed: 0.5}
cluster: {control: 3, api: 2, relay: 2, mixer: 2, store: 3, edge: 1}
flags: {control: [--admission=off]}
rooms:
  - {count: 30, speakers: {4: 1}, seat_ops: {join: 2, kick: 2, mute: 4, unmute: 8, racing: 0.1}}
faults:
  - {at: 1s, do: kill, node: ["relay:busiest", "mixer:busiest", "api:busiest"]}
  - {at: 5s, do: kill, node: "control:leader"}
`

//e2e:cores 4
func TestASmallBackboneRunPasses(t *testing.T) {
	standIn, path := filepath.Join(t.TempDir(), "kitestandin"), filepath.Join(t.TempDir(), "report.json")
	if code, output := runToEnd(t, exec.CommandContext(t.Context(), "go", "build", "-o", standIn, "../scripts/kitestandin")); code != 0 {
		t.Fatal(output)
	}
	code, output := runLab(t, "run", writeScenario(t, smallBackbone), "--stand-in", standIn, "--dir", t.TempDir(), "--report", path)
	if code != 0 && !onlyLate(code, output) {
		t.Fatal(output)
	}
	r := readReport(path)
	for _, key := range []string{"saved", "numbers", "seat_order", "hold"} {
		if r.Promises[key].Checked == 0 {
			t.Errorf("nothing was checked for %s:\n%s", key, output)
		}
	}
}
