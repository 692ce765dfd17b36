package h2

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"os"
	"runtime/debug"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"

	"kiteline.dev/kiteline/internal/sys/stack"
)

var errReset = errors.New("the stream has been reset")

// requestOf reports whether some headers are a request.
func requestOf(f *http2.MetaHeadersFrame) (r http.Request, ok bool) {
	r = http.Request{
		Method: f.PseudoValue("method"), Host: f.PseudoValue("authority"), RequestURI: f.PseudoValue("path"),
		Proto: "HTTP/2.0", ProtoMajor: 2, Header: make(http.Header, len(f.Fields)), Body: http.NoBody,
	}
	var err error
	r.URL, err = url.ParseRequestURI(r.RequestURI)
	complete := !f.Truncated && f.PseudoValue("scheme") != "" && strings.HasPrefix(r.RequestURI, "/")
	if err != nil || !complete || !httpguts.ValidHeaderFieldName(r.Method) { // A method is a token, as such a name is.
		return r, false
	}
	for _, field := range f.RegularFields() {
		if isHopByHop(field.Name) {
			return r, false
		}
		r.Header.Add(field.Name, field.Value)
	}
	if !f.StreamEnded() {
		r.ContentLength = -1
	}
	return r, true
}

// isHopByHop reports whether HTTP/2 forbids a header, whose name is in lower case.
func isHopByHop(name string) bool {
	switch name {
	case "connection", "keep-alive", "proxy-connection", "transfer-encoding", "upgrade":
		return true
	}
	return false
}

// A stream is one request's http.ResponseWriter. It has no buffer: each Write returns when the socket has its bytes.
type stream struct {
	conn   *conn
	id     uint32
	ctx    context.Context
	cancel context.CancelCauseFunc
	window int64 // guarded by conn.mu

	header       http.Header
	isHead       bool
	status       int
	left         int64 // of the Content-Length, or -1 if there is none
	begun, ended bool  // the headers have been sent; the last frame has

	writing  atomic.Bool // it has the output's turn
	mu       sync.Mutex
	deadline *time.Timer // nil until the handler sets one, or has to wait for the client
}

func (s *stream) run(r *http.Request) {
	stack.Grow()
	defer s.conn.forget(s)
	defer func() {
		if p := recover(); p != nil && p != http.ErrAbortHandler && s.conn.server.ErrorLog != nil { //nolint:errorlint // as net/http does
			s.conn.server.ErrorLog.Printf("http2: panic serving %v: %v\n%s", s.conn.socket.RemoteAddr(), p, debug.Stack())
		}
		// A response that is cut short must not look whole. One that is whole need not wait for the request's body.
		code := http2.ErrCodeInternal
		if s.ended {
			code = http2.ErrCodeNo
		}
		if open := !s.ended || r.ContentLength != 0; open && !errors.Is(context.Cause(s.ctx), errReset) {
			_ = s.conn.out.control(func(f *http2.Framer) error { return f.WriteRSTStream(s.id, code) }) // The reader notices.
		}
		s.cancel(errReset)
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.deadline != nil {
			s.deadline.Stop()
		}
	}()
	s.conn.handler.ServeHTTP(s, r)
	if s.WriteHeader(http.StatusOK); !s.ended && s.left <= 0 {
		_ = s.send(nil, true) // If it fails, the stream has not ended.
	}
}

func (s *stream) Header() http.Header { return s.header }

func (s *stream) WriteHeader(status int) {
	if s.status != 0 || status < http.StatusOK {
		return
	}
	s.status, s.left = status, -1
	if s.isHead || status == http.StatusNoContent || status == http.StatusNotModified {
		s.left = 0
	} else if length, err := strconv.ParseUint(s.header.Get("Content-Length"), 10, 63); err == nil {
		s.left = int64(length)
	}
}

func (s *stream) Write(data []byte) (int, error) {
	s.WriteHeader(http.StatusOK)
	switch size := int64(len(data)); {
	case s.isHead || size == 0:
		return len(data), nil
	case s.left >= 0 && size > s.left:
		return 0, http.ErrContentLength
	case s.left >= 0:
		s.left -= size
	}
	if err := s.send(data, s.left == 0); err != nil {
		s.cancel(err) // What is missing cannot be sent later.
		return 0, err
	}
	return len(data), nil
}

// Flush sends the headers. All else is sent as it is written.
func (s *stream) Flush() {
	if s.WriteHeader(http.StatusOK); !s.begun {
		_ = s.send(nil, false) // The next write says so.
	}
}

// SetWriteDeadline is for http.ResponseController. Any goroutine may call it.
func (s *stream) SetWriteDeadline(at time.Time) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.deadline == nil {
		s.deadline = time.AfterFunc(time.Hour, s.expire)
	}
	if s.deadline.Stop(); !at.IsZero() {
		s.deadline.Reset(time.Until(at))
	}
	return nil
}

// expire fails the stream's writes. A batch cannot be left half sent, so one that is under way takes the connection with it.
func (s *stream) expire() {
	if s.cancel(os.ErrDeadlineExceeded); s.writing.Load() {
		s.conn.out.close()
	}
}

// send writes the headers if they are still to come, and then data. Between its batches, other streams have their turn.
func (s *stream) send(data []byte, last bool) error {
	for out := s.conn.out; ; {
		select {
		case out.turn <- struct{}{}:
		case <-s.ctx.Done():
			return context.Cause(s.ctx)
		}
		s.writing.Store(true)
		var n int
		var widened <-chan struct{}
		err := context.Cause(s.ctx)
		if err == nil {
			n, widened = s.conn.take(s, min(len(data), out.batchSize()))
			err = out.batch(func(f *framer) error { return s.writeFrames(f, data[:n], last && n == len(data)) })
		}
		s.writing.Store(false)
		<-out.turn
		if data = data[n:]; err != nil || len(data) == 0 {
			return err
		}
		if widened != nil {
			s.await(widened)
		}
	}
}

// await waits for a window to grow. From a response's first such wait, it has the server's WriteTimeout, unless it has set its own.
func (s *stream) await(widened <-chan struct{}) {
	s.mu.Lock()
	if s.deadline == nil {
		s.deadline = time.AfterFunc(s.conn.server.WriteTimeout, s.expire)
	}
	s.mu.Unlock()
	select {
	case <-widened:
	case <-s.ctx.Done():
	}
}

func (s *stream) writeFrames(f *framer, data []byte, last bool) (err error) {
	if !s.begun {
		s.begun, s.ended = true, last && len(data) == 0
		err = s.writeHeaders(f)
	}
	for more := len(data) > 0 || last; more && !s.ended && err == nil; more = len(data) > 0 {
		n := min(len(data), dataSize)
		s.ended = last && n == len(data)
		err, data = f.WriteData(s.id, s.ended, data[:n]), data[n:]
	}
	return err
}

func (s *stream) writeHeaders(f *framer) error {
	out := s.conn.out
	if f.block = f.block[:0]; !out.greeted {
		f.block, out.greeted = append(f.block, noTable), true
	}
	f.block = appendHeaders(f.block, s.status, s.header)
	fragment, rest := f.block[:min(len(f.block), dataSize)], f.block[min(len(f.block), dataSize):]
	err := f.WriteHeaders(http2.HeadersFrameParam{StreamID: s.id, BlockFragment: fragment, EndHeaders: len(rest) == 0, EndStream: s.ended})
	for err == nil && len(rest) > 0 {
		fragment, rest = rest[:min(len(rest), dataSize)], rest[min(len(rest), dataSize):]
		err = f.WriteContinuation(s.id, len(rest) == 0, fragment)
	}
	return err
}
