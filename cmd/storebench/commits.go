package main

import (
	"context"
	crand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kiteline.dev/kiteline/internal/feed"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/node"
	"kiteline.dev/kiteline/internal/room"
)

// staleShare of commits meet a seat change: 1.6 changes a minute, over 150 ms.
const staleShare = 0.004

// commit is one mixer's load on the ledger, with no packs behind it. See commits.sh.
func commit(ctx context.Context, n *node.Node) {
	writer := uint64(args.First) + 1
	ids := make([]room.ID, args.Rooms)
	for i := range ids {
		ids[i] = roomID(i)
	}
	heads := takeOver(n, writer, 1, ids)
	var took times
	var seq atomic.Uint64
	var parts, errs atomic.Int64
	cursors := make([]byte, 100)
	crand.Read(cursors)
	// Two compares for each room must fit in one list of 128.
	size := min(args.Rooms/5+1, map[bool]int{false: 100, true: 63}[args.Records])
	var packs sync.WaitGroup
	began := time.Now()
	for first := 0; first < len(ids); first += size {
		packs.Go(func() {
			time.Sleep(rand.N(500 * time.Millisecond))
			heads, ids := heads[first:min(first+size, len(ids))], ids[first:]
			for tick := time.Tick(500 * time.Millisecond); ctx.Err() == nil; <-tick {
				id := feed.PackID{Writer: writer, Seq: seq.Add(1)}
				advances := make([]ledger.Advance, len(heads))
				for i, h := range heads {
					ref := feed.Ref{Pack: id, Offset: uint32(i * 51000), Size: 51000, CRC: rand.Uint32()}
					if h.NextPage() != nil {
						h.Fold(ref)
					}
					h.Anchors, h.Recent, h.Next, h.Cursors = []feed.Anchor{{At: 1e18}}, append(slices.Clip(h.Recent), ref), h.Next+1, cursors
					advances[i] = ledger.Advance{Room: ids[i], From: h.Rev, Head: h.Head}
					if rand.Float64() < staleShare {
						advances[i].SeatsRev = 1
					}
				}
				start := time.Now()
				for ; ctx.Err() == nil; errs.Add(1) {
					if args.Records {
						refused, err := commitRecord(ctx, n.Ledger, id, advances)
						if err != nil {
							continue
						}
						for i, a := range advances {
							if !refused[a.Room] {
								heads[i].Head = a.Head
							}
						}
					} else {
						verdicts, err := ledger.Commit(ctx, n.Ledger, id, advances)
						if err != nil {
							continue
						}
						for i, v := range verdicts {
							heads[i] = v.Head
						}
					}
					took.since(start)
					parts.Add(int64(len(heads)))
					break
				}
			}
		})
	}
	packs.Wait()
	rate := float64(parts.Load()) / time.Since(began).Seconds()
	if args.First == 0 {
		time.Sleep(time.Second)
		began = time.Now()
		takeOver(n, writer, 2, ids)
		fmt.Printf("%s: %.0f parts/s, %d retries, commit %v; takeover %v\n", n.Name, rate, errs.Load(), &took, time.Since(began).Round(time.Millisecond))
	}
}

func takeOver(n *node.Node, writer, epoch uint64, ids []room.ID) (heads []ledger.Head) {
	if args.Records {
		for {
			if heads, err := claimRecords(context.Background(), n.Ledger, writer, ids); err == nil {
				return heads
			}
		}
	}
	for batch := range slices.Chunk(ids, ledger.HeadsPerTxn) {
		var bids []ledger.Bid
		for _, id := range batch {
			bids = append(bids, ledger.Bid{Room: id, Epoch: epoch, Profile: feed.Standard})
		}
		for {
			if claimed, err := ledger.Claim(context.Background(), n.Ledger, writer, bids); err == nil {
				heads = append(heads, claimed...)
				break
			}
		}
	}
	return heads
}

// follow is one edge's load on the ledger. With a key per room it reads the
// heads that it serves, once for each part. With records it must watch them all.
func follow(ctx context.Context, n *node.Node) {
	if args.Records {
		next := map[room.ID]feed.Part{}
		for i := range args.Rooms {
			next[roomID(i)] = 0
		}
		n.Ledger.Watch(ctx, recordsPrefix, func(u ledger.Update) {
			for _, e := range u.Events {
				rows(e.Value, func(r row) {
					if _, ok := next[r.room]; ok {
						next[r.room] = r.part + 1
					}
				})
			}
		})
		return
	}
	const phases = 10
	for phase, tick := 0, time.Tick(50*time.Millisecond); ctx.Err() == nil; phase++ {
		<-tick
		var ids []room.ID
		for i := phase % phases; i < args.Rooms; i += phases {
			ids = append(ids, roomID(i))
		}
		go ledger.Heads(ctx, n.Ledger, ids)
	}
}
