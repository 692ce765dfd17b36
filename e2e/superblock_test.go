package e2e

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/format"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/ledger/member"
	"kiteline.dev/kiteline/internal/node"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/fetch"
	"kiteline.dev/kiteline/internal/wire/mesh"
)

// announced returns every segment of a room that the first edge lists.
func (c *cell) announced(id room.ID) (segments [][]byte) {
	c.t.Helper()
	count, _ := c.segments(id)
	for n := range count {
		segments = append(segments, download(c.t, c.file(id, fmt.Sprint(n, ".m4s"))))
	}
	return segments
}

// filesIn returns the contents of every file under a folder, by path.
func filesIn(dir string) map[string]string {
	files := map[string]string{}
	check(filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files[path] = string(must(os.ReadFile(path)))
		}
		return err
	}))
	return files
}

// The operator restores last night's copy of the control disks under a cell that has
// gone on since. Every other node must refuse it: those that are running, those that
// restart, and those that come up on new disks and have no memory of their own.
//
//e2e:shared 4
func TestARestoredCopyOfTheControlDisksIsNeverObeyed(t *testing.T) {
	c := startManualCell(t)
	controls, stores := c.ofRole(ledger.Control), c.ofRole(ledger.Store)
	others := c.ofRole(ledger.Store, ledger.Relay, ledger.Mixer, ledger.Edge)
	id := c.openShow(3)

	backups := backUp(t, controls...)
	must(c.operator.Change(t.Context(), id, room.Kick, 2))
	c.letRun(id, 4)
	before := c.announced(id)
	swapDisks := func() {
		killNodes(controls...)
		for i, n := range controls {
			n.dir, backups[i] = backups[i], n.dir
		}
		startNodes(controls...)
	}

	swapDisks()
	awaitRefusal := func(nodes ...*manualNode) {
		t.Helper()
		for _, n := range nodes {
			n.awaitLog("refusing the ledger")
			if n.awaitLog("has gone backward"); n.ready() {
				t.Errorf("%s says that it is ready", n.name)
			}
		}
	}
	awaitRefusal(c.nodes...)
	packs := filesIn(filepath.Join(stores[0].dir, "packs"))
	time.Sleep(8 * time.Second) // long enough to settle and collect a pack
	if !maps.Equal(packs, filesIn(filepath.Join(stores[0].dir, "packs"))) {
		t.Error("a store's packs have changed")
	}

	killNodes(others...)
	startNodes(stores...)
	awaitRefusal(stores...)
	newcomers := []*manualNode{c.add(ledger.Mixer), c.add(ledger.Edge)}
	stateless := append(c.ofRole(ledger.Relay), c.node("mixer-0"), c.node("edge-0"))
	startNodes(slices.Concat(stateless, newcomers)...)
	awaitRefusal(slices.Concat(stateless, newcomers)...)
	for _, edge := range c.Edges {
		status, _ := request(t, http.MethodGet, fmt.Sprintf("%s/live/%s/replay.m3u8", edge, id), "", "")
		if status != http.StatusServiceUnavailable {
			t.Errorf("an edge answers %d from the restored ledger", status)
		}
	}

	swapDisks()
	awaitReady(c.nodes...)
	c.letRun(id, 2)
	if after := c.announced(id); !slices.EqualFunc(before, after[:len(before)], bytes.Equal) {
		t.Error("an announced segment has changed")
	}
	if out := must(c.verb("seat list " + string(id))); strings.Count(out, "on air")+strings.Count(out, "disconnected") != 2 {
		t.Errorf("the kick has been undone: %s", out)
	}
}

// One store's folder is restored together with the control disks, and the other two stores
// start late. Until they do, no node can know better, so none may serve.
//
//e2e:shared 4
func TestOneRestoredStoreCannotVouchForARestoredLedger(t *testing.T) {
	s := startManualCell(t).openAuditedShow(2)
	stores := s.ofRole(ledger.Store)
	restored := append(s.ofRole(ledger.Control), stores[0])
	killNodes(restored...)
	var backups []string
	for _, n := range restored {
		backups = append(backups, copyDir(t, n.dir))
	}
	startNodes(restored...)
	awaitReady(s.nodes...)
	s.kickNext()

	killNodes(s.nodes...)
	own := coldStartOn(restored, backups...)
	s.wantKickHeld(s.id, s.kicked[0])
	for _, n := range restored {
		n.awaitUnready("waits for store-1, store-2")
	}
	startNodes(stores[1:]...)
	for _, n := range restored {
		n.awaitLog("has gone backward")
	}

	t.Log("the control disks are put right, and the store is left on the copy")
	coldStartOn(s.ofRole(ledger.Control), own...)
	startNodes(s.ofRole(ledger.Relay, ledger.Mixer, ledger.Edge)...)
	awaitReady(s.nodes...)

	t.Log("that store is given the disk of a clone of the cell")
	killNodes(s.nodes...)
	var disks []string
	for _, n := range s.nodes {
		disks = append(disks, copyDir(t, n.dir))
	}
	startNodes(s.ofRole(ledger.Control, ledger.Store)...)
	awaitReady(s.ofRole(ledger.Control, ledger.Store)...)
	clone := stores[0].dir
	coldStartOn(s.nodes, disks...)
	awaitReady(s.nodes...)
	stores[0].restartOn(clone)
	stores[0].awaitUnready("has gone backward")
	s.letRun(s.id, 2)
	if out, err := s.recover(); err == nil || !strings.Contains(out, "most of the stores obey") {
		t.Fatal("one store on a wrong disk is no reason to end every room")
	}
	killNodes(stores[0]) // Its objection must not hold up a cold start.
	killNodes(s.ofRole(ledger.Control)...)
	startNodes(s.ofRole(ledger.Control)...)
	awaitReady(s.ofRole(ledger.Control)...)
	stores[0].restartOn(own[3])
	awaitReady(s.nodes...)
	s.auditPacks()
}

