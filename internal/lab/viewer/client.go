package viewer

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"time"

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
	dial     dialer

	edge     int
	conn     *connection
	asked    record.Time // when the last request began
	failures int         // in a row
	visits   []record.Visit
	failure  string
}

func (a *Audience) newClient(number int) *client {
	c := &client{audience: a, dial: a.dial, rand: rand.New(rand.NewPCG(a.Seed, uint64(number)))}
	c.visit(c.rand.IntN(len(a.Edges)))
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
	c.failures++
	c.failure = err.Error()
	others := len(c.audience.Edges) - 1
	c.visit((c.edge + 1 + c.rand.IntN(max(1, others))) % (others + 1))
	return err
}

func (c *client) exchange(ctx context.Context, path string, deadline time.Time) (body *bytes.Buffer, err error) {
	if c.conn != nil && c.conn.closing {
		c.hangUp()
	}
	if c.conn == nil {
		if c.conn, err = connect(ctx, c.dial, c.audience.Edges[c.edge].Addr, deadline); err != nil {
			return nil, err
		}
	}
	return c.conn.get(path, deadline)
}
