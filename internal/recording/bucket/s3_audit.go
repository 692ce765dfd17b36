package bucket

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"path"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
)

// A pack that the ledger keeps is deleted once all of its rooms are. It is first recorded as absent, so that an audit can
// tell it from one that is lost. A record lists some packs of one pack range, and is named after them, so writers need not take turns.
// Each recovery also writes, under a fixed name, which packs of a range it has not found. A pack that turns up is taken out of that record.

// absences is the prefix of a pack range's records.
func (s *S3) absences(packRange pack.Range) string {
	return path.Join(s.prefix, "absent", fmt.Sprintf("%016x/%020d-", packRange.Writer, packRange.First))
}

// voidInfix marks the records of packs that are absent because they are void. A recovery takes those for gone even if they are still there.
const voidInfix = "void-"

// givenUpKey names the last recovery's record of a pack range.
func (s *S3) givenUpKey(packRange pack.Range) string { return s.absences(packRange) + "recovery" }

// SpansOf sorts some packs, and returns their runs in each pack range.
func SpansOf(ids []feed.PackID) map[pack.Range][]ledger.Span {
	slices.SortFunc(ids, func(a, b feed.PackID) int { return cmp.Compare(a.Seq, b.Seq) })
	packRanges := map[pack.Range][]ledger.Span{}
	for _, id := range ids {
		if spans := packRanges[pack.RangeOf(id)]; len(spans) > 0 && spans[len(spans)-1].To == id.Seq {
			spans[len(spans)-1].To++
		} else {
			packRanges[pack.RangeOf(id)] = append(spans, ledger.Span{From: id.Seq, To: id.Seq + 1})
		}
	}
	return packRanges
}

// NoteAbsent records that the bucket need not hold some packs of a pack range.
func (s *S3) NoteAbsent(ctx context.Context, packRange pack.Range, spans []ledger.Span) error {
	return s.note(ctx, packRange, "", spans)
}

// NoteGivenUp records which packs of a pack range a recovery has not found, in place of what any earlier one has recorded.
func (s *S3) NoteGivenUp(ctx context.Context, packRange pack.Range, spans []ledger.Span) error {
	return s.saveRecord(ctx, packRange, s.givenUpKey(packRange), spans)
}

// WithdrawGivenUp takes packs that have turned up out of the last recovery's record, so that they are audited like any other.
// A pack that is being erased stays excused, by the record of whoever erases it.
func (s *S3) WithdrawGivenUp(ctx context.Context, packRange pack.Range, seqs []uint64) error {
	return s.withdraw(ctx, packRange, s.givenUpKey(packRange), seqs)
}

// WithdrawAbsent takes packs out of every record of their range that is not of void packs. No store may be erasing them.
func (s *S3) WithdrawAbsent(ctx context.Context, packRange pack.Range, seqs []uint64) error {
	keys, err := s.keys(ctx, s.absences(packRange))
	for _, key := range keys {
		if err == nil && !strings.HasPrefix(key, s.absences(packRange)+voidInfix) {
			err = s.withdraw(ctx, packRange, key, seqs)
		}
	}
	return err
}

func (s *S3) withdraw(ctx context.Context, packRange pack.Range, key string, seqs []uint64) error {
	var spans []ledger.Span
	if err := s.getJSON(ctx, key, &spans); err != nil && !says(err, minio.NoSuchKey) {
		return s.explainRecords(packRange, err)
	}
	if left := ledger.SpansWithout(spans, seqs); !slices.Equal(left, spans) {
		return s.saveRecord(ctx, packRange, key, left)
	}
	return nil
}

// NoteVoid records that some of a writer's packs are void, and about to be deleted.
func (s *S3) NoteVoid(ctx context.Context, writer uint64, seqs []uint64) error {
	var ids []feed.PackID
	for _, seq := range seqs {
		ids = append(ids, feed.PackID{Writer: writer, Seq: seq})
	}
	for packRange, spans := range SpansOf(ids) {
		if err := s.note(ctx, packRange, voidInfix, spans); err != nil {
			return err
		}
	}
	return nil
}

func (s *S3) note(ctx context.Context, packRange pack.Range, infix string, spans []ledger.Span) error {
	data, _ := json.Marshal(spans) // Numbers always encode.
	return s.saveRecord(ctx, packRange, fmt.Sprintf("%s%s%.16x", s.absences(packRange), infix, sha256.Sum256(data)), spans)
}

func (s *S3) saveRecord(ctx context.Context, packRange pack.Range, key string, spans []ledger.Span) error {
	ctx, cancel := context.WithTimeout(ctx, s3Timeout)
	defer cancel()
	data, _ := json.Marshal(spans) // Numbers always encode.
	return s.explain("record the absences from", packRange.Pack(packRange.First), s.put(ctx, key, data))
}

