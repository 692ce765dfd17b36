// Package restream sends rooms' feeds to RTMP servers. It runs in every edge (docs/guides/rtmp.md).
//
// It sends only committed parts, so it obeys every kick, and any edge can go on where another has died. Each destination
// has a record in the ledger, which names its sender. An edge takes one that has none by a compare-and-swap.
//
// A sender learns of a part, then reads its record, and sends the part only if the record still names it. A successor
// writes the record, then reads the head, and starts past it. So timestamps never step back, and nothing that is
// committed after a destination's removal is sent to it, however late its sender hears of either.
package restream

import (
	"context"
	"crypto/x509"
	"errors"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtmp"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/mesh"
)

// Config holds an edge's flags for restreams.
type Config struct {
	// RestreamAllow lets hosts send to the operator's own RTMP servers. It is off because any host could then have an edge connect to
	// any port in those ranges. Name single servers where you can. See journal/rtmp.md.
	RestreamAllow []netip.Prefix `group:"RTMP" placeholder:"CIDR" help:"Private addresses to which rooms may be restreamed. By default only public ones are allowed, and none of the service's own nodes."`
	MaxRestreams  int            `group:"RTMP" default:"200" placeholder:"N" help:"The most RTMP destinations that this edge sends to (${default}). Each takes its rendition's bit rate."`
}

// Feeds reads what is committed.
type Feeds interface {
	// Head returns a head that was read after the call began.
	Head(ctx context.Context, id room.ID) (*feed.Head, error)
	// Await returns a head that has a part, or that has ended without it. If none comes for a few seconds, it returns ErrStill.
	Await(ctx context.Context, id room.ID, part feed.Part) (*feed.Head, error)
	Init(ctx context.Context, id room.ID, head *feed.Head, rendition int) ([]byte, error)
	Part(ctx context.Context, id room.ID, head *feed.Head, rendition int, part feed.Part) ([]byte, error)
}

// ErrStill says that a feed has not grown, although the ledger answers.
var ErrStill = errors.New("the feed stands still")

const (
	// tick is how often an edge looks for records that lack a sender, and how soon it repeats a read or a write that has failed.
	tick = 100 * time.Millisecond
	// turn is how long an edge leaves a record to each edge that ranks before it, which may be full or cut off.
	turn = 500 * time.Millisecond
)

// A Service is one edge's share of the restreams.
type Service struct {
	Config
	Edge   string
	Run    func() uint64 // It changes if the edge registers again.
	Secret mesh.Secret
	Ledger ledger.Ledger
	Nodes  *ledger.Mirror
	Feeds  Feeds
	Now    func() clock.Time
	// Hosts returns the names or addresses of the service's own nodes.
	Hosts   func() []string
	Metrics prometheus.Registerer
	Sent    *atomic.Int64 // counts the bytes of media

	roots    *x509.CertPool // nil for the system's
	dial     func(context.Context, Destination) (*rtmp.Conn, error)
	own      ownAddresses
	runs     sync.Map // Its keys are those of this edge that a record may name.
	reads    chan recordRead
	failures *prometheus.CounterVec

	mu      sync.Mutex
	records map[string]*record // by key
	senders map[string]*sender // by key
}

// A record is a restream as the watch last had it.
type record struct {
	ledger.Restream
	orphaned time.Time // since when it has been seen to lack a sender
	shunned  time.Time // until when this edge leaves it to the others
}

// Serve sends until ctx ends. It then hands its restreams over between two segments, which takes about a second,
// and as much longer as a destination is behind, up to handOverLimit.
func (s *Service) Serve(ctx context.Context) {
	s.records, s.senders, s.reads = map[string]*record{}, map[string]*sender{}, make(chan recordRead)
	if s.dial == nil {
		s.dial = s.connect
	}
	s.register()
	var senders, helpers sync.WaitGroup
	defer helpers.Wait()
	work, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	helpers.Go(func() { s.Ledger.Watch(work, ledger.RestreamsPrefix, s.apply) })
	helpers.Go(func() { s.serveReads(work) })
	for clock.Sleep(ctx, tick) {
		for _, sender := range s.assign(work, ctx) {
			senders.Go(func() { s.forget(sender, sender.run()) })
		}
	}
	defer time.AfterFunc(rtmp.Timeout+patience, stop).Stop()
	senders.Wait()
}

func (s *Service) register() {
	metrics := promauto.With(s.Metrics)
	metrics.NewCounterFunc(
		prometheus.CounterOpts{Name: "kiteline_restream_bytes_total", Help: "Bytes of media sent to RTMP destinations."},
		func() float64 { return float64(s.Sent.Load()) })
	s.failures = metrics.NewCounterVec(
		prometheus.CounterOpts{Name: "kiteline_restream_failures_total", Help: "Failed connections to destinations."}, []string{"code"})
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "kiteline_restreams", Help: "This edge's RTMP destinations."}, func() float64 {
		s.mu.Lock()
		defer s.mu.Unlock()
		return float64(len(s.senders))
	})
}

