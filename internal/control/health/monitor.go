package health

import (
	"maps"
	"sync"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/heartbeat"
)

// maxDrift is the rate at which a node's least one-way delay is forgotten, as a divisor: 250 ppm.
// That exceeds the drift between two clocks. A path that has become 40 ms longer is normal after two minutes.
const maxDrift = 4000

// A Monitor is one control node's record of the heartbeats. It is safe for concurrent use, and
// does no more under its lock than a walk over the nodes. Its times must be monotonic.
//
// It measures silence on a clock of its own, which runs only as other nodes' heartbeats are heard,
// and by their times of arrival. So an observer that is paused, cut off or behind with its
// reading accuses nobody: for it, that time has not passed.
type Monitor struct {
	self string

	mu       sync.Mutex
	tracks   map[incarnation]*track
	roles    map[ledger.Role][]*track // those that the ledger lists
	arrived  clock.Time               // when the latest heartbeat of another node came
	now      time.Duration            // the monitor's clock
	judged   time.Duration            // when the statuses were last decided
	lateness time.Duration            // the mean wait of a heartbeat in the socket
	news     []news                   // see freshness.go
}

type incarnation struct {
	name string
	run  uint64
}

// A track is what is known of one incarnation of a node.
type track struct {
	ledger.Node // It is zero until the ledger lists the incarnation.

	answers bool // see SetAnswers
	heard   bool
	arrived clock.Time    // when its last heartbeat came
	at      time.Duration // the monitor's clock at its last heartbeat
	listed  time.Duration // and when its record last changed
	sent    time.Duration // of its last heartbeat
	report  heartbeat.Report
	// transit is the least difference between a heartbeat's arrival and its sending, which is the
	// offset between the two clocks plus the usual one-way delay. delay is the last one's excess over that.
	transit, delay time.Duration
	loss           lossMeter
	lossy          bool // A datagram was lost about when the present delay began, or since.

	afterOutage   bool                     // see observeBacklogs
	troubledUntil map[int]time.Duration    // by signal; see observeSignal
	silentPeers   map[string]time.Duration // see noteSilentPeers
	observed      observation
	status        Status
}

// silence is counted from a record's change too, since whoever wrote that may have heard more than we did.
func (t *track) silence(now time.Duration) time.Duration {
	if t.State == ledger.Down {
		return now - t.at
	}
	return now - max(t.at, t.listed)
}

func (t *track) overdue(now time.Duration) bool {
	return t.silence(now) > timeout(t.Role)/2 || t.State == ledger.Down && !t.heard
}

// awaited reports whether the node is not down, and its first heartbeat is still to come.
func (t *track) awaited() bool { return !t.heard && t.State != ledger.Down }

func (t *track) fresh(now time.Duration) bool { return t.heard && now-t.at <= timeout(t.Role)/2 }

// NewMonitor returns the monitor of the control node called self.
func NewMonitor(self string) *Monitor {
	return &Monitor{self: self, tracks: map[incarnation]*track{}}
}

// Hear takes a heartbeat that was read at now, after it had waited in the socket. It reports
// false for one that is replayed, or that a later one has overtaken.
func (m *Monitor) Hear(now clock.Time, waited time.Duration, h heartbeat.Heartbeat) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	t := m.track(incarnation{h.Node, h.Run})
	if t.loss.observe(h.Seq); t.heard && h.Sent <= t.sent {
		return false
	}
	arrived := max(now.Add(-waited), m.arrived) // The wait is measured on the wall clock, which may step.
	m.lateness += (now.Sub(arrived) - m.lateness) / 16
	if h.Node != m.self {
		// A longer gap than the shortest interval is our own deafness.
		m.now += min(arrived.Sub(m.arrived), heartbeat.Interval(ledger.Mixer))
		m.arrived = arrived
	}
	transit := time.Duration(arrived) - h.Sent
	if !t.heard {
		t.transit = transit
	} else {
		t.transit = min(transit, t.transit+(h.Sent-t.sent)/maxDrift)
	}
	t.heard, t.at, t.sent, t.report, t.delay = true, m.now, h.Sent, h.Report, transit-t.transit
	t.arrived, t.lossy = arrived, t.delay > maxLossyDelay/2 && (t.lossy || t.loss.share() > 0)
	m.noteNews(arrived, t)
	t.noteSilentPeers(m.now)
	// The hysteresis must see the reports even while the planner waits for the ledger.
	if m.now-m.judged >= heartbeat.Interval(ledger.Mixer)/2 {
		m.judge()
	}
	return true
}

