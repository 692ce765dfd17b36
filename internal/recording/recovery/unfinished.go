package recovery

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/node"
	"kiteline.dev/kiteline/internal/recording/bucket"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/room"
)

// Stores save their superblocks once a second, so they may verify a copy that lacks the last commits. Nothing
// tells such a copy from a ledger that stopped just before those commits. In both, their packs are saved and
// unmarked, and each proposes a head. So before any ledger is served after a verification, those commits are finished.
//
// That is safe if they were never made, since a proposal has no part that a revocation should have refused.

// storeTimeout is how long a cell's start waits for a store that has approved and has then fallen silent.
const storeTimeout = 5 * time.Second

// Finisher returns a control node's [ledger.Finisher].
func Finisher(n *node.Node) ledger.Finisher {
	impatient := *n.Mesh.HTTP
	impatient.Timeout = storeTimeout
	s3 := sync.OnceValues(func() (*bucket.S3, error) {
		return bucket.OpenS3(&node.Node{Flags: n.Flags, Metrics: prometheus.NewRegistry()})
	})
	return func(ctx context.Context, kv ledger.KV, stores []string) error {
		if n.S3 != "" {
			s3, err := s3()
			if err == nil {
				err = checkBucket(ctx, kv, s3)
			}
			if err != nil {
				return err
			}
			return finishCommits(ctx, kv, []source{s3Source{s3}})
		}
		var sources []source
		for _, addr := range stores {
			sources = append(sources, storeSource{&impatient, addr})
		}
		return finishCommits(ctx, kv, sources)
	}
}

// newestChecked is how many writers' last pack ranges a cold start lists, beside those that were in use.
const newestChecked = 16

// checkBucket disputes a ledger whose newest packs are not in the bucket. That is then an old copy, and its superblocks speak
// for nothing. It passes a bucket that the stores have already reported, since the cell has gone on in that one.
func checkBucket(ctx context.Context, kv ledger.KV, s3 *bucket.S3) error {
	if reported, err := ledger.Lacking(ctx, kv); err != nil || len(reported) > 0 {
		return err
	}
	writers, err := ledger.AuditedWriters(ctx, kv)
	if err != nil {
		return err
	}
	newest, err := ledger.NewestPacks(ctx, kv, writers, newestChecked)
	if err != nil {
		return err
	}
	return inParallel(ctx, newest, func(ctx context.Context, id feed.PackID) error {
		lacking, err := s3.Lacks(ctx, kv, pack.RangeOf(id))
		if len(lacking) > 0 {
			return &ledger.Unverified{Why: "the bucket lacks packs that were saved in it; " + ledger.LackingAdvice, Disputed: true}
		}
		return err
	})
}

// unfinished is the packs that are saved, and of which the ledger has seen no commit.
type unfinished struct {
	*inventory
	holders map[feed.PackID][]source
	offers  map[room.ID][]offer
	sound   sync.Map // a func() error for each pack that has been checked
	// directories are those of the packs that belong to commit logs.
	directories []pack.Entry
}

// An offer is a proposal, with the terms of its commit.
type offer struct {
	pack.Entry
	seatsRev int64
	ends     bool
}

func finishCommits(ctx context.Context, kv ledger.KV, sources []source) error {
	writers, err := ledger.Writers(ctx, kv)
	if err != nil {
		return err
	}
	u := &unfinished{inventory: newInventory(sources), holders: map[feed.PackID][]source{}, offers: map[room.ID][]offer{}}
	if u.placement, err = placeListed(ctx, kv, sources); err != nil {
		return err
	}
	if err := u.list(ctx, writers); err != nil {
		return err
	}
	if err := inParallel(ctx, slices.Collect(maps.Keys(u.holders)), u.readOffers); err != nil {
		return err
	}
	for ids := range slices.Chunk(slices.Sorted(maps.Keys(u.offers)), ledger.HeadsPerTxn) {
		if err := u.finish(ctx, kv, ids); err != nil {
			return err
		}
	}
	return u.raiseLogs(ctx, kv)
}

// list finds the packs.
func (u *unfinished) list(ctx context.Context, writers []ledger.Writer) error {
	known, unsettled := map[uint64]ledger.Writer{}, spans{}
	for _, w := range writers {
		if known[w.ID], unsettled[w.ID] = w, (ledger.Span{}); !w.Closed {
			unsettled[w.ID] = ledger.Span{From: w.Settled, To: math.MaxUint64}
		}
	}
	return inParallel(ctx, u.sources, func(ctx context.Context, s source) error {
		return s.Walk(ctx, unsettled, func(id feed.PackID) {
			if !known[id.Writer].Committed(id.Seq) {
				u.mu.Lock()
				defer u.mu.Unlock()
				u.holders[id] = append(u.holders[id], s)
			}
		})
	})
}

