package check

import (
	"slices"
	"strings"
	"time"

	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/lab/scenario"
)

const (
	// recoveryTime is how long after its end an outage, or a node's being down, still excuses.
	recoveryTime = 10 * time.Second
	// longestRecorded is the longest outage of control or the stores that the recording must survive: 20 s, plus the
	// time that the lab itself may take to undo a fault of that length.
	longestRecorded = 20*time.Second + 250*time.Millisecond
	// longestDelay is how much a store may be delayed before a cell with only two is in an outage.
	longestDelay = time.Second
)

// needs lists for each role the others without which its nodes are of no use. A node that is cut from every node of
// one of them is as good as down.
var needs = map[scenario.Role][]scenario.Role{
	scenario.Control: {scenario.AllSpeakers, scenario.Relay, scenario.Mixer, scenario.Edge},
	scenario.Relay:   {scenario.AllSpeakers, scenario.Control, scenario.Mixer},
	scenario.Mixer:   {scenario.Control, scenario.Relay, scenario.Store},
	scenario.Store:   {scenario.Mixer, scenario.Edge},
	scenario.Edge:    {scenario.AllViewers, scenario.Control, scenario.Store},
}

// Outages returns the times in which a cluster is in an outage under these faults, each with the 10 s after it.
// An outage whose faults have not been undone lasts until record.Never.
func Outages(cluster map[scenario.Role]int, applied []record.Fault) record.Spans {
	outages, _ := downTimes(cluster, asFaults(applied))
	return outages
}

// downTimes returns when the cluster was out of service, and when any node was down, each with its recovery.
func downTimes(cluster map[scenario.Role]int, faults []fault) (outages, weakened record.Spans) {
	return withRecovery(timesWhen(cluster, faults, moment.outOfService)), withRecovery(timesWhen(cluster, faults, moment.weakened))
}

// unrecordedTimes returns, each with its recovery, the outages through which no recording is judged: those that
// lasted over 20 s, and those that were not of control or the stores alone.
func unrecordedTimes(cluster map[scenario.Role]int, faults []fault) record.Spans {
	ofOtherRoles := timesWhen(cluster, faults, func(m moment) bool { return m.without(scenario.Control, scenario.Store).outOfService() })
	return withRecovery(slices.DeleteFunc(timesWhen(cluster, faults, moment.outOfService), func(outage record.Span) bool {
		return outage.Length() <= longestRecorded && !ofOtherRoles.Touches(outage)
	}))
}

// timesWhen returns the times at which the cluster's state met a condition.
func timesWhen(cluster map[scenario.Role]int, faults []fault, holds func(moment) bool) record.Spans {
	changes := []record.Time{record.Never}
	for _, f := range faults {
		changes = append(changes, f.At, f.Undone)
	}
	slices.Sort(changes)
	changes = slices.Compact(changes)
	var spans []record.Span
	for i, at := range changes[:len(changes)-1] {
		m := moment{cluster: cluster}
		for _, f := range faults {
			if f.lasts().Has(at) {
				m.faults = append(m.faults, f)
			}
		}
		if holds(m) {
			spans = append(spans, record.Span{From: at, To: changes[i+1]})
		}
	}
	return record.Union(spans...)
}

func withRecovery(times record.Spans) record.Spans {
	for i := range times {
		times[i].To = min(times[i].To+recoveryTime, record.Never)
	}
	return record.Union(times...)
}

func roleOf(node string) scenario.Role {
	role, _, _ := strings.Cut(node, "-")
	return scenario.Role(role)
}

// A moment is the state of the cluster under the faults that are acting.
type moment struct {
	cluster map[scenario.Role]int
	faults  []fault
}

// without returns the state that the cluster would be in if the nodes of some roles had no faults.
func (m moment) without(roles ...scenario.Role) moment {
	m.faults = slices.Clone(m.faults)
	for i, f := range m.faults {
		m.faults[i].Nodes = slices.DeleteFunc(slices.Clone(f.Nodes), func(node string) bool { return slices.Contains(roles, roleOf(node)) })
	}
	return m
}

