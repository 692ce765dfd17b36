package edge

import (
	"strings"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/sys/clock"
)

func TestDatesRunBackwardOnlyAtADiscontinuity(t *testing.T) {
	const start, tag = clock.Time(1_800_000_000e9), "#EXT-X-DISCONTINUITY\n"
	h := feed.Head{Profile: feed.Standard, Anchors: []feed.Anchor{
		{At: start}, {Segment: 2, At: start.Add(time.Minute)}, {Segment: 5, At: start.Add(-time.Hour)},
	}}
	for segments, want := range map[uint64]struct{ tagged, counted bool }{
		5: {}, 6: {tagged: true}, 5 + window: {tagged: true}, 6 + window: {counted: true},
	} {
		h.Next = feed.FirstPart(segments)
		live := string(livePlaylist(&h, 0))
		if strings.Contains(live, tag) != want.tagged ||
			strings.Contains(live, "#EXT-X-DISCONTINUITY-SEQUENCE:1\n") != want.counted {
			t.Errorf("with %d segments, the playlist is\n%s", segments, live)
		}
	}
	h.Next = feed.FirstPart(6)
	if replay := string(replayPlaylist(&h, nil)); strings.Count(replay, tag) != 1 || !strings.Contains(replay, "\n4.m4s\n"+tag) {
		t.Errorf("the replay is\n%s", replay)
	}
}
