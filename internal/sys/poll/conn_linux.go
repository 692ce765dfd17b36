package poll

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"kiteline.dev/kiteline/internal/sys/prefetch"
)

// A socket is a Conn.
type socket struct {
	hot
	reading, writing blocker

	set    *set // that watches it
	poller *poller
	// alarm fires no later than the first deadline. It is not moved when a deadline is put off, as happens with each request.
	alarm         *time.Timer
	local, remote net.Addr
}

// hot is the part of a socket that each request needs.
type hot struct {
	// mu is also held during each system call, none of which blocks. So fd is never used after it is closed.
	mu      sync.Mutex
	fd      int
	serial  int32 // tells its events from those of an earlier socket with the same fd
	closed  bool
	hungUp  bool // the peer has, or the connection has failed
	in, out direction
}

// A direction is a socket's reading or its writing.
type direction struct {
	ready, expired bool
	waiter         Waiter // is woken once when either of those is set, or the socket is closed
	deadline       time.Time
}

// A blocker is the Waiter of a goroutine that is in Read or in Write.
type blocker struct {
	turn  sync.Mutex
	woken chan struct{}
}

func (b *blocker) Wake() { b.woken <- struct{}{} }
func (*blocker) Warm()   {}

func (s *socket) Warm() { prefetch.Of(&s.hot) }

func (s *socket) LocalAddr() net.Addr  { return s.local }
func (s *socket) RemoteAddr() net.Addr { return s.remote }

func (s *socket) failure(op string, err error) error {
	return &net.OpError{Op: op, Net: "tcp", Source: s.local, Addr: s.remote, Err: err}
}

// check returns why a direction cannot be used now, if it cannot.
func (s *socket) check(op string, d *direction) error {
	switch {
	case s.closed:
		return s.failure(op, net.ErrClosed)
	case d.expired:
		return s.failure(op, os.ErrDeadlineExceeded)
	case !d.ready:
		return ErrWouldBlock
	}
	return nil
}

// Our system calls never block, so the runtime is not told of them. It would otherwise wake its monitor for each.

func (s *socket) TryRead(b []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.check("read", &s.in); err != nil || len(b) == 0 {
		return 0, err
	}
	n, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, uintptr(s.fd), uintptr(unsafe.Pointer(&b[0])), uintptr(len(b)), 0, 0, 0)
	switch {
	case errno == unix.EAGAIN:
		s.in.ready = false
		return 0, ErrWouldBlock
	case errno != 0:
		return 0, s.failure("read", errno)
	case n == 0:
		return 0, io.EOF
	}
	// A short read has emptied the socket, so no second call is needed to learn that. Only the stream's end may still follow.
	s.in.ready = int(n) == len(b) || s.hungUp
	return int(n), nil
}

func (s *socket) TryWriteBuffers(buffers *net.Buffers) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for consume(buffers, 0); len(*buffers) > 0; {
		if err := s.check("write", &s.out); err != nil {
			return err
		}
		var vector [4]unix.Iovec
		count := min(len(vector), len(*buffers))
		for i, b := range (*buffers)[:count] {
			vector[i].Base = unsafe.SliceData(b)
			vector[i].SetLen(len(b))
		}
		message := unix.Msghdr{Iov: &vector[0]}
		message.SetIovlen(count)
		switch n, _, errno := unix.RawSyscall(unix.SYS_SENDMSG, uintptr(s.fd), uintptr(unsafe.Pointer(&message)), unix.MSG_NOSIGNAL); errno {
		case 0:
			consume(buffers, int(n))
		case unix.EAGAIN:
			s.out.ready = false
		default:
			return s.failure("write", errno)
		}
	}
	return nil
}

// consume drops the first n bytes, and the empty buffers that follow them.
func consume(buffers *net.Buffers, n int) {
	for len(*buffers) > 0 && len((*buffers)[0]) <= n {
		n, *buffers = n-len((*buffers)[0]), (*buffers)[1:]
	}
	if n > 0 {
		(*buffers)[0] = (*buffers)[0][n:]
	}
}

func (s *socket) Read(b []byte) (int, error) {
	s.reading.turn.Lock()
	defer s.reading.turn.Unlock()
	for {
		if n, err := s.TryRead(b); !errors.Is(err, ErrWouldBlock) {
			return n, err
		}
		s.await(&s.in, &s.reading)
	}
}

func (s *socket) Write(b []byte) (int, error) {
	rest := net.Buffers{b}
	if err := s.WriteBuffers(&rest); err != nil {
		return len(b) - len(rest[0]), err
	}
	return len(b), nil
}

func (s *socket) WriteBuffers(buffers *net.Buffers) error {
	s.writing.turn.Lock()
	defer s.writing.turn.Unlock()
	for {
		if err := s.TryWriteBuffers(buffers); !errors.Is(err, ErrWouldBlock) {
			return err
		}
		s.Relax(false) // Otherwise it would get only one socket's buffer in each period.
		s.await(&s.out, &s.writing)
	}
}

