package check

import (
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/feed"
	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/lab/scenario"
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
)

// A burst is more keyframe requests to one speaker than 3 s may hold.
type burst struct {
	record.Span
	Speaker, Requests int
}

// traffic adds up what speakers sent and got.
type traffic struct{ Received, Media, Repair, UplinkMedia, UplinkRepair int64 }

func (t *traffic) add(other traffic) {
	t.Received, t.Media, t.Repair = t.Received+other.Received, t.Media+other.Media, t.Repair+other.Repair
	t.UplinkMedia, t.UplinkRepair = t.UplinkMedia+other.UplinkMedia, t.UplinkRepair+other.UplinkRepair
}

func (t traffic) overhead() float64 { return float64(t.Repair) / float64(max(1, t.Media)) }

func (s *study) calm() {
	for i, who := range s.record.Speakers {
		s.Traffic[who.Link.Class()].add(traffic{who.Received, who.Media, who.Repair, who.UplinkMedia, who.UplinkRepair})
		s.checked(calmKeyframes, 1)
		asked := slices.DeleteFunc(slices.Clone(who.Keyframes), func(at record.Time) bool { return !s.judged.Has(at) })
		for first, at := range asked {
			end, _ := slices.BinarySearch(asked, at+keyframeWindow)
			if s.KeyframesMax = max(s.KeyframesMax, end-first); end-first > maxKeyframes {
				s.room.Bursts = append(s.room.Bursts, burst{record.Span{From: at, To: asked[end-1]}, i, end - first})
			}
		}
	}
}

func (j *judgment) calm() {
	perSecond := map[record.Time]int{}
	for _, r := range j.Rooms {
		for _, b := range r.Bursts {
			if j.outages.Touches(b.Span) {
				j.excused(calmKeyframes, 1)
			} else {
				j.broken(calmKeyframes, r.Name, b.From, "speaker %d got %d in %s",
					r.Speakers[b.Speaker].ID, b.Requests, brief(b.Length()))
			}
		}
		for _, s := range r.Speakers {
			for _, at := range s.Requests {
				perSecond[at.Truncate(time.Second)]++
				j.report.SignalingRequestsMax = max(j.report.SignalingRequestsMax, perSecond[at.Truncate(time.Second)])
			}
		}
	}
	j.report.KeyframeRequestsMax = j.KeyframesMax
	j.signaling()
	j.repair()
}

// signaling charges to each failover all the requests, up to the next fault, of the speakers who were seated when
// it began. Faults that fall within one failover are judged as one.
func (j *judgment) signaling() {
	for first := 0; first < len(j.faults); {
		f, next := j.faults[first], first+1
		for f.excuses() && next < len(j.faults) && j.faults[next].At < f.failover().To {
			next++
		}
		window := record.Span{From: f.At, To: j.judged.To}
		if next < len(j.faults) {
			window.To = j.faults[next].At
		}
		displaced := 0
		for _, each := range j.faults[first:next] {
			j.report.Faults[each.index].Displaced = j.displaced(each)
			displaced += j.report.Faults[each.index].Displaced
		}
		j.report.Faults[first].Signaling, first = j.requests(f.At, record.Spans{window}), next
		if displaced == 0 || j.outages.Has(f.At) {
			continue
		}
		requests := j.requests(f.At, record.Spans{window}.Without(j.outages...))
		if j.checked(calmSignaling, 1); requests > maxSignaling*displaced {
			j.broken(calmSignaling, "", f.At, "%d requests for %d displaced speakers", requests, displaced)
		}
	}
}

// displaced counts the speakers that had a connection to a node of the fault, or were mixed by one.
func (j *judgment) displaced(f fault) (count int) {
	for _, r := range j.Rooms {
		all := f.on(r.Relays) || f.on(r.Standbys) || f.on(r.Mixers)
		for _, s := range r.Speakers {
			if s.Seated.Has(f.At) && s.Class != scenario.Worse && (all || f.on(s.Controls)) {
				count++
			}
		}
	}
	return count
}

// requests counts those made in spans by the speakers that were seated at a time. It leaves out the worse links,
// whose own outages call for requests.
func (j *judgment) requests(seatedAt record.Time, spans record.Spans) (count int) {
	for _, r := range j.Rooms {
		for _, s := range r.Speakers {
			for _, at := range s.Requests {
				if s.Seated.Has(seatedAt) && s.Class != scenario.Worse && spans.Has(at) {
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
	j.report.ForwardedPackets = rounded(float64(all.Received)/j.judged.Length().Seconds(), 0)
	if feed.Profile(j.run.Scenario.Profile) != feed.Standard {
		return
	}
	if j.checked(calmRepair, 1); good.overhead() > maxOverhead {
		j.broken(calmRepair, "", 0, "%d bytes of repair and padding for %d of media, which is %.3f",
			good.Repair, good.Media, good.overhead())
	}
}
