package publish

import (
	"fmt"
	"strings"
	"testing"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
)

func TestEveryRoomHasAPartInTheFirstPacksAfterEachOfSeveralOutages(t *testing.T) {
	var rooms []room.ID
	for i := range 3 * ledger.HeadsPerTxn {
		rooms = append(rooms, room.ID(fmt.Sprint(i)))
	}
	w := newWorld(t)
	m, parts := w.mixer(1, 1, rooms...), 0
	for _, backlog := range []int{maxShare + 1, 3 * maxShare, maxShare + 3, 2 * maxShare} {
		m.settle()
		for _, id := range rooms {
			m.add(id, strings.Repeat("a", backlog))
		}
		jobs, packed := m.poll(), 0
		for _, job := range jobs {
			if write, ok := job.(*writeJob); ok {
				packed += len(write.flight.shares)
			}
		}
		if packed != len(rooms) {
			t.Errorf("after an outage of %d parts, the first packs have %d of %d rooms", backlog, packed, len(rooms))
		}
		m.run(jobs...)
		for range 10 {
			w.now = w.now.Add(maxDrainTime / 5)
			m.settle()
		}
		parts += backlog
		w.wantFeed(rooms[len(rooms)-1], "^"+strings.Repeat("a", parts))
	}
}
