package check

import (
	"fmt"
	"math"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/lab/record"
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
			if from == to || limit == 0 || len(s.room.intervals(&f)) == 0 {
				continue
			}
			played := heard(listener, sender)
			s.room.findShown(&f, &sender.Captured, played)
			counted := s.room.counted(&f, s.judged, nil)
			route := s.room.route(&f)
			apart := s.scenario.Regions.Apart(route.From, route.To).Delay
			for kind := range f.Missed {
				delays := new(record.Histogram)
				if limit == goodDelay {
					delays = &s.Routes.at(route).Delays[kind]
					s.Arrivals.count(kind, &s.due[from][kind], &played[kind], counted)
				}
				f.Missed[kind] = findLate(&s.due[from][kind], &played[kind], counted, apart, limit, delays)
			}
			if limit == goodDelay {
				s.noteReach(&f)
				s.noteGaps(&played[rtc.Video], counted.Without(s.room.Speakers[from].Dark...))
			}
			s.room.Flows = append(s.room.Flows, f)
		}
		s.noteComebacks(from)
	}
	for _, route := range s.Routes {
		for kind, delays := range route.Delays {
			s.delays[kind].Merge(delays)
		}
	}
}

// findLate returns the frames that count and took longer than limit, and adds the delay of all that count to delays.
// The delay between two regions, apart, is taken off first.
func findLate(captured, played *record.Timeline, counted record.Spans, apart, limit time.Duration, delays *record.Histogram) frames {
	var late framesBuilder
	for number, at := range captured.All() {
		if !counted.Has(at) {
			continue
		}
		delay := played.At(number) - at - apart
		delays.Add(delay)
		if delay > limit {
			late.add(number, at)
		}
	}
	return late.frames()
}

// noteGaps measures the times in which a listener got no video. The wait for an on-air interval's first picture is no gap.
func (s *study) noteGaps(played *record.Timeline, counted record.Spans) {
	for _, span := range counted {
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
	for _, due := range comebackTimes(who, s.judged) {
		for i, other := range s.record.Speakers {
			if i == index || other.Link.Class() != scenario.Good ||
				!s.room.Speakers[index].onAir(due, s.judged) || !s.room.Speakers[i].onAir(due, s.judged) {
				continue
			}
			s.checked(delayBack, 1)
			if s.missing(flow{From: index, To: i}, heard(other, who), due, who.Link.Break()) {
				s.room.Unheard = append(s.room.Unheard, noShow{index, due.From, "as a sender"})
			} else if s.missing(flow{From: i, To: index}, heard(who, other), due, who.Link.Break()) {
				s.room.Unheard = append(s.room.Unheard, noShow{index, due.From, "as a listener"})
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
			shares := j.shares(r, f, troubles, append(parted(j.run.Scenario, r.route(f)), excused...))
			j.addToRoute(r, f, shares)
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
	j.judgePath(delayGroup, goodToGood)
	j.judgePath(delayPoor, poorToGood)
	j.judgePath(delayPoor, goodToPoor)
	j.reportDelays()
	j.reportRegions()
}

func (j *judgment) reportDelays() {
	for i, g := range j.run.Scenario.Rooms {
		for kind, s := range j.paths[namedPath{g.Name, goodToGood}] {
			if s.due == 0 {
				continue
			}
			own, worst := &j.report.Groups[i].SpeakerDelay.Audio, &j.report.SpeakerDelay.Audio
			if rtc.Kind(kind) == rtc.Video {
				own, worst = &j.report.Groups[i].SpeakerDelay.Video, &j.report.SpeakerDelay.Video
			}
			delays := withoutExcused(j.Delays[g.Name][kind], s)
			*own = spread(delays)
			worst.P50, worst.P99 = max(worst.P50, own.P50), max(worst.P99, own.P99)
			j.report.Plots.Delay = append(j.report.Plots.Delay, tail(fmt.Sprintf("%s, %v", g.Name, rtc.Kind(kind)), delays))
		}
	}
}

// withoutExcused returns the delays of the frames that are judged. A tally knows exactly how many of those were on
// time and how many late, but not each one's delay, so both parts keep the shape that they had before any excuse.
func withoutExcused(all record.Histogram, judged share) record.Histogram {
	split := min(len(all.Counts), int(goodDelay/time.Millisecond)+1)
	onTime, late := all.Counts[:split], all.Counts[split:]
	return record.Histogram{Counts: slices.Concat(scaled(onTime, judged.due-judged.missed), scaled(late, judged.missed))}
}

// scaled returns counts in the same proportions that add up to total. It rounds their running sum, so no error builds up.
func scaled(counts []int64, total int) []int64 {
	scale := float64(total) / float64(max(1, record.Histogram{Counts: counts}.Total()))
	result := make([]int64, len(counts))
	var sum, given int64
	for i, n := range counts {
		sum += n
		result[i] = int64(math.Round(float64(sum)*scale)) - given
		given += result[i]
	}
	return result
}
