package edge

import (
	"encoding/json"
	"net/http"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/ledger/memory"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/bans"
)

func TestABanBindsFromAnEdgesFirstRequestAndGuardsTheRecording(t *testing.T) {
	withOrigin(t, func(o *origin) {
		o.head.Private = true
		o.mix(4)
		seats := room.Seats{Identities: room.Identities{Bans: []room.Ban{{Key: room.KeyOf("troll"), Version: 1}}}}
		write := func(op ledger.Op) { _, _ = o.ledger.Do(t.Context(), ledger.Txn{Then: []ledger.Op{op}}) }
		write(ledger.PutJSON(ledger.PlaceKey("r"), room.Placement{Booking: room.Booking{Policy: o.head.Policy}}))
		retire := func() {
			text, _ := json.Marshal(room.AirLog{Participants: seats.BanNews()})
			o.head.Ended, o.head.AirLog = true, o.save(text)
			write(ledger.Delete(ledger.SeatsKey("r")))
			o.commit()
		}
		far, _ := twoCells(o)
		site := o.siblings(3)
		edges := map[string]*hls{"an owner": site[0].hls, "a borrower": site[2].hls, "another cell": far}
		expect := func(user string, want int) {
			t.Helper()
			for name, s := range edges {
				if r := getWith(s, viewerKeys.SignFor(user, "r", time.Now().Add(time.Hour)), "replay.m3u8"); r.Code != want {
					t.Errorf("%s answers %s with %d: %s", name, user, r.Code, r.Body)
				}
			}
		}
		for _, state := range []func(){func() { write(ledger.PutJSON(ledger.SeatsKey("r"), seats)) }, retire, o.archive} {
			state()
			expect("troll", http.StatusUnauthorized)
			expect("fan", http.StatusOK)
			time.Sleep(time.Minute)
		}
		o.storesCut.Store(true)
		expect("troll", http.StatusServiceUnavailable)
	})
}

func BenchmarkAdmittingAViewer(b *testing.B) {
	s := &hls{keys: viewerKeys, others: newOtherCells(1<<20, upstreamClients{})}
	s.heads = newHeads(memory.New(), memory.New(), nil, func() clock.Time { return clock.At(time.Now()) })
	s.roomBans = newRoomBans(s)
	s.bans.Store(&map[string]*bans.List{"": {}})
	for text := tokenFor("r", time.Hour); b.Loop(); {
		if _, err := s.admit(b.Context(), "r", text); err != nil {
			b.Fatal(err)
		}
	}
}