func (m *Monitor) track(id incarnation) *track {
	t := m.tracks[id]
	if t == nil {
		t = &track{at: m.now, troubledUntil: map[int]time.Duration{}, silentPeers: map[string]time.Duration{}}
		m.tracks[id] = t
	}
	return t
}

// SetNodes tells the monitor which nodes the ledger lists.
func (m *Monitor) SetNodes(records []ledger.Node) {
	m.mu.Lock()
	defer m.mu.Unlock()
	listed := map[*track]bool{}
	m.roles = map[ledger.Role][]*track{}
	for _, record := range records {
		t := m.track(incarnation{record.Name, record.Run})
		if record.Rev != t.Rev {
			t.Node, t.listed = record, m.now
		}
		listed[t], m.roles[record.Role] = true, append(m.roles[record.Role], t)
	}
	// A node's first heartbeat may come before its record does.
	maps.DeleteFunc(m.tracks, func(_ incarnation, t *track) bool { return !listed[t] && m.now-t.at > Recovery })
	m.judge()
}

func (m *Monitor) judge() {
	observe(m.now, m.self, m.roles)
	m.judged = m.now
	for t := range m.all {
		t.status = decide(t.status, t.State, t.observed, m.now)
	}
}

// all yields the nodes that the ledger lists, in no order.
func (m *Monitor) all(yield func(*track) bool) {
	for _, tracks := range m.roles {
		for _, t := range tracks {
			if !yield(t) {
				return
			}
		}
	}
}

// Each calls visit with the status and the latest report of every node that the ledger lists, in no order.
func (m *Monitor) Each(visit func(name string, status Status, report *heartbeat.Report)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.now > m.judged {
		m.judge()
	}
	for t := range m.all {
		visit(t.Name, t.status, &t.report)
	}
}

// Hears reports whether this control node, or another, has lately had a heartbeat from a node.
func (m *Monitor) Hears(now clock.Time, n ledger.Node) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	t := m.tracks[incarnation{n.Name, n.Run}]
	if t == nil {
		return false
	}
	heardLately := t.heard && now.Sub(t.arrived) <= timeout(n.Role)/2
	return heardLately || t.overdue(m.now) && !t.observed.overdue
}

// Reached returns a time that a relay's room clock has reached by now, going by its last heartbeat. It is 0 if there was none.
func (m *Monitor) Reached(now clock.Time, relay string, run uint64) clock.Time {
	m.mu.Lock()
	defer m.mu.Unlock()
	if t := m.tracks[incarnation{relay, run}]; t != nil && t.report.Relayed != 0 {
		return t.report.Relayed.Add(now.Sub(t.arrived))
	}
	return 0
}

// Unheard names the nodes that are not down, and of which no heartbeat has ever come.
func (m *Monitor) Unheard() (names []string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for t := range m.all {
		if t.awaited() && t.Name != m.self {
			names = append(names, t.Name)
		}
	}
	return names
}

// SetAnswers notes whether a control node of which no heartbeat has come answers a request.
func (m *Monitor) SetAnswers(n ledger.Node, answers bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.track(incarnation{n.Name, n.Run}).answers = answers
}

// Audible counts the other nodes of which this very control node has lately had a heartbeat, and returns the rest, down or not.
func (m *Monitor) Audible(now clock.Time) (heard int, silent []ledger.Node) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for t := range m.all {
		switch {
		case t.Name == m.self:
		case t.heard && now.Sub(t.arrived) <= timeout(ledger.Store)+m.lateness:
			heard++
		default:
			silent = append(silent, t.Node)
		}
	}
	return heard, silent
}

// Report returns this control node's own report at time now, given the revision of the last change in its mirror.
func (m *Monitor) Report(now clock.Time, rev int64) heartbeat.Report {
	m.mu.Lock()
	defer m.mu.Unlock()
	report := heartbeat.Report{Lateness: m.lateness}
	if m.deaf(now) {
		return report
	}
	report.View = &heartbeat.View{Rev: rev}
	for t := range m.all {
		if t.Name != m.self && (t.overdue(m.now) || t.delay > maxLossyDelay/2 || t.loss.share() > maxLoss/2) {
			report.View.Overdue = append(report.View.Overdue, t.Name)
		}
	}
	return report
}

// deaf reports whether the monitor's clock has stopped: it hears nobody, or is behind with its reading.
func (m *Monitor) deaf(now clock.Time) bool { return now.Sub(m.arrived) > timeout(ledger.Mixer)/2 }
