package relay

import (
	"testing"
	"testing/synctest"

	"github.com/prometheus/client_golang/prometheus"

	"kiteline.dev/kiteline/internal/wire/trunk"
)

func TestAFullInboxHoldsItsTrunkUpAndDropsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &loop{relay: &relay{ctx: t.Context(), counters: new(counters)}, core: newCell(t).relays[primary].core}
		l.relay.counters[countPeerDelayed] = prometheus.NewCounter(prometheus.CounterOpts{Name: "waits"})
		l.inbox.records = make([]byte, maxInbox+1)
		go l.enqueue(roomRun{room: testRoom, run: trunk.Run{Records: []byte{1}}})
		if synctest.Wait(); len(l.inbox.runs) != 0 {
			t.Fatal("a full inbox grew")
		}
		l.takeInbox(epoch)
		if synctest.Wait(); len(l.inbox.runs) != 1 {
			t.Error("the run was dropped")
		}
	})
}
