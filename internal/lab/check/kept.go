package check

import (
	"iter"
	"maps"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
)

var (
	keptFrames = clause{"kept", "every frame on air that another speaker received is in the feed or its speaker's saved track"}
	keptBack   = clause{"kept", "saved tracks can be read back after the restart, and hold only their speakers' frames"}
)

const (
	// What reached a relay within beforeDeath of its death is excused. So is what did
	// within beforeLoneDeath, unless the room's other relay outlived it by as long.
	beforeDeath     = 500 * time.Millisecond
	beforeLoneDeath = 2 * time.Second
)

// A debt is the frames of one speaker that another received and the feed lacks, so that their saved track must have them.
type debt struct {
	Captured record.Tracks
	Relayed  record.Tracks // by when each had reached a relay
	Offered  record.Tracks // see record.Speaker; only of frames that a link delivered
	Stalls   []record.Span // of that link, in order, each with the time that its speaker has to be back
	// Unseen is the video frames that nobody received whole, and that the feed lacks. For all we know, no relay had them.
	Unseen record.Numbers
	// MayBeQuarantined says that the quarantine may have the frames, and that they need not decode. That is so at the edges of
	// on-air intervals, and for speech that nobody heard.
	MayBeQuarantined bool
}

// owe adds a frame that had reached a relay by a time.
func (d *debt) owe(who *record.Speaker, kind rtc.Kind, number uint32, relayed record.Time) {
	d.Captured[kind].Set(number, who.Captured[kind].At(number))
	d.Relayed[kind].Set(number, relayed)
	if offered := who.Offered[kind].At(number); offered != record.Never {
		d.Offered[kind].Set(number, offered)
	}
}

// debts returns all of a speaker's.
func (s *speakerTally) debts() []*debt {
	all := slices.AppendSeq([]*debt{&s.Owed, &s.EdgesHeard}, maps.Values(s.Delivered))
	return slices.AppendSeq(slices.AppendSeq(all, maps.Values(s.Unheard)), maps.Values(s.EdgesDelivered))
}

// kept finds what each speaker's saved track must hold.
func (s *study) kept() {
	for i, who := range s.record.Speakers {
		tally, due := &s.room.Speakers[i], s.keptTimes(i)
		receipts := s.receipts(who)
		for kind := range rtc.Kind(rtc.Kinds) {
			received := 0
			for number, at := range who.Captured[kind].All() {
				relayed := receipts.relayed(kind, number)
				if relayed == record.Never && kind == rtc.Video && s.mixed[who.ID][kind].At(number) == record.Never {
					tally.Owed.Unseen.Add(number)
				}
				if dark := kind == rtc.Video && tally.Dark.Has(at); relayed == record.Never || !due.Has(at) || dark {
					continue
				}
				if received++; s.mixed[who.ID][kind].At(number) == record.Never {
					tally.Owed.owe(who, kind, number, max(at, relayed))
				}
			}
			s.checked(keptFrames, received)
		}
		deliveries := s.deliveriesDue(i)
		if who.Link.Stall.For > 0 {
			tally.Delivered = s.delivered(i, deliveries)
		} else if !s.record.NoQuarantine {
			tally.Unheard = s.unheard(i, deliveries)
		}
		if !s.record.NoQuarantine {
			s.edges(i, receipts, deliveries)
		}
	}
}

// A receipt says when one listener got a speaker's frames, over a link that takes at least so long.
type receipt struct {
	frames *record.Tracks
	delay  time.Duration
}

type receipts []receipt

// relayed returns by when a frame had reached a relay, or Never if no listener received it.
func (all receipts) relayed(kind rtc.Kind, number uint32) record.Time {
	relayed := record.Never
	for _, r := range all {
		if got := r.frames[kind].At(number); got != record.Never {
			relayed = min(relayed, got-r.delay)
		}
	}
	return relayed
}

func (s *study) receipts(sender *record.Speaker) (receipts receipts) {
	for _, listener := range s.record.Speakers {
		for _, frames := range [...]*record.Tracks{listener.Heard[sender.ID], listener.Unplayed[sender.ID]} {
			if frames != nil && listener != sender {
				receipts = append(receipts, receipt{frames, listener.Link.Delay})
			}
		}
	}
	return receipts
}

