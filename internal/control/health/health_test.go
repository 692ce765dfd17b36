package health

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/heartbeat"
)

const (
	ms   = time.Millisecond
	step = 10 * ms
	lost = time.Hour // a delay
)

// A rig is three control nodes that hear a cell in virtual time, and share its records.
type rig struct {
	*testing.T
	now       clock.Time
	records   []ledger.Node
	reports   map[string]*heartbeat.Report
	seqs      map[string]uint64
	observers []*observer
	// path returns the one-way delay between two nodes.
	path     func(from, to string) time.Duration
	changes  []string
	readOnly bool // The ledger is down.
}

type observer struct {
	*Monitor
	socket []datagram
	// runsEvery, unless it is zero, is how seldom a starved node gets to run.
	runsEvery time.Duration
	rev       int64
}

type datagram struct {
	arrives clock.Time
	heartbeat.Heartbeat
}

// newRig starts a number of nodes for each role, spread over zones.
func newRig(t *testing.T, relays, mixers, zones int) *rig {
	r := &rig{T: t, now: clock.Time(time.Hour), reports: map[string]*heartbeat.Report{}, seqs: map[string]uint64{}}
	counts := []int{3, relays, mixers, 3}
	for i, role := range []ledger.Role{ledger.Control, ledger.Relay, ledger.Mixer, ledger.Store} {
		for n := range counts[i] {
			name := fmt.Sprint(role, "-", n)
			r.records = append(r.records, ledger.Node{Name: name, Role: role, Zone: fmt.Sprint(n % zones), State: ledger.Up, Run: 1, Rev: 1})
			r.reports[name] = new(heartbeat.Report)
		}
	}
	for _, n := range r.records[:3] {
		o := &observer{Monitor: NewMonitor(n.Name)}
		o.SetNodes(r.records)
		r.observers = append(r.observers, o)
	}
	r.delay(0, "", "")
	r.pass(2 * time.Second)
	return r
}

// delay gives a delay to the paths from some nodes to some others, which are named by prefixes.
func (r *rig) delay(by time.Duration, from, to string) {
	among := func(name, prefixes string) bool {
		return slices.ContainsFunc(strings.Split(prefixes, " "), func(p string) bool { return strings.HasPrefix(name, p) })
	}
	before := r.path
	r.path = func(a, b string) time.Duration {
		if before == nil || a != b && among(a, from) && among(b, to) {
			return by
		}
		return before(a, b)
	}
}

func (r *rig) pass(d time.Duration) {
	for end := r.now.Add(d); r.now < end; r.now = r.now.Add(step) {
		for i, n := range r.records {
			if (time.Duration(r.now)+time.Duration(3*i)*step)%heartbeat.Interval(n.Role) == 0 {
				r.send(i, n)
			}
		}
		for _, o := range r.observers {
			if o.runs(r.now) {
				r.run(o)
			}
		}
	}
}

func (o *observer) runs(now clock.Time) bool { return time.Duration(now)%max(step, o.runsEvery) == 0 }

func (r *rig) send(i int, n ledger.Node) {
	report := *r.reports[n.Name]
	if i < len(r.observers) {
		report = r.observers[i].Report(r.now, r.observers[i].rev)
	}
	if r.readOnly {
		report.LedgerLost = time.Second
	}
	h := heartbeat.Heartbeat{Node: n.Name, Run: n.Run, Sent: time.Duration(r.now), Report: report}
	for range heartbeat.Copies(n.Role) {
		if h.Sent++; heartbeat.Copies(n.Role) > 1 {
			r.seqs[n.Name]++
			h.Seq = r.seqs[n.Name]
		}
		for _, o := range r.observers {
			if delay := r.path(n.Name, o.self); delay != lost {
				o.socket = append(o.socket, datagram{r.now.Add(delay), h})
			}
		}
	}
}

