package e2e

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

// tryKey asks c's first control node once for a room.
func (c *manualCell) tryKey(key string) singleReply {
	return singleTry{method: http.MethodPost, url: c.API[0] + "/v1/rooms", token: c.AdminToken, key: key, body: smallRoom}.send()
}

// expectKeyRefused asks again only after `unavailable`, which a key gets for a moment whenever the service's cells change.
func (c *manualCell) expectKeyRefused(key string, want api.Code) {
	c.t.Helper()
	var again singleReply
	within(10*time.Second, func() bool { again = c.tryKey(key); return again.Code == want || again.Code != api.Unavailable })
	if again.Code != want {
		c.t.Errorf("a key that has opened a room gets %v, want %s", again, want)
	}
}

//e2e:shared 3
func TestAKeyOpensNoSecondRoomWhileItsCellIsUnreachableOrRemoved(t *testing.T) {
	main, b := startUnlimitedService(t)
	far, farKey := main.openIn("b")
	_, nearKey := b.openIn("main")

	signalNodes(syscall.SIGSTOP, main.ofRole(ledger.Control)...)
	b.awaitCells("b active, main unreachable")
	b.expectKeyRefused(nearKey, api.Unavailable)
	if again := b.open(b.API[0], farKey); again.ID != far.ID {
		t.Errorf("the key of room %s now gives %+v", far.ID, again)
	}
	patience, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	if _, err := b.operator.CreateRoom(patience, api.NewRoom{Engine: room.Synthetic, Profile: "thin", Speakers: 1}); err != nil {
		t.Errorf("our client opens no room without the first cell: %v", err)
	}
	signalNodes(syscall.SIGCONT, main.ofRole(ledger.Control)...)
	main.awaitCells("b active, main active")

	signalNodes(syscall.SIGSTOP, b.ofRole(ledger.Control)...)
	main.awaitCells("b unreachable, main active")
	main.expectKeyRefused(farKey, api.Unavailable)
	main.openIn("main")

	main.run("cell remove b --force")
	main.awaitCells("main active")
	main.expectKeyRefused(farKey, api.KeyReused)
	main.openIn("main")
}

//e2e:shared 3
func TestWithoutTheHomeIDsOpenRoomsAndKeysWait(t *testing.T) {
	main := planCell(t)
	b, c := main.planPeer("b"), main.planPeer("c")
	for _, cell := range []*manualCell{main, b, c} {
		startUnlimited(cell)
	}
	b.awaitCells("b active, c active, main active")
	_, key := b.openIn("main")
	b.awaitImports()
	killNodes(main.nodes...)
	b.awaitCells("b active, c active, main unreachable")
	b.expectKeyRefused(key, api.Unavailable)
	for i := range 4 {
		must(b.operator.Via(i).CreateRoom(t.Context(), api.NewRoom{Engine: room.Synthetic, Profile: "thin", Speakers: 1}))
	}
	if r := b.tryKey("new"); r.Code != api.Unavailable || !strings.Contains(r.text, `"instead"`) {
		t.Errorf("without the home, a new key gets %v", r)
	}
	startNodes(main.nodes...)
	b.awaitCells("b active, c active, main active")
	if r := b.open(b.API[0], "new"); r.ID == "" {
		t.Errorf("with the home back, the key gets %+v", r)
	}
}

//e2e:shared 3
func TestAnOldKeyOpensNoSecondRoomWhileItsCellsStoresAreDown(t *testing.T) {
	main, b := startUnlimitedService(t)
	first, key := main.openIn("b")
	live, liveKey := main.openIn("b")
	must(main.operator.As(live.HostToken).Change(t.Context(), live.ID, room.Join, room.Host))
	must(main.operator.EndRoom(t.Context(), first.ID))
	time.Sleep(130 * time.Second) // The ended room and the keys' tombstones move to the catalogs.
	if again := main.open(main.API[1], liveKey); again.ID != live.ID {
		t.Errorf("the key of room %s now gives %+v", live.ID, again)
	}
	if recordings := must(main.operator.In("main").Recordings(t.Context(), 100)); len(recordings) > 0 && recordings[0].ID.Cell() != "main" {
		t.Errorf("the list of recordings has %s", recordings[0].ID)
	}
	main.run("cell drain b") // Otherwise a new plan would name b half of the time.
	main.awaitCells("b draining, main active")

	killNodes(b.ofRole(ledger.Store)...)
	if again := main.tryKey(key); again.ID != "" {
		t.Errorf("one key opened room %s, and then room %s", first.ID, again.ID)
	}
	main.openIn("main")
	killNodes(b.nodes...)
	main.awaitCells("b unreachable, main active")
	main.expectKeyRefused(key, api.Unavailable)
	main.run("cell remove b --force")
	main.awaitCells("main active")
	main.expectKeyRefused(key, api.KeyReused)
}

