package check

import (
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/lab/scenario"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
)

var (
	absentFeed       = clause{"absent", "no part that begins after a kick or mute is acknowledged holds that speaker"}
	absentSaved      = clause{"absent", "no saved track holds a frame that was captured after a kick or under a mute"}
	absentUnanswered = clause{"absent", "no saved track holds a frame that came after the cutoff of a kick or mute that was never answered"}
	absentPlayed     = clause{"absent", "speakers on good links stop playing a kicked or muted speaker within 1 s"}
	absentRelayed    = clause{"absent", "a relay without a fault stops forwarding a kicked or muted speaker within 1 s"}
)

const (
	stopWithin         = time.Second
	stopWithoutControl = 5 * time.Second
	// linkQueue is how long a capped link may hold a packet.
	linkQueue = 200 * time.Millisecond
)

// A ban is the time from the acknowledgement of a kick, a mute or a move to backstage until what lifts it is asked for.
type ban struct {
	record.Span
	Op      room.Op
	Speaker room.Speaker
	// Unanswered says that the request got no answer, although the client repeated it under its key for as long as it may.
	// The ban then begins when a speaker was first told of it.
	Unanswered bool
}

// bannedFrames are those of one kind that a speaker captured in a ban.
type bannedFrames struct {
	Ban  ban
	Kind rtc.Kind
	record.Range
}

// A linger is a banned speaker's last frame at a listener, where it came over a second into the ban.
type linger struct {
	Ban      ban
	Listener int
	At       record.Time
	Relays   []string // that forwarded the frames, if that is known of them all
}

// bans returns all of a room's, in order.
func (h *history) bans() (bans []ban) {
	for _, c := range h.done {
		if c.Op == room.Invite && c.Backstage {
			c.Op = room.Backstage
		}
		if !slices.Contains([]room.Op{room.Kick, room.Mute, room.Backstage, room.MuteVideo}, c.Op) {
			continue
		}
		b := ban{record.Span{From: c.Answered, To: record.Never}, c.Op, c.Event.Speaker, h.unanswered[c.Event.Version]}
		for _, lift := range h.requests {
			// A lift that raced with the ban counts if it may have come second.
			later := lift.Outcome == record.Done && lift.Event.Version > c.Event.Version ||
				lift.Outcome == record.Unknown && lift.Answered >= c.Asked
			if later && lift.Speaker == b.Speaker && b.liftedBy(&lift) {
				b.To = min(b.To, lift.Asked)
			}
		}
		// A second mute of the muted promises nothing that the first did not.
		repeated := slices.ContainsFunc(bans, func(first ban) bool {
			return first.Speaker == b.Speaker && first.Covers(b.Span) && !first.Unanswered
		})
		if b.Length() > 0 && !repeated {
			bans = append(bans, b)
		}
	}
	return bans
}

func (s *study) absent() {
	for _, b := range s.history.bans() {
		s.absentFromFeed(b)
		s.noteBannedFrames(b)
		if slices.Contains(stageOps, b.Op) {
			s.neverMixed(b)
		}
		for i, listener := range s.record.Speakers {
			if sender := s.speakers[b.Speaker]; sender != nil && sender != listener {
				for _, b := range s.atListener(b, i) {
					s.absentAtListener(b, i, sender)
				}
			}
		}
	}
}

func (s *study) absentFromFeed(b ban) {
	s.checked(absentFeed, 1)
	for i := range s.record.Feed {
		part := &s.record.Feed[i]
		if part.Captured.To > b.To {
			continue
		}
		seen := slices.ContainsFunc(part.Pictures, func(in record.Input) bool { return in.Speaker == b.Speaker })
		heard := slices.ContainsFunc(part.Sounds, func(in record.Sound) bool { return in.Speaker == b.Speaker })
		if (seen || heard && b.covers(rtc.Audio)) && s.firstCaptured(part) >= b.From {
			s.breach(absentFeed, b.From, "%v begins %s after the %s of speaker %d was acknowledged, and holds them",
				part.File, brief(s.firstCaptured(part)-b.From), b.Op, b.Speaker)
			return
		}
	}
}

