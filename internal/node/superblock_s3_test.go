package node

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
)

// A limitedBucket counts the writes that come within a second of the last to the same name.
type limitedBucket struct {
	mu          sync.Mutex
	superblocks map[string]ledger.Superblock
	written     map[string]time.Time
	tooSoon     int
}

func newLimitedBucket() *limitedBucket {
	return &limitedBucket{superblocks: map[string]ledger.Superblock{}, written: map[string]time.Time{}}
}

func (b *limitedBucket) SaveSuperblock(_ context.Context, owner string, superblock ledger.Superblock) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if time.Since(b.written[owner]) < time.Second {
		b.tooSoon++
	}
	b.superblocks[owner], b.written[owner] = superblock, time.Now()
	return nil
}

func (b *limitedBucket) Superblocks(_ context.Context, owners []string) (found []ledger.Superblock, _ error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, owner := range append([]string{""}, owners...) {
		if superblock, ok := b.superblocks[owner]; ok {
			found = append(found, superblock)
		}
	}
	return found, nil
}

// take returns the shared superblock's writer and age, and the writes that came too soon since the last call.
func (b *limitedBucket) take() (writer string, age time.Duration, tooSoon int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	tooSoon, b.tooSoon = b.tooSoon, 0
	return b.superblocks[""].Name, time.Since(b.written[""]), tooSoon
}

func TestTheSharedSuperblockHasOneWriterWhicheverNodesAreUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket, stop := newLimitedBucket(), map[string]context.CancelFunc{}
		for _, name := range []string{"a", "b", "c", "d"} {
			own := func() ledger.Superblock {
				return ledger.Superblock{Name: name, HighWaterMark: ledger.HighWaterMark{Rev: time.Now().UnixMilli()}}
			}
			var ctx context.Context
			ctx, stop[name] = context.WithCancel(t.Context())
			go keepSharedSuperblock(ctx, bucket, own, func(error) {}, func() {})
			time.Sleep(230 * time.Millisecond)
		}
		for range stop {
			time.Sleep(5 * time.Second)
			bucket.take()
			time.Sleep(time.Minute)
			writer, age, tooSoon := bucket.take()
			if age > superblockInterval || tooSoon > 0 {
				t.Errorf("the superblock is %v old, and %d writes came too soon", age, tooSoon)
			}
			stop[writer]()
		}
	})
}

func TestANodesOwnSuperblocksTakeTurnsAndAreAllRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket := newLimitedBucket()
		n := &Node{bucket: bucket}
		for rev := range int64(3 * superblockNames) {
			err := n.ownSuperblocks.save(t.Context(), bucket, ledger.Superblock{Name: "a", HighWaterMark: ledger.HighWaterMark{Rev: rev}})
			if err != nil {
				t.Fatal(err)
			}
			superblocks, _ := n.bucketSuperblocks(t.Context(), []string{"a"})
			if len(superblocks) != 1 || superblocks[0].HighWaterMark.Rev != rev {
				t.Fatalf("a cold start would check %+v, and not just the superblock of revision %d", superblocks, rev)
			}
		}
		if _, _, tooSoon := bucket.take(); tooSoon > 0 {
			t.Errorf("%d writes came too soon", tooSoon)
		}
	})
}
