package e2e

import (
	"bytes"
	"maps"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
)

// An auditedShow is a live room with what the cell has acknowledged about it so far.
type auditedShow struct {
	*manualCell
	id       room.ID
	kicked   []room.Speaker
	segments [][]byte
}

func (c *manualCell) openAuditedShow(speakers int) *auditedShow {
	return &auditedShow{manualCell: c, id: c.openShow(speakers)}
}

// kickNext kicks one more guest, and notes the segments that have been announced.
func (s *auditedShow) kickNext() {
	s.t.Helper()
	who := room.Host + 1 + room.Speaker(len(s.kicked))
	must(s.operator.Change(s.t.Context(), s.id, room.Kick, who))
	s.kicked = append(s.kicked, who)
	s.letRun(s.id, 2)
	s.audit("a kick")
}

// audit waits for the feed to go on, and checks that no kick was undone and no segment changed.
func (s *auditedShow) audit(after string) {
	s.t.Helper()
	eventually(s.t, "the feed to go on after "+after, func() bool {
		replay, _ := tryDownload(s.file(s.id, "replay.m3u8"))
		return bytes.Count(replay, []byte("#EXTINF")) > len(s.segments)
	})
	now := s.announced(s.id)
	if !slices.EqualFunc(s.segments, now[:len(s.segments)], bytes.Equal) {
		s.t.Fatalf("after %s, an announced segment has changed", after)
	}
	s.segments = now
	seats := must(s.operator.Room(s.t.Context(), s.id)).State
	for _, who := range s.kicked {
		if seats.Admits(who) {
			s.t.Fatalf("after %s, the kick of speaker %d is undone", after, who)
		}
	}
}

// auditPacks is audit through an edge with an empty cache, so every segment comes from its packs.
func (s *auditedShow) auditPacks() {
	s.t.Helper()
	edge := s.node("edge-0")
	killNodes(edge)
	edge.start()
	awaitReady(edge)
	s.audit("the edge's restart")
}

// restartOn restarts a node on another folder, and returns the one that it had.
func (n *manualNode) restartOn(dir string) (former string) {
	killNodes(n)
	former, n.dir = n.dir, dir
	n.start()
	return former
}

// coldStartOn is restartOn for all the nodes at once.
func coldStartOn(nodes []*manualNode, dirs ...string) (former []string) {
	killNodes(nodes...)
	for i, n := range nodes {
		former, n.dir = append(former, n.dir), dirs[i]
	}
	startNodes(nodes...)
	return former
}

// expectUntouched restarts a node on a folder, waits for a line of its log, and checks
// that the node is not ready, and has left the ledger's files in the folder as they were.
func (n *manualNode) expectUntouched(dir, line string) {
	n.cell.t.Helper()
	before := filesIn(filepath.Join(dir, "ledger"))
	n.restartOn(dir)
	if n.awaitLog(line); n.ready() {
		n.cell.t.Errorf("%s is ready on %s", n.name, dir)
	}
	if !maps.Equal(before, filesIn(filepath.Join(dir, "ledger"))) {
		n.cell.t.Fatalf("%s has changed the ledger's files in %s", n.name, dir)
	}
}

func (n *manualNode) awaitVoting() {
	n.cell.t.Helper()
	n.awaitLog("has caught up, and votes")
}