//e2e:shared 3
func TestANodeThatWasPausedWhileACellJoinedDoesNotAnswerAlone(t *testing.T) {
	pauseWhileACellJoins(t, false)
}

// The first cell has no --peer, so the key opens its room there. The room in the second cell has no key.
//
//e2e:shared 3
func TestANodeThatHasServedAloneAndWasPausedWhileACellJoinedDoesNotAnswerAlone(t *testing.T) {
	pauseWhileACellJoins(t, true)
}

func pauseWhileACellJoins(t *testing.T, servedAlone bool) {
	main := startUnlimited(planCell(t))
	if servedAlone {
		awaitOpenings(main)
	}
	paused := main.node("control-2")
	signalNodes(syscall.SIGSTOP, paused)
	b := startUnlimited(main.planPeer("b"))
	b.awaitCells("b active, main active")
	var far, keyed room.ID
	key := "once"
	if servedAlone {
		far, keyed = openSmallRoom(b, b.API[0]+"/v1/rooms?cell=b", "").ID, openSmallRoom(b, b.API[0]+"/v1/rooms", key).ID
	} else {
		r, itsKey := b.openIn("b")
		far, keyed, key = r.ID, r.ID, itsKey
	}

	// All of these are sent after the opening was acknowledged, and wait in the node's sockets.
	var all sync.WaitGroup
	ask := func(method, path, key, body string, right func(singleReply) bool) {
		all.Go(func() {
			r := singleTry{method: method, url: main.API[2] + path, token: main.AdminToken, key: key, body: body}.send()
			if t.Logf("%s %s: %v", method, path, r); r.Code != api.Unavailable && !right(r) {
				t.Errorf("room %s is live, and %s %s gets %v", far, method, path, r)
			}
		})
	}
	same := func(r singleReply) bool { return r.ID == far }
	ask(http.MethodPost, "/v1/rooms", key, smallRoom, func(r singleReply) bool { return r.ID == keyed })
	ask(http.MethodGet, "/v1/rooms/"+string(far), "", "", same)
	ask(http.MethodGet, "/v1/rooms?cell=b", "", "", func(r singleReply) bool { return r.status == http.StatusOK })
	ask(http.MethodGet, "/v1/rooms", "", "", func(r singleReply) bool {
		return strings.Contains(r.text, string(far)) || strings.Contains(r.text, "unreachable")
	})
	time.Sleep(300 * time.Millisecond)
	signalNodes(syscall.SIGCONT, paused)
	all.Wait()
}

// Cell main is whole and has space, so the loss of b's stores must not fail the service's openings.
//
//e2e:shared 3
func TestRoomsOpenWhileAnotherCellsStoresAreDown(t *testing.T) {
	main, b := startUnlimitedService(t)
	killNodes(b.ofRole(ledger.Store)[:2]...)
	time.Sleep(15 * time.Second)
	var all sync.WaitGroup
	for range 10 {
		all.Go(func() {
			patience, cancel := context.WithTimeout(t.Context(), 20*time.Second)
			defer cancel()
			_, err := main.operator.CreateRoom(patience, api.NewRoom{Engine: room.Synthetic, Profile: "thin", Speakers: 1})
			if err != nil {
				t.Errorf("no room after 20 s: %.120v", err)
			}
		})
	}
	all.Wait()
}

// removeFirstCell has the first cell open a room while it is alone, and another while it is the first of two, before it is removed.
func removeFirstCell(t *testing.T) (main, b *manualCell, aloneKey, secondKey string) {
	main = startUnlimited(planCell(t))
	awaitOpenings(main)
	alone, aloneKey := main.openIn("main")
	b = startUnlimited(main.planPeer("b"))
	b.awaitCells("b active, main active")
	second, secondKey := b.openIn("main")
	main.end(alone.ID)
	main.end(second.ID)
	main.run("cell drain main")
	eventually(t, "the removal", func() bool { _, err := b.verb("cell remove main --abandon-recordings"); return succeeded(err) })
	return main, b, aloneKey, secondKey
}

