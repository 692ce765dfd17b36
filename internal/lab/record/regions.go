package record

import "kiteline.dev/kiteline/internal/lab/link"

// A Route leads from one of a scenario's regions to another, or to the same.
type Route struct{ From, To int }

// Crossed counts the bytes that set out from one region to another, IP headers included.
type Crossed map[Route]int64

// LivesIn notes the speaker's region, and has what crosses its borders counted. Call it before the speaker starts.
func (s *Speaker) LivesIn(region int, l *link.Regional) {
	s.Region, s.Crossed, s.regional = region, Crossed{}, l
}

func (s *Speaker) countCrossed(judged bool) {
	s.regional.Crossed(func(other int, to, from int64) {
		if judged {
			s.Crossed[Route{s.Region, other}] += to
			s.Crossed[Route{other, s.Region}] += from
		}
	})
}
