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
		if _, ended := a.ReadRest(t.Context()); ended {
			t.Error("a feed that stands still counts as read to its end")
		}
		s.clock.Reach(t.Context(), s.pause.To)
		parts, ended := a.ReadRest(t.Context())
		if !ended || len(parts) == 0 || parts[0].Segment > 8 || parts[len(parts)-1].Segment < 20 {
			t.Errorf("want segments 8 to 20 and the end, got %+v and %v", parts, ended)
		}
	})
}
