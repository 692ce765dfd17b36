package e2e

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/node"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/store/disk"
	"kiteline.dev/kiteline/internal/sys/space"
	"kiteline.dev/kiteline/internal/wire/mesh"
)

// packsIn counts the packs in a store's folder.
func packsIn(dir string) (count int) {
	d := disk.ReadOnly(dir)
	for _, packRange := range must(d.Ranges()) {
		count += len(must(d.List(packRange)))
	}
	return count
}

// awaitWhole is the check that the runbooks make of a store.
func (n *manualNode) awaitWhole() {
	eventually(n.cell.t, n.name+" to want no pack", func() bool {
		metrics, _ := tryDownload("http://" + n.debugAddr() + "/metrics")
		return bytes.Contains(metrics, []byte("\nkiteline_store_wanting_packs 0\n"))
	})
}

// backUpStore follows "Backing up" in docs/operations/recovering.md, and starts the store again.
func (c *manualCell) backUpStore(n *manualNode) (backup string) {
	n.awaitWhole()
	c.run("node drain " + n.name)
	eventually(c.t, n.name+" to exit", func() bool { return !n.running() })
	backup = copyDir(c.t, n.dir)
	check(os.RemoveAll(filepath.Join(backup, "reserve")))
	n.start()
	awaitReady(n)
	return backup
}

// Each store's disk is replaced in turn, as soon as the last gives either sign of being whole. Then the last is backed up.
//
//e2e:shared 3
func TestABackupOfARefillingStoreIsWhole(t *testing.T) {
	c := planCell(t)
	for _, n := range c.ofRole(ledger.Control) {
		n.flags = []string{"--admission=off"}
	}
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	store := c.node("store-2")

	// About 600 MB, which takes a store 5 s to copy. A real disk takes hours.
	first := c.openShow(1)
	rooms := c.neighbours(first)
	for range 19 {
		rooms = append(rooms, c.neighbours(first)...)
	}
	within(3*time.Minute, func() bool { return usage(store.dir).Bytes > 630<<20 })
	for _, id := range rooms {
		must(c.operator.EndRoom(t.Context(), id))
	}
	c.end(first)
	kept := recordings{first: c.announced(first)}
	time.Sleep(8 * time.Second) // Every pack is settled.
	all := packsIn(store.dir)

	for _, n := range c.ofRole(ledger.Store) {
		killNodes(n)
		wipeNodes(n)
		if n.start(); n == store {
			n.awaitWhole()
		} else {
			awaitReady(n)
		}
		if has := packsIn(n.dir); has < all {
			t.Fatalf("%s gives the sign of being whole with %d of %d packs", n.name, has, all)
		}
	}
	backup := c.backUpStore(store)
	if has := packsIn(backup); has < all {
		t.Errorf("the backup has %d of %d packs", has, all)
	}

	t.Log("All is lost but the backup.")
	killNodes(c.nodes...)
	wipeNodes(c.nodes...)
	store.dir = backup
	startNodes(c.nodes...)
	must(c.recover())
	awaitReady(c.nodes...)
	c.checkWhole(kept)
}

// The failed deletion leaves its tombstone on one store, where a recovery would believe it.
//
//e2e:shared 2
func TestAFailedDeletionIsFinishedAndHoldsUpNoDrain(t *testing.T) {
	c := startManualCell(t)
	id, _ := c.recordShow(3)
	store, others := c.node("store-0"), c.ofRole(ledger.Store)[1:]

	killNodes(others...)
	status, body := request(t, http.MethodDelete, c.API[0]+"/v1/rooms/"+string(id)+"/recording", c.AdminToken, "")
	if status != http.StatusServiceUnavailable {
		t.Fatalf("with two stores down, a deletion gives %d %s", status, body)
	}
	startNodes(others...)
	awaitReady(c.nodes...)
	if !within(15*time.Second, func() bool { return !c.onDisks([]byte(id)) }) {
		t.Error("the deletion was not finished")
	}
	c.awaitUnserved(id)

	c.run("node drain " + store.name)
	if !within(45*time.Second, func() bool { return !store.running() }) {
		t.Error("the store that has the failed tombstone does not stop")
	}
}

