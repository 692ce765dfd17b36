package store

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/store/disk"
	"kiteline.dev/kiteline/internal/wire/heartbeat"
)

const (
	// A disk that syncs a pack within easyLag is far from its limit, and is
	// believed to manage headroom times its load, whatever the first trial said.
	easyLag  = 100 * time.Millisecond
	headroom = 1.5
	// A disk that takes hardLag, after which viewers run dry, is at its limit.
	hardLag = time.Second
	// smoothing is the weight of one heartbeat's figures, which makes them about two
	// seconds' average.
	smoothing = 0.25
)

// A gauge follows how hard the disk works. Rates are in bytes a second.
type gauge struct {
	mu             sync.Mutex
	capacity, load float64 // capacity is 0 until the disk has had space for a trial
	lag            time.Duration

	since        time.Time
	bytes, packs int
	spent        time.Duration
}

func (g *gauge) note(bytes int, took time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.bytes, g.packs, g.spent = g.bytes+bytes, g.packs+1, g.spent+took
}

func (g *gauge) read(now time.Time) heartbeat.Report {
	g.mu.Lock()
	defer g.mu.Unlock()
	if elapsed := now.Sub(g.since); elapsed >= heartbeat.Interval(ledger.Store)/2 {
		g.load += smoothing * (float64(g.bytes)/elapsed.Seconds() - g.load)
		g.lag += time.Duration(smoothing * float64(g.spent/time.Duration(max(g.packs, 1))-g.lag))
		g.since, g.bytes, g.packs, g.spent = now, 0, 0, 0
	}
	if g.capacity > 0 && g.lag < easyLag {
		g.capacity = max(g.capacity, headroom*g.load)
	}
	if g.lag > hardLag {
		return heartbeat.Report{Throughput: min(g.capacity, g.load)}
	}
	return heartbeat.Report{Throughput: g.capacity}
}

// tendDisk is the chore that takes back the disk's reserve after it was used, and that
// measures the disk's speed once there is space for that.
func (s *store) tendDisk(context.Context) error {
	if err := s.disk.UseFreedSpace(); err != nil || s.timed {
		return err
	}
	capacity, err := s.disk.Speed()
	if errors.Is(err, disk.ErrFull) {
		return nil
	}
	s.gauge.mu.Lock()
	defer s.gauge.mu.Unlock()
	s.gauge.capacity, s.timed = capacity, err == nil
	return err
}

// report returns the store's heartbeat.
func (s *store) report() heartbeat.Report {
	r := s.gauge.read(time.Now())
	free, size := s.disk.Space()
	r.SetDisk(free, size, s.disk.Full() != nil)
	r.DiskFails, r.Unreachable = s.diskFails(), s.peers.Unreachable()
	if covers := s.covers.Load(); covers != nil {
		r.Covers = *covers
	}
	s.metrics.free.Set(float64(free.Bytes))
	s.metrics.freeInodes.Set(float64(free.Inodes))
	return r
}

// unready returns why the store cannot take packs, or cannot be relied on for the older ones, or nil.
func (s *store) unready() error {
	if err := s.disk.Full(); err != nil {
		return err
	}
	if failure := s.writeFailure.Load(); failure != nil {
		return fmt.Errorf("the disk has failed its latest write: %w", *failure)
	}
	if err := s.needsRecovery(); err != nil {
		return err
	}
	if lost := s.lostPack.Load(); lost != nil {
		return *lost
	}
	if !s.caughtUp.Load() {
		return errors.New("this store has yet to check or copy packs that belong on it; kiteline_store_wanting_packs counts them")
	}
	return nil
}

type metrics struct {
	saved, served, scrubbed   prometheus.Counter
	refused, damaged          prometheus.Counter
	restored, collected, shed prometheus.Counter
	wanting, free, freeInodes prometheus.Gauge
	syncs                     prometheus.Histogram
}

func newMetrics(r prometheus.Registerer) metrics {
	const prefix = "kiteline_store_"
	with := promauto.With(r)
	counter := func(name, help string) prometheus.Counter {
		return with.NewCounter(prometheus.CounterOpts{Name: prefix + name + "_total", Help: help})
	}
	gauge := func(name, help string) prometheus.Gauge {
		return with.NewGauge(prometheus.GaugeOpts{Name: prefix + name, Help: help})
	}
	return metrics{
		saved:      counter("saved_bytes", "Bytes of new packs synced."),
		served:     counter("served_bytes", "Bytes read for edges."),
		scrubbed:   counter("scrubbed_bytes", "Bytes read back to look for damage."),
		refused:    counter("refused_packs", "Packs refused by a full, failing or lagging disk, or as from before a recovery."),
		damaged:    counter("damaged_packs", "Packs found damaged on the disk."),
		restored:   counter("restored_packs", "Missing or damaged packs copied from other stores."),
		collected:  counter("collected_packs", "Packs deleted because they can never be committed."),
		shed:       counter("shed_packs", "Surplus copies deleted because three other stores hold them."),
		wanting:    newWantingGauge(r),
		free:       gauge("free_bytes", "Bytes left for packs."),
		freeInodes: gauge("free_inodes", "Inodes left for packs, each of which takes one."),
		syncs: with.NewHistogram(prometheus.HistogramOpts{
			Name: prefix + "save_seconds", Help: "Time to write and sync a pack.", Buckets: prometheus.ExponentialBuckets(0.002, 2, 12),
		}),
	}
}

func newWantingGauge(r prometheus.Registerer) prometheus.Gauge {
	g := promauto.With(r).NewGauge(prometheus.GaugeOpts{
		Name: "kiteline_store_wanting_packs",
		Help: "Committed packs that belong here, or in S3, " +
			"and were missing or damaged when the last audit began. NaN if it could not count them.",
	})
	g.Set(math.NaN())
	return g
}

func (e *eraser) publish(r prometheus.Registerer) {
	opts := prometheus.GaugeOpts{
		Name: "kiteline_store_erase_backlog",
		Help: "Ranges of 1,024 packs that wait to be searched for deleted recordings. It falls after a start, and then stays near 0.",
	}
	promauto.With(r).NewGaugeFunc(opts, func() float64 {
		due, old := e.waiting()
		return float64(due + old)
	})
}
