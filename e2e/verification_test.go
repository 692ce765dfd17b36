package e2e

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/node"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

// startOnS3 starts a cell with one store, whose packs are in a bucket.
func startOnS3(t *testing.T) (*manualCell, *memoryBucket) {
	s3, c := startMemoryBucket(t), planCell(t)
	c.nodes = append(c.ofRole(ledger.Control, ledger.Relay, ledger.Mixer, ledger.Edge), c.node("store-0"))
	for _, n := range c.nodes {
		n.flags = []string{"--s3", s3.URL}
	}
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	return c, s3
}

// The store was down from before the backup, which no feed notices.
//
//e2e:shared 2
func TestAStoreThatWasDownAtTheBackupDeletesNothingFromS3(t *testing.T) {
	restoreOnS3(t, func(store *manualNode) { killNodes(store) }, func(_ *memoryBucket, store *manualNode) { store.start() })
}

// The store was paused from before the backup, and wakes with a ledger that holds its high-water mark.
//
//e2e:shared 2
func TestAStoreThatWasPausedAtTheBackupDeletesNothingFromS3(t *testing.T) {
	restoreOnS3(t, func(store *manualNode) {
		signalNodes(syscall.SIGSTOP, store)
	}, func(_ *memoryBucket, store *manualNode) { signalNodes(syscall.SIGCONT, store) })
}

// The store is on a new folder, and for the first five seconds S3 takes 700 ms to answer.
//
//e2e:shared 2
func TestASlowBucketAfterARestoreLosesNothing(t *testing.T) {
	restoreOnS3(t, func(*manualNode) {}, func(s3 *memoryBucket, store *manualNode) {
		wipeNodes(store)
		s3.delay.Store(int64(700 * time.Millisecond))
		store.start()
		time.Sleep(5 * time.Second)
		s3.delay.Store(0)
	})
}

// restoreOnS3 restores the control disks of a cell on S3, in which only the bucket knows better.
func restoreOnS3(t *testing.T, beforeBackup func(store *manualNode), afterRestore func(s3 *memoryBucket, store *manualNode)) {
	c, s3 := startOnS3(t)
	controls, store, others := c.ofRole(ledger.Control), c.node("store-0"), c.ofRole(ledger.Relay, ledger.Mixer, ledger.Edge)
	id := c.openShow(1)
	c.letRun(id, 2)
	beforeBackup(store)
	backups := backUp(t, controls...)
	c.awaitProgress(id, 12)
	c.end(id)
	announced := c.announced(id)
	time.Sleep(2 * time.Second)

	wipeNodes(others...)
	killNodes(controls...)
	objects, deletedBefore := s3.counts()
	coldStartOn(controls, backups...)
	afterRestore(s3, store)
	startNodes(others...)
	if within(20*time.Second, func() bool { _, deleted := s3.counts(); return deleted > deletedBefore }) {
		t.Errorf("the store deletes from the bucket's %d objects", objects)
	}
	store.awaitUnready("has gone backward")

	c.loseLedger()
	must(runRecover(t, "--secret-file", c.secretFile(), "--join", strings.Join(c.join, ","), "--s3", s3.URL))
	awaitReady(c.nodes...)
	c.wantServed(id, announced)
}

//e2e:shared 2
func TestANodeWithTheWrongS3FlagStaysOut(t *testing.T) {
	c, s3 := startOnS3(t)
	id, announced := c.recordShow(2)
	for n, flags := range map[*manualNode][]string{
		c.node("store-0"): nil, c.node("edge-0"): {"--s3", s3.URL + "/other"}, c.node("mixer-0"): {"--s3", startMemoryBucket(t).URL},
	} {
		stopNodes(n)
		n.flags = flags
		n.start()
		n.awaitUnready("correct its --s3")
		if _, err := os.Stat(filepath.Join(n.dir, "packs")); err == nil {
			t.Errorf("%s has begun to keep packs on its disk", n.name)
		}
		stopNodes(n)
		n.flags = []string{"--s3", s3.URL}
		n.start()
	}
	awaitReady(c.nodes...)
	c.wantServed(id, announced)
	c.openShow(1)
}

