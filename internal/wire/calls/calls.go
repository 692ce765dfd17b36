// Package calls carries many small questions and their answers on one stream of the mesh, in any order.
//
// It is for nodes that ask each other thousands of things a second. An HTTP/2 request passes through several goroutines at each end,
// and takes several system calls. Here all that is ready at one moment leaves in one write (journal/edge-owners.md).
//
// A frame is a call's number (4 bytes), a length (4) and that many bytes. An answer has the number of its question.
package calls

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"runtime"
	"sync"
	"time"

	"kiteline.dev/kiteline/internal/sys/connlimit"
	"kiteline.dev/kiteline/internal/wire/mesh"
)

const (
	headerSize = 8
	// MaxSize bounds a question, an answer, and all that waits to be written. A stream that exceeds it is closed.
	MaxSize = 64 << 20
	// keptSize is the largest buffer that a stream keeps between writes.
	keptSize = 256 << 10
)

// A stream is either end of a connection.
type stream struct {
	ctx   context.Context // ends with the stream
	close context.CancelCauseFunc

	mu     sync.Mutex
	unsent []byte
	queued chan struct{}
}

var errBacklog = errors.New("the peer does not read what it is sent")

func newStream() *stream {
	s := &stream{queued: make(chan struct{}, 1)}
	s.ctx, s.close = context.WithCancelCause(context.Background())
	return s
}

// send queues a frame, which is the chunks joined. It never blocks.
func (s *stream) send(number uint32, chunks ...[]byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	size := 0
	for _, chunk := range chunks {
		size += len(chunk)
	}
	if len(s.unsent)+size > MaxSize {
		s.close(errBacklog)
		return
	}
	s.unsent = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(s.unsent, number), uint32(size))
	for _, chunk := range chunks {
		s.unsent = append(s.unsent, chunk...)
	}
	select {
	case s.queued <- struct{}{}:
	default:
	}
}

// run carries frames both ways until the stream ends, and then closes the connection. take must not block.
func (s *stream) run(conn net.Conn, take func(number uint32, body []byte)) {
	// TLS says goodbye as it closes, which a silent peer could hold up.
	context.AfterFunc(s.ctx, func() { _ = conn.SetDeadline(time.Unix(1, 0)); conn.Close() })
	go func() { s.close(s.write(conn)) }()
	s.close(read(conn, take))
}

func (s *stream) write(conn net.Conn) error {
	for spare := []byte(nil); ; {
		select {
		case <-s.ctx.Done():
			return nil
		case <-s.queued:
		}
		runtime.Gosched() // Those who were woken together with the first sender can then join this write.
		s.mu.Lock()
		frames := s.unsent
		s.unsent = spare
		s.mu.Unlock()
		if len(frames) > 0 {
			_ = conn.SetWriteDeadline(time.Now().Add(connlimit.WriteTimeout)) // If it is closed, the write says so.
			if err := mesh.Send(conn, frames); err != nil {
				return err
			}
		}
		if spare = frames[:0]; cap(spare) > keptSize {
			spare = nil
		}
	}
}

func read(conn net.Conn, take func(number uint32, body []byte)) error {
	in := bufio.NewReader(conn)
	for header := make([]byte, headerSize); ; {
		if _, err := io.ReadFull(in, header); err != nil {
			return err
		}
		size := binary.BigEndian.Uint32(header[4:])
		if size > MaxSize {
			return fmt.Errorf("the peer has sent a frame of %d bytes", size)
		}
		body := make([]byte, size)
		if _, err := io.ReadFull(in, body); err != nil {
			return err
		}
		take(binary.BigEndian.Uint32(header), body)
	}
}

// A Reply sends the answer to one question, which is the chunks joined. It never blocks.
type Reply func(chunks ...[]byte)

// Serve hands each question on a connection to handle, until the connection ends, as ctx then does.
// The next question waits for handle, so that must leave anything slow to another goroutine.
func Serve(conn net.Conn, handle func(ctx context.Context, question []byte, reply Reply)) {
	s := newStream()
	s.run(conn, func(number uint32, question []byte) {
		handle(s.ctx, question, func(chunks ...[]byte) { s.send(number, chunks...) })
	})
}
