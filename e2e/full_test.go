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
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/ledger/member"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/space"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/mesh"
)

// These tests follow "A full disk" in docs/operations/monitoring.md.

// awaitOutput repeats one of the operator's commands until what it prints matches a pattern.
func (c *cell) awaitOutput(command, pattern string) {
	c.t.Helper()
	eventually(c.t, fmt.Sprintf("`kiteline %s` to print %q", command, pattern), func() bool {
		out, _ := c.verb(command)
		return regexp.MustCompile(pattern).MatchString(out)
	})
}

// awaitDisks waits until `kiteline node list` shows the nodes' disks in a state.
func (c *cell) awaitDisks(state string, nodes ...*manualNode) {
	c.t.Helper()
	for _, n := range nodes {
		c.awaitOutput("node list", fmt.Sprintf(`%s %s \S+ up \d+ \d+ \S+ %s: `, n.name, n.role, state))
	}
}

// awaitFull waits until the node's /readyz says that its disk is full.
func (n *manualNode) awaitFull() {
	t := n.cell.t
	t.Helper()
	eventually(t, n.name+"'s /readyz to say that the disk is full", func() bool {
		status, reason := request(t, http.MethodGet, "http://"+n.debugAddr()+"/readyz", "", "")
		return status == http.StatusServiceUnavailable && bytes.Contains(reason, []byte("the disk is full"))
	})
}

// awaitRefusal waits until `kiteline capacity` gives a reason, and checks that a new room is refused for it.
func (c *cell) awaitRefusal(reason string) {
	c.t.Helper()
	c.awaitOutput("capacity", "0 more would be admitted.*New rooms are refused: "+reason)
	c.awaitOutput("room create --engine synthetic", "at capacity.*"+reason)
}

func (c *cell) openQuietRoom() (id room.ID) {
	c.t.Helper()
	var refusal string
	eventually(c.t, "a room to be admitted", func() bool {
		r, err := c.operator.CreateRoom(c.t.Context(), api.NewRoom{Engine: room.Synthetic, Speakers: 1})
		if id = r.ID; err != nil && err.Error() != refusal {
			refusal = err.Error()
			c.t.Log(refusal)
		}
		return succeeded(err)
	})
	return id
}

// endAndDelete fails unless the deletion is accepted right after the end.
func (c *cell) endAndDelete(id room.ID) {
	c.t.Helper()
	c.awaitOutput("room end "+string(id), "ended")
	eventually(c.t, "the recording to be deleted", func() bool {
		out, err := c.verb("room delete " + string(id))
		if strings.Contains(out, "is live") {
			c.t.Fatalf("deleting a room that has ended gives: %s", out)
		}
		return succeeded(err)
	})
}

// awaitProgress is letRun for a cell whose ledger may be out of reach for a moment.
func (c *cell) awaitProgress(id room.ID, segments int) {
	c.t.Helper()
	from := -1
	eventually(c.t, "the feed to go on", func() bool {
		replay, ok := tryDownload(c.file(id, "replay.m3u8"))
		count := bytes.Count(replay, []byte("#EXTINF"))
		if ok && from < 0 {
			from = count
		}
		return ok && count >= from+segments
	})
}

// wantUnchanged reads a room's segments through a new edge process, which has cached nothing.
func (c *manualCell) wantUnchanged(id room.ID, before [][]byte) {
	c.t.Helper()
	edge := c.node("edge-0")
	killNodes(edge)
	edge.start()
	awaitReady(edge)
	if now := c.announced(id); len(now) < len(before) || !slices.EqualFunc(before, now[:len(before)], bytes.Equal) {
		c.t.Errorf("of the %d segments that room %s had announced, some are changed or gone", len(before), id)
	}
}