// The control nodes are on empty folders, and so are the relay, the mixer and the edge, as containers
// without volumes are. Whether the stores are up or not, the cell must say nothing of rooms.
//
//e2e:shared 2
func TestAnEmptyLedgerAnswersNothingBeforeARecovery(t *testing.T) {
	c := startManualCell(t)
	id, announced := c.recordShow(2)
	stores, others := c.ofRole(ledger.Store), c.ofRole(ledger.Control, ledger.Relay, ledger.Mixer, ledger.Edge)
	for _, storesUp := range []bool{true, false} {
		if wipeNodes(others...); !storesUp {
			killNodes(stores...)
		}
		startNodes(others...)
		c.node("control-0").awaitLog("this is a new cell")
		c.wantNoAnswers(id)
	}
	startNodes(stores...)
	if out, err := c.verb("room delete " + string(id)); err == nil {
		t.Errorf("`kiteline room delete` succeeds: %s", out)
	}
	c.node("control-0").awaitUnready("kiteline recover")
	wipeNodes(c.ofRole(ledger.Relay, ledger.Mixer, ledger.Edge)...) // They have joined the empty cell while the stores were down.
	c.loseLedger()
	startNodes(c.ofRole(ledger.Relay, ledger.Mixer, ledger.Edge)...)
	c.mustRecover()
	c.wantServed(id, announced)
}

// wantNoAnswers checks, for some seconds, that all requests about a recording and all openings get 503.
func (c *cell) wantNoAnswers(id room.ID) {
	c.t.Helper()
	for _, url := range []string{c.API[0], c.Edges[0]} {
		eventually(c.t, url+" to listen", func() bool { return getOnce(url+"/healthz").status != 0 })
	}
	within(6*time.Second, func() bool {
		for _, r := range []struct{ method, url, body string }{
			{http.MethodDelete, c.API[0] + "/v1/rooms/" + string(id) + "/recording", ""},
			{http.MethodGet, c.API[0] + "/v1/recordings", ""},
			{http.MethodPost, c.API[0] + "/v1/rooms", `{"engine": "synthetic"}`},
			{http.MethodGet, c.file(id, "0.m4s"), ""},
		} {
			if status, body := request(c.t, r.method, r.url, c.AdminToken, r.body); status != http.StatusServiceUnavailable {
				c.t.Fatalf("%s %s gives %d: %s", r.method, r.url, status, body)
			}
		}
		return false
	})
}

// All is lost but the backup of one store. The two stores that join empty do not outvote it.
//
//e2e:shared 2
func TestEmptyStoresDoNotVouchForAnEmptyLedgerAgainstABackup(t *testing.T) {
	c := startManualCell(t)
	id, announced := c.recordShow(3)
	backup := c.backUpStore(c.node("store-0"))
	wipeNodes(c.nodes...)
	c.node("store-0").dir = backup
	startNodes(c.nodes...)
	c.node("store-0").awaitLog("refusing the ledger")
	c.wantNoAnswers(id)

	t.Log("Its objection outlasts it, and a restart of all the others.")
	killNodes(c.nodes...)
	startNodes(slices.DeleteFunc(slices.Clone(c.nodes), func(n *manualNode) bool { return n.name == "store-0" })...)
	c.node("edge-0").awaitUnready("by the superblock of store-0")
	c.wantNoAnswers(id)

	c.node("store-0").start()
	c.mustRecover()
	c.wantServed(id, announced)
}

// The whole cell has stopped, and the control disks are restored from a copy that lacks a kick. The other
// nodes have new folders, and the stores come last, at new addresses.
//
//e2e:shared 2
func TestARestoredLedgerIsNotServedWhileTheStoresAreDown(t *testing.T) {
	s := startManualCell(t).openAuditedShow(3)
	controls, stores, others := s.ofRole(ledger.Control), s.ofRole(ledger.Store), s.ofRole(ledger.Relay, ledger.Mixer, ledger.Edge)
	copies := backUp(t, controls...)
	s.kickNext()

	killNodes(s.nodes...)
	wipeNodes(others...)
	startNodes(others...)
	own := coldStartOn(controls, copies...)
	s.wantKickHeld(s.id, s.kicked[0])
	s.node("edge-0").awaitUnready("waits for store-0, store-1, store-2")
	if out, _ := s.verb("node list"); !strings.Contains(out, "waits for store-0") {
		t.Errorf("the operator is told: %s", out)
	}
	for _, n := range stores {
		n.port += portsPerNode * len(s.nodes)
	}
	startNodes(stores...)
	controls[0].awaitUnready("has gone backward")

	t.Log("On the real disks the cell starts, with one store down.")
	killNodes(stores[2])
	coldStartOn(controls, own...)
	awaitReady(stores[:2]...)
	s.audit("the restore was undone")
}

