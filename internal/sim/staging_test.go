package sim

import "testing"

func TestStagingSeeds(t *testing.T) {
	if total := runSeeds(t, Staging); *seeds >= 100 && min(total.Takeovers, total.Refused, total.Unanswered) == 0 {
		t.Error("some kind of trouble never came about")
	}
}
