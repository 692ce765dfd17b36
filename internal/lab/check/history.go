package check

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/room"
)

// A history is a room's changes as its clients came to know them.
type history struct {
	// requests holds every change that was asked for. One whose answer was lost counts as done if some speaker was
	// told of it, and as answered then.
	requests []record.Change
	// done holds those that took effect, in the room's order, with the kicks of each ban.
	done []record.Change
	// told holds the first telling of each version.
	told map[uint64]record.Signal
	// unanswered holds the versions of the changes that are known only from a telling.
	unanswered map[uint64]bool
	// rehearsal says that the room opened without a feed.
	rehearsal bool
}

func newHistory(r *record.Room) history {
	h := history{requests: slices.Clone(r.Changes), told: map[uint64]record.Signal{}, unanswered: map[uint64]bool{}, rehearsal: r.Rehearsal}
	slices.SortStableFunc(h.requests, func(a, b record.Change) int { return cmp.Compare(a.Asked, b.Asked) })
	for _, s := range r.Speakers {
		for _, signal := range s.Signals {
			if signal.Event == nil {
				continue
			}
			if first, ok := h.told[signal.Event.Version]; !ok || signal.At < first.At {
				h.told[signal.Event.Version] = signal
			}
		}
	}
	for _, version := range slices.Sorted(maps.Keys(h.told)) {
		h.settle(h.told[version])
		if c, ok := timedOut(r, h.told[version]); ok {
			h.requests = append(h.requests, c)
		}
	}
	for _, c := range h.requests {
		if c.Outcome == record.Done {
			h.done = append(h.done, c)
		}
	}
	slices.SortStableFunc(h.done, func(a, b record.Change) int { return cmp.Compare(a.Event.Version, b.Event.Version) })
	h.done = withSideEffects(newSeats(r), h.done)
	return h
}

// settle gives an event that no answer accounts for to the earliest unanswered request that could have made it.
func (h *history) settle(told record.Signal) {
	event := *told.Event
	if _, answered := h.version(event.Version); answered {
		return
	}
	for i, c := range h.requests {
		sameText := (c.User.ID == "" || c.User == event.User) && c.Metadata == event.Metadata
		sameSpeaker := c.Speaker == event.Speaker || c.Op == room.Invite || c.Op == room.End
		aboutSame := sameText && event.Reason != room.Banned && sameSpeaker
		sameChange := c.Op == event.Op && (c.By == event.By || c.Operator && event.Operator) && aboutSame
		if c.Outcome == record.Unknown && sameChange && c.Asked <= told.At {
			h.requests[i].Outcome, h.requests[i].Event, h.requests[i].Answered = record.Done, event, told.At
			h.unanswered[event.Version] = true
			return
		}
	}
}

// seatTimeout is for how long control lets a speaker be disconnected, by default.
const seatTimeout = time.Minute

// timedOut returns the change by which control freed a disconnected speaker's seat, if a signal tells of one, and
// that speaker had neither heard nor been heard for the timeout. The telling may have taken as long as any change may.
func timedOut(r *record.Room, told record.Signal) (record.Change, bool) {
	event, asked := *told.Event, told.At-changeFailover
	silence := record.Span{From: told.At - seatTimeout + poorDelay, To: asked}
	showsThem := func(listener *record.Speaker) bool {
		for from, frames := range listener.Heard {
			if (from == event.Speaker || listener.ID == event.Speaker) && arrivedIn(frames, silence) {
				return true
			}
		}
		return false
	}
	if event.Op != room.Leave || event.Reason != room.Disconnected || slices.ContainsFunc(r.Speakers, showsThem) {
		return record.Change{}, false
	}
	return record.Change{
		Request: record.Request{Asked: asked, Answered: told.At, Outcome: record.Done},
		Change:  room.Change{Op: room.Leave, Speaker: event.Speaker, Timeout: room.Disconnected}, Event: event,
	}, true
}

