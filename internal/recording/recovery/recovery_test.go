package recovery

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/ledger/memory"
	"kiteline.dev/kiteline/internal/mixer/publish"
	"kiteline.dev/kiteline/internal/recording/catalog"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/store/disk"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// A cell is a ledger in memory, a real publisher, and three stores on real disks.
// Each pack goes to two of them, which is the least that a write may leave.
type cell struct {
	testing.TB
	kv         *memory.Ledger
	dirs       []string
	disks      []*disk.Disk
	sources    []source
	superblock ledger.Superblock
	written    int

	publisher *publish.Publisher
	next      map[room.ID]publish.Part
	now       clock.Time
	// serving says that the stores can write to a ledger.
	serving atomic.Bool
	// hung says that the stores know their disks to hang.
	hung atomic.Bool
	// format1 leaves the checkpoints unrecognizable, as if an older build had written the packs.
	format1 bool
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func check(err error) { must(0, err) }

func newCell(t testing.TB) *cell {
	c := &cell{TB: t, kv: memory.New(), publisher: publish.New(1), next: map[room.ID]publish.Part{}}
	c.superblock = ledger.Superblock{Identity: ledger.NewIdentity(), Role: ledger.Store}
	c.do(ledger.PutIdentity(c.superblock.Identity))
	for range 3 {
		dir, mux := t.TempDir(), http.NewServeMux()
		serveDisk(mux, dir, c.hung.Load)
		mux.HandleFunc("GET /stamp/renewed", func(w http.ResponseWriter, _ *http.Request) {
			if !c.serving.Load() {
				w.WriteHeader(http.StatusServiceUnavailable)
			}
		})
		server := httptest.NewTLSServer(mux)
		t.Cleanup(server.Close)
		client := server.Client()
		client.Transport.(*http.Transport).MaxIdleConnsPerHost = parallelReads
		c.dirs, c.disks = append(c.dirs, dir), append(c.disks, must(disk.Open(dir, 0)))
		c.sources = append(c.sources, storeSource{client, server.Listener.Addr().String()})
	}
	return c
}

func (c *cell) do(ops ...ledger.Op) int64 {
	return must(c.kv.Do(c.Context(), ledger.Txn{Then: ops})).Rev
}

func (c *cell) Write(_ context.Context, p pack.Pack) error {
	data := bytes.Join(p.Chunks, nil)
	if c.format1 {
		b := pack.NewBuilder(p.ID)
		for _, e := range must(pack.Contents(p.ID, data)) {
			if e.Kind == pack.Checkpoint || e.Kind == pack.Proposal || e.Kind == pack.Tombstone {
				e.Label = pack.Label{Kind: pack.Erased}
			}
			b.Add(e.Label, pack.Slice(data, e.Ref))
		}
		data = bytes.Join(b.Finish().Chunks, nil)
	}
	c.written++
	return errors.Join(c.disks[c.written%3].Put(p.ID, data), c.disks[(c.written+1)%3].Put(p.ID, data))
}

func (c *cell) Read(ctx context.Context, ref feed.Ref) ([]byte, error) {
	return newInventory(c.sources).read(ctx, ref)
}

// publish saves and commits a part for each letter, one at a time. A full stop ends the feed.
func (c *cell) publish(id room.ID, letters string) {
	if _, open := c.next[id]; !open {
		c.do(ledger.NewFeed(id, &feed.Head{Profile: feed.Standard}))
		c.publisher.Claim(ledger.Bid{Room: id, Epoch: 1}, []byte("^"))
		c.settle()
	}
	for _, letter := range letters {
		part := c.next[id]
		if part.Last = letter == '.'; !part.Last {
			part.Data = []byte{byte(letter)}
		}
		if part.Number == 0 {
			part.Anchor = 1
		}
		c.publisher.Add(part)
		c.settle()
	}
}

func (c *cell) step() {
	c.now = c.now.Add(feed.SegmentDuration)
	jobs, _ := c.publisher.Poll(c.now)
	for _, job := range jobs {
		check(job.Run(c.Context(), c.kv, c))
		c.publisher.Finish(c.now, job)
	}
}

func (c *cell) settle() {
	for range 6 {
		c.step()
	}
	for _, o := range c.publisher.Outcomes() {
		c.next[o.Room] = publish.Part{Room: o.Room, Turn: o.Turn, SeatsRev: max(o.SeatsRev, c.next[o.Room].SeatsRev), Number: o.Head.Next}
	}
}

func (c *cell) kick(id room.ID) {
	c.do(ledger.Put(ledger.SeatsKey(id), nil), ledger.Put(ledger.RevocationKey(id), nil))
}

func (c *cell) delete(id room.ID) { check(catalog.NewDeleter(c.kv, c.Write).Delete(c.Context(), id)) }

// archive moves the ended feeds to the catalog, as a store does.
func (c *cell) archive() {
	ctx, b := c.Context(), pack.NewBuilder(feed.PackID{Writer: uint64(100 + c.written)})
	ended, current := must(ledger.EndedFeeds(ctx, c.kv)), must(ledger.ReadCatalog(ctx, c.kv))
	root := must(catalog.New(c.Read).Amend(ctx, current.Root, ended, b))
	p := b.Finish()
	check(c.Write(ctx, p))
	check(ledger.MoveToCatalog(ctx, c.kv, ended, current, root, p.ID))
}

// backUp returns a copy of the ledger.
func (c *cell) backUp() *memory.Ledger {
	backup := memory.New()
	for _, e := range must(c.kv.Do(c.Context(), ledger.Txn{Then: []ledger.Op{ledger.GetRange("a", "z", 0)}})).Ops[0].Entries {
		must(backup.Do(c.Context(), ledger.Txn{Then: []ledger.Op{ledger.Put(e.Key, e.Value)}}))
	}
	return backup
}

// replaceLedger has the stores note the ledger in their superblock, and then loses it.
func (c *cell) replaceLedger(by *memory.Ledger) {
	c.superblock.HighWaterMark = ledger.HighWaterMark{
		Key: ledger.HighWaterMarksPrefix + "store", Rev: c.do(ledger.Put(ledger.HighWaterMarksPrefix+"store", nil)),
	}
	c.kv = by
}

func (c *cell) recovery() *recovery {
	return &recovery{
		wait: time.Minute, storage: ledger.OnDisks,
		kv: c.kv, remains: must(ledger.ReadRemains(c.Context(), c.kv)), out: io.Discard,
		sources: slices.Clone(c.sources), superblocks: []ledger.Superblock{c.superblock},
	}
}

// feeds returns what a viewer gets of each room.
func (c *cell) feeds(ids ...room.ID) string {
	ctx, tree := c.Context(), catalog.New(c.Read)
	read := func(ref feed.Ref) ([]byte, error) { return c.Read(ctx, ref) }
	var texts []string
	for i, status := range must(tree.Statuses(ctx, c.kv, ids)) {
		text := [...]string{catalog.Unknown: "unknown", catalog.Recorded: "", catalog.Deleted: "deleted"}[status]
		head, recorded, err := tree.Head(ctx, must(ledger.ReadCatalog(ctx, c.kv)).Root, ids[i])
		if check(err); recorded != head.Ended {
			c.Errorf("room %s has not ended", ids[i])
		}
		for part := range head.Next {
			text += string(must(read(must(feed.Locate(&head, part, read)))))
		}
		texts = append(texts, fmt.Sprint(ids[i], "=", text))
	}
	return strings.Join(texts, " ")
}

func (c *cell) eachFile(store int, do func(path string)) {
	for _, path := range must(filepath.Glob(filepath.Join(c.dirs[store], "packs", "*", "*"))) {
		do(path)
	}
}

// eventful returns a cell with rooms of each kind, that has just lost its ledger.
func eventful(t *testing.T) *cell {
	c := newCell(t)
	c.publish("cataloged", "abcdefghijklmnopqrst.")
	c.publish("deleted", "abcd.")
	c.archive()
	c.delete("deleted")
	c.publish("ended", "ab.")
	c.publish("live", "abcdef")
	c.publish("kicked", "abc")
	c.kick("kicked")
	c.publish("kicked", "Xd")
	c.kick("kicked")
	c.publish("kicked", "Y")
	c.replaceLedger(memory.New())
	return c
}

func (c *cell) wantEventful() {
	c.Helper()
	const want = "cataloged=abcdefghijklmnopqrst deleted=deleted ended=ab live=abcdef kicked=abcd other=unknown"
	if got := c.feeds("cataloged", "deleted", "ended", "live", "kicked", "other"); got != want {
		c.Errorf("recovered %s\nwant      %s", got, want)
	}
	if _, err := c.superblock.Check(c.Context(), c.kv); err != nil {
		c.Errorf("the stores refuse the rebuilt ledger: %v", err)
	}
}

func TestOneBadStoreCostsNothing(t *testing.T) {
	faults := map[string]func(c *cell, r *recovery, store int){
		"absent": func(_ *cell, r *recovery, store int) {
			r.sources, r.absent = slices.Delete(r.sources, store, store+1), []string{"one"}
		},
		"wiped": func(c *cell, _ *recovery, store int) { c.eachFile(store, func(path string) { check(os.Remove(path)) }) },
		"with damaged tables": func(c *cell, _ *recovery, store int) {
			c.eachFile(store, func(path string) { check(os.Truncate(path, 10)) })
		},
		"with damaged entries": func(c *cell, _ *recovery, store int) {
			c.eachFile(store, func(path string) {
				data := must(os.ReadFile(path))
				clear(data[:len(data)-pack.TailSize(data)])
				check(os.WriteFile(path, data, 0o600))
			})
		},
	}
	for name, fault := range faults {
		for store := range 3 {
			t.Run(fmt.Sprint("store ", store, " ", name), func(t *testing.T) {
				t.Parallel()
				c := eventful(t)
				r := c.recovery()
				fault(c, r, store)
				check(r.run(t.Context()))
				c.wantEventful()
			})
		}
	}
}

func TestControlMayStartANewCellWhileThePacksAreRead(t *testing.T) {
	c := eventful(t)
	r := c.recovery()
	c.do(ledger.PutIdentity(ledger.NewIdentity()))
	check(r.run(t.Context()))
	c.wantEventful()
}

// An interruption fails every write, to the ledger or to a store, after a number of them.
type interruption struct{ writesLeft int }

func (i *interruption) write() error {
	if i.writesLeft--; i.writesLeft < 0 {
		return context.Canceled
	}
	return nil
}

type interruptedLedger struct {
	ledger.KV
	*interruption
}

func (l interruptedLedger) Do(ctx context.Context, t ledger.Txn) (ledger.Result, error) {
	if t.Writes() && l.write() != nil {
		return ledger.Result{}, context.Canceled
	}
	return l.KV.Do(ctx, t)
}

type interruptedSource struct {
	source
	*interruption
}

func (s interruptedSource) Write(ctx context.Context, p pack.Pack) error {
	if err := s.write(); err != nil {
		return err
	}
	return s.source.Write(ctx, p)
}

func TestARecoveryThatIsInterruptedAtAnyWriteCanBeRunAgain(t *testing.T) {
	for writes := 0; ; writes++ {
		c, cut := eventful(t), &interruption{writes}
		r := c.recovery()
		r.kv, r.wait = interruptedLedger{r.kv, cut}, 100*time.Millisecond
		for i, s := range r.sources {
			r.sources[i] = interruptedSource{s, cut}
		}
		if r.run(t.Context()) == nil {
			return
		}
		if _, err := c.superblock.Check(t.Context(), c.kv); err == nil {
			t.Fatalf("the stores obey a ledger whose recovery stopped after %d writes", writes)
		}
		check(c.recovery().run(t.Context()))
		c.wantEventful()
	}
}

// A forgetfulLedger applies every write, and loses the answer to every other one.
type forgetfulLedger struct {
	ledger.KV
	writes int
}

func (l *forgetfulLedger) Do(ctx context.Context, t ledger.Txn) (ledger.Result, error) {
	res, err := l.KV.Do(ctx, t)
	if t.Writes() {
		if l.writes++; l.writes%2 == 1 {
			return ledger.Result{}, context.DeadlineExceeded
		}
	}
	return res, err
}

func TestARecoveryOutlastsLostAnswersFromTheLedger(t *testing.T) {
	c := eventful(t)
	r := c.recovery()
	r.kv, r.wait = &forgetfulLedger{KV: r.kv}, 10*time.Second
	check(r.run(t.Context()))
	c.wantEventful()
}

func TestRecordingsOfFormat1AreRecoveredWhereAHeadIsKnownAndNeverDeleted(t *testing.T) {
	c := newCell(t)
	c.format1 = true
	c.publish("cataloged", "ab.")
	c.publish("deleted-early", "ab.")
	c.publish("deleted-late", "ab.")
	c.archive()
	c.delete("deleted-early")
	c.archive()
	c.delete("deleted-late")
	c.publish("in-backup", "abcde")
	backup := c.backUp()
	c.publish("in-backup", "fgh")
	c.publish("headless", "abcd.")
	c.replaceLedger(backup)

	check(c.recovery().run(t.Context()))
	const want = "cataloged=ab deleted-early=deleted deleted-late=deleted in-backup=abcde headless="
	if got := c.feeds("cataloged", "deleted-early", "deleted-late", "in-backup", "headless"); got != want {
		t.Errorf("recovered %s\nwant      %s", got, want)
	}
	ctx := t.Context()
	due := must(catalog.New(c.Read).EndedBefore(ctx, must(ledger.ReadCatalog(ctx, c.kv)).Root, c.now, nil))
	if slices.Contains(due, "headless") {
		t.Error("a retention would delete the room without a head at once")
	}
}

func TestNoPackFromBeforeARecoveryIsOrBecomesVoid(t *testing.T) {
	c, ctx := newCell(t), t.Context()
	c.publish("live", "ab")
	backup := c.backUp()
	c.publish("live", "cdefg")
	// A store that was restored with the ledger obeys it, and gives up packs that were committed later.
	check(ledger.Settle(ctx, backup, must(ledger.Writers(ctx, backup))[0], 5, 5))
	c.replaceLedger(backup)
	check(c.recovery().run(ctx))

	for _, w := range must(ledger.Writers(ctx, c.kv)) {
		check(ledger.Settle(ctx, c.kv, w, 100, 100))
		if voids := must(ledger.Voids(ctx, c.kv, w.ID, 0, 100)); len(voids) > 0 {
			t.Errorf("packs %v of writer %d are void", voids, w.ID)
		}
	}
	if got := c.feeds("live"); got != "live=abcdefg" {
		t.Errorf("recovered %s", got)
	}
}

// add queues a part for each letter, and commits none.
func (c *cell) add(id room.ID, letters string) {
	for _, letter := range letters {
		part := c.next[id]
		part.Data = []byte{byte(letter)}
		c.publisher.Add(part)
		part.Number++
		c.next[id] = part
	}
}

func (c *cell) announced(id room.ID) feed.Part {
	return must(ledger.Heads(c.Context(), c.kv, []room.ID{id}))[0].Next
}

// recovered loses the ledger and the mixer, and returns what a recovery makes of a room.
func (c *cell) recovered(id room.ID) string {
	c.replaceLedger(memory.New())
	check(c.recovery().run(c.Context()))
	return strings.TrimPrefix(c.feeds(id), string(id)+"=")
}

func TestEveryAnnouncedPartIsRecoveredWheneverTheLedgerIsLost(t *testing.T) {
	for _, backlog := range []string{"c", "cd", "cdefghijklmnopqrstuvwxyz"} {
		for steps, done := 0, false; !done; steps++ {
			c := newCell(t)
			c.publish("live", "ab")
			c.add("live", backlog)
			for range steps {
				c.step()
			}
			all, announced := "ab"+backlog, c.announced("live")
			if got := c.recovered("live"); len(got) < int(announced) || !strings.HasPrefix(all, got) {
				t.Errorf("%q was announced, and %q is recovered", all[:announced], got)
			}
			done = int(announced) == len(all)
		}
	}
}

// The capitals are composed after a kick, and in ignorance of it. Only the first of them starts before it, where
// the last committed part ends, and that is taken back as soon as the mixer knows.
func TestNoPartThatStartsAfterAKickIsRecovered(t *testing.T) {
	for _, test := range []struct {
		letters, mayLinger string
		newMixer           bool
	}{{"X", "abX", false}, {"XY", "", false}, {"XYZXYZXYZXYZ", "", false}, {"X", "", true}} {
		for steps := range 5 {
			c := newCell(t)
			c.publish("live", "ab")
			if c.kick("live"); test.newMixer {
				c.publisher = publish.New(2)
				c.publisher.Claim(ledger.Bid{Room: "live", Epoch: 2}, nil)
				c.settle()
			}
			c.add("live", test.letters)
			for range steps {
				c.step()
			}
			if got := c.recovered("live"); got != "ab" && (got != test.mayLinger || steps > 2) {
				t.Errorf("%+v: after %d steps %q is recovered", test, steps, got)
			}
		}
	}
}

func TestALostPartIsReportedThoughARefusedOneHasItsNumber(t *testing.T) {
	c := newCell(t)
	c.publish("live", "ab")
	c.kick("live")
	c.publish("live", "Xcdefghijklmnopqrstuvwxyz.")
	head := must(ledger.Heads(t.Context(), c.kv, []room.ID{"live"}))[0].Head
	third := must(feed.Locate(&head, 2, func(ref feed.Ref) ([]byte, error) { return c.Read(t.Context(), ref) }))
	for _, d := range c.disks {
		_ = os.Remove(d.Path(third.Pack)) // One of the three has no copy.
	}
	c.replaceLedger(memory.New())
	if err := c.recovery().run(t.Context()); err == nil || !strings.Contains(err.Error(), "cannot be read") {
		t.Errorf("got %v", err)
	}
}

// A mixer saves a backlog that it never commits, and its successor announces less, with other bytes.
func TestTheProposalOfTheLastMixerIsRecovered(t *testing.T) {
	c := newCell(t)
	c.publish("live", "ab")
	c.add("live", "cdef")
	c.step()
	c.publisher = publish.New(2)
	c.publisher.Claim(ledger.Bid{Room: "live", Epoch: 2}, nil)
	c.settle()
	for c.add("live", "C"); c.announced("live") < 3; {
		c.step()
	}
	if got := c.recovered("live"); got != "abC" {
		t.Errorf("recovered %q", got)
	}
}

func TestARecoveryThatMightDestroyOrLoseDataIsRefused(t *testing.T) {
	everywhere := func(c *cell, id feed.PackID, do func(path string) error) {
		for _, d := range c.disks {
			_ = do(d.Path(id)) // One of the three has no copy.
		}
	}
	for _, test := range []struct {
		want     string
		forcible bool
		prepare  func(c *cell) *recovery
	}{
		{"has rooms of its own", false, func(c *cell) *recovery {
			c.do(ledger.PutIdentity(ledger.NewIdentity()), ledger.NewFeed("theirs", &feed.Head{Profile: feed.Standard}))
			return c.recovery()
		}},
		{"different cells", false, func(c *cell) *recovery {
			r := c.recovery()
			r.superblocks = append(r.superblocks, ledger.Superblock{Identity: ledger.NewIdentity(), HighWaterMark: c.superblock.HighWaterMark})
			return r
		}},
		{"most of the stores obey", true, func(c *cell) *recovery {
			c.do(ledger.PutIdentity(c.superblock.Identity), ledger.NewFeed("live", &feed.Head{Profile: feed.Standard}))
			r, obeying := c.recovery(), ledger.Superblock{Identity: c.superblock.Identity}
			r.superblocks = append(r.superblocks, obeying, obeying)
			return r
		}},
		{"most of the stores obey", false, func(c *cell) *recovery {
			obeying := ledger.Superblock{Identity: ledger.NewIdentity()}
			c.do(ledger.PutIdentity(obeying.Identity), ledger.NewFeed("live", &feed.Head{Profile: feed.Standard}))
			r := c.recovery()
			r.superblocks = append(r.superblocks, obeying, obeying)
			return r
		}},
		{"newer kiteline", false, func(c *cell) *recovery {
			c.superblock.Format++
			return c.recovery()
		}},
		{"has changed since", false, func(c *cell) *recovery {
			r := c.recovery()
			c.delete("ended")
			return r
		}},
		{"cannot be read", true, func(c *cell) *recovery {
			everywhere(c, feed.PackID{Writer: 1, Seq: 3}, os.Remove)
			return c.recovery()
		}},
		{"cannot be read", true, func(c *cell) *recovery {
			packRanges := must(newInventory(c.sources).packRanges(c.Context()))
			tombstones := packRanges[len(packRanges)-1].Pack(0) // The deleter's is the only writer with a large number.
			everywhere(c, tombstones, func(path string) error { return os.Truncate(path, 10) })
			return c.recovery()
		}},
	} {
		c := eventful(t)
		r := test.prepare(c)
		if err := r.run(t.Context()); err == nil || !strings.Contains(err.Error(), test.want) {
			t.Errorf("got %v, want %q", err, test.want)
		}
		if r.force = true; (r.run(t.Context()) == nil) != test.forcible {
			t.Errorf("--force should override %q: %v", test.want, test.forcible)
		}
	}
}

// Each pack of a cell of five is on three stores, so it takes three backups.
func TestTheBackupsOfALargerCellMustCoverItsPacks(t *testing.T) {
	for restored, enough := range map[int]bool{1: false, 2: false, 3: true} {
		c := eventful(t)
		c.superblock.Stores = 5
		r := c.recovery()
		r.sources = slices.Concat(r.sources[:restored], newCell(t).sources, newCell(t).sources)[:5]
		if err := r.run(t.Context()); (err == nil) != enough || !enough && !strings.Contains(err.Error(), "restore more of their backups") {
			t.Errorf("with %d backups of 5: %v", restored, err)
		}
	}
}

// A scanningSource lets the cell go on when its first pack is read.
type scanningSource struct {
	source
	meanwhile func()
}

func (s scanningSource) List(ctx context.Context, packRange pack.Range) ([]uint64, error) {
	s.meanwhile()
	return s.source.List(ctx, packRange)
}

func TestALedgerThatIsServingIsHaltedForItsRecoveryAndResumesAfterARefusal(t *testing.T) {
	c := newCell(t)
	c.publish("live", "abcdef")
	c.replaceLedger(c.backUp())
	halted := func() bool { return must(ledger.ReadRemains(t.Context(), c.kv)).Disputed }
	for _, d := range c.disks {
		_ = os.Remove(d.Path(feed.PackID{Writer: 1, Seq: 1})) // One of the three has no copy.
	}
	for _, force := range []bool{false, true} {
		r := c.recovery()
		r.force, r.sources[0] = force, scanningSource{r.sources[0], func() {
			if !halted() {
				t.Error("the packs are read while nodes may use the ledger")
			}
		}}
		if err := r.run(t.Context()); (err == nil) != force || halted() {
			t.Errorf("with force %v the outcome is %v, and halted %v", force, err, halted())
		}
	}
}

// A typo in --s3 names a place with no packs, and all the recordings of the restored ledger are in its catalog.
func TestARecoveryFromTheWrongPacksChangesNothing(t *testing.T) {
	c := newCell(t)
	c.publish("cataloged", "ab.")
	c.archive()
	c.replaceLedger(c.backUp())
	r := c.recovery()
	r.sources, r.superblocks, r.storage, r.remains.Disputed = newCell(t).sources[:1], []ledger.Superblock{{}}, "S3, in typo", true
	if err := r.run(t.Context()); err == nil || !strings.Contains(err.Error(), "cannot be read") {
		t.Errorf("got %v", err)
	}
	check(c.recovery().run(t.Context()))
	if got := c.feeds("cataloged"); got != "cataloged=ab" {
		t.Errorf("recovered %s", got)
	}
}

// A replaceableLedger is whatever answers at the control nodes' addresses.
type replaceableLedger struct{ ledger.KV }

// The real control disks turn up while the packs are read, and nobody stops the command.
func TestARecoveryThatOutlastsItsLedgerChangesNothing(t *testing.T) {
	for _, restored := range []bool{false, true} {
		c := newCell(t)
		c.publish("live", "ab")
		wrong, own := memory.New(), c.kv
		if restored {
			wrong = c.backUp()
		}
		c.publish("live", "cdef")
		c.replaceLedger(wrong)
		r, answering := c.recovery(), &replaceableLedger{wrong}
		r.kv, r.sources[0] = answering, scanningSource{r.sources[0], func() { answering.KV = own }}
		before := must(own.Do(t.Context(), ledger.Txn{})).Rev
		if err := r.run(t.Context()); !errors.Is(err, ledger.ErrChanged) || must(own.Do(t.Context(), ledger.Txn{})).Rev != before {
			t.Errorf("begun on a restored ledger: %v; the real one has been written to, or the outcome is %v", restored, err)
		}
	}
}

// BenchmarkRecovery recovers 5,000 rooms from 20,000 packs of 100 rooms each.
func BenchmarkRecovery(b *testing.B) {
	const packs, rooms, roomsPerPack = 20_000, 5000, 100
	c := newCell(b)
	seqs := make([]int, packs)
	for i := range seqs {
		seqs[i] = i
	}
	check(inParallel(b.Context(), seqs, func(_ context.Context, seq int) error {
		id, part := feed.PackID{Writer: 1, Seq: uint64(seq)}, feed.Part(seq*roomsPerPack/rooms)
		builder, head := pack.NewBuilder(id), (&feed.Head{Profile: feed.Standard}).Encode()
		for i := range roomsPerPack {
			name := room.ID(fmt.Sprintf("%016d", (seq*roomsPerPack+i)%rooms))
			builder.Add(pack.Label{Room: name, Kind: pack.Checkpoint, Part: part}, head)
			builder.Add(pack.Label{Room: name, Kind: pack.Part, Part: part}, []byte("part"))
		}
		return c.disks[seq%3].Put(id, bytes.Join(builder.Finish().Chunks, nil))
	}))
	for b.Loop() {
		c.replaceLedger(memory.New())
		check(c.recovery().run(b.Context()))
	}
	b.ReportMetric(packs*float64(b.N)/b.Elapsed().Seconds(), "packs/s")
}

func TestTheWebhookIsToldOfARoomThatWasDeletedBeforeItHadHeard(t *testing.T) {
	c := newCell(t)
	c.publish("live", "ab")
	now := must(ledger.Heads(t.Context(), c.kv, []room.ID{"live"}))[0].End()
	for id, at := range map[room.ID]clock.Time{"untold": now, "told": now, "unhooked": now, "given-up": now.Add(-2 * ledger.TellFor)} {
		c.publish(id, "ab.")
		c.do(ledger.PutJSON(ledger.SeatsKey(id), room.Seats{Version: 3, Ended: true, EndedAt: at}))
		if id == "told" {
			must(c.kv.Do(t.Context(), ledger.Tell(id, ledger.Told{}, 3)))
		}
		must(ledger.Register(t.Context(), c.kv, ledger.Node{Name: "control", Role: ledger.Control, Webhook: id != "unhooked"}))
		c.delete(id)
	}
	c.replaceLedger(memory.New())
	check(c.recovery().run(t.Context()))
	unsentEnds := must(ledger.WebhookOutbox(t.Context(), c.kv))
	if len(unsentEnds) != 2 || unsentEnds["untold"] == nil || unsentEnds["live"] == nil {
		t.Errorf("the webhook is to be told of %v", unsentEnds)
	}
}

func TestTheWebhookIsToldOfARoomThatTheRetentionDeleted(t *testing.T) {
	c := newCell(t)
	must(ledger.Register(t.Context(), c.kv, ledger.Node{Name: "control", Role: ledger.Control, Webhook: true}))
	c.publish("live", "ab")
	c.publish("expired", "ab.")
	now := must(ledger.Heads(t.Context(), c.kv, []room.ID{"live"}))[0].End()
	c.do(ledger.PutJSON(ledger.SeatsKey("expired"), room.Seats{Version: 3, Ended: true, EndedAt: now}))
	check(catalog.NewDeleter(c.kv, c.Write).Delete(t.Context(), "expired")) // as a store does, which has no --webhook
	c.replaceLedger(memory.New())
	check(c.recovery().run(t.Context()))
	if unsentEnds := must(ledger.WebhookOutbox(t.Context(), c.kv)); unsentEnds["expired"] == nil {
		t.Errorf("the webhook is to be told only of %v", unsentEnds)
	}
}

func TestARecoveryFromOneStoreOfTwoListsBoth(t *testing.T) {
	c := newCell(t)
	c.publish("red", "ab")
	c.replaceLedger(memory.New())
	r := c.recovery()
	r.sources, r.superblocks, r.force = r.sources[:1], r.superblocks[:1], true
	r.superblocks[0].Name, r.superblocks[0].Peer = "store-0", ledger.StorePeer{Name: "store-1", Addr: "elsewhere:7000"}
	check(r.run(t.Context()))
	if stores := must(ledger.Nodes(t.Context(), c.kv, ledger.Store)); len(stores) != 2 {
		t.Errorf("the ledger lists %v, so one copy of a pack would do", stores)
	}
}

func TestARecoveryFromOneStoreOfTwoNeedsForce(t *testing.T) {
	for _, test := range []struct {
		name            string
		superblock      ledger.Superblock
		absent          []string
		plain, forcible bool
	}{
		{"a cell of one store", ledger.Superblock{Stores: 1}, nil, true, true},
		{"a cell of two", ledger.Superblock{Stores: 2, Peer: ledger.StorePeer{Name: "store-1"}}, nil, false, true},
		{"a superblock that names no other", ledger.Superblock{Stores: 2}, nil, false, false},
		{"a superblock that counts none", ledger.Superblock{}, []string{"elsewhere:7000"}, false, false},
	} {
		for force, want := range map[bool]bool{false: test.plain, true: test.forcible} {
			c := newCell(t)
			c.disks[1], c.disks[2] = c.disks[0], c.disks[0]
			c.publish("red", "ab")
			c.replaceLedger(memory.New())
			r := c.recovery()
			r.sources, r.absent, r.force = r.sources[:1], test.absent, force
			r.superblocks[0].Stores, r.superblocks[0].Peer = test.superblock.Stores, test.superblock.Peer
			if err := r.run(t.Context()); (err == nil) != want || !want && !strings.Contains(err.Error(), "only one") {
				t.Errorf("%s, with force %v: %v", test.name, force, err)
			}
		}
	}
}

func TestACatalogThatIsOnNoStoreIsRebuiltByForce(t *testing.T) {
	c := newCell(t)
	c.publish("red", "ab.")
	c.archive()
	root := must(ledger.ReadCatalog(t.Context(), c.kv)).Root
	run := func(force bool, absent ...string) error {
		r := c.recovery()
		r.force, r.absent = force, absent
		return r.run(t.Context())
	}
	if c.lose(root.Pack, 1); !errors.Is(run(true), errHealthy) {
		t.Fatal("a catalog that has one copy is taken for lost")
	}
	if c.lose(root.Pack, 1); !errors.Is(run(true, "one"), errHealthy) {
		t.Fatal("a catalog that an absent store may have is taken for lost")
	}
	if err := run(false); err == nil || !strings.Contains(err.Error(), "--force") {
		t.Fatalf("without force: %v", err)
	}
	if err := run(true); err != nil {
		t.Fatal(err)
	}
	if got := c.feeds("red"); got != "red=ab" {
		t.Errorf("recovered %s", got)
	}
}

// A crampedStore has no space for one pack.
type crampedStore struct {
	source
	refused feed.PackID
}

func (s crampedStore) Write(ctx context.Context, p pack.Pack) error {
	if p.ID == s.refused {
		return errors.New("the disk is full")
	}
	return s.source.Write(ctx, p)
}

// The part may have been announced, with its second copy on a disk that is away or has come back old.
func TestARecoveryNeitherDropsNorAnnouncesAPackWithOneCopy(t *testing.T) {
	for _, test := range []struct{ away, full bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
		c := newCell(t)
		c.publish("red", "a")
		c.queue("red", "b")
		c.step()
		id := feed.PackID{Writer: 1, Seq: 1}
		c.lose(id, 1)
		c.replaceLedger(memory.New())
		run := func(force bool) error {
			r := c.recovery()
			for i := 0; test.full && i < len(r.sources); i++ {
				r.sources[i] = crampedStore{r.sources[i], id}
			}
			if r.force = force; test.away {
				i := slices.IndexFunc(c.disks, func(d *disk.Disk) bool { _, err := os.Stat(d.Path(id)); return err != nil })
				r.sources, r.absent = slices.Delete(r.sources, i, i+1), []string{"one"}
			}
			return r.run(t.Context())
		}
		if err := run(false); (err != nil) != test.full || test.full && !strings.Contains(err.Error(), "make space") {
			t.Fatalf("%+v: %v", test, err)
		}
		if test.full {
			check(run(true))
		}
		if got := c.feeds("red"); got != "red=ab" || !test.full && c.lose(id, 3) != 2 {
			t.Errorf("%+v: recovered %s, or a part with one copy", test, got)
		}
	}
}

func TestARecoveryUnlistsTheStoresThatWereReplaced(t *testing.T) {
	for had, want := range map[int]int{3: 3, 4: 4} {
		c := newCell(t)
		c.publish("red", "ab")
		check(ledger.ListStore(t.Context(), c.kv, "retired", "elsewhere:7000"))
		c.replaceLedger(c.backUp())
		r := c.recovery()
		r.superblocks = nil
		for i := range r.sources {
			c.superblock.Name, c.superblock.Stores = fmt.Sprint("store-", i), had
			r.superblocks = append(r.superblocks, c.superblock)
		}
		check(r.run(t.Context()))
		if stores := must(ledger.Nodes(t.Context(), c.kv, ledger.Store)); len(stores) != want {
			t.Errorf("the cell had %d stores, and the ledger lists %v", had, stores)
		}
	}
}

func TestARecoveryWithAStoreAwayUnlistsOneThatWasReplaced(t *testing.T) {
	c := newCell(t)
	c.publish("red", "ab")
	for _, name := range []string{"store-0", "store-1", "store-2", "retired"} {
		check(ledger.ListStore(t.Context(), c.kv, name, "elsewhere:7000"))
	}
	c.replaceLedger(c.backUp())
	r := c.recovery()
	r.sources, r.absent, r.superblocks = r.sources[:2], []string{"store-2"}, nil
	c.superblock.Roster = ledger.RosterOf([]ledger.Node{{Name: "store-0"}, {Name: "store-1"}, {Name: "store-2"}})
	for i := range r.sources {
		c.superblock.Name, c.superblock.Stores = fmt.Sprint("store-", i), 3
		r.superblocks = append(r.superblocks, c.superblock)
	}
	check(r.run(t.Context()))
	if stores := must(ledger.Nodes(t.Context(), c.kv, ledger.Store)); ledger.RosterOf(stores) != c.superblock.Roster {
		t.Errorf("the ledger lists %v", stores)
	}
}

func TestARecoveryCountsTheRetentionAnew(t *testing.T) {
	c := newCell(t)
	c.publish("red", "ab")
	check(ledger.WriteUptime(t.Context(), c.kv, 0, ledger.Uptime{Intervals: []ledger.Interval{{To: c.now.Add(time.Hour)}}}))
	c.replaceLedger(c.backUp())
	check(c.recovery().run(t.Context()))
	if u, rev, _, err := ledger.ReadUptime(t.Context(), c.kv); err != nil || rev == 0 || u.Cutoff(time.Second) != 0 {
		t.Errorf("the uptime is %v at revision %d (%v)", u, rev, err)
	}
}

// Two mixers in turn saved parts to one store each, and committed none. The first recovery lacks the store with the later ones.
func TestASecondRecoveryKeepsWhatTheFirstHasServed(t *testing.T) {
	for _, test := range []struct {
		later  string
		forced bool
		want   string
	}{{"CD", false, "abc"}, {"cd", false, "abcd"}, {"CD", true, "abc"}, {"cd", true, "abcd"}} {
		c := newCell(t)
		c.publish("live", "ab")
		c.saveOnly("c", 1, 2)
		c.saveOnly(test.later, 0, 3)
		c.replaceLedger(memory.New())
		first := c.recovery()
		first.sources, first.absent, first.force = first.sources[1:], []string{"one"}, test.forced
		if check(first.run(t.Context())); c.feeds("live") != "live=abc" {
			t.Fatalf("%+v: the first recovery gives %s", test, c.feeds("live"))
		}
		for range 2 {
			c.superblock.Identity = must(ledger.ReadIdentity(t.Context(), c.kv))
			if got := c.recovered("live"); got != test.want {
				t.Errorf("%+v: a later recovery gives %q", test, got)
			}
		}
	}
}

// A recovery saves its catalog, with a part that was never committed. The real ledger is then put back, and ends the feed otherwise.
func TestTheCatalogOfARecoveryThatTookNoEffectIsIgnored(t *testing.T) {
	for ending, want := range map[string]string{".": "ab", "CD.": "abCD"} {
		c := newCell(t)
		c.publish("live", "ab")
		c.add("live", "cd")
		c.step()
		genuine := c.kv
		c.recovered("live")
		time.Sleep(time.Second) // A recovery generation is a time in seconds.
		c.kv, c.publisher = genuine, publish.New(2)
		c.publisher.Claim(ledger.Bid{Room: "live", Epoch: 2}, nil)
		c.settle()
		c.publish("live", ending)
		for range 2 {
			if got := c.recovered("live"); got != want {
				t.Errorf("%q was announced, and %q is recovered", want, got)
			}
			c.superblock.Identity = must(ledger.ReadIdentity(t.Context(), c.kv))
		}
	}
}

// recoverAsAPackTurnsUp recovers a room without its last pack, from the stores but for some, and again when all have that pack.
// It returns what is then served.
func recoverAsAPackTurnsUp(t *testing.T, olderFormat bool, absent ...string) string {
	c := newCell(t)
	c.publish("live", "ab")
	c.publisher = publish.New(2)
	c.publisher.Claim(ledger.Bid{Room: "live", Epoch: 2}, nil)
	c.settle()
	c.publish("live", "c")
	id := feed.PackID{Writer: 2}
	data := must(firstSound(c.sources, func(s source) ([]byte, error) { return s.Tail(t.Context(), id, pack.MaxSize) }))
	c.lose(id, 3)
	c.replaceLedger(memory.New())
	first := c.recovery()
	first.sources, first.absent = first.sources[len(absent):], absent
	if check(first.run(t.Context())); c.feeds("live") != "live=ab" {
		t.Fatalf("the first recovery gives %s", c.feeds("live"))
	}
	for _, disk := range c.disks {
		check(disk.Put(id, data))
	}
	c.superblock.Identity = must(ledger.ReadIdentity(t.Context(), c.kv))
	if olderFormat {
		c.overwriteEpoch("live")
	}
	return c.recovered("live")
}

func TestTheRealStoresBringBackALastPackThatAllBackupsLack(t *testing.T) {
	if got := recoverAsAPackTurnsUp(t, false); got != "abc" {
		t.Errorf("the real stores give %q", got)
	}
}

func TestTheRealStoresBringBackALastPackAfterARecoveryWithAStoreAway(t *testing.T) {
	if got := recoverAsAPackTurnsUp(t, false, "one"); got != "abc" {
		t.Errorf("the real stores give %q", got)
	}
}

func TestALastPackComesBackAfterARecoveryOfAnOlderFormat(t *testing.T) {
	if got := recoverAsAPackTurnsUp(t, true, "one"); got != "abc" {
		t.Errorf("the real stores give %q", got)
	}
}
