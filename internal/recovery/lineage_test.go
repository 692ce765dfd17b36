package recovery

import (
	"context"
	"errors"
	"testing"

	"kiteline.dev/kiteline/internal/feed"
	"kiteline.dev/kiteline/internal/ledger"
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

// A mixer that was paused through a recovery tries to save its pack afterwards.
func TestAPackThatIsSavedAfterARecoveryLengthensNoRecordingOnS3(t *testing.T) {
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
