package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/node"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/mesh"
	"kiteline.dev/kiteline/internal/wire/token"
)

// tryOpen asks once for a room under an idempotency key.
func (c *cell) tryOpen(key string) (created api.CreatedRoom, ok bool) {
	ctx, cancel := context.WithTimeout(c.t.Context(), 5*time.Second)
	defer cancel()
	r := must(http.NewRequestWithContext(ctx, http.MethodPost, c.API[0]+"/v1/rooms", strings.NewReader(`{"engine": "synthetic"}`)))
	r.Header = http.Header{"Authorization": {"Bearer " + c.AdminToken}, api.KeyHeader: {key}}
	res, err := http.DefaultClient.Do(r)
	if err != nil {
		return created, false
	}
	defer res.Body.Close()
	return created, res.StatusCode == http.StatusCreated && json.NewDecoder(res.Body).Decode(&created) == nil
}

// recordKeyed is recordShow for an empty room that an idempotency key opens.
func (c *cell) recordKeyed(key string, seconds int) (api.CreatedRoom, [][]byte) {
	c.t.Helper()
	eventually(c.t, "capacity", func() bool { // A refusal would be remembered under the key.
		capacity, err := api.NewClient(c.API[:1], c.AdminToken, nil).Capacity(c.t.Context())
		return err == nil && capacity.For(api.NewRoom{Engine: room.Synthetic}).RoomsLeft > 0
	})
	var created api.CreatedRoom
	eventually(c.t, "the room to open", func() (ok bool) { created, ok = c.tryOpen(key); return ok })
	c.awaitProgress(created.ID, seconds)
	c.end(created.ID)
	return created, c.announced(created.ID)
}

// restore follows steps 1 and 2 of the recovery, for a cell of which only the backup of its first store is left.
// It returns copies of the stores' real disks.
func (c *manualCell) restore(backup string) (lost []string) {
	killNodes(c.nodes...)
	for _, n := range c.ofRole(ledger.Store) {
		lost = append(lost, copyDir(c.t, n.dir))
	}
	wipeNodes(c.nodes...)
	first := c.node("store-0")
	first.dir = copyDir(c.t, backup)
	first.start()
	startNodes(slices.DeleteFunc(slices.Clone(c.nodes), func(n *manualNode) bool { return n == first })...)
	return lost
}

// A room is opened after the backup. After a recovery from that backup, the application repeats the opening.
// The real stores then turn up, and the operator recovers again.
//
//e2e:shared 2
func TestAKeyFromAfterTheBackupDoesNotReopenItsRoomsID(t *testing.T) {
	c := startManualCell(t)
	c.recordShow(1)
	backup := c.backUpStore(c.node("store-0"))
	first, firstShow := c.recordKeyed("show-1", 4)
	realDisks := c.restore(backup)
	c.mustRecover()

	second, secondShow := c.recordKeyed("show-1", 6)
	if second.ID == first.ID {
		t.Errorf("room %s was opened again", first.ID)
	}
	if status, _ := request(t, http.MethodGet, c.API[0]+"/v1/rooms/"+string(second.ID), first.HostToken, ""); status != http.StatusForbidden {
		t.Errorf("the token of the first room's host gets %d in the second", status)
	}

	for _, dir := range realDisks {
		n := c.add(ledger.Store)
		n.dir = dir
		n.start()
	}
	c.loseLedger()
	c.mustRecover()
	c.wantServed(first.ID, firstShow)
	c.wantServed(second.ID, secondShow)
}

