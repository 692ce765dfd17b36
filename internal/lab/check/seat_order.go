package check

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"

	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/lab/report"
	"kiteline.dev/kiteline/internal/lab/scenario"
	"kiteline.dev/kiteline/internal/room"
)

var (
	orderLinear  = clause{"seat_order", "a room's changes, with their answers, are linearizable"}
	orderTold    = clause{"seat_order", "every speaker is told the changes, in that one order"}
	orderQuick   = clause{"seat_order", "a valid change succeeds within 1 s at p99 (5 s in a failover)"}
	orderReach   = clause{"seat_order", "a join or an unmute reaches the other speakers within 2 s at p99"}
	orderReaches = clause{"seat_order", "a join or an unmute always reaches the other speakers within 5 s"}
)

const (
	changeWithin   = time.Second
	changeFailover = 5 * time.Second
	reachWithin    = 2 * time.Second
	// searchTime bounds Porcupine. Answers carry their place in the order, so a sound history takes microseconds.
	searchTime = 10 * time.Second
)

// A toldVersion is the version of a change that is known only from a signal. By the time of that signal, some unanswered request
// had made it. The search chooses which one, since an earlier request of the same kind may have made a version that nobody was told.
type toldVersion uint64

func seatsModel(r *record.Room, h *history) porcupine.Model {
	contradicts := func(e room.Event) bool { return h.unanswered[e.Version] && e != *h.told[e.Version].Event }
	step := func(state, input, _ any) (bool, any) {
		s := state.(seats)
		if version, isTold := input.(toldVersion); isTold {
			return s.version >= uint64(version), s
		}
		c := input.(record.Change)
		ok, next := s.step(c)
		if ok && next.version != s.version {
			_, events := s.applyWithSideEffects(c.Change)
			ok = !slices.ContainsFunc(events, contradicts)
		}
		return ok, next
	}
	return porcupine.Model{Init: func() any { return newSeats(r) }, Equal: reflect.DeepEqual, Step: step}
}

// operations returns one for each request, in their order, and then one more for each that was settled by a signal.
func (h *history) operations() []porcupine.Operation {
	var known, unanswered []porcupine.Operation
	for _, c := range h.requests {
		op := porcupine.Operation{Input: c, Call: int64(c.Asked), Return: int64(c.Answered)}
		switch {
		case c.Outcome == record.Unknown:
			op.Return = int64(record.Never)
		case c.Outcome == record.Done && h.unanswered[c.Event.Version]:
			op.Input, c.Outcome = toldVersion(c.Event.Version), record.Unknown
			unanswered = append(unanswered, porcupine.Operation{Input: c, Call: op.Call, Return: int64(record.Never)})
		}
		known = append(known, op)
	}
	return append(known, unanswered...)
}

func describe(c record.Change) string {
	text := fmt.Sprintf("the %s of speaker %d by %d", c.Op, c.Speaker, c.By)
	if c.Op == room.Invite || c.Op == room.End {
		text = "the " + string(c.Op)
	}
	switch c.Outcome {
	case record.Done:
		return fmt.Sprintf("%s (done as version %d)", text, c.Event.Version)
	case record.Unknown:
		return fmt.Sprintf("%s (unanswered: %s)", text, c.Reason)
	}
	return fmt.Sprintf("%s (refused: %s)", text, c.Outcome)
}

func (s *study) seatOrder() {
	s.linearizable()
	states := []seats{newSeats(s.record)} // by version
	for _, c := range s.history.done {
		last := states[len(states)-1]
		if len(last.objections(c.Change)) > 0 {
			break // Some change is known to nobody, or the history is not linearizable.
		}
		next, event := last.apply(c.Change)
		if event != c.Event {
			break
		}
		states = append(states, next)
	}
	for i := range s.record.Speakers {
		s.told(i, states)
	}
}

func (s *study) linearizable() {
	s.checked(orderLinear, len(s.history.requests))
	result, info := porcupine.CheckOperationsVerbose(seatsModel(s.record, &s.history), s.history.operations(), searchTime)
	if result == porcupine.Ok {
		return
	}
	var longest []int
	for _, partial := range slices.Concat(info.PartialLinearizations()...) {
		if len(partial) > len(longest) {
			longest = partial
		}
	}
	for i, c := range s.history.requests {
		if !slices.Contains(longest, i) && c.Outcome != record.Unknown {
			s.breach(orderLinear, c.Asked, "no order explains %s, after %d steps that can be explained; the requests around it were %s",
				describe(c), len(longest), s.history.around(i))
			return
		}
	}
	s.breach(orderLinear, s.record.Opening.Asked, "no order was found in %v", searchTime)
}

