package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/bucket"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
)

func TestCellsOfEverySizeKeepUpToThreeCopies(t *testing.T) {
	for _, stores := range []int{1, 2, 3, 5} {
		c := newCell(t, stores)
		c.save(8)
		c.readAll()
		c.converge(func(uint64) int { return min(3, stores) })
	}
}

func TestASilentStoreStopsNeitherWritesNorReads(t *testing.T) {
	c := newCell(t, 3)
	c.save(6)
	c.silence(0)
	c.readAll()
	c.client = bucket.OpenDisks(c.node("a mixer that has not noticed", ""))
	c.save(12)
	c.readAll()

	c.start(0, c.stores[0].dir, Config{})
	c.converge(three)
}

// No store has the whole pack sound, and one is silent. Each read must still find its own entry.
func TestReadsOfOnePackAtOnceEachFindASoundCopy(t *testing.T) {
	c := newCell(t, 3)
	b, refs := pack.NewBuilder(feed.PackID{Writer: writer}), make([]feed.Ref, 100)
	for i := range refs {
		refs[i] = b.Add(pack.Label{Room: "r", Kind: pack.Part, Part: feed.Part(i)}, []byte(strings.Repeat("x", i+1)))
	}
	p := b.Finish()
	for i, m := range c.stores {
		c.must(c.client.Pass(t.Context(), m.name, p))
		c.start(i, m.dir, Config{}) // so that reads come from the disks
	}
	c.refs = refs[:1]
	for i, ref := range refs {
		c.rot(1+i%2, 0, ref.Offset)
	}
	c.silence(0)
	c.must(atOnce(len(refs), len(refs), func(i int) error {
		data, err := c.client.Read(t.Context(), refs[i])
		if err == nil && len(data) != i+1 {
			t.Errorf("read %d gets %q", i, data)
		}
		return err
	}))
}

func TestASilentStoreIsReported(t *testing.T) {
	c := newCell(t, 3)
	c.silence(1)
	for began := time.Now(); !slices.Contains(c.client.Unreachable(), "store-1"); time.Sleep(50 * time.Millisecond) {
		if c.save(1); time.Since(began) > time.Minute {
			t.Fatal("the silent store is not among the unreachable")
		}
	}
}

func TestOneCopyIsNotEnough(t *testing.T) {
	c := newCell(t, 3)
	c.stores[0].stop()
	c.stores[1].stop()
	for _, m := range c.stores[:2] {
		c.listenAs(m.name).Close()
	}
	if err := c.client.Write(t.Context(), c.nextPack()); err == nil {
		t.Error("a pack was acknowledged by one store of three")
	}
}

func TestADiskThatFallsBehindStillPassesPacksOn(t *testing.T) {
	c := newCell(t, 3)
	c.must(c.stores[0].unsynced.Acquire(t.Context(), maxUnsynced))
	c.save(12)
	c.stores[0].unsynced.Release(maxUnsynced)
	c.converge(three)
}

func TestFullDisksRefuseClearlyAndLoseNothing(t *testing.T) {
	c := newCell(t, 3)
	c.save(4)
	c.converge(three)
	c.start(0, c.stores[0].dir, Config{KeepFree: 100})
	c.save(4)
	c.start(1, c.stores[1].dir, Config{KeepFree: 100})
	c.readAll()
	if err := c.client.Write(t.Context(), c.nextPack()); err == nil || !strings.Contains(err.Error(), "the disk is full") {
		t.Errorf("a write to two full disks gives %v", err)
	}
	if free := c.stores[0].report().DiskFree; free != 0 {
		t.Errorf("a full disk reports %d bytes free", free)
	}
}

func TestDisksThatComeBackEmptyOrOldAreRefilled(t *testing.T) {
	c := newCell(t, 3)
	c.save(5)
	c.converge(three)
	old := t.TempDir()
	c.must(os.CopyFS(old, os.DirFS(c.stores[1].dir)))
	c.save(5)
	c.converge(three)

	c.start(0, t.TempDir(), Config{})
	c.start(1, old, Config{})
	c.readAll()
	c.converge(three)
}

func TestRotIsNeverServedAndIsFoundUnread(t *testing.T) {
	c := newCell(t, 3)
	c.save(6)
	c.converge(three)
	for seq, ref := range c.refs {
		c.rot(0, uint64(seq), ref.Offset)
		c.rot(1, uint64(seq), ref.Offset)
	}
	// Pack 0 is now sound on no disk, though each of its entries is on some.
	c.rot(2, 0, 0)
	for i, m := range c.stores {
		c.start(i, m.dir, Config{}) // so that reads come from the disks
	}
	c.readAll()
	for _, m := range c.stores {
		scrubber := newScrubber(m.store)
		c.must(scrubber.scrub(t.Context()))
		c.must(scrubber.scrub(t.Context()))
	}
	c.converge(three)
}