//e2e:shared 2
func TestAKeyOpensNoSecondRoomAfterARotationAndTwoRecoveries(t *testing.T) {
	c := startManualCell(t)
	c.recordKeyed("show-1", 1)
	stopNodes(c.nodes...)
	for _, step := range []string{"add", "use", "drop"} {
		check(mesh.RotateSecret(c.secretFile(), step))
	}
	c.AdminToken = token.ForOperator(must(mesh.ReadSecret(c.secretFile())), time.Hour)
	c.operator = api.NewClient(c.API, c.AdminToken, nil)
	wipeNodes(c.ofRole(ledger.Control)...)
	startNodes(c.nodes...)
	c.mustRecover()
	c.recordKeyed("show-2", 1)
	c.loseLedger()
	c.mustRecover()
	for _, key := range []string{"show-1", "show-2"} {
		if again := c.openWithKey(key); again.Code != api.KeyReused {
			t.Errorf("the key %s gives %+v", key, again)
		}
	}
}

// One store has missed a deletion and a room. Of the two that have not, one is wiped and the other absent.
//
//e2e:cores 2
func TestARecoveryWithoutTwoStoresNeedsForce(t *testing.T) {
	c := startManualCell(t)
	stores := c.ofRole(ledger.Store)
	deleted, _ := c.recordShow(2)
	killNodes(stores[2])
	c.deleteRecording(deleted)
	id, announced := c.recordShow(3)

	killNodes(stores...)
	wipeNodes(stores[0])
	c.loseLedger()
	startNodes(stores[0], stores[2])
	stores[2].awaitLog("refusing the ledger") // The short wait is for the absent store, and not for the new ledger's start.
	if out, err := c.recover("--wait=3s"); err == nil || !strings.Contains(out, "1 stores are absent") {
		t.Fatal("the command goes on with one store wiped and one absent")
	}
	out, err := runRecover(t, "--secret-file", c.secretFile(), "--join", strings.Join(c.join, ","), "--store", stores[2].addr())
	if err == nil || !strings.Contains(out, "does not name") {
		t.Fatal("the command goes on with one store of three named")
	}
	stores[1].start()
	c.mustRecover()
	c.wantServed(id, announced)
	c.awaitUnserved(deleted)
}

// After a recovery from a backup, two stores come back on their real disks.
//
//e2e:shared 2
func TestStoresThatTurnUpAfterARecoveryAskForAnother(t *testing.T) {
	c := startManualCell(t)
	stores := c.ofRole(ledger.Store)
	deleted, _ := c.recordShow(2)
	id := c.openShow(1)
	backup := c.backUpStore(stores[0])
	c.deleteRecording(deleted)
	c.letRun(id, 6)
	c.end(id)
	announced := c.announced(id)
	realDisks := c.restore(backup)
	c.mustRecover()

	coldStartOn(stores[1:], realDisks[1:]...)
	for _, n := range stores[1:] {
		n.awaitUnready("run `kiteline recover` again")
	}
	t.Log("The cell is serving, and nothing that it announces before the recovery ends is cut off.")
	live := c.openShow(1)
	var seen [][]byte
	var watching sync.WaitGroup
	watching.Go(func() {
		for segment, ok := []byte(nil), true; ok; {
			if ok = within(3*time.Second, func() bool { segment, ok = tryDownload(c.file(live, fmt.Sprint(len(seen), ".m4s"))); return ok }); ok {
				seen = append(seen, segment)
			}
		}
	})
	c.mustRecover()
	watching.Wait()
	c.wantServed(live, seen)
	c.wantServed(id, announced)
	c.awaitUnserved(deleted)
}

// The cell is started on empty folders, and opens a room before the store with the backup is started.
//
//e2e:shared 2
func TestABackupThatComesLateIsMergedWithTheNewCell(t *testing.T) {
	c := startManualCell(t)
	late := c.node("store-0")
	old, oldShow := c.recordKeyed("show-1", 3)
	backup := c.backUpStore(late)
	wipeNodes(c.nodes...)
	others := slices.DeleteFunc(slices.Clone(c.nodes), func(n *manualNode) bool { return n == late })
	startNodes(others...)
	awaitReady(others...)
	young, youngShow := c.recordKeyed("show-1", 3)
	if young.ID == old.ID {
		t.Fatalf("room %s was opened again", old.ID)
	}
	late.dir = backup
	late.start()
	if out, err := c.recover(); err == nil || !strings.Contains(out, "A backup that came late") {
		t.Fatal("the command does not point to the runbook")
	}

	stopNodes(others...)
	for _, n := range others {
		if n.role == ledger.Store {
			check(os.Remove(filepath.Join(n.dir, node.SuperblockFile)))
		} else {
			wipeNodes(n)
		}
	}
	startNodes(others...)
	c.mustRecover()
	c.wantServed(old.ID, oldShow)
	c.wantServed(young.ID, youngShow)
}

