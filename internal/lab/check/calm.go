package check

import (
	"maps"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/lab/report"
	"kiteline.dev/kiteline/internal/lab/scenario"
	"kiteline.dev/kiteline/internal/recording/feed"
)

var (
	calmKeyframes = clause{"calm", "no speaker gets more than 3 keyframe requests in any 3 s"}
	calmSignaling = clause{"calm", "a failover costs at most 5 signaling requests per displaced speaker"}
	calmRepair    = clause{"calm", "on good links in the standard profile, repair_overhead is at most 0.5"}
)

const (
	keyframeWindow = 3 * time.Second
	maxKeyframes   = 3
	maxSignaling   = 5
	maxOverhead    = 0.5

	// With or without a fault, a speaker opens its signals and offers to two relays, within joinTime of its seat.
	joinOffers, joinTime = 2, 2 * time.Second
)

// A burst is more keyframe requests to one speaker than 3 s may hold.
type burst struct {
	record.Span
	Speaker, Requests int
}

// traffic adds up what speakers sent and got, as record.Speaker counts it.
type traffic struct{ Received, Media, Repair, UplinkMedia, UplinkRepair int64 }

func (t *traffic) add(other traffic) {
	t.Received += other.Received
	t.Media += other.Media
	t.Repair += other.Repair
	t.UplinkMedia += other.UplinkMedia
	t.UplinkRepair += other.UplinkRepair
}

func (t traffic) overhead() float64 { return float64(t.Repair) / float64(max(1, t.Media)) }

func (s *study) calm() {
	for i, who := range s.record.Speakers {
		s.Traffic[who.Link.Class()].add(traffic{who.Received, who.Media, who.Repair, who.UplinkMedia, who.UplinkRepair})
		s.checked(calmKeyframes, 1)
		asked := slices.DeleteFunc(slices.Clone(who.Keyframes), func(at record.Time) bool { return !s.judged.Has(at) })
		for first, at := range asked {
			end, _ := slices.BinarySearch(asked, at+keyframeWindow)
			s.KeyframesMax = max(s.KeyframesMax, end-first)
			if end-first > maxKeyframes {
				s.room.Bursts = append(s.room.Bursts, burst{record.Span{From: at, To: asked[end-1]}, i, end - first})
			}
		}
	}
}

func (j *judgment) calm() {
	j.keyframes()
	j.signaling()
	j.repair()
}

func (j *judgment) keyframes() {
	j.report.KeyframeRequestsMax = j.KeyframesMax
	for _, r := range j.Rooms {
		for _, b := range r.Bursts {
			if j.outages.Touches(b.Span) {
				j.excused(calmKeyframes, 1)
			} else {
				j.broken(calmKeyframes, r.Name, b.From, "speaker %d got %d in %s",
					r.Speakers[b.Speaker].ID, b.Requests, brief(b.Length()))
			}
		}
	}
}

// signaling judges each failover up to the next fault. Faults that fall within one failover are judged as one.
func (j *judgment) signaling() {
	j.report.SignalingRequestsMax = j.busiestSecond()
	for rest := j.faults; len(rest) > 0; {
		n := 1
		for rest[0].excuses() && n < len(rest) && rest[n].At < rest[0].failover().To {
			n++
		}
		until := j.judged.To
		if n < len(rest) {
			until = rest[n].At
		}
		j.failoverSignaling(rest[:n], until)
		rest = rest[n:]
	}
}

// failoverSignaling charges to a failover all the requests, up to a time, of the speakers who were seated when it began.
// If it is in another cell, it is charged only with the speakers whose control node it took, and
// the other speakers' requests are left to [serviceSignaling].
func (j *judgment) failoverSignaling(faults []fault, until record.Time) {
	first, displaced := faults[0], 0
	for _, f := range faults {
		j.report.Faults[f.index].Displaced = j.displaced(f)
		displaced += j.report.Faults[f.index].Displaced
	}
	window := record.Spans{{From: first.At, To: until}}
	own := slices.ContainsFunc(faults, func(f fault) bool { return len(ownFaults(j.run.Scenario, j.run.Cell, []record.Fault{f.Fault})) > 0 })
	charged := func(s *speakerTally) bool {
		return s.Seated.Has(first.At) && (own || slices.ContainsFunc(faults, func(f fault) bool { return f.on(s.Controls) }))
	}
	j.report.Faults[first.index].Signaling = j.requests(charged, window)
	j.noteFailover(faults, displaced, window)
	if displaced == 0 || j.outages.Has(first.At) {
		return
	}
	j.checked(calmSignaling, 1)
	if requests := j.requests(charged, window.Without(j.outages...)); requests > maxSignaling*displaced {
		j.broken(calmSignaling, "", first.At, "%d requests for %d displaced speakers", requests, displaced)
	}
}

