package edge

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAnEdgeReportsItsRestreamsWithItsViewers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := new(hls)
		report := s.reporter()
		s.servedBytes.Add(2000)
		s.restreamedBytes.Add(6000)
		time.Sleep(2 * time.Second)
		if got := report().Egress; got != 4000 {
			t.Errorf("the egress is %d bytes a second, want 4000", got)
		}
	})
}
