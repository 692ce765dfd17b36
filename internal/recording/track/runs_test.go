package track

import "testing"

func TestADownloadRemembersItsLatestRunsAndNoMoreThanTwiceAsMany(t *testing.T) {
	const frames = 5*maxRuns + 7
	frame := func(seq int64) []Packet { return []Packet{{Seq: seq, Time: 160 * seq}} }
	var unbroken, gaps written
	for i := range int64(frames) {
		unbroken.add(frame(i))
		gaps.add(frame(2 * i))
	}
	if len(unbroken.recent[Flow{}]) != 1 || !unbroken.has(frame(0)) || unbroken.has(frame(frames)) {
		t.Errorf("an unbroken flow has the runs %v", unbroken.recent)
	}
	if held := len(gaps.recent[Flow{}]) + len(gaps.older[Flow{}]); held > 2*maxRuns {
		t.Errorf("a flow with gaps has %d runs", held)
	}
	for i := int64(frames - maxRuns); i < frames; i++ {
		if !gaps.has(frame(2*i)) || gaps.has(frame(2*i+1)) {
			t.Fatalf("packet %d is forgotten, or the gap after it counts as written", 2*i)
		}
	}
}