func (s *study) noteBannedFrames(b ban) {
	sender := s.speakers[b.Speaker]
	if sender == nil {
		return
	}
	cutoff := s.latestCutoff(b)
	for kind := range rtc.Kind(rtc.Kinds) {
		frames, found := capturedIn(sender, kind, func(number uint32, at record.Time) bool {
			return b.Has(at) && b.covers(kind) && (!b.Unanswered || earliestArrival(sender, kind, number) > cutoff)
		})
		if found {
			s.room.Banned = append(s.room.Banned, bannedFrames{b, kind, frames})
		}
	}
	s.noteFarOffAir(b, sender)
}

// capturedIn returns the range from the first to the last of a speaker's frames that pass a test, if any does.
func capturedIn(who *record.Speaker, kind rtc.Kind, test func(uint32, record.Time) bool) (frames record.Range, found bool) {
	for number, at := range who.Captured[kind].All() {
		if !test(number, at) {
			continue
		}
		if frames.Last = number; !found {
			frames.First, found = number, true
		}
	}
	return frames, found
}

// latestCutoff returns the latest that the cutoff of an unanswered ban can be. Control tells the speakers of a change at once, but
// holds its answer back until the relays have the change or the cutoff has passed. So a track may have what reached a relay by then.
// The cutoff is room.NoticeTime after the decision, and the telling of that has crossed some speaker's link.
func (s *study) latestCutoff(b ban) record.Time {
	telling := record.Never
	for _, who := range s.record.Speakers {
		telling = min(telling, who.Link.Delay)
	}
	return b.From - telling + room.NoticeTime
}

// earliestArrival returns when the first packet of a frame can have reached a relay.
func earliestArrival(sender *record.Speaker, kind rtc.Kind, number uint32) record.Time {
	earliest := sender.Captured[kind].At(number) + sender.Link.Delay
	for _, frames := range sender.Deliveries {
		if at := frames[kind].At(number); at != record.Never && kind == rtc.Audio { // A frame of audio is one packet.
			earliest = at
		}
	}
	return earliest
}

func (j *judgment) absentFromTracks(r *roomTally, saved *record.SavedTracks) {
	for _, b := range r.Banned {
		c := absentSaved
		if b.Ban.Unanswered {
			c = absentUnanswered
		}
		j.checked(c, 1)
		if held, found := saved.Of(b.Ban.Speaker).Held[b.Kind].FirstIn(b.Range); found {
			j.broken(c, r.Name, b.Ban.From, "that of speaker %d has %v frames %d to %d, and frame %d was the first after their %s",
				b.Ban.Speaker, b.Kind, held.First, held.Last, b.First, b.Ban.Op)
		}
	}
}

// firstCaptured returns when a part's first frame was captured. That is the playlist's date, unless all the
// frame's pictures were really captured later, so an early date can't shelter a part.
func (s *study) firstCaptured(part *record.Part) record.Time {
	earliest := record.Never
	for _, in := range part.Pictures {
		if in.At == 0 && s.sent(in, rtc.Video) {
			earliest = min(earliest, s.speakers[in.Speaker].Captured[rtc.Video].At(in.Frame))
		}
	}
	if earliest == record.Never {
		return part.Captured.From
	}
	return max(part.Captured.From, earliest)
}

