package ledger

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"kiteline.dev/kiteline/internal/sys/clock"
)

const (
	// ProbeInterval is how often a client asks the leader, and each member of an etcd that is not ours, who leads.
	// It leaves a dead member within
	// this time and probeTimeout, and follows a handover within this time and an RTT.
	ProbeInterval = 100 * time.Millisecond
	// fastProbeInterval replaces it while no leader answers promptly, and so is the most that the client adds to
	// an election. A call that has failed waits as long, so that the probes can find a better member first.
	fastProbeInterval = 25 * time.Millisecond
	// probeTimeout is the silence after which an idle member is passed over. It leaves
	// room for the RTT between two distant sites. A busy one gets longer: see queueing.
	probeTimeout = 200 * time.Millisecond
	// portProbeAfter is how many probes in a row must fail before we ask whether the member's
	// machine answers at all. Until then TCP tries again soon enough by itself.
	portProbeAfter = 2
	// RedialAfter is the silence after which a connection to a member is replaced, although its machine answers. The member may have
	// restarted, or only this connection may be lost. By then TCP's own retransmissions would take longer than a new connection.
	RedialAfter = time.Second
)

// endpoint is the client's connection to one member.
type endpoint struct {
	addr  string
	ctx   context.Context // Ends when the endpoint is dropped, or the client is closed.
	drop  context.CancelFunc
	creds credentials.TransportCredentials
	conn  atomic.Pointer[grpc.ClientConn]
	wake  chan struct{}
	view  view // Guarded by the router's lock.
	// dialled is when a connection was last attempted, or nil. The member has not restarted since, if it answers.
	dialled atomic.Pointer[time.Time]
	// overdue says that the probe under way has used half of its timeout.
	overdue atomic.Bool
	// refused says that the member was found to hold another ledger than the node's.
	// It gets no route until it passes a check again.
	refused atomic.Bool
	// refusal is why the last such check failed, if the member answered it.
	refusal atomic.Pointer[error]
	// unfit is why the member's version of etcd cannot be used, by its last answer.
	unfit atomic.Pointer[error]
	// foreign says that the member is not one of ours, and cannot tell of a new leader. Only its prober uses it.
	foreign bool
}

// view is what a member said when it was last probed. It is zero if the member
// did not answer.
type view struct {
	term         uint64
	self, leader uint64
}

func (v view) leads() bool { return v.leader != 0 && v.leader == v.self }

// outranks reports whether v is a better guide than w. A later term wins, because
// a leader that was cut off does not know yet that it has been replaced. A
// follower serves when its leader is out of this client's reach.
func (v view) outranks(w view) bool {
	if v.leader == 0 || w.leader == 0 {
		return v.leader != 0
	}
	return v.term > w.term || v.term == w.term && v.leads() && !w.leads()
}

func dialEndpoint(ctx context.Context, addr string, config *tls.Config) (*endpoint, error) {
	e := &endpoint{addr: addr, creds: insecure.NewCredentials(), wake: make(chan struct{}, 1)}
	e.ctx, e.drop = context.WithCancel(ctx)
	if config != nil {
		e.creds = credentials.NewTLS(config)
	}
	return e, e.redial()
}

func (e *endpoint) redial() error {
	conn, err := grpc.NewClient("passthrough:///"+e.addr,
		grpc.WithTransportCredentials(e.creds),
		grpc.WithNoProxy(),
		grpc.WithContextDialer(func(ctx context.Context, addr string) (net.Conn, error) {
			defer func() { e.dialled.Store(new(time.Now())) }()
			return new(net.Dialer).DialContext(ctx, "tcp", addr)
		}),
		// A snapshot of the state comes as one message.
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)),
		// A fixed window spares the ping with which gRPC measures each answer.
		grpc.WithStaticStreamWindowSize(4<<20), grpc.WithStaticConnWindowSize(16<<20),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: ProbeInterval, MaxDelay: ProbeInterval, Multiplier: 1, Jitter: 0.2},
			MinConnectTimeout: RedialAfter,
		}))
	if err != nil {
		return fmt.Errorf("dial the ledger at %s: %w", e.addr, err)
	}
	if old := e.conn.Swap(conn); old != nil {
		return old.Close()
	}
	return nil
}

