package e2e

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kiteline.dev/kiteline/internal/knownbug"
	"kiteline.dev/kiteline/internal/lab/report"
)

// The speakers of a control node whose link turns bad must leave it before its news is stale.
//
//e2e:cores 4
func TestSpeakersLeaveAControlNodeWithABadLink(t *testing.T) {
	bug := knownbug.ExpectByChance(t, "Speakers on a control node with a bad link can hear of a mute late")
	path := filepath.Join(t.TempDir(), "report.json")
	code, output := runLab(t, "run", "../scenarios/extra/late-mute.yaml", "--dir", t.TempDir(), "--report", path)
	if code == 2 {
		skipIfUnsupported(t, output)
	}
	if code != 1 {
		demandPass(t, code, output)
		return
	}
	r := readReport(path)
	if len(r.Failures) > 0 {
		t.Error(output)
	}
	for name, promise := range r.Promises {
		wrong := slices.ContainsFunc(promise.Breaches, func(b *report.Breach) bool {
			return strings.Contains(b.Clause, "linearizable") || strings.Contains(b.Clause, "no part that begins")
		})
		if wrong || !promise.OK && strings.Contains("saved numbers content", name) {
			t.Errorf("%s is broken:\n%s", name, output)
		} else if !promise.OK {
			bug.Errorf("%s is broken:\n%s", name, output)
		}
	}
}