func (u *unfinished) readOffers(ctx context.Context, id feed.PackID) error {
	entries, err := firstSound(u.holders[id], func(s source) ([]pack.Entry, error) { return pack.ReadTable(ctx, id, s.Tail) })
	if errors.Is(err, errUnreadable) {
		return nil
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	ends := map[room.ID]bool{}
	for i, e := range entries {
		switch e.Kind {
		case pack.Part:
			ends[e.Room] = e.Ref.Size == 0
		case pack.Bundle: // A feed that has tracks left at its end ends with their addendum, and not with an empty part.
			ends[e.Room] = e.Part == pack.Late
		case pack.Fence:
			u.offers[e.Room] = append(u.offers[e.Room], offer{entries[i-1], int64(e.Part), ends[e.Room]})
		case pack.Directory:
			u.directories = append(u.directories, e)
		}
	}
	return err
}

// finish advances some rooms' heads to their latest proposals.
func (u *unfinished) finish(ctx context.Context, kv ledger.KV, ids []room.ID) error {
	heads, err := ledger.Heads(ctx, kv, ids)
	if err != nil {
		return err
	}
	revocations, err := ledger.RevocationRevs(ctx, kv, ids)
	if err != nil {
		return err
	}
	var advances []ledger.Advance
	var packs []feed.PackID
	err = inParallel(ctx, ids, func(ctx context.Context, id room.ID) error {
		i := slices.Index(ids, id)
		head, needed, err := u.latest(ctx, id, heads[i], revocations[i])
		if len(needed) > 0 {
			u.mu.Lock()
			defer u.mu.Unlock()
			head.Epoch = heads[i].Epoch // The ledger may lack a claim, and will give that epoch out again.
			advances, packs = append(advances, ledger.Advance{Room: id, From: heads[i].Rev, Head: head}), append(packs, needed...)
		}
		return err
	})
	if err != nil || len(advances) == 0 {
		return err
	}
	slog.Info("committing parts that were saved as the ledger stopped", "rooms", len(advances))
	return ledger.Finish(ctx, kv, packs, advances)
}

// latest returns the last proposal of the last epoch that the ledger could have accepted, and the packs that it adds to the
// head. It includes every other that the ledger did accept. There are no packs if there is no such proposal.
func (u *unfinished) latest(ctx context.Context, id room.ID, head ledger.Head, revocationRev int64) (feed.Head, []feed.PackID, error) {
	var proposals []proposal
	for _, o := range u.offers[id] {
		closed := head.Rev == 0 || head.Ended || head.Damaged || head.Tenure != ledger.Tenure{}
		addsNothing := o.Part < head.Next || o.Part == head.Next && !o.ends
		if closed || o.seatsRev < revocationRev || addsNothing {
			continue
		}
		data, err := u.read(ctx, o.Ref)
		if err != nil && !errors.Is(err, errUnreadable) {
			return feed.Head{}, nil, err
		}
		if proposed, err := feed.DecodeHead(data); err == nil && proposed.Epoch >= head.Epoch {
			proposals = append(proposals, proposal{proposed, o.Ref.Pack})
		}
	}
	slices.SortFunc(proposals, latestFirst)
	for _, p := range proposals {
		if packs, err := u.extension(ctx, &head, p); !errors.Is(err, errUnreadable) {
			return p.Head, packs, err
		}
	}
	return feed.Head{}, nil, nil
}

// extension returns the packs that a proposal adds to a head, once each is durable. The error
// is errUnreadable if it does not continue the head, or if one of them was not saved.
func (u *unfinished) extension(ctx context.Context, head *ledger.Head, p proposal) ([]feed.PackID, error) {
	packs := []feed.PackID{p.pack}
	for part := max(head.Next, 1) - 1; part < p.Next; part++ {
		ref, err := feed.Locate(&p.Head, part, func(page feed.Ref) ([]byte, error) { return u.read(ctx, page) })
		switch {
		case err != nil:
			return nil, err
		case part >= head.Next:
			packs = append(packs, ref.Pack)
		case ref != head.Recent[len(head.Recent)-1]:
			return nil, errUnreadable
		}
	}
	for _, id := range packs {
		secure, _ := u.sound.LoadOrStore(id, sync.OnceValue(func() error { return u.secure(ctx, id) }))
		if err := secure.(func() error)(); err != nil {
			return nil, err
		}
	}
	return packs, nil
}

// secure verifies a pack, and gives it a quorum of copies if its write was cut short. If no store takes one, the ledger must wait.
// The pack may have been announced, with its second copy on a disk that has come back old,
// and no superblock is recent enough to rule that out.
func (u *unfinished) secure(ctx context.Context, id feed.PackID) error {
	holders := u.holders[id]
	if len(holders) == 0 {
		return fmt.Errorf("%w: %w", errUnreadable, fs.ErrNotExist)
	}
	data, err := readWhole(ctx, id, holders)
	if err != nil {
		return err
	}
	refused := func(source) (bool, error) { return false, nil }
	if durable, _ := u.placement.spread(ctx, pack.Pack{ID: id, Chunks: [][]byte{data}}, u.placement.storesOf(holders), refused); !durable {
		return ledger.ErrUncopied
	}
	return nil
}
