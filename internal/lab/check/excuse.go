package check

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/lab/scenario"
)

const (
	// A fault excuses the frames captured from framesBefore before it to framesAfter after.
	framesBefore = 500 * time.Millisecond
	framesAfter  = 3 * time.Second
	// failoverTime is how long after a fault its failover lasts: the hold must fall within it.
	failoverTime = 8 * time.Second
)

// A fault is one that was applied, with what it means for the promises.
type fault struct {
	record.Fault
	index int // among the run's faults, and the report's
	// late is how long after the fault its one excuse begins. It is zero except for a cap on bandwidth.
	late time.Duration
	// name is what a report calls it.
	name string
}

func asFaults(applied []record.Fault) (faults []fault) {
	for i, f := range applied {
		faults = append(faults, fault{Fault: f, index: i})
	}
	return faults
}

// excuses reports whether the fault is of a kind that excuses anything.
func (f fault) excuses() bool {
	hitsNetwork := f.Do == scenario.Cut || f.Do == scenario.Degrade
	return f.Do.Kills() || f.Do == scenario.Pause || hitsNetwork || slices.ContainsFunc(f.Nodes, f.starves)
}

// tolerated reports whether the fault is a starve or a steal that this node must bear with every promise kept.
func (f fault) tolerated(node string) bool { return f.Do.TakesCPU() && !f.starves(node) }

// starves reports whether the fault takes so much CPU from one of its nodes that the node counts as down.
func (f fault) starves(node string) bool { return f.Do.Starves(roleOf(node), f.Share) }

// sparesSpeakers reports whether speakers still reach the fault's nodes.
func (f fault) sparesSpeakers() bool {
	return f.Do == scenario.Degrade || len(f.From) > 0 && !slices.Contains(f.From, string(scenario.AllSpeakers))
}

// onset returns the moment from which the fault's excuse counts.
func (f fault) onset() record.Time { return f.At + f.late }

func (f fault) failover() record.Span {
	return record.Span{From: f.onset(), To: f.onset() + failoverTime}
}

func (f fault) lasts() record.Span { return record.Span{From: f.At, To: f.Undone} }

func (f fault) frames() record.Span {
	return record.Span{From: f.onset() - framesBefore, To: f.onset() + framesAfter}
}

func (f fault) onLeader() bool { return f.excuses() && slices.Contains(f.Nodes, f.Leader) }

// strikes reports whether the fault is an excusing one on a node that was visited during span.
func (f fault) strikes(visits []record.Visit, span record.Span) bool {
	return f.excuses() && slices.ContainsFunc(f.Nodes, func(node string) bool {
		return !f.tolerated(node) && record.Visited(visits, node, span)
	})
}

// on reports whether the fault is on the node that had an assignment of a room. A room that is given to the node before
// anyone can have noticed the fault is among its rooms too.
func (f fault) on(assignment []record.Visit) bool {
	return f.strikes(assignment, f.lasts().Within(f.frames()))
}

// stalls reports whether the fault starts a failover for the room: it is on its relay, its mixer or the leader.
func (f fault) stalls(r *roomTally) bool { return r.AnyPrimary(f.on) || f.on(r.Mixers) || f.onLeader() }

func (f fault) String() string { return f.name }

func (f fault) describe(s *scenario.Scenario) string {
	text := fmt.Sprintf("%s of %s", f.Do, strings.Join(s.Abridge(f.Nodes), ", "))
	if f.Zone != "" {
		text = fmt.Sprintf("%s of zone %s", f.Do, f.Zone)
	}
	if slices.Contains(f.Nodes, f.Leader) {
		text += " (the leader)"
	}
	if len(f.From) > 0 {
		text += " from " + strings.Join(s.Abridge(f.From), ", ")
	}
	return text
}

// excuses is all that a run's faults excuse in the rooms of one cell. The zero value excuses nothing.
type excuses struct {
	faults []fault
	// outages are the times in which the cell is out of service, with the 10 s after each.
	outages record.Spans
	// unrecorded are those of them through which not even the recording is judged.
	unrecorded record.Spans
	admission
}

