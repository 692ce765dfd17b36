package check

import (
	"slices"
	"strings"
	"time"

	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/lab/scenario"
)

// recoveryTime is how long after its end an outage, or a node's being down, still excuses.
const recoveryTime = 10 * time.Second

// needs lists for each role the others without which its nodes are of no use. A node that is cut from every node of
// one of them is as good as down.
var needs = map[scenario.Role][]scenario.Role{
	scenario.Control: {scenario.AllSpeakers, scenario.Relay, scenario.Mixer, scenario.Edge},
	scenario.Relay:   {scenario.AllSpeakers, scenario.Control, scenario.Mixer},
	scenario.Mixer:   {scenario.Control, scenario.Relay, scenario.Store},
	scenario.Store:   {scenario.Mixer, scenario.Edge},
	scenario.Edge:    {scenario.AllViewers, scenario.Control, scenario.Store},
}

// downTimes returns when the cluster was out of service, and when any node was down, each with its recovery.
func downTimes(cluster map[scenario.Role]int, faults []fault) (outages, weakened record.Spans) {
	changes := []record.Time{record.Never}
	for _, f := range faults {
		changes = append(changes, f.At, f.Undone)
	}
	slices.Sort(changes)
	changes = slices.Compact(changes)
	for i, at := range changes[:len(changes)-1] {
		m := moment{cluster: cluster}
		for _, f := range faults {
			if f.lasts().Has(at) {
				m.faults = append(m.faults, f)
			}
		}
		span := record.Span{From: at, To: min(changes[i+1]+recoveryTime, record.Never)}
		if m.outOfService() {
			outages = append(outages, span)
		}
		if m.weakened() {
			weakened = append(weakened, span)
		}
	}
	return record.Union(outages...), record.Union(weakened...)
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

// outOfService reports whether control has no majority, more than one store is down, or a role has no node.
func (m moment) outOfService() bool {
	for _, role := range scenario.Roles {
		up := len(slices.DeleteFunc(m.nodes(role), m.down))
		if up == 0 || role == scenario.Store && m.cluster[role]-up > 1 {
			return true
		}
	}
	return false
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

// stopped reports whether a node's process is gone or frozen, or its disk is one of two slow ones of its role.
func (m moment) stopped(node string) bool {
	var slow []string
	for _, f := range m.faults {
		switch {
		case f.Do == scenario.SlowDisk:
			slow = append(slow, f.Nodes...)
		case slices.Contains(f.Nodes, node) && (f.Do.Kills() || f.Do == scenario.Pause || f.Do == scenario.Drain):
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
