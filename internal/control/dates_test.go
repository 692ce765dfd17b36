package control_test

import (
	"context"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/control"
	. "kiteline.dev/kiteline/internal/control/controltest"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
)

// A node's read of the ledger takes seconds, in which another node takes the speaker off the air.
func TestAReturnToTheAirIsDatedAfterTheChangeThatItUndoes(t *testing.T) {
	for off, on := range map[room.Op]room.Op{room.Mute: room.Unmute, room.Backstage: room.OnStage, room.MuteVideo: room.UnmuteVideo} {
		w := NewWorld(t, Config{}, 1, 1)
		id := w.Open(1, Pairs)[0]
		invitation := w.Changing(id, room.Invite, 0)
		w.Ask(invitation)
		guest := invitation.Event.Speaker
		w.Ask(w.Changing(id, room.Join, guest))
		back, leave := w.Changing(id, on, guest), w.Changing(id, off, guest)
		kv := kvFunc(func(ctx context.Context, txn ledger.Txn) (ledger.Result, error) {
			if !leave.Answered {
				w.Ask(leave)
				w.Pass(2 * time.Second)
				w.HearRelays()
			}
			return w.KV.Do(ctx, txn)
		})
		err := w.OtherBatcher(w.Mirror).Decide(t.Context(), kv, w.Clock, []*control.Request{back})
		if err != nil || !back.Answered || back.Refusal != nil || leave.Refusal != nil {
			t.Fatalf("%s got %v, and %s got %v (%v)", off, leave.Refusal, on, back.Refusal, err)
		}
		seats, i := back.State.Seats, back.Event.Seat
		if early := w.Now.Sub(max(seats.OnAirAt[i], seats.VideoOnAt[i])); early > 0 {
			t.Errorf("%s is dated %v before the read that showed %s", on, early, off)
		}
	}
}
