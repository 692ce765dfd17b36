package recovery

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/ledger/memory"
	"kiteline.dev/kiteline/internal/mixer/publish"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/room"
)

// snapshot returns a copy of the ledger as it is now, but for its revisions.
func (c *cell) snapshot() *memory.Ledger {
	kv := memory.New()
	for _, e := range must(c.kv.Do(c.Context(), ledger.Txn{Then: []ledger.Op{ledger.GetRange("!", "~", 0)}})).Ops[0].Entries {
		must(kv.Do(c.Context(), ledger.Txn{Then: []ledger.Op{ledger.Put(e.Key, e.Value)}}))
	}
	return kv
}

// queue gives the publisher a part for each letter, and runs none of its jobs.
func (c *cell) queue(id room.ID, letters string) {
	for _, letter := range letters {
		part := c.next[id]
		part.Data, part.Cursors = []byte{byte(letter)}, []byte{byte(letter)}
		c.publisher.Add(part)
		part.Number++
		c.next[id] = part
	}
}

// wantLive finishes the commits, collects every pack that can be, and checks what a viewer would get.
func (c *cell) wantLive(id room.ID, want string) ledger.Head {
	c.Helper()
	check(finishCommits(c.Context(), c.kv, c.sources))
	for _, w := range must(ledger.Writers(c.Context(), c.kv)) {
		check(ledger.Settle(c.Context(), c.kv, w, uint64(c.written), uint64(c.written)))
		for _, seq := range must(ledger.Voids(c.Context(), c.kv, w.ID, 0, uint64(c.written))) {
			c.lose(feed.PackID{Writer: w.ID, Seq: seq}, 3)
		}
	}
	head, got := must(ledger.Heads(c.Context(), c.kv, []room.ID{id}))[0], ""
	read := func(ref feed.Ref) ([]byte, error) { return c.Read(c.Context(), ref) }
	for part := range head.Next {
		got += string(must(read(must(feed.Locate(&head.Head, part, read)))))
	}
	if head.Ended {
		got += "."
	}
	if got != want {
		c.Fatalf("the feed of %s is %q, want %q", id, got, want)
	}
	return head
}

// lose removes up to so many copies of a pack, and returns how many that was.
func (c *cell) lose(id feed.PackID, copies int) (lost int) {
	for _, d := range c.disks {
		if lost < copies && !errors.Is(os.Remove(d.Path(id)), fs.ErrNotExist) {
			lost++
		}
	}
	return lost
}

func TestALedgerThatLacksItsLastCommitsGetsThemFromThePacks(t *testing.T) {
	for _, lost := range []string{"", "c", "cd.", ".", strings.Repeat("cde", 15)} {
		c := newCell(t)
		c.publish("red", "ab")
		older := c.snapshot()
		c.publish("red", lost)
		c.kv, c.sources = older, c.sources[1:]
		check(finishCommits(t.Context(), c.kv, c.sources))
		c.wantLive("red", "ab"+lost)
	}
}

func TestALostCommitOfALostClaimReplacesAnEarlierMixersPart(t *testing.T) {
	c := newCell(t)
	c.publish("red", "ab")
	c.queue("red", "x")
	c.step()
	older := c.snapshot()
	c.publisher = publish.New(2)
	c.publisher.Claim(ledger.Bid{Room: "red", Epoch: 2}, nil)
	c.settle()
	c.queue("red", "c")
	c.settle()
	c.kv = older
	if head := c.wantLive("red", "abc"); head.Epoch != 1 || string(head.Cursors) != "c" {
		t.Errorf("the head has epoch %d and the cursors %q", head.Epoch, head.Cursors)
	}
}

func TestACommitThatARevocationRefusesIsNotFinished(t *testing.T) {
	c := newCell(t)
	c.publish("red", "ab")
	c.queue("red", "x")
	c.step()
	c.kick("red")
	c.wantLive("red", "ab")
}

func TestAFinishedCommitsPackGetsItsSecondCopy(t *testing.T) {
	c := newCell(t)
	c.publish("red", "a")
	c.queue("red", "b")
	c.step()
	id := feed.PackID{Writer: 1, Seq: 1}
	c.lose(id, 1)
	if c.wantLive("red", "ab"); c.lose(id, 3) != 2 {
		t.Error("the pack does not have two copies")
	}
}

// A slowLister is the way to a store that takes long to look through its pack ranges. It counts the bytes of those answers.
type slowLister struct {
	http.RoundTripper
	bytes *atomic.Int64
}

func (l slowLister) RoundTrip(r *http.Request) (*http.Response, error) {
	res, err := l.RoundTripper.RoundTrip(r)
	if err != nil || r.URL.Path != "/shelves" {
		return res, err
	}
	data, err := io.ReadAll(res.Body)
	res.Body = io.NopCloser(bytes.NewReader(data))
	l.bytes.Add(int64(len(data)))
	if deadline, _ := r.Context().Deadline(); time.Until(deadline) <= storeTimeout {
		return nil, context.DeadlineExceeded
	}
	return res, err
}

