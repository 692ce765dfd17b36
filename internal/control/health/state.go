// Package health turns heartbeats into one state for each node: up, degraded, down or draining.
//
// A [Monitor] measures each node's silence and the delay of its heartbeats (monitor.go). Those and
// the node's own report make an observation, by comparison with the other nodes of its role
// (observe.go). One pure function, decide, turns observations into a state (this file).
//
// A state guides placement and nothing else. A wrong one costs work, never a wrong answer.
package health

import (
	"cmp"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
)

const (
	// confirmation is how long a severe symptom must last before a node is degraded. It spans three of
	// a relay's heartbeats, and the time between two mixers' finding the same new leader.
	confirmation = 450 * time.Millisecond
	// Recovery is how long a node must look better than its state before that is changed. A symptom that is not severe
	// must last as long, since most of those pass within seconds, and moving rooms is work too.
	Recovery = 3 * time.Second
	// RelapseMemory is how long a degradation is held against a node, since a symptom may go only because the node's rooms have.
	// The recovery doubles each time that the node is degraded again within that time, up to that long.
	RelapseMemory = time.Minute
	// BacklogGrace is how long a mixer may be cut off while it has a backlog, which another would have to
	// compose again. After an outage the mixers find the ledger and the stores again one by one.
	BacklogGrace = 4 * time.Second
)

// An observation is what the heartbeats say of one node now.
type observation struct {
	// unknown says that this observer cannot judge the node: it is the observer itself, or
	// only other control nodes hear it.
	unknown bool
	// overdue says that no control node in touch with this one has heard it lately, and silent
	// that this has lasted for its whole timeout.
	overdue, silent bool
	// strained says that one of its signals is over the limit.
	strained bool
	// symptom names such a signal if it is low on the others of the node's role. severe says that it harms most of the node's
	// rooms, and cutOff that the node cannot do its work at all.
	symptom        string
	severe, cutOff bool
	// ofCPU says that the symptom is a lack of CPU. starved says that the node wakes late although it
	// is nearly idle, which still shows when its rooms have left.
	ofCPU, starved bool
	// doubtful says that another node of its role was in trouble a moment ago.
	doubtful bool
	// backlog says that it is a mixer with seconds of uncommitted parts, and afterOutage that no mixer was keeping up when it got them.
	backlog, afterOutage bool
}

// Status is one control node's judgement of a node.
type Status struct {
	// State is what the ledger should say of the node.
	State ledger.State
	// Reason says why it last became down or degraded.
	Reason string
	// Silent says that its heartbeats have stopped, and Overdue that they are halfway there.
	Silent, Overdue bool
	// Strained says that one of its signals is over the limit, even if that is true of every node.
	Strained bool
	// Impaired says that it is degraded and still shows a severe symptom, so all its rooms should leave.
	Impaired bool
	// Overloaded says that it is degraded and still shows a symptom that is severe or has lasted. Even a cut may come from
	// its load, since a link that is full loses its connections.
	Overloaded bool

	// trend is +1 while the node looks worse than its recorded state, and -1 while it looks
	// better. since is when that began.
	trend int
	since time.Duration
	// recorded is the state that the ledger had at the last decision.
	recorded ledger.State
	// symptom is the last observation's, and symptomSince when that began.
	symptom      string
	symptomSince time.Duration
	// harm grows while it has a symptom and shrinks while it has none, so a symptom that comes and goes lasts too if it is
	// there for most of the time. decidedAt is the time of the last decision.
	harm, decidedAt time.Duration
	// ofCPU says that its last symptom was a lack of CPU.
	ofCPU bool
	// holdDown is the recovery from the latest degradation, which last showed at degradedAt.
	holdDown, degradedAt time.Duration
}

// decide returns a node's status at time now, given the last one and the state that the ledger records.
//
// This is the only hysteresis: a node must look worse than its state for a short time, or better
// for a longer one, before the state changes.
func decide(last Status, recorded ledger.State, o observation, now time.Duration) Status {
	s := last
	s.State, s.recorded, s.Silent, s.Overdue, s.Strained = recorded, recorded, o.silent, o.overdue, o.strained
	if recorded == ledger.Degraded {
		s.holdDown, s.degradedAt = holdDown(last, now), now
	}

	if o.symptom != last.symptom {
		s.symptom, s.symptomSince = o.symptom, now
	}

	elapsed := min(now-last.decidedAt, confirmation) // The first decision has none before it.
	if s.decidedAt = now; o.symptom == "" {
		elapsed = -elapsed
	}
	s.harm = min(max(0, s.harm+elapsed), 2*Recovery)
	lasting := s.harm >= Recovery

	looks := ledger.Up
	switch {
	case o.silent:
		looks, s.Reason = ledger.Down, "its heartbeats stopped"
	case o.unknown, o.overdue, recorded == ledger.Draining:
		looks = recorded
	case o.symptom != "" && (!o.backlog || recorded != ledger.Down):
		looks, s.Reason, s.ofCPU = ledger.Degraded, o.symptom, o.ofCPU
	case recorded == ledger.Degraded && last.ofCPU && o.starved:
		looks = recorded
	}
	s.trend = cmp.Compare(severity[looks], severity[recorded])
	if s.trend != last.trend || recorded != last.recorded {
		s.since = now
	}
	patience := o.confirmation()
	if s.trend < 0 && recorded == ledger.Degraded {
		patience = s.holdDown
	} else if s.trend < 0 {
		patience = Recovery
	}
	if now-s.since >= patience || s.trend > 0 && lasting && !o.severe && !o.afterOutage {
		s.State = looks
	}
	// A mixer that was degraded before or during an outage must not lose its backlog any sooner for that.
	stillDegraded := recorded == ledger.Degraded && looks == ledger.Degraded && o.symptom != ""
	harmful := stillDegraded && (!o.afterOutage || now-s.symptomSince >= patience)
	s.Impaired, s.Overloaded = harmful && o.severe, harmful && (o.severe || lasting)
	return s
}

// confirmation returns for how long a node must look this bad before that is acted on.
func (o observation) confirmation() time.Duration {
	switch {
	case o.silent:
		return 0 // The timeout was its confirmation.
	case o.backlog && o.cutOff:
		return BacklogGrace
	case o.afterOutage:
		return feed.MaxBacklog // Committing a backlog may fill a mixer's link, and one that takes longer than this can follow its rooms.
	case o.doubtful, !o.severe:
		return Recovery
	}
	return confirmation
}

// holdDown returns for how long a node that is degraded now must look well.
func holdDown(last Status, now time.Duration) time.Duration {
	switch {
	case last.recorded == ledger.Degraded:
		return last.holdDown
	case now-last.degradedAt < RelapseMemory:
		return min(max(Recovery, 2*last.holdDown), RelapseMemory)
	}
	return Recovery
}

var severity = map[ledger.State]int{ledger.Degraded: 1, ledger.Down: 2}