// keptTimes returns when a speaker was on air, less the 1.5 s before each revocation. An unmute may have been asked for within those.
func (s *study) keptTimes(index int) record.Spans {
	who := &s.room.Speakers[index]
	var onAir, leaving []record.Span
	for _, onAirInterval := range who.Intervals {
		onAir = append(onAir, record.Span{From: onAirInterval.ShowsFrom, To: onAirInterval.To - beforeLeaving})
	}
	for _, c := range s.history.done {
		if (c.Op == room.Mute || c.Op == room.Backstage) && c.Event.Speaker == who.ID {
			leaving = append(leaving, record.Span{From: c.Asked - beforeLeaving, To: c.Answered})
		}
	}
	return record.Union(onAir...).Without(leaving...)
}

// unpaid yields the number and the capture time of each frame of a kind that a saved track lacks.
func (d *debt) unpaid(kind rtc.Kind, saved *record.SavedTrack) iter.Seq2[uint32, record.Time] {
	return func(yield func(uint32, record.Time) bool) {
		for number, at := range d.Captured[kind].All() {
			paid := saved.Mixed[kind].Has(number) || saved.Playable[kind].Has(number) || d.followsUnseen(kind, number, saved)
			if d.MayBeQuarantined {
				paid = paid || saved.Intact[kind].Has(number) || saved.QuarantinedIntact[kind].Has(number)
			}
			if !paid && !yield(number, at) {
				return
			}
		}
	}
}

// followsUnseen reports whether a frame is intact in a track, as are all back to one that is unseen. A relay forwards
// video past a packet that it lacks, so a listener may have frames that nobody can decode. They must be saved all the same.
func (d *debt) followsUnseen(kind rtc.Kind, number uint32, saved *record.SavedTrack) bool {
	i := slices.IndexFunc(saved.Intact[kind], func(r record.Range) bool { return r.First <= number && number <= r.Last })
	if i < 0 {
		return false
	}
	before := saved.Intact[kind][i].First - 1
	return d.Unseen.Has(before) && !saved.Mixed[rtc.Video].Has(before)
}

// Lacks returns how many frames the saved tracks of a room lack, excused or not. The room must have been added to this very tally.
func (t *Tally) Lacks(saved *record.SavedTracks) (count int) {
	t.mu.Lock()
	r := t.studied[saved.Room]
	t.mu.Unlock()
	for i := range r.Speakers {
		for kind := range rtc.Kind(rtc.Kinds) {
			who := &r.Speakers[i]
			for _, d := range who.debts() {
				for range d.unpaid(kind, saved.Of(who.ID)) {
					count++
				}
			}
		}
	}
	return count
}

func (j *judgment) kept() {
	for _, r := range j.Rooms {
		saved := j.Tracks[r.Name]
		if saved == nil {
			continue // It was refused, or else the run is invalid.
		}
		if j.checked(keptBack, 1); saved.Failure != "" {
			j.broken(keptBack, r.Name, min(r.Closed, j.judged.To), "%s", saved.Failure)
		}
		for i := range r.Speakers {
			for kind := range rtc.Kind(rtc.Kinds) {
				j.judgeDebts(r, &r.Speakers[i], kind, saved.Of(r.Speakers[i].ID))
			}
		}
	}
}

