package e2e

import (
	"encoding/json"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

// A room is live when all control disks are lost, so its end is in no room's order.
//
//e2e:shared 3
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
	eventually(t, "the recovery", func() bool { _, err := c.recover(); return succeeded(err) })
	awaitReady(c.nodes...)
	c.awaitEnded(id)
	eventually(t, "the webhook of the recovered room's end", func() bool { _, told := ended.Load(id); return told })
}

//e2e:shared 2
func TestTheWebhookGoesOnWhenTheFirstNodeCannotReachIt(t *testing.T) {
	const receiver = "10.9.0.1:9099"
	var version atomic.Uint64
	c := startMachines(t, "--webhook", "http://"+receiver)
	server := &httptest.Server{Listener: must(net.Listen("tcp", receiver)), Config: &http.Server{ReadHeaderTimeout: time.Minute}}
	server.Config.Handler = http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var d api.Delivery
		_ = json.NewDecoder(r.Body).Decode(&d) // What is no delivery has no events.
		for _, e := range d.Events {
			version.Store(e.Version)
		}
	})
	server.Start()
	defer server.Close()
	id := c.openRoomOfThree(room.Synthetic).ID
	must(c.operator.Invite(t.Context(), id))
	eventually(t, "the first event", func() bool { return version.Load() == 1 })
	c.shell(nil, `nft 'add table ip w; add chain ip w in { type filter hook input priority 0; `+
		`}; add rule ip w in ip saddr %s tcp dport 9099 drop'`, c.node("control-0").host)
	end := must(c.operator.EndRoom(t.Context(), id))
	if !within(90*time.Second, func() bool { return version.Load() == end.Version }) {
		t.Error("two control nodes reach the receiver, and it has not heard of the end")
	}
}

// The cell starts while its machines' clocks are ten minutes slow, and its room clock stays so when they are corrected.
//
//e2e:shared 1
func TestAWebhooksTimestampFollowsTheWallClock(t *testing.T) {
	var sent atomic.Int64
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		sent.Store(must(strconv.ParseInt(r.Header.Get("Webhook-Timestamp"), 10, 64)))
	}))
	defer receiver.Close()
	c := planOpenCell(t)
	seams := filepath.Join(c.dir, "seams")
	check(os.WriteFile(seams, []byte(`{"wall_skew_ms": -600000}`), 0o600))
	c.flags = append(c.flags, "--seams", seams)
	c.flagControl("--webhook", receiver.URL)
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	check(os.Remove(seams))
	c.openRoomOfThree(room.Synthetic)
	eventually(t, "a delivery", func() bool { return sent.Load() != 0 })
	if off := time.Since(time.Unix(sent.Load(), 0)).Abs(); off > 5*time.Minute {
		t.Errorf("the timestamp is %v off, which receivers refuse", off)
	}
}
