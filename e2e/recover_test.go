package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/media/synthetic"
	"kiteline.dev/kiteline/internal/node"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/relay/packetlog"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/store/disk"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/mesh"
)

// runRecover runs `kiteline recover`, and returns all that it printed.
func runRecover(t *testing.T, args ...string) (string, error) {
	out, err := exec.Command(kiteline, append([]string{"recover"}, args...)...).CombinedOutput()
	t.Logf("kiteline recover %s:\n%s", strings.Join(args, " "), out)
	return string(out), err
}

func (c *manualCell) recover(flags ...string) (string, error) {
	flags = append(flags, "--secret-file", c.secretFile(), "--join", strings.Join(c.join, ","))
	for _, n := range c.ofRole(ledger.Store) {
		flags = append(flags, "--store", n.addr())
	}
	return runRecover(c.t, flags...)
}

// recordings holds what viewers were given of each room, segment by segment.
type recordings map[room.ID][][]byte

// checkRecovered checks that a room which was live has ended with the segments that were
// announced, and returns them.
func (c *cell) checkRecovered(id room.ID, before [][]byte) [][]byte {
	c.t.Helper()
	c.awaitEnded(id)
	after := c.announced(id)
	if len(after) < len(before) {
		c.t.Errorf("room %s had %d segments, and has %d after the recovery", id, len(before), len(after))
	}
	if common := min(len(before), len(after)); !slices.EqualFunc(before[:common], after[:common], bytes.Equal) {
		c.t.Errorf("a segment of room %s has changed", id)
	}
	var rest []string // A recovery may end a feed in mid-segment.
	if half := fmt.Sprint(len(after), ".0.m4s"); bytes.Contains(download(c.t, c.file(id, "replay.m3u8")), []byte("\n"+half)) {
		rest = append(rest, half)
	}
	c.checkRecording(id, len(after), rest...)
	return after
}

// checkKickHolds checks that a recovered room has all the segments that were announced before a kick,
// and that the guest is in no part that starts after it.
func (c *cell) checkKickHolds(id room.ID, announced int, guest room.Speaker, kicked time.Time) {
	c.t.Helper()
	segments := c.announced(id)
	if len(segments) < announced {
		c.t.Errorf("%d segments were announced before the kick, and %d are recovered", announced, len(segments))
	}
	if half, ok := tryDownload(c.file(id, fmt.Sprint(len(segments), ".0.m4s"))); ok {
		segments = append(segments, half)
	}
	var reader synthetic.Reader
	seen := false
	for _, part := range synthetic.Split(slices.Concat(segments...)) {
		frames := must(reader.Read(part)).Frames
		for _, frame := range frames {
			present := slices.ContainsFunc(frame.Inputs, func(in synthetic.Input) bool { return in.Seat == int(guest-room.Host) })
			if late := frames[0].At.UTC().Sub(kicked); present && late >= 0 {
				c.t.Fatalf("the guest is in a part that starts %v after their kick", late)
			}
			seen = seen || present
		}
	}
	if !seen {
		c.t.Error("the guest is nowhere in the recording")
	}
}

// checkWhole checks that rooms which had ended are exactly as they were.
func (c *cell) checkWhole(ended recordings) {
	c.t.Helper()
	for id, before := range ended {
		c.awaitEnded(id)
		if after := c.announced(id); !slices.EqualFunc(before, after, bytes.Equal) {
			c.t.Errorf("room %s had ended with %d segments, and now has %d or other ones", id, len(before), len(after))
		}
	}
}

func (c *cell) awaitEnded(id room.ID) {
	c.t.Helper()
	eventually(c.t, "room "+string(id)+" to be served as ended", func() bool {
		replay, _ := tryDownload(c.file(id, "replay.m3u8"))
		return bytes.HasSuffix(replay, []byte("#EXT-X-ENDLIST\n"))
	})
}

// savedParts returns one past the highest part of a room on the disk of a store.
func savedParts(store *manualNode, id room.ID) (next feed.Part) {
	d := disk.ReadOnly(store.dir)
	for _, packRange := range must(d.Ranges()) {
		for _, seq := range must(d.List(packRange)) {
			data, _ := os.ReadFile(d.Path(packRange.Pack(seq))) // It may have been collected since.
			next = max(next, partsIn(packRange.Pack(seq), data, id))
		}
	}
	return next
}

