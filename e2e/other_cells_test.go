package e2e

import (
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/wire/api"
)

// A cell that has yet to join its service knows that it cannot answer for the others' rooms. It must not deny them.
//
//e2e:shared 3
func TestACellThatHasNotJoinedDeniesNoRoom(t *testing.T) {
	main := startUnlimited(planCell(t))
	live, ended := openSmallRoom(main, main.API[0]+"/v1/rooms", ""), openSmallRoom(main, main.API[0]+"/v1/rooms", "")
	must(main.operator.EndRoom(t.Context(), ended.ID))

	// The new cell's --peer is control-0, which is down just now. The first cell runs on without it.
	killNodes(main.node("control-0"))
	b := main.planPeer("b")
	startNodes(b.nodes...)
	b.node("control-0").awaitLog("cannot join the service")
	ask := func(method, path, token string) (reply singleReply) {
		eventually(t, "the new cell to serve its API", func() bool {
			reply = singleTry{
				method: method, url: b.API[0] + path, token: token, body: map[string]string{http.MethodPost: `{"name": "Cy"}`}[method],
			}.send()
			return reply.status != 0 && !strings.Contains(reply.text, "still joining") && !strings.Contains(reply.text, "no store has joined")
		})
		return reply
	}

	if reply := ask(http.MethodGet, "/v1/rooms/"+string(live.ID), main.AdminToken); reply.status == http.StatusNotFound {
		t.Errorf("the operator asks for a live room, and gets %v", reply)
	}
	if reply := ask(http.MethodPost, "/v1/rooms/"+string(live.ID)+"/asks", live.AudienceToken); reply.status == http.StatusNotFound {
		t.Errorf("a viewer asks for a seat in a live room, and gets %v", reply)
	}
	if reply := ask(http.MethodGet, "/v1/rooms", main.AdminToken); reply.status == http.StatusOK &&
		!strings.Contains(reply.text, string(live.ID)) && !strings.Contains(reply.text, "unreachable") {
		t.Errorf("the list of the service's live rooms claims to be whole: %v", reply)
	}
	if reply := ask(http.MethodDelete, "/v1/rooms/"+string(ended.ID)+"/recording", main.AdminToken); reply.status == http.StatusOK &&
		strings.Contains(reply.text, "false") {
		t.Errorf("the deletion of a recording gets %v, which says that there is none; its cell lists %+v",
			reply, must(main.operator.Recordings(t.Context(), 10)))
	}
	awaitReady(b.node("edge-0"))
	for _, file := range []string{"replay.m3u8", "recording.mp4"} {
		if status, body := request(t, http.MethodGet, b.file(live.ID, file), "", ""); status != http.StatusServiceUnavailable {
			t.Errorf("its edge answers %d for %s: %s", status, file, body)
		}
	}
	for method, path := range map[string]string{http.MethodGet: "/v1/cells", http.MethodDelete: "/v1/cells/main"} {
		if reply := ask(method, path, main.AdminToken); reply.Code != api.Unavailable {
			t.Errorf("%s %s gets %v", method, path, reply)
		}
	}
}

// A removed cell keeps its recordings, so the service must not tell the application that one is gone.
//
//e2e:shared 3
func TestADeletionInARemovedCellIsNotAcknowledged(t *testing.T) {
	main, b := startService(t)
	r, _ := main.openIn("b")
	eventually(t, "a segment", func() bool { _, ok := tryDownload(b.file(r.ID, "1.m4s")); return ok })
	b.end(r.ID)
	main.run("cell drain b")
	main.run("cell remove b --abandon-recordings")
	main.awaitCells("main active")
	status, answer := request(t, http.MethodDelete, main.API[0]+"/v1/rooms/"+string(r.ID)+"/recording", main.AdminToken, "")
	if status == http.StatusOK {
		t.Errorf("the deletion gets %s, and cell b still has the recording", answer)
	}
}

func (c *manualCell) recoverOnEmptyDisks() {
	controls := c.ofRole(ledger.Control)
	killNodes(controls...)
	wipeNodes(controls...)
	startNodes(controls...)
	if _, err := c.recover(); err != nil {
		c.t.Fatal(err)
	}
	awaitReady(c.nodes...)
}

