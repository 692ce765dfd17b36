package mixer

import (
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"kiteline.dev/kiteline/internal/mixer/align"
	"kiteline.dev/kiteline/internal/recording/feed"
)

type metrics struct {
	rooms, held prometheus.Gauge
	lag         prometheus.Histogram

	decoded, late, undecodable, concealed, overflowed, overLimit, keyframes, jumps prometheus.Counter

	mixBytes, trackBytes prometheus.Counter
	unverified           *prometheus.CounterVec
}

func newMetrics(r prometheus.Registerer) *metrics {
	factory := promauto.With(r)
	counter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: "kiteline_mixer_" + name + "_total", Help: help})
	}
	return &metrics{
		rooms: factory.NewGauge(prometheus.GaugeOpts{Name: "kiteline_mixer_rooms", Help: "Rooms placed on this mixer."}),
		held: factory.NewGauge(prometheus.GaugeOpts{
			Name: "kiteline_mixer_held_feeds", Help: "Feeds whose next part is over 7 s late in being cut or committed.",
		}),
		lag: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "kiteline_mixer_cut_lag_seconds", Help: "How long after it was due each part was cut.",
			Buckets: []float64{.05, .1, .2, .3, .5, .75, 1, 1.5, 2, 3},
		}),
		unverified: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "kiteline_mixer_unverified_packets_total",
			Help: "Packets that were shown neither to be on air nor to be off air, by whether their room's quarantine kept them.",
		}, []string{"quarantined"}),
		decoded:     counter("frames_decoded", "Speakers' video frames decoded."),
		late:        counter("frames_late", "Frames decoded only for the sake of the next, as their part was cut already."),
		undecodable: counter("frames_undecodable", "Frames and audio packets that a decoder refused."),
		concealed:   counter("audio_gaps_concealed", "Gaps that lost Opus packets left, and that in-band FEC or concealment filled."),
		overflowed:  counter("packets_overflowed", "Packets dropped because their speaker sent more than a share."),
		overLimit: counter("frames_over_limit",
			"Video frames and audio packets refused because decoding them would cost more than a speaker's share."),
		keyframes:  counter("keyframe_requests", "Keyframes asked for, because a hole in a stream was never filled."),
		mixBytes:   counter("mix_bytes", "Bytes of the feeds that were encoded."),
		trackBytes: counter("track_bytes", "Bytes that were put in the speakers' own tracks."),
		jumps:      counter("jumps", "Outages too long to fill, after which a feed went on from the present."),
	}
}

func (m *metrics) count(d *Draft, lag time.Duration, r align.Report) {
	part := &d.Part
	if n := d.leftovers.Unverified; n > 0 {
		m.unverified.WithLabelValues(strconv.FormatBool(d.leftovers.Quarantined)).Add(float64(n))
	}
	m.lag.Observe(lag.Seconds())
	m.decoded.Add(float64(r.Decoded))
	m.late.Add(float64(r.Late))
	m.undecodable.Add(float64(r.Undecodable))
	m.concealed.Add(float64(r.Concealed))
	m.overflowed.Add(float64(r.Overflowed))
	m.overLimit.Add(float64(r.OverLimit))
	m.keyframes.Add(float64(len(r.Stuck)))
	tracks := 0
	for _, t := range part.Table {
		if t.Kind == feed.SpeakerMedia || t.Kind == feed.Quarantine || t.Kind == feed.TrackSummary {
			tracks += int(t.Ref.Size)
		}
	}
	m.mixBytes.Add(float64(len(part.Data) - tracks))
	m.trackBytes.Add(float64(tracks))
	if part.Anchor != 0 && part.Number > 0 {
		m.jumps.Inc()
	}
}
