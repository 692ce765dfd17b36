package ledger_test

import (
	"testing"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/ledger/memory"
)

func TestABookmarkIsUndoneOnlyPastTheEndOfItsTimeline(t *testing.T) {
	kv, ended := memory.New(), ledger.HighWaterMark{Key: ledger.HighWaterMarksPrefix + "OLD/edge"}
	if _, err := kv.Do(t.Context(), ledger.Txn{Then: []ledger.Op{ledger.Put(ended.EndKey(), []byte("7"))}}); err != nil {
		t.Fatal(err)
	}
	for bookmark, want := range map[ledger.Bookmark]bool{
		"": false, "NOW.9": false, ledger.BookmarkAt(ended.Timeline(), 7): false, "OLD.8": true, "LOST.1": true, "OLD.x": true,
	} {
		if got, err := bookmark.Undone(t.Context(), kv, "NOW"); got != want || err != nil {
			t.Errorf("whether %q is undone: %v, %v", bookmark, got, err)
		}
	}
}
