package e2e

import (
	"bufio"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

// A change that no store has witnessed is undone by a restore of the control disks, and another gets its version.
//
//e2e:shared 2
func TestFollowersAndTheWebhookEndUpWithTheChangeThatOutlastsARollback(t *testing.T) {
	t.Parallel()
	var posted sync.Map // the metadata of the first post of each id
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if d := new(api.Delivery); json.NewDecoder(r.Body).Decode(d) == nil && len(d.Events) > 0 {
			posted.LoadOrStore(r.Header.Get("Webhook-Id"), d.Events[0].Metadata)
		}
	}))
	defer receiver.Close()
	c := planCell(t)
	c.flagControl("--webhook", receiver.URL)
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	id, controls := c.createRoom(api.NewRoom{Engine: room.Synthetic}).ID, c.ofRole(ledger.Control)
	set := func(metadata string) int {
		body := `{"metadata":"` + metadata + `"}`
		return singleTry{method: http.MethodPatch, url: c.API[0] + "/v1/rooms/" + string(id), token: c.AdminToken, key: metadata, body: body}.
			send().status
	}
	var followed atomic.Value
	resume := make(chan struct{})
	go func() {
		_ = c.operator.Follow(t.Context(), id, func(s api.Signal) { // It ends with the test.
			if s.Seats != nil {
				followed.Store(s.Seats.Metadata)
			} else if s.Event != nil {
				followed.Store(s.Event.Metadata)
				<-resume
			}
		})
	}()
	eventually(t, "the seats", func() bool { return followed.Load() != nil })

	killNodes(c.ofRole(ledger.Store)...)
	signalNodes(syscall.SIGSTOP, controls...)
	var copies []string
	for _, n := range controls {
		copies = append(copies, copyDir(t, n.dir))
	}
	signalNodes(syscall.SIGCONT, controls...)
	eventually(t, "the change that is undone", func() bool { return set("undone") != http.StatusOK && followed.Load() == "undone" })
	killNodes(c.nodes...)
	wipeNodes(c.ofRole(ledger.Relay, ledger.Mixer, ledger.Edge)...)
	coldStartOn(controls, copies...)
	startNodes(c.ofRole(ledger.Store, ledger.Relay, ledger.Mixer, ledger.Edge)...)
	eventually(t, "the change that lasts", func() bool { return set("lasting") == http.StatusOK })

	eventually(t, "its post", func() bool { _, ok := posted.Load(string(id) + "-1"); return ok })
	if got, _ := posted.Load(string(id) + "-1"); got != "lasting" {
		t.Errorf("a receiver that skips the ids it has seen has the metadata %q", got)
	}
	close(resume)
	eventually(t, "the follower to have the change that lasts", func() bool { return followed.Load() == "lasting" })

	bare := must(http.NewRequestWithContext(t.Context(), http.MethodGet, c.API[0]+"/v1/rooms/"+string(id)+"/signals", nil))
	bare.Header = http.Header{"Authorization": {"Bearer " + c.AdminToken}, "Last-Event-Id": {"1"}}
	eventually(t, "the next change", func() bool { return set("next") == http.StatusOK })
	eventually(t, "a client with no bookmark to be sent the seats", func() bool {
		res, err := (&http.Client{Timeout: 10 * time.Second}).Do(bare)
		if err != nil {
			return false
		}
		defer res.Body.Close()
		for lines := bufio.NewScanner(res.Body); lines.Scan(); {
			if data, ok := strings.CutPrefix(lines.Text(), "data:"); ok && strings.Contains(data, `"next"`) {
				var s api.Signal
				if check(json.Unmarshal([]byte(data), &s)); s.Seats != nil {
					return true
				}
			}
		}
		return false
	})
}
