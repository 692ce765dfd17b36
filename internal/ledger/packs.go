package ledger

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"kiteline.dev/kiteline/internal/recording/feed"
)

// Every pack ends up kept, because a commit may point into it, or void, because
// none ever can. A commit marks its pack as kept unless it is settled, and Settle
// makes a pack void unless it is marked, so the two exclude each other whatever
// their timing. Settle also sweeps the marks into one number for each writer,
// below which all is kept that is not void. A void pack's key stays until the pack has
// been collected: see [ForgetVoids]. So one key remains for each writer.
const (
	settledPrefix = "packs/settled/" // WRITER: how many of its packs are settled
	keptPrefix    = "packs/kept/"    // WRITER/SEQ
	voidPrefix    = "packs/void/"    // WRITER/SEQ
	closedPrefix  = "packs/closed/"  // WRITER: the packs that a recovery did not find
)

// voidsPerTxn keeps Settle within MaxOps.
const voidsPerTxn = 100

func settledKey(writer uint64) string { return fmt.Sprintf("%s%016x", settledPrefix, writer) }

// settledValue is a number in JSON, padded so that values compare as the numbers do.
func settledValue(packs uint64) []byte { return fmt.Appendf(nil, "%20d", packs) }

func closedKey(writer uint64) string { return fmt.Sprintf("%s%016x", closedPrefix, writer) }

func packKey(prefix string, id feed.PackID) string {
	return fmt.Sprintf("%s%016x/%016x", prefix, id.Writer, id.Seq)
}

func parsePackKey(prefix, key string) (id feed.PackID, err error) {
	writer, seq, _ := strings.Cut(strings.TrimPrefix(key, prefix), "/")
	if id.Writer, err = strconv.ParseUint(writer, 16, 64); err == nil {
		id.Seq, err = strconv.ParseUint(seq, 16, 64)
	}
	if err != nil {
		return id, fmt.Errorf("decode ledger key %s: %w", key, err)
	}
	return id, nil
}

// enrol lists a writer. The stores leave alone the packs of one that is not
// listed, so a disk that meets the wrong ledger loses nothing.
func enrol(writer uint64) Op {
	key := settledKey(writer)
	return Nest(Txn{If: []Compare{Absent(key)}, Then: []Op{Put(key, settledValue(0))}})
}

// Enrol lists a writer before its first pack, so that one whose write fails halfway is collected.
func Enrol(ctx context.Context, kv KV, writer uint64) error {
	if _, err := kv.Do(ctx, Txn{Then: []Op{enrol(writer)}}); err != nil {
		return fmt.Errorf("enrol writer %x: %w", writer, err)
	}
	return nil
}

// commitPack runs a transaction that makes something point into a pack, and that marks it. It has no Else.
// If the pack is settled, as void or by an earlier try, it changes nothing and returns [ErrVoid].
func commitPack(ctx context.Context, kv KV, pack feed.PackID, t Txn) (Result, error) {
	key := settledKey(pack.Writer)
	unsettled := ValueIs(key, Less, settledValue(pack.Seq+1))
	t.If, t.Else = append([]Compare{unsettled}, t.If...), []Op{Get(key), enrol(pack.Writer)}
	for {
		res, err := kv.Do(ctx, t)
		if err != nil || res.OK {
			return res, err
		}
		switch settled := res.Ops[0].Entry(); {
		case settled.Rev == 0: // The writer has only now been enrolled.
		case bytes.Compare(settled.Value, unsettled.Value) >= 0:
			return res, ErrVoid
		default:
			return res, nil
		}
	}
}

// Writer is what the ledger knows of the packs of one run of a mixer.
type Writer struct {
	ID uint64
	// Settled counts the packs, from the first, whose fate is final.
	Settled uint64
	// Marked lists, in order, the later packs that a commit has marked as kept.
	Marked []uint64
	// Closed says that the writer is from before a recovery, and is settled no further.
	Closed bool
	// Missing lists the settled packs that the recovery found on no store. They were
	// probably void, but nothing proves it, so a copy that turns up is kept.
	Missing []Span

	rev      int64
	finished []uint64 // those of Marked that [Finish] has marked
}

