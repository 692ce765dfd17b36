package scenario

import (
	"bytes"
	"testing"
)

func TestRandomScenariosFollowFromTheirSeedAndTryEveryAction(t *testing.T) {
	tried := map[Action]bool{}
	for seed := range uint64(100) {
		text := Random(seed)
		s, err := Parse(text)
		if err != nil || !bytes.Equal(text, Random(seed)) || len(s.Faults) < 3 {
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
