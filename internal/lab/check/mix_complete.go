package check

import (
	"time"

	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/lab/scenario"
	"kiteline.dev/kiteline/internal/media/synthetic"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/rtc"
)

var (
	mixGroup  = clause{"mix_complete", "99% of the frames from good links are in the feed, in each group"}
	mixFloor  = clause{"mix_complete", "no speaker on a good link has under 95% in the feed"}
	mixPoor   = clause{"mix_complete", "80% of the audio and 50% of the video from a poor link are in the feed"}
	mixLong   = clause{"mix_complete", "90% of the audio and 50% of the video from a long link are in the feed"}
	mixEnters = clause{"mix_complete", "a speaker on a long link is in the feed within 3 s of their first frame on air"}
	mixBack   = clause{"mix_complete", "a speaker is back in the feed within 3 s of an outage of its link"}
	mixJoined = clause{"mix_complete", "a seated speaker gets a connection to send its frames on"}
)

// enterWithin is how soon after their first frame on air a speaker on a long link must be in the feed.
const enterWithin = 3 * time.Second

// findMixed notes where in the feed each speaker's frames first are. An audio packet is in the feed once all of it is.
func (s *study) findMixed() {
	record.EachMixed(s.record.Feed, synthetic.PacketSamples(s.profile), func(kind rtc.Kind, in record.Input, at record.Time) {
		if mixed := s.mixed[in.Speaker]; s.sent(in, kind) && (kind == rtc.Audio || mixed[kind].At(in.Frame) == record.Never) {
			mixed[kind].Set(in.Frame, at)
		}
	})
}

// mixComplete finds the frames that are not in the feed.
func (s *study) mixComplete() {
	for from, sender := range s.record.Speakers {
		mixed := s.mixed[sender.ID]
		if sender.Link.Long() {
			s.noteEntries(from)
		} else if sender.Link.Class() == scenario.Worse {
			s.noteReturnsToFeed(from)
			continue
		}
		f := flow{From: from, To: theFeed}
		s.room.findShown(&f, &sender.Captured, mixed)
		counted := s.room.counted(&f, s.judged, nil)
		for kind := range f.Missed {
			var missed framesBuilder
			for number, at := range s.due[from][kind].All() {
				if counted.Has(at) && mixed[kind].At(number) == record.Never {
					missed.add(number, at)
				}
			}
			f.Missed[kind] = missed.frames()
		}
		for _, onAirInterval := range s.room.intervals(&f) {
			s.noteCut(&f, onAirInterval)
			s.noteUnseen(&f, onAirInterval)
		}
		s.room.Mixes = append(s.room.Mixes, f)
	}
}

// noteEntries looks at each of a speaker's joins and unmutes. Their first frame on air is the first that was captured after the answer.
func (s *study) noteEntries(index int) {
	who := s.record.Speakers[index]
	for _, onAirInterval := range s.room.Speakers[index].Intervals {
		first, entered := record.Never, record.Never
		for kind := range who.Captured {
			for number, at := range who.Captured[kind].All() {
				if at >= onAirInterval.Granted && at < onAirInterval.To {
					first, entered = min(first, at), min(entered, s.mixed[who.ID][kind].At(number))
				}
			}
		}
		if first > min(onAirInterval.To-beforeLeaving, s.judged.To)-enterWithin {
			continue
		}
		if s.checked(mixEnters, 1); entered > first+enterWithin {
			s.room.Unentered = append(s.room.Unentered, noShow{Speaker: index, At: first})
		}
	}
}

// noteCut looks for a missed packet that was being captured as the on-air interval's last announced part ended. The feed must
// have all of its samples up to then: those captured by then or, if it was mixed a little later, those that fit the part.
func (s *study) noteCut(f *flow, onAirInterval onAirInterval) {
	sender := s.record.Speakers[f.From]
	length := record.Time(synthetic.PacketSamples(s.profile)) * sampleTime
	for number, at := range sender.Captured[rtc.Audio].All() {
		if at >= onAirInterval.Announced || at+length <= onAirInterval.Announced || s.mixed[sender.ID][rtc.Audio].At(number) != record.Never {
			continue
		}
		due, heard := int((onAirInterval.Announced-at+sampleTime-1)/sampleTime), 0
		for _, part := range s.record.Feed {
			for _, in := range part.Sounds {
				if in.Speaker == sender.ID && in.Frame == number {
					if part.Captured.To == onAirInterval.Announced && in.At/sampleTime+record.Time(in.To) == record.Time(part.Audio.To-part.Audio.From) {
						due = min(due, int(in.To))
					}
					heard += max(0, min(int(in.To), due)-int(in.From))
				}
			}
		}
		if heard >= due {
			f.Cuts[rtc.Audio] = append(f.Cuts[rtc.Audio], cut{record.Span{From: at - length/2, To: at + length/2}, onAirInterval.To})
		}
	}
}