//e2e:shared 3
func TestKeysOutliveTheFirstCell(t *testing.T) {
	main, b, aloneKey, secondKey := removeFirstCell(t)
	killNodes(main.nodes...)
	b.awaitCells("b active")
	b.expectKeyRefused(aloneKey, api.KeyReused)
	b.expectKeyRefused(secondKey, api.KeyReused)
	b.openIn("b")
}

// The cell to which the keys were handed over loses its ledger: once while the first can return, and once after that is gone.
//
//e2e:shared 3
func TestHandedOverKeysOutliveARecovery(t *testing.T) {
	main, b, aloneKey, secondKey := removeFirstCell(t)
	b.awaitCells("b active")
	b.openIn("b")
	b.recoverOnEmptyDisks()
	b.openIn("b")
	b.expectKeyRefused(aloneKey, api.KeyReused)

	killNodes(main.nodes...)
	b.recoverOnEmptyDisks()
	b.run("cell forget main")
	b.openIn("b")
	b.expectKeyRefused(aloneKey, api.KeyReused)
	b.expectKeyRefused(secondKey, api.KeyReused)
}

//e2e:shared 3
func TestKeysWaitForAFirstCellThatWasRemovedByForce(t *testing.T) {
	main, b := startUnlimitedService(t)
	_, key := b.openIn("main")
	killNodes(main.nodes...)
	b.run("cell remove main --force")
	b.awaitCells("b active")
	b.expectKeyRefused("a key that only main may have seen", api.Unavailable)
	must(b.operator.CreateRoom(t.Context(), api.NewRoom{Engine: room.Synthetic, Profile: "thin", Speakers: 1}))

	t.Log("It is started again, and hands its keys over.")
	startNodes(main.nodes...)
	b.openIn("b")
	b.expectKeyRefused(key, api.KeyReused)

	t.Log("It is added back, and lost for good.")
	b.run("cell add " + main.join[0])
	b.awaitCells("b active, main active")
	killNodes(main.nodes...)
	b.run("cell remove main --force")
	b.awaitCells("b active")
	b.expectKeyRefused("another", api.Unavailable)
	b.expectVerb("cell forget main", "no longer wait", false)
	b.openIn("b")
	b.expectKeyRefused(key, api.KeyReused)
}

//e2e:shared 3
func TestNewKeysOpenRoomsWhileACellThatWasAloneIsDrainedAndDown(t *testing.T) {
	main := startUnlimited(planCell(t))
	awaitOpenings(main)
	_, key := main.openIn("main")
	b, c := startUnlimited(main.planPeer("b")), startUnlimited(main.planPeer("c"))
	c.awaitCells("b active, c active, main active")
	for i := range 12 {
		if r := openSmallRoom(b, b.API[0]+"/v1/rooms", fmt.Sprint("before the flag ", i)); r.ID.Cell() != "main" {
			t.Errorf("while main has no --peer, a key gets %v", r)
		}
	}
	main.declarePeer(b)
	b.openIn("b")
	main.run("cell drain main")
	b.awaitCells("b active, c active, main draining")
	b.awaitImports()
	killNodes(main.nodes...)
	b.awaitCells("b active, c active, main unreachable")
	b.openIn("b")
	b.expectKeyRefused(key, api.Unavailable)
}

//e2e:shared 3
func TestARecoveryOnRestoredDisksKeepsAnUndrain(t *testing.T) {
	main, b := startUnlimitedService(t)
	main.openIn("b")
	main.run("cell drain b")
	copies := backUp(t, b.ofRole(ledger.Control)...)
	main.run("cell undrain b")
	main.awaitCells("b active, main active")
	coldStartOn(b.ofRole(ledger.Control), copies...)
	b.mustRecover()
	b.awaitCells("b active, main active")
	main.awaitCells("b active, main active")
	main.openIn("b")
}

// The first cell loses its ledger, is removed by force, and is then recovered.
//
//e2e:shared 3
func TestARemovedCellHandsItsKeysOverAfterARecovery(t *testing.T) {
	main, b := startUnlimitedService(t)
	_, key := b.openIn("main")
	near, nearKey := b.openIn("b")
	killNodes(main.ofRole(ledger.Control)...)
	b.run("cell remove main --force")
	main.loseLedger()
	must(main.recover())
	b.openIn("b")
	b.expectKeyRefused(key, api.KeyReused)
	if again := b.tryKey(nearKey); again.ID != "" && again.ID != near.ID {
		t.Errorf("one key opened %s, and then %s", near.ID, again.ID)
	}
}
