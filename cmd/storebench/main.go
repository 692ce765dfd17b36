// Storebench loads real stores and a real ledger through the real publisher,
// with no media, to measure what saving costs. See run.sh.
package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/feed"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/mixer/publish"
	"kiteline.dev/kiteline/internal/node"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/store/bucket"
	"kiteline.dev/kiteline/internal/store/pack"
)

var args struct {
	Role ledger.Role `arg:""`
	node.Flags
	First, Rooms        int
	LedgerOnly, Records bool
	PartSize            int           `default:"51000"`
	For                 time.Duration `default:"15s"`
}

func main() {
	kong.Parse(&args)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	err := node.Run(ctx, args.Role, args.Flags, func(ctx context.Context, n *node.Node) error {
		for len(n.Mirror.Nodes(ledger.Store)) < 3 && args.Role != ledger.Control && !args.LedgerOnly {
			time.Sleep(50 * time.Millisecond)
		}
		timed, cancel := context.WithTimeout(ctx, args.For)
		defer cancel()
		switch {
		case args.Role == ledger.Mixer && args.LedgerOnly:
			commit(timed, n)
		case args.Role == ledger.Edge && args.LedgerOnly:
			follow(timed, n)
		case args.Role == ledger.Mixer:
			mix(timed, n)
		case args.Role == ledger.Edge:
			watch(timed, n)
		default:
			<-ctx.Done()
		}
		return nil
	})
	if err != nil {
		fmt.Println(err)
	}
}

type times struct {
	mu  sync.Mutex
	all []time.Duration
}

func (t *times) since(began time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.all = append(t.all, time.Since(began))
}

func (t *times) String() string {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.all) == 0 {
		return "none"
	}
	slices.Sort(t.all)
	at := func(q float64) float64 { return t.all[int(q*float64(len(t.all)-1))].Seconds() * 1000 }
	return fmt.Sprintf("n=%d p50=%.1f p99=%.1f max=%.0f ms", len(t.all), at(.5), at(.99), at(1))
}

type timedKV struct {
	ledger.KV
	times
}

func (k *timedKV) Do(ctx context.Context, t ledger.Txn) (ledger.Result, error) {
	defer k.since(time.Now())
	return k.KV.Do(ctx, t)
}

type timedBucket struct {
	bucket.Bucket
	times
}

func (b *timedBucket) Write(ctx context.Context, p pack.Pack) error {
	defer b.since(time.Now())
	return b.Bucket.Write(ctx, p)
}

func roomID(i int) room.ID { return room.ID(fmt.Sprintf("room-%011d", args.First+i)) }

func mix(ctx context.Context, n *node.Node) {
	kv, b := &timedKV{KV: n.Ledger}, &timedBucket{Bucket: bucket.Open(n)}
	svc := publish.NewService(kv, b, n.Clock, n.Metrics)
	var mu sync.Mutex
	next := map[room.ID]publish.Part{}
	go svc.Run(ctx, func(outcomes []publish.Outcome) {
		mu.Lock()
		defer mu.Unlock()
		for _, o := range outcomes {
			if o.Kind == publish.Resume {
				next[o.Room] = publish.Part{Room: o.Room, Turn: o.Turn, Number: o.Head.Next}
			}
		}
	})
	var ids []room.ID
	for i := range args.Rooms {
		ids = append(ids, roomID(i))
		svc.Claim(ledger.Bid{Room: ids[i], Epoch: 1, Profile: feed.Standard}, make([]byte, 1200))
	}
	data := make([]byte, args.PartSize)
	rand.Read(data)
	const phases = 10
	tick := time.Tick(feed.SegmentDuration / feed.PartsPerSegment / phases)
	for phase := 0; ctx.Err() == nil; phase++ {
		<-tick
		mu.Lock()
		for i := phase % phases; i < len(ids); i += phases {
			if part, ok := next[ids[i]]; ok {
				next[ids[i]] = publish.Part{Room: part.Room, Turn: part.Turn, Number: part.Number + 1}
				part.Data, part.Cursors = append(publish.Buffer(), data...), data[:100]
				if part.Number == 0 {
					part.Anchor = clock.At(time.Now())
				}
				svc.Add(part)
			}
		}
		mu.Unlock()
	}
	fmt.Printf("%s: write %v; commit %v\n", n.Name, &b.times, &kv.times)
}

func watch(ctx context.Context, n *node.Node) {
	disks := bucket.Open(n)
	var reads times
	seen := make([]feed.Part, args.Rooms)
	const phases = 10
	tick := time.Tick(50 * time.Millisecond)
	for phase := 0; ctx.Err() == nil; phase++ {
		<-tick
		var ids []room.ID
		for i := phase % phases; i < args.Rooms; i += phases {
			ids = append(ids, roomID(i))
		}
		heads, _ := ledger.Heads(ctx, n.Ledger, ids)
		for k, h := range heads {
			i := phase%phases + k*phases
			for _, ref := range h.Recent[max(0, len(h.Recent)-int(h.Next-seen[i])):] {
				go func() {
					defer reads.since(time.Now())
					if _, err := disks.Read(ctx, ref); err != nil && ctx.Err() == nil {
						fmt.Println(err)
					}
				}()
			}
			seen[i] = h.Next
		}
	}
	fmt.Printf("%s: read %v\n", n.Name, &reads)
}
