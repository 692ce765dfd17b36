package track

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// tableReads is how many parts' tables are read at once.
const tableReads = 32

// A piece is a saved chunk.
type piece struct {
	Ref   feed.Ref
	Spans Spans
}

// A Recording reads the tracks of one room, as of one head.
type Recording struct {
	Head    *feed.Head
	Addenda []feed.Ref // bundles of the chunks that are in no part
	// Read returns the bytes that a Ref proves. It is called from several goroutines.
	Read func(context.Context, feed.Ref) ([]byte, error)
	// GivenUp reports whether a recovery has gone on without a pack. A part that cannot be read for that is a gap. It may be nil.
	GivenUp func(feed.PackID) bool
	// Quarantine has the Recording read the room's quarantine in place of its tracks. No track has a packet of the quarantine.
	Quarantine bool

	pages sync.Map // from the Ref of an index page to the function that reads it once
}

// A File is a speaker's track in one audio codec and at most one video codec. Players follow only one stream of
// each kind, so a speaker who changed codecs has a second file. Each stretch of time that the feed skips has files of its own.
type File struct {
	Speaker room.Speaker
	Codecs  []media.Codec // audio first
	// From and To are the times of its first and last frames, from the start of the feed. In a skip both are the place of that.
	From, To time.Duration
	Bytes    int64 // of media, without the silence that fills the gaps
	// Began is when its first frame was captured, and Length how much later its last was.
	Began  clock.Time
	Length time.Duration

	skip               skip
	first              clock.Time // Began with its setBack
	firstPart, endPart feed.Part
}

// Skipped reports whether the file is of time that the feed lacks. Its time 0 is then its first frame.
func (f File) Skipped() bool { return f.skip != noSkip }

// Name returns a name like "3-opus-h264.mkv", or "3-opus-h264-skip1.mkv".
func (f File) Name() string {
	name := fmt.Sprint(uint32(f.Speaker))
	for _, codec := range f.Codecs {
		name += "-" + strings.ToLower(codec.String())
	}
	if f.Skipped() {
		name += fmt.Sprint("-skip", f.skip)
	}
	return name + ".mkv"
}

// Codec returns the file's codec of one kind, if it has media of that kind.
func (f File) Codec(kind media.Kind) (media.Codec, bool) {
	for _, codec := range f.Codecs {
		if codec.Kind() == kind {
			return codec, true
		}
	}
	return 0, false
}

// Files lists the files that together hold all the tracks, by speaker. Those in step with the feed precede those of skips.
func (r *Recording) Files(ctx context.Context) ([]File, error) {
	all, err := r.inventory(ctx)
	var files []File
	for _, in := range slices.Sorted(maps.Keys(all)) {
		for _, kinds := range bySpeaker(all[in]) {
			for i := range max(len(kinds[media.Audio]), len(kinds[media.Video])) {
				files = append(files, r.file(in, kinds, i, i))
			}
		}
	}
	slices.SortStableFunc(files, func(a, b File) int { return cmp.Compare(a.Speaker, b.Speaker) })
	merged := all.merged()
	for i := range files {
		files[i].findParts(merged)
	}
	return files, err
}

// Find returns the file of a name. A name stays good when its speaker's track gains a kind or
// a codec, or the feed skips the time of its media, and it is listed under another.
func (r *Recording) Find(ctx context.Context, name string) (File, bool, error) {
	all, err := r.inventory(ctx)
	merged := all.merged()
	file, found := r.named(name, noSkip, merged)
	for in, spans := range all {
		if f, ok := r.named(name, in, spans); ok {
			file, found = f, true
		}
	}
	file.findParts(merged)
	return file, found, err
}

func (r *Recording) named(name string, in skip, spans Spans) (File, bool) {
	for _, kinds := range bySpeaker(spans) {
		for audio := range len(kinds[media.Audio]) + 1 {
			for video := range len(kinds[media.Video]) + 1 {
				if f := r.file(in, kinds, audio, video); len(f.Codecs) > 0 && f.Name() == name {
					return f, true
				}
			}
		}
	}
	return File{}, false
}

// findParts gives a file all the parts with its speaker's media in its codecs, since a keyframe may lie across a skip's edge.
func (f *File) findParts(all Spans) {
	var parts Span
	for _, span := range all {
		if f.takes(span) {
			parts.cover(span)
		}
	}
	f.firstPart, f.endPart = parts.FirstPart, parts.EndPart
}

// takes reports whether the file may need packets of a span.
func (f File) takes(s Span) bool {
	near := !f.Skipped() || s.To >= f.first.Add(-longestPreroll) && s.From <= f.first.Add(f.Length+lookahead)
	return near && s.Speaker == f.Speaker && slices.Contains(f.Codecs, s.Codec)
}

// file pairs one of a speaker's spans of audio with one of video. An index past the end stands for none.
func (r *Recording) file(in skip, kinds [media.Kinds]Spans, audio, video int) (f File) {
	var all Span
	for kind, i := range [media.Kinds]int{media.Audio: audio, media.Video: video} {
		if i >= len(kinds[kind]) {
			continue
		}
		if f.Codecs = append(f.Codecs, kinds[kind][i].Codec); len(f.Codecs) == 1 {
			all = kinds[kind][i]
		} else {
			all.cover(kinds[kind][i])
		}
	}
	f.Speaker, f.Bytes, f.skip = all.Speaker, all.Bytes, in
	f.From, _ = r.locate(all.From)
	f.To, _ = r.locate(all.To)
	f.first, f.Length = all.From, all.To.Sub(all.From)
	f.Began = f.first.Add(-r.setBack(feed.FirstPart(uint64(f.From / feed.SegmentDuration))))
	return f
}

