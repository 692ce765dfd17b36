package e2e

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/lab/knownbug"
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

// A drillOutcome is what the audit's checks have found. Its moments count from Began.
type drillOutcome struct {
	Began   time.Time
	Failure string
	Results map[string]struct {
		Checked, OnlyLate int
		Broken            []string
		Late              []struct{ At, By time.Duration }
	}
}

// lateByTheHost reports whether a drill has found nothing but saved speech that is late or out of place, each time by no more
// than the host stole just then. That shows the known bugs.
func (o drillOutcome) lateByTheHost(t *testing.T) (found bool) {
	const heldFor = 3 * time.Second  // Steal may hold speech up for so long after its capture.
	const mostLate = 5 * time.Second // however long the steal lasts; the worst that was seen is 3 s
	for _, r := range o.Results {
		if o.Failure != "" || len(r.Broken) > r.OnlyLate {
			return false
		}
		for _, late := range r.Late {
			if at := o.Began.Add(late.At); late.By > min(stolenBetween(at, at.Add(heldFor)), mostLate) {
				t.Logf("at %v the audit found %v more than it allows, which the host's steal does not explain", late.At, late.By)
				return false
			}
		}
	}
	for name, r := range o.Results {
		if len(r.Broken) == 0 {
			continue
		}
		if found = true; name == "in_step" {
			bug := knownbug.ExpectByChance(t, "Speech that is held up as its speaker changes relay can lie out of place in their track")
			bug.Errorf("%q", r.Broken)
		} else {
			lateByTheHost(t).Errorf("%q", r.Broken)
		}
	}
	return found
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
	var outcome drillOutcome
	text, err := os.ReadFile(path)
	if err != nil || json.Unmarshal(text, &outcome) != nil || code != 0 && !outcome.lateByTheHost(t) {
		t.Fatal(output)
	}
	for _, name := range checks {
		if outcome.Results[name].Checked == 0 {
			t.Errorf("%s had nothing to look at:\n%s", name, output)
		}
	}
}
