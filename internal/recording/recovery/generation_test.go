package recovery

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/lab/knownbug"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/ledger/memory"
	"kiteline.dev/kiteline/internal/mixer/publish"
	"kiteline.dev/kiteline/internal/recording/bucket"
	"kiteline.dev/kiteline/internal/recording/bucket/s3test"
	"kiteline.dev/kiteline/internal/recording/catalog"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/room"
)

// overwriteEpoch saves a room's recovered head again, as a recovery of format 5 would have.
func (c *cell) overwriteEpoch(id room.ID) {
	ctx, tree, b := c.Context(), catalog.New(c.Read), pack.NewBuilder(feed.PackID{Writer: 50})
	head, _, err := tree.Head(ctx, must(ledger.ReadCatalog(ctx, c.kv)).Root, id)
	check(err)
	head.Epoch = overwrittenEpoch
	c.superblock.RecoveryGeneration++
	record := catalog.Record{Key: catalog.KeyOf(id), Room: id, Head: head, Ended: 1, RecoveryGeneration: c.superblock.RecoveryGeneration}
	must(tree.Enter(ctx, feed.Ref{}, []catalog.Record{record}, b))
	check(c.Write(ctx, b.Finish()))
}

// replaced is what a node's client makes of a ledger with another identity.
type replaced struct{}

func (replaced) Do(context.Context, ledger.Txn) (ledger.Result, error) {
	return ledger.Result{}, errors.New("the ledger has a new identity")
}

// unsavedOnS3 returns a cell whose bucket has the parts "ab", and the jobs that would save "c".
func unsavedOnS3(t *testing.T) (*cell, *s3test.Server, []publish.Job) {
	c, server := newCell(t), s3test.Start(t)
	s3 := must(bucket.OpenS3(server.Node()))
	c.publish("live", "ab")
	for seq := range uint64(c.written) {
		id := feed.PackID{Writer: 1, Seq: seq}
		data := must(firstSound(c.sources, func(s source) ([]byte, error) { return s.Tail(t.Context(), id, pack.MaxSize) }))
		check(s3.Write(t.Context(), pack.Pack{ID: id, Chunks: [][]byte{data}}))
	}
	c.sources = []source{s3Source{s3}}
	c.add("live", "c")
	jobs, _ := c.publisher.Poll(c.now.Add(feed.SegmentDuration))
	return c, server, jobs
}

// A mixer that was paused through a recovery tries to save its pack afterwards.
func TestAPackThatIsSavedAfterARecoveryLengthensNoRecordingOnS3(t *testing.T) {
	c, server, jobs := unsavedOnS3(t)
	// The last step is the control: a pack that does reach the bucket, as by a copy from the real one, is appended.
	for _, step := range []struct {
		under ledger.KV
		want  string
	}{{nil, "ab"}, {replaced{}, "ab"}, {c.kv, "abc"}} {
		if step.under != nil {
			mixers := must(bucket.OpenS3(server.Node()))
			mixers.WriteUnder(step.under)
			for _, job := range jobs {
				_ = job.Run(t.Context(), step.under, mixers)
			}
		}
		if got := c.recovered("live"); got != step.want {
			t.Fatalf("after a write under %T, a recovery gives %q", step.under, got)
		}
		c.superblock.Identity = must(ledger.ReadIdentity(t.Context(), c.kv))
	}
}

// holdPut runs the jobs until S3 has received their pack whole. It carries that PUT out when release is called.
func holdPut(c *cell, server *s3test.Server, jobs []publish.Job) (release func() error) {
	received, released, done := make(chan struct{}), make(chan struct{}), make(chan error)
	arrive, name := sync.OnceFunc(func() { close(received) }), fmt.Sprintf("%016x/%020d", 1, c.written)
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body) // A short one fails the test.
		if r.Body = io.NopCloser(bytes.NewReader(body)); r.Method == http.MethodPut && strings.HasSuffix(r.URL.Path, name) {
			arrive()
			<-released
		}
		server.ServeHTTP(w, r)
	}))
	c.Cleanup(front.Close)
	mixer := server.Node()
	mixer.S3 = front.URL + "/feeds"
	mixers := must(bucket.OpenS3(mixer))
	mixers.WriteUnder(c.kv)
	go func(kv ledger.KV) { done <- jobs[0].Run(c.Context(), kv, mixers) }(c.kv)
	<-received
	return sync.OnceValue(func() error {
		close(released)
		return <-done
	})
}