// run has an observer read its socket, and record the states that it decides after each datagram.
func (r *rig) run(o *observer) {
	slices.SortStableFunc(o.socket, func(a, b datagram) int { return int(a.arrives - b.arrives) })
	for len(o.socket) > 0 && o.socket[0].arrives <= r.now {
		o.Hear(r.now, r.now.Sub(o.socket[0].arrives), o.socket[0].Heartbeat)
		o.socket = o.socket[1:]
		if slices.ContainsFunc(r.records, func(n ledger.Node) bool { return n.Name == o.self && n.API }) {
			continue // An API node records no verdict.
		}
		states := map[string]ledger.State{}
		o.Each(func(name string, s Status, _ *heartbeat.Report) { states[name] = s.State })
		for _, name := range slices.Sorted(maps.Keys(states)) {
			r.record(name, states[name])
		}
	}
}

func (r *rig) record(name string, state ledger.State) {
	n := &r.records[slices.IndexFunc(r.records, func(n ledger.Node) bool { return n.Name == name })]
	if n.State == state || r.readOnly {
		return
	}
	n.State, n.Rev, r.changes = state, n.Rev+1, append(r.changes, name+" "+string(state))
	for _, o := range r.observers {
		o.SetNodes(r.records)
	}
}

// want lets time pass, and checks the changes of state since the last check.
func (r *rig) want(within time.Duration, changes ...string) {
	r.Helper()
	r.pass(within)
	if slices.Sort(r.changes); !slices.Equal(r.changes, changes) {
		r.Fatalf("within %v the changes were %q, want %q", within, r.changes, changes)
	}
	r.changes = nil
}

func TestADeadMixerIsDownInHalfASecondWhateverElseFails(t *testing.T) {
	for name, also := range map[string]func(*rig){
		"nothing":                    func(*rig) {},
		"a control node dies":        func(r *rig) { r.delay(lost, "control-0", ""); r.delay(lost, "", "control-0") },
		"a control node is deaf":     func(r *rig) { r.delay(lost, "", "control-0") },
		"a control node barely runs": func(r *rig) { r.observers[0].runsEvery = time.Second },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 3, 3, 3)
			also(r)
			r.delay(lost, "mixer-0", "")
			r.want(350 * ms)
			r.want(170*ms, "mixer-0 down")
		})
	}
}

// The API node sees that the mixer has lost the ledger, but does not act on that.
func TestAMixerThatOnlyAnAPINodeHearsIsDown(t *testing.T) {
	r := newRig(t, 3, 3, 3)
	r.records[2].API, r.records[2].Rev = true, 2
	for _, o := range r.observers {
		o.SetNodes(r.records)
	}
	r.delay(lost, "mixer-0", "control-0 control-1")
	r.want(350 * ms)
	r.want(170*ms, "mixer-0 down")
}

func TestAFaultOfAnObserverAccusesNobody(t *testing.T) {
	for name, fault := range map[string]func(*rig){
		"it hears nobody":                  func(r *rig) { r.delay(lost, "", "control-0") },
		"it hears only control nodes":      func(r *rig) { r.delay(lost, "relay mixer store", "control-0") },
		"it misses one mixer":              func(r *rig) { r.delay(lost, "mixer-0", "control-0") },
		"two of them miss one mixer":       func(r *rig) { r.delay(lost, "mixer-0", "control-0 control-1") },
		"its network is slow":              func(r *rig) { r.delay(150*ms, "", "control-0") },
		"its path to one relay is slow":    func(r *rig) { r.delay(50*ms, "relay-0", "control-0") },
		"all of them are cut off from all": func(r *rig) { r.delay(lost, "", "") },
		"all of them barely run": func(r *rig) {
			for _, o := range r.observers {
				o.runsEvery = 3 * time.Second
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 3, 3, 3)
			fault(r)
			r.want(20 * time.Second)
			r.delay(0, "", "")
			r.want(10 * time.Second)
		})
	}
}

