package rtc

import (
	"errors"
	"fmt"
	"net/netip"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// MaxSegments bounds the segments of one Datagram, as the kernel does.
	MaxSegments = 64
	// MaxGSOBytes bounds its bytes.
	MaxGSOBytes = 65000

	// socketBuffer is asked for each way, and is capped by net.core.rmem_max and wmem_max. A
	// loop that is busy sending must not lose what arrives meanwhile.
	socketBuffer = 16 << 20
	// bufferStride holds the largest read, and is no power of two, so that the
	// starts of a Batch's buffers do not all compete for the same cache lines.
	bufferStride = 65536 + 1600
)

// A Datagram is what is read from, or written to, one address.
type Datagram struct {
	Addr netip.AddrPort
	// Local is our own end, on a socket that listens on all of the host's addresses.
	Local netip.Addr
	Data  []byte
	// Segment, if not 0, makes Data a GSO batch of datagrams of this size, of which
	// only the last may be shorter. A GSO batch takes one trip through the kernel.
	Segment int
	// Waited is how long before Batch.Taken it came, by the wall clock. See TimeArrivals.
	Waited time.Duration
}

// A Queue is the state of a socket's receive buffer.
type Queue struct {
	// Fill is the share of the buffer that is taken. Linux frees what has been read a quarter of the buffer at a time, or when
	// the reader catches up. Until then that takes room too.
	Fill float64
	// Drops counts the datagrams that the kernel has dropped, for want of room or for [Socket.DropVideo]. It wraps around.
	Drops uint32
}

// Full reports whether a datagram may find no room.
func (q Queue) Full() bool { return q.Fill > 0.98 }

// A Socket is a UDP socket that never blocks. It is kept out of the runtime's
// poller: a loop comes to it on every tick, and waking a thread for each
// datagram would cost more than reading it. It belongs to one goroutine.
type Socket struct {
	fd         int
	addr, peer netip.AddrPort
	connected  bool
	native
}

// Listen binds a relay's socket. With port 0 the system chooses one.
//
// The socket does without GRO. That would append a speaker's audio to a batch of their video, and
// [Socket.DropVideo] sees only the first header of a batch.
func Listen(addr netip.AddrPort) (*Socket, error) {
	s, err := open(addr)
	if err != nil {
		return nil, err
	}
	if s.allowFragments(false); !addr.Addr().IsUnspecified() {
		return s, nil
	}
	if err := s.reportLocal(); err != nil {
		return nil, errors.Join(fmt.Errorf("asking for the addresses of datagrams: %w", err), s.Close())
	}
	return s, nil
}

func open(addr netip.AddrPort) (*Socket, error) {
	family := unix.AF_INET6
	if addr.Addr().Is4() {
		family = unix.AF_INET
	}
	syscall.ForkLock.RLock()
	fd, err := unix.Socket(family, unix.SOCK_DGRAM, 0)
	if err == nil {
		unix.CloseOnExec(fd)
	}
	syscall.ForkLock.RUnlock()
	if err != nil {
		return nil, fmt.Errorf("opening a UDP socket: %w", err)
	}
	s := &Socket{fd: fd}
	if err := s.bind(addr); err != nil {
		return nil, errors.Join(fmt.Errorf("listening on UDP %s: %w", addr, err), s.Close())
	}
	// Smaller buffers, or no offload, cost only speed.
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, socketBuffer)
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF, socketBuffer)
	s.tune()
	return s, nil
}

// CheckBuffers returns an error if the system has cut either of the socket's buffers to under a quarter of what was asked for.
func (s *Socket) CheckBuffers() error {
	check := func(option int, limit string) error {
		if size, _ := unix.GetsockoptInt(s.fd, unix.SOL_SOCKET, option); size < socketBuffer/4 {
			return fmt.Errorf("a UDP socket may hold only %d bytes; set %s to %d", size, limit, socketBuffer)
		}
		return nil
	}
	return errors.Join(check(unix.SO_RCVBUF, "net.core.rmem_max"), check(unix.SO_SNDBUF, "net.core.wmem_max"))
}

func (s *Socket) bind(addr netip.AddrPort) error {
	if err := errors.Join(unix.SetNonblock(s.fd, true), unix.Bind(s.fd, s.sockaddr(addr))); err != nil {
		return err
	}
	bound, err := unix.Getsockname(s.fd)
	s.addr = addrPort(bound)
	return err
}

// Dial returns a socket on a fresh port that talks to one address. That spares the
// kernel a search for the route with each Send.
func Dial(to netip.AddrPort) (*Socket, error) {
	local := netip.IPv6Unspecified()
	if to.Addr().Is4() {
		local = netip.IPv4Unspecified()
	}
	s, err := open(netip.AddrPortFrom(local, 0))
	if err != nil {
		return nil, err
	}
	s.SetGRO(true)
	// A relay that can't be reached just now is no reason to give up the socket.
	s.peer, s.connected = to, unix.Connect(s.fd, s.sockaddr(to)) == nil
	return s, nil
}

// Send writes one datagram to the address that was dialed. It may be lost.
func (s *Socket) Send(datagram []byte) {
	if s.connected {
		s.send(datagram)
	} else {
		s.writeApart(Datagram{Addr: s.peer, Data: datagram})
	}
}

// Addr returns the address that the socket is bound to.
func (s *Socket) Addr() netip.AddrPort { return s.addr }

// Close releases the socket.
func (s *Socket) Close() error { return unix.Close(s.fd) }

// writeApart sends a datagram, or each of a GSO batch, by a call of its own, and
// returns how many the kernel refused. One that is too large for its path goes in fragments.
func (s *Socket) writeApart(d Datagram) (dropped int) {
	for data, to := d.Data, s.sockaddr(d.Addr); len(data) > 0; {
		n := len(data)
		if d.Segment > 0 {
			n = min(n, d.Segment)
		}
		err := unix.Sendmsg(s.fd, data[:n], SourceControl(d.Local), to, 0)
		if errors.Is(err, unix.EMSGSIZE) {
			s.allowFragments(true)
			err = unix.Sendmsg(s.fd, data[:n], SourceControl(d.Local), to, 0)
			s.allowFragments(false)
		}
		if err != nil {
			dropped++
		}
		data = data[n:]
	}
	return dropped
}

func (s *Socket) sockaddr(a netip.AddrPort) unix.Sockaddr {
	if a.Addr().Is4() && !s.addr.Addr().Is6() {
		return &unix.SockaddrInet4{Addr: a.Addr().As4(), Port: int(a.Port())}
	}
	return &unix.SockaddrInet6{Addr: a.Addr().As16(), Port: int(a.Port())}
}

func addrPort(sa unix.Sockaddr) netip.AddrPort {
	switch sa := sa.(type) {
	case *unix.SockaddrInet4:
		return netip.AddrPortFrom(netip.AddrFrom4(sa.Addr), uint16(sa.Port))
	case *unix.SockaddrInet6:
		return netip.AddrPortFrom(netip.AddrFrom16(sa.Addr).Unmap(), uint16(sa.Port))
	}
	return netip.AddrPort{}
}
