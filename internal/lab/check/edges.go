package check

import (
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/lab/scenario"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
)

// At the edges of an on-air interval a relay may be unable to tell whether a frame is from within it. The other clauses of kept excuse
// those frames by time: the 1.5 s before a revocation, goingOnAir, pictureWithin and datingTime. This one demands that they are saved
// somewhere, if only in the quarantine. It takes no frame over from the others, so the quarantine pays nothing that they demand.

var keptEdges = clause{
	"kept", "every frame from an edge of an on-air interval that reached a live relay is in the feed, a track or the quarantine",
}

// verdictWithin is how long a relay may keep a frame in its memory while it awaits the frame's verdict.
const verdictWithin = 30 * time.Second

// surelyOnAir returns, for each kind, when a speaker was on air whatever the timing: from the answer to what
// put them there until someone asked for what took them off. A request with no answer may have done that at any time since.
func (s *study) surelyOnAir(index int) (times [rtc.Kinds]record.Spans) {
	who := &s.room.Speakers[index]
	var onAir []record.Span
	for _, on := range who.Intervals {
		onAir = append(onAir, record.Span{From: on.Granted, To: on.To})
	}
	var unsure [rtc.Kinds][]record.Span
	for _, c := range s.history.requests {
		if c.Outcome == record.Unknown && c.Speaker == who.ID && slices.Contains([]room.Op{room.Mute, room.Backstage, room.MuteVideo}, c.Op) {
			since := record.Span{From: c.Asked, To: record.Never}
			if unsure[rtc.Video] = append(unsure[rtc.Video], since); c.Op != room.MuteVideo {
				unsure[rtc.Audio] = append(unsure[rtc.Audio], since)
			}
		}
	}
	times[rtc.Audio] = record.Union(onAir...).Without(unsure[rtc.Audio]...)
	times[rtc.Video] = record.Union(onAir...).Without(slices.Concat(unsure[rtc.Video], s.history.videoMutes(who.ID, 0, 0))...)
	return times
}

// edges finds the frames from the edges of a speaker's on-air intervals that reached a relay, and that the feed lacks.
func (s *study) edges(index int, receipts receipts, delivered deliveryRule) {
	who, tally := s.record.Speakers[index], &s.room.Speakers[index]
	onAir, inner := s.surelyOnAir(index), s.keptTimes(index)
	tally.EdgesHeard.MayBeQuarantined = true
	for kind := range rtc.Kind(rtc.Kinds) {
		edges := onAir[kind].Without(inner...)
		if kind == rtc.Video {
			edges = onAir[kind].Without(inner.Without(tally.Dark...)...)
		}
		received := 0
		for number, at := range who.Captured[kind].All() {
			if !edges.Has(at) {
				continue
			}
			if relayed := receipts.relayed(kind, number); relayed != record.Never {
				if received++; s.mixed[who.ID][kind].At(number) == record.Never {
					tally.EdgesHeard.owe(who, kind, number, max(at, relayed))
				}
			}
		}
		s.checked(keptEdges, received)
	}
	rebinding := record.Union(tally.rebinding()...) // What is sent from a port that has passed no ICE check has not reached the relay.
	tally.EdgesDelivered = s.deliveredDebts(index, keptEdges, func(kind rtc.Kind, captured, arrived record.Time) bool {
		way := record.Span{From: captured, To: arrived}
		return !delivered.covers(kind, captured, arrived) && onAir[kind].Has(captured) && !rebinding.Touches(way)
	})
}

// outlastsTheEnd reports whether a frame may await its verdict until the lab kills every node, which is from a second after the
// last rooms' end. The end gives each frame its verdict, unless a fault keeps it from the relay.
// A link that is not good may also have a backlog then, and the relay waits for that to drain.
func (j *judgment) outlastsTheEnd(r *roomTally, who *speakerTally, relay string, arrived record.Time) bool {
	if r.Closed < j.judged.To || r.Closed >= arrived+verdictWithin+j.run.ClockError {
		return false
	}
	backlog := who.Class != scenario.Good && arrived > r.Closed-beforeLeaving
	end := record.Span{From: r.Closed, To: r.Closed + changeFailover}
	return backlog || j.outages.Has(r.Closed) || j.relayHadFault([]record.Visit{{At: r.Closed, Node: relay}}, end)
}
