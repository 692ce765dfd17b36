package poll

import (
	"context"
	"errors"
	"net"
	"os"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"
)

// keepAliveSeconds and keepAliveProbes are those of package net.
const keepAliveSeconds, keepAliveProbes = 15, 9

type listener struct {
	file   *os.File
	raw    syscall.RawConn
	addr   net.Addr
	poller *poller
	closed atomic.Bool
}

// Listen opens a TCP port whose connections are each a [Conn].
func Listen(addr string) (net.Listener, error) {
	var config net.ListenConfig
	config.SetMultipathTCP(false) // On older kernels such a port refuses the options that its connections must inherit.
	l, err := config.Listen(context.Background(), "tcp", addr)
	if err != nil {
		return nil, err
	}
	defer l.Close() // The port lives on in the file.
	p, err := processPoller()
	if err != nil {
		return nil, err
	}
	file, err := l.(*net.TCPListener).File()
	if err != nil {
		return nil, err
	}
	raw, err := file.SyscallConn()
	if err == nil {
		var optionsErr error
		err = raw.Control(func(fd uintptr) { optionsErr = setInheritedOptions(int(fd)) })
		err = errors.Join(err, optionsErr)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &listener{file: file, raw: raw, addr: l.Addr(), poller: p}, nil
}

// setInheritedOptions sets once what package net sets on each connection.
func setInheritedOptions(fd int) error {
	return errors.Join(
		unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1),
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_KEEPALIVE, 1),
		unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_KEEPIDLE, keepAliveSeconds),
		unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_KEEPINTVL, keepAliveSeconds),
		unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_KEEPCNT, keepAliveProbes),
	)
}

func (l *listener) Addr() net.Addr { return l.addr }

func (l *listener) Close() error {
	l.closed.Store(true)
	return l.file.Close()
}

func (l *listener) Accept() (net.Conn, error) {
	for {
		fd, remote, err := l.accept()
		if l.closed.Load() && err != nil {
			err = net.ErrClosed
		}
		if err != nil {
			return nil, &net.OpError{Op: "accept", Net: "tcp", Addr: l.addr, Err: err}
		}
		local, err := unix.Getsockname(fd)
		s := &socket{hot: hot{fd: fd}, poller: l.poller, local: tcpAddr(local), remote: tcpAddr(remote)}
		s.in.ready, s.out.ready = true, true
		if err == nil && l.poller.add(s) == nil {
			return s, nil
		}
		_ = unix.Close(fd) // The kernel is short of memory, and that must not end the server.
	}
}

func (l *listener) accept() (fd int, remote unix.Sockaddr, err error) {
	waitErr := l.raw.Read(func(port uintptr) (done bool) {
		for {
			fd, remote, err = unix.Accept4(int(port), unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC)
			if !errors.Is(err, unix.ECONNABORTED) && !errors.Is(err, unix.EINTR) {
				return !errors.Is(err, unix.EAGAIN)
			}
		}
	})
	if waitErr != nil {
		err = waitErr
	}
	return fd, remote, err
}

func tcpAddr(address unix.Sockaddr) *net.TCPAddr {
	switch a := address.(type) {
	case *unix.SockaddrInet4:
		return &net.TCPAddr{IP: a.Addr[:], Port: a.Port}
	case *unix.SockaddrInet6:
		return &net.TCPAddr{IP: a.Addr[:], Port: a.Port}
	}
	return &net.TCPAddr{}
}