func TestOnlyPacksThatCanNeverBeCommittedAreCollected(t *testing.T) {
	c := newCell(t, 3)
	c.save(2)
	orphan := c.nextPack()
	c.must(c.client.Write(t.Context(), orphan))
	c.save(2)
	stranger := pack.NewBuilder(feed.PackID{Writer: writer + 1}).Finish()
	c.must(c.client.Write(t.Context(), stranger))

	allButOrphan := func(seq uint64) int {
		if seq == orphan.ID.Seq {
			return 0
		}
		return 3
	}
	c.converge(allButOrphan)
	if _, err := ledger.Commit(t.Context(), c.kv, orphan.ID, nil); !errors.Is(err, ledger.ErrVoid) {
		t.Errorf("committing a collected pack gives %v", err)
	}
	if c.holders(stranger.ID) < bucket.Quorum {
		t.Error("a pack from another ledger was deleted")
	}

	// Its writer wakes from a pause, and sends it again.
	c.must(c.client.Write(t.Context(), orphan))
	c.converge(allButOrphan)
}

// In a copy of the ledger from a moment before, the pack's mixer could still commit it.
func TestAVoidPackIsKeptUntilTheSuperblocksShowThat(t *testing.T) {
	c := newCell(t, 3)
	hasSuperblock := false
	for _, m := range c.stores {
		m.auditor.witness = func(context.Context) bool { return hasSuperblock }
	}
	c.must(c.client.Write(t.Context(), c.nextPack()))
	for c.holders(c.refs[0].Pack) < 3 {
		time.Sleep(time.Millisecond)
	}
	c.converge(three)
	c.converge(three)
	if voids, err := ledger.Voids(t.Context(), c.kv, writer, 0, 1); len(voids) != 1 {
		t.Fatalf("the pack is not void (%v)", err)
	}
	hasSuperblock = true
	c.converge(func(uint64) int { return 0 })
}

func TestANewStoreTakesItsShare(t *testing.T) {
	c := newCell(t, 3)
	c.save(30)
	c.converge(three)
	c.stores = append(c.stores, nil)
	c.start(3, t.TempDir(), Config{})
	c.converge(three)
	for _, ref := range c.refs {
		homes := bucket.Homes(ref.Pack, c.mirror.Nodes(ledger.Store))
		for _, m := range c.stores {
			_, err := os.Stat(m.disk.Path(ref.Pack))
			if home := slices.ContainsFunc(homes, func(n ledger.Node) bool { return n.Name == m.name }); home != (err == nil) {
				t.Errorf("%s is a home of pack %s: %v; reading it there gives %v", m.name, ref.Pack, home, err)
			}
		}
	}
}

func TestADrainWaitsUntilTheOthersHoldEverything(t *testing.T) {
	c := newCell(t, 3)
	c.save(3)
	c.start(1, t.TempDir(), Config{})
	if c.stores[0].dispensable(t.Context()) == nil {
		t.Error("a store may stop while a peer's disk is empty")
	}
	c.converge(three)
	c.must(c.stores[0].dispensable(t.Context()))
}

func TestAStoreIsDrainedBesideAFullOneOfFour(t *testing.T) {
	c := newCell(t, 4)
	c.start(3, t.TempDir(), Config{KeepFree: 100})
	c.save(20)
	for _, m := range c.stores[:3] { // A write may miss one home, which fetches the pack by itself.
		c.must(m.auditor.audit(t.Context()))
	}
	for round := 0; c.stores[0].dispensable(t.Context()) != nil; round++ {
		if round == 20 {
			t.Fatal(c.stores[0].dispensable(t.Context()))
		}
		time.Sleep(50 * time.Millisecond)
	}
}

func TestAPackThatIsPassedOnAfterADeletionIsErased(t *testing.T) {
	c := newCell(t, 3)
	c.save(2)
	c.converge(three)
	m, id := c.stores[0], c.refs[0].Pack
	whole, err := os.ReadFile(m.disk.Path(id))
	c.must(errors.Join(err, m.disk.Delete(id)))
	c.delete("last")
	c.must(m.eraser.erase(t.Context()))
	c.must(m.save(id, whole))
	c.must(m.eraser.erase(t.Context()))
	if data, _ := os.ReadFile(m.disk.Path(id)); bytes.Contains(data, []byte("part 0")) {
		t.Error("the deleted recording is back on the disk")
	}
}

