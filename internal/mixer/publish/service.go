package publish

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"kiteline.dev/kiteline/internal/format"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/node"
	"kiteline.dev/kiteline/internal/recording/bucket"
	"kiteline.dev/kiteline/internal/recording/commitlog"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// A Service runs a [Publisher] in real time. It is safe for concurrent use, and
// none of its methods waits for I/O but Run.
type Service struct {
	kv     ledger.KV
	bucket bucket.Bucket
	clock  *clock.Clock
	poke   chan struct{}
	warn   rate.Sometimes

	formatReached sync.Once

	mu        sync.Mutex
	publisher *Publisher
	wantedLog *LogConfig // until the publisher has taken it
}

// NewService returns a service that does nothing until it is run.
func NewService(kv ledger.KV, b bucket.Bucket, spool Spool, c *clock.Clock, metrics prometheus.Registerer) *Service {
	// A random writer keeps our packs apart even from those of another cell.
	s := &Service{
		kv: kv, bucket: b, clock: c, publisher: New(rand.Uint64()),
		poke: make(chan struct{}, 1), warn: rate.Sometimes{Interval: time.Second},
	}
	s.publisher.UseSpool(spool)
	count := func(name, help string, total *uint64) {
		metrics.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{Name: "kiteline_mixer_" + name, Help: help}, func() float64 {
			s.mu.Lock()
			defer s.mu.Unlock()
			return float64(*total)
		}))
	}
	counts := &s.publisher.counts
	count("packs_total", "Packs sealed.", &counts.Packs)
	count("parts_committed_total", "Parts saved and announced.", &counts.Committed)
	count("commits_refused_total", "Times that a room's parts were refused, and composed again.", &counts.Refused)
	count("parts_overflowed_total", "Parts dropped because their room had too many under way.", &counts.Overflowed)
	count("logs_closed_total", "Times that this mixer found its commit log closed, and claimed its rooms into another.", &counts.Closed)
	count("claims_total", "Rooms that this mixer has claimed into a commit log.", &counts.Claimed)
	count("publish_retries_total", "Claims, writes and commits that were tried again.", &counts.Retried)
	metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "kiteline_mixer_backlog_bytes",
		Help: "Memory taken by parts that await their commit. It grows while the ledger or the stores are down.",
	}, func() float64 {
		s.mu.Lock()
		defer s.mu.Unlock()
		return float64(s.publisher.Backlog())
	}))
	return s
}

// UseLog is [Publisher.UseLog], which the service repeats until that succeeds.
func (s *Service) UseLog(config LogConfig) { s.change(func(*Publisher) { s.wantedLog = &config }) }

// parallelReadsOfS3 is how many heads a claim reads from S3 at once. A takeover has one claim for each 100 rooms.
// From disks it reads them all at once, since the reads of one pack then share a request.
const parallelReadsOfS3 = 16

// FollowFormat has the publisher of an announced node commit to a log as soon as the ledger's format allows that. A mixer calls it
// in each round, before it claims any room. It takes the publisher's lock only once. The node's [node.Node.Confirm] must be the service's.
func (s *Service) FollowFormat(n *node.Node) {
	if n.Ledger.Superblock().Format < format.CommitLogs {
		return
	}
	s.formatReached.Do(func() {
		config := LogConfig{Holder: ledger.Holder{Node: n.Name, Run: n.Run}, Witness: n.AwaitWitnessesOfWrites, ParallelReads: ledger.HeadsPerTxn}
		if n.S3 != "" {
			config.ParallelReads = parallelReadsOfS3
		}
		s.UseLog(config)
	})
}

// Confirm is [Publisher.Confirm].
func (s *Service) Confirm(q commitlog.Question) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.publisher.Confirm(q)
}

// NoteDismissal is [Publisher.NoteDismissal].
func (s *Service) NoteDismissal(id room.ID, at clock.Time) {
	s.change(func(p *Publisher) { p.NoteDismissal(id, at) })
}

// HoldsRooms is [Publisher.HoldsRooms].
func (s *Service) HoldsRooms() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.publisher.HoldsRooms()
}

// Claim is [Publisher.Claim].
func (s *Service) Claim(bid ledger.Bid, init []byte, ladder ...feed.Opening) {
	s.change(func(p *Publisher) { p.Claim(bid, init, ladder...) })
}

// Add is [Publisher.Add].
func (s *Service) Add(part Part) { s.change(func(p *Publisher) { p.Add(part) }) }

// Seat is [Publisher.Seat].
func (s *Service) Seat(id room.ID, seats room.Seats, rev int64) {
	s.change(func(p *Publisher) { p.Seat(id, seats, rev) })
}

// Release is [Publisher.Release].
func (s *Service) Release(id room.ID) { s.change(func(p *Publisher) { p.Release(id) }) }

// SaveLatency is [Publisher.SaveLatency].
func (s *Service) SaveLatency() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.publisher.SaveLatency(s.clock.Now())
}

func (s *Service) change(apply func(*Publisher)) {
	s.mu.Lock()
	apply(s.publisher)
	s.mu.Unlock()
	select {
	case s.poke <- struct{}{}:
	default:
	}
}

// Run publishes until ctx ends. It calls tell with the outcomes, in order and
// one call at a time. tell may call the service, and must not wait for long.
func (s *Service) Run(ctx context.Context, tell func([]Outcome)) {
	var running sync.WaitGroup
	defer running.Wait()
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.poke:
		case <-timer.C:
		}
		s.mu.Lock()
		if s.wantedLog != nil && s.publisher.UseLog(*s.wantedLog) {
			s.wantedLog = nil
		}
		now := s.clock.Now()
		jobs, wake := s.publisher.Poll(now)
		outcomes := s.publisher.Outcomes()
		s.mu.Unlock()

		for _, job := range jobs {
			running.Go(func() { s.run(ctx, job) })
		}
		if wake != 0 {
			timer.Reset(wake.Sub(now))
		}
		if len(outcomes) > 0 {
			tell(outcomes)
		}
	}
}

func (s *Service) run(ctx context.Context, job Job) {
	err := job.Run(ctx, s.kv, s.bucket)
	if err != nil && ctx.Err() == nil {
		s.warn.Do(func() { slog.Warn("publishing is held up", "err", err) })
	}
	s.change(func(p *Publisher) { p.Finish(s.clock.Now(), job) })
}

// Parts are nearly all that a mixer would allocate, so their memory goes round.
var buffers sync.Pool

func recycle(b []byte) {
	if cap(b) > 0 {
		buffers.Put(&b)
	}
}

// Buffer returns an empty slice to append a part to. It usually has the capacity
// of an earlier part.
func Buffer() []byte {
	if b, ok := buffers.Get().(*[]byte); ok {
		return (*b)[:0]
	}
	return nil
}