func TestAPutThatS3CarriesOutLateLengthensNoRecording(t *testing.T) {
	c, server, jobs := unsavedOnS3(t)
	release := holdPut(c, server, jobs)
	first := c.recovered("live")
	if err := release(); !errors.Is(err, bucket.ErrFenced) {
		t.Errorf("the late write ends with %v", err)
	}
	c.superblock.Identity = must(ledger.ReadIdentity(t.Context(), c.kv))
	if second := c.recovered("live"); first != "ab" || second != first {
		t.Errorf("one recovery gives %q, and the next %q", first, second)
	}
	// The bucket may have been a copy, and the pack announced from the real one. It can still be brought over.
	check(jobs[0].Run(t.Context(), c.kv, must(bucket.OpenS3(server.Node()))))
	c.superblock.Identity = must(ledger.ReadIdentity(t.Context(), c.kv))
	if got := c.recovered("live"); got != "abc" {
		t.Errorf("with the pack copied in, a recovery gives %q", got)
	}
}

func TestAPutThatS3CarriesOutDuringARecoveryIsRecovered(t *testing.T) {
	c, server, jobs := unsavedOnS3(t)
	release := holdPut(c, server, jobs)
	server.Locked(func() {
		server.Before = func(_, key string) int {
			if key == "open/probe" { // The packs have been read, and none is fenced yet.
				check(release())
			}
			return 0
		}
	})
	if got := c.recovered("live"); got != "abc" {
		t.Errorf("the recovery gives %q", got)
	}
}

func TestABucketThatIgnoresConditionsIsNotFenced(t *testing.T) {
	c, server, jobs := unsavedOnS3(t)
	server.Unconditional = true
	defer holdPut(c, server, jobs)() //nolint:errcheck // Only the recovery is judged.
	c.recovered("live")
	server.Locked(func() {
		for key, data := range server.Objects {
			if len(data) == 0 {
				t.Errorf("%s is a fence, which could have replaced a pack", key)
			}
		}
	})
}

// A recovery was given up after it had fenced the bucket, and the real ledger is back.
func TestAFeedGoesOnPastTheFencesOfARecoveryThatTookNoEffect(t *testing.T) {
	c, server, jobs := unsavedOnS3(t)
	release, old := holdPut(c, server, jobs), c.kv
	c.recovered("live")
	_ = release() // The publisher is told below.
	c.kv = old
	mixers := must(bucket.OpenS3(server.Node()))
	mixers.WriteUnder(old)
	for range 200 {
		for _, job := range jobs {
			c.publisher.Finish(c.now, job)
		}
		c.now = c.now.Add(feed.SegmentDuration)
		jobs, _ = c.publisher.Poll(c.now)
		for _, job := range jobs {
			_ = job.Run(t.Context(), old, mixers) // Finish hears of the error.
		}
	}
	if got := c.announced("live"); got != 3 {
		t.Errorf("%d parts are announced, want 3", got)
	}
}

func TestAWriterKeepsFewWindowsOpen(t *testing.T) {
	c, server := newCell(t), s3test.Start(t)
	mixers := must(bucket.OpenS3(server.Node()))
	mixers.WriteUnder(c.kv)
	for seq := range uint64(300) {
		b := pack.NewBuilder(feed.PackID{Writer: 1, Seq: seq})
		b.Add(pack.Label{Room: "live", Kind: pack.Proposal}, []byte("head"))
		check(mixers.Write(t.Context(), b.Finish()))
	}
	open := 0
	for began := time.Now(); open != 2 && time.Since(began) < time.Minute; time.Sleep(time.Millisecond) {
		server.Locked(func() { open = len(server.Objects) - 300 })
	}
	if open != 2 {
		t.Errorf("%d windows are open, want the current one and the next", open)
	}
}

func TestAStoreThatWasAwayLengthensNoRecording(t *testing.T) {
	bug := knownbug.Expect(t, "A store that missed a recovery can lengthen a recording at the next")
	c := newCell(t)
	c.publish("live", "ab")
	c.saveOnly("c", 0, 2)
	c.replaceLedger(memory.New())
	partial := c.recovery()
	partial.sources, partial.absent = partial.sources[1:], []string{"one"}
	check(partial.run(t.Context()))
	first := c.feeds("live")
	c.superblock.Identity = must(ledger.ReadIdentity(t.Context(), c.kv))
	if second := "live=" + c.recovered("live"); second != first {
		bug.Errorf("one recovery gives %q, and the next %q", first, second)
	}
}

// saveOnly has a new mixer save parts of the room "live" to one store, and commit none.
func (c *cell) saveOnly(letters string, store int, writer uint64) {
	c.publisher = publish.New(writer)
	c.publisher.Claim(ledger.Bid{Room: "live", Epoch: writer}, nil)
	c.settle()
	c.add("live", letters)
	c.step()
	id := feed.PackID{Writer: writer}
	data := must(firstSound(c.sources, func(s source) ([]byte, error) { return s.Tail(context.Background(), id, pack.MaxSize) }))
	c.lose(id, 3)
	check(c.disks[store].Put(id, data))
}