// A cell that is recovered on other machines looks to the service as a copy of it would.
//
//e2e:shared 3
func TestACellAtNewAddressesWaitsForTheOperator(t *testing.T) {
	main, b := startService(t)
	r, _ := main.openIn("b")
	old := b.ofRole(ledger.Control)
	killNodes(b.nodes...)
	b.join = nil
	for range old {
		b.join = append(b.join, b.add(ledger.Control).addr())
	}
	b.nodes, b.API = slices.DeleteFunc(b.nodes, func(n *manualNode) bool { return slices.Contains(old, n) }), b.API[len(old):]
	b.flagControl("--cell", "b", "--peer", main.join[0])
	startNodes(b.nodes...)
	must(b.recover())
	b.ofRole(ledger.Control)[0].awaitLog("kiteline cell add")
	main.awaitCells("b unreachable, main active")

	main.run("cell add " + b.join[0])
	main.awaitCells("b active, main active")
	main.expectVerb("room recordings", string(r.ID), false)
}

// The first cell has no --peer. Once recovered, it must not answer as if it had always been alone.
//
//e2e:shared 3
func TestARecoveredFirstCellDoesNotDenyItsService(t *testing.T) {
	main, b := startService(t)
	own, key := main.openIn("main")
	live, liveKey := main.openIn("b")
	eventually(t, "a segment", func() bool { _, ok := tryDownload(main.file(own.ID, "1.m4s")); return ok })
	main.end(own.ID)

	var denied atomic.Int64
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(20 * time.Millisecond) {
			if res, err := http.Get(main.file(live.ID, "replay.m3u8")); err == nil {
				if res.Body.Close(); res.StatusCode == http.StatusNotFound {
					denied.Add(1)
				}
			}
		}
	}()
	signalNodes(syscall.SIGSTOP, b.ofRole(ledger.Control)...)
	main.recoverOnEmptyDisks()
	main.awaitCells("b unreachable, main active")
	main.expectKeyRefused(liveKey, api.Unavailable)
	status, body := request(t, http.MethodGet, main.API[0]+"/v1/rooms/"+string(live.ID), main.AdminToken, "")
	if status != http.StatusServiceUnavailable {
		t.Errorf("the room of a cell that main has not heard from: %d %s", status, body)
	}
	signalNodes(syscall.SIGCONT, b.ofRole(ledger.Control)...)
	main.awaitCells("b active, main active")
	eventually(t, "the feed of b at main's edge", func() bool { _, ok := tryDownload(main.file(live.ID, "replay.m3u8")); return ok })
	if n := denied.Load(); n > 0 {
		t.Errorf("main's edge gave 404 for the live feed of a healthy cell, %d times", n)
	}

	t.Log("b is retired, and main is recovered again.")
	main.run("cell remove b --force")
	killNodes(b.nodes...)
	time.Sleep(2 * time.Second) // for the superblocks
	main.recoverOnEmptyDisks()
	time.Sleep(3 * time.Second)
	if again := main.open(main.API[0], key); again.Code == "" && again.ID != own.ID {
		t.Errorf("the key that opened %s now opens %s", own.ID, again.ID)
	}
}

//e2e:cores 3
func TestADownloadFromAnotherCellDoesNotWaitForASilentEdge(t *testing.T) {
	main := planCell(t)
	main.add(ledger.Edge)
	b := main.planPeer("b")
	startNodes(main.nodes...)
	awaitReady(main.nodes...)
	id := main.openShow(1)
	startNodes(b.nodes...)
	awaitReady(b.nodes...)
	eventually(t, "the feed at cell b", func() bool { _, ok := tryDownload(b.file(id, "0.m4s")); return ok })
	client := http.Client{Timeout: 70 * time.Second}
	for _, edge := range main.ofRole(ledger.Edge) { // Cell b uses one of them.
		download(t, b.file(id, "recording.mp4"))
		signalNodes(syscall.SIGSTOP, edge)
		asked := time.Now()
		res := must(client.Get(b.file(id, "recording.mp4")))
		res.Body.Close()
		if took := time.Since(asked); took > 2*time.Second || res.StatusCode != http.StatusOK {
			t.Errorf("with %s paused, the download got %s after %v", edge.name, res.Status, took)
		}
		signalNodes(syscall.SIGCONT, edge)
		awaitReady(edge)
		time.Sleep(2 * time.Second)
	}
}

//e2e:shared 3
func TestACellThatHasHadNoRoomIsDrainedWithoutItsStores(t *testing.T) {
	main, b := startUnlimitedService(t)
	stores := main.ofRole(ledger.Store)[:2]
	killNodes(stores...)
	status, body := request(t, http.MethodPost, b.API[0]+"/v1/cells/main/drain", b.AdminToken, "")
	if status != http.StatusServiceUnavailable {
		t.Errorf("with two of the cell's stores down, its drain gets %d: %s", status, body)
	}
	b.awaitCells("b active, main draining")
	startNodes(stores...)
	awaitReady(stores...)
	must(b.operator.DrainCell(t.Context(), "main"))
}
