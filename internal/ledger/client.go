package ledger

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"kiteline.dev/kiteline/internal/clock"
)

const (
	// patience bounds one call of Do. It outlasts an election, even one that
	// takes a few rounds. A call never waits this long for a dead member: it ends
	// as soon as the client turns to another.
	patience = 2 * time.Second
	// breather follows each failure, so that a caller who tries again at once
	// does not spin, and the probes have time to find a better member.
	breather = 10 * time.Millisecond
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
	stop   context.CancelFunc
	probes sync.WaitGroup
}

// Config says where a ledger is.
type Config struct {
	// Endpoints holds the host and port of each of etcd's members.
	Endpoints []string
	// TLS is nil for an etcd that speaks in the clear.
	TLS *tls.Config
	// Prefix goes before every key, in an etcd that holds other things too.
	Prefix string
}

// Dial returns a client, without waiting for any member.
func Dial(cfg Config) (*Client, error) {
	if len(cfg.Endpoints) == 0 {
		return nil, errors.New("dial the ledger: no member was named")
	}
	ctx, stop := context.WithCancel(context.Background())
	c := &Client{keys: keyspace(cfg.Prefix), router: newRouter(ctx), stop: stop}
	for _, addr := range cfg.Endpoints {
		e, err := dialEndpoint(addr, cfg.TLS)
		if err != nil {
			c.Close()
			return nil, err
		}
		c.router.endpoints = append(c.router.endpoints, e)
	}
	for _, e := range c.router.endpoints {
		c.probes.Go(func() { c.router.keepProbing(e) })
	}
	return c, nil
}

// Do implements [KV]. A transaction that only reads is repeated until it is
// answered, for up to two seconds.
func (c *Client) Do(ctx context.Context, t Txn) (Result, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	req := c.keys.encodeTxn(t)
	for {
		via, err := c.router.await(ctx)
		if err != nil {
			return Result{}, err
		}
		resp, err := c.attempt(ctx, via, req)
		if err == nil {
			return c.keys.decodeTxn(resp, resp.GetHeader().GetRevision()), nil
		}
		c.router.probeAll()
		clock.Sleep(ctx, breather)
		if t.Writes() || ctx.Err() != nil || status.Code(err) == codes.InvalidArgument {
			return Result{}, fmt.Errorf("ledger transaction at %s: %w", via.endpoint.addr, err)
		}
	}
}

func (c *Client) attempt(ctx context.Context, via *route, req *pb.TxnRequest) (*pb.TxnResponse, error) {
	ctx, release := via.bind(ctx)
	defer release()
	defer c.router.expectAnswer()()
	return pb.NewKVClient(via.endpoint.conn.Load()).Txn(ctx, req)
}

// Leader returns the endpoint of the member that leads, or "" if none is known to.
func (c *Client) Leader() string { return c.router.leader() }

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
	c.stop()
	c.probes.Wait()
	for _, e := range c.router.endpoints {
		_ = e.conn.Load().Close() // It fails only if it was closed before.
	}
}
