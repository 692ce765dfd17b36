package control

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"kiteline.dev/kiteline/internal/wire/api"
)

type metrics struct {
	waits, heartbeats         prometheus.Histogram
	answers, actions, hooks   *prometheus.CounterVec
	timeouts, shed, forwarded *prometheus.CounterVec
	repeats, overflows, stuck prometheus.Counter
	streams                   prometheus.Gauge
}

func newMetrics(registry prometheus.Registerer) *metrics {
	with := promauto.With(prometheus.WrapRegistererWithPrefix("kiteline_control_", registry))
	counter := func(name, help string) prometheus.CounterOpts { return prometheus.CounterOpts{Name: name, Help: help} }
	m := &metrics{
		waits: with.NewHistogram(prometheus.HistogramOpts{
			Name: "change_seconds", Help: "How long each change, or opening of a room, took to decide.", Buckets: []float64{.01, .03, .1, .3, 1, 3},
		}),
		heartbeats: with.NewHistogram(prometheus.HistogramOpts{
			Name: "heartbeat_wait_seconds", Help: "How long each heartbeat waited in this node's socket.", Buckets: []float64{.001, .01, .1, 1},
		}),
		answers: with.NewCounterVec(counter("answers_total",
			"Requests that the batcher answered or a guard turned away, by their outcome."), []string{"code"}),
		actions: with.NewCounterVec(counter("actions_total",
			"Changes of node states and moves of rooms that this node made."), []string{"kind"}),
		hooks: with.NewCounterVec(counter("webhook_deliveries_total",
			"Deliveries to the webhook, by whether it accepted them."), []string{"accepted"}),
		timeouts: with.NewCounterVec(counter("timeouts_total",
			"Seats that this node freed (disconnected) and rooms that it ended (empty)."), []string{"reason"}),
		shed: with.NewCounterVec(counter("shed_total",
			"Requests that were not started, because the node was overloaded or their client had gone."), []string{"class"}),
		forwarded: with.NewCounterVec(counter("forwarded_total",
			"Requests that this node forwarded to another cell, by whether that cell answered."), []string{"cell", "result"}),
		repeats:   with.NewCounter(counter("repeats_total", "Requests that needed another round, after a race or a failure of the ledger.")),
		overflows: with.NewCounter(counter("queue_overflows_total", "Requests that were turned away because the batcher's queue was too long.")),
		stuck:     with.NewCounter(counter("streams_stuck_total", "Signaling streams that were closed because their client did not read.")),
		streams:   with.NewGauge(prometheus.GaugeOpts{Name: "streams", Help: "Open signaling streams."}),
	}
	// An alert sees a counter's first increase only if the counter was exported at 0.
	m.hooks.WithLabelValues("true")
	m.hooks.WithLabelValues("false")
	return m
}

// storageGauge tells the alerts whether feeds depend on the stores.
func storageGauge(onS3 bool) prometheus.Gauge {
	g := prometheus.NewGauge(prometheus.GaugeOpts{Name: "kiteline_control_on_s3", Help: "1 if the cell saves to S3, and not to the stores."})
	if onS3 {
		g.Set(1)
	}
	return g
}

func (m *metrics) answered(refusal *api.Error) {
	code := "ok"
	if refusal != nil {
		code = string(refusal.Code)
	}
	m.answers.WithLabelValues(code).Inc()
}

// census reads the cell's capacity and nodes when it is scraped.
type census struct{ *server }

var (
	roomsDesc    = prometheus.NewDesc("kiteline_control_rooms", "The cell's live rooms.", nil, nil)
	unservedDesc = prometheus.NewDesc("kiteline_control_unserved_rooms", "Live rooms whose mixer, or whose every relay, is down.", nil, nil)
	leftDesc     = prometheus.NewDesc("kiteline_control_rooms_left",
		"How many more default rooms would be admitted, or -1 for any number.", nil, nil)
	kindDesc  = prometheus.NewDesc("kiteline_control_kind_rooms_left", "The same for each kind of room.", []string{"engine", "profile"}, nil)
	nodesDesc = prometheus.NewDesc("kiteline_control_nodes", "The cell's nodes. A far site's have the role far_relay.",
		[]string{"role", "state"}, nil)
	diskDesc = prometheus.NewDesc("kiteline_control_disk_fill", "How full a store's or a control node's disk is, "+
		"in bytes or in inodes. At 1 it no longer counts for admission.", []string{"node", "role"}, nil)
	fullDesc = prometheus.NewDesc("kiteline_control_disk_full",
		"1 if a store refuses media, or a member of the ledger cannot start, for lack of space.", []string{"node", "role"}, nil)
	zoneDesc = prometheus.NewDesc("kiteline_control_zone_holds_ledger",
		"1 if one zone holds so many of the ledger's members that the others are no majority.", nil, nil)
	fillDesc = prometheus.NewDesc("kiteline_control_fill",
		"The share of a resource that is spoken for, after the reserve. Rooms are refused at 1.", []string{"resource"}, nil)
)

func (census) Describe(descs chan<- *prometheus.Desc) {
	descs <- roomsDesc
	descs <- unservedDesc
	descs <- leftDesc
	descs <- kindDesc
	descs <- fillDesc
	descs <- nodesDesc
	descs <- diskDesc
	descs <- fullDesc
	descs <- zoneDesc
}

func (r census) Collect(out chan<- prometheus.Metric) {
	capacity := r.ownCapacity()
	out <- prometheus.MustNewConstMetric(roomsDesc, prometheus.GaugeValue, float64(capacity.Rooms))
	out <- prometheus.MustNewConstMetric(unservedDesc, prometheus.GaugeValue, float64(r.unservedRooms()))
	out <- prometheus.MustNewConstMetric(leftDesc, prometheus.GaugeValue, float64(capacity.RoomsLeft))
	for _, k := range capacity.Kinds {
		out <- prometheus.MustNewConstMetric(kindDesc, prometheus.GaugeValue, float64(k.RoomsLeft), string(k.Engine), string(k.Profile))
	}
	for _, resource := range capacity.Resources {
		out <- prometheus.MustNewConstMetric(fillDesc, prometheus.GaugeValue, resource.Fill, resource.Name)
	}
	out <- prometheus.MustNewConstMetric(zoneDesc, prometheus.GaugeValue, float64(min(1, len(r.fatalMembers()))))
	nodes := map[[2]string]float64{}
	for _, n := range r.admission.Nodes() {
		if record, _ := r.mirror.Node(n.Name); record.Far {
			n.Role = "far_relay" // No feed can use it in place of the cell's own.
		}
		nodes[[2]string{n.Role, n.State}]++
		if n.Disk != nil {
			full := map[bool]float64{true: 1}[n.Disk.State == api.DiskFull]
			out <- prometheus.MustNewConstMetric(diskDesc, prometheus.GaugeValue, n.Disk.Fill, n.Name, n.Role)
			out <- prometheus.MustNewConstMetric(fullDesc, prometheus.GaugeValue, full, n.Name, n.Role)
		}
	}
	for labels, count := range nodes {
		out <- prometheus.MustNewConstMetric(nodesDesc, prometheus.GaugeValue, count, labels[:]...)
	}
}