// bySpeaker returns each speaker's spans by kind, the earliest first.
func bySpeaker(spans Spans) [][media.Kinds]Spans {
	slices.SortFunc(spans, func(a, b Span) int { return cmp.Or(cmp.Compare(a.Speaker, b.Speaker), cmp.Compare(a.From, b.From)) })
	var speakers [][media.Kinds]Spans
	for i, span := range spans {
		if i == 0 || span.Speaker != spans[i-1].Speaker {
			speakers = append(speakers, [media.Kinds]Spans{})
		}
		speakers[len(speakers)-1][span.Codec.Kind()].Add(span)
	}
	return speakers
}

// inventory walks back from the last part, and leaps over all that a summary tells enough of.
func (r *Recording) inventory(ctx context.Context) (inventory, error) {
	all := inventory{}
	addenda, err := r.addenda(ctx)
	if err != nil {
		return nil, err
	}
	late, err := piecesOf(addenda, r.Quarantine)
	if err == nil {
		err = r.count(ctx, all, late, r.Head.Next)
	}
	if err != nil {
		return nil, err
	}
	if r.Head.BeforeFormat6() {
		return all, nil // Its parts are from before there were tracks.
	}
	var ahead *Summary // the one that the walk has found, and not yet reached
	for end := r.Head.Next; end > 0; {
		first := end - min(end, tableReads)
		if ahead != nil {
			first = max(first, ahead.End)
		}
		tables, err := r.tables(ctx, first, end)
		if err != nil {
			return nil, err
		}
		for ; end > first && (ahead == nil || end > ahead.End); end-- {
			table := tables[end-1-first]
			pieces, err := piecesOf(table, r.Quarantine)
			if ref, ok := table.Find(feed.TrackSummary, 0); ok && ahead == nil && err == nil {
				ahead, err = r.summary(ctx, ref, end-1)
			}
			if err == nil {
				err = r.count(ctx, all, pieces, end-1)
			}
			if err != nil {
				return nil, fmt.Errorf("part %d: %w", end-1, err)
			}
		}
		if ahead != nil && end == ahead.End {
			if r.countSummary(all, ahead) {
				end = ahead.First
			}
			ahead = nil
		}
	}
	return all, nil
}

func (r *Recording) summary(ctx context.Context, ref feed.Ref, in feed.Part) (*Summary, error) {
	data, err := r.Read(ctx, ref)
	if err != nil {
		return nil, err
	}
	s, err := decodeSummary(data)
	if err != nil || s.First > s.End || s.End > in {
		return nil, errMalformed
	}
	s.Spans = slices.DeleteFunc(s.Spans, func(span Span) bool { return span.Quarantined != r.Quarantine })
	return &s, nil
}

func piecesOf(table feed.Bundle, quarantined bool) (pieces []piece, err error) {
	for _, t := range table {
		if t.Kind == kindOf(quarantined) {
			spans, err := DecodeSpans([]byte(t.Note))
			if err != nil {
				return nil, err
			}
			pieces = append(pieces, piece{t.Ref, spans})
		}
	}
	return pieces, nil
}

// addenda returns the tracks of all addenda.
func (r *Recording) addenda(ctx context.Context) (feed.Bundle, error) {
	tables := make([]feed.Bundle, len(r.Addenda))
	var group errgroup.Group
	group.SetLimit(tableReads)
	for i, ref := range r.Addenda {
		group.Go(func() (err error) {
			tables[i], err = feed.Tracks(ref, func(ref feed.Ref) ([]byte, error) { return r.Read(ctx, ref) })
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return slices.Concat(tables...), nil
}

var errGivenUp = errors.New("a recovery has gone on without the pack")

// tables returns the tracks of the parts from first up to end.
func (r *Recording) tables(ctx context.Context, first, end feed.Part) ([]feed.Bundle, error) {
	read := func(ref feed.Ref) ([]byte, error) {
		data, err := r.Read(ctx, ref)
		if err != nil && ctx.Err() == nil && r.GivenUp != nil && r.GivenUp(ref.Pack) {
			return nil, errGivenUp
		}
		return data, err
	}
	readPage := func(ref feed.Ref) ([]byte, error) {
		once, _ := r.pages.LoadOrStore(ref, sync.OnceValues(func() ([]byte, error) { return read(ref) }))
		return once.(func() ([]byte, error))()
	}
	tables := make([]feed.Bundle, end-first)
	var group errgroup.Group
	for i := range tables {
		group.Go(func() error {
			ref, err := feed.Locate(r.Head, first+feed.Part(i), readPage)
			if err == nil {
				tables[i], err = feed.Tracks(ref, read)
			}
			if errors.Is(err, errGivenUp) {
				return nil
			}
			return err
		})
	}
	return tables, group.Wait()
}