func newExcuses(run record.Run) excuses {
	s := run.Scenario
	e := excuses{faults: asFaults(run.Faults), admission: newAdmission(s, run.Faults)}
	for i := range e.faults {
		f := &e.faults[i]
		if f.Leaders != nil {
			f.Leader = f.Leaders[run.Cell]
		}
		f.name = f.describe(s)
	}
	own := asFaults(ownFaults(s, run.Cell, run.Faults))
	e.outages, _ = downTimes(s.Cluster, own)
	e.unrecorded = unrecordedTimes(s.Cluster, own)
	return e
}

// failovers returns the times in which the room is in a failover.
func (e excuses) failovers(r *roomTally) record.Spans {
	var spans []record.Span
	for _, f := range e.faults {
		if f.stalls(r) {
			spans = append(spans, f.failover())
		}
	}
	return record.Union(spans...)
}

// troubles returns the times in which the room is in a failover or the cluster in an outage.
func (e excuses) troubles(r *roomTally) record.Spans {
	return record.Union(slices.Concat(e.failovers(r), e.outages)...)
}

// failed reports whether, at some moment of span, the node that was being visited had an excusing fault.
func (e excuses) failed(visits []record.Visit, span record.Span) bool {
	return slices.ContainsFunc(e.faults, func(f fault) bool {
		return f.lasts().Touches(span) && f.strikes(visits, span.Within(f.lasts()))
	})
}

// relayDied reports whether, at some moment of span, the relay that was being visited was lost to its speakers.
func (e excuses) relayDied(visits []record.Visit, span record.Span) bool {
	e.faults = slices.DeleteFunc(slices.Clone(e.faults), fault.sparesSpeakers)
	return e.failed(visits, span)
}

// betweenSpeakers returns the capture times that speaker_delay does not judge in the room. An outage excuses
// nothing here unless the room's relay dies in it.
func (e excuses) betweenSpeakers(r *roomTally) (spans []record.Span) {
	for _, f := range e.faults {
		if r.AnyPrimary(f.on) {
			spans = append(spans, f.frames())
		}
	}
	for _, outage := range e.outages {
		if r.AnyPrimary(func(relays []record.Visit) bool { return e.relayDied(relays, outage) }) {
			spans = append(spans, outage)
		}
	}
	return spans
}

// inFeed returns the capture times that mix_complete does not judge in the room. A short outage of control or the
// stores excuses nothing, unless the room's relay or mixer has a fault in it.
//
// An outage that does excuse reaches back as far as a fault does. If it takes the room's mixer, the frames in that
// mixer's hands were due in the outage and nobody is left to save them, so it reaches back as far as the end of a room does.
func (e excuses) inFeed(r *roomTally) (spans []record.Span) {
	for _, f := range e.faults {
		if r.AnyPrimary(f.on) || f.on(r.Mixers) {
			spans = append(spans, f.frames())
		}
	}
	for _, outage := range e.unrecorded {
		spans = append(spans, record.Span{From: outage.From - framesBefore, To: outage.To})
	}
	for _, outage := range e.outages {
		if e.failed(r.Mixers, outage) {
			spans = append(spans, record.Span{From: outage.From - beforeLeaving, To: outage.To})
		} else if r.AnyPrimary(func(relays []record.Visit) bool { return e.failed(relays, outage) }) {
			spans = append(spans, record.Span{From: outage.From - framesBefore, To: outage.To})
		}
	}
	return spans
}

// slowChange reports whether a request about the room's seats may take 5 s: it was in flight during a failover, or
// through a control node that had failed.
func (e excuses) slowChange(r *roomTally, request record.Request) bool {
	return e.failovers(r).Touches(request.Span()) || slices.ContainsFunc(request.Via, func(node string) bool {
		return e.failed([]record.Visit{{At: request.Asked, Node: node}}, request.Span())
	})
}