// Voids returns the packs of a pack range that are recorded as void.
func (s *S3) Voids(ctx context.Context, packRange pack.Range) ([]ledger.Span, error) {
	return s.noted(ctx, packRange, voidInfix)
}

// Lacks returns the packs in a pack range that the ledger keeps, and that the bucket neither holds nor has recorded as absent.
// The pack range's writer must be one of [ledger.AuditedWriters].
func (s *S3) Lacks(ctx context.Context, kv ledger.KV, packRange pack.Range) ([]feed.PackID, error) {
	end := packRange.First + pack.RangeSize
	wanted, err := ledger.Kept(ctx, kv, packRange.Writer, packRange.First, end)
	if err != nil {
		return nil, err
	}
	held, err := s.List(ctx, packRange.Writer, packRange.First, end)
	if wanted = slices.DeleteFunc(wanted, among(held)); err != nil || len(wanted) == 0 {
		return nil, err
	}
	if wanted, err = s.withoutAbsent(ctx, packRange, wanted); err != nil {
		return nil, err
	}
	// A listing may be stale, so the first pack is also asked for. Why it may be gone is read after that.
	for ; len(wanted) > 0; wanted = wanted[1:] {
		if _, err := s.Tail(ctx, packRange.Pack(wanted[0]), 1); errors.Is(err, fs.ErrNotExist) {
			return s.stillWanted(ctx, kv, packRange, wanted)
		} else if err != nil {
			return nil, err
		}
	}
	return nil, nil
}

// stillWanted leaves out the packs that have been disowned or erased since the ledger was read.
func (s *S3) stillWanted(ctx context.Context, kv ledger.KV, packRange pack.Range, seqs []uint64) (ids []feed.PackID, _ error) {
	kept, err := ledger.Kept(ctx, kv, packRange.Writer, packRange.First, packRange.First+pack.RangeSize)
	if err == nil {
		kept, err = s.withoutAbsent(ctx, packRange, kept)
	}
	if err != nil {
		return nil, err
	}
	for _, seq := range seqs {
		if among(kept)(seq) {
			ids = append(ids, packRange.Pack(seq))
		}
	}
	return ids, nil
}

func among(sorted []uint64) func(uint64) bool {
	return func(seq uint64) bool {
		_, found := slices.BinarySearch(sorted, seq)
		return found
	}
}

func (s *S3) withoutAbsent(ctx context.Context, packRange pack.Range, seqs []uint64) ([]uint64, error) {
	absent, err := s.noted(ctx, packRange, "")
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(seqs, ledger.Writer{Missing: absent}.Misses), nil
}

func (s *S3) noted(ctx context.Context, packRange pack.Range, infix string) (all []ledger.Span, _ error) {
	keys, err := s.keys(ctx, s.absences(packRange)+infix)
	for i := 0; i < len(keys) && err == nil; i++ {
		var spans []ledger.Span
		err = s.getJSON(ctx, keys[i], &spans)
		all = append(all, spans...)
	}
	if err != nil {
		return nil, s.explainRecords(packRange, err)
	}
	return all, nil
}

// givenUp returns the packs of a closed writer's pack range that the last recovery did not find. It needs only the right to get.
// A recovery of format 9 named its records as an eraser does, so those are listed.
func (s *S3) givenUp(ctx context.Context, packRange pack.Range) (spans []ledger.Span, _ error) {
	err := s.getJSON(ctx, s.givenUpKey(packRange), &spans)
	if says(err, minio.NoSuchKey) {
		return s.noted(ctx, packRange, "")
	} else if err != nil {
		return nil, s.explainRecords(packRange, err)
	}
	return spans, nil
}

func (s *S3) explainRecords(packRange pack.Range, err error) error {
	return fmt.Errorf("read which packs from %s on are absent from the S3 bucket %s: %w", packRange.Pack(packRange.First), s.bucket, err)
}

// Unexpected returns the packs that the bucket holds of a closed writer, although they follow its last or are recorded as absent.
func (s *S3) Unexpected(ctx context.Context, w ledger.Writer) (ids []feed.PackID, _ error) {
	seqs, err := s.List(ctx, w.ID, w.Settled, math.MaxUint64)
	for packRange := (pack.Range{Writer: w.ID}); packRange.First < w.Settled && err == nil; packRange.First += pack.RangeSize {
		var held []uint64
		if w.Missing, err = s.noted(ctx, packRange, ""); len(w.Missing) > 0 {
			held, err = s.List(ctx, w.ID, packRange.First, min(packRange.First+pack.RangeSize, w.Settled))
		}
		seqs = append(seqs, slices.DeleteFunc(held, func(seq uint64) bool { return !w.Misses(seq) })...)
	}
	for _, seq := range seqs {
		ids = append(ids, feed.PackID{Writer: w.ID, Seq: seq})
	}
	return ids, err
}
