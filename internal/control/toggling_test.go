package control_test

import (
	"testing"
	"time"

	. "kiteline.dev/kiteline/internal/control/controltest"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

func TestGuestsCannotMakeRevocationsFasterThanOneASecond(t *testing.T) {
	for _, ops := range [][2]room.Op{{room.Mute, room.Unmute}, {room.Leave, room.Join}} {
		for _, guests := range []room.Speaker{1, 7} {
			w := NewWorld(t, Config{Off: true}, 1, 1)
			id := w.Open(1, api.NewRoom{Engine: room.Synthetic, Speakers: room.MaxSeats})[0]
			own := func(op room.Op, who room.Speaker) api.Code {
				r := w.Changing(id, op, who)
				r.Change.By = who
				w.Ask(r)
				return CodeOf(r)
			}
			revocations, off := 0, map[room.Speaker]bool{}
			for end := w.Now.Add(10 * time.Second); w.Now < end; w.Now = w.Now.Add(100 * time.Millisecond) {
				for who := room.Host + 1; who <= room.Host+guests; who++ {
					if !off[who] {
						if revocations++; own(ops[0], who) != "" {
							t.Fatalf("a %s was refused", ops[0])
						}
					}
					off[who] = own(ops[1], who) != ""
				}
			}
			if revocations < 10 || revocations > 10+3+int(guests) {
				t.Errorf("%d guests made %d revocations by %s in 10 s", guests, revocations, ops[0])
			}
			const bystander = room.MaxSeats
			if own(room.Mute, bystander) != "" {
				t.Error("another guest's mute was refused")
			}
			if w.Now = w.Now.Add(time.Duration(guests+1) * time.Second); own(room.Unmute, bystander) != "" {
				t.Errorf("beside %d such guests, another is still kept off the air", guests)
			}
		}
	}
}
