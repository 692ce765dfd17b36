package viewer

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/lab/link"
	"kiteline.dev/kiteline/internal/lab/record"
)

const (
	// overdue is how long past its due time a viewer waits for an answer.
	overdue = 750 * time.Millisecond
	// retryPause is the least time between the requests of a viewer that fails at one edge after another.
	retryPause = 100 * time.Millisecond
)

// A client is one viewer's way to the edges: a connection to one of them, which it leaves for a random other
// whenever a request fails.
type client struct {
	audience *Audience
	rand     *rand.Rand
	link     *link.Link // nil if it is perfect
	dial     dialer

	edge     int
	opened   time.Time
	ahead    []string // the requests that are to come, if they are known
	conn     *connection
	asked    record.Time // when the last request began
	failures int         // in a row
	untried  []int
	visits   []record.Visit
	failure  string

	firstFailure string // of those in a row
}

func (a *Audience) newClient(number int) *client {
	c := &client{audience: a, dial: a.Dial, rand: rand.New(rand.NewPCG(a.Seed, uint64(number)))}
	first := c.rand.IntN(len(a.Edges))
	if near := slices.IndexFunc(a.Edges, func(e Edge) bool { return e.Addr == a.Near }); near >= 0 {
		first = near
	}
	c.visit(first)
	return c
}

func (c *client) edgeName() string { return c.audience.Edges[c.edge].Name }

func (c *client) visit(edge int) {
	c.hangUp()
	c.edge = edge
	c.visits = append(c.visits, record.Visit{At: c.audience.Clock.Now(), Node: c.edgeName()})
}

func (c *client) hangUp() {
	if c.conn != nil {
		c.conn.close()
		c.conn = nil
	}
}

// get asks the current edge for path, whose answer is due after wait, and hands the body to use, which must not
// keep it. If that fails, or use does, the client turns to another edge for its next request.
func (c *client) get(ctx context.Context, path string, wait time.Duration, use func([]byte) error) error {
	if c.failures > 1 {
		c.audience.Clock.Reach(ctx, c.asked+retryPause)
	}
	c.asked = c.audience.Clock.Now()
	body, err := c.exchange(ctx, path, c.audience.Clock.Zero.Add(c.asked+wait+overdue))
	if err == nil {
		err = use(body.Bytes())
		bodies.Put(body)
	}
	switch {
	case err == nil:
		c.failures = 0
		return nil
	case ctx.Err() != nil:
		return ctx.Err()
	}
	err = fmt.Errorf("%s at %s: %w", path, c.edgeName(), err)
	c.failure = fmt.Sprintf("at %.1fs, %v", c.audience.Clock.Now().Seconds(), err)
	if c.failures == 0 {
		c.firstFailure = c.failure
	} else { // The first failure in a row says why the viewer left an edge that it was playing from.
		c.failure += "; the first in a row was " + c.firstFailure
	}
	c.turn()
	return err
}

// turn draws another edge. In a run of failures it draws each edge once before any comes up again, or else it could
// go back and forth between two dead ones for any length of time.
func (c *client) turn() {
	if c.failures++; c.failures == 1 || len(c.untried) == 0 {
		c.untried = slices.DeleteFunc(c.rand.Perm(len(c.audience.Edges)), func(edge int) bool { return edge == c.edge })
	}
	if len(c.untried) == 0 {
		c.hangUp()
		return
	}
	c.visit(c.untried[0])
	c.untried = c.untried[1:]
}

func (c *client) exchange(ctx context.Context, path string, deadline time.Time) (body *bytes.Buffer, err error) {
	if c.conn != nil && (!c.conn.serves(path) || c.rebound()) {
		c.hangUp()
	}
	if c.conn == nil {
		c.opened = time.Now()
		if c.conn, err = connect(ctx, c.dial, c.audience.Edges[c.edge].Addr, deadline); err != nil {
			return nil, err
		}
	}
	if len(c.ahead) == 0 || c.ahead[0] != path {
		c.ahead = append(c.ahead[:0], path)
	}
	return c.conn.get(c.ahead, deadline)
}

// rebound reports whether the viewer's address has changed under its connection.
func (c *client) rebound() bool {
	if c.link == nil {
		return false
	}
	at, ok := c.link.NextRebind(c.opened)
	return ok && at.Before(time.Now())
}
