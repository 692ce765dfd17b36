package health

import (
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/sys/machine"
	"kiteline.dev/kiteline/internal/wire/heartbeat"
)

// A node is silent after this many of its intervals without a heartbeat: 450 ms for a mixer.
// Four datagrams in a row must be lost for that. It is overdue after half as many.
const missedHeartbeats = 4.5

// massSilence is the least timeout while most of a role is overdue. That is more often
// a fault near the observers than the death of all those nodes, and such faults are mostly short.
const massSilence = 1500 * time.Millisecond

// The limits of the signals.
const (
	// maxDelay is how much longer than usual a heartbeat may take. The node's media waits in the same queue.
	maxDelay = heartbeat.LatePacket
	// maxLossyDelay is that limit on a link that also loses datagrams. TCP needs a round trip to repair each loss, so the trunks
	// then fall behind by seconds. A host that steals CPU delays heartbeats too, but loses none.
	maxLossyDelay = maxDelay / 5
	// maxLatePercent of a relay's packets may leave late. With mostlyLatePercent, that is severe.
	maxLatePercent, mostlyLatePercent = 5, 33
	// maxLoss is the share of a relay's heartbeats that may be lost. From about there TCP stalls its trunks for seconds.
	maxLoss = 0.12
	// maxWakeDelay is how late an idle node wakes, on average, if another process takes half of every 20 ms.
	maxWakeDelay = 3 * time.Millisecond
	// maxFeedDelay bounds each wait that holds a feed up. It leaves half of a viewer's buffer for moving the room.
	maxFeedDelay = 600 * time.Millisecond
	// severeLevel is the multiple of its limit from which a signal is severe, unless it has a rule of its own. A feed that
	// falls behind at two thirds of real time gets there within the confirmation, so its rooms leave no later for that.
	severeLevel = 1.5
)

// Late reports whether a relay or a mixer says that its own work waits too long.
func Late(role ledger.Role, report *heartbeat.Report) bool {
	if role == ledger.Relay {
		return report.Lateness > heartbeat.LatePacket
	}
	return max(report.Lateness, report.SaveLatency) > maxFeedDelay
}

// A signal is one direct measure of a relay or a mixer.
type signal struct {
	role    ledger.Role
	symptom string
	// level returns the measure as a share of its limit, or false if the node has none.
	level func(*survey, *track) (float64, bool)
	// severe reports whether a node that is over the limit does so much harm that all its rooms should leave at once.
	// If it is nil, that is always so.
	severe func(t *track, level float64) bool
	// slight says that the signal is never severe, and that a node which shares it with most others is still given work.
	slight bool
	// cutOff says that a node over the limit cannot do its work at all.
	cutOff bool
	// wavers says that a cause common to all nodes raises the signal now on one and now on another.
	wavers bool
	// ofCPU says that it measures a lack of CPU.
	ofCPU bool
	// needsCPU says that a mixer which is late for lack of CPU raises it too, with nothing else wrong.
	needsCPU bool
}

// signals lists the mixers' first, since only a mixer that is well may testify against a relay.
var signals = []signal{
	{role: ledger.Mixer, symptom: "it reaches too few stores", level: (*survey).storesLost, cutOff: true},
	{role: ledger.Mixer, symptom: "its trunks from the relays are silent or delayed", level: (*survey).trunksLost, cutOff: true},
	{role: ledger.Mixer, symptom: "it cannot reach the ledger", level: (*survey).ledgerLost, cutOff: true, wavers: true},
	{role: ledger.Mixer, symptom: "its network is slow and loses packets", level: (*survey).lossyDelay},
	{role: ledger.Mixer, symptom: "its network delays its heartbeats", level: (*survey).delay, severe: farOver},
	{role: ledger.Mixer, symptom: "its link is too narrow for its trunks", level: (*survey).trunkQueued, wavers: true, needsCPU: true},
	{role: ledger.Mixer, symptom: "it cuts its parts late", level: (*survey).lateness, severe: farOver, wavers: true, ofCPU: true},
	{role: ledger.Mixer, symptom: "its packs take long to save", level: (*survey).saveLatency, severe: farOver, wavers: true, needsCPU: true},
	{role: ledger.Relay, symptom: "it cannot reach the ledger", level: (*survey).ledgerLost, cutOff: true, wavers: true},
	{role: ledger.Relay, symptom: "its trunks to another region are silent", level: (*survey).farLinksLost},
	{role: ledger.Relay, symptom: "its network is slow and loses packets", level: (*survey).lossyDelay},
	{role: ledger.Relay, symptom: "its network delays its heartbeats", level: (*survey).delay, severe: farOver},
	{role: ledger.Relay, symptom: "its network loses its heartbeats", level: (*survey).loss},
	{role: ledger.Relay, symptom: "its loops run late", level: (*survey).lateness, severe: mostlyLate, wavers: true, ofCPU: true},
	{role: ledger.Relay, symptom: "its trunks to most mixers are silent or delayed", level: (*survey).trunksLate, wavers: true},
	{role: ledger.Relay, symptom: "some packets leave late", level: (*survey).latePackets, slight: true, wavers: true, ofCPU: true},
}

