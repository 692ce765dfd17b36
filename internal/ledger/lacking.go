package ledger

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"kiteline.dev/kiteline/internal/recording/feed"
)

// A bucket may lack packs that it has acknowledged, as when its host name fails over to a replica. So it is audited against the ledger.
const (
	// lackingPrefix has a key WRITER/SEQ for each pack range that an audit found short. It holds how many packs the range lacks.
	lackingPrefix = "packs/lacking/"
	// unauditedKey lists the writers of which an older format may have removed packs from the bucket, and left no record of that.
	unauditedKey = "packs/unaudited"
)

// AuditedWriters returns those of [Writers] whose every kept pack is in the bucket, or recorded there as absent.
func AuditedWriters(ctx context.Context, kv KV) ([]Writer, error) {
	return writersByAudit(ctx, kv, true)
}

// UnauditedWriters returns the others that have any pack.
func UnauditedWriters(ctx context.Context, kv KV) ([]Writer, error) {
	return writersByAudit(ctx, kv, false)
}

// AuditAllWriters records that no writer is unaudited any more.
func AuditAllWriters(ctx context.Context, kv KV) error {
	if _, err := kv.Do(ctx, Txn{Then: []Op{PutJSON(unauditedKey, []uint64{})}}); err != nil {
		return fmt.Errorf("note that all writers are audited: %w", err)
	}
	return nil
}

func writersByAudit(ctx context.Context, kv KV, audited bool) ([]Writer, error) {
	res, err := kv.Do(ctx, Txn{Then: []Op{Get(unauditedKey), Get(deletionsKey)}})
	if err != nil {
		return nil, fmt.Errorf("read which writers are audited: %w", err)
	}
	unaudited, err := Decode[[]uint64](res.Ops[0].Entry())
	if err != nil {
		return nil, err
	}
	writers, err := Writers(ctx, kv)
	if err == nil && res.Ops[0].Entry().Rev == 0 {
		for _, w := range writers {
			if res.Ops[1].Entry().Rev != 0 { // A recovery counts as a deletion too.
				unaudited = append(unaudited, w.ID)
			}
		}
		_, err = kv.Do(ctx, Txn{If: []Compare{Absent(unauditedKey)}, Then: []Op{PutJSON(unauditedKey, unaudited)}})
	}
	if err != nil {
		return nil, fmt.Errorf("list the writers that are audited: %w", err)
	}
	return slices.DeleteFunc(writers, func(w Writer) bool {
		_, listed := slices.BinarySearch(unaudited, w.ID)
		return listed == audited || w.Reach() == 0
	}), nil
}

// NewestPacks returns the packs that a bucket which is behind would lack first: the catalog's root, and
// the last pack of each of some audited writers, if it is not settled or is among the count that were settled last.
func NewestPacks(ctx context.Context, kv KV, audited []Writer, count int) (ids []feed.PackID, _ error) {
	catalog, err := ReadCatalog(ctx, kv)
	for i, w := range slices.SortedFunc(slices.Values(audited), func(a, b Writer) int { return cmp.Compare(b.rev, a.rev) }) {
		if i < count || len(w.Marked) > 0 {
			ids = append(ids, feed.PackID{Writer: w.ID, Seq: w.Reach() - 1})
		}
		if catalog.Rev != 0 && w.ID == catalog.Root.Pack.Writer {
			ids = append(ids, catalog.Root.Pack)
		}
	}
	return ids, err
}

// Kept returns, in order, which of a writer's packs in [from, to) are marked or settled as kept. Each was durable before the call.
func Kept(ctx context.Context, kv KV, writer, from, to uint64) (seqs []uint64, _ error) {
	first, end := feed.PackID{Writer: writer, Seq: from}, feed.PackID{Writer: writer, Seq: to}
	span := func(prefix string) Op { return GetRange(packKey(prefix, first), packKey(prefix, end), 0) }
	res, err := kv.Do(ctx, Txn{Then: []Op{Get(settledKey(writer)), span(keptPrefix), span(voidPrefix)}})
	if err != nil {
		return nil, fmt.Errorf("list the kept packs from %s: %w", first, err)
	}
	settled, err := Decode[uint64](res.Ops[0].Entry())
	listed := map[string]bool{}
	for _, e := range slices.Concat(res.Ops[1].Entries, res.Ops[2].Entries) {
		listed[e.Key] = true
	}
	for id := first; id.Seq < to; id.Seq++ {
		if id.Seq < settled && !listed[packKey(voidPrefix, id)] || listed[packKey(keptPrefix, id)] {
			seqs = append(seqs, id.Seq)
		}
	}
	return seqs, err
}

// Lacking returns how many packs the bucket was last found to lack in each pack range, by its first pack.
func Lacking(ctx context.Context, kv KV) (map[feed.PackID]int, error) {
	counts := map[feed.PackID]int{}
	return counts, scan(ctx, kv, lackingPrefix, func(e Entry) error {
		first, err := parsePackKey(lackingPrefix, e.Key)
		if err == nil {
			counts[first], err = Decode[int](e)
		}
		return err
	})
}

// NoteLacking records how many packs the bucket lacks in the pack range that begins with first.
func NoteLacking(ctx context.Context, kv KV, first feed.PackID, count int) error {
	step := PutJSON(packKey(lackingPrefix, first), count)
	if count == 0 {
		step = Delete(step.Key)
	}
	if _, err := kv.Do(ctx, Txn{Then: []Op{step}}); err != nil {
		return fmt.Errorf("note what the bucket lacks from pack %s on: %w", first, err)
	}
	return nil
}

// LackingAdvice says what an operator can do about a bucket that lacks packs.
const LackingAdvice = "it may be a replica that is behind; lead its host back to the bucket, or copy the objects that it lacks, " +
	"or, if they are lost, go on without them by `kiteline recover --force`"
