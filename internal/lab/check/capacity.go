package check

import (
	"cmp"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/lab/scenario"
	"kiteline.dev/kiteline/internal/room"
)

var (
	capacityClear = clause{"capacity",
		"a room or a guest gets a clear answer within 1 s (a room, while a node is down: 5 s)"}
	capacityEnough = clause{"capacity", "nothing is refused outside a may_be_refused group"}
	capacityFilled = clause{"capacity", "with node_rooms, at least 90% of (nodes - 1) x cap is admitted"}
)

const (
	answerWithin     = time.Second
	answerWhenWeaker = 5 * time.Second
)

func asksToEnter(c record.Change) bool { return c.Op == room.Join || c.Op == room.Invite }

// capacity finds the guests who were neither let in nor clearly refused. Their room went on lighter than it should.
func (s *study) capacity() {
	for _, c := range s.history.requests {
		if asksToEnter(c) && c.Outcome == record.Unknown && c.Asked < s.judged.To {
			s.room.Unanswered = append(s.room.Unanswered, c)
		}
	}
}

// capacity judges the whole run, the ramp included, because that is when most rooms are asked for.
func (j *judgment) capacity() {
	var openings record.Histogram
	for _, r := range j.Rooms {
		openings.Add(r.Opening.Span().Length())
		i := slices.IndexFunc(j.run.Scenario.Rooms, func(g scenario.Group) bool { return g.Name == r.Group })
		mayRefuse := i >= 0 && j.run.Scenario.Rooms[i].MayBeRefused
		j.opening(r, mayRefuse)
		for _, c := range r.Changes {
			if asksToEnter(c) && (c.Outcome == record.NoCapacity || c.Outcome == record.Full) {
				j.refusedGuest(r, c, mayRefuse)
			}
		}
		for _, c := range r.Unanswered {
			j.unansweredGuest(r, c)
		}
	}
	j.report.RoomsPeak, j.report.Opening = j.mostRooms(), spread(openings)
	j.filled()
}

func (j *judgment) opening(r *roomTally, mayRefuse bool) {
	o, outages, weakened := r.Opening, j.outages, j.anyWeakened
	took, refused := o.Span().Length(), o.Outcome != record.Done
	if refused {
		j.report.RoomsRefused++
		if outages = j.allOut; !mayRefuse {
			weakened = j.allWeakened
		}
	}
	unclear := refused && o.Outcome != record.NoCapacity
	j.checked(capacityClear, 1)
	switch {
	case !unclear && took <= answerWithin && (!refused || mayRefuse):
	case outages.Touches(o.Span()) || weakened.Touches(o.Span()) && !unclear && took <= answerWhenWeaker:
		j.excused(capacityClear, 1)
	case unclear:
		j.broken(capacityClear, r.Name, o.Asked, "the room had no clear answer after %s: %s", brief(took), o.Reason)
	case took > answerWithin:
		j.broken(capacityClear, r.Name, o.Asked, "the room's answer (%s) took %s through %v", o.Outcome, brief(took), o.Via)
	default:
		j.broken(capacityEnough, r.Name, o.Asked, "the room was refused: %s", o.Reason)
	}
}

func (j *judgment) refusedGuest(r *roomTally, c record.Change, mayRefuse bool) {
	took, unfair := c.Span().Length(), c.Outcome == record.NoCapacity && !mayRefuse
	slow := took > answerWithin
	j.checked(capacityClear, 1)
	switch {
	case !slow && !unfair:
	case j.outages.Touches(c.Span()) || !unfair && took <= changeFailover && j.slowChange(r, c.Request):
		j.excused(capacityClear, 1)
	case unfair:
		j.broken(capacityEnough, r.Name, c.Asked, "a guest was refused: %s", c.Reason)
	default:
		j.broken(capacityClear, r.Name, c.Asked, "%s took %s", describe(c), brief(took))
	}
}

// unansweredGuest leaves to seat_order a request that a fault may have held up.
func (j *judgment) unansweredGuest(r *roomTally, c record.Change) {
	j.checked(capacityClear, 1)
	if j.outages.Touches(c.Span()) || j.judged.Has(c.Asked) && j.slowChange(r, c.Request) {
		j.excused(capacityClear, 1)
	} else {
		j.broken(capacityClear, r.Name, c.Asked, "%s had no clear answer after %s", describe(c), brief(c.Span().Length()))
	}
}

// mostRooms returns how many admitted rooms were open at once.
func (j *judgment) mostRooms() (most int) {
	type step struct {
		at record.Time
		by int
	}
	var steps []step
	for _, r := range j.Rooms {
		if r.Opening.Outcome == record.Done {
			steps = append(steps, step{r.Opening.Answered, 1}, step{r.Closed, -1})
		}
	}
	slices.SortFunc(steps, func(a, b step) int { return cmp.Compare(a.at, b.at) })
	open := 0
	for _, s := range steps {
		open += s.by
		most = max(most, open)
	}
	return most
}

// filled applies once a room is refused with every node up: until then, the demand was too small to tell.
func (j *judgment) filled() {
	s := j.run.Scenario
	i := slices.IndexFunc(j.Rooms, func(r *roomTally) bool {
		return r.Opening.Outcome == record.NoCapacity && !j.anyWeakened.Touches(r.Opening.Span())
	})
	if s.NodeRooms == 0 || i < 0 {
		return
	}
	full := (min(s.Cluster[scenario.Relay], s.Cluster[scenario.Mixer]) - 1) * s.NodeRooms
	j.checked(capacityFilled, 1)
	if j.report.RoomsPeak*10 < full*9 {
		refusal := j.Rooms[i].Opening
		j.broken(capacityFilled, "", refusal.Asked, "at most %d rooms of %d were open at once, and one was refused: %s",
			j.report.RoomsPeak, full, refusal.Reason)
	}
}