//e2e:shared 2
func TestACellStartsByItselfWithEmptyEdges(t *testing.T) {
	c := startOpenManualCell(t, ledger.Edge, ledger.Edge, ledger.Mixer, ledger.Relay)
	id, announced := c.recordShow(2)
	killNodes(c.nodes...)
	wipeNodes(c.ofRole(ledger.Edge)...)
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	c.wantServed(id, announced)
}

//e2e:shared 2
func TestACellStartsByItselfWithOnlyItsControlNodesAndStoresIntact(t *testing.T) {
	c := startOpenManualCell(t)
	id, announced := c.recordShow(2)
	killNodes(c.nodes...)
	wipeNodes(c.ofRole(ledger.Relay, ledger.Mixer, ledger.Edge)...)
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	c.wantServed(id, announced)
}

//e2e:shared 2
func TestACellStartsByItselfWithOneStoreDown(t *testing.T) {
	c := startManualCell(t)
	id, announced := c.recordShow(2)
	killNodes(c.nodes...)
	others := slices.DeleteFunc(slices.Clone(c.nodes), func(n *manualNode) bool { return n.name == "store-0" })
	startNodes(others...)
	awaitReady(others...)
	c.wantServed(id, announced)
}

// The nodes are stopped one by one, and the last of the relays, mixers and edges does not come back.
//
//e2e:shared 2
func TestACellThatWasStoppedInOrderStartsWithoutItsLastNode(t *testing.T) {
	c := startOpenManualCell(t, ledger.Relay, ledger.Mixer, ledger.Edge)
	id, announced := c.recordShow(2)
	for _, role := range []ledger.Role{ledger.Edge, ledger.Relay, ledger.Mixer} {
		for _, n := range c.ofRole(role) {
			stopNodes(n)
			time.Sleep(time.Second)
		}
	}
	stopNodes(c.nodes...)
	c.startWithout(c.node("mixer-1"))
	c.wantServed(id, announced)
}

//e2e:shared 2
func TestACellStartsWithoutEitherOfTwoZones(t *testing.T) {
	c := planOpenCell(t)
	a, b := c.ofRole(ledger.Relay, ledger.Mixer, ledger.Edge), []*manualNode{c.add(ledger.Relay), c.add(ledger.Mixer), c.add(ledger.Edge)}
	for i := range a {
		a[i].flags, b[i].flags = append(a[i].flags, "--zone", "a"), append(b[i].flags, "--zone", "b")
	}
	c.startWithout()
	c.recordShow(2)
	for _, lost := range [][]*manualNode{a, b} {
		killNodes(c.nodes...)
		c.startWithout(lost...)
	}
}

// startWithout starts all the other nodes, and waits until they are ready.
func (c *manualCell) startWithout(lost ...*manualNode) {
	left := slices.DeleteFunc(slices.Clone(c.nodes), func(n *manualNode) bool { return slices.Contains(lost, n) })
	startNodes(left...)
	awaitReady(left...)
}

// A snapshot of the control disks is a moment older than a kick, and the cell then loses power.
//
//e2e:shared 3
func TestARollbackOfAMomentDoesNotUndoAKick(t *testing.T) {
	c := startManualCell(t)
	id := c.openShow(3)
	copies := c.snapshotAndKick(id, c.node("store-0"))
	wipeNodes(c.ofRole(ledger.Relay, ledger.Mixer, ledger.Edge)...)
	startNodes(c.ofRole(ledger.Store, ledger.Relay, ledger.Mixer, ledger.Edge)...)
	coldStartOn(c.ofRole(ledger.Control), copies...)
	c.wantKickHeld(id, 2)
}

