package poll

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// batchSize is how many waiters one goroutine wakes in a row. More of them take more cores, if the process has those.
const batchSize = 128

// A poller watches all of a process's sockets, in two sets.
//
// The runtime's poller watches the prompt set. Nothing watches the relaxed set while it has work in every period, so an arrival
// there wakes nobody. After a period without work, the prompt set watches it for one event.
type poller struct {
	prompt, relaxed *set
	stirred         chan struct{} // the relaxed set has had that event

	mu      sync.RWMutex
	sockets []*socket // by fd
	serial  int32
}

// A set is an epoll instance.
type set struct {
	fd     int
	events [batchSize]unix.EpollEvent
}

var processPoller = sync.OnceValues(func() (*poller, error) {
	prompt, promptErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	relaxed, relaxedErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	p := &poller{prompt: &set{fd: prompt}, relaxed: &set{fd: relaxed}, stirred: make(chan struct{}, 1)}
	// The runtime's poller takes only a file that does not block.
	if err := errors.Join(promptErr, relaxedErr, unix.SetNonblock(prompt, true), p.watchRelaxed(unix.EPOLL_CTL_ADD)); err != nil {
		return nil, fmt.Errorf("creating epoll instances: %w", err)
	}
	file := os.NewFile(uintptr(prompt), "epoll")
	raw, err := file.SyscallConn()
	if err = errors.Join(err, file.SetDeadline(time.Time{})); err != nil { // Only a file that is being polled takes a deadline.
		return nil, fmt.Errorf("polling an epoll instance: %w", err)
	}
	go raw.Read(func(uintptr) bool { p.serve(p.prompt); return false }) //nolint:errcheck // It never returns.
	go p.serveRelaxed()
	return p, nil
})

func (p *poller) watchRelaxed(operation int) error {
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT, Fd: int32(p.relaxed.fd)}
	return unix.EpollCtl(p.prompt.fd, operation, p.relaxed.fd, &event)
}

func (p *poller) serveRelaxed() {
	for range p.stirred {
		// If the set cannot be watched, it is polled on.
		for began := time.Now(); p.serve(p.relaxed) || p.watchRelaxed(unix.EPOLL_CTL_MOD) != nil; began = time.Now() {
			time.Sleep(Period - time.Since(began))
		}
	}
}

// serve passes on all of a set's events, and reports whether it had any.
func (p *poller) serve(s *set) (worked bool) {
	var space [batchSize]Waiter
	for {
		events := s.take()
		waiters := p.notify(events, space[:0])
		if len(events) < batchSize {
			wake(waiters)
			return worked || len(events) > 0
		}
		worked = true
		go wake(slices.Clone(waiters))
	}
}

// notify passes events on to their sockets, and appends the waiters that are to be woken.
func (p *poller) notify(events []unix.EpollEvent, waiters []Waiter) []Waiter {
	var sockets [batchSize]*socket
	p.mu.RLock()
	for i, event := range events {
		if int(event.Fd) == p.relaxed.fd {
			p.stirred <- struct{}{}
		} else if sockets[i] = p.sockets[event.Fd]; sockets[i] != nil {
			sockets[i].Warm()
		}
	}
	p.mu.RUnlock()
	for i, event := range events {
		if s := sockets[i]; s != nil && s.serial == event.Pad {
			waiters = s.notify(event.Events, waiters)
		}
	}
	return waiters
}

func wake(waiters []Waiter) {
	for _, w := range waiters {
		w.Warm()
	}
	for _, w := range waiters {
		w.Wake()
	}
}

func (p *poller) add(s *socket) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if short := s.fd + 1 - len(p.sockets); short > 0 {
		p.sockets = append(p.sockets, make([]*socket, short)...)
	}
	p.serial++
	s.serial, s.set = p.serial, p.prompt
	err := s.set.watch(s)
	if err == nil {
		p.sockets[s.fd] = s
	}
	return err
}

// remove must come before the socket's fd is closed, since a child that is being started may hold the connection open.
func (p *poller) remove(s *socket) {
	s.set.forget(s)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.sockets[s.fd] = nil
}

// watch reports what the socket is ready for at present, and then each change.
func (s *set) watch(socket *socket) error {
	const events = unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET
	return unix.EpollCtl(s.fd, unix.EPOLL_CTL_ADD, socket.fd, &unix.EpollEvent{Events: events, Fd: int32(socket.fd), Pad: socket.serial})
}

func (s *set) forget(socket *socket) {
	_ = unix.EpollCtl(s.fd, unix.EPOLL_CTL_DEL, socket.fd, nil) // It fails only for a socket that is not in the set.
}

// take returns some of the events that are waiting. It does not wait, so it cannot be interrupted.
func (s *set) take() []unix.EpollEvent {
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(s.fd), uintptr(unsafe.Pointer(&s.events)), batchSize, 0, 0, 0)
	if errno != 0 {
		return nil
	}
	return s.events[:n]
}
