package mixer

import (
	"testing"
	"testing/synctest"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/ledger/memory"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// A link holds 3 s of speech. Its speaker is muted 20 times, and the room changes its mixer, before the link delivers.
func TestANewMixerSavesSpeechFromBeforeTheRevocationsThatItsSeatsList(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, kv := newTaping(t, false), memory.New()
		s.run(time.Second)
		s.delay = func(p *trunk.Packet, _ time.Duration) time.Duration {
			p.Straggler = true
			return 20 * time.Second
		}
		s.run(3 * time.Second)
		s.delay = func(*trunk.Packet, time.Duration) time.Duration { return -1 }
		for i := range 40 {
			s.run(400 * time.Millisecond)
			before := ledger.Room{ID: "show", Seats: s.seats}
			s.seats.MakeRoom(s.now)
			s.change([]room.Op{room.Mute, room.Unmute}[i%2])
			if _, err := kv.Do(t.Context(), ledger.Txn{Then: ledger.Vacate(before, s.seats).Then}); err != nil {
				t.Fatal(err)
			}
		}
		s.takeOver()
		var reads airReads
		p := &assignment{id: "show", room: s.room}
		for range 12 {
			s.run(500 * time.Millisecond)
			p.mu.Lock()
			reads.takeQuestion(p)
			p.mu.Unlock()
			reads.serve(t.Context(), kv)
			synctest.Wait()
		}
		if last := s.log[len(s.log)-1]; !last.Straggler || s.seats.Revocations.Forgotten == 0 {
			t.Fatal("the backlog has not come, or the seats still list its mute")
		}
		s.wantAllKept(nil)
	})
}
