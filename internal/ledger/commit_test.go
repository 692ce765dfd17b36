package ledger_test

import (
	"testing"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/ledger/memory"
	"kiteline.dev/kiteline/internal/recording/feed"
)

func TestADamagedHeadIsLeftAloneAndHoldsUpNoOtherRoom(t *testing.T) {
	kv := memory.New()
	rev := write(t, kv, ledger.Put(ledger.HeadKey("bad"), []byte("rot")), ledger.NewFeed("good", &feed.Head{Profile: feed.Standard}))
	heads, err := ledger.Claim(t.Context(), kv, 1, []ledger.Bid{{Room: "bad", Epoch: 1}, {Room: "good", Epoch: 1}})
	if must(t, err); !heads[0].Damaged || heads[0].Rev != rev || heads[1].Epoch != 1 {
		t.Errorf("the claim gives %+v", heads)
	}
	ended := heads[1].Head.Head
	ended.Ended = true
	verdicts, err := ledger.Commit(t.Context(), kv, feed.PackID{Writer: 1, Seq: 1}, []ledger.Advance{
		{Room: "bad", From: rev - 1, Head: ended}, {Room: "good", From: heads[1].Rev, Head: ended},
	})
	if must(t, err); verdicts[0].Committed || !verdicts[1].Committed {
		t.Errorf("the commit gives %+v", verdicts)
	}
	feeds, err := ledger.EndedFeeds(t.Context(), kv)
	if must(t, err); len(feeds) != 1 || feeds[0].Room != "good" {
		t.Errorf("the feeds that have ended are %+v", feeds)
	}
}