//e2e:quick
//e2e:shared 4
func TestANodeRefusesWhatIsNotItsOwnOrIsTooNew(t *testing.T) {
	c := startManualCell(t)
	id := c.openShow(1)
	store := c.node("store-0")
	refusesToStart := func(n *manualNode, why string) {
		t.Helper()
		n.start()
		n.awaitLog(why)
		if n.awaitStop(); n.cmd.ProcessState.Success() {
			t.Errorf("%s exits with success", n.name)
		}
	}

	t.Log("a folder that is in use, and one of another role")
	intruder := c.add(ledger.Mixer)
	intruder.dir = store.dir
	refusesToStart(intruder, "another process is using")
	stopNodes(store)
	files := filesIn(store.dir)
	refusesToStart(intruder, "belongs to a store node")

	t.Log("a disk of a newer format")
	superblockFile, current, next := filepath.Join(store.dir, node.SuperblockFile),
		fmt.Sprint(`"format":`, format.Version), fmt.Sprint(`"format":`, format.Version+1)
	check(os.WriteFile(superblockFile, []byte(strings.ReplaceAll(files[superblockFile], current, next)), 0o600))
	refusesToStart(store, "run a newer kiteline")
	check(os.WriteFile(superblockFile, []byte(files[superblockFile]), 0o600))

	t.Log("a disk of another cell, which has the same secret")
	foreign := planCell(t)
	check(os.WriteFile(foreign.secretFile(), must(os.ReadFile(c.secretFile())), 0o600))
	foreign.node("store-0").dir = store.dir
	startNodes(append(foreign.ofRole(ledger.Control), foreign.node("store-0"))...)
	foreign.node("store-0").awaitLog("but the disk belongs to cell")
	killNodes(foreign.nodes...)
	if !maps.Equal(files, filesIn(store.dir)) {
		t.Error("a disk that was refused has changed")
	}
	store.start()
	awaitReady(store)

	t.Log("a peer of a newer wire, or of an older one")
	secret := must(mesh.ReadSecret(c.secretFile()))
	own := format.OwnWire
	for version, accepted := range map[format.Wire]bool{
		{Version: own.Oldest - 1}: false,
		own:                       true,
		{Version: own.Version + 1, Oldest: own.Version}:     true,
		{Version: own.Version + 1, Oldest: own.Version + 1}: false,
	} {
		config := must(mesh.NewIdentityAt(version, secret, "peer")).TLS()
		if _, err := node.FetchSuperblock(t.Context(), clientWith(config), store.addr()); (err == nil) != accepted {
			t.Errorf("a peer of wire %+v gets %v from a store", version, err)
		}
		etcdPeerPort := fmt.Sprint("https://127.0.0.1:", c.node("control-0").port+3, "/version")
		if _, err := fetch.Get(t.Context(), clientWith(config), etcdPeerPort); (err == nil) != accepted {
			t.Errorf("a peer of wire %+v gets %v from a member of the ledger", version, err)
		}
	}

	t.Log("a ledger of a newer format")
	kv := must(ledger.Dial(ledger.Config{Endpoints: must(member.Endpoints(c.join)), TLS: must(mesh.NewIdentity(secret, "test")).TLS()}))
	defer kv.Close()
	identity := must(ledger.ReadIdentity(t.Context(), kv))
	newer := identity
	newer.Format++
	// A new client moves to the leader once that has answered a probe, and a write under way then has no known outcome.
	write := func(identity ledger.Identity) {
		eventually(t, "the ledger to acknowledge an identity", func() bool {
			_, err := kv.Do(t.Context(), ledger.Txn{Then: []ledger.Op{ledger.PutIdentity(identity)}})
			return succeeded(err)
		})
	}
	write(newer)
	killNodes(store)
	store.start()
	for _, n := range c.ofRole(ledger.Control, ledger.Store, ledger.Edge) {
		n.awaitLog("run a newer kiteline")
	}
	write(identity)
	awaitReady(c.ofRole(ledger.Control, ledger.Store, ledger.Edge)...)
	c.letRun(id, 1)
}

func clientWith(config *tls.Config) *http.Client {
	return &http.Client{Timeout: 10 * time.Second, Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}}
}
