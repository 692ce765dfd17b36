package check

import (
	"time"

	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/lab/report"
	"kiteline.dev/kiteline/internal/lab/scenario"
	"kiteline.dev/kiteline/internal/rtc"
)

// This file has what regions add to the judging, and their figures.

// routeSums is what speakers saw of the way from one region to another.
type routeSums struct {
	Delays [rtc.Kinds]record.Histogram // between good links
	Bytes  int64
}

type routes map[record.Route]*routeSums

func (rs routes) at(route record.Route) *routeSums {
	if rs[route] == nil {
		rs[route] = new(routeSums)
	}
	return rs[route]
}

func (rs routes) merge(others routes) {
	for route, other := range others {
		own := rs.at(route)
		own.Bytes += other.Bytes
		for kind := range own.Delays {
			own.Delays[kind].Merge(other.Delays[kind])
		}
	}
}

// route returns the regions at a flow's ends. The feed is made in the first.
func (r *roomTally) route(f *flow) record.Route {
	if f.To == theFeed {
		return record.Route{From: r.Speakers[f.From].Region}
	}
	return record.Route{From: r.Speakers[f.From].Region, To: r.Speakers[f.To].Region}
}

// parted returns the capture times of the frames that the cut of a region excuses on a route.
func parted(s *scenario.Scenario, route record.Route) (spans []record.Span) {
	for _, p := range s.Partings(route.From, route.To) {
		spans = append(spans, record.Span{From: p.From - framesBefore, To: min(p.Until+framesAfter, record.Never)})
	}
	return spans
}

// farthestRelay returns the most that regions add to the way to a listener from the relays that it used during span.
func (s *study) farthestRelay(listener *record.Speaker, span record.Span) (longest time.Duration) {
	for i := range s.scenario.Count(scenario.Relay) {
		between := s.scenario.Regions.Apart(listener.Region, s.scenario.RegionOf(scenario.Relay, i))
		if between.Delay+between.Jitter > longest && record.Visited(listener.Relays, scenario.Relay.Node(i), span) {
			longest = between.Delay + between.Jitter
		}
	}
	return longest
}

func (j *judgment) addToRoute(r *roomTally, f *flow, shares [rtc.Kinds]share) {
	if r.path(f) != goodToGood {
		return
	}
	sums := j.routeShares[r.route(f)]
	for kind, s := range shares {
		sums[kind].add(s)
	}
	j.routeShares[r.route(f)] = sums
}

func (j *judgment) reportRegions() {
	mbps := func(bytes int64) float64 { return rounded(8e-6*float64(bytes)/j.judged.Length().Seconds(), 2) }
	names := j.run.Scenario.Regions.Names
	for from := range names {
		for to := range names {
			route := record.Route{From: from, To: to}
			seen, audio, video := j.Routes.at(route), j.routeShares[route][rtc.Audio], j.routeShares[route][rtc.Video]
			j.report.Regions = append(j.report.Regions, report.Route{
				From: names[from], To: names[to], NodeMbps: mbps(j.run.Crossed[route]), SpeakerMbps: mbps(seen.Bytes),
				SpeakerDelay: report.Delays{
					Audio: spread(withoutExcused(seen.Delays[rtc.Audio], audio)), Video: spread(withoutExcused(seen.Delays[rtc.Video], video)),
				},
				InTime: percents([rtc.Kinds]arrived{rtc.Audio: {audio.due, audio.missed}, rtc.Video: {video.due, video.missed}}),
			})
		}
	}
}

// addRegions adds a cell's figures to those of all, but for the delays. The nodes' traffic is the whole cluster's in each.
func addRegions(all, cell []report.Route) {
	for i, route := range cell {
		sum := &all[i]
		sum.SpeakerMbps = rounded(sum.SpeakerMbps+route.SpeakerMbps, 2)
		sum.InTime = report.Percent{Audio: min(sum.InTime.Audio, route.InTime.Audio), Video: min(sum.InTime.Video, route.InTime.Video)}
	}
}
