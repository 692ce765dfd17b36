package ledger

import (
	"testing"

	"kiteline.dev/kiteline/internal/knownbug"
)

func TestAFloodOfAsksGetsNoNewKeyRefused(t *testing.T) {
	bug := knownbug.Expect(t, "After a flood of asks, some of the viewers' new keys are refused")
	const flood, honest = 100_000, 10_000
	a := Amendment{File: File{shards: map[string][]byte{}, salts: "salt"}}
	a.Tally.Sides[Viewers].Number = flood / AnswersKept
	for key := range uint64(flood) {
		a.Decisions = []Decision{{Question: Question{Key: key}, Side: Viewers}}
		step := a.traces()[0]
		a.shards[step.Key] = step.Value
	}
	refused := 0
	for key := range uint64(honest) {
		if a.MayHaveForgotten(Question{Caller: Caller{ID: 1}, Key: key}) {
			refused++
		}
	}
	if refused > 0 {
		bug.Errorf("after %d asks, %d of %d new keys are refused", flood, refused, honest)
	}
}
