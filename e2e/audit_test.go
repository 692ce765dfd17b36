package e2e

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

//e2e:cores 4
func TestALossOfPowerAtControlAndTheStoresUndoesNothing(t *testing.T) {
	needLoopDevices(t)
	runDrill(t, "power", "saved", "linearizable", "stays_deleted")
}

//e2e:cores 3
func TestALossOfPowerEverywhereSparesWhatTheRelaysSynced(t *testing.T) {
	needLoopDevices(t)
	runDrill(t, "tail-power", "preserved")
}

//e2e:cores 3
func TestARelayThatIsCutOffAndPausedHandsInOnlyWhatWasOnAir(t *testing.T) {
	runDrill(t, "handin-pause", "preserved", "track_absent")
}

//e2e:cores 4
func TestPrivateShowsKeepTheirRulesWhileAnyNodesFail(t *testing.T) {
	runDrill(t, "shows", "linearizable", "overheard", "private", "absent")
}

func needLoopDevices(t *testing.T) {
	if said, err := exec.Command("sh", "-c", "losetup --find && mkfs.ext4 -V").CombinedOutput(); err != nil {
		t.Skipf("a loss of power needs loop devices and ext4: %s %v", said, err)
	}
}

// runDrill runs a short drill of the audit. No check may fail, and the named ones must have had cases to look at.
func runDrill(t *testing.T, drill string, checks ...string) {
	// The firewall knows each node by a group of its own, and a user namespace has only one.
	probe := exec.Command("unshare", "-n", "-m", "setpriv", "--regid=1", "--clear-groups", "nft", "list", "ruleset")
	if said, err := probe.CombinedOutput(); err != nil {
		t.Skipf("the audit's drills need root and nft: %s %v", said, err)
	}
	dir := t.TempDir()
	audit, path := filepath.Join(dir, "audit"), filepath.Join(dir, "outcome.json")
	if code, output := runToEnd(t, exec.CommandContext(t.Context(), "go", "build", "-o", audit, "../audit")); code != 0 {
		t.Fatal(output)
	}
	args := withSoakSeed("--kiteline", kiteline, "--drill", drill, "--duration=20s", "--outcome", path)
	t.Cleanup(func() {
		for _, left := range must(filepath.Glob(filepath.Join(os.TempDir(), "kiteline-audit-*"))) {
			keepLogsOfFailure(t, left)
		}
	})
	code, output := runToEnd(t, exec.CommandContext(t.Context(), audit, args...))
	if code != 0 {
		t.Fatal(output)
	}
	var outcome struct {
		Results map[string]struct{ Checked int }
	}
	check(json.Unmarshal(must(os.ReadFile(path)), &outcome))
	for _, name := range checks {
		if outcome.Results[name].Checked == 0 {
			t.Errorf("%s had nothing to look at:\n%s", name, output)
		}
	}
}
