package ledger

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"kiteline.dev/kiteline/internal/sys/clock"
)

const (
	// MaxElection is time for a few rounds of election. Whoever has known no leader for longer is in an outage.
	MaxElection = time.Second
	// leaderlessTimeout is how long a call goes on without a live leader. A call never waits this
	// long for a dead member: it ends as soon as the client turns to another.
	leaderlessTimeout = 2 * MaxElection
)

// Client is a [Ledger] in etcd.
//
// It talks to the leader alone, so a follower that is dead, cut off or slow
// costs it nothing. It has no short timeout that load could trip: a call is
// given up when there is evidence of a better member, and a call made during an
// election waits, and goes out the moment that there is a leader.
type Client struct {
	keys   keyspace
	router *router
	fence  *fence
	stop   context.CancelFunc
	tls    *tls.Config
	probes sync.WaitGroup
	hints  hints
}

// Config says where a ledger is.
type Config struct {
	// Endpoints holds the host and port of each of etcd's members.
	Endpoints []string
	// TLS is nil for an etcd that speaks in the clear.
	TLS *tls.Config
	// Prefix goes before every key, in an etcd that holds other things too.
	Prefix string
	// Node and Superblock are the name and the saved superblock of a node that will call
	// [Client.Bind]. Until then, and in the operator's tools, nothing is fenced.
	Node       string
	Superblock Superblock
	// BucketSuperblocks returns the superblocks in S3: the shared one, and those of the named control nodes.
	// A control node of a cell on S3 needs it.
	BucketSuperblocks func(ctx context.Context, controls []string) ([]Superblock, error)
	// BucketHost is where it reads them.
	BucketHost string
	// Addr is where the node's packs can be read, if it is a store. A control node needs a Finisher.
	Addr     string
	Finisher Finisher
	// OthersStayed is for an etcd of the operator's, which may be restored without a cold start of ours.
	// It reports whether some other node is running on the ledger, and has not been away from it.
	OthersStayed func(context.Context) bool
}

// Dial returns a client, without waiting for any member.
func Dial(cfg Config) (*Client, error) {
	ctx, stop := context.WithCancel(context.Background())
	c := &Client{keys: keyspace(cfg.Prefix), stop: stop, tls: cfg.TLS}
	c.fence = &fence{witness: witness{
		name: cfg.Node, bucketSuperblocks: cfg.BucketSuperblocks, bucketHost: cfg.BucketHost,
	}, superblock: cfg.Superblock, replaced: make(chan struct{})}
	c.fence.othersStayed, c.fence.addr, c.fence.finisher = cfg.OthersStayed, cfg.Addr, cfg.Finisher
	c.router = newRouter(ctx, func(ctx context.Context, e *endpoint) error { return c.fence.vet(ctx, connection{c.keys, e}) })
	if err := c.SetEndpoints(cfg.Endpoints); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

// SetEndpoints connects to the members that are new, and disconnects from those that addrs lacks.
func (c *Client) SetEndpoints(addrs []string) error {
	if len(addrs) == 0 {
		return errors.New("dial the ledger: no member was named")
	}
	r := c.router
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.ctx.Err() != nil {
		return nil
	}
	endpoints := slices.Clone(r.all())
	for _, addr := range addrs {
		if slices.ContainsFunc(endpoints, func(e *endpoint) bool { return e.addr == addr }) {
			continue
		}
		e, err := dialEndpoint(r.ctx, addr, c.tls)
		if err != nil {
			r.endpoints.Store(&endpoints)
			return err
		}
		endpoints = append(endpoints, e)
		c.probes.Go(func() { r.keepProbing(e) })
	}
	r.endpoints.Store(new(slices.DeleteFunc(endpoints, func(e *endpoint) bool {
		unlisted := !slices.Contains(addrs, e.addr)
		if unlisted {
			e.drop()
		}
		return unlisted
	})))
	return nil
}

// Do implements [KV]. A transaction that only reads is repeated until it is
// answered, for up to two seconds. The error is a [*Mismatch] or an [*Unverified] if the only
// members in reach hold a ledger that the node must not obey.
func (c *Client) Do(ctx context.Context, t Txn) (Result, error) {
	trying, cancel := context.WithTimeout(ctx, leaderlessTimeout)
	defer cancel()
	for {
		via, err := c.router.await(trying)
		if err != nil {
			return Result{}, err
		}
		res, err := c.attempt(ctx, via, t)
		if err == nil {
			return res, nil
		}
		// A request that is far too large is refused by gRPC, before etcd sees it.
		if code := status.Code(err); code == codes.InvalidArgument || code == codes.ResourceExhausted && t.Size() > MaxBytes {
			return Result{}, fmt.Errorf("%w: %w", ErrInvalid, err)
		}
		c.router.probeAll()
		clock.Sleep(ctx, fastProbeInterval)
		mayHaveApplied := t.Writes() && !errors.Is(err, errFenced)
		if mayHaveApplied || trying.Err() != nil {
			return Result{}, fmt.Errorf("ledger transaction at %s: %w", via.endpoint.addr, err)
		}
	}
}

// attempt sends t once. It does not give up on a leader that is only slow: the leader would run t all
// the same, and the caller's next try after it. etcd itself fails a request that it has held for 5 s.
func (c *Client) attempt(ctx context.Context, via *route, t Txn) (Result, error) {
	ctx, release := via.bind(ctx)
	defer release()
	defer time.AfterFunc(leaderlessTimeout, func() {
		for c.router.serves(via) && clock.Sleep(ctx, ProbeInterval) {
			continue
		}
		release()
	}).Stop()
	res, err := c.fence.do(ctx, connection{c.keys, via.endpoint}, t)
	if errors.Is(err, errFenced) {
		c.router.refuse(via.endpoint)
	}
	return res, err
}

// A connection is a [KV] at one member, with no fence and no retries.
type connection struct {
	keys     keyspace
	endpoint *endpoint
}

func (c connection) Do(ctx context.Context, t Txn) (Result, error) {
	resp, err := pb.NewKVClient(c.endpoint.conn.Load()).Txn(ctx, c.keys.encodeTxn(t))
	if err != nil {
		return Result{}, err
	}
	return c.keys.decodeTxn(resp, resp.GetHeader().GetRevision()), nil
}

// Bind checks the node's superblock against the ledger, and fences all later calls and
// watches by it. A control node gives an empty ledger its identity. Bind may be called
// again after an error, which is a [*Mismatch] or an [*Unverified] if the node must not obey the ledger.
func (c *Client) Bind(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, leaderlessTimeout)
	defer cancel()
	via, err := c.router.await(ctx)
	if err != nil {
		return err
	}
	ctx, release := via.bind(ctx)
	defer release()
	err = c.fence.bind(ctx, connection{c.keys, via.endpoint})
	if _, mismatched := errors.AsType[*Mismatch](err); mismatched {
		c.router.refuse(via.endpoint)
	}
	return err
}

