package store

import (
	"testing"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/catalog"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/room"
)

const rehearsal = room.ID("a-rehearsal")

func (h *history) do(t ledger.Txn) {
	_, err := h.kv.Do(h.Context(), t)
	h.check(err)
}

func TestAnEndedRehearsalIsErasedOnceItsTombstoneIsSaved(t *testing.T) {
	h := newHistory(t, 10)
	h.add(4, pack.Image, rehearsal)
	h.start()
	var ended room.Seats
	ended.Rehearsal, ended.Ended = true, true
	h.do(ledger.Vacate(ledger.Room{ID: rehearsal}, ended))
	h.delete(roomNumber(0))
	if h.erase(); h.holders(rehearsal) == 0 {
		t.Fatal("the room is erased, and no store has a record of its deletion")
	}
	finish := finishDeletions(h.kv, catalog.NewDeleter(h.kv, h.Write))
	for range 2 {
		h.check(finish(t.Context()))
	}
	if h.erase(); h.holders(rehearsal) > 0 {
		t.Error("the image is not erased")
	}
}

func TestTheImagesOfARehearsalThatAnOlderBuildEndedAreErased(t *testing.T) {
	start, archive := func(h *history) { h.start() }, (*history).archive
	end := func(h *history) { h.do(ledger.Txn{Then: []ledger.Op{ledger.Put(ledger.HeadKey(rehearsal), nil)}}) }
	for name, steps := range map[string][]func(*history){
		"long ago": {end, archive, start}, "just before the upgrade": {end, start}, "during the upgrade": {start, end, archive},
	} {
		h := newHistory(t, 10)
		h.add(4, pack.Image, rehearsal)
		for _, step := range steps {
			step(h)
		}
		if h.erase(); h.holders(rehearsal) > 0 {
			t.Errorf("%s: the image is not erased", name)
		}
	}
}

// The ledger is lost after the room has gone live, and before any part is saved.
func TestLateMediaIsSavedThoughARecoveryTookItsRoomForARehearsal(t *testing.T) {
	s, ctx := newShow(t), t.Context()
	joined := s.change(room.Join, guest, 1)
	attested := s.read(10)
	s.retire()
	heads, err := ledger.Heads(ctx, s.kv, []room.ID{showID})
	s.must(err)
	heads[0].Head = feed.Head{Profile: feed.Thin, Ended: true, Rehearsal: true}
	s.must(s.archiver(s.kv).move(ctx, []ledger.Feed{{Room: showID, Head: heads[0]}}))
	s.must(s.handInWith(attested, sent('a', joined, 2)))
	s.wantSaved("a")
}
