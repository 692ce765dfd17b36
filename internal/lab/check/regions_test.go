package check

import (
	"testing"

	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/lab/scenario"
	"kiteline.dev/kiteline/internal/rtc"
)

// emigrate moves two of the quiet room's good speakers to a region that is 70 ms away, and cut off at the given times.
func (s *sample) emigrate(cuts ...record.Span) *sample {
	s.Scenario.Regions = scenario.Regions{Names: []string{"eu", "us"}, Between: scenario.Link{Delay: sec(0.07), Jitter: sec(0.01)}}
	s.good[0].Region, s.good[1].Region = 1, 1
	for _, cut := range cuts {
		s.Scenario.Faults = append(s.Scenario.Faults, scenario.Fault{At: cut.From, For: new(cut.Length()), Do: scenario.Cut, Region: "us"})
	}
	return s
}

func TestRegionsExcuseOnlyWhatCrossesThem(t *testing.T) {
	late := func(to int, span record.Span, took record.Time, cuts ...record.Span) func(*sample) {
		return func(s *sample) { delay(s.emigrate(cuts...).good[0], s.good[to], rtc.Video, span, took) }
	}
	unmixed := func(who int) func(*sample) {
		return func(s *sample) { unmix(s.emigrate(during(5, 12)).quiet, rtc.Video, during(4.5, 15), s.good[who]) }
	}
	expect(t, []planting{
		{"470 ms between regions", late(2, during(5, 30), sec(0.47)), nothing},
		{"471 ms between regions", late(2, during(5, 30), sec(0.471)), delayGroup},
		{"401 ms within a far region", late(1, during(5, 30), sec(0.401)), delayGroup},
		{"unheard across a cut", late(2, during(4.5, 15), record.Never, during(5, 12)), nothing},
		{"unheard long after a cut", late(2, during(5, 22), record.Never, during(5, 12)), delayGroup},
		{"unheard within a region that is cut off", late(1, during(5, 12), record.Never, during(5, 12)), delayGroup},
		{"not in the feed while cut off", unmixed(0), nothing},
		{"not in the feed while others are cut off", unmixed(2), mixGroup},
	})
}

func TestTheReportHasEachPairOfRegions(t *testing.T) {
	s := loadSample(t).emigrate()
	for _, from := range s.good[:2] {
		for _, to := range s.good[2:] {
			delay(from, to, rtc.Video, always, sec(0.37))
		}
	}
	megabit := int64(s.Scenario.Duration.Seconds()) * 1e6 / 8
	s.Crossed, s.good[0].Crossed = record.Crossed{{From: 1}: 3 * megabit}, record.Crossed{{From: 1}: 2 * megabit}
	routes := s.judge(t).Regions
	if len(routes) != 4 {
		t.Fatalf("the report has %+v", routes)
	}
	if r := routes[2]; r.From != "us" || r.To != "eu" || r.SpeakerDelay.Video.P50 != 300 || r.NodeMbps != 3 || r.SpeakerMbps != 2 {
		t.Errorf("from us to eu: %+v", r)
	}
	if r := routes[1]; r.SpeakerDelay.Video.P50 >= 300 || r.NodeMbps+r.SpeakerMbps != 0 {
		t.Errorf("from eu to us: %+v", r)
	}
}