// An application opens, ends and deletes rooms for as long as it runs, and notes what it is told.
type application struct {
	*cell
	stop func()

	mu        sync.Mutex
	announced recordings // of the rooms that it has not tried to delete
	deleted   []room.ID
	rooms     int
	since     time.Time // The shows that began before are forgotten.
}

func (c *cell) startApplication() *application {
	a := &application{cell: c, announced: recordings{}}
	ctx, cancel := context.WithCancel(c.t.Context())
	var running sync.WaitGroup
	for worker := range 3 {
		running.Go(func() {
			for show := 0; ctx.Err() == nil; show++ {
				a.runShow(ctx, fmt.Sprint("show-", worker, "-", show), show%2 == 1)
			}
		})
	}
	a.stop = func() { cancel(); running.Wait() }
	c.t.Cleanup(a.stop)
	return a
}

// runShow asks for a room under one key until it opens or a second has passed, since a refusal is remembered.
func (a *application) runShow(ctx context.Context, key string, erase bool) {
	began := time.Now()
	var created api.CreatedRoom
	if !within(time.Second, func() (ok bool) { created, ok = a.tryOpen(key); return ok }) {
		return
	}
	var segments [][]byte
	within(4*time.Second, func() bool {
		if segment, ok := tryDownload(a.file(created.ID, fmt.Sprint(len(segments), ".m4s"))); ok {
			segments = append(segments, segment)
		}
		return len(segments) == 2 || ctx.Err() != nil
	})
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	_, err := a.operator.EndRoom(ctx, created.ID)
	if erase && err == nil {
		_, err = a.operator.DeleteRecording(ctx, created.ID)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if began.Before(a.since) {
		return
	}
	if a.rooms++; !erase {
		a.announced[created.ID] = segments
	} else if err == nil {
		a.deleted = append(a.deleted, created.ID)
	}
}

// told waits for some more shows, and returns what the application was told since the last call.
func (a *application) told() (recordings, []room.ID) {
	eventually(a.t, "the application's shows", func() bool { a.mu.Lock(); defer a.mu.Unlock(); return a.rooms >= 9 })
	a.mu.Lock()
	defer a.mu.Unlock()
	announced, deleted := a.announced, a.deleted
	a.announced, a.deleted, a.rooms = recordings{}, nil, 0
	return announced, deleted
}

// The ledger is recovered on new machines, and the operator restarts the other nodes with the new --join, one by one.
//
//e2e:shared 2
func TestARecoveredCellAnnouncesNothingWithOneStoreOfThree(t *testing.T) {
	c := startManualCell(t)
	c.recordShow(1)
	killNodes(c.ofRole(ledger.Control)...)
	c.join, c.API = nil, nil
	for range 3 {
		c.join = append(c.join, c.add(ledger.Control).addr())
	}
	startNodes(c.ofRole(ledger.Control)[3:]...)
	must(c.recover("--wait", "8s"))
	killNodes(c.ofRole(ledger.Store)...)
	for _, n := range append(c.ofRole(ledger.Relay, ledger.Mixer, ledger.Edge), c.node("store-0")) {
		n.restartOn(n.dir)
	}
	awaitReady(c.ofRole(ledger.Relay, ledger.Edge)...)
	time.Sleep(5 * time.Second)
	if r, ok := c.tryOpen("show"); ok && within(5*time.Second, func() bool { _, ok := tryDownload(c.file(r.ID, "0.m4s")); return ok }) {
		t.Error("a segment is announced with one copy")
	}
	c.node("store-1").restartOn(c.node("store-1").dir)
	c.openShow(1)
}

// The member that is left after a forced quorum lacks a kick, and its process has run all along.
//
//e2e:shared 2
func TestAForcedLedgerThatTheStoresRefuseIsNotServed(t *testing.T) {
	c := startManualCell(t)
	id, left := c.openShow(2), c.node("control-0")
	signalNodes(syscall.SIGSTOP, left)
	time.Sleep(3 * time.Second)
	must(c.operator.Via(1).Change(t.Context(), id, room.Kick, room.Host+1))
	time.Sleep(2 * time.Second)
	killNodes(c.ofRole(ledger.Control)[1:]...)
	signalNodes(syscall.SIGCONT, left)
	time.Sleep(2 * time.Second)
	force := exec.Command(kiteline, "node", "force-quorum", "--yes", "--secret-file", c.secretFile(), "--join", strings.Join(c.join, ","))
	if out, err := force.CombinedOutput(); err != nil {
		t.Fatalf("force-quorum: %v: %s", err, out)
	}
	c.wantKickHeld(id, room.Host+1)
	left.awaitUnready("has gone backward")
	app := c.startApplication()
	c.mustRecover("--wait", "8s")
	app.told()
}

// The operator follows docs/operations/recovering.md: a backup, a recovery after the loss of the control disks,
// and one after the loss of all.
//
//e2e:shared 3
func TestTheRunbooksRestoreACellUnderItsApplication(t *testing.T) {
	c := startManualCell(t)
	app := c.startApplication()
	kept, deleted := recordings{}, []room.ID(nil)
	hear := func() {
		announced, gone := app.told()
		maps.Copy(kept, announced)
		deleted = append(deleted, gone...)
	}
	recoverAndCheck := func() {
		c.node("control-0").awaitUnready("kiteline recover")
		time.Sleep(3 * time.Second) // The application goes on asking.
		must(c.recover("--dry-run"))
		c.mustRecover()
		hear()
		for id, segments := range kept {
			c.wantServed(id, segments)
		}
		for _, id := range deleted {
			c.awaitUnserved(id)
		}
	}

	hear()
	c.loseLedger()
	recoverAndCheck()

	hear()
	time.Sleep(3 * time.Second) // The third copies are made.
	backup := c.backUpStore(c.node("store-0"))
	c.restore(backup)
	app.mu.Lock()
	app.announced, app.deleted, app.rooms, app.since = recordings{}, nil, 0, time.Now() // A backup keeps nothing that came after it.
	app.mu.Unlock()
	recoverAndCheck()
}

// The control disks are lost and the mixer dies, just after a segment is announced. One room has no part yet.
//
//e2e:shared 2
func TestARecoveryKeepsTheLastSegmentAndTheNewestRoom(t *testing.T) {
	c := startManualCell(t)
	id := c.openShow(1)
	c.letRun(id, 3)
	whole, _ := c.segments(id)
	download(t, c.file(id, fmt.Sprintf("index.m3u8?_HLS_msn=%d&_HLS_part=1", whole+1)))
	killNodes(c.node("mixer-0"))
	newest, opened := c.tryOpen("newest") // Control has yet to miss the mixer.
	must(c.operator.EndRoom(t.Context(), id))
	killNodes(c.ofRole(ledger.Control)...)

	c.loseLedger()
	c.node("mixer-0").start()
	c.mustRecover()
	c.awaitEnded(id)
	if len(c.announced(id)) < whole+2 {
		t.Errorf("segment %d was announced, and is lost", whole+1)
	}
	status, body := request(t, http.MethodDelete, c.API[0]+"/v1/rooms/"+string(id), c.AdminToken, "")
	if status != http.StatusServiceUnavailable {
		t.Errorf("a repeat of the room's end, whose answer is lost, gets %d: %s", status, body)
	}
	if again := c.openWithKey("newest"); opened && again.Code != api.KeyReused {
		t.Errorf("the key of room %s gives %+v", newest.ID, again)
	}
}
