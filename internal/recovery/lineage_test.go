package recovery

import (
	"context"
	"errors"
	"testing"

	"kiteline.dev/kiteline/internal/feed"
	"kiteline.dev/kiteline/internal/knownbug"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/ledger/memory"
	"kiteline.dev/kiteline/internal/mixer/publish"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/store/bucket"
	"kiteline.dev/kiteline/internal/store/bucket/s3test"
	"kiteline.dev/kiteline/internal/store/catalog"
	"kiteline.dev/kiteline/internal/store/pack"
)

// overwriteEpoch saves a room's recovered head again, as a recovery of format 5 would have.
func (c *cell) overwriteEpoch(id room.ID) {
	ctx, tree, b := c.Context(), catalog.New(c.Read), pack.NewBuilder(feed.PackID{Writer: 50})
	head, _, err := tree.Head(ctx, must(ledger.ReadCatalog(ctx, c.kv)).Root, id)
	check(err)
	head.Epoch = overwrittenEpoch
	c.stamp.Lineage++
	record := catalog.Record{Key: catalog.KeyOf(id), Room: id, Head: head, Ended: 1, Lineage: c.stamp.Lineage}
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
		c.stamp.Identity = must(ledger.ReadIdentity(t.Context(), c.kv))
	}
}

// The old ledger's answer stands for the one that let the whole request go, before the recovery.
func TestAPutThatS3CarriesOutLateLengthensNoRecording(t *testing.T) {
	bug := knownbug.Expect(t, "A PUT that S3 carries out late can lengthen a recovered recording")
	c, server, jobs := unsavedOnS3(t)
	old, mixers := c.kv, must(bucket.OpenS3(server.Node()))
	first := c.recovered("live")
	mixers.WriteUnder(old)
	for _, job := range jobs {
		_ = job.Run(t.Context(), old, mixers)
	}
	c.stamp.Identity = must(ledger.ReadIdentity(t.Context(), c.kv))
	if second := c.recovered("live"); second != first {
		bug.Errorf("one recovery gives %q, and the next %q", first, second)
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
	c.stamp.Identity = must(ledger.ReadIdentity(t.Context(), c.kv))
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
