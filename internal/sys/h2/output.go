package h2

import (
	"io"
	"net"
	"sync"
	"syscall"
	"time"

	"golang.org/x/net/http2"

	"kiteline.dev/kiteline/internal/sys/connlimit"
	"kiteline.dev/kiteline/internal/sys/cork"
)

const (
	// dataSize makes a DATA frame and its header exactly one TLS record.
	dataSize = 16<<10 - 9
	// A player whose link has slowed gives up a part, and asks for a smaller one on the same connection. Whatever has been
	// written by then must come first. So the kernel keeps little more than mostUnsent bytes beyond TCP's window. A client
	// that has made a batch wait for slowBatch gets leastUnsent, and one frame to a batch, until quickBatches have not waited.
	mostUnsent, leastUnsent = 64 << 10, 8 << 10
	slowBatch               = 15 * time.Millisecond
	quickBatches            = 32
	batchFrames             = cork.Size / (16<<10 + 64)
	// lingerTime lets a client read our last frames. If we closed over frames of its own that are unread, TCP would reset.
	lingerTime = time.Second
)

// An output is the writing side of a connection. Whoever holds its turn may write, and use its other fields.
type output struct {
	socket  net.Conn
	cork    *cork.Conn
	timeout time.Duration
	turn    chan struct{}

	greeted bool // a header block has been sent
	wary    int  // how many more batches have only one frame
}

func newOutput(socket net.Conn, timeout time.Duration) *output {
	o := &output{socket: socket, cork: cork.Beneath(socket), timeout: timeout, turn: make(chan struct{}, 1)}
	o.limitUnsent(mostUnsent)
	return o
}

func (o *output) limitUnsent(bytes int) {
	if tcp, ok := o.raw().(syscall.Conn); ok {
		connlimit.LimitUnsent(tcp, bytes)
	}
}

func (o *output) raw() net.Conn {
	if o.cork != nil {
		return o.cork.Conn
	}
	return o.socket
}

// close breaks the connection at once, and with it any write. TLS's goodbye could block.
func (o *output) close() { o.raw().Close() }

// finish ends the connection once the client has had time to.
func (o *output) finish() { _ = o.socket.SetReadDeadline(time.Now().Add(lingerTime)) }

// batchSize returns how many bytes of DATA the next batch should have at most.
func (o *output) batchSize() int {
	if o.wary > 0 {
		return dataSize
	}
	return batchFrames * dataSize
}

// control waits for the turn, and writes frames that belong to no handler.
func (o *output) control(write func(*http2.Framer) error) error {
	o.turn <- struct{}{}
	defer func() { <-o.turn }()
	return o.batch(func(f *framer) error { return write(f.Framer) })
}

// A Framer keeps a buffer as large as its largest frame, so connections borrow one for each batch.
type framer struct {
	*http2.Framer
	io.Writer
	block []byte // for a response's headers
}

var framers = sync.Pool{New: func() any {
	f := new(framer)
	f.Framer = http2.NewFramer(f, nil)
	return f
}}

// batch sends some frames together. The caller has the turn. If the socket fails, the connection is closed.
func (o *output) batch(write func(*framer) error) error {
	f, began := framers.Get().(*framer), time.Now()
	f.Writer = o.socket
	_ = o.socket.SetWriteDeadline(began.Add(o.timeout)) // If it is closed, the write says so.
	corked := o.cork
	if o.wary > 0 { // One frame gains nothing by a buffer, and this client would keep it for long.
		corked = nil
	}
	err := corked.Batch(func() error { return write(f) })
	f.Writer = nil
	framers.Put(f)

	switch {
	case time.Since(began) > slowBatch:
		o.limitUnsent(leastUnsent)
		o.wary = quickBatches
	case o.wary == 1:
		o.limitUnsent(mostUnsent)
		fallthrough
	case o.wary > 0:
		o.wary--
	}
	if _, isClients := err.(http2.ConnectionError); err != nil && !isClients { //nolint:errorlint // It is never wrapped.
		o.close()
	}
	return err
}
