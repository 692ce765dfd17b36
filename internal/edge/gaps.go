package edge

import (
	"context"

	"kiteline.dev/kiteline/internal/recording/feed"
)

// replay returns a feed's replay. That of a recording with lost parts marks the segments that lack one, or players would wait
// for those for ever. It is rendered for each request, since a part may turn up.
func (s *hls) replay(ctx context.Context, v *view) *text {
	if v.Gapped && v.Next > 0 {
		// A playlist with no marks is right too, and the segments that are left may still be readable.
		if l, err := s.downloads.layouts.get(ctx, v.room, &v.Head, recorded(&v.Head)); err == nil {
			return &text{plain: replayPlaylist(&v.Head, l.lostSegments())}
		}
	}
	return v.replay.get(func() []byte { return replayPlaylist(&v.Head, nil) })
}

// lostSegments returns the segments that lack a part.
func (l *layout) lostSegments() map[uint64]bool {
	lost := map[uint64]bool{}
	for part, ref := range l.refs[len(l.refs)-int(l.parts):] {
		if ref == (feed.Ref{}) {
			lost[feed.Part(part).Segment()] = true
		}
	}
	return lost
}