func TestMassSilenceIsBelievedLaterUnlessItIsOneZone(t *testing.T) {
	for phase := time.Duration(0); phase < 200*ms; phase += step {
		r := newRig(t, 3, 3, 3)
		r.pass(phase)
		r.delay(lost, "mixer-0 mixer-1", "")
		r.want(1300 * ms)
		r.want(300*ms, "mixer-0 down", "mixer-1 down")
	}

	r := newRig(t, 3, 3, 2)
	r.delay(lost, "mixer-0 mixer-2", "")
	r.want(520*ms, "mixer-0 down", "mixer-2 down")
}

func TestInAPartitionThatSparesTheLedgerOnlyTheLargerSideAccuses(t *testing.T) {
	const small, large = "control-0 relay-0 mixer-0 store-0", "control-1 control-2 relay-1 relay-2 mixer-1 mixer-2 store-1 store-2"
	r := newRig(t, 3, 3, 3)
	r.delay(lost, small, large)
	r.delay(lost, large, small)
	r.pass(30 * time.Second)
	r.changes = slices.DeleteFunc(r.changes, func(c string) bool { return strings.HasPrefix(c, "control-0") })
	r.want(0, "mixer-0 down", "relay-0 down", "store-0 down")

	r.observers = r.observers[:1] // The larger side dies, and the smaller takes over.
	r.delay(lost, large, "")
	r.pass(10 * time.Second)
	for _, n := range r.records {
		if (n.State == ledger.Up) != strings.Contains(small, n.Name) {
			t.Errorf("%s is %s", n.Name, n.State)
		}
	}
}

func TestAStateImprovesOnlyAfterASteadyRecovery(t *testing.T) {
	r := newRig(t, 3, 3, 3)
	r.delay(lost, "mixer-0", "")
	r.delay(200*ms, "relay-0", "")
	r.want(time.Second, "mixer-0 down", "relay-0 degraded")
	for range 5 {
		r.delay(0, "", "")
		r.want(Recovery - time.Second)
		r.delay(lost, "mixer-0", "")
		r.delay(200*ms, "relay-0", "")
		r.want(time.Second)
	}
	r.delay(0, "", "")
	r.want(Recovery+400*ms, "mixer-0 up", "relay-0 up")
}

func TestAPathThatStaysLongerBecomesNormal(t *testing.T) {
	r := newRig(t, 3, 3, 3)
	r.delay(110*ms, "relay-0", "")
	r.want(30*time.Second, "relay-0 degraded")
	r.want(30*time.Second, "relay-0 up")
}

func TestAtMostAboutHalfOfARoleIsDegraded(t *testing.T) {
	r := newRig(t, 3, 9, 3)
	for i := range 8 {
		r.reports[fmt.Sprint("mixer-", i)].LedgerLost = time.Second
	}
	r.want(10 * time.Second)
}

func TestTroubleThatGoesRoundTheNodesDegradesNone(t *testing.T) {
	r := newRig(t, 3, 3, 3)
	for turn := range 30 {
		for i := range 3 {
			var trouble time.Duration
			if i == turn%3 || turn == 0 {
				trouble = time.Second
			}
			r.reports[fmt.Sprint("relay-", i)].Lateness, r.reports[fmt.Sprint("mixer-", i)].LedgerLost = trouble, trouble
		}
		r.want(time.Second)
	}
}

func TestTheWorkOfATakeoverDegradesNoOtherNode(t *testing.T) {
	for want, fault := range map[string]func(*rig){
		"mixer-0 down":     func(r *rig) { r.delay(lost, "mixer-0", "") },
		"mixer-0 degraded": func(r *rig) { r.reports["mixer-0"].Lateness = time.Second },
	} {
		r := newRig(t, 3, 4, 3)
		fault(r)
		r.want(700*ms, want)
		r.reports["mixer-1"].Lateness = time.Second
		r.want(2 * time.Second)
		r.want(1200*ms, "mixer-1 degraded") // No takeover lasts that long.
	}
}

