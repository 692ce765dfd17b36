package admission

import (
	"testing"

	"kiteline.dev/kiteline/internal/control/cell"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/heartbeat"
)

func TestADiskThatNoLongerTellsItsSizeIsListedAsFailed(t *testing.T) {
	if d := new(Controller).describeDisk(&cell.Node{Report: heartbeat.Report{DiskFails: true}}); d == nil || d.State != api.DiskFull {
		t.Errorf("the disk is described as %+v", d)
	}
}