// probe asks the member for its view. It gives up after timeout, unless the member's machine has taken
// a connection meanwhile: the kernel does that at once, so the member is then in reach and only slow.
// If it is too slow to lead, the other members will say so.
func (e *endpoint) probe(timeout time.Duration) (view, error) {
	ctx, cancel := context.WithTimeout(e.ctx, RedialAfter)
	defer cancel()
	giveUp := time.AfterFunc(timeout, cancel)
	defer giveUp.Stop()
	defer e.overdue.Store(false)
	defer time.AfterFunc(timeout/2, func() {
		e.overdue.Store(true)
		if e.acceptsConnection(ctx) {
			giveUp.Stop()
		}
	}).Stop()
	s, err := pb.NewMaintenanceClient(e.conn.Load()).Status(ctx, &pb.StatusRequest{})
	if unfit := checkEtcd(e.addr, s.GetVersion(), err); unfit != nil {
		e.unfit.Store(&unfit)
		return view{}, nil
	}
	e.unfit.Store(nil)
	return view{term: s.GetRaftTerm(), self: s.GetHeader().GetMemberId(), leader: s.GetLeader()}, err
}

func (e *endpoint) acceptsConnection(ctx context.Context) bool {
	conn, err := (&net.Dialer{Timeout: probeTimeout}).DialContext(ctx, "tcp", e.addr)
	if err == nil {
		conn.Close()
	}
	return err == nil
}

// awaitMachine returns once the member's port takes a connection, and reports
// whether it did not at first. TCP waits a second to try again, and then ever
// longer, so each attempt is a new connection.
func (e *endpoint) awaitMachine(ctx context.Context) (wasUnreachable bool) {
	for ; ctx.Err() == nil; wasUnreachable = true {
		began := time.Now()
		if e.acceptsConnection(ctx) {
			break
		}
		clock.Sleep(ctx, ProbeInterval-time.Since(began))
	}
	return wasUnreachable
}

// A route is the choice of one member under one leader. What was sent along it
// may be lost when either changes, so that is when its calls are ended.
type route struct {
	endpoint *endpoint
	view     view
	ctx      context.Context
	end      context.CancelFunc
}

// bind returns a context that also ends with the route.
func (r *route) bind(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(r.ctx, cancel)
	return ctx, func() { stop(); cancel() }
}

// router probes the members, and keeps a route to the best of them.
type router struct {
	ctx       context.Context             // Ends when the client is closed.
	endpoints atomic.Pointer[[]*endpoint] // Replaced under mu.
	trouble   atomic.Pointer[error]       // Why a member was last given up on.
	// vet returns nil if a member that was refused may be used again.
	vet func(context.Context, *endpoint) error

	mu    sync.Mutex
	route *route
	// found is nil while the route is good. While no member knows a leader, it is
	// the channel that will be closed when one does.
	found chan struct{}
	// lost is when found was last made, or nil with it. It can be read without the lock.
	lost atomic.Pointer[time.Time]
}

func newRouter(ctx context.Context, vet func(context.Context, *endpoint) error) *router {
	r := &router{ctx: ctx, vet: vet, found: make(chan struct{})}
	r.endpoints.Store(new([]*endpoint))
	r.lost.Store(new(time.Now()))
	return r
}

func (r *router) all() []*endpoint { return *r.endpoints.Load() }

// await returns the route, once there is a good one.
func (r *router) await(ctx context.Context) (*route, error) {
	for r.ctx.Err() == nil {
		r.mu.Lock()
		route, found := r.route, r.found
		r.mu.Unlock()
		if found == nil {
			return route, nil
		}
		select {
		case <-found:
		case <-r.ctx.Done():
		case <-ctx.Done():
			if refusal := r.refusal(); refusal != nil {
				return nil, refusal
			}
			return nil, fmt.Errorf("the ledger has no leader in reach; check that the control nodes are up: %w", ctx.Err())
		}
	}
	return nil, fmt.Errorf("the ledger's client is closed: %w", r.ctx.Err())
}

