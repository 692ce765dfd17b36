package relay

import (
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// A linkFigure is what one of the link metrics should show: how many speakers, and the bounds of their mean.
type linkFigure struct {
	speakers    uint64
	least, most float64
}

func wantLinks(t *testing.T, c *cell, figures map[string]linkFigure) {
	const seconds = 20
	c.run(10 * time.Second)
	registry := prometheus.NewRegistry()
	links := newLinkMetrics(registry)
	for range seconds {
		c.run(time.Second)
		for _, r := range c.relays { // Each speaker is connected to both.
			links.sample(r.core)
		}
	}
	families, err := registry.Gather()
	if err != nil {
		t.Fatal(err)
	}
	for _, f := range families {
		name, h := strings.TrimPrefix(f.GetName(), "kiteline_relay_link_"), f.GetMetric()[0].GetHistogram()
		count, mean := h.GetSampleCount(), h.GetSampleSum()/float64(h.GetSampleCount())
		if want, ok := figures[name]; ok && (count != want.speakers*seconds || mean < want.least || mean > want.most) {
			t.Errorf("%s has %d samples in %d s, with a mean of %.3f; want %+v", name, count, seconds, mean, want)
		}
		delete(figures, name)
	}
	if len(figures) > 0 {
		t.Errorf("not exported: %v", figures)
	}
}

func TestTheLinkMetricsShowEachSpeakersLinkOnce(t *testing.T) {
	c := newCell(t)
	for range 3 {
		c.join(wire{delay: 40 * ms, loss: 0.05})
	}
	wantLinks(t, c, map[string]linkFigure{"rtt_seconds": {3, 0.075, 0.1}, "uplink_loss_ratio": {3, 0.03, 0.07}, "downlink_loss_ratio": {}})
}

func TestTheLinkMetricsShowALossyAndANarrowDownlink(t *testing.T) {
	t.Parallel()
	c, _, _ := startCameras(t, 1, wire{delay: 40 * ms, loss: 0.05}, chromiumIDs)
	wantLinks(t, c, map[string]linkFigure{"downlink_loss_ratio": {1, 0.025, 0.075}})

	c, _, _ = startCameras(t, 3, wire{delay: 40 * ms, kbps: 600}, chromiumIDs)
	wantLinks(t, c, map[string]linkFigure{"downlink_limit_bits_per_second": {1, 300e3, 750e3}})
}