//e2e:shared 4
func TestAnOperatorEmptiesFullStores(t *testing.T) {
	for _, tc := range []struct {
		unit string
		fill func(smallDisk, int64)
		low  int64 // too little for one more room, and enough for the live ones to go on
	}{
		{"bytes", smallDisk.fillBytes, 32 << 20},
		{"inodes", smallDisk.fillInodes, 700},
	} {
		t.Run(tc.unit, func(t *testing.T) {
			t.Parallel()
			c := planCell(t)
			stores := c.ofRole(ledger.Store)
			disks := onSmallDisks(t, space.Amount{Bytes: 96 << 20, Inodes: 3000}, stores)
			fill := func(leave int64) {
				for _, d := range disks {
					tc.fill(d, leave)
				}
			}
			onDisks := func(id room.ID) bool {
				return slices.ContainsFunc(stores, func(n *manualNode) bool {
					return slices.ContainsFunc(must(filepath.Glob(filepath.Join(n.dir, "packs", "*", "*"))), func(path string) bool {
						pack, _ := os.ReadFile(path) // It may have just been erased.
						return bytes.Contains(pack, []byte(id))
					})
				})
			}
			startNodes(c.nodes...)
			awaitReady(c.nodes...)

			// The old recording has packs of its own. The other rooms are enough to share theirs.
			old := c.openShow(1)
			c.awaitProgress(old, 4)
			oldSegments := c.end(old)
			held, cut := c.openShow(2), c.openShow(1)
			var doomed []room.ID
			for range 4 {
				doomed = append(doomed, c.openQuietRoom())
			}

			t.Log("admission closes while the feeds still run")
			fill(tc.low)
			c.awaitRefusal("the stores are short of " + tc.unit)
			c.awaitProgress(held, 2)

			t.Log("another program takes all that is left, and the stores restart")
			fill(0)
			c.awaitDisks("full", stores...)
			killNodes(stores...)
			fill(0)
			startNodes(stores...)
			for _, n := range stores {
				n.awaitLog("msg=up")
			}
			c.awaitDisks("full", stores...)
			stores[0].awaitFull()
			asked := time.Now()
			c.awaitOutput("room end "+string(cut), "ended")
			answered := time.Now()
			heldBefore, cutBefore := c.announced(held), c.announced(cut)

			t.Log("deleting frees bytes and inodes")
			c.awaitOutput("room recordings", fmt.Sprintf(`SIZE %s ended \S+ %ds .* %s live`, old, oldSegments, held))
			packs := filepath.Join(stores[0].dir, "packs")
			before := usage(packs)
			c.awaitOutput("room delete "+string(old), "is deleted")
			eventually(t, "the old recording to be erased", func() bool { return !onDisks(old) })
			// A segment has 100 KB in two packs. The tombstone and the record of emptied packs take a little back.
			want := space.Amount{Bytes: 80_000 * int64(oldSegments), Inodes: int64(oldSegments)}
			if freed := before.Minus(usage(packs)); !freed.Covers(want) {
				t.Errorf("deleting %d segments freed %d bytes and %d inodes", oldSegments, freed.Bytes, freed.Inodes)
			}
			for _, id := range doomed {
				fill(0)
				c.endAndDelete(id)
			}
			eventually(t, "the shared packs to be rewritten", func() bool { return !slices.ContainsFunc(doomed, onDisks) })

			t.Log("an ended room's feed waits with the live one's")
			time.Sleep(time.Until(answered.Add(12 * time.Second)))
			if now, _ := c.segments(held); now != len(heldBefore) {
				t.Fatalf("the stores were not full: the feed went from %d segments to %d", len(heldBefore), now)
			}

			t.Log("with space, the held feed goes on and admission opens")
			for _, d := range disks {
				d.clear()
			}
			c.awaitProgress(held, 3)
			c.awaitDisks("ok", stores...)
			awaitReady(stores...)
			for _, url := range c.API { // Each control node hears heartbeats on its own.
				c.awaitOutput("capacity --api "+url, `synthetic +standard +4 +[1-9]`)
			}
			c.openQuietRoom()
			c.wantUnchanged(held, heldBefore)
			c.wantUnchanged(cut, cutBefore)
			expectKeptUntil(t, c.lastMoves(cut)[0], asked, answered)
			segments, _ := c.segments(cut)
			c.checkRecording(cut, segments)
			eventually(t, "the deleted rooms' late parts to be erased", func() bool { return !slices.ContainsFunc(doomed, onDisks) })
		})
	}
}

// Two disks fill, so a feed's last parts are on one store when the cell stops. The reserves take their second copies.
// Once those are gone too, every node says that the cell waits for space.
//
//e2e:shared 2
func TestACellThatStopsWithFullStoresStarts(t *testing.T) {
	c := planCell(t)
	stores := c.ofRole(ledger.Store)
	disks := onSmallDisks(t, space.Amount{Bytes: 256 << 20, Inodes: 20_000}, stores[1:])
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	id := c.openShow(1)
	stopFull := func(spoil func(store *manualNode)) {
		c.awaitProgress(id, 2)
		killNodes(stores[1:]...)
		packs := packsIn(stores[0].dir)
		eventually(t, "a pack with one copy", func() bool { return packsIn(stores[0].dir) > packs })
		time.Sleep(time.Second) // That may have been a third copy.
		killNodes(c.nodes...)
		for i, d := range disks {
			spoil(stores[1+i])
			d.fillBytes(0)
		}
		startNodes(c.nodes...)
	}
	makeSpace := func() {
		for _, d := range disks {
			d.clear()
		}
		awaitReady(c.nodes...)
	}

	stopFull(func(*manualNode) {})
	c.awaitOutput("room recordings", string(id))
	makeSpace()

	stopFull(func(store *manualNode) { shell(t, "rm -r %s/reserve", store.dir) })
	for _, n := range c.ofRole(ledger.Store, ledger.Control) {
		n.awaitUnready("waits for space")
	}
	makeSpace()
	c.awaitProgress(id, 2)
}