// refuse takes the route away from a member that holds another ledger than the node's.
func (r *router) refuse(e *endpoint) {
	e.refused.Store(true)
	r.update(e, view{})
	signal(e.wake)
}

// reconsider checks a refused member again, given what it has just told a probe.
func (r *router) reconsider(e *endpoint, v view) {
	var refusal *error
	if v.leader != 0 {
		ctx, cancel := context.WithTimeout(r.ctx, leaderlessTimeout)
		defer cancel()
		err := r.vet(ctx, e)
		if _, isUnverified := errors.AsType[*Unverified](err); isUnverified || Refused(err) {
			refusal = &err
		}
		e.refused.Store(err != nil)
	}
	e.refusal.Store(refusal)
}

// refusal returns why some member that answers is refused, or nil.
func (r *router) refusal() error {
	for _, e := range r.all() {
		if refusal := cmp.Or(e.unfit.Load(), e.refusal.Load()); refusal != nil {
			return *refusal
		}
	}
	return nil
}

func (r *router) leader() string {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.found != nil || !r.route.view.leads() {
		return ""
	}
	return r.route.endpoint.addr
}

func (r *router) hearsMajority() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	heard := 0
	for _, e := range r.all() {
		if e.view != (view{}) {
			heard++
		}
	}
	return 2*heard > len(r.all())
}

// serves reports whether via is still the route, and goes to a leader that answers its probes.
func (r *router) serves(via *route) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.found == nil && r.route == via && via.view.leads()
}

func (r *router) probeAll() {
	for _, e := range r.all() {
		signal(e.wake)
	}
}

// keepProbing probes e until it is dropped, and then takes any route off it and disconnects.
func (r *router) keepProbing(e *endpoint) {
	defer func() {
		r.update(e, view{})
		_ = e.conn.Load().Close() // It fails only if it was closed before.
	}()
	var queue queueing
	heard, failures := time.Now(), 0
	for e.ctx.Err() == nil {
		asked := time.Now()
		v, err := e.probe(queue.timeout())
		rtt := time.Since(asked)
		if e.refused.Load() {
			r.reconsider(e, v)
		}
		hasLeader := r.update(e, v)

		if failures++; err == nil {
			heard, failures = time.Now(), 0
			queue.answered(rtt)
		} else if failures >= portProbeAfter {
			r.trouble.Store(&err)
			if failures == portProbeAfter && e.awaitMachine(e.ctx) || time.Since(heard) > RedialAfter {
				heard, failures = time.Now(), 0
				_ = e.redial() // The same address was dialled before.
				continue
			}
		}

		// All clients ask at the same moments, which wake the member once.
		pause := clock.UntilGrid(ProbeInterval)
		if !hasLeader && !e.refused.Load() {
			pause = fastProbeInterval
		}
		e.pause(queue.stretch(pause), v, hasLeader && v.leader != 0 && !v.leads() && !e.refused.Load())
	}
}

// update records what e said, and chooses the route anew. It reports whether the route goes
// straight to a leader that answers promptly.
func (r *router) update(e *endpoint, v view) (hasLeader bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if e.refused.Load() {
		v = view{}
	}
	if e.view != v {
		e.view = v
		r.choose()
		r.probeAll()
	}
	return r.found == nil && r.route.view.leads() && !r.route.endpoint.overdue.Load()
}

func (r *router) choose() {
	best := r.all()[0]
	if r.route != nil {
		best = r.route.endpoint
	}
	for _, e := range r.all() {
		if e.view.outranks(best.view) {
			best = e
		}
	}
	if best.view.leader == 0 {
		// Calls under way are left to run: it may be this process that stalled.
		if r.found == nil {
			r.found = make(chan struct{})
			r.lost.Store(new(time.Now()))
		}
		return
	}
	if r.route == nil || r.route.endpoint != best || r.route.view != best.view {
		if r.route != nil {
			r.route.end()
		}
		r.route = &route{endpoint: best, view: best.view}
		r.route.ctx, r.route.end = context.WithCancel(r.ctx)
	}
	if r.found != nil {
		close(r.found)
		r.found = nil
		r.lost.Store(nil)
	}
}