// Committed reports whether the ledger has seen the writer's own commit of a pack that is not settled.
func (w Writer) Committed(seq uint64) bool {
	_, marked := slices.BinarySearch(w.Marked, seq)
	return marked && !slices.Contains(w.finished, seq)
}

// A Span is the packs of one writer in [From, To).
type Span struct {
	From, To uint64
	// Merged says that it stands for more spans than fit in the ledger, and so includes the packs between them.
	Merged bool `json:",omitempty"`
}

func (s Span) has(seq uint64) bool { return s.From <= seq && seq < s.To }

// SpansWithout returns what is left of some spans without some packs. It leaves a merged span whole, since that stands for too many.
func SpansWithout(spans []Span, seqs []uint64) (left []Span) {
	seqs = slices.Sorted(slices.Values(seqs))
	for _, s := range spans {
		for i, _ := slices.BinarySearch(seqs, s.From); !s.Merged && i < len(seqs) && seqs[i] < s.To; i++ {
			if s.From < seqs[i] {
				left = append(left, Span{From: s.From, To: seqs[i]})
			}
			s.From = seqs[i] + 1
		}
		if s.From < s.To {
			left = append(left, s)
		}
	}
	return left
}

// MaxSpans bounds a writer's Missing, which is one value in the ledger.
const MaxSpans = 1000

// WithdrawMissing takes packs that have turned up out of their writer's Missing, so that they are kept like any other.
// It leaves them if the list would grow past [MaxSpans].
func WithdrawMissing(ctx context.Context, kv KV, writer uint64, seqs []uint64) error {
	for {
		e, err := read(ctx, kv, closedKey(writer))
		if err != nil {
			return fmt.Errorf("read the missing packs of writer %x: %w", writer, err)
		}
		spans, err := Decode[[]Span](e)
		left := SpansWithout(spans, seqs)
		if err != nil || slices.Equal(left, spans) || len(left) > MaxSpans {
			return err
		}
		if res, err := kv.Do(ctx, Txn{If: []Compare{Unchanged(e.Key, e.Rev)}, Then: []Op{PutJSON(e.Key, left)}}); err != nil || res.OK {
			return err
		}
	}
}

// SurelyMisses reports whether the recovery is known not to have found a pack.
func (w Writer) SurelyMisses(seq uint64) bool {
	return slices.ContainsFunc(w.Missing, func(s Span) bool { return !s.Merged && s.has(seq) })
}

// Misses reports whether a pack is in w.Missing.
func (w Writer) Misses(seq uint64) bool {
	return slices.ContainsFunc(w.Missing, func(s Span) bool { return s.has(seq) })
}

// Reach returns one past the highest of w's packs that the ledger has heard of.
func (w Writer) Reach() uint64 {
	if len(w.Marked) == 0 {
		return w.Settled
	}
	return w.Marked[len(w.Marked)-1] + 1
}

