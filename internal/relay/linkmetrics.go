package relay

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// linkMetrics describe the speakers' links. Each speaker who uses this relay is sampled once a second, so a histogram's
// quantiles are over speakers, and no metric needs a label for a room or a person.
type linkMetrics struct {
	rtt, uplinkLoss, downlinkLoss, downlinkLimit prometheus.Histogram
}

func newLinkMetrics(registry prometheus.Registerer) *linkMetrics {
	histogram := func(name, help string, buckets ...float64) prometheus.Histogram {
		return promauto.With(registry).NewHistogram(prometheus.HistogramOpts{
			Name: "kiteline_relay_link_" + name, Help: help + " Sampled once a second.", Buckets: buckets,
		})
	}
	losses := []float64{.001, .01, .02, .05, .1, .15, .25, .5}
	return &linkMetrics{
		rtt:          histogram("rtt_seconds", "Each speaker's round trip to this relay.", .01, .025, .05, .1, .15, .2, .3, .5, 1),
		uplinkLoss:   histogram("uplink_loss_ratio", "The share of each speaker's packets that is lost, before repair.", losses...),
		downlinkLoss: histogram("downlink_loss_ratio", "The random loss towards each speaker who sends transport-cc.", losses...),
		downlinkLimit: histogram("downlink_limit_bits_per_second", "The bandwidth of each downlink that was found full.",
			100e3, 300e3, 600e3, 1e6, 2e6, 4e6, 8e6),
	}
}

// sample records the link of every speaker who gets their media from this core. A connection to a standby is left out.
func (m *linkMetrics) sample(core *core) {
	for _, s := range core.rooms {
		for i := range s.seats {
			if c := s.seats[i].conn; c != nil && c.listening {
				m.observe(c)
			}
		}
	}
}

func (m *linkMetrics) observe(c *conn) {
	m.uplinkLoss.Observe(float64(c.uplinkLoss))
	if c.path.samples > 0 {
		m.rtt.Observe(c.path.rtt().Seconds())
	} else if c.checkedAt != 0 { // An encoder echoes no reports.
		m.rtt.Observe(c.checkRTT.Seconds())
	}
	bandwidth := &c.listener.link.Bandwidth
	if bandwidth.MeasuresLoss() {
		m.downlinkLoss.Observe(bandwidth.RandomLoss())
	}
	if bandwidth.Limited() {
		m.downlinkLimit.Observe(bandwidth.Rate())
	}
}