// savedParts is the same for the bucket.
func (s ceph) savedParts(id room.ID) (next feed.Part) {
	for _, key := range s.keys() {
		var name feed.PackID
		if _, err := fmt.Sscanf(path.Base(path.Dir(key))+"/"+path.Base(key), "%x/%d", &name.Writer, &name.Seq); err == nil {
			next = max(next, partsIn(name, s.get(key), id))
		}
	}
	return next
}

func partsIn(name feed.PackID, data []byte, id room.ID) (next feed.Part) {
	entries, _ := pack.Contents(name, data)
	for _, e := range entries {
		if e.Room == id && e.Kind == pack.Part {
			next = max(next, e.Part+1)
		}
	}
	return next
}

// nextPart returns the first part of a live room that has not been announced.
func (c *cell) nextPart(id room.ID) feed.Part {
	_, hint, _ := strings.Cut(string(download(c.t, c.file(id, "index.m3u8"))), "#EXT-X-PRELOAD-HINT:TYPE=PART,URI=")
	var segment, index feed.Part
	must(fmt.Sscanf(hint, `"%d.%d.m4s"`, &segment, &index))
	return segment*feed.PartsPerSegment + index
}

// awaitUncommitted waits until a mixer that has no ledger has saved a part that was not announced, and all else that it will.
// It should save no part that a kick could refuse, so the rest of the wait is to show that it does not.
func awaitUncommitted(t *testing.T, unannounced feed.Part, saved func() feed.Part) {
	t.Helper()
	eventually(t, "an uncommitted part to be saved", func() bool { return saved() > unannounced })
	time.Sleep(2 * feed.SegmentDuration)
}

// removeHead takes a room's head out of the ledger, behind the cell's back.
func (c *manualCell) removeHead(id room.ID) {
	flags := node.Flags{Join: c.join}
	kv := must(flags.DialLedger(must(mesh.NewIdentity(must(mesh.ReadSecret(c.secretFile())), "test"))))
	defer kv.Close()
	eventually(c.t, "the ledger to answer", func() bool {
		_, err := kv.Do(c.t.Context(), ledger.Txn{Then: []ledger.Op{ledger.Delete(ledger.HeadKey(id))}})
		return succeeded(err)
	})
}

// awaitAttested waits until a room's relay has on its disk that somebody was on air until a time.
func (c *manualCell) awaitAttested(id room.ID, until time.Time) {
	c.t.Helper()
	relay := c.node(must(c.operator.Room(c.t.Context(), id)).Relay)
	eventually(c.t, "the relay to read the seats", func() bool {
		var logs map[room.ID]room.AirLog
		data, _ := os.ReadFile(filepath.Join(relay.dir, packetlog.AirFile)) // It may not be there yet.
		return len(data) > 4 && json.Unmarshal(data[4:], &logs) == nil &&
			slices.ContainsFunc(logs[id].Revocations, func(x room.Revocation) bool { return x.Relayed.UTC().After(until) })
	})
}

// openWithKey asks for a room under an idempotency key, until control gives a final answer.
func (c *cell) openWithKey(key string) (answer struct {
	ID   room.ID
	Code api.Code
},
) {
	c.t.Helper()
	eventually(c.t, "an answer to the opening of a room", func() bool {
		r := must(http.NewRequestWithContext(c.t.Context(), http.MethodPost, c.API[0]+"/v1/rooms", strings.NewReader(`{"engine": "synthetic"}`)))
		r.Header = http.Header{"Authorization": {"Bearer " + c.AdminToken}, "Idempotency-Key": {key}}
		res := must(http.DefaultClient.Do(r))
		defer res.Body.Close()
		check(json.NewDecoder(res.Body).Decode(&answer))
		return res.StatusCode < http.StatusInternalServerError
	})
	return answer
}

