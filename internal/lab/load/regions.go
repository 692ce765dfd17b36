package load

import (
	"fmt"
	"math/rand/v2"

	"kiteline.dev/kiteline/internal/lab/link"
	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/rtc/speaker"
)

// locate draws a speaker's region, if the scenario has any, and puts its link there. Only the link and the record learn of it.
func (s *show) locate(who *record.Speaker, own *link.Link) speaker.Link {
	sc := s.job.Scenario
	if len(sc.Regions.Names) == 0 {
		return own
	}
	region := drawRegion(sc.Regions.Names, s.venue.group.From, seeded(sc.Seed, fmt.Sprint(s.record.Name, " region of ", who.ID)))
	regional := own.In(region, sc, s.job.Regions, s.clock.Zero)
	who.LivesIn(region, regional)
	return regional
}

// drawRegion chooses among names by weight, and takes the first if there are no weights.
func drawRegion(names []string, weights map[string]float64, draw *rand.Rand) (region int) {
	total := 0.0
	for i, name := range names {
		if total += weights[name]; total*draw.Float64() < weights[name] {
			region = i
		}
	}
	return region
}