// On S3 the bucket is the only witness.
//
//e2e:shared 3
func TestARollbackOfAMomentDoesNotUndoAKickOnS3(t *testing.T) {
	c, _ := startOnS3(t)
	id, others := c.openShow(3), c.ofRole(ledger.Store, ledger.Relay, ledger.Mixer, ledger.Edge)
	copies := c.snapshotAndKick(id, c.node("store-0"))
	wipeNodes(others...)
	startNodes(others...)
	coldStartOn(c.ofRole(ledger.Control), copies...)
	c.wantKickHeld(id, 2)
}

// wantUnconfirmed sends a request about a room in an outage of the stores. It must be answered as unavailable,
// and take effect all the same. It returns a function that repeats the request until it is acknowledged.
func (c *cell) wantUnconfirmed(id room.ID, method, path, body string, inForce func() bool) (repeat func()) {
	c.t.Helper()
	try := singleTry{method: method, url: c.API[0] + "/v1/rooms/" + string(id) + path, token: c.AdminToken, key: method + body, body: body}
	if status := try.send().status; status != http.StatusServiceUnavailable {
		c.t.Errorf("%s %s %s gets %d with the stores down", method, path, body, status)
	}
	if !inForce() {
		c.t.Errorf("%s %s %s has not taken effect", method, path, body)
	}
	return func() {
		eventually(c.t, "the acknowledgement", func() bool { return try.send().status == http.StatusOK })
	}
}

// kickUnconfirmed is wantUnconfirmed for a kick.
func (c *cell) kickUnconfirmed(id room.ID, who room.Speaker) (repeat func()) {
	c.t.Helper()
	kicked := func() bool { r := must(c.operator.Room(c.t.Context(), id)); return !r.State.Admits(who) }
	return c.wantUnconfirmed(id, http.MethodPost, "/changes", fmt.Sprintf(`{"op":"kick","speaker":%d}`, who), kicked)
}

// snapshotAndKickInAnOutage is snapshotAndKick with the stores down. They come back, and so the kick is acknowledged.
func (c *manualCell) snapshotAndKickInAnOutage(id room.ID) (copies []string) {
	killNodes(c.ofRole(ledger.Store)...)
	copies = c.snapshot(c.node("control-0"))
	repeat := c.kickUnconfirmed(id, 2)
	startNodes(c.ofRole(ledger.Store)...)
	repeat()
	killNodes(c.nodes...)
	return copies
}

//e2e:shared 3
func TestARollbackInAnOutageOfTheStoresDoesNotUndoAKick(t *testing.T) {
	c := startManualCell(t)
	id := c.openShow(3)
	copies := c.snapshotAndKickInAnOutage(id)
	startNodes(c.ofRole(ledger.Store, ledger.Relay, ledger.Mixer, ledger.Edge)...)
	coldStartOn(c.ofRole(ledger.Control), copies...)
	c.wantKickHeld(id, 2)
}

// The same, but the relay, the mixer and the edge come back on new folders.
//
//e2e:shared 3
func TestARollbackInAnOutageOfTheStoresDoesNotUndoAKickWithNoOtherDiskLeft(t *testing.T) {
	c := startManualCell(t)
	id, others := c.openShow(3), c.ofRole(ledger.Relay, ledger.Mixer, ledger.Edge)
	copies := c.snapshotAndKickInAnOutage(id)
	wipeNodes(others...)
	startNodes(append(others, c.ofRole(ledger.Store)...)...)
	coldStartOn(c.ofRole(ledger.Control), copies...)
	if c.showsInvited(id, 2, 30*time.Second) {
		t.Errorf("the API shows the speaker as invited, after their kick was acknowledged")
	}
	c.node("control-0").awaitUnready("has gone backward")
	c.mustRecover()
}

// The stores start last.
//
//e2e:shared 3
func TestARollbackInAnOutageOfTheStoresWaitsForThem(t *testing.T) {
	c := startManualCell(t)
	id, controls, stores := c.openShow(3), c.ofRole(ledger.Control), c.ofRole(ledger.Store)
	copies := c.snapshotAndKickInAnOutage(id)
	own := coldStartOn(controls, copies...)
	c.wantKickHeld(id, 2)
	controls[0].awaitUnready("waits for store-0, store-1, store-2")
	startNodes(stores[:2]...)
	controls[0].awaitUnready("has gone backward")

	t.Log("On the real disks the cell starts, with one store and all other nodes down.")
	coldStartOn(controls, own...)
	awaitReady(append(controls, stores[:2]...)...)
}