// outOfService reports whether control has no majority, more than one store is down, or a role has no node. A cell
// with only two stores needs both, because it never announces a single copy.
func (m moment) outOfService() bool {
	for _, role := range scenario.Essential {
		if len(slices.DeleteFunc(m.nodes(role), m.down)) == 0 {
			return true
		}
	}
	return m.storesDown() > 1 || m.cluster[scenario.Store] == 2 && slices.ContainsFunc(m.nodes(scenario.Store), m.blocksWrites)
}

// storesDown counts the stores that are down. Those that a fault on their whole zone has taken down count as one.
func (m moment) storesDown() int {
	down := map[string]bool{}
	for _, store := range m.nodes(scenario.Store) {
		withItsZone := slices.IndexFunc(m.faults, func(f fault) bool {
			return f.Zone != "" && slices.Contains(f.Nodes, store) && moment{m.cluster, []fault{f}}.down(store)
		})
		if withItsZone >= 0 {
			down[m.faults[withItsZone].Zone] = true
		} else if m.down(store) {
			down[store] = true
		}
	}
	return len(down)
}

// blocksWrites reports whether a store is killed, paused, cut off, or delayed by over 1 s.
func (m moment) blocksWrites(store string) bool {
	var delay time.Duration
	for _, f := range m.faults {
		if slices.Contains(f.Nodes, store) {
			delay += f.Delay
		}
	}
	m.faults = slices.DeleteFunc(slices.Clone(m.faults), func(f fault) bool { return !f.excuses() || f.Do.TakesCPU() })
	return m.down(store) || delay > longestDelay
}

// weakened reports whether any node is down. To admission, one that is cut or degraded in part is down as well.
func (m moment) weakened() bool {
	return slices.ContainsFunc(m.faults, func(f fault) bool {
		return f.excuses() || slices.ContainsFunc(f.Nodes, m.stopped)
	})
}

// down reports whether a node is of no use. A control node is of none without a majority.
func (m moment) down(node string) bool {
	role := roleOf(node)
	cutFrom := func(other string) bool { return m.cut(node, other) }
	for _, needed := range needs[role] {
		if role == scenario.Control && needed == scenario.AllSpeakers && m.reachesSpeakersThroughAPI(node) {
			continue
		}
		if len(slices.DeleteFunc(m.nodes(needed), cutFrom)) == 0 {
			return true
		}
	}
	if role == scenario.Control {
		reached := slices.DeleteFunc(m.nodes(role), func(other string) bool { return m.stopped(other) || cutFrom(other) })
		return m.stopped(node) || 2*len(reached) <= m.cluster[role]
	}
	return m.stopped(node)
}

// stopped reports whether a node's process is gone, frozen or starved, or its disk is one of two slow ones of its role.
func (m moment) stopped(node string) bool {
	var slow []string
	for _, f := range m.faults {
		stops := f.Do.Kills() || f.Do == scenario.Pause || f.Do == scenario.Drain
		switch {
		case f.Do == scenario.SlowDisk:
			slow = append(slow, f.Nodes...)
		case slices.Contains(f.Nodes, node) && (stops || f.starves(node)):
			return true
		}
	}
	return slices.Contains(slow, node) &&
		slices.ContainsFunc(slow, func(other string) bool { return other != node && roleOf(other) == roleOf(node) })
}

// cut reports whether traffic between two parties is lost, in either direction.
func (m moment) cut(a, b string) bool {
	parts := func(f fault, a, b string) bool {
		return slices.Contains(f.Nodes, a) && (len(f.From) == 0 || slices.Contains(f.From, b))
	}
	return a != b && slices.ContainsFunc(m.faults, func(f fault) bool {
		return f.Do == scenario.Cut && (parts(f, a, b) || parts(f, b, a))
	})
}

// nodes returns the names of a role's nodes. All the speakers, or all the viewers, are one party to a cut.
func (m moment) nodes(role scenario.Role) []string {
	if role == scenario.AllSpeakers || role == scenario.AllViewers {
		return []string{string(role)}
	}
	names := make([]string, m.cluster[role])
	for i := range names {
		names[i] = role.Node(i)
	}
	return names
}