// noteUnseen looks for a picture from the last frame interval of all that the probe ever had. Its place may be the
// next part, which nobody can look into if no edge comes back.
func (s *study) noteUnseen(f *flow, onAirInterval onAirInterval) {
	if seen := s.record.Feed; len(seen) == 0 || onAirInterval.Announced != seen[len(seen)-1].Captured.To {
		return
	}
	last := record.Span{From: onAirInterval.Announced - s.frameTime(), To: onAirInterval.Announced}
	for _, at := range s.record.Speakers[f.From].Captured[rtc.Video].All() {
		if last.Has(at) {
			f.Cuts[rtc.Video] = append(f.Cuts[rtc.Video], cut{
				record.Span{From: at - s.frameTime()/2, To: onAirInterval.Announced}, onAirInterval.To,
			})
		}
	}
}

// noteReturnsToFeed looks at each outage of a link that, but for its outages, would earn a place in the feed.
func (s *study) noteReturnsToFeed(index int) {
	who := s.record.Speakers[index]
	between := who.Link
	between.Outage, between.Stall = scenario.Outage{}, scenario.Outage{}
	if between.Class() == scenario.Worse && !between.Long() {
		return
	}
	for _, due := range comebackTimes(who, s.judged) {
		if !s.room.Speakers[index].onAir(due, s.judged) {
			continue
		}
		s.checked(mixBack, 1)
		if s.missing(flow{From: index, To: theFeed}, s.mixed[who.ID], due, who.Link.Break()) {
			s.room.Unmixed = append(s.room.Unmixed, noShow{index, due.From, "in the feed"})
		}
	}
}

func (j *judgment) mixComplete() {
	for _, r := range j.Rooms {
		excused, troubles := j.inFeed(r), j.troubles(r)
		for i := range r.Mixes {
			f := &r.Mixes[i]
			excused := append(parted(j.run.Scenario, r.route(f)), excused...)
			j.judgeJoined(r, f, troubles, excused)
			shares := j.shares(r, f, troubles, excused)
			j.addToPath(r, f, shares)
			switch who := &r.Speakers[f.From]; {
			case who.Class == scenario.Good:
				j.judgeFloor(mixFloor, r, f.From, "on a good link", shares, speakerShare)
			case who.Long:
				j.judgeFloor(mixLong, r, f.From, "on a long link", shares, longShare)
			default:
				j.judgeFloor(mixPoor, r, f.From, "on a poor link", shares, poorShare)
			}
		}
		j.judgeComebacks(mixBack, r, r.Unmixed, record.Union(excused...))
		j.judgeEntries(r, record.Union(excused...))
	}
	j.judgePath(mixGroup, goodToFeed)
	j.judgePath(mixPoor, poorToFeed)
	j.judgePath(mixLong, longToFeed)
}

func (j *judgment) judgeEntries(r *roomTally, excused record.Spans) {
	for _, late := range r.Unentered {
		if excused.Touches(record.Span{From: late.At, To: late.At + enterWithin}) {
			j.excused(mixEnters, 1)
		} else {
			j.broken(mixEnters, r.Name, late.At, "speaker %d was not", r.Speakers[late.Speaker].ID)
		}
	}
}

// judgeJoined looks at a speaker who sent nothing. A camera starts with the first connection, so one that never got
// any has no frames to miss, and no share would tell.
func (j *judgment) judgeJoined(r *roomTally, f *flow, troubles record.Spans, excused []record.Span) {
	who := &r.Speakers[f.From]
	if len(who.Sent[rtc.Video]) > 0 {
		return
	}
	due := r.counted(f, j.judged, troubles).Without(excused...)
	if len(who.Sent[rtc.Audio]) > 0 {
		due = due.Without(who.Dark...) // Sent has no video from under a mute.
	}
	j.checked(mixJoined, 1)
	if due.Length() >= feed.Profile(j.run.Scenario.Profile).FrameTime(floorFrames) {
		j.broken(mixJoined, r.Name, due[0].From, "speaker %d had none for %s", who.ID, brief(due.Length()))
	}
}
