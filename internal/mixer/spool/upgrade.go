package spool

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/mixer/publish"
	"kiteline.dev/kiteline/internal/recording/bucket"
	"kiteline.dev/kiteline/internal/recording/commitlog"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// partsAtOnce is how many of a room's parts an upgrade has in memory.
const partsAtOnce = 8

// ErrOvertaken says that a feed has gone on without parts that a spool of format 5 has.
var ErrOvertaken = errors.New("a feed has gone on without its backlog from before the upgrade")

// An Upgrade commits the backlog that a mixer of format 5 left in its spool. The relays of that format kept in
// memory alone what had been mixed, so after the cell's stop the spool has the only copy.
type Upgrade struct {
	Dir    string
	Ledger ledger.KV
	Bucket bucket.Bucket
	Clock  *clock.Clock
	// Init returns the initialization section of a room's feed, or nil if this mixer lacks its engine.
	Init func(room.Placement) []byte
}

// Run commits all that continues a head, and then removes the files. After an error they stay, and it may be run again.
// Several mixers may run it at once on copies of one backlog: each commit is fenced like any other.
func (u Upgrade) Run(ctx context.Context) error {
	paths := oldFiles(u.Dir)
	rooms, err := readRecords(paths)
	if err != nil {
		return err
	}
	if err := u.commit(ctx, rooms); err != nil {
		return err
	}
	if err := u.verify(ctx, rooms); err != nil {
		return err
	}
	for _, path := range paths {
		err = errors.Join(err, os.Remove(path))
	}
	return err
}

// commit publishes under the epoch that each head has, so that it deposes nobody.
func (u Upgrade) commit(ctx context.Context, rooms map[room.ID][]record) error {
	ids := slices.Sorted(maps.Keys(rooms))
	heads, err := ledger.Heads(ctx, u.Ledger, ids)
	if err != nil {
		return err
	}
	p, chains := publish.New(rand.Uint64()), map[room.ID][]record{}
	for i, id := range ids {
		chain := continuing(&heads[i].Head, rooms[id])
		if overtaken := heads[i].Tenure != (ledger.Tenure{}); heads[i].Rev == 0 || overtaken || len(chain) == 0 {
			continue
		}
		var init []byte
		if heads[i].Next == 0 {
			r, err := ledger.ReadRoom(ctx, u.Ledger, id)
			if init = u.Init(r.Placement); err != nil || init == nil {
				return errors.Join(fmt.Errorf("cannot begin the feed of room %s", id), err)
			}
		}
		p.Claim(ledger.Bid{Room: id, Epoch: heads[i].Epoch}, init)
		chains[id] = chain
	}
	for {
		jobs, wake := p.Poll(u.Clock.Now())
		for _, job := range jobs {
			if err := job.Run(ctx, u.Ledger, u.Bucket); err != nil {
				return err
			}
			p.Finish(u.Clock.Now(), job)
		}
		for _, o := range p.Outcomes() {
			if chains[o.Room], err = feedOn(p, o, chains[o.Room]); err != nil {
				return err
			}
		}
		if len(jobs) == 0 && (wake == 0 || !clock.Sleep(ctx, wake.Sub(u.Clock.Now()))) {
			return ctx.Err()
		}
	}
}

// feedOn adds the next parts of a chain after an outcome, and returns the chain from the head's end on.
func feedOn(p *publish.Publisher, o publish.Outcome, chain []record) ([]record, error) {
	switch {
	case o.Head.Ended:
		return nil, nil
	case o.Kind == publish.Deposed:
		return nil, fmt.Errorf("room %s has been claimed meanwhile", o.Room)
	}
	chain = continuing(&o.Head, chain)
	for _, r := range chain[:min(len(chain), partsAtOnce)] {
		// A commit is fenced by its first part alone. One that a revocation refuses is from the last moment before the stop.
		refused := !r.cleared() && r.SeatsRev < o.SeatsRev
		if refused || r.cleared() != chain[0].cleared() {
			break
		}
		part, err := r.Part, error(nil)
		if part.Data, err = readAt(r.path, r.offset, r.size); err != nil {
			return nil, err
		}
		if part.Turn = o.Turn; r.cleared() {
			part.SeatsRev = ledger.AnySeats
		}
		p.Add(part)
	}
	return chain, nil
}

// verify fails if a feed lacks its backlog. A revocation may have refused the last few parts of that.
func (u Upgrade) verify(ctx context.Context, rooms map[room.ID][]record) (overtaken error) {
	ids := slices.Sorted(maps.Keys(rooms))
	heads, err := (&commitlog.Reader{Read: u.Bucket.Read}).Heads(ctx, u.Ledger, ids)
	if err != nil {
		return err
	}
	for i, id := range ids {
		head, records := &heads[i].Head.Head, rooms[id]
		if heads[i].Err != nil {
			return heads[i].Err
		}
		if heads[i].Rev == 0 || heads[i].Deleted {
			continue
		}
		const refusable = 4
		slices.SortFunc(records, func(a, b record) int { return cmp.Compare(a.Number, b.Number) })
		last := records[max(0, len(records)-1-refusable)]
		if last.size == 0 {
			continue
		}
		var ref feed.Ref
		if last.Number < head.Next {
			ref, err = feed.Locate(head, last.Number, func(ref feed.Ref) ([]byte, error) { return u.Bucket.Read(ctx, ref) })
		}
		if err != nil {
			return err
		}
		if !slices.ContainsFunc(records, func(r record) bool { return r.Sum == ref.CRC }) {
			overtaken = fmt.Errorf("%w, in room %s", ErrOvertaken, id)
		}
	}
	return overtaken
}
