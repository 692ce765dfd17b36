package node

import "testing"

func TestANodeTakesAllProcessorsAtOnceAndGivesThemUpSlowly(t *testing.T) {
	var g processorGovernor
	looksUntilFew := func(busy float64) (looks int) {
		for looks = 1; g.needsAll(busy) && looks < 1000; {
			looks++
		}
		return looks
	}
	if looks := looksUntilFew(0.3); looks != calmLooks {
		t.Errorf("a light node gives its processors up after %d looks", looks)
	}
	if g.needsAll(0.7) || !g.needsAll(1.9) {
		t.Error("a node takes all processors while two are enough, or not when both are busy")
	}
	if looks := looksUntilFew(3); looks < 1000 {
		t.Errorf("a busy node gives its processors up after %d looks", looks)
	}
}