// around describes the requests next to one. A large run keeps no record of its rooms, so its report must do to trace a breach.
func (h *history) around(i int) string {
	const each = 5
	var texts []string
	for _, c := range h.requests[max(0, i-each):min(len(h.requests), i+1+each)] {
		text := fmt.Sprintf("%s from %s to %s", describe(c), brief(c.Asked), brief(c.Answered))
		if h.unanswered[c.Event.Version] {
			text += " by a signal alone"
		}
		texts = append(texts, text)
	}
	return strings.Join(texts, ", ")
}

// An omission is a change that a speaker was never told, although it stayed for 5 s more.
type omission struct {
	Speaker int
	Version uint64
	At      record.Time
}

// told compares what a speaker was told with the answers, and with the model's state at each version.
func (s *study) told(index int, states []seats) {
	who := s.record.Speakers[index]
	s.checked(orderTold, len(who.Signals))
	var version uint64
	for _, signal := range who.Signals {
		if wrong := s.mistold(signal, version, states); wrong != "" {
			s.breach(orderTold, signal.At, "speaker %d was told %s", who.ID, wrong)
			return
		}
		if signal.Event != nil {
			version = signal.Event.Version
		} else {
			version = signal.Seats.Version
		}
	}
	seated := s.room.Speakers[index].Seated.Within(s.judged)
	for _, c := range s.history.done {
		if c.Event.Version > version && seated.Covers(record.Span{From: c.Answered, To: c.Answered + changeFailover}) &&
			who.Link.Class() != scenario.Worse {
			s.room.Omissions = append(s.room.Omissions, omission{index, c.Event.Version, c.Answered})
		}
	}
}

// mistold says what is wrong with a signal to a speaker who knew of the given version, if anything is.
func (s *study) mistold(signal record.Signal, known uint64, states []seats) string {
	if snapshot := signal.Seats; snapshot != nil {
		if snapshot.Version < known {
			return fmt.Sprintf("the state at version %d after version %d", snapshot.Version, known)
		}
		if snapshot.Version < uint64(len(states)) && !states[snapshot.Version].shows(snapshot) {
			return fmt.Sprintf("a state that is not that of version %d: %+v", snapshot.Version, snapshot.Seat)
		}
		return ""
	}
	switch c, asked := s.history.version(signal.Event.Version); {
	case signal.Event.Version != known+1:
		return fmt.Sprintf("version %d after version %d", signal.Event.Version, known)
	case !asked || signal.At < c.Asked:
		return fmt.Sprintf("%+v, which nobody had asked for", *signal.Event)
	case c.Event != *signal.Event:
		return fmt.Sprintf("%+v, where the answer was %+v", *signal.Event, c.Event)
	}
	return ""
}

// A reach is how long a join or an unmute took to show at the last of the speakers who were there to see it.
type reach struct {
	Speaker, Listener int
	Asked             record.Time
	Took              time.Duration
}

// noteReach takes in when each on-air interval of a flow between good links first showed at the listener. One that ended
// before it showed took at least as long as it lasted.
func (s *study) noteReach(f *flow) {
	for i, both := range s.room.intervals(f) {
		begunBySender := slices.ContainsFunc(s.room.Speakers[f.From].talks(), func(own onAirInterval) bool {
			return own.From == both.From
		})
		r := reach{f.From, f.To, both.From, min(f.Shown[i], both.To) - both.From}
		// One that was asked for in the ramp is judged only if it is still missing, past its 5 s, once the ramp is over.
		judged := s.judged.Has(r.Asked) || r.Asked < 0 && r.Took > max(longestJoin, -r.Asked)
		dark := s.room.Speakers[f.From].Dark.Touches(record.Span{From: r.Asked, To: r.Asked + longestJoin})
		tooShortToShow := f.Shown[i] == record.Never && r.Took <= reachWithin
		if dark || !begunBySender || !judged || tooShortToShow {
			continue
		}
		same := func(other reach) bool { return other.Speaker == r.Speaker && other.Asked == r.Asked }
		switch k := slices.IndexFunc(s.room.Reaches, same); {
		case k < 0:
			s.room.Reaches = append(s.room.Reaches, r)
		case r.Took > s.room.Reaches[k].Took:
			s.room.Reaches[k] = r
		}
	}
}

// A straggler is one of the cases that a percentile allows a few of.
type straggler struct {
	room string
	at   record.Time
	what string
}

