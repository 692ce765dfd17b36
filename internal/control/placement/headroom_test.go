package placement_test

import (
	"slices"
	"testing"
	"time"

	. "kiteline.dev/kiteline/internal/control/controltest"
	"kiteline.dev/kiteline/internal/control/placement"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/sys/machine"
)

func TestADrainGoesNoFasterThanTheOtherNodesCanTakeIt(t *testing.T) {
	const quick, half, slow = placement.Handovers, placement.Handovers / 2.0, 2
	for name, c := range map[string]struct {
		drained string
		shared  bool
		strain  func(*World)
		want    float64 // rooms a second
	}{
		"a quiet cell":               {"relay-0", false, func(*World) {}, quick},
		"the other relay lags":       {"relay-0", false, func(w *World) { w.Node("relay-1").Report.Lateness = 30 * ms }, half},
		"it sends some packets late": {"relay-0", false, func(w *World) { w.Node("relay-1").Report.LatePercent = new(5) }, slow},
		"other programs fill it":     {"relay-0", false, func(w *World) { w.Node("relay-1").Report.WakeDelay = 8 * ms }, slow},
		"control lags":               {"relay-0", false, func(w *World) { w.Node("control-0").Report.Lateness = 10 * ms }, slow},
		"a mixer on its cores lags":  {"relay-0", true, func(w *World) { w.Node("mixer-1").Report.Lateness = 400 * ms }, slow},
		"a mixer elsewhere lags":     {"relay-0", false, func(w *World) { w.Node("mixer-1").Report.Lateness = 400 * ms }, quick},
		"the drained relay lags":     {"relay-0", true, func(w *World) { w.Node("relay-0").Report.Lateness = 45 * ms }, quick},
		"quiet mixers":               {"mixer-0", false, func(*World) {}, quick},
		"the other mixer lags":       {"mixer-0", false, func(w *World) { w.Node("mixer-1").Report.SaveLatency = 590 * ms }, slow},
	} {
		t.Run(name, func(t *testing.T) {
			w := NewWorld(t, Config{Off: true}, 2, 2)
			for _, n := range slices.Clone(w.Nodes) {
				if c.shared && n.Role != ledger.Control {
					w.Equip(machine.Resources{Machine: "one", Cores: 1}, n.Name)
				}
			}
			w.Pass(time.Second)
			w.Open(160, Pairs)
			w.Pass(3 * time.Second)
			c.strain(w)
			w.Pass(time.Second)
			carried := func() int { return w.Tally(ByRelay)[c.drained] + w.Tally(ByMixer)[c.drained] }
			w.Drain(c.drained)
			w.Pass(4 * time.Second)
			if rate := float64(80-carried()) / 4; rate < 0.85*c.want || rate > 1.15*c.want {
				t.Errorf("%.1f rooms left in a second, want %.1f", rate, c.want)
			}
			if w.Pass(40 * time.Second); carried() > 0 {
				t.Errorf("%d rooms never left", carried())
			}
		})
	}
}

func TestALackOfHeadroomDelaysNoMissingStandby(t *testing.T) {
	w := NewWorld(t, Config{}, 3, 3)
	openSeated(w, 120)
	w.Node("control-0").Report.Lateness = 10 * ms
	w.Node("relay-0").Dead = true
	w.Pass(6100 * ms)
	w.Want(ByPair, Counts{"relay-1 relay-2": 60, "relay-2 relay-1": 60})
}