func TestAColdStartNeitherFetchesNorHurriesTheListOfAllRanges(t *testing.T) {
	c := newCell(t)
	c.publish("red", "a")
	older := c.snapshot()
	c.publish("red", "b")
	c.kv = older
	const old, packRanges = 2, 500
	check(ledger.CloseWriter(t.Context(), c.kv, ledger.Writer{ID: old, Settled: packRanges * pack.RangeSize}))
	var listed atomic.Int64
	for i, s := range c.sources {
		for n := range uint64(packRanges) {
			check(os.MkdirAll(filepath.Dir(c.disks[i].Path(feed.PackID{Writer: old, Seq: n * pack.RangeSize})), 0o700))
		}
		store := s.(storeSource)
		c.sources[i] = storeSource{&http.Client{Transport: slowLister{store.mesh.Transport, &listed}, Timeout: storeTimeout}, store.addr}
	}
	if c.wantLive("red", "ab"); listed.Load() > packRanges {
		t.Errorf("the stores have sent %d bytes of pack ranges", listed.Load())
	}
}

// A fullStore takes no pack.
type fullStore struct{ source }

func (fullStore) Write(context.Context, pack.Pack) error { return errors.New("the disk is full") }

func (fullStore) Superblock(context.Context) (ledger.Superblock, error) {
	return ledger.Superblock{HighWaterMark: ledger.HighWaterMark{Rev: math.MaxInt64}}, nil
}

// An oldStore is a full one on a disk that was copied at some revision of the ledger, or is blank.
type oldStore struct {
	fullStore
	rev int64
}

func (s oldStore) Superblock(context.Context) (ledger.Superblock, error) {
	return ledger.Superblock{HighWaterMark: ledger.HighWaterMark{Rev: s.rev}}, nil
}

// rollBack announces the parts "ab", and takes the ledger and the disk with a copy of "b" back to before that part. It
// returns the stores as they are while all are full, with superblocks that are so many revisions later than the ledger's head.
func (c *cell) rollBack(stampedAfter int64) (full []source) {
	c.publish("red", "a")
	older := c.snapshot()
	c.publish("red", "b")
	c.kv = older
	c.lose(feed.PackID{Writer: 1, Seq: 1}, 1)
	head := must(ledger.Heads(c.Context(), c.kv, []room.ID{"red"}))[0]
	for _, s := range c.sources {
		full = append(full, oldStore{fullStore{s}, head.Rev + stampedAfter})
	}
	return full
}

func TestAColdStartWaitsForSpaceOnAnOldDisk(t *testing.T) {
	c := newCell(t)
	if err := finishCommits(t.Context(), c.kv, c.rollBack(0)); err == nil {
		t.Error("the ledger is served without a part that was announced")
	}
	c.wantLive("red", "ab")
}

func TestAColdStartWaitsForSpaceOnADiskThatIsOnePartOld(t *testing.T) {
	c := newCell(t)
	if err := finishCommits(t.Context(), c.kv, c.rollBack(1)); err == nil {
		t.Error("the ledger is served without a part that was announced")
	}
	c.wantLive("red", "ab")
}

func TestAPackThatCanGetNoSecondCopyIsNotAnnounced(t *testing.T) {
	c := newCell(t)
	c.publish("red", "a")
	c.queue("red", "b")
	c.step()
	id, all := feed.PackID{Writer: 1, Seq: 1}, c.sources
	c.lose(id, 1)
	var answering []source
	for i, s := range all {
		all[i] = fullStore{s}
		check(ledger.ListStore(t.Context(), c.kv, fmt.Sprint("store-", i), ""))
		if _, err := os.Stat(c.disks[i].Path(id)); err == nil {
			answering = []source{all[i], fullStore{all[(i+1)%3]}}
		}
	}
	if err := finishCommits(t.Context(), c.kv, answering); err == nil {
		t.Error("the ledger does not wait for a store that may have the second copy")
	}
	if err := finishCommits(t.Context(), c.kv, all); !errors.Is(err, ledger.ErrUncopied) || c.announced("red") != 1 {
		t.Errorf("with all stores full, %d parts are announced (%v)", c.announced("red"), err)
	}
}

func TestAMixerKeepsItsBacklogWhenItsCommitsAreFinishedForIt(t *testing.T) {
	c := newCell(t)
	c.publish("red", "a")
	var writes []publish.Job
	for _, letters := range []string{"b", "cd"} {
		c.queue("red", letters)
		c.now = c.now.Add(feed.SegmentDuration)
		jobs, _ := c.publisher.Poll(c.now)
		writes = append(writes, jobs...)
	}
	for _, job := range writes {
		check(job.Run(t.Context(), c.kv, c))
		c.publisher.Finish(c.now, job)
	}
	c.queue("red", "efg")
	check(finishCommits(t.Context(), c.kv, c.sources))
	if head := must(ledger.Heads(t.Context(), c.kv, []room.ID{"red"}))[0]; head.Next != 4 {
		t.Fatalf("the head is at part %d", head.Next)
	}
	c.settle()
	c.wantLive("red", "abcdefg")
}

func TestAColdStartWaitsForNoStoreThatKnowsItsReadsToHang(t *testing.T) {
	c := newCell(t)
	c.publish("red", "ab")
	c.hung.Store(true)
	walk := func() error { return c.sources[0].Walk(t.Context(), spans{}, func(feed.PackID) {}) }
	for walk() != nil { // Only its writes hang, so it answers unless this machine is very busy.
		check(t.Context().Err())
	}
	overflow := filepath.Join(c.dirs[0], "packs", "overflow.zip")
	check(syscall.Mkfifo(overflow, 0o600)) // Opening it hangs.
	defer func() {
		defer must(os.OpenFile(overflow, os.O_RDWR, 0)).Close()
		check(os.Remove(overflow))
	}()
	if err := walk(); err == nil || !strings.Contains(err.Error(), "its disk hangs") {
		t.Errorf("the store answers %v", err)
	}
}
