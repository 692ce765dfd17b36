package catalog

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/ledger/memory"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/room"
)

func TestRoomsThatOpenTogetherShareAPack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var saved sync.Map
		var packs atomic.Int64
		r := NewRegistrar(memory.New(), func(_ context.Context, p pack.Pack) error {
			entries, err := pack.Contents(p.ID, bytes.Join(p.Chunks, nil))
			for _, e := range entries {
				saved.Store(e.Room, true)
			}
			packs.Add(1)
			return err
		})
		var opening sync.WaitGroup
		for i := range 1000 {
			time.Sleep(time.Millisecond)
			opening.Go(func() {
				id, began := room.ID(fmt.Sprint(i)), time.Now()
				err := r.Register(t.Context(), id, &feed.Head{Profile: feed.Standard})
				if _, ok := saved.Load(id); err != nil || !ok || time.Since(began) > ledger.BatchInterval {
					t.Errorf("room %s is saved: %v, after %v: %v", id, ok, time.Since(began), err)
				}
			})
		}
		if opening.Wait(); packs.Load() > int64(time.Second/ledger.BatchInterval)+1 {
			t.Errorf("a second's rooms took %d packs", packs.Load())
		}
	})
}
