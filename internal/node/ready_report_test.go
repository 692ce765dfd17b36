package node

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/wire/heartbeat"
)

func TestHeartbeatsSayWhetherTheNodeIsReady(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var why atomic.Pointer[error]
		n := &Node{Role: ledger.Relay, Mirror: ledger.NewMirror(), Unready: func() error { return *why.Load() }}
		why.Store(new(error))
		n.registered.Store(&ledger.Node{Rev: 1})
		n.ledgerSeen.Store(new(time.Now()))
		report := n.withReadiness(t.Context(), func() heartbeat.Report { return heartbeat.Report{} })
		for _, err := range []error{nil, errors.New("no store is in reach"), nil} {
			why.Store(&err)
			if time.Sleep(time.Second); report().Unready != (err != nil) {
				t.Errorf("the node's readiness is %v, and it reports %+v", n.NotReady(), report())
			}
		}
	})
}

// A failingBucket fails in the way that its fault names.
type failingBucket struct {
	SuperblockBucket
	fault atomic.Value
}

func (b *failingBucket) SaveSuperblock(ctx context.Context, owner string, superblock ledger.Superblock) error {
	if b.fault.Load() == "writes" {
		return errors.New("access denied")
	}
	return b.SuperblockBucket.SaveSuperblock(ctx, owner, superblock)
}

func (b *failingBucket) Superblocks(ctx context.Context, owners []string) ([]ledger.Superblock, error) {
	for b.fault.Load() == "hangs" && ctx.Err() == nil {
		time.Sleep(time.Second)
	}
	if b.fault.Load() == "reads" {
		return nil, errors.New("internal error")
	}
	return b.SuperblockBucket.Superblocks(ctx, owners)
}

func TestEveryNodeNoticesABucketThatFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket, nodes := &failingBucket{SuperblockBucket: newLimitedBucket()}, map[string]*Node{"a": {}, "b": {}, "c": {}}
		for name, n := range nodes {
			own := func() ledger.Superblock {
				return ledger.Superblock{Name: name, HighWaterMark: ledger.HighWaterMark{Rev: time.Now().UnixMilli()}}
			}
			go keepSharedSuperblock(t.Context(), bucket, own, func(error) {}, func() { n.bucketWorked.Store(new(time.Now())) })
			time.Sleep(230 * time.Millisecond)
		}
		for _, fault := range []string{"", "writes", "", "reads", "", "hangs", ""} {
			bucket.fault.Store(fault)
			time.Sleep(12 * time.Second)
			for name, n := range nodes {
				if n.BucketFails() != (fault != "") {
					t.Errorf("with the fault %q, node %s says that the bucket fails: %v", fault, name, n.BucketFails())
				}
			}
		}
	})
}