//e2e:shared 2
func TestAnAnnouncedPartIsInTheRecordingWhenTheStoresAreFull(t *testing.T) {
	c := planCell(t)
	stores := c.ofRole(ledger.Store)[:2]
	disks := onSmallDisks(t, space.Amount{Bytes: 256 << 20, Inodes: 20_000}, stores)
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	id := c.openShow(1)

	whole, _ := c.segments(id)
	download(t, c.file(id, fmt.Sprintf("index.m3u8?_HLS_msn=%d&_HLS_part=0", whole+1)))
	signalNodes(syscall.SIGSTOP, stores...) // only so that the disks fill between two parts
	for _, d := range disks {
		d.fillBytes(0)
	}
	signalNodes(syscall.SIGCONT, stores...)
	must(c.operator.EndRoom(t.Context(), id))
	time.Sleep(15 * time.Second)
	for _, d := range disks {
		d.clear()
	}
	c.awaitEnded(id)
	segments, _ := c.segments(id)

	if name := fmt.Sprint(whole+1, ".0.m4s"); !bytes.Contains(download(t, c.file(id, "recording.mp4")), download(t, c.file(id, name))) {
		t.Errorf("part %s was announced, and is not in the download", name)
	}
	c.checkRecording(id, segments)
	ffmpeg(t, c.file(id, "replay.m3u8"), "-f", "null")
}

// A cell on an etcd of the operator's starts again after a loss of power. One control node of three
// has a wall clock that is an hour ahead, and it is up first.
//
//e2e:shared 2
func TestOneWrongClockDoesNotMakeTheRetentionDeleteEarly(t *testing.T) {
	c, _ := planCellOnEtcd(t)
	c.node("store-0").flags = []string{"--retention=5m"}
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	id, _ := c.recordShow(2)

	killNodes(c.nodes...)
	seams, first := filepath.Join(c.dir, "seams"), c.nodes[0]
	check(os.WriteFile(seams, []byte(`{"wall_skew_ms": 3600000}`), 0o600))
	first.flags = []string{"--seams", seams}
	first.start()
	within(3*time.Second, first.ready)
	startNodes(c.nodes[1:]...)
	awaitReady(c.nodes...)
	if within(45*time.Second, func() bool { return !c.onDisks([]byte(id)) }) {
		t.Error("a recording is erased within a minute of its end")
	}
}

// One machine of three runs control-0, store-0 and mixer-0, and its clock is an hour ahead after a loss of power.
func wrongMachine(t *testing.T, c *manualCell, last ...string) {
	c.add(ledger.Mixer)
	for _, n := range c.nodes {
		n.flags = []string{"--machine", "m" + n.name[len(n.name)-1:]}
	}
	c.node("store-0").flags = append(c.node("store-0").flags, "--retention=5m")
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	id, _ := c.recordShow(2)

	stopNodes(c.ofRole(ledger.Store, ledger.Relay, ledger.Mixer, ledger.Edge)...)
	for _, name := range last {
		stopNodes(c.node(name))
		time.Sleep(3 * time.Second)
	}
	killNodes(c.nodes...)
	seams, machine := filepath.Join(c.dir, "seams"), []*manualNode{c.node("control-0"), c.node("store-0"), c.node("mixer-0")}
	check(os.WriteFile(seams, []byte(`{"wall_skew_ms": 3600000}`), 0o600))
	for _, n := range machine {
		n.flags = append(n.flags, "--seams", seams)
	}
	startNodes(machine...)
	if len(last) > 0 {
		startNodes(c.node("control-1"), c.node("store-1"), c.node("mixer-1"))
	} else {
		startNodes(c.node("store-1"))
	}
	within(15*time.Second, machine[0].ready)
	for _, n := range c.nodes {
		if !n.running() {
			n.start()
		}
	}
	awaitReady(c.nodes...)
	if within(45*time.Second, func() bool { return !c.onDisks([]byte(id)) }) {
		t.Error("a recording is erased within a minute of its end")
	}
}

//e2e:shared 2
func TestOneMachinesWrongClockDeletesNothingOnOwnEtcd(t *testing.T) {
	c, _ := planCellOnEtcd(t)
	wrongMachine(t, c)
}

// The third machine went down first, and comes up last.
//
//e2e:shared 2
func TestOneMachinesWrongClockDeletesNothing(t *testing.T) { wrongMachine(t, planCell(t), "control-2") }

// The operator restores a backup, sees that it was not the latest, and restores the latest.
//
//e2e:shared 2
func TestASecondRestoreBringsTheCellBack(t *testing.T) {
	c := startOpenManualCell(t)
	store := c.node("store-0")
	c.recordShow(2)
	older := c.backUpStore(store)
	id, announced := c.recordShow(2)
	for _, backup := range []string{older, c.backUpStore(store)} {
		wipeNodes(c.ofRole(ledger.Control, ledger.Store)...)
		shell(t, "cp -a %s %s", backup, store.dir)
		store.start()
		time.Sleep(time.Second)
		startNodes(slices.DeleteFunc(slices.Clone(c.nodes), (*manualNode).running)...)
		must(c.recover())
		awaitReady(c.nodes...)
		c.recordShow(5)
	}
	c.wantServed(id, announced)
}