// One cell goes through each mistake with its control disks, and through its undoing.
//
//e2e:shared 4
func TestAMistakeWithTheControlDisksDestroysNothing(t *testing.T) {
	s := startManualCell(t).openAuditedShow(5)
	controls := s.ofRole(ledger.Control)
	a, b, c := controls[0], controls[1], controls[2]
	s.kickNext()

	t.Log("the volumes are not mounted, and the real disks then come back one by one")
	guest := must(s.operator.Invite(t.Context(), s.id))
	own := coldStartOn(controls, t.TempDir(), t.TempDir(), t.TempDir())
	a.awaitLog("this is a new cell")
	eventually(t, "the empty cell to tell a speaker to try again, since a 404 would end their call", func() bool {
		status, body := request(t, http.MethodGet, a.url()+"/v1/rooms/"+string(s.id), guest.Token, "")
		if status != http.StatusServiceUnavailable {
			t.Fatalf("a speaker gets %d: %s", status, body)
		}
		return bytes.Contains(body, []byte("kiteline recover"))
	})
	for _, n := range controls {
		n.awaitUnready("by the superblock of store-")
	}
	signalNodes(syscall.SIGSTOP, s.ofRole(ledger.Store)...) // Nobody then objects, so the next empty disks become a cell's.
	coldStartOn(controls, t.TempDir(), t.TempDir(), t.TempDir())
	for range 2 { // Each cold start raises the term, so these logs end up ahead of the real ones.
		awaitReady(controls...)
		coldStartOn(controls, a.dir, b.dir, c.dir)
	}
	awaitReady(controls...)
	signalNodes(syscall.SIGCONT, s.ofRole(ledger.Store)...)
	otherCell := []string{a.dir, b.dir, c.dir}
	a.expectUntouched(own[0], "this disk belongs to another cell")
	b.restartOn(own[1])
	awaitReady(a, b)
	c.awaitLog("this disk belongs to another cell")
	c.restartOn(own[2])
	awaitReady(s.nodes...)
	s.audit("three empty folders")

	t.Log("one disk of another cell, with the freshest log, takes part in a cold start")
	killNodes(controls...)
	startNodes(b, c)
	a.expectUntouched(otherCell[0], "this disk belongs to another cell")
	awaitReady(b, c)
	s.kickNext()
	a.restartOn(own[0])
	awaitReady(a)
	s.audit("a foreign disk")

	t.Log("only one of the disks is mounted")
	killNodes(controls...)
	b.restartOn(t.TempDir())
	c.restartOn(t.TempDir())
	a.expectUntouched(own[0], "no majority of the members' disks hold one ledger")

	t.Log("restored copies run for a while, and the real disks then come back one by one")
	killNodes(controls...)
	copies := []string{copyDir(t, own[0]), copyDir(t, own[1]), copyDir(t, own[2])}
	coldStartOn(controls, own...)
	awaitReady(s.nodes...)
	s.kickNext()
	for range 2 {
		coldStartOn(controls, copies...)
		for _, n := range controls {
			n.awaitVoting()
		}
	}
	a.expectUntouched(own[0], "lacks writes that this disk has seen")
	b.restartOn(own[1])
	c.awaitLog("leaves the cold start to the others")
	awaitReady(a, b)
	c.restartOn(own[2])
	awaitReady(s.nodes...)
	s.audit("restored copies")

	t.Log("a node that has missed a kick restarts with a --join that names only itself")
	killNodes(c)
	s.kickNext()
	c.join = []string{c.addr()}
	killNodes(a, b)
	c.expectUntouched(own[2], "no answer from")
	startNodes(a, b)
	awaitReady(s.nodes...)
	s.audit("a --join of one node")

	t.Log("it does so on an empty disk, while the others can tell it better")
	c.restartOn(t.TempDir())
	awaitReady(c)
	if members := must(s.verb("node members")); strings.Count(members, "voter") != 2 {
		t.Errorf("the node has not rejoined its cell: %s", members)
	}

	t.Log("and while they cannot, so that it makes a cell of its own")
	silent := append(s.ofRole(ledger.Store), a, b)
	signalNodes(syscall.SIGSTOP, silent...)
	rejoined := c.restartOn(t.TempDir())
	c.awaitLog("this is a new cell")
	awaitReady(c)
	signalNodes(syscall.SIGCONT, silent...)
	s.letRun(s.id, 1)
	coldStartOn(controls[:2], a.dir, b.dir)
	awaitReady(a, b)
	c.join = nil
	killNodes(c)
	c.expectUntouched(c.dir, "this disk belongs to another cell")
	c.restartOn(rejoined)
	awaitReady(s.nodes...)
	s.auditPacks()
}