func TestAStoreAtAnothersOldAddressDoesNotCountTwice(t *testing.T) {
	c := newCell(t, 3)
	c.save(3)
	c.converge(three)
	gone, _ := c.mirror.Node("store-2")
	other, _ := c.mirror.Node("store-1")
	gone.Addr = other.Addr
	_, err := ledger.Register(t.Context(), c.kv, gone)
	c.must(err)
	c.mirror.Apply(c.kv.Since(ledger.StatePrefix, c.mirror.Rev()))
	if c.stores[0].dispensable(t.Context()) == nil {
		t.Error("a store may stop while one other holds its packs")
	}
}

func TestADrainDoesNotWaitForPacksThatTheLedgerDoesNotKeep(t *testing.T) {
	c := newCell(t, 3)
	stray := pack.NewBuilder(feed.PackID{Writer: writer + 1})
	stray.Add(pack.Label{Kind: pack.Tombstone}, make([]byte, 16))
	p := stray.Finish()
	c.must(c.stores[0].save(p.ID, slices.Concat(p.Chunks...)))
	c.must(c.stores[0].dispensable(t.Context()))
}

func TestAStoreIsNotWholeUntilAnAuditFindsNothingMissing(t *testing.T) {
	c := newCell(t, 3)
	c.save(3)
	c.converge(three)
	c.save(2) // These are committed, and not settled yet.
	c.start(0, t.TempDir(), Config{})
	m := c.stores[0]
	expect := func(wanting string, ready bool) {
		t.Helper()
		if got := fmt.Sprint(testutil.ToFloat64(m.metrics.wanting)); got != wanting || (m.unready() == nil) != ready {
			t.Fatalf("the store wants %s packs, and should want %s; it is unready: %v", got, wanting, m.unready())
		}
	}
	expect("NaN", false)
	c.must(m.auditor.audit(t.Context()))
	expect("5", true)
	for _, ref := range c.refs {
		if _, err := os.Stat(m.disk.Path(ref.Pack)); err != nil {
			t.Errorf("the store is ready: %v", err)
		}
	}
	c.must(m.auditor.audit(t.Context()))
	expect("0", true)

	c.start(0, t.TempDir(), Config{})
	c.silence(1)
	c.silence(2)
	m = c.stores[0]
	_ = m.auditor.audit(t.Context())
	expect("5", false)
}

func TestANewStoreIsNotWholeBeforeItsMirrorListsIt(t *testing.T) {
	c := newCell(t, 3)
	c.save(1)
	s, err := open(t.Context(), c.node("store-3", t.TempDir()), c.kv, Config{})
	c.must(errors.Join(err, newAuditor(s, witnessed).audit(t.Context())))
	if s.unready() == nil || testutil.ToFloat64(s.metrics.wanting) == 0 {
		t.Error("it says that it is")
	}
}

func TestAStoreCoversAnAbsentOneAsSoonAsItHasCopiedItsShare(t *testing.T) {
	c := newCell(t, 4)
	c.save(20)
	c.converge(three)
	absent, _ := c.mirror.Node("store-3")
	_, err := c.kv.Do(t.Context(), ledger.SetState(absent, ledger.Down))
	c.must(err)
	c.mirror.Apply(c.kv.Since(ledger.StatePrefix, c.mirror.Rev()))
	for _, m := range c.stores[:3] {
		m.auditor.downSince[absent.Name] = time.Now().Add(-absentAfter)
		if c.must(m.auditor.audit(t.Context())); !slices.Contains(m.report().Covers, absent.Name) {
			t.Errorf("%s does not say that it does", m.name)
		}
	}
}

func TestAStoreThatIsTakenForDownStillCopiesItsShare(t *testing.T) {
	c := newCell(t, 3)
	m := c.stores[0]
	self, _ := c.mirror.Node(m.name)
	_, err := c.kv.Do(t.Context(), ledger.SetState(self, ledger.Down))
	c.must(err)
	c.mirror.Apply(c.kv.Since(ledger.StatePrefix, c.mirror.Rev()))
	m.auditor.downSince[m.name] = time.Now().Add(-absentAfter)
	c.save(5)
	c.converge(three)
}