func farOver(_ *track, level float64) bool { return level > severeLevel }

func mostlyLate(relay *track, level float64) bool {
	if percent := relay.report.LatePercent; percent != nil {
		return *percent >= mostlyLatePercent
	}
	return farOver(relay, level)
}

func share(d, limit time.Duration) float64 { return float64(d) / float64(limit) }

// over returns the level of a yes-or-no signal: 2, which is over the limit, or 0.
func over(present bool) float64 {
	if present {
		return 2
	}
	return 0
}

// A survey observes all the nodes of a cell at one moment.
type survey struct {
	now   time.Duration
	roles map[ledger.Role][]*track
	// current holds those of each role whose reports are fresh.
	current map[ledger.Role][]*track
	// peers are the other control nodes whose views are fresh.
	peers []*track
	// minority says that the observer hears no other control node, and at most half of the cell.
	minority bool
	// undiscovered says that another control node is running, and that none of its heartbeats has ever come. The observer
	// may be at a new address that DNS does not give yet, so it leaves the nodes that it has never heard to the others.
	undiscovered bool
}

// observe sets every track's observation.
func observe(now time.Duration, self string, roles map[ledger.Role][]*track) {
	s := survey{now: now, roles: roles, current: map[ledger.Role][]*track{}}
	for role, tracks := range roles {
		s.current[role] = slices.DeleteFunc(slices.Clone(tracks), func(t *track) bool { return !t.fresh(now) })
	}
	s.peers = slices.DeleteFunc(slices.Clone(s.current[ledger.Control]), func(t *track) bool { return t.Name == self || t.report.View == nil })
	s.undiscovered = slices.ContainsFunc(roles[ledger.Control], func(t *track) bool { return t.answers && t.awaited() })
	if s.observeCutOff(self) || len(s.peers) == 0 && s.observeAlone(self) {
		return
	}
	for _, tracks := range roles {
		s.observeSilence(self, tracks)
	}
	for i, sig := range signals {
		s.observeSignal(i, sig)
	}
	s.observeBacklogs()
}

// observeAlone is for an observer that hears no other control node. With an etcd of the operator's, both
// sides of a partition may still write. The smaller side waits longer, so the larger marks it down first, and an
// observer that is marked down judges nobody but itself. It reports whether that is the case.
func (s *survey) observeAlone(self string) bool {
	controls := s.roles[ledger.Control]
	i := slices.IndexFunc(controls, func(t *track) bool { return t.Name == self })
	if i < 0 || len(controls) == 1 {
		return false
	}
	own, balance := controls[i], 0
	for _, tracks := range s.roles {
		for _, t := range tracks {
			t.listed = max(t.listed, own.listed)
			t.observed = observation{unknown: t != own, overdue: t != own && t.overdue(s.now)}
			if t.State == ledger.Down {
				t.observed.silent = t.observed.overdue
			} else if balance++; t.observed.overdue {
				balance -= 2
			}
		}
	}
	s.minority = balance <= 0
	return own.State == ledger.Down
}

// agreed reports whether every other control node in touch finds t's heartbeats missing or delayed too. One that still hears t is
// left to judge it. An API node records no verdict, so it has no such say.
func (s *survey) agreed(t *track) bool {
	return !slices.ContainsFunc(s.peers, func(peer *track) bool {
		return peer != t && !peer.API && !slices.Contains(peer.report.View.Overdue, t.Name)
	})
}

