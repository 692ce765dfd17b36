package viewer

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httputil"
	"slices"
	"strconv"
	"sync"
	"time"
)

// maxBody is far above any segment or playlist. It only keeps a broken edge from exhausting the lab.
const maxBody = 64 << 20

// bodies holds the buffers for answers. A viewer has one only while it reads, and most viewers are waiting.
var bodies = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// A connection speaks just enough HTTP/1.1 to GET one thing after another. The standard client would spend two more
// goroutines and over twice the CPU on each viewer.
type connection struct {
	socket  net.Conn
	reader  *bufio.Reader
	host    string
	request []byte
	asked   []string // and not yet answered
	closing bool     // the edge will not answer again
	release func() bool
}

// A statusError is an answer other than 200.
type statusError struct {
	status int
	body   string
}

func (e statusError) Error() string {
	return fmt.Sprintf("%d %s: %.120s", e.status, http.StatusText(e.status), e.body)
}

type dialer func(ctx context.Context, network, addr string) (net.Conn, error)

// connect opens a connection by the deadline, which closes when ctx ends.
func connect(ctx context.Context, dial dialer, addr string, deadline time.Time) (*connection, error) {
	attempt, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	socket, err := dial(attempt, "tcp", addr)
	if err != nil {
		return nil, err
	}
	if tcp, ok := socket.(*net.TCPConn); ok {
		// A crowd that changes edges would otherwise use up this machine's ports, a minute each.
		_ = tcp.SetLinger(0)
	}
	c := &connection{socket: socket, reader: bufio.NewReader(socket), host: addr}
	c.release = context.AfterFunc(ctx, func() { _ = socket.Close() })
	return c, nil
}

func (c *connection) close() {
	c.release()
	_ = c.socket.Close()
}

// get returns the body at the first of paths, which the caller gives back to bodies. All of it must have come by the
// deadline. The other paths are asked for in advance. Any that already were must come first, in the same order.
func (c *connection) get(paths []string, deadline time.Time) (*bytes.Buffer, error) {
	if err := c.socket.SetDeadline(deadline); err != nil {
		return nil, err
	}
	c.request = c.request[:0]
	for _, path := range paths[min(len(c.asked), len(paths)):] {
		c.request = append(append(c.request, "GET "...), path...)
		c.request = append(append(append(c.request, " HTTP/1.1\r\nHost: "...), c.host...), "\r\n\r\n"...)
		c.asked = append(c.asked, path)
	}
	if c.asked = slices.Delete(c.asked, 0, 1); len(c.request) > 0 {
		if _, err := c.socket.Write(c.request); err != nil {
			return nil, err
		}
	}
	return c.answer()
}

// serves reports whether the next answer on the connection can be the one for path.
func (c *connection) serves(path string) bool {
	return !c.closing && (len(c.asked) == 0 || c.asked[0] == path)
}

func (c *connection) answer() (*bytes.Buffer, error) {
	status, size, err := c.head()
	if err != nil {
		return nil, err
	}
	body := bodies.Get().(*bytes.Buffer)
	body.Reset()
	if size == chunked {
		err = c.chunks(body)
	} else {
		body.Grow(size)
		room := body.AvailableBuffer()[:size]
		_, err = io.ReadFull(c.reader, room)
		*body = *bytes.NewBuffer(room)
	}
	if err == nil && status != http.StatusOK {
		err = statusError{status, string(bytes.TrimSpace(body.Bytes()))}
	}
	if err != nil {
		bodies.Put(body)
		return nil, err
	}
	return body, nil
}

// chunked is the size of a body that comes in chunks.
const chunked = -1

func (c *connection) head() (status, size int, err error) {
	line, err := c.reader.ReadSlice('\n')
	if err != nil {
		return 0, 0, err
	}
	const statusAt = len("HTTP/1.1 ")
	if len(line) < statusAt+3 || !bytes.HasPrefix(line, []byte("HTTP/1.")) {
		return 0, 0, fmt.Errorf("the answer begins with %.40q", line)
	}
	if status, err = strconv.Atoi(string(line[statusAt : statusAt+3])); err != nil {
		return 0, 0, err
	}
	for size = chunked; ; {
		if line, err = c.reader.ReadSlice('\n'); err != nil || len(line) <= len("\r\n") {
			return status, size, err
		}
		switch name, value, _ := bytes.Cut(line, []byte(":")); {
		case is(name, "Content-Length"):
			if size, err = strconv.Atoi(string(bytes.TrimSpace(value))); err != nil || size < 0 || size > maxBody {
				return 0, 0, fmt.Errorf("the answer has the header %q", line)
			}
		case is(name, "Connection"):
			c.closing = is(bytes.TrimSpace(value), "close")
		}
	}
}

func is(token []byte, word string) bool {
	return len(token) == len(word) && bytes.EqualFold(token, []byte(word))
}

func (c *connection) chunks(body *bytes.Buffer) error {
	n, err := body.ReadFrom(io.LimitReader(httputil.NewChunkedReader(c.reader), maxBody))
	if err == nil && n == maxBody {
		return errors.New("the answer is too long")
	}
	// Trailers may follow, and then an empty line.
	for line := []byte("trailer"); err == nil && len(line) > len("\r\n"); {
		line, err = c.reader.ReadSlice('\n')
	}
	return err
}