func TestAStarvedNodeStaysDegradedUntilItsCPUIsBack(t *testing.T) {
	r := newRig(t, 3, 3, 3)
	*r.reports["relay-0"] = heartbeat.Report{Lateness: time.Second, WakeDelay: 8 * ms}
	r.want(time.Second, "relay-0 degraded")
	r.reports["relay-0"].Lateness = 0 // Its rooms have left.
	r.want(time.Minute)
	r.reports["relay-0"].WakeDelay = ms
	r.want(Recovery+400*ms, "relay-0 up")
}

func onOneMachine(t *testing.T) *rig {
	r := newRig(t, 3, 3, 3)
	for i := range r.records {
		r.records[i].Resources.Machine, r.records[i].Rev = "one", 2
	}
	for _, o := range r.observers {
		o.SetNodes(r.records)
	}
	return r
}

func TestNodesOnTheSameCoresAreNoEvidenceAgainstALateOne(t *testing.T) {
	r := onOneMachine(t)
	r.reports["relay-0"].Lateness = time.Second
	r.want(10 * time.Second)
}

func TestAStarvedMixerLosesNoRoomsToOthersOnItsCores(t *testing.T) {
	for _, report := range []heartbeat.Report{{SaveLatency: time.Second}, {Delayed: []string{"relay-0"}}} {
		r := onOneMachine(t)
		r.reports["mixer-1"].SaveLatency, r.reports["mixer-2"].SaveLatency = 5*ms, 5*ms
		*r.reports["mixer-0"] = report
		r.reports["mixer-0"].Lateness = time.Second
		r.want(10 * time.Second)
		r.reports["mixer-0"].Lateness = 0
		r.want(time.Second, "mixer-0 degraded")
	}
}

func TestAMixerThatIsUnwellTestifiesAgainstNoRelay(t *testing.T) {
	r := newRig(t, 3, 1, 3)
	*r.reports["mixer-0"] = heartbeat.Report{Lateness: time.Second, Unreachable: []string{"relay-0"}}
	r.want(5 * time.Second)
	r.reports["mixer-0"].Lateness = 0
	r.want(time.Second, "relay-0 degraded")
}

func TestAMixerIsDegradedForOneRelayOnlyIfAFeedHoldsForItAndAnotherMixerHearsIt(t *testing.T) {
	relay := []string{"relay-0"}
	r := newRig(t, 3, 2, 2)
	r.reports["mixer-0"].Unreachable = relay
	r.want(5 * time.Second)
	r.reports["mixer-0"].Awaited = relay
	r.want(time.Second, "mixer-0 degraded")

	r = newRig(t, 3, 2, 2)
	*r.reports["mixer-0"] = heartbeat.Report{Unreachable: relay, Awaited: relay}
	r.reports["mixer-1"].Unreachable = relay
	r.want(time.Second, "relay-0 degraded")
}

func TestAMixerIsNotDegradedForTheWorkOfCommittingItsBacklog(t *testing.T) {
	r := newRig(t, 3, 3, 3)
	*r.reports["mixer-0"] = heartbeat.Report{Backlog: true, Lateness: time.Second}
	r.reports["mixer-1"].Backlog = true
	r.delay(200*ms, "mixer-0", "")
	r.want(time.Second)
	*r.reports["mixer-1"] = heartbeat.Report{SaveLatency: 5 * ms} // It has finished first.
	r.want(15 * time.Second)
	r.reports["mixer-0"].Backlog = false
	r.want(time.Second, "mixer-0 degraded")
}

func TestAMixerIsDegradedForATrunkThatIsDelayedOnlyToIt(t *testing.T) {
	r := newRig(t, 3, 3, 3)
	r.reports["mixer-0"].Delayed, r.reports["mixer-1"].Delayed = []string{"relay-0"}, []string{"relay-0"}
	r.want(10 * time.Second)
	r.reports["mixer-0"].Delayed, r.reports["mixer-1"].Delayed = nil, nil
	r.want(Recovery + time.Second)
	r.reports["mixer-0"].Delayed = []string{"relay-0"}
	r.want(time.Second, "mixer-0 degraded")
}

