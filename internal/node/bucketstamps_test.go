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
	mu      sync.Mutex
	stamps  map[string]ledger.Stamp
	written map[string]time.Time
	tooSoon int
}

func newLimitedBucket() *limitedBucket {
	return &limitedBucket{stamps: map[string]ledger.Stamp{}, written: map[string]time.Time{}}
}

func (b *limitedBucket) SaveStamp(_ context.Context, owner string, stamp ledger.Stamp) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if time.Since(b.written[owner]) < time.Second {
		b.tooSoon++
	}
	b.stamps[owner], b.written[owner] = stamp, time.Now()
	return nil
}

func (b *limitedBucket) Stamps(_ context.Context, owners []string) (found []ledger.Stamp, _ error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, owner := range append([]string{""}, owners...) {
		if stamp, ok := b.stamps[owner]; ok {
			found = append(found, stamp)
		}
	}
	return found, nil
}

// take returns the shared stamp's writer and age, and the writes that came too soon since the last call.
func (b *limitedBucket) take() (writer string, age time.Duration, tooSoon int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	tooSoon, b.tooSoon = b.tooSoon, 0
	return b.stamps[""].Name, time.Since(b.written[""]), tooSoon
}

func TestTheSharedStampHasOneWriterWhicheverNodesAreUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket, stop := newLimitedBucket(), map[string]context.CancelFunc{}
		for _, name := range []string{"a", "b", "c", "d"} {
			own := func() ledger.Stamp { return ledger.Stamp{Name: name, Mark: ledger.Mark{Rev: time.Now().UnixMilli()}} }
			var ctx context.Context
			ctx, stop[name] = context.WithCancel(t.Context())
			go keepSharedStamp(ctx, bucket, own, func(error) {})
			time.Sleep(230 * time.Millisecond)
		}
		for range stop {
			time.Sleep(5 * time.Second)
			bucket.take()
			time.Sleep(time.Minute)
			writer, age, tooSoon := bucket.take()
			if age > stampInterval || tooSoon > 0 {
				t.Errorf("the stamp is %v old, and %d writes came too soon", age, tooSoon)
			}
			stop[writer]()
		}
	})
}

func TestANodesOwnStampsTakeTurnsAndAreAllRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket := newLimitedBucket()
		n := &Node{bucket: bucket}
		for rev := range int64(3 * stampNames) {
			if err := n.ownStamps.save(t.Context(), bucket, ledger.Stamp{Name: "a", Mark: ledger.Mark{Rev: rev}}); err != nil {
				t.Fatal(err)
			}
			stamps, _ := n.bucketStamps(t.Context(), []string{"a"})
			if len(stamps) != 1 || stamps[0].Mark.Rev != rev {
				t.Fatalf("a cold start would check %+v, and not just the stamp of revision %d", stamps, rev)
			}
		}
		if _, _, tooSoon := bucket.take(); tooSoon > 0 {
			t.Errorf("%d writes came too soon", tooSoon)
		}
	})
}