func (s *Service) apply(u ledger.Update) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if u.Snapshot {
		clear(s.records)
	}
	for _, e := range u.Events {
		r, err := ledger.Decode[ledger.Restream](e.Entry)
		switch {
		case e.Deleted || err != nil || r.State == api.RestreamEnded:
			delete(s.records, e.Key)
		case s.records[e.Key] == nil:
			s.records[e.Key] = &record{Restream: r}
		default:
			s.records[e.Key].Restream = r
		}
	}
	for key, sender := range s.senders {
		if s.records[key] == nil {
			sender.stop(errLost)
		}
	}
}

// assign returns a new sender for each record that this edge should try to take now.
func (s *Service) assign(work, serving context.Context) (started []*sender) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now, edges := time.Now(), sync.OnceValue(func() []ledger.Node { return s.Nodes.Nodes(ledger.Edge) })
	self, _ := s.Nodes.Node(s.Edge)
	for key, r := range s.records {
		if s.senders[key] != nil || r.Run != s.Run() && HasSender(&r.Restream, s.Nodes) {
			r.orphaned = time.Time{}
			continue
		}
		if r.orphaned.IsZero() {
			r.orphaned = now
		}
		fit := self.Run == s.Run() && self.State == ledger.Up && len(s.senders) < s.MaxRestreams && now.After(r.shunned)
		if r.Run == s.Run() || fit && now.Sub(r.orphaned) >= turn*time.Duration(rank(s.Edge, edges(), r.Room)) {
			s.senders[key] = newSender(work, serving, s, r.Restream)
			started = append(started, s.senders[key])
		}
	}
	return started
}

// forget notes that a sender has ended.
func (s *Service) forget(ended *sender, why error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.senders, ended.key)
	if r := s.records[ended.key]; r != nil && errors.Is(why, errUnreadable) {
		r.shunned = time.Now().Add(patience)
	}
}

// rank returns how many edges that are up come before one, by rendezvous hashing. A room's destinations thus share one edge's cache.
func rank(name string, edges []ledger.Node, id room.ID) (before int) {
	weight := func(name string) uint64 { return xxhash.Sum64String(name + "/" + string(id)) }
	for _, other := range edges {
		if other.State == ledger.Up && weight(other.Name) > weight(name) {
			before++
		}
	}
	return before
}

// recordRun returns the edge's run, for a record that is to name it.
func (s *Service) recordRun() uint64 {
	run := s.Run()
	s.runs.Store(run, nil)
	return run
}

// owns reports whether a record names this process, under any of its runs.
func (s *Service) owns(r *ledger.Restream) bool {
	_, ours := s.runs.Load(r.Run)
	return ours
}

// HasSender reports whether the edge that a record names is alive, as far as a mirror knows.
func HasSender(r *ledger.Restream, nodes *ledger.Mirror) bool {
	edge, _ := nodes.Node(r.Edge)
	if edge.Run == r.Run {
		return r.Run != 0 && edge.State != ledger.Down
	}
	return r.Run >= uint64(nodes.Rev()) // The mirror has yet to hear of that run.
}

// A recordRead asks for a record as it is now.
type recordRead struct {
	key    string
	answer chan<- ledger.Entry // It is closed if the ledger does not answer.
}

var errNoLedger = errors.New("the ledger does not answer")

// read returns a key's entry as of some time after the call began.
func (s *Service) read(ctx context.Context, key string) (ledger.Entry, error) {
	answer := make(chan ledger.Entry, 1)
	select {
	case s.reads <- recordRead{key, answer}:
	case <-ctx.Done():
	}
	select {
	case e, ok := <-answer:
		if ok {
			return e, nil
		}
	case <-ctx.Done():
	}
	return ledger.Entry{}, errNoLedger
}

// serveReads gives the ledger at most 50 requests a second, however many senders there are.
func (s *Service) serveReads(ctx context.Context) {
	const gap = tick / 5
	for clock.Sleep(ctx, gap) {
		var batch []recordRead
		select {
		case first := <-s.reads:
			batch = append(batch, first)
		case <-ctx.Done():
			return
		}
		for more := true; more && len(batch) < ledger.RoomsPerTxn; {
			select {
			case next := <-s.reads:
				batch = append(batch, next)
			default:
				more = false
			}
		}
		gets := make([]ledger.Op, len(batch))
		for i, r := range batch {
			gets[i] = ledger.Get(r.key)
		}
		res, err := s.Ledger.Do(ctx, ledger.Txn{Then: gets})
		for i, r := range batch {
			if err == nil {
				r.answer <- res.Ops[i].Entry()
			}
			close(r.answer)
		}
	}
}