// await waits until a direction is worth another try. The caller has its turn.
func (s *socket) await(d *direction, b *blocker) {
	if b.woken == nil {
		b.woken = make(chan struct{}, 1)
	}
	if s.enlist(d, b) {
		<-b.woken
	}
}

func (s *socket) WhenReadable(w Waiter) {
	if !s.enlist(&s.in, w) {
		go w.Wake()
	}
}

// enlist gives a direction its waiter, and reports false if there is nothing to wait for.
func (s *socket) enlist(d *direction, w Waiter) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if d.ready || d.expired || s.closed {
		return false
	}
	d.waiter = w
	return true
}

// notify takes the socket's events, and appends the waiters that are to be woken.
func (s *socket) notify(events uint32, waiters []Waiter) []Waiter {
	s.mu.Lock()
	defer s.mu.Unlock()
	const failed = unix.EPOLLHUP | unix.EPOLLERR
	s.hungUp = s.hungUp || events&(failed|unix.EPOLLRDHUP) != 0
	if events&(failed|unix.EPOLLRDHUP|unix.EPOLLIN) != 0 {
		waiters = s.in.setReady(waiters)
	}
	if events&(failed|unix.EPOLLOUT) != 0 {
		waiters = s.out.setReady(waiters)
	}
	return waiters
}

func (d *direction) setReady(waiters []Waiter) []Waiter {
	if d.ready = true; d.waiter != nil {
		waiters, d.waiter = append(waiters, d.waiter), nil
	}
	return waiters
}

// interrupt wakes the waiter, if there is one, while the socket is locked.
func (d *direction) interrupt() {
	if d.waiter != nil {
		go d.waiter.Wake()
		d.waiter = nil
	}
}

func (s *socket) Relax(relaxed bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	to := s.poller.prompt
	if relaxed {
		to = s.poller.relaxed
	}
	if to != s.set && !s.closed && to.watch(s) == nil { // If the kernel has no memory for that, the socket stays where it is.
		s.set.forget(s)
		s.set = to
	}
}

func (s *socket) SetDeadline(t time.Time) error      { return s.setDeadline(t, &s.in, &s.out) }
func (s *socket) SetReadDeadline(t time.Time) error  { return s.setDeadline(t, &s.in) }
func (s *socket) SetWriteDeadline(t time.Time) error { return s.setDeadline(t, &s.out) }

func (s *socket) setDeadline(t time.Time, directions ...*direction) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return s.failure("set", net.ErrClosed)
	}
	sooner := false
	for _, d := range directions {
		sooner = sooner || !t.IsZero() && (d.deadline.IsZero() || d.expired || t.Before(d.deadline))
		d.deadline, d.expired = t, false
	}
	if sooner {
		s.reviewDeadlines()
	}
	return nil
}

// reviewDeadlines ends the directions whose deadlines have passed, and sets the alarm for the first of the others.
func (s *socket) reviewDeadlines() {
	var wait time.Duration
	for _, d := range [...]*direction{&s.in, &s.out} {
		switch left := time.Until(d.deadline); {
		case d.deadline.IsZero():
		case left <= 0:
			d.expired = true
			d.interrupt()
		case wait == 0 || left < wait:
			wait = left
		}
	}
	switch {
	case wait == 0 || s.closed:
	case s.alarm != nil:
		s.alarm.Reset(wait)
	default:
		s.alarm = time.AfterFunc(wait, func() {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.reviewDeadlines()
		})
	}
}

func (s *socket) Close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return s.failure("close", net.ErrClosed)
	}
	if s.closed = true; s.alarm != nil {
		s.alarm.Stop()
	}
	s.in.interrupt()
	s.out.interrupt()
	s.poller.remove(s)
	return unix.Close(s.fd)
}

func (s *socket) CloseWrite() error {
	return s.control(func(fd int) error { return unix.Shutdown(fd, unix.SHUT_WR) })
}

func (s *socket) SetLinger(seconds int) error {
	linger := unix.Linger{Linger: int32(max(0, seconds))}
	if seconds >= 0 {
		linger.Onoff = 1
	}
	return s.control(func(fd int) error { return unix.SetsockoptLinger(fd, unix.SOL_SOCKET, unix.SO_LINGER, &linger) })
}

func (s *socket) control(f func(fd int) error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return s.failure("control", net.ErrClosed)
	}
	return f(s.fd)
}

func (s *socket) SyscallConn() (syscall.RawConn, error) { return rawSocket{s}, nil }

type rawSocket struct{ socket *socket }

func (r rawSocket) Control(f func(uintptr)) error {
	return r.socket.control(func(fd int) error { f(uintptr(fd)); return nil })
}

func (rawSocket) Read(func(uintptr) bool) error  { return errors.ErrUnsupported }
func (rawSocket) Write(func(uintptr) bool) error { return errors.ErrUnsupported }
