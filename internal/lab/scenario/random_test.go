package scenario

import (
	"bytes"
	"testing"
)

func TestRandomScenariosFollowFromTheirSeedAndTryEveryAction(t *testing.T) {
	tried := map[Action]bool{}
	for seed := range uint64(100) {
		text := Random(seed, false)
		s, err := Parse(text)
		if err != nil || !bytes.Equal(text, Random(seed, false)) || len(s.Faults) < 3 {
			t.Fatalf("seed %d gave %v, or another text each time, or too few faults:\n%s", seed, err, text)
		}
		for _, f := range s.Faults {
			tried[f.Do] = true
		}
	}
	if len(tried) != len(drawn) {
		t.Errorf("only %v were drawn", tried)
	}
}

func TestRandomFaultsCanOverlapAndStarve(t *testing.T) {
	var overlaps, starves bool
	for seed := range uint64(30) {
		s, err := Parse(Random(seed, true))
		if err != nil {
			t.Fatal(err)
		}
		for i, f := range s.Faults[1:] {
			overlaps, starves = overlaps || s.Faults[i].For != nil && f.At < s.Faults[i].At+*s.Faults[i].For, starves || f.Do == Starve
		}
	}
	if !overlaps || !starves {
		t.Errorf("faults overlap: %v; some starve: %v", overlaps, starves)
	}
}
