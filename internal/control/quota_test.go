package control_test

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/control"
	. "kiteline.dev/kiteline/internal/control/controltest"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

func TestARefusalPastAQuotaOutlastsItsCallersRole(t *testing.T) {
	w := NewWorld(t, Config{}, 1, 1)
	id := w.Open(1, api.NewRoom{Engine: room.Synthetic, Speakers: 4})[0]
	const guest, perMinute = 2, 64
	for range 2 * ledger.AnswersKept / perMinute {
		round := make([]*control.Request, perMinute)
		for i := range round {
			round[i] = by(guest, w.Changing(id, room.MicOn, guest))
		}
		w.Ask(round...)
		w.Now = w.Now.Add(2 * time.Minute)
	}
	expect := func(want api.Code, r *control.Request) {
		t.Helper()
		w.HearRelays()
		if w.Ask(r); CodeOf(r) != want {
			t.Errorf("%s under the key %q gets %v, want %q", r.Change.Op, r.Key, r.Refusal, want)
		}
	}
	sendCopies := func() {
		t.Helper()
		for _, key := range []string{"first", "second"} {
			r := by(guest, w.Changing(id, room.CameraOn, guest))
			r.Key = key
			expect(api.Full, r)
		}
	}
	before := keysUnder(w, "answers/")
	if sendCopies(); keysUnder(w, "answers/") > before+1 {
		t.Error("more than one refusal is recorded")
	}
	for _, op := range []room.Op{room.Promote, room.HandOver} {
		expect("", w.Changing(id, op, guest))
		sendCopies()
	}
	expect("", by(guest, w.Changing(id, room.Kick, 3)))
	expect("", by(guest, w.Changing(id, room.End, room.Nobody)))
}
