package control

import (
	"testing"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/presence"
)

func TestAnswersAreKeptForAMinuteAfterATimeoutEndsTheRoom(t *testing.T) {
	f, ctx := newFront(t, Config{}), t.Context()
	id, _ := f.show(0)
	end := presence.Expiry{Room: must(ledger.ReadRoom(ctx, f.kv, id)).Room, Changes: []room.Change{{Op: room.End, Timeout: room.Empty}}}
	must(0, f.servers[0].applyTimeouts(ctx, []presence.Expiry{end}))
	file := must(ledger.ReadFiles(ctx, f.kv, []room.ID{id}))[0]
	if !file.Seats.Ended || file.Tally.Kept() != 1 || file.Tally.Old(file.Seats.EndedAt.Add(room.AnswerLife)) {
		t.Errorf("a room that ended at %v has the tally %+v", file.Seats.EndedAt, file.Tally)
	}
}