// Writers returns every writer that has claimed a room, ordered by ID.
func Writers(ctx context.Context, kv KV) ([]Writer, error) {
	res, err := kv.Do(ctx, Txn{Then: []Op{GetPrefix(settledPrefix), GetPrefix(keptPrefix), GetPrefix(closedPrefix)}})
	if err != nil {
		return nil, fmt.Errorf("list the writers of packs: %w", err)
	}
	marked, finished := map[uint64][]uint64{}, map[uint64][]uint64{}
	for _, e := range res.Ops[1].Entries {
		id, err := parsePackKey(keptPrefix, e.Key)
		if err != nil {
			return nil, err
		}
		if marked[id.Writer] = append(marked[id.Writer], id.Seq); len(e.Value) > 0 {
			finished[id.Writer] = append(finished[id.Writer], id.Seq)
		}
	}
	closed := map[string]Entry{}
	for _, e := range res.Ops[2].Entries {
		closed[e.Key] = e
	}
	var writers []Writer
	for _, e := range res.Ops[0].Entries {
		w := Writer{rev: e.Rev}
		if w.ID, err = strconv.ParseUint(e.Key[len(settledPrefix):], 16, 64); err != nil {
			return nil, fmt.Errorf("decode ledger key %s: %w", e.Key, err)
		}
		if w.Settled, err = Decode[uint64](e); err != nil {
			return nil, err
		}
		if missing, ok := closed[closedKey(w.ID)]; ok {
			w.Closed = true
			if w.Missing, err = Decode[[]Span](missing); err != nil {
				return nil, err
			}
		}
		// In format 5 and before, a commit that was repeated late marked its pack again.
		w.Marked = slices.DeleteFunc(marked[w.ID], func(seq uint64) bool { return seq < w.Settled })
		w.finished = finished[w.ID]
		writers = append(writers, w)
	}
	return writers, nil
}

// Settle makes final the fate of w's packs before keepBefore, as far as it can:
// an unmarked pack becomes void if it is before voidBefore, and otherwise ends
// the sweep. It does nothing if a commit or another caller has come between.
// Any bounds are safe; a pack that is made void too early is mixed again.
func Settle(ctx context.Context, kv KV, w Writer, keepBefore, voidBefore uint64) error {
	t := Txn{If: []Compare{Unchanged(settledKey(w.ID), w.rev)}}
	next := feed.PackID{Writer: w.ID, Seq: w.Settled}
	for ; next.Seq < keepBefore && len(t.Then) < voidsPerTxn; next.Seq++ {
		if _, marked := slices.BinarySearch(w.Marked, next.Seq); marked {
			continue
		}
		if next.Seq >= voidBefore {
			break
		}
		t.If = append(t.If, Absent(packKey(keptPrefix, next)))
		t.Then = append(t.Then, Put(packKey(voidPrefix, next), nil))
	}
	if next.Seq == w.Settled || w.Closed {
		return nil
	}
	t.Then = append(t.Then,
		Put(settledKey(w.ID), settledValue(next.Seq)),
		DeleteRange(packKey(keptPrefix, feed.PackID{Writer: w.ID}), packKey(keptPrefix, next)))
	if _, err := kv.Do(ctx, t); err != nil {
		return fmt.Errorf("settle the packs before %s: %w", next, err)
	}
	return nil
}

// Voids returns, in order, which of a writer's packs in [from, to) are void.
// Those alone may be deleted.
func Voids(ctx context.Context, kv KV, writer, from, to uint64) ([]uint64, error) {
	first, end := feed.PackID{Writer: writer, Seq: from}, feed.PackID{Writer: writer, Seq: to}
	res, err := kv.Do(ctx, Txn{Then: []Op{GetRange(packKey(voidPrefix, first), packKey(voidPrefix, end), 0)}})
	if err != nil {
		return nil, fmt.Errorf("list the void packs from %s: %w", first, err)
	}
	var voids []uint64
	for _, e := range res.Ops[0].Entries {
		id, err := parsePackKey(voidPrefix, e.Key)
		if err != nil {
			return nil, err
		}
		voids = append(voids, id.Seq)
	}
	return voids, nil
}

// Disown takes back a pack's mark, so that it can be collected. The caller must
// have tried to commit the pack exactly once, and been refused for every room. A mark that [Finish] made stays.
func Disown(ctx context.Context, kv KV, pack feed.PackID) error {
	kept := packKey(keptPrefix, pack)
	if _, err := kv.Do(ctx, Txn{If: []Compare{ValueIs(kept, Less, finishedMark)}, Then: []Op{Delete(kept)}}); err != nil {
		return fmt.Errorf("disown pack %s: %w", pack, err)
	}
	return nil
}