// The room's last part is from long before its end, since it had neither a mixer nor a speaker.
//
//e2e:shared 1
func TestTheRetentionCountsFromTheRoomsEnd(t *testing.T) {
	c := planOpenCell(t)
	c.node("store-0").flags = []string{"--retention=60s"}
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	id := c.openShow(1)
	c.letRun(id, 3)
	idle := c.ofRole(ledger.Mixer, ledger.Relay)
	killNodes(idle...)
	time.Sleep(50 * time.Second)
	startNodes(c.ofRole(ledger.Relay)...)
	eventually(t, "the room to end", func() bool { _, err := c.operator.EndRoom(t.Context(), id); return succeeded(err) })
	ended := time.Now()
	startNodes(c.ofRole(ledger.Mixer)...)
	if within(50*time.Second, func() bool {
		status, _ := request(t, http.MethodGet, c.file(id, "0.m4s"), "", "")
		return status == http.StatusNotFound
	}) {
		t.Errorf("with a retention of 60 s, the recording is gone %v after the room's end", time.Since(ended))
	}
}

// The machines boot with clocks that are behind, and the room clock stays so after those are put right, until the cell restarts.
//
//e2e:shared 1
func TestClocksThatWereBehindAtTheStartShortenNoRetention(t *testing.T) {
	c := planOpenCell(t)
	seams := filepath.Join(c.dir, "seams")
	check(os.WriteFile(seams, []byte(`{"wall_skew_ms": -7200000}`), 0o600))
	for _, n := range c.nodes {
		n.flags = append(n.flags, "--seams", seams)
	}
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	check(os.Remove(seams))
	first, _ := c.recordShow(3)
	second := c.openShow(1)
	stopNodes(c.ofRole(ledger.Mixer)...)
	eventually(t, "the room to end", func() bool { _, err := c.operator.EndRoom(t.Context(), second); return succeeded(err) })
	killNodes(c.nodes...)
	startNodes(c.nodes...)
	awaitReady(c.nodes...)

	flags := node.Flags{Join: c.join}
	kv := must(flags.DialLedger(must(mesh.NewIdentity(must(mesh.ReadSecret(c.secretFile())), "test"))))
	defer kv.Close()
	var heads []ledger.Head
	eventually(t, "both feeds to end", func() bool {
		var err error
		heads, err = ledger.Heads(t.Context(), kv, []room.ID{first, second})
		return succeeded(err) && heads[1].Ended
	})
	for i, head := range heads {
		if age := time.Since(head.RetainedFrom().UTC()); age > time.Hour {
			t.Errorf("the retention takes recording %d, which has just ended, to be %v old", i, age)
		}
	}
}

// All clocks are behind until the cell restarts, so that no node can tell their correction from two hours of downtime.
//
//e2e:shared 1
func TestClocksThatArePutRightAtARestartShortenNoRetention(t *testing.T) {
	const retention = 20 * time.Second
	c := planOpenCell(t)
	seams := filepath.Join(c.dir, "seams")
	check(os.WriteFile(seams, []byte(`{"wall_skew_ms": -7200000}`), 0o600))
	c.node("store-0").flags = []string{fmt.Sprint("--retention=", retention)}
	for _, n := range c.nodes {
		n.flags = append(n.flags, "--seams", seams)
	}
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	id := c.openShow(1)
	c.letRun(id, 2)
	asked := time.Now()
	c.end(id)
	killNodes(c.nodes...)
	check(os.Remove(seams))
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	gone := within(3*retention, func() bool {
		status, _ := request(t, http.MethodGet, c.file(id, "0.m4s"), "", "")
		return status == http.StatusNotFound
	})
	if age := time.Since(asked); !gone || age < retention {
		t.Errorf("%v after the room's end, its recording is gone: %v", age, gone)
	}
}

//e2e:shared 1
func TestAStoreRestoresAShelfThatHasVanished(t *testing.T) {
	c := startOpenManualCell(t)
	c.recordShow(3)
	time.Sleep(10 * time.Second)
	store := c.node("store-0")
	all := packsIn(store.dir)
	shell(t, "rm -r %s/packs/*", store.dir)
	if !within(45*time.Second, func() bool { return packsIn(store.dir) >= all }) {
		t.Errorf("the store has %d of its %d packs", packsIn(store.dir), all)
	}
}
