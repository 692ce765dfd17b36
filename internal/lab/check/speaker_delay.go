package check

import (
	"time"

	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/lab/report"
	"kiteline.dev/kiteline/internal/lab/scenario"
	"kiteline.dev/kiteline/internal/rtc"
)

var (
	delayGroup = clause{"speaker_delay", "between good links, p99 is at most 400 ms in each group"}
	delayFloor = clause{"speaker_delay", "between good links, no speaker has under 95% within 400 ms"}
	delayPoor  = clause{"speaker_delay", "to and from a poor link, 80% of audio and 50% of video arrive within 1 s"}
	delayBack  = clause{"speaker_delay", "a speaker is back within 3 s of an outage of its link"}
)

const (
	goodDelay = 400 * time.Millisecond
	poorDelay = time.Second
)

// delayLimit returns how long a frame may take between two classes of link, or zero if nothing is promised.
func delayLimit(a, b scenario.Class) time.Duration {
	switch {
	case min(a, b) != scenario.Good || max(a, b) == scenario.Worse:
		return 0
	case a == b:
		return goodDelay
	}
	return poorDelay
}

// heard returns when a listener played each of a speaker's frames.
func heard(listener, sender *record.Speaker) *record.Tracks {
	if tracks := listener.Heard[sender.ID]; tracks != nil {
		return tracks
	}
	return new(record.Tracks)
}

// speakerDelay finds the frames that did not reach another speaker in time.
func (s *study) speakerDelay() {
	for from, sender := range s.record.Speakers {
		for to, listener := range s.record.Speakers {
			f := flow{From: from, To: to}
			limit := delayLimit(sender.Link.Class(), listener.Link.Class())
			if from == to || limit == 0 || len(s.room.spells(&f)) == 0 {
				continue
			}
			played := heard(listener, sender)
			s.room.show(&f, &sender.Captured[rtc.Video], &played[rtc.Video])
			counts := s.room.counts(&f, s.judged, nil)
			for kind := range f.Missed {
				delays := new(record.Histogram)
				if limit == goodDelay {
					delays = &s.delays[kind]
				}
				f.Missed[kind] = findLate(&sender.Captured[kind], &played[kind], counts, limit, delays)
			}
			if limit == goodDelay {
				s.noteReach(&f)
				s.noteGaps(&played[rtc.Video], counts)
			}
			s.room.Flows = append(s.room.Flows, f)
		}
		s.noteComebacks(from)
	}
}

func findLate(captured, played *record.Timeline, counts record.Spans, limit time.Duration, delays *record.Histogram) frames {
	var late framesBuilder
	for number, at := range captured.All() {
		if !counts.Has(at) {
			continue
		}
		delay := played.At(number) - at
		if delays.Add(delay); delay > limit {
			late.add(number, at)
		}
	}
	return late.frames()
}

// noteGaps measures the times in which a listener got no video. The wait for a spell's first picture is no gap.
func (s *study) noteGaps(played *record.Timeline, counts record.Spans) {
	for _, span := range counts {
		last, begun := span.From, false
		for _, at := range played.All() {
			if at <= last || at >= span.To {
				continue
			}
			if begun {
				s.SpeakerGaps.Add(last, at-last)
			}
			last, begun = at, true
		}
		s.SpeakerGaps.Add(last, span.To-last)
	}
}

// noteComebacks looks at each outage of a speaker's link: soon after, it must hear and be heard by every speaker on
// a good link.
func (s *study) noteComebacks(index int) {
	who := s.record.Speakers[index]
	for _, chance := range chances(who, s.judged) {
		for i, other := range s.record.Speakers {
			if i == index || other.Link.Class() != scenario.Good ||
				!s.room.Speakers[index].onAir(chance, s.judged) || !s.room.Speakers[i].onAir(chance, s.judged) {
				continue
			}
			s.checked(delayBack, 1)
			if !arrivedIn(heard(other, who), chance) {
				s.room.Unheard = append(s.room.Unheard, comeback{index, chance.From, "as a sender"})
			} else if !arrivedIn(heard(who, other), chance) {
				s.room.Unheard = append(s.room.Unheard, comeback{index, chance.From, "as a listener"})
			}
		}
	}
}

func (j *judgment) speakerDelay() {
	for _, r := range j.Rooms {
		excused, troubles := j.betweenSpeakers(r), j.troubles(r)
		sent, got := make([][rtc.Kinds]share, len(r.Speakers)), make([][rtc.Kinds]share, len(r.Speakers))
		for i := range r.Flows {
			f := &r.Flows[i]
			shares := j.shares(r, f, troubles, excused)
			j.addToPath(r, f, shares)
			// A flow counts for the speaker whose link decides what is promised: for both, if both are good.
			from, to := r.Speakers[f.From].Class, r.Speakers[f.To].Class
			for kind, s := range shares {
				if from >= to {
					sent[f.From][kind].add(s)
				}
				if to >= from {
					got[f.To][kind].add(s)
				}
			}
		}
		for i, s := range r.Speakers {
			c, percent := delayFloor, speakerShare
			if s.Class == scenario.Poor {
				c, percent = delayPoor, poorShare
			}
			j.judgeFloor(c, r, i, "as a sender", sent[i], percent)
			j.judgeFloor(c, r, i, "as a listener", got[i], percent)
		}
		j.judgeComebacks(delayBack, r, r.Unheard, record.Union(excused...))
	}
	j.judgePath(delayGroup, scenario.Good, "good", groupShare, 1)
	j.judgePath(delayPoor, scenario.Poor, "good", poorShare, floorFrames)
	j.judgePath(delayPoor, scenario.Good, "poor", poorShare, floorFrames)
	j.reportDelays()
}

func (j *judgment) reportDelays() {
	for i, g := range j.run.Scenario.Rooms {
		group := &j.report.Groups[i].SpeakerDelay
		for kind, spreads := range [][2]*report.Spread{
			rtc.Audio: {&group.Audio, &j.report.SpeakerDelay.Audio},
			rtc.Video: {&group.Video, &j.report.SpeakerDelay.Video},
		} {
			s := j.paths[path{g.Name, "good", "good", rtc.Kind(kind)}]
			if s == nil || s.due == 0 {
				continue
			}
			delays := withoutExcused(j.Delays[g.Name][kind], *s)
			own, worst := spreads[0], spreads[1]
			*own = spread(delays)
			worst.P50, worst.P99 = max(worst.P50, own.P50), max(worst.P99, own.P99)
			j.report.Plots.Delay = append(j.report.Plots.Delay, tail(g.Name+", "+kindNames[kind], delays))
		}
	}
}

// withoutExcused returns the delays of the frames that are judged. A tally knows exactly how many of those were on
// time and how many late, but not each one's delay, so both parts keep the shape that they had before any excuse.
func withoutExcused(all record.Histogram, judged share) record.Histogram {
	split := min(len(all.Counts), int(goodDelay/time.Millisecond)+1)
	var delays record.Histogram
	for i, part := range [][]int64{all.Counts[:split], all.Counts[split:]} {
		want := []int{judged.due - judged.missed, judged.missed}[i]
		scale := float64(want) / float64(max(1, record.Histogram{Counts: part}.Total()))
		var before, after int64
		for _, n := range part {
			before += n
			n = int64(float64(before)*scale+0.5) - after
			delays.Counts, after = append(delays.Counts, n), after+n
		}
	}
	return delays
}
