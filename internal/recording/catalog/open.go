package catalog

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/room"
)

const (
	// registerTimeout ends a write for which nobody waits any more.
	registerTimeout = 10 * time.Second
)

// A Registrar saves the empty head of each new room in the stores, so that a recovery knows
// a room whose mixer has saved nothing yet. It does the same for new hosts, bans and unsent events.
// It is safe for concurrent use.
type Registrar struct {
	kv       ledger.KV
	write    func(context.Context, pack.Pack) error
	enrolled atomic.Bool

	mu      sync.Mutex
	next    feed.PackID
	filling *registration // or nil
	sealed  time.Time     // when the last was
}

// A registration is the rooms that share a pack.
type registration struct {
	builder *pack.Builder
	rooms   int
	done    chan struct{}
	err     error
}

// NewRegistrar returns a registrar that makes packs durable with write.
func NewRegistrar(kv ledger.KV, write func(context.Context, pack.Pack) error) *Registrar {
	return &Registrar{kv: kv, write: write, next: feed.PackID{Writer: rand.Uint64()}}
}

// Register saves a checkpoint of a room that has been opened.
func (r *Registrar) Register(ctx context.Context, id room.ID, first *feed.Head) error {
	return r.add(ctx, pack.Label{Room: id, Kind: pack.Checkpoint}, first.Encode())
}

// RegisterAccess saves a room's new host, a user or a ban. It says nothing of who is on air, so it has the version 0.
func (r *Registrar) RegisterAccess(ctx context.Context, id room.ID, access room.Participants) error {
	news, _ := json.Marshal(room.AirLog{Participants: access}) // It has no type that can fail.
	return r.add(ctx, pack.Label{Room: id, Kind: pack.AirNews}, news)
}

// add returns once an entry is durable.
func (r *Registrar) add(ctx context.Context, label pack.Label, data []byte) error {
	r.mu.Lock()
	if r.filling == nil || r.filling.rooms == recordsPerPack || r.filling.builder.Size() > pack.MaxSize/4 {
		g := &registration{builder: pack.NewBuilder(r.next), done: make(chan struct{})}
		r.filling, r.next.Seq = g, r.next.Seq+1
		time.AfterFunc(ledger.BatchInterval-time.Since(r.sealed), func() {
			g.err = r.save(r.seal(g))
			close(g.done)
		})
	}
	g := r.filling
	g.builder.Add(label, data)
	g.rooms++
	r.mu.Unlock()

	var err error
	select {
	case <-g.done:
		err = g.err
	case <-ctx.Done():
		err = ctx.Err()
	}
	if err != nil {
		return fmt.Errorf("record room %s in the stores: %w", label.Room, err)
	}
	return nil
}

func (r *Registrar) seal(g *registration) pack.Pack {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.sealed = time.Now(); r.filling == g {
		r.filling = nil
	}
	return g.builder.Finish()
}

func (r *Registrar) save(p pack.Pack) error {
	ctx, cancel := context.WithTimeout(context.Background(), registerTimeout)
	defer cancel()
	if !r.enrolled.Load() {
		if err := ledger.Enrol(ctx, r.kv, p.ID.Writer); err != nil {
			return err
		}
		r.enrolled.Store(true)
	}
	if err := r.write(ctx, p); err != nil {
		return err
	}
	_, err := ledger.Commit(ctx, r.kv, p.ID, nil)
	return err
}