//e2e:shared 4
func TestFullControlDisksLoseNoLogAndRecoverByThemselves(t *testing.T) {
	c := planCell(t)
	controls := c.ofRole(ledger.Control)
	disks := onSmallDisks(t, space.Amount{Bytes: 224 << 20, Inodes: 400}, controls)
	// The second disk runs out of inodes, and the others out of bytes.
	fill := func(which ...int) {
		for _, i := range which {
			[]func(smallDisk, int64){smallDisk.fillBytes, smallDisk.fillInodes}[i%2](disks[i], 0)
		}
	}
	reserves := func(i int) string { return filepath.Join(controls[i].dir, "ledger", "reserve") }
	// restartWithoutReserves plays a program that has also taken the space that the members released.
	restartWithoutReserves := func(which ...int) {
		t.Helper()
		for _, i := range which {
			killNodes(controls[i])
			check(os.RemoveAll(reserves(i)))
			fill(i)
		}
		for _, i := range which {
			controls[i].start()
			controls[i].awaitLog("the disk is full, and the ledger's log on it is intact: free ")
			if logs := must(filepath.Glob(filepath.Join(controls[i].dir, "ledger", "*", "member", "wal", "*.wal"))); len(logs) == 0 {
				t.Fatalf("%s has deleted its log", controls[i].name)
			}
		}
	}
	// A member takes its reserves a moment after it has begun to vote.
	awaitReserves := func() {
		awaitReady(controls...)
		for i := range controls {
			eventually(t, "the reserves", func() bool { return usage(reserves(i)).Covers(space.Amount{Bytes: 100 << 20, Inodes: 48}) })
		}
	}
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	show, doomed := c.openShow(2), c.openQuietRoom()

	t.Log("one full disk stops neither the feed nor admission, and its member joins once there is space")
	restartWithoutReserves(0)
	c.awaitDisks("full", controls[0])
	controls[0].awaitFull()
	c.awaitProgress(show, 1)
	c.openQuietRoom()
	disks[0].clear()
	awaitReserves()

	t.Log("with all disks full admission closes, and rooms can be ended and deleted")
	fill(0, 1, 2)
	c.awaitRefusal("the control nodes' disks are nearly full")
	c.endAndDelete(doomed)
	c.awaitProgress(show, 1)

	t.Log("a cold start on full disks uses the reserves")
	before := c.announced(show)
	killNodes(controls...)
	fill(0, 1, 2)
	startNodes(controls...)
	awaitReady(controls...)
	c.awaitProgress(show, 1)

	t.Log("a cold start with no reserves waits for space")
	killNodes(controls...)
	restartWithoutReserves(0, 1, 2)
	for _, d := range disks {
		d.clear()
	}
	awaitReady(controls...)
	c.awaitProgress(show, 1)
	c.openQuietRoom()
	c.wantUnchanged(show, before)
	c.awaitUnserved(doomed)
	for _, n := range controls {
		if log := must(os.ReadFile(n.logFile())); regexp.MustCompile(`cannot be used|damaged=\S*\[\S*\d`).Match(log) {
			t.Errorf("%s has called a log damaged:\n%s", n.name, log)
		}
	}
}

// etcd ends its process when a write fails. Here another program takes all that the member
// releases, while the ledger is written to until the member's preallocated files run out.
//
//e2e:shared 4
func TestAMemberWhoseWriteFailsComesBackWithoutASupervisor(t *testing.T) {
	c := planCell(t)
	controls := c.ofRole(ledger.Control)
	victim, disk := controls[2], onSmallDisks(t, space.Amount{Bytes: 256 << 20, Inodes: 400}, controls[2:])[0]
	startNodes(controls...)
	awaitReady(controls...)
	identity := must(mesh.NewIdentity(must(mesh.ReadSecret(c.secretFile())), "test"))
	kv := must(ledger.Dial(ledger.Config{Endpoints: must(member.Endpoints(c.join)), TLS: identity.TLS()}))
	defer kv.Close()

	var acknowledged int64
	eventually(t, "a write of etcd's to fail", func() bool {
		disk.fillBytes(0)
		if res, err := kv.Do(t.Context(), ledger.Txn{Then: []ledger.Op{ledger.Put("ballast", make([]byte, 1<<20))}}); err == nil {
			acknowledged = res.Rev
		}
		return bytes.Contains(must(os.ReadFile(victim.logFile())), []byte("restarting, because the disk is full"))
	})
	disk.clear()
	awaitReady(controls...)
	eventually(t, "the last acknowledged write", func() bool {
		res, err := kv.Do(t.Context(), ledger.Txn{Then: []ledger.Op{ledger.Get("ballast")}})
		return succeeded(err) && res.Ops[0].Entry().Rev >= acknowledged
	})
}
