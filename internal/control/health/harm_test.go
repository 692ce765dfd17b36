package health

import (
	"math/rand/v2"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/wire/heartbeat"
)

// status returns what the first control node thinks of a node.
func (r *rig) status(node string) (found Status) {
	r.observers[0].Each(func(name string, s Status, _ *heartbeat.Report) {
		if name == node {
			found = s
		}
	})
	return found
}

// late has a relay report its lateness and the percentage of its packets that leave late.
func (r *rig) late(relay string, by time.Duration, percent int) {
	r.reports[relay].Lateness, r.reports[relay].LatePercent = by, &percent
}

func TestLateHeartbeatsAloneDegradeNoNodeUntilItsMediaIsLateToo(t *testing.T) {
	for _, node := range []string{"relay-0", "mixer-0"} {
		r := newRig(t, 6, 3, 3)
		for _, delay := range []time.Duration{15 * ms, 40 * ms, 90 * ms} {
			r.delay(delay, node, "control")
			r.want(5 * time.Second)
		}
		r.delay(200*ms, node, "control")
		r.want(time.Second, node+" degraded")
	}
}

func TestALinkThatIsSlowAndLosesPacketsIsFoundInTime(t *testing.T) {
	for seed := range uint64(30) {
		for _, node := range []string{"relay-0", "mixer-0"} {
			r, random := newRig(t, 3, 3, 3), rand.New(rand.NewPCG(seed, 2))
			r.path = func(from, _ string) time.Duration {
				switch {
				case from != node:
					return 0
				case random.Float64() < 0.05:
					return lost
				}
				return 40 * ms
			}
			r.want(2500*ms, node+" degraded")
			if r.pass(10 * time.Second); !r.status(node).Impaired {
				t.Fatalf("with seed %d, %s is not impaired while its link stays so", seed, node)
			}
		}
	}
}

func TestSlightHarmIsRiddenOutForSecondsAndSevereHarmIsNot(t *testing.T) {
	for name, c := range map[string]struct {
		node   string
		harm   func(*rig)
		severe bool
	}{
		"a relay sends a tenth late":       {"relay-0", func(r *rig) { r.late("relay-0", 30*ms, 10) }, false},
		"a relay sheds a few rooms' video": {"relay-0", func(r *rig) { r.late("relay-0", 350*ms, 10) }, false},
		"a relay sends half late":          {"relay-0", func(r *rig) { r.late("relay-0", 110*ms, 50) }, true},
		"so it does, and the others a few": {"relay-0", func(r *rig) {
			r.late("relay-0", 110*ms, 50)
			r.late("relay-1", 30*ms, 8)
			r.late("relay-2", 30*ms, 8)
		}, true},
		"a relay of format 9 is late":      {"relay-0", func(r *rig) { r.reports["relay-0"].Lateness = 120 * ms }, false},
		"a relay of format 9 is very late": {"relay-0", func(r *rig) { r.reports["relay-0"].Lateness = 200 * ms }, true},
		"a mixer misses its deadlines":     {"mixer-0", func(r *rig) { r.reports["mixer-0"].Lateness = 700 * ms }, false},
		"a mixer misses them by far":       {"mixer-0", func(r *rig) { r.reports["mixer-0"].Lateness = time.Second }, true},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 3, 3, 3)
			c.harm(r)
			if c.severe {
				r.want(750*ms, c.node+" degraded")
			} else if r.want(Recovery - 100*ms); !r.status(c.node).Strained {
				t.Error("it would be given new rooms")
			} else {
				r.want(500*ms, c.node+" degraded")
			}
			if s := r.status(c.node); s.Impaired != c.severe || !s.Overloaded {
				t.Errorf("its status is %+v", s)
			}
		})
	}
}

func TestBurstsOfStealDegradeNoRelay(t *testing.T) {
	r := newRig(t, 3, 3, 3)
	for range 20 {
		r.late("relay-0", 130*ms, 25)
		r.want(2 * time.Second)
		r.late("relay-0", 20*ms, 0)
		r.want(Recovery)
	}
}

func TestRelaysThatAreAllSlightlyLateAreStillGivenWork(t *testing.T) {
	r := newRig(t, 2, 3, 3)
	r.late("relay-0", 30*ms, 10)
	r.late("relay-1", 30*ms, 6)
	if r.want(10 * time.Second); r.status("relay-0").Strained {
		t.Error("no room could get a standby")
	}
}

func TestANodeRecoversOnAHostThatStealsFromItsPeersToo(t *testing.T) {
	r := newRig(t, 2, 3, 3)
	r.reports["relay-0"].WakeDelay, r.reports["relay-1"].WakeDelay = 5*ms, 4*ms
	r.late("relay-0", time.Second, 100)
	r.want(time.Second, "relay-0 degraded")
	r.late("relay-0", 0, 0)
	r.want(Recovery+400*ms, "relay-0 up")
}

func TestNoMixerIsBlamedForTheTrunkOfADegradedRelay(t *testing.T) {
	r := newRig(t, 3, 3, 3)
	r.delay(200*ms, "relay-0", "")
	r.want(time.Second, "relay-0 degraded")
	r.reports["mixer-0"].Delayed = []string{"relay-0"}
	r.want(10 * time.Second)
}
