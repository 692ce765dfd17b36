package mixer

import (
	"slices"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/mixer/align"
	"kiteline.dev/kiteline/internal/mixer/leftover"
	"kiteline.dev/kiteline/internal/mixer/publish"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/track"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// maxSummary is how many spans a summary may have before the next starts afresh. It is about 4 KB.
const maxSummary = 128

// tracks is what a room keeps in order to save its speakers' own tracks.
type tracks struct {
	leftover.Keeper
	offsets  feed.Offsets // of the committed head
	receipts []leftover.Receipt

	summary track.Summary   // of the committed parts that we have cut, in a row
	pending []track.Summary // of each part that was cut after those
}

// KeepWholeTracks has the room save all that its speakers send on air, in their best simulcast layers.
func (r *Room) KeepWholeTracks() { r.tracks.Whole = true }

// FollowPolicy says whether the room has a quarantine.
func (r *Room) FollowPolicy(p feed.Policy) { r.tracks.Policy = p }

// Watermark takes the word that the room has received each packet that reached a source before upTo, and is past that source's
// committed offset. The driver gives it ahead of each of the source's runs, and ahead of each cut. It may repeat, or go back.
func (r *Room) Watermark(source uint64, upTo clock.Time) { r.tracks.Watermark(source, upTo) }

// Offsets returns the offsets of the room's committed head. The caller must not change them.
func (r *Room) Offsets() feed.Offsets { return r.tracks.offsets }

// hear follows an outcome, after the aligner has. It reports whether the driver must subscribe anew.
func (t *tracks) hear(now clock.Time, o *publish.Outcome, aligner *align.Aligner) (resubscribe bool) {
	if o.Kind != publish.Resume && o.Kind != publish.Committed || o.Head.Ended {
		return false
	}
	committed := o.Head.Next - feed.Part(o.Pending)
	if t.Commit(committed); o.Pending == 0 {
		t.offsets = o.Head.Offsets
	}
	if o.Kind == publish.Resume {
		// Parts that the head has gained without our being told may not be the ones that we cut last.
		t.pending = slices.DeleteFunc(t.pending, func(p track.Summary) bool { return p.First < committed || p.End > o.Head.Next })
		if committed < t.summary.End {
			t.summary = track.Summary{}
		}
		resubscribe = t.Resume(now, &o.Head, o.Pending, aligner.Marks())
	}
	for ; len(t.pending) > 0 && t.pending[0].End <= committed; t.pending = t.pending[1:] {
		t.summary.Extend(&o.Head, t.pending[0].First, t.pending[0].Spans)
	}
	return t.Overflowed() || resubscribe
}

// passed returns the time of capture before which the next part can mix nothing.
func (r *Room) passed() clock.Time { return r.start(r.turn.next).Add(-r.aligner.Window()) }

// addTracks completes the draft of the part that has just been composed.
func (r *Room) addTracks(now clock.Time, d *Draft) {
	t := &r.tracks
	t.receipts = r.aligner.Receipts(t.receipts[:0])
	d.leftovers = t.Cut(leftover.Cut{
		Part: d.Number, Now: now, Passed: min(now, r.passed()), Mixed: t.receipts, Marks: r.aligner.Marks(),
		Unfinished: r.aligner.Unfinished(), Unshown: r.aligner.Unshown(), Unheard: r.aligner.Unheard(),
	})

	var spans track.Spans
	for _, c := range d.leftovers.Chunks {
		spans = append(spans, c.Spans...)
	}
	t.pending = append(t.pending, track.Summary{First: d.Number, End: d.Number + 1, Spans: spans})
	if d.Number%track.SummaryInterval == 0 && t.summary.End > t.summary.First {
		if d.summary = t.summary.Encode(); len(t.summary.Spans) > maxSummary {
			t.summary = track.Summary{First: t.summary.End, End: t.summary.End}
		}
	}
}

// addLastTracks completes the draft that ends the feed, with all that was on air and is in no part.
func (r *Room) addLastTracks(now clock.Time, d *Draft) {
	d.leftovers = r.tracks.Cut(leftover.Cut{
		Part: d.Number, Now: now, Passed: min(now, r.passed()), Unshown: r.aligner.Unshown(), Unheard: r.aligner.Unheard(), Last: true,
	})
}

// setOffsets says how far the part has saved its sources' packets. That is known only once it has been encoded.
func (d *Draft) setOffsets() {
	unshown := slices.ContainsFunc(d.composition.Frames, func(tiles []media.Tile) bool {
		return slices.ContainsFunc(tiles, func(t media.Tile) bool { return t.Usage.Unshown })
	})
	d.leftovers.Retract(unshown, d.composition.Unheard)
	d.Offsets, d.Settled = d.leftovers.Offsets, d.leftovers.Settled
}

// bundle adds the draft's other tracks to its encoded mix, if it has any.
func (d *Draft) bundle() {
	if bundler, ok := d.encoder.(media.Bundler); ok && len(bundler.Tracks()) > 1 {
		d.Table = bundler.Tracks()
	} else if len(d.leftovers.Chunks) > 0 || d.summary != nil {
		d.Table = slices.Grow(feed.Bundle(nil), len(d.leftovers.Chunks)+2)
		d.Table.Add(feed.Rendition, 0, "", d.Data)
	}
	d.addChunks()
	if d.summary != nil {
		d.Table.Add(feed.TrackSummary, 0, "", d.summary)
		d.Data = append(d.Data, d.summary...)
	}
}

func (d *Draft) addChunks() {
	for _, c := range d.leftovers.Chunks {
		d.Data = c.AddTo(&d.Table, d.Data)
	}
}