// absentAtListener looks for the last of a banned speaker's frames that a listener played, and the last that it got.
func (s *study) absentAtListener(b ban, index int, sender *record.Speaker) {
	listener := s.record.Speakers[index]
	banned := record.Span{From: b.From + stopWithin + 1, To: b.To}.Within(s.room.Speakers[index].Seated)
	if banned.Length() == 0 {
		return
	}
	played, ignored := heard(listener, sender), listener.Ignored[sender.ID]
	if !b.covers(rtc.Audio) {
		played, ignored = &record.Tracks{rtc.Video: played[rtc.Video]}, unplayedVideo(listener, sender, banned)
	}
	last := lastIn(played, banned)
	if listener.Link.Class() == scenario.Good {
		s.checked(absentPlayed, 1)
		if last != record.Never {
			s.room.Played = append(s.room.Played, linger{Ban: b, Listener: index, At: last})
		}
	}
	var relays []string
	for source, spans := range listener.IgnoredFrom {
		if last == record.Never && source.Speaker == sender.ID && spans.Touches(banned) {
			relays = append(relays, source.Relay)
		}
	}
	for _, ignored := range ignored {
		if at := min(ignored.To, banned.To); ignored.Touches(banned) && (last == record.Never || at > last) {
			last = at
		}
	}
	// What arrives now left the relay no earlier than the link's longest delay ago.
	flight := listener.Link.Delay + listener.Link.Jitter + s.farthestRelay(listener, record.Span{From: b.From, To: b.To})
	if flight += listener.Link.Stall.For; listener.Link.Kbps > 0 {
		flight += linkQueue
	}
	s.checked(absentRelayed, 1)
	if last != record.Never && last-flight > b.From+stopWithin {
		s.room.Relayed = append(s.room.Relayed, linger{b, index, last - flight, relays})
	}
}

func (j *judgment) absent() {
	for _, r := range j.Rooms {
		if saved := j.Tracks[r.Name]; saved != nil {
			j.absentFromTracks(r, saved)
			j.absentFromQuarantine(r, saved)
		}
		for _, l := range r.Played {
			listener, took := &r.Speakers[l.Listener], l.At-l.Ban.From
			if took <= stopWithoutControl && j.failed(listener.Controls, record.Span{From: l.Ban.From, To: l.At}) {
				j.excused(absentPlayed, 1)
				continue
			}
			j.broken(absentPlayed, r.Name, l.Ban.From, "speaker %d played speaker %d %s after the %s was acknowledged",
				listener.ID, l.Ban.Speaker, brief(took), l.Ban.Op)
		}
		for _, l := range r.Relayed {
			listener, span := &r.Speakers[l.Listener], record.Span{From: l.Ban.From, To: l.At}
			sound := func(relay string) bool { return !j.relayHadFault([]record.Visit{{At: span.From, Node: relay}}, span) }
			// One relay's fault does not excuse what another forwarded. If the forwarders are unknown, they are the listener's relays.
			excused := !slices.ContainsFunc(l.Relays, sound)
			if len(l.Relays) == 0 {
				excused = j.relayHadFault(listener.Relays, span)
			}
			if excused {
				j.excused(absentRelayed, 1)
				continue
			}
			j.broken(absentRelayed, r.Name, l.Ban.From,
				"speaker %d was forwarded to speaker %d %s after the %s was acknowledged, by %v",
				l.Ban.Speaker, listener.ID, brief(l.At-l.Ban.From), l.Ban.Op, l.Relays)
		}
	}
}

// relayHadFault reports whether a relay that was used during span had a fault then. A cut is a fault of both its sides.
func (j *judgment) relayHadFault(relays []record.Visit, span record.Span) bool {
	return slices.ContainsFunc(j.faults, func(f fault) bool {
		f.Nodes = slices.Concat(f.Nodes, f.From)
		return f.lasts().Touches(span) && f.strikes(relays, span)
	})
}

// lastIn returns the last time in span that any frame has, or Never.
func lastIn(tracks *record.Tracks, span record.Span) record.Time {
	last := record.Never
	for kind := range tracks {
		for _, at := range tracks[kind].All() {
			if span.Has(at) && (last == record.Never || at > last) {
				last = at
			}
		}
	}
	return last
}
