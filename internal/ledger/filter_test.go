package ledger

import "testing"

// note adds a viewer's question to the traces, as a write and the next read would.
func (a *Amendment) note(q Question) {
	a.Decisions = []Decision{{Question: q, Side: Viewers}}
	step := a.traces()[0]
	a.shards[step.Key] = step.Value
}

func afterManyAsks() *Amendment {
	a := &Amendment{File: File{shards: map[string][]byte{}, salts: "salt"}}
	a.Tally.Sides[Viewers].Number = 2
	return a
}

func TestAFloodOfAsksGetsNoNewKeyRefused(t *testing.T) {
	const flood = 100_000
	a := afterManyAsks()
	for key := range uint64(flood) {
		a.note(Question{Key: key})
	}
	for key := range uint64(flood) {
		old, fresh := Question{Key: key}, Question{Caller: Caller{ID: 1}, Key: key}
		if !a.MayHaveForgotten(old) || a.MayHaveForgotten(fresh) || !a.CanTrace(fresh) {
			t.Fatalf("key %d: the old question is taken for new, or the new one is refused", key)
		}
	}
	largest := 0
	for _, shard := range a.shards {
		largest = max(largest, len(shard))
	}
	t.Logf("%d shards, of at most %d bytes", len(a.shards), largest)
}

func TestAShardOfTracesIsBounded(t *testing.T) {
	a, q := afterManyAsks(), Question{Caller: Caller{By: 2}}
	for ; a.CanTrace(q) && q.Key <= shardTraces; q.Key++ {
		a.note(q)
	}
	if q.Key != shardTraces || !a.CanTrace(Question{Caller: Caller{By: 3}}) {
		t.Errorf("an asker has %d traces, or has taken another's space", q.Key)
	}
}

func TestTheBloomFilterOfFormat5IsStillRead(t *testing.T) {
	a, filter := afterManyAsks(), make([]byte, 512)
	for _, bit := range []int{2680, 3857, 3532, 113} { // These and the key are what format 5 wrote for the question.
		filter[bit/8] |= 1 << (bit % 8)
	}
	a.shards["answers/r/filter/0.31"] = filter
	if !a.MayHaveForgotten(Question{Room: "r", Key: 7}) || a.MayHaveForgotten(Question{Room: "r", Key: 8}) {
		t.Error("the filter is misread")
	}
}
