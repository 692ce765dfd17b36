package calls

import (
	"context"
	"net"
	"os"
	"sync"
	"time"

	"kiteline.dev/kiteline/internal/sys/connlimit"
)

// A Client asks one peer. It dials when it has a question and no stream. It is safe for concurrent use.
type Client struct {
	Dial func(context.Context) (net.Conn, error)

	mu      sync.Mutex
	stream  *stream // nil before the first call
	last    uint32  // the number of the latest call
	waiting map[uint32]chan []byte
}

// Call returns the answer to a question, or an error if the stream fails or no answer comes in time.
func (c *Client) Call(patience time.Duration, question []byte) ([]byte, error) {
	answered := make(chan []byte, 1)
	s, number := c.begin(answered)
	s.send(number, question)
	late := time.NewTimer(patience)
	defer late.Stop()
	select {
	case answer := <-answered:
		return answer, nil
	case <-late.C:
		c.end(number)
		return nil, os.ErrDeadlineExceeded
	case <-s.ctx.Done():
		c.end(number)
		return nil, context.Cause(s.ctx)
	}
}

func (c *Client) begin(answered chan []byte) (*stream, uint32) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.waiting == nil {
		c.waiting = map[uint32]chan []byte{}
	}
	if c.stream == nil || c.stream.ctx.Err() != nil {
		c.stream = newStream()
		go c.connect(c.stream)
	}
	c.last++
	c.waiting[c.last] = answered
	return c.stream, c.last
}

// end forgets a call, and returns the channel on which it waits, if it still does.
func (c *Client) end(number uint32) chan []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	answered := c.waiting[number]
	delete(c.waiting, number)
	return answered
}

func (c *Client) connect(s *stream) {
	dialing, cancel := context.WithTimeout(s.ctx, connlimit.HandshakeTimeout)
	conn, err := c.Dial(dialing)
	if cancel(); err != nil {
		s.close(err)
		return
	}
	s.run(conn, func(number uint32, answer []byte) {
		if answered := c.end(number); answered != nil {
			answered <- answer
		}
	})
}

// HangUp fails the calls that wait, and closes their stream. The next call dials anew, and so does not wait for
// TCP's backed-off retransmissions after a partition.
func (c *Client) HangUp() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.stream != nil {
		c.stream.close(net.ErrClosed)
	}
}