// noteFailover reports the cell's part in a failover, for [serviceSignaling].
func (j *judgment) noteFailover(faults []fault, displaced int, window record.Spans) {
	part := report.Failover{At: faults[0].At, Displaced: displaced}
	if !j.outages.Has(part.At) {
		lasts := window.And(record.Spans{{From: part.At, To: faults[len(faults)-1].failover().To}})
		part.Requests = j.requests(func(s *speakerTally) bool { return s.Seated.Has(part.At) }, lasts.Without(j.outages...))
	}
	j.report.Failovers = append(j.report.Failovers, part)
}

// serviceSignaling holds each failover to its limit over all cells together. A fault in one cell may cause requests in
// another, from speakers whom it did not displace, and those are part of its cost.
func serviceSignaling(cells []*report.Report) verdicts {
	displaced, requests := map[record.Time]int{}, map[record.Time]int{}
	for _, r := range cells {
		for _, f := range r.Failovers {
			displaced[f.At] += f.Displaced
			requests[f.At] += f.Requests
		}
	}
	v := verdicts{}
	for _, at := range slices.Sorted(maps.Keys(displaced)) {
		if displaced[at] == 0 {
			continue
		}
		v.checked(calmSignaling, 1)
		if requests[at] > maxSignaling*displaced[at] {
			v.broken(calmSignaling, "", at, "%d requests in all cells for %d displaced speakers", requests[at], displaced[at])
		}
	}
	return v
}

// busiestSecond returns the most signaling requests that all speakers made in one second.
func (j *judgment) busiestSecond() (most int) {
	perSecond := map[record.Time]int{}
	for _, r := range j.Rooms {
		for _, s := range r.Speakers {
			for _, at := range s.Requests {
				second := at.Truncate(time.Second)
				perSecond[second]++
				most = max(most, perSecond[second])
			}
		}
	}
	return most
}

// displaced counts the speakers that had a connection to a node of the fault, or were mixed by one.
func (j *judgment) displaced(f fault) (count int) {
	for _, r := range j.Rooms {
		all := r.AnyRelay(f.on) || f.on(r.Mixers)
		for _, s := range r.Speakers {
			if s.Seated.Has(f.At) && s.Class != scenario.Worse && (all || f.on(s.Controls)) {
				count++
			}
		}
	}
	return count
}

// requests counts those made in spans by the speakers that are charged. It leaves out the worse links,
// whose own outages call for requests, and those that a join makes in any case.
func (j *judgment) requests(charged func(*speakerTally) bool, spans record.Spans) (count int) {
	for _, r := range j.Rooms {
		for i := range r.Speakers {
			s := &r.Speakers[i]
			for _, at := range s.Requests[s.Joining:] {
				if charged(s) && s.Class != scenario.Worse && spans.Has(at) {
					count++
				}
			}
		}
	}
	return count
}

func (j *judgment) repair() {
	var all traffic
	for _, t := range j.Traffic {
		all.add(t)
	}
	good := j.Traffic[scenario.Good]
	j.report.RepairOverhead, j.report.RepairOverheadGood = rounded(all.overhead(), 4), rounded(good.overhead(), 4)
	up := traffic{Media: all.UplinkMedia, Repair: all.UplinkRepair}
	down := traffic{Media: all.Media - up.Media, Repair: all.Repair - up.Repair}
	j.report.RepairOverheadUp, j.report.RepairOverheadDown = rounded(up.overhead(), 4), rounded(down.overhead(), 4)
	kbps := func(t traffic) float64 {
		return rounded(8*float64(t.Media+t.Repair)/1000/max(1, j.report.Speakers*j.judged.Length().Seconds()), 0)
	}
	j.report.SpeakerKbpsUp, j.report.SpeakerKbpsDown = kbps(up), kbps(down)
	j.report.ForwardedPackets = rounded(float64(all.Received)/j.judged.Length().Seconds(), 0)
	if feed.Profile(j.run.Scenario.Profile) != feed.Standard {
		return
	}
	j.checked(calmRepair, 1)
	if good.overhead() > maxOverhead {
		j.broken(calmRepair, "", 0, "%d bytes of repair and padding for %d of media, which is %.3f",
			good.Repair, good.Media, good.overhead())
	}
}