// observeSilence starts the observations of one role's nodes.
func (s *survey) observeSilence(self string, tracks []*track) {
	var live, overdue int
	zones, overdueZones := map[string]bool{}, map[string]bool{}
	for _, t := range tracks {
		missed := t.Name != self && t.overdue(s.now)
		excused := s.undiscovered && t.awaited()
		t.observed = observation{overdue: missed && !excused && s.agreed(t), backlog: t.report.Backlog}
		t.observed.starved = s.starved(t)
		t.observed.unknown = t.Name == self || !t.fresh(s.now) && !t.observed.overdue
		if t.State == ledger.Down {
			continue
		}
		if live, zones[t.Zone] = live+1, true; missed { // The others' agreement may still be on its way.
			overdue, overdueZones[t.Zone] = overdue+1, true
		}
	}
	// Admission keeps a reserve for any one zone, so its loss is believed at once, however large it is.
	mass := overdue > max(1, live/2) && (len(overdueZones) > 1 || len(zones) == 1)
	for _, t := range tracks {
		limit := timeout(t.Role)
		if mass || s.minority {
			limit = max(limit, massSilence)
		}
		t.observed.silent = t.observed.overdue && (t.State == ledger.Down || t.silence(s.now) > limit)
	}
}

// starved reports whether a node wakes late although it is nearly idle, and much later than another of its role.
func (s *survey) starved(t *track) bool {
	prompt := func(other *track) bool { return 2*other.report.WakeDelay < t.report.WakeDelay }
	return t.report.WakeDelay > maxWakeDelay && t.report.Busy < max(1, t.Resources.Cores)/3 && slices.ContainsFunc(s.current[t.Role], prompt)
}

// observeBacklogs finds the mixers whose backlogs come from an outage: at some time since one began, no other
// mixer was well and keeping up with its saves. Any other backlog is the mixer's own doing, and excuses no slowness.
func (s *survey) observeBacklogs() {
	keepingUp := slices.ContainsFunc(s.current[ledger.Mixer], func(t *track) bool {
		return t.report.SaveLatency > 0 && !t.report.Backlog && !t.observed.strained
	})
	for _, t := range s.roles[ledger.Mixer] {
		t.afterOutage = t.report.Backlog && (t.afterOutage || !keepingUp)
		t.observed.afterOutage = t.afterOutage
	}
}

func timeout(role ledger.Role) time.Duration {
	return time.Duration(missedHeartbeats * float64(heartbeat.Interval(role)))
}

// observeSignal compares one signal across the nodes of a role. A node that is over the limit is blamed only if at least half of
// the others are under half the limit. A symptom that most nodes share comes from something that they all depend on,
// or from too much work, and moving rooms would not cure it. So at most about half of a role is degraded.
//
// For a signal that wavers, the blame is marked doubtful while another node of the role has lately had the signal raised too, or
// has fallen silent. The cause may then be moving from node to node, or be the work of taking over the other's rooms.
func (s *survey) observeSignal(i int, sig signal) {
	var high, low []*track
	others := -1
	for _, t := range s.roles[sig.role] {
		level, ok := sig.level(s, t)
		fresh := t.fresh(s.now)
		wavering := fresh && level >= 0.5 || t.observed.overdue && t.State != ledger.Down
		if sig.wavers && wavering {
			t.troubledUntil[i] = s.now + Recovery
		}
		if !ok || !fresh {
			continue
		}
		if others++; level < 0.5 {
			low = append(low, t)
		} else if level > 1 {
			high = append(high, t)
		}
	}
	for _, t := range high {
		// Moving rooms between nodes on the same cores would free no CPU.
		lacksCPU := sig.ofCPU || sig.needsCPU && t.report.Lateness > maxFeedDelay
		better := slices.DeleteFunc(slices.Clone(low), func(other *track) bool { return lacksCPU && sameCores(t.Resources, other.Resources) })
		level, _ := sig.level(s, t)
		blamed, severe := 2*len(better) >= max(1, others), !sig.slight && (sig.severe == nil || sig.severe(t, level))
		o := &t.observed
		if o.strained = o.strained || blamed || !sig.slight; blamed && (o.symptom == "" || severe && !o.severe) {
			o.symptom, o.severe, o.cutOff, o.ofCPU = sig.symptom, severe, sig.cutOff, sig.ofCPU
			o.doubtful = slices.ContainsFunc(s.roles[sig.role], func(other *track) bool { return other != t && s.now < other.troubledUntil[i] })
		}
	}
}

func sameCores(a, b machine.Resources) bool {
	return a.Machine != "" && a.Machine == b.Machine && a.CPUs == b.CPUs && a.Cgroup == b.Cgroup
}

func (*survey) lateness(t *track) (float64, bool) {
	if t.Role == ledger.Relay {
		return share(t.report.Lateness, heartbeat.LatePacket), true
	}
	return share(t.report.Lateness, maxFeedDelay), true
}