// One cell goes through three disasters, and keeps all its earlier recordings through each.
//
//e2e:cores 4
func TestRecoverRebuildsTheLedgerFromTheStores(t *testing.T) {
	c := startOpenManualCell(t)
	controls, stores := c.ofRole(ledger.Control), c.ofRole(ledger.Store)
	wipe := func(nodes ...*manualNode) {
		for _, n := range nodes {
			check(os.RemoveAll(n.dir))
		}
	}
	mustRecover := func(flags ...string) {
		t.Helper()
		if _, err := c.recover(flags...); err != nil {
			t.Fatal(err)
		}
	}
	mustRefuse := func(why string, flags ...string) {
		t.Helper()
		if out, err := c.recover(flags...); err == nil || !strings.Contains(out, why) {
			t.Fatalf("the command should have refused with %q", why)
		}
	}

	t.Log("Every control disk is lost. One store was down for a deletion, and a kick has fenced off saved parts.")
	kicked, deleted := c.openShow(3), c.openShow(1)
	keyed := c.openWithKey("once").ID
	mustRefuse("nothing to recover", "--force")
	// While the stores are frozen, the parts with the guest in them wait to be saved. The kick then fences them off.
	kickBehindTheStores := func(guest room.Speaker, frozen ...*manualNode) (asked time.Time) {
		signalNodes(syscall.SIGSTOP, frozen...)
		time.Sleep(2 * time.Second)
		asked = time.Now()
		c.kickUnconfirmed(kicked, guest)
		return asked
	}
	kickBehindTheStores(3, stores...)
	signalNodes(syscall.SIGCONT, stores...)
	c.letRun(kicked, 9) // The parts are mixed again, and the head gets an index page.
	c.end(keyed)
	c.end(deleted)
	kept := recordings{keyed: c.announced(keyed)}
	killNodes(stores[2])
	// A store that cannot find a room's head, as an older binary could not, must not erase it along with a deleted one.
	had := [...]feed.Part{savedParts(stores[0], keyed), savedParts(stores[1], keyed)} // One of the two may lack its last packs.
	c.removeHead(keyed)
	c.deleteRecording(deleted)
	eventually(t, "two stores to erase it", func() bool { return savedParts(stores[0], deleted)+savedParts(stores[1], deleted) == 0 })
	has := [...]feed.Part{savedParts(stores[0], keyed), savedParts(stores[1], keyed)}
	if has[0] < had[0] || has[1] < had[1] || max(has[0], has[1]).Segment() < uint64(len(kept[keyed])) {
		t.Fatalf("a recording that nobody had deleted is erased: the stores had %v of its parts, and have %v", had, has)
	}

	before := c.announced(kicked)
	kickedAt := kickBehindTheStores(2, stores[:2]...).Add(api.HedgeAfter) // An answer would be overdue by then.
	announced, _ := c.segments(kicked)
	next := c.nextPart(kicked)
	spoken := time.Now() // The kick is in force, and no later part can be recovered.
	attested := spoken.Add(2 * time.Second)
	c.awaitAttested(kicked, attested)
	killNodes(controls...)
	signalNodes(syscall.SIGCONT, stores[:2]...)
	awaitUncommitted(t, next, func() feed.Part { return savedParts(stores[0], kicked) })
	wipe(controls...)
	startNodes(append(controls, stores[2])...)
	stores[2].awaitLog("refusing the ledger")
	if savedParts(stores[2], deleted) == 0 {
		t.Fatal("the store that missed the deletion should still have the recording's bytes")
	}

	packs := filesIn(filepath.Join(stores[2].dir, "packs"))
	if mustRecover("--dry-run"); !maps.Equal(packs, filesIn(filepath.Join(stores[2].dir, "packs"))) {
		t.Error("a dry run has changed a store's packs")
	}
	mustRecover()
	awaitReady(c.nodes...)
	kept[kicked] = c.checkRecovered(kicked, before)
	c.checkKickHolds(kicked, announced, 2, kickedAt)
	lastKept := func(who room.Speaker, kind media.Kind) time.Time {
		return slices.MaxFunc(c.keptTimes(kicked, who, kind), time.Time.Compare)
	}
	eventually(t, "the relays to hand in all that they had attested", func() bool { // The host pauses, but their camera does not.
		return attested.Sub(lastKept(room.Host, media.Video)) < 500*time.Millisecond // A store leaves 300 ms for the relays' clocks.
	})
	c.awaitNoBacklog()
	for _, kind := range []media.Kind{media.Audio, media.Video} {
		if late := lastKept(2, kind).Sub(spoken); late > room.NoticeTime {
			t.Errorf("the guest's track goes on for %v after their kick", late)
		}
	}
	c.checkWhole(kept)
	c.awaitUnserved(deleted)
	eventually(t, "every store to erase the deleted recording", func() bool { return !c.onDisks([]byte(deleted)) })
	if again := c.openWithKey("once"); again.Code != api.KeyReused {
		t.Errorf("the key of a recovered room gives %+v", again)
	}
	mustRefuse("nothing to recover")

	t.Log("The control disks are rolled back, the mixer dies with them, and a store is absent.")
	known := c.openShow(1)
	backups := backUp(t, controls...)
	unknown := c.openShow(1)
	c.deleteRecording(keyed) // from the catalog
	delete(kept, keyed)
	c.letRun(unknown, 4)
	live := recordings{known: c.announced(known), unknown: c.announced(unknown)}
	killNodes(slices.Concat(c.ofRole(ledger.Control, ledger.Mixer), stores[:2])...)
	for i, n := range controls {
		n.dir = backups[i]
	}
	startNodes(c.ofRole(ledger.Control, ledger.Mixer)...)
	stores[2].awaitLog("has gone backward")
	mustRefuse("2 stores are absent", "--wait=2s")
	stores[1].start()
	stores[1].awaitLog("refusing the ledger")
	mustRecover("--wait=2s")
	stores[0].start()
	awaitReady(c.nodes...)
	c.checkWhole(kept)
	for id, before := range live {
		kept[id] = c.checkRecovered(id, before)
	}
	c.awaitUnserved(keyed)
	c.awaitUnserved(deleted)

	t.Log("All is lost but a copy of one store's folder.")
	for _, n := range stores {
		eventually(t, n.name+" to have every pack", func() bool {
			metrics, _ := tryDownload("http://" + n.debugAddr() + "/metrics")
			return bytes.Contains(metrics, []byte("\nkiteline_store_wanting_packs 0\n"))
		})
	}
	killNodes(c.nodes...)
	backup := copyDir(t, stores[1].dir)
	wipe(c.nodes...)
	stores[1].dir = backup
	startNodes(c.nodes...)
	mustRecover()
	awaitReady(c.nodes...)
	c.checkWhole(kept)
	c.awaitUnserved(keyed)
	for id, segments := range kept {
		eventually(t, "a wiped store to copy the recordings", func() bool { return savedParts(stores[0], id).Segment() >= uint64(len(segments)) })
	}
	fresh := c.openShow(1)
	c.checkRecording(fresh, c.end(fresh))
}