func TestABacklogOfAMixersOwnMakingExcusesNothing(t *testing.T) {
	r := newRig(t, 3, 2, 3)
	r.reports["mixer-1"].SaveLatency = 5 * ms
	r.pass(time.Second)
	*r.reports["mixer-0"] = heartbeat.Report{Backlog: true, Lateness: time.Second}
	r.want(time.Second, "mixer-0 degraded")
}

func TestAReplayedHeartbeatIsNoSignOfLife(t *testing.T) {
	m, h := NewMonitor("control-0"), heartbeat.Heartbeat{Node: "mixer-0", Run: 1, Sent: time.Second}
	if !m.Hear(1, 0, h) || m.Hear(2, 0, h) {
		t.Error("only the first copy should be taken")
	}
}

func TestOnlyAControlNodeThatHearsLaterThanAnotherIsBehind(t *testing.T) {
	for _, c := range []struct {
		name   string
		fault  func(*rig)
		lag    time.Duration // of its mirror
		behind bool
	}{
		{"all is well", func(*rig) {}, 0, false},
		{"an election's backlog", func(*rig) {}, 400 * ms, false},
		{"a distant site", func(r *rig) { r.delay(80*ms, "", "control-0") }, 80 * ms, false},
		{"a network that is slow for all", func(r *rig) { r.delay(150*ms, "", "") }, 0, false},
		{"its own bad network", func(r *rig) { r.delay(150*ms, "", "control-0") }, 0, true},
		{"a stalled watch", func(*rig) {}, time.Second, true},
		{"the others are starved too", func(r *rig) { r.observers[1].runsEvery, r.observers[2].runsEvery = 100*ms, 100*ms }, time.Second, false},
	} {
		r := newRig(t, 3, 3, 3)
		c.fault(r)
		r.pass(time.Second)
		behind, ours := false, r.observers[0]
		for range 300 {
			ours.rev, r.observers[1].rev, r.observers[2].rev = int64(r.now.Add(-c.lag)), int64(r.now), int64(r.now)
			r.pass(step)
			behind = ours.Behind(r.now, ours.rev) || behind && !c.behind
		}
		if behind != c.behind {
			t.Errorf("%s: behind is %v", c.name, behind)
		}
	}
}

func TestAnOutageOfTheLedgerIsToldFromBeingCutOff(t *testing.T) {
	r := newRig(t, 3, 3, 3)
	r.readOnly = true
	r.delay(lost, "", "control-1")
	r.delay(lost, "relay store control", "control-2")
	r.pass(3 * time.Second)
	for i, want := range []bool{false, true, true} {
		if got := r.observers[i].Isolated(r.now); got != want {
			t.Errorf("control-%d is isolated: %v", i, got)
		}
	}
}

func TestARelayWhoseLinkOnlyLosesPacketsIsFoundInTime(t *testing.T) {
	for seed := range uint64(30) {
		for _, test := range []struct {
			from, to string
			loss     float64
			within   time.Duration
			want     []string
		}{
			{"relay-0", "", 0.25, 2500 * ms, []string{"relay-0 degraded"}},
			{"relay-0", "", 0.01, 10 * time.Second, nil},
			{"relay", "control-0", 0.25, 10 * time.Second, nil},
		} {
			r, random := newRig(t, 3, 3, 3), rand.New(rand.NewPCG(seed, 1))
			r.path = func(from, to string) time.Duration {
				if strings.HasPrefix(from, test.from) && strings.HasPrefix(to, test.to) && random.Float64() < test.loss {
					return lost
				}
				return 0
			}
			r.want(test.within, test.want...)
		}
	}
}