func (*survey) latePackets(relay *track) (float64, bool) {
	if percent := relay.report.LatePercent; percent != nil {
		return float64(*percent) / maxLatePercent, true
	}
	return share(relay.report.Lateness, heartbeat.LatePacket), true
}

func (*survey) saveLatency(mixer *track) (float64, bool) {
	return share(mixer.report.SaveLatency, maxFeedDelay), mixer.report.SaveLatency > 0
}

// ledgerLost has half the limit of the other waits, since the ledger's client takes as long again to notice.
func (*survey) ledgerLost(t *track) (float64, bool) {
	return share(t.report.LedgerLost, maxFeedDelay/2), true
}

func (s *survey) delay(t *track) (float64, bool) {
	if t.delay > maxDelay/2 && !s.agreed(t) {
		return 0, true // The delay is on this observer's side.
	}
	return share(t.delay, maxDelay), true
}

func (s *survey) lossyDelay(t *track) (float64, bool) {
	if !t.lossy || !s.agreed(t) || t.Far { // A path between regions has queues and losses of its own.
		return 0, true
	}
	return share(t.delay, maxLossyDelay), true
}

func (s *survey) loss(t *track) (float64, bool) {
	if !s.agreed(t) {
		return 0, true // Any loss is on this observer's side.
	}
	return t.loss.share() / maxLoss, true
}

// storesLost finds a mixer that reaches fewer stores than a pack needs, although enough are alive.
// A mixer notices a store's death before that store is overdue here, so the test for life is stricter.
func (s *survey) storesLost(mixer *track) (float64, bool) {
	if len(mixer.report.Unreachable) == 0 {
		return over(false), true
	}
	var listed, reached, alive []ledger.Node
	for _, store := range s.roles[ledger.Store] {
		if listed = append(listed, store.Node); !slices.Contains(mixer.report.Unreachable, store.Name) {
			reached = append(reached, store.Node)
		}
		if store.heard && store.silence(s.now) < heartbeat.Interval(ledger.Store)*3/2 {
			alive = append(alive, store.Node)
		}
	}
	quorum := ledger.QuorumOf(listed)
	return over(!quorum.MetBy(reached) && quorum.MetBy(alive)), true
}

// trunksLost finds a mixer that cannot reach two live relays, or the only one. One lost relay is usually covered by each room's other
// relay. It counts only if a feed is waiting for that relay, and another mixer does reach it.
func (s *survey) trunksLost(mixer *track) (float64, bool) {
	relays, lost := slices.DeleteFunc(slices.Clone(s.current[ledger.Relay]), func(t *track) bool { return t.Far }), 0
	for _, relay := range relays {
		if slices.Contains(mixer.report.Unreachable, relay.Name) {
			lost++
		}
		hears := func(other *track) bool { return !slices.Contains(other.report.Unreachable, relay.Name) }
		if slices.Contains(mixer.report.Awaited, relay.Name) && slices.ContainsFunc(s.current[ledger.Mixer], hears) {
			return over(true), true
		}
	}
	return over(lost > 0 && lost >= min(2, len(relays))), true
}

// trunkQueued finds a mixer that gets a relay's packets late, while every other mixer gets them on time. The room's other relay is no
// help then, as its packets would come over the same link. If other mixers share the delay, the level is 1, which blames nobody.
func (s *survey) trunkQueued(mixer *track) (level float64, _ bool) {
	for _, relay := range mixer.report.Delayed {
		if slices.ContainsFunc(s.roles[ledger.Relay], func(t *track) bool { return t.Name == relay && t.State == ledger.Degraded }) {
			continue // A bad link at the relay stalls now one of its trunks and now another.
		}
		if !slices.ContainsFunc(s.current[ledger.Mixer], func(other *track) bool {
			return other != mixer && (slices.Contains(other.report.Delayed, relay) || slices.Contains(other.report.Unreachable, relay))
		}) {
			return over(true), true
		}
		level = 1
	}
	return level, true
}

// trunksLate finds a relay of which most mixers complain, not counting those that are strained themselves.
func (s *survey) trunksLate(relay *track) (float64, bool) {
	var witnesses, complaints int
	for _, mixer := range s.current[ledger.Mixer] {
		if mixer.observed.strained {
			continue
		}
		if witnesses++; slices.Contains(mixer.report.Unreachable, relay.Name) {
			complaints++
		}
	}
	return over(2*complaints > witnesses), true
}