// Object leaves the objection of a node that has found its superblock refused before [Client.Bind], and returns why it was.
func (c *Client) Object(ctx context.Context) error {
	_, err := c.fence.testify(ctx, c, c.Superblock())
	return cmp.Or(err, errFenced)
}

// RenewSuperblock writes the high-water mark of a bound client, and returns the superblock to save. The
// new mark is later than everything that the node has read before the call. Any further steps share that write.
func (c *Client) RenewSuperblock(ctx context.Context, further ...Op) (Superblock, error) {
	// Every write renews the high-water mark, and this key never exists.
	_, err := c.Do(ctx, Txn{Then: append(further, Delete(HighWaterMarksPrefix))})
	return c.Superblock(), err
}

// Witness makes the node refuse any ledger that lacks the high-water mark which another node has just written, and writes nothing.
// The caller must then save the superblock. If it reports false, the ledger may have started anew, and has to be asked.
func (c *Client) Witness(of Identity, m HighWaterMark) bool { return c.fence.takeWitnessed(of, m) }

// Superblock returns the node's current superblock.
func (c *Client) Superblock() Superblock {
	superblock, _ := c.fence.state()
	return superblock
}

// Replaced is closed when the ledger has been given a new identity that the node may
// obey. The client stays bound to the old one, as all that the node has read is void.
func (c *Client) Replaced() <-chan struct{} { return c.fence.replaced }

// Leader returns the endpoint of the member that leads, or "" if none is known to.
func (c *Client) Leader() string { return c.router.leader() }

// InReach reports whether the leader answers this client's probes, or a majority of the members, which can elect one.
func (c *Client) InReach() bool { return c.router.leader() != "" || c.router.hearsMajority() }

// Lost returns for how long no member in reach has known a leader, or zero if one does. It never waits.
func (c *Client) Lost() time.Duration {
	if since := c.router.lost.Load(); since != nil {
		return time.Since(*since)
	}
	return 0
}

// Trouble returns the last reason for which a member was out of reach for a
// while, such as a certificate that was refused, or nil.
func (c *Client) Trouble() error {
	if err := c.router.trouble.Load(); err != nil {
		return *err
	}
	return nil
}

// Close ends the client's calls, watches and connections.
func (c *Client) Close() {
	c.router.mu.Lock() // SetEndpoints must start no probe once we wait for them.
	c.stop()
	c.router.mu.Unlock()
	c.probes.Wait()
}