// recoverOnS3 takes a cell of `kiteline up` through the rollback and then the loss of its control disks.
func (c *cell) recoverOnS3(s3 ceph, kept recordings, deleted room.ID) {
	t := c.t
	controls := must(filepath.Glob(filepath.Join(c.dir, "control-?")))
	c.stop()
	var backups []string
	for _, dir := range controls {
		backups = append(backups, copyDir(t, dir))
	}
	c.start()

	for _, restored := range []bool{true, false} {
		live := c.openShow(2)
		c.letRun(live, 3)
		before := c.announced(live)
		// While S3 is frozen, the parts with the guest in them wait to be saved. The kick then fences them off.
		check(s3.gateway.Signal(syscall.SIGSTOP))
		time.Sleep(2 * time.Second)
		kicking, giveUp := context.WithCancel(t.Context())
		go c.operator.Change(kicking, live, room.Kick, 2) //nolint:errcheck // It is not acknowledged while S3 is frozen.
		eventually(t, "the kick to be in force", func() bool { r := must(c.operator.Room(t.Context(), live)); return !r.State.Admits(2) })
		kickedAt := time.Now()
		giveUp()
		announced, _ := c.segments(live)
		next := c.nextPart(live)
		for _, dir := range controls {
			check(syscall.Kill(c.pid(filepath.Base(dir)), syscall.SIGSTOP))
		}
		check(s3.gateway.Signal(syscall.SIGCONT))
		awaitUncommitted(t, next, func() feed.Part { return s3.savedParts(live) })
		c.stop()
		// On S3 no node needs its disk, so the bucket is the only witness.
		for _, dir := range must(filepath.Glob(filepath.Join(c.dir, "*-?"))) {
			check(os.RemoveAll(dir))
		}
		for i := 0; restored && i < len(controls); i++ {
			check(os.Rename(backups[i], controls[i]))
		}
		if _, err := runRecover(t, "--dir", c.dir, "--port", strconv.Itoa(c.port)); err != nil {
			t.Fatal(err)
		}
		c.start()
		c.checkWhole(kept)
		kept[live] = c.checkRecovered(live, before)
		c.checkKickHolds(live, announced, 2, kickedAt)
		c.awaitUnserved(deleted)
	}
	if out, err := runRecover(t, "--dir", c.dir); err == nil || !strings.Contains(out, "nothing to recover") {
		t.Error("the command should have refused a healthy cell")
	}
}
