package leftover

import (
	"encoding/binary"
	"slices"

	"kiteline.dev/kiteline/internal/recording/feed"
)

// Receipts are given when a part is composed, and its encoder may yet leave media out. The next Cut saves that, but this mixer
// may never commit another part. So the part itself must not tell the relays, or a successor, that those packets are settled.

// noteMixed notes a packet that is settled by its receipt alone.
func (s *settlement) noteMixed(p *packet) {
	from := p.origin()
	before := max(from.after, s.offsets.Of(from.source))
	for i := range s.beforeMix {
		if o := &s.beforeMix[i]; o.Source == from.source {
			o.Before = min(o.Before, before)
			return
		}
	}
	s.beforeMix = append(s.beforeMix, feed.Offset{Source: from.source, Before: before})
}

// Retract takes back the part's receipts for video, for audio or for both, from its Offsets and Settled.
// It touches nothing of the keeper's.
func (r *Result) Retract(video, audio bool) {
	if !video && !audio || len(r.beforeMix) == 0 {
		return
	}
	r.Offsets = slices.Clone(r.Offsets)
	for _, held := range r.beforeMix {
		for i := range r.Offsets {
			if o := &r.Offsets[i]; o.Source == held.Source {
				o.Before = min(o.Before, held.Before)
			}
		}
	}
	depths := r.Settled
	r.Settled = nil
	for _, mark := range r.marks {
		depth, size := binary.Uvarint(depths)
		if depths = depths[size:]; mark.Video && video || !mark.Video && audio {
			depth = 0
		}
		r.Settled = binary.AppendUvarint(r.Settled, depth)
	}
}
