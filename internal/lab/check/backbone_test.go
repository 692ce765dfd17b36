package check

import (
	"slices"
	"testing"

	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/lab/scenario"
)

func TestABackboneRunIsJudgedWithoutItsSpeakersMedia(t *testing.T) {
	backbone := func(plant func(*sample)) func(*sample) {
		return func(s *sample) {
			s.Scenario.Backbone, s.tracksUnread = &scenario.Backbone{Followed: 1}, true
			for _, who := range s.quiet.Speakers {
				who.Captured, who.Heard = record.Tracks{}, nil
			}
			plant(s)
		}
	}
	late := func(s *sample) {
		s.fault(2, scenario.Kill, "mixer-0", "mixer-1")
		for i := range s.quiet.Feed {
			if part := &s.quiet.Feed[i]; during(2, 5.6).Has(part.Announced) {
				part.Announced = sec(5.6)
			}
		}
	}
	stops := func(s *sample) {
		s.quiet.Feed = slices.DeleteFunc(s.quiet.Feed, func(p record.Part) bool { return p.Announced > s.Scenario.Duration-sec(3.1) })
	}
	expect(t, []planting{
		{"the run as it was", backbone(func(*sample) {}), nothing},
		{"a gap in a failover", backbone(late), holdGaps},
		{"a feed that stops", backbone(stops), holdGaps},
		{"a feed that never begins", backbone(func(s *sample) { s.quiet.Feed = nil }), holdGaps},
		{"a number is missing", backbone(func(s *sample) { s.quiet.Feed = slices.Delete(s.quiet.Feed, 10, 12) }), numbersRun},
		{"a part is lost", backbone(func(s *sample) { s.audience.Files[record.File{Segment: 9}].Lost = "404" }), savedBack},
		{"a signal is missing", backbone(func(s *sample) {
			s.busy.Speakers[0].Signals = slices.Delete(s.busy.Speakers[0].Signals, 1, 2)
		}), orderTold},
	})
}
