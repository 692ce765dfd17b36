package e2e

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"sync"
	"testing"

	"kiteline.dev/kiteline/internal/api"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
)

// A room is live when all control disks are lost, so its end is in no room's order.
//
//e2e:cores 3
func TestTheWebhookIsToldOfARoomThatARecoveryEnded(t *testing.T) {
	var ended sync.Map
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var d api.Delivery
		_ = json.NewDecoder(r.Body).Decode(&d)
		if d.State != nil && d.State.Ended || len(d.Events) > 0 && d.Events[len(d.Events)-1].Op == room.End {
			ended.Store(d.Room.ID, true)
		}
	}))
	defer receiver.Close()
	c := planCell(t)
	c.flagControl("--webhook", receiver.URL)
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	id := c.openShow(1)
	c.letRun(id, 3)

	control := c.ofRole(ledger.Control)
	killNodes(control...)
	for _, n := range control {
		check(os.RemoveAll(n.dir))
	}
	startNodes(control...)
	eventually(t, "the recovery", func() bool { _, err := c.recover(); return err == nil })
	awaitReady(c.nodes...)
	c.awaitEnded(id)
	eventually(t, "the webhook of the recovered room's end", func() bool { _, told := ended.Load(id); return told })
}