// version returns the change that has the given place in the order.
func (h *history) version(version uint64) (record.Change, bool) {
	for _, changes := range [][]record.Change{h.requests, h.done} {
		for i := range changes {
			if c := &changes[i]; c.Outcome == record.Done && c.Event.Version == version {
				return *c, true
			}
		}
	}
	return record.Change{}, false
}

// An onAirInterval is a time in which a speaker is on air: from asking for a join or an unmute until someone asks for what
// ends it.
type onAirInterval struct {
	record.Span
	// ShowsFrom is the time after which a picture must be captured to show that the on-air interval has begun.
	ShowsFrom record.Time
	// Announced is the capture time up to which the feed had been announced when the on-air interval ended.
	Announced record.Time
	// Granted is when the join or the unmute was answered.
	Granted record.Time
	// Either of these makes it a time off air, in which only other speakers get the speaker.
	Backstage, Rehearsal bool
}

// seated returns when a speaker had a seat. A client goes when it has asked to, whether or not it hears the answer.
func (h *history) seated(who room.Speaker) record.Span {
	span := record.Span{From: record.Never, To: record.Never}
	for _, c := range h.done {
		if c.Event.Speaker == who && (c.Op == room.Join || c.Op == room.Unmute) {
			span.From = min(span.From, c.Asked)
		}
	}
	for _, c := range slices.Concat(h.requests, h.done) {
		gone := c.Op == room.End || c.Speaker == who && (c.Op == room.Leave || c.Op == room.Kick)
		if gone && (c.Outcome == record.Done || c.Outcome == record.Unknown) {
			span.To = min(span.To, c.Asked)
		}
	}
	return span
}

// intervals returns when a speaker was on air, and when they were forwarded only to other speakers, up to the time at which they went.
func (h *history) intervals(who room.Speaker, went record.Time, feed []record.Part) (onAir, offAir []onAirInterval) {
	var intervals []onAirInterval
	now, ended := standing{rehearsal: h.rehearsal}, -record.Never
	for _, c := range h.done {
		was := now
		if now = was.after(&c, who); now != was && was.speaks {
			last := &intervals[len(intervals)-1]
			last.To, last.Announced, ended = c.Asked, announcedBy(feed, c.Asked), c.Answered
		}
		if now != was && now.speaks {
			intervals = append(intervals, onAirInterval{
				Span: record.Span{From: c.Asked, To: record.Never}, ShowsFrom: h.showsFrom(c, ended), Announced: record.Never, Granted: c.Answered,
				Backstage: now.backstage, Rehearsal: now.rehearsal,
			})
		}
	}
	for i := range intervals {
		if intervals[i].To > went {
			intervals[i].To, intervals[i].Announced = went, announcedBy(feed, went)
		}
		if intervals[i].Backstage || intervals[i].Rehearsal {
			offAir = append(offAir, intervals[i])
		} else {
			onAir = append(onAir, intervals[i])
		}
	}
	return onAir, offAir
}

// showsFrom returns from when a picture shows that a join or an unmute has taken effect, given when the change that
// ended the on-air interval before was acknowledged. Pictures may outlive a mute by a second, so an unmute that was asked for
// sooner than that is shown only by one captured after someone had heard of it.
func (h *history) showsFrom(c record.Change, ended record.Time) record.Time {
	if c.Asked >= ended+stopWithin {
		return c.Asked
	}
	known := c.Answered
	if told, ok := h.told[c.Event.Version]; ok {
		known = min(known, told.At)
	}
	return max(c.Asked, ended, known)
}

// announcedBy returns the capture time up to which the feed was announced at t.
func announcedBy(feed []record.Part, t record.Time) record.Time {
	for _, part := range slices.Backward(feed) {
		if part.Announced <= t {
			return part.Captured.To
		}
	}
	return -record.Never
}

// closed returns when the room's end was asked for, or Never.
func (h *history) closed() record.Time {
	ends := func(c record.Change) bool { return c.Op == room.End && c.Outcome != record.Forbidden }
	if i := slices.IndexFunc(h.requests, ends); i >= 0 {
		return h.requests[i].Asked
	}
	return record.Never
}