// judgeDebts reports each run of lost frames as one breach.
func (j *judgment) judgeDebts(r *roomTally, who *speakerTally, kind rtc.Kind, saved *record.SavedTrack) {
	judge := func(c clause, d *debt, excused func(number uint32, way record.Span) bool) {
		var lost record.Numbers
		for number, at := range d.unpaid(kind, saved) {
			if excused(number, record.Span{From: at, To: d.Relayed[kind].At(number)}) {
				j.excused(c, 1)
			} else {
				lost.Add(number)
			}
		}
		for _, run := range lost {
			from, to := d.Captured[kind].At(run.First), d.Captured[kind].At(run.Last)
			fate := d.fate(kind, run.First, saved)
			j.broken(c, r.Name, from, "%v frames %d to %d of speaker %d, captured from %s to %s and sent to %v, %s",
				kind, run.First, run.Last, who.ID, brief(from), brief(to), visitedIn(who.Relays, record.Span{From: from, To: to}), fate)
		}
	}
	judge(keptFrames, &who.Owed, func(_ uint32, way record.Span) bool { return j.diedWithItsRelay(r, who, way) })
	for _, relay := range slices.Sorted(maps.Keys(who.Delivered)) {
		d := who.Delivered[relay]
		judge(keptDelivered, d, func(number uint32, way record.Span) bool {
			return j.missedBy(r, relay, kind, way, d.Offered[kind].At(number), d.leftBy)
		})
	}
	for _, relay := range slices.Sorted(maps.Keys(who.Unheard)) {
		d := who.Unheard[relay]
		judge(keptUnheard, d, func(number uint32, way record.Span) bool {
			return j.missedBy(r, relay, kind, way, d.Offered[kind].At(number), neverDue) || j.outlastsTheEnd(r, who, relay, way.To)
		})
	}
	// A frame that a listener received has had its verdict.
	judge(keptEdges, &who.EdgesHeard, func(_ uint32, way record.Span) bool { return j.diedWithItsRelay(r, who, way) })
	for _, relay := range slices.Sorted(maps.Keys(who.EdgesDelivered)) {
		d := who.EdgesDelivered[relay]
		judge(keptEdges, d, func(number uint32, way record.Span) bool {
			return j.missedBy(r, relay, kind, way, d.Offered[kind].At(number), d.leftBy) || j.outlastsTheEnd(r, who, relay, way.To)
		})
	}
}

// fate says where a frame is that does not pay the debt.
func (d *debt) fate(kind rtc.Kind, number uint32, saved *record.SavedTrack) string {
	inTrack, inQuarantine := saved.Held[kind].Has(number), saved.Quarantined[kind].Has(number)
	switch {
	case d.MayBeQuarantined && (inTrack || inQuarantine):
		return "are saved only in part"
	case d.MayBeQuarantined:
		return "are saved nowhere"
	case inTrack:
		return "are not in the feed, and do not decode in the track"
	case inQuarantine:
		return "are only in the quarantine"
	}
	return "are in neither"
}

// diedWithItsRelay reports whether a frame that reached its speaker's relay within a span is excused by that relay's death.
func (j *judgment) diedWithItsRelay(r *roomTally, who *speakerTally, arrival record.Span) bool {
	return slices.ContainsFunc(j.faults, func(f fault) bool {
		return f.Do.Kills() && slices.ContainsFunc(f.Nodes, func(relay string) bool {
			return record.Visited(who.Relays, relay, arrival) && j.tookAlong(r, f, relay, arrival)
		})
	})
}

// tookAlong reports whether a fault killed a relay too soon after a frame's arrival for that to be safe.
func (j *judgment) tookAlong(r *roomTally, f fault, relay string, arrival record.Span) bool {
	before := f.At - arrival.To - j.run.ClockError
	if arrival.From > f.At+j.run.ClockError || before > beforeLoneDeath {
		return false
	}
	return before <= beforeDeath || !j.outlived(r, relay, f.At)
}

// outlived reports whether a room had another relay when one died, which lived for beforeLoneDeath more.
func (j *judgment) outlived(r *roomTally, dead string, died record.Time) bool {
	then := record.Span{From: died, To: died}
	return slices.ContainsFunc(append(visitedIn(r.Relays, then), visitedIn(r.Standbys, then)...), func(other string) bool {
		return other != dead && !j.relayDied([]record.Visit{{At: died, Node: other}}, record.Span{From: died, To: died + beforeLoneDeath - 1})
	})
}

// visitedIn returns the nodes that were in use at any time in span.
func visitedIn(visits []record.Visit, span record.Span) (nodes []string) {
	for _, v := range visits {
		if v.Node != "" && !slices.Contains(nodes, v.Node) && record.Visited(visits, v.Node, span) {
			nodes = append(nodes, v.Node)
		}
	}
	return nodes
}
