package check

import (
	"testing"

	"kiteline.dev/kiteline/internal/lab/report"
)

func TestARunIsAsGoodAsItsWorstCell(t *testing.T) {
	cell := func(hold, p99 float64) *report.Report {
		return &report.Report{
			Valid: true, OK: true, Rooms: 10, HoldMax: hold, LabSent: 1, Promises: verdicts{"hold": {OK: true, Checked: 5}},
			Groups: []report.Group{{
				SpeakerDelay: report.Delays{Video: report.Spread{P99: p99}},
				Delivery:     []report.Delivery{{Path: "good to feed", Due: 100, Missed: 1}},
			}},
		}
	}
	broken, lagging := cell(900, 250), cell(0, 300)
	verdicts(broken.Promises).broken(holdNone, "talk-1", 0, "held")
	broken.OK = false
	lagging.Valid, lagging.OK, lagging.Invalid = false, false, []string{"the lab lagged"}

	all := Together([]*report.Report{cell(100, 200), broken, lagging})
	if hold := all.Promises["hold"]; all.OK || hold.OK || hold.Checked != 15 || hold.Broken != 1 || len(hold.Breaches) != 1 {
		t.Errorf("the run is ok: %v, and the verdict on holds is %+v", all.OK, hold)
	}
	if all.Valid || len(all.Invalid) != 1 || all.Invalid[0] != "cell 2: the lab lagged" {
		t.Errorf("the run is valid: %v, because %q", all.Valid, all.Invalid)
	}
	if g := all.Groups[0]; all.Rooms != 30 || all.HoldMax != 900 || g.SpeakerDelay.Video.P99 != 300 || g.Delivery[0].Missed != 3 {
		t.Errorf("%v rooms, a hold of %v, and a group of %+v", all.Rooms, all.HoldMax, g)
	}
}
