package bucket

import (
	"context"
	"fmt"
	"math"
	"path"
	"strconv"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
)

// These are the calls of a store that erases deleted recordings. No feed waits for them, so none is hedged.

// Rewrite replaces a pack. The caller must not change data afterwards.
func (s *S3) Rewrite(ctx context.Context, id feed.PackID, data []byte) error {
	return s.explain("rewrite", id, s.putInsisting(ctx, s.key(id), data))
}

// FirstPack returns the lowest number among a writer's packs, or the highest that there can be if it has none.
func (s *S3) FirstPack(ctx context.Context, writer uint64) (uint64, error) {
	key, err := s.keyAfter(ctx, s.folder(writer), "")
	if key == "" {
		return math.MaxUint64, err
	}
	seq, _ := strconv.ParseUint(path.Base(key), 10, 64) // An object that is no pack gives 0, which leaves none out.
	return seq, nil
}

func (s *S3) summaryKey(packRange pack.Range) string {
	return path.Join(s.prefix, "summaries", fmt.Sprintf("%016x/%020d", packRange.Writer, packRange.First))
}

// Summary returns what [S3.SaveSummary] last saved for a pack range, unverified.
func (s *S3) Summary(ctx context.Context, packRange pack.Range) ([]byte, error) {
	data, err := s.getInsisting(ctx, s.summaryKey(packRange), "bytes=0-")
	return data, s.explain("read the summary from", packRange.Pack(packRange.First), err)
}

// SaveSummary keeps some bytes about a pack range.
func (s *S3) SaveSummary(ctx context.Context, packRange pack.Range, data []byte) error {
	return s.explain("save the summary from", packRange.Pack(packRange.First), s.putInsisting(ctx, s.summaryKey(packRange), data))
}