// A snapshot of the control disks is a moment older than a part's commit, and the cell then loses power.
//
//e2e:shared 3
func TestARollbackOfAMomentChangesNoPart(t *testing.T) {
	startManualCell(t).rollBackAPart()
}

//e2e:shared 3
func TestARollbackOfAMomentChangesNoPartOnS3(t *testing.T) {
	c, _ := startOnS3(t)
	c.rollBackAPart()
}

func (c *manualCell) rollBackAPart() {
	t, id := c.t, c.openShow(1)
	c.letRun(id, 2)
	stores := c.ofRole(ledger.Store)
	killNodes(stores...) // They then renew their superblocks at the same time.
	startNodes(stores...)
	awaitReady(c.nodes...)
	c.letRun(id, 3)
	copies := c.snapshot(stores[0])
	hint := regexp.MustCompile(`PRELOAD-HINT:.*URI="(.*?)"`).FindSubmatch(download(t, c.file(id, "index.m3u8")))
	next := c.file(id, string(hint[1]))
	announced := download(t, next)
	killNodes(c.nodes...)
	wipeNodes(c.ofRole(ledger.Relay, ledger.Mixer, ledger.Edge)...)

	startNodes(c.ofRole(ledger.Store, ledger.Relay, ledger.Mixer, ledger.Edge)...)
	coldStartOn(c.ofRole(ledger.Control), copies...)
	var served []byte
	if within(15*time.Second, func() (ok bool) { served, ok = tryDownload(next); return ok }) && !bytes.Equal(served, announced) {
		t.Errorf("%s is served with other bytes", hint[1])
	}
}

// snapshot copies the control disks just after a witness has renewed its superblock.
func (c *manualCell) snapshot(witness *manualNode) (copies []string) {
	controls := c.ofRole(ledger.Control)
	for _, n := range controls { // The reserves would only make the copies slow.
		reserve := filepath.Join(n.dir, "ledger", "reserve")
		eventually(c.t, "a file to take the place of a reserve that its member may be filling", func() bool {
			return os.RemoveAll(reserve) == nil && os.WriteFile(reserve, nil, 0o600) == nil
		})
	}
	superblock := func() []byte { return must(os.ReadFile(filepath.Join(witness.dir, node.SuperblockFile))) }
	for before := superblock(); bytes.Equal(superblock(), before); {
		time.Sleep(5 * time.Millisecond)
	}
	time.Sleep(150 * time.Millisecond)
	signalNodes(syscall.SIGSTOP, controls...)
	for _, n := range controls {
		copies = append(copies, copyDir(c.t, n.dir))
	}
	signalNodes(syscall.SIGCONT, controls...)
	return copies
}

// snapshotAndKick takes a snapshot, kicks speaker 2, and kills every node.
func (c *manualCell) snapshotAndKick(id room.ID, witness *manualNode) (copies []string) {
	copies = c.snapshot(witness)
	must(c.operator.Change(c.t.Context(), id, room.Kick, 2))
	killNodes(c.nodes...)
	return copies
}

// Two stores' disks are lost with the power. The cell waits while the third is down, and starts once all have answered.
//
//e2e:shared 2
func TestStoresOnEmptyDisksAreNoWitnesses(t *testing.T) {
	c := startManualCell(t)
	id, announced := c.recordShow(2)
	last := c.node("store-2")
	eventually(t, "the third copies", func() bool { return savedParts(last, id).Segment() >= uint64(len(announced)) })
	c.backUpStore(last)
	killNodes(c.nodes...)
	wipeNodes(c.node("store-0"), c.node("store-1"))
	startNodes(slices.DeleteFunc(slices.Clone(c.nodes), func(n *manualNode) bool { return n == last })...)
	c.node("control-0").awaitUnready("waits for store-2")
	if _, err := c.operator.CreateRoom(t.Context(), api.NewRoom{Engine: room.Synthetic}); err == nil {
		t.Error("a room is opened")
	}
	last.start()
	awaitReady(c.nodes...)
	c.wantServed(id, announced)
}
