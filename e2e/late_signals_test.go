package e2e

import (
	"path/filepath"
	"testing"

	"kiteline.dev/kiteline/internal/lab/knownbug"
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
	r := demandNoWrongAnswer(t, path, output)
	if r.HoldMax > 10_000 {
		t.Errorf("a picture held for over 10 s:\n%s", output)
	}
	expectOnly(t, bug, r, "speaker_delay", "seat_order", "calm", "hold", "live")
}