func TestADrainEndsWithThePacksThatAreNotSettledYet(t *testing.T) {
	c := newCell(t, 3)
	c.save(1)
	c.converge(three)
	tombstones := c.nextPack()
	for _, m := range c.stores[1:] {
		c.must(m.disk.Put(tombstones.ID, bytes.Join(tombstones.Chunks, nil)))
	}
	c.must(ledger.DeleteRecordings(t.Context(), c.kv, tombstones.ID, "first"))
	if c.stores[0].auditor.finish(t.Context()); c.holders(tombstones.ID) != 3 {
		t.Error("the store may have erased a room, and lacks its tombstone")
	}
}

func TestAStoreIsUnreadyWhileOneOfItsPacksIsOnNoStore(t *testing.T) {
	c := newCell(t, 3)
	c.save(1)
	c.converge(three)
	setAside := c.stores[1].dir
	for i := range c.stores {
		c.start(i, t.TempDir(), Config{})
	}
	m := c.stores[0]
	if err := m.auditor.audit(t.Context()); err == nil || !errors.Is(m.unready(), bucket.ErrNoCopy) ||
		testutil.ToFloat64(m.metrics.wanting) != 1 {
		t.Errorf("the audit gives %v, and the store's readiness %v", err, m.unready())
	}
	c.start(1, setAside, Config{})
	if c.converge(three); m.unready() != nil {
		t.Errorf("with the disk back: %v", m.unready())
	}
}

// A backup is a single copy, and nothing scrubs it.
func TestAPackWhoseOnlyCopyIsDamagedIsCopiedAndErasedAllTheSame(t *testing.T) {
	c := newCell(t, 3)
	c.save(1)
	c.converge(three)
	c.rot(0, 0, 0) // in the room "first"
	for i := range c.stores {
		c.start(i, []string{c.stores[0].dir, t.TempDir(), t.TempDir()}[i], Config{})
	}
	c.stores[0].check(c.refs[0].Pack)
	holding := func() (count int) {
		for _, m := range c.stores {
			_, _ = m.auditor.audit(t.Context()), m.eraser.erase(t.Context())
			if data, _ := os.ReadFile(m.disk.Path(c.refs[0].Pack)); bytes.Contains(data, []byte("part 0")) {
				count++
			}
		}
		return count
	}
	if count := holding(); count != 3 {
		t.Errorf("the sound entry has %d copies", count)
	}
	if c.delete("last"); holding() > 0 || c.holders(c.refs[0].Pack) > 0 {
		t.Error("the deleted room is still in the pack, or the damage no longer shows")
	}
	c.delete("first")
	holding()
	c.converge(three)
}

func TestAFullStoreRepairsADamagedPack(t *testing.T) {
	c := newCell(t, 3)
	c.save(2)
	c.converge(three)
	c.rot(0, 1, 0)
	c.start(0, c.stores[0].dir, Config{KeepFree: 100})
	c.stores[0].check(c.refs[1].Pack)
	c.converge(three)
}

// The store was absent from a recovery, which has therefore not listed a mixer that saved only there.
func TestADeletedRecordingLeavesThePacksThatNoRecoveryFound(t *testing.T) {
	c := newCell(t, 3)
	m, b := c.stores[0], pack.NewBuilder(feed.PackID{Writer: writer + 1})
	b.Add(pack.Label{Room: "first"}, []byte("deleted"))
	b.Add(pack.Label{Room: "unknown"}, []byte("kept"))
	p := b.Finish()
	c.must(m.disk.Put(p.ID, bytes.Join(p.Chunks, nil)))
	c.must(m.checkRecovery(t.Context()))
	c.delete("first")
	c.must(m.eraser.erase(t.Context()))
	buf, err := m.disk.Get(p.ID)
	if c.must(err); bytes.Contains(buf.Data, []byte("deleted")) || !bytes.Contains(buf.Data, []byte("kept")) {
		t.Errorf("the pack holds %q", buf.Data)
	}
}

// A recovery from backups saved its catalog on the restored disks, and the real ones have taken their place.
func TestAStoreWithMoreSaysSoThoughTheCatalogIsOnNoStore(t *testing.T) {
	c := newCell(t, 3)
	m, b := c.stores[0], pack.NewBuilder(feed.PackID{Writer: writer + 1})
	b.Add(pack.Label{Kind: pack.Checkpoint, Room: "later", Part: 100}, []byte("a head"))
	p := b.Finish()
	c.must(m.disk.Put(p.ID, bytes.Join(p.Chunks, nil)))
	current, err := ledger.ReadCatalog(t.Context(), m.kv)
	c.must(err)
	root := feed.Ref{Pack: feed.PackID{Writer: writer + 2}, Size: 100}
	c.must(ledger.MoveToCatalog(t.Context(), m.kv, nil, current, root, root.Pack))
	if err := m.checkRecovery(t.Context()); m.unrecovered.Load() == nil {
		t.Errorf("the store asks for no recovery (%v)", err)
	}
}

