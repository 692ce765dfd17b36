package viewer

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestWhatIsAnnouncedAfterTheProbeHasStoppedIsReadToo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage()
		s.pause = span(10_000, 40_000)
		a := s.audience(t, "edge-0")
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		a.Probe(ctx)
		if _, ended := a.ReadRest(t.Context(), func() {}); ended {
			t.Error("a feed that stands still counts as read to its end")
		}
		s.clock.Reach(t.Context(), s.pause.To)
		parts, ended := a.ReadRest(t.Context(), func() {})
		if !ended || len(parts) == 0 || parts[0].Segment > 8 || parts[len(parts)-1].Segment < 20 {
			t.Errorf("want segments 8 to 20 and the end, got %+v and %v", parts, ended)
		}
	})
}

func TestAFeedIsReadForAsLongAsItGrowsAndNoLonger(t *testing.T) {
	const patience = 40 * time.Second
	for crawl, want := range map[float64]bool{30: true, 50: false} { // a segment comes every so many seconds
		synctest.Test(t, func(t *testing.T) {
			s := newStage()
			s.pause, s.crawl = span(10_000, 25_000), crawl
			a := s.audience(t, "edge-0")
			probing, cancel := context.WithTimeout(t.Context(), 20*time.Second)
			defer cancel()
			a.Probe(probing)
			ctx, grew, stop := WhileFeedsGrow(t.Context(), patience)
			defer stop()
			ended := false
			for !ended && s.clock.Reach(ctx, s.clock.Now()+5*time.Second) {
				_, ended = a.ReadRest(ctx, grew)
			}
			if ended != want {
				t.Errorf("with a segment every %v s, the reading stopped at %v; at the feed's end: %v", crawl, s.clock.Now(), ended)
			}
		})
	}
}