// judgeP99 breaks the clause once for each straggler if there are more than the 99th percentile allows.
// cases counts each room's, the stragglers among them.
func (j *judgment) judgeP99(c clause, cases map[string]int, stragglers []straggler) {
	total := 0
	for _, count := range cases {
		total += count
	}
	j.judgeRoomP99(cases, stragglers)
	j.checked(c, total)
	if overP99(len(stragglers), total) {
		for _, s := range stragglers {
			j.broken(c, s.room, s.at, "%s (one of %d in %d)", s.what, len(stragglers), total)
		}
	}
}

func (j *judgment) seatOrder() {
	for _, r := range j.Rooms {
		for _, o := range r.Omissions {
			if j.outages.Touches(record.Span{From: o.At, To: o.At + changeFailover}) {
				j.excused(orderTold, 1)
			} else {
				j.broken(orderTold, r.Name, o.At, "speaker %d was never told version %d",
					r.Speakers[o.Speaker].ID, o.Version)
			}
		}
	}
	j.changeTimes()
	j.reachTimes()
}

// changeTimes judges the changes that succeeded, and as infinitely late those that got no answer.
func (j *judgment) changeTimes() {
	var times record.Histogram
	var slow []straggler
	byOp, cases := map[room.Op]*record.Histogram{}, map[string]int{}
	count := func(r *roomTally, op room.Op, took time.Duration) {
		cases[r.Name]++
		if byOp[op] == nil {
			byOp[op] = new(record.Histogram)
		}
		byOp[op].Add(took)
		times.Add(took)
	}
	for _, r := range j.Rooms {
		for _, c := range r.Changes {
			if c.Outcome != record.Done && c.Outcome != record.Unknown || !j.judged.Has(c.Asked) {
				continue
			}
			took := c.Answered - c.Asked
			if c.Outcome == record.Unknown {
				took = record.Never
			}
			switch outage := j.outages.Touches(c.Span()); {
			case took > changeWithin && (outage || took <= changeFailover && j.slowChange(r, c.Request)):
				j.excused(orderQuick, 1)
			case took > changeWithin:
				what := fmt.Sprintf("%s took %s through %v", describe(c), brief(took), c.Via)
				slow = append(slow, straggler{r.Name, c.Asked, what})
				count(r, c.Op, took)
			case !outage:
				count(r, c.Op, took)
			}
		}
	}
	j.judgeP99(orderQuick, cases, slow)
	j.report.SeatChange, j.report.ChangeByOp = spread(times), map[string]report.Spread{}
	for op, times := range byOp {
		j.report.ChangeByOp[string(op)] = spread(*times)
	}
}

func (j *judgment) reachTimes() {
	var times record.Histogram
	var slow []straggler
	cases := map[string]int{}
	for _, r := range j.Rooms {
		troubles := j.troubles(r)
		for _, one := range r.Reaches {
			waited := record.Span{From: one.Asked, To: one.Asked + min(one.Took, longestJoin)}
			slowed := one.Took > reachWithin && one.Took <= longestJoin && j.inFlightThroughFailed(r, one)
			if troubles.Touches(waited) || slowed {
				if one.Took > reachWithin {
					j.excused(orderReach, 1)
				}
				continue
			}
			times.Add(one.Took)
			cases[r.Name]++
			what := fmt.Sprintf("speaker %d took %s to reach speaker %d",
				r.Speakers[one.Speaker].ID, brief(one.Took), r.Speakers[one.Listener].ID)
			if one.Took > reachWithin {
				slow = append(slow, straggler{r.Name, one.Asked, what})
			}
			if one.Took > longestJoin {
				j.broken(orderReaches, r.Name, one.Asked, "%s", what)
			}
		}
	}
	j.judgeP99(orderReach, cases, slow)
	j.report.JoinReach = spread(times)
}

// inFlightThroughFailed reports whether the change behind a reach went through a control node that had failed, or
// else is a join whose offer did. An unmute needs no offer.
func (j *judgment) inFlightThroughFailed(r *roomTally, one reach) bool {
	who, flight := &r.Speakers[one.Speaker], record.Span{From: one.Asked, To: one.Asked + one.Took}
	if one.Asked == who.Seated.From && j.failed(who.Controls, flight) {
		return true
	}
	return slices.ContainsFunc(r.Changes, func(c record.Change) bool {
		return c.Asked == one.Asked && c.Speaker == who.ID && j.slowChange(r, c.Request)
	})
}
