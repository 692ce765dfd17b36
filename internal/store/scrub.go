package store

import (
	"cmp"
	"context"
	"errors"
	"io/fs"

	"golang.org/x/time/rate"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
)

// Rot comes in company, so the scrubber strolls until it or a read meets some,
// and then goes over the whole disk at a run. Both are in bytes a second. The
// stroll covers 0.7 TB a day, and costs too little to measure.
const (
	strollRate = 8 << 20
	runRate    = 200 << 20
	// leastCharge is what a smaller pack counts as, or a disk with many of those would be read with a whole core.
	leastCharge = 128 << 10
	// rangeCharge stands for the audit of a pack range, which a retention may have left with no file.
	rangeCharge = 1 << 20
)

// A scrubber reads the disk over and over, for damage that no viewer has met yet.
type scrubber struct {
	*store
	pace *rate.Limiter
	// finds is the stock's count of damage when the last pass began.
	finds int
}

func newScrubber(s *store) *scrubber {
	return &scrubber{store: s, pace: rate.NewLimiter(strollRate, pack.MaxSize)}
}

// scrub makes one pass, at a run if damage has been found since the last began.
func (s *scrubber) scrub(ctx context.Context) error {
	finds := s.diskState.damageFound()
	running := finds > s.finds
	s.finds = finds
	if s.pace.SetLimit(strollRate); running {
		s.pace.SetLimit(runRate)
	}
	packRanges, unlisted := s.disk.Ranges()
	s.diskState.auditAllBut(packRanges) // This is how a pack range that has vanished, or cannot be listed, is noticed.
	for _, packRange := range packRanges {
		seqs, err := s.disk.Files(packRange)
		unlisted = cmp.Or(unlisted, err)
		for _, seq := range seqs {
			if err := s.pace.WaitN(ctx, max(s.check(packRange.Pack(seq)), leastCharge)); err != nil {
				return err
			}
			if !running && s.diskState.damageFound() > finds {
				return nil
			}
		}
		// This is how a pack is missed that has vanished with no change of its folder.
		s.diskState.auditAgain(packRange)
		if err := s.pace.WaitN(ctx, rangeCharge); err != nil {
			return err
		}
	}
	return unlisted
}

// check verifies a pack on the disk, leaves it to the auditor if it is damaged,
// and returns how many bytes it read.
func (s *store) check(id feed.PackID) int {
	if s.diskState.isDamaged(id) {
		return 0
	}
	size := 0
	buf, err := s.disk.Get(id)
	if err == nil {
		size, err = len(buf.Data), pack.Verify(id, buf.Data)
		// A saved summary cannot know of an older file that was copied over the pack.
		if entries, _ := pack.Contents(id, buf.Data); len(s.eraser.index.unknown(roomsIn(entries))) > 0 {
			s.eraser.arrived(id)
		}
		buf.Release()
	}
	s.metrics.scrubbed.Add(float64(size))
	if err != nil && !errors.Is(err, fs.ErrNotExist) && s.diskState.spoiled(id) {
		s.metrics.damaged.Inc()
		s.warn("found a damaged pack, and will restore it; if this goes on, replace the disk", err)
	}
	return size
}