func TestADeletedRecordingLeavesEveryDiskEvenAnOldOne(t *testing.T) {
	c := newCell(t, 3)
	c.save(4)
	c.converge(three)
	old := t.TempDir()
	c.must(os.CopyFS(old, os.DirFS(c.stores[1].dir)))
	// erased runs the erasers, and reports whether no pack holds the text any more.
	erased := func(text string) bool {
		found := false
		for _, m := range c.stores {
			c.must(m.eraser.erase(t.Context()))
			for _, ref := range c.refs {
				buf, err := m.disk.Get(ref.Pack)
				c.must(err)
				found = found || strings.Contains(string(buf.Data), text)
			}
		}
		return !found
	}
	const first, last = "\x01\x01\x01\x01", "part "
	if erased(first) {
		t.Fatal("a recording was erased unasked")
	}

	c.delete("first")
	if !erased(first) || !erased("first") {
		t.Error("a deleted recording is still on a disk")
	}
	c.start(0, t.TempDir(), Config{})
	c.start(1, old, Config{})
	c.start(2, c.stores[2].dir, Config{})
	c.must(c.stores[0].eraser.erase(t.Context()))
	c.converge(three)
	if !erased(first) {
		t.Error("an old disk has brought a deleted recording back")
	}
	c.readAll()

	c.delete("last")
	if !erased(last) {
		t.Error("a second deletion is not carried out")
	}
	c.converge(three)
}

func TestAnEmptiedPackHasNoFileAndIsNotRestored(t *testing.T) {
	c := newCell(t, 3)
	c.save(4)
	c.converge(three)
	c.delete("first")
	c.delete("last")
	for _, m := range c.stores {
		c.must(m.eraser.erase(t.Context()))
	}
	c.start(0, c.stores[0].dir, Config{})
	c.start(1, t.TempDir(), Config{})
	c.converge(three)
	for _, m := range c.stores {
		for _, ref := range c.refs {
			if _, err := os.Stat(m.disk.Path(ref.Pack)); err == nil {
				t.Errorf("%s has a file for the emptied pack %s", m.name, ref.Pack)
			}
		}
	}
}

func TestPartsThatAreSavedAfterTheirDeletionAreErased(t *testing.T) {
	c := newCell(t, 1)
	m := c.stores[0]
	c.save(2)
	c.delete("first")
	for range 2 {
		c.converge(func(uint64) int { return 1 })
		c.must(m.eraser.erase(t.Context()))
		for _, ref := range c.refs {
			rooms, err := pack.ReadTable(t.Context(), ref.Pack, m.tail)
			if err != nil || len(rooms) != 2 || rooms[0].Room != "" || rooms[1].Room != "last" {
				t.Fatalf("pack %s holds the rooms %v (%v)", ref.Pack, rooms, err)
			}
		}
		c.save(2)
	}
}

func TestAPackThatARecoveryDidNotFindIsRestoredOnlyIfItTurnsUp(t *testing.T) {
	c := newCell(t, 3)
	c.save(2)
	c.converge(three)
	returning := c.stores[0].dir
	for i := range c.stores {
		c.start(i, t.TempDir(), Config{})
	}
	c.must(ledger.CloseWriter(t.Context(), c.kv, ledger.Writer{ID: writer, Settled: 2, Missing: []ledger.Span{{From: 0, To: 2}}}))
	c.must(c.stores[1].auditor.audit(t.Context()))

	c.start(0, returning, Config{})
	c.converge(three)
	c.readAll()
}

func TestAStoreThatIsWipedWhileItRunsSaysSoAndRefills(t *testing.T) {
	for _, gone := range []string{".", "packs"} {
		c := newCell(t, 3)
		c.save(4)
		c.converge(three)
		m := c.stores[0]
		c.must(os.RemoveAll(filepath.Join(m.dir, gone)))
		c.must(m.auditor.audit(t.Context()))
		if wanting := testutil.ToFloat64(m.metrics.wanting); wanting != 4 {
			t.Fatalf("without %q, the store wants %v of its 4 packs", gone, wanting)
		}
		c.converge(three)

		c.must(os.RemoveAll(filepath.Join(m.dir, gone)))
		for _, other := range c.stores[1:] {
			other.stop()
			c.listenAs(other.name).Close()
		}
		if _ = m.auditor.audit(t.Context()); m.unready() == nil {
			t.Errorf("without %q, and with no store to copy from, the store is ready", gone)
		}
	}
}
