package track

import (
	"cmp"
	"context"
	"slices"
	"sort"
	"time"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// A stop is a chunk that a file needs, between two times of capture.
type stop struct {
	ref      feed.Ref
	from, to clock.Time
	setBack  time.Duration // see Recording.setBack; from and to include it
	// borrowed says that the chunk is of the speaker's track, and the file of their quarantine. Each packet has its own verdict,
	// so a frame of video may lie partly in each. The quarantine's file has such a frame whole, and takes nothing else from the track.
	// It also leaves out a frame that is all in the track, which a second copy has proved to be on air.
	borrowed bool
}

// borrowedParts is how many parts apart two packets of one frame can be saved, since a link and a relay's queue may each hold one.
const borrowedParts = feed.Part(2 * room.LongestStall / feed.SegmentDuration * feed.PartsPerSegment)

// stops returns the chunks of a file, in the order in which they begin. However late one was saved, it is then read in its turn.
func (r *Recording) stops(ctx context.Context, f File) ([]stop, error) {
	var stops []stop
	borrows := r.Quarantine
	first, end := f.firstPart, f.endPart
	if borrows && len(r.Addenda) > 0 { // Those may be of any time.
		first, end = 0, r.Head.Next
	} else if borrows {
		first, end = first-min(first, borrowedParts), min(r.Head.Next, end+borrowedParts)
	}
	take := func(table feed.Bundle, part feed.Part) error {
		own, err := piecesOf(table, r.Quarantine)
		if stops = f.appendStops(stops, own, r.setBack(part), false); err != nil || !borrows {
			return err
		}
		others, err := piecesOf(table, false)
		stops = f.appendStops(stops, others, r.setBack(part), true)
		return err
	}
	for ; first < end; first += tableReads {
		tables, err := r.tables(ctx, first, min(end, first+tableReads))
		for i := 0; i < len(tables) && err == nil; i++ {
			err = take(tables[i], first+feed.Part(i))
		}
		if err != nil {
			return nil, err
		}
	}
	addenda, err := r.addenda(ctx)
	if err == nil {
		err = take(addenda, r.Head.Next)
	}
	slices.SortStableFunc(stops, func(a, b stop) int { return cmp.Compare(a.from, b.from) })
	return withoutNeedless(stops), err
}

// appendStops adds those of some pieces that have packets for the file.
func (f File) appendStops(stops []stop, pieces []piece, setBack time.Duration, borrowed bool) []stop {
	for _, piece := range pieces {
		s := stop{ref: piece.Ref, from: never, setBack: setBack, borrowed: borrowed}
		for _, span := range piece.Spans {
			if span = span.later(setBack); f.takes(span) {
				s.from, s.to = min(s.from, span.From), max(s.to, span.To)
			}
		}
		if s.from != never {
			stops = append(stops, s)
		}
	}
	return stops
}

// withoutNeedless drops the borrowed stops that are further than the lookahead from every other. The stops are in order.
func withoutNeedless(stops []stop) []stop {
	own := slices.DeleteFunc(slices.Clone(stops), func(s stop) bool { return s.borrowed })
	for i := 1; i < len(own); i++ {
		own[i].to = max(own[i].to, own[i-1].to)
	}
	return slices.DeleteFunc(stops, func(s stop) bool {
		begun := sort.Search(len(own), func(i int) bool { return own[i].from > s.to.Add(lookahead) })
		return s.borrowed && (begun == 0 || own[begun-1].to.Add(lookahead) < s.from)
	})
}
