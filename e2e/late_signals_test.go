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
	bug.Measure("the longest hold of a picture, in ms", r.HoldMax, 3000, 10_000)
	for _, d := range r.Groups[0].Delivery {
		if d.Kind == "audio" && d.Path == "good to good" { // One late mute costs about 0.4%.
			bug.Measure("the percentage of audio that was late or missing", 100*float64(d.Missed)/float64(d.Due), 0.1, 2)
		}
	}
	expectOnly(t, bug, r, "speaker_delay", "seat_order", "calm", "hold", "live")
}
