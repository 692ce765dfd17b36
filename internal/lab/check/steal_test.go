package check

import (
	"testing"

	"kiteline.dev/kiteline/internal/lab/record"
)

func TestStealMakesALateRunInvalid(t *testing.T) {
	stalls := func(at ...float64) func(*sample) {
		return func(s *sample) {
			for _, from := range at {
				s.viewer().Stalls = []record.Span{during(from, from+1)}
			}
		}
	}
	stallsAnd := func(plant func(*sample)) func(*sample) {
		return func(s *sample) {
			stalls(20.5)(s)
			plant(s)
		}
	}
	for name, c := range map[string]struct {
		plant  func(*sample)
		second int
		share  float64
		want   string
	}{
		"in the second of the breach": {stalls(20.5), 20, 0.26, "INVALID"},
		"5 s before it":               {stalls(20.5), 15, 0.26, "INVALID"},
		"earlier":                     {stalls(20.5), 14, 0.9, "FAILED"},
		"after it":                    {stalls(20.5), 21, 0.9, "FAILED"},
		"only a quarter":              {stalls(20.5), 20, 0.25, "FAILED"},
		"before a later breach":       {stalls(5, 20.5), 20, 0.9, "FAILED"},
		"with nothing broken":         {stalls(), 20, 0.9, "PASSED"},
		"with a wrong answer":         {stallsAnd(func(s *sample) { partAt(s.quiet, sec(30)).Flaw = "wrong" }), 20, 0.9, "FAILED"},
		"with a crash":                {stallsAnd(func(s *sample) { s.Crashes = []string{"relay-0"} }), 20, 0.9, "FAILED"},
	} {
		s := loadSample(t)
		c.plant(s)
		s.Steal = []record.Steal{{Nodes: []string{"relay-0"}, Cores: []int{3}, From: -sec(1), PerSecond: make([]float64, 37)}}
		s.Steal[0].PerSecond[1+c.second] = c.share
		if r := s.judge(t); r.Verdict() != c.want || r.StealMax != c.share {
			t.Errorf("%s: %s with a steal of %v, want %s", name, r.Verdict(), r.StealMax, c.want)
		}
	}
}

func TestALaggingLabExcusesOnlyTimeLimits(t *testing.T) {
	for _, wrong := range []bool{false, true} {
		s := loadSample(t)
		s.Invalid, s.viewer().Stalls = []string{"the lab lagged"}, []record.Span{during(20, 21)}
		if wrong {
			partAt(s.quiet, sec(30)).Flaw = "wrong"
		}
		if r := s.judge(t); r.Valid || r.Failed() != wrong {
			t.Errorf("with a wrong answer: %v, the run is %s", wrong, r.Verdict())
		}
	}
}
