package rtc

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// writeBatch is how many messages go to one sendmmsg. Past it nothing is gained.
const writeBatch = 128

// mmsghdr is the kernel's struct of that name.
type mmsghdr struct {
	unix.Msghdr
	length uint32
}

// An envelope is the memory that one mmsghdr points at, apart from the data.
type envelope struct {
	iovec   unix.Iovec
	control [2]control // any two of a size of segment, a time and an address
	name    [unix.SizeofSockaddrInet6]byte
}

// A control has room for any one of our control messages.
type control struct {
	unix.Cmsghdr
	value [3]uint64
}

// controlAt returns the control message that begins so many bytes into the envelope's.
func (e *envelope) controlAt(offset int) *control {
	return (*control)(unsafe.Add(unsafe.Pointer(&e.control), offset))
}

// put makes c a control message, and returns the space that it takes.
func put[T any](c *control, level, kind int32, value T) int {
	c.Level, c.Type, *valueOf[T](c) = level, kind, value
	c.SetLen(unix.CmsgLen(int(unsafe.Sizeof(value))))
	return unix.CmsgSpace(int(unsafe.Sizeof(value)))
}

func valueOf[T any](c *control) *T { return (*T)(unsafe.Pointer(&c.value)) }

// messages is the argument of a recvmmsg or a sendmmsg.
type messages struct {
	headers   []mmsghdr
	envelopes []envelope
}

func makeMessages(n int) messages { return messages{make([]mmsghdr, n), make([]envelope, n)} }

// point makes message i stand for data, with all the room that its envelope has.
func (m messages) point(i int, data []byte) (*mmsghdr, *envelope) {
	h, e := &m.headers[i], &m.envelopes[i]
	e.iovec.Base = unsafe.SliceData(data)
	e.iovec.SetLen(len(data))
	h.Msghdr = unix.Msghdr{Name: &e.name[0], Namelen: uint32(len(e.name)), Iov: &e.iovec, Iovlen: 1}
	h.Control = (*byte)(unsafe.Pointer(&e.control))
	h.SetControllen(int(unsafe.Sizeof(e.control)))
	return h, e
}

// transfer returns how many of the first n messages the kernel took or filled.
//
// The call never blocks, so the runtime is not told of it. It would otherwise
// hand our processor to another thread, and keep its monitor polling every 20 µs.
func (m messages) transfer(call uintptr, fd, n int) int {
	done, _, errno := unix.RawSyscall6(call, uintptr(fd), uintptr(unsafe.Pointer(&m.headers[0])), uintptr(n), 0, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(done)
}

// native is the part of a Socket that only Linux has.
type native struct {
	out messages // for Write
}

func (s *Socket) tune() {
	// With CAP_NET_ADMIN we get the whole buffers, whatever net.core.rmem_max and wmem_max say.
	_ = unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, socketBuffer)
	_ = unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, socketBuffer)
}

// allowFragments says whether the kernel splits an IPv4 datagram that is too large for its path, or refuses it. The second spares
// it the drawing of an id for each GSO batch, which is a twentieth of what that costs.
func (s *Socket) allowFragments(allow bool) {
	mode := unix.IP_PMTUDISC_DO
	if allow {
		mode = unix.IP_PMTUDISC_WANT
	}
	_ = unix.SetsockoptInt(s.fd, unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, mode)
}

// SetGRO says whether a GSO batch reaches the socket whole. Otherwise the kernel splits it, as it does for a browser's.
func (s *Socket) SetGRO(on bool) {
	value := 0
	if on {
		value = 1
	}
	_ = unix.SetsockoptInt(s.fd, unix.IPPROTO_UDP, unix.UDP_GRO, value)
}

// reportLocal has Read say to which of the host's addresses each datagram came.
func (s *Socket) reportLocal() error {
	if s.addr.Addr().Is4() {
		return unix.SetsockoptInt(s.fd, unix.IPPROTO_IP, unix.IP_PKTINFO, 1)
	}
	return unix.SetsockoptInt(s.fd, unix.IPPROTO_IPV6, unix.IPV6_RECVPKTINFO, 1)
}

// SourceControl returns the control message that has a datagram leave from an address, if that is valid.
func SourceControl(local netip.Addr) []byte {
	switch {
	case local.Is4():
		return unix.PktInfo4(&unix.Inet4Pktinfo{Spec_dst: local.As4()})
	case local.Is6():
		return unix.PktInfo6(&unix.Inet6Pktinfo{Addr: local.As16()})
	}
	return nil
}

// ListenEverywhere returns a socket that has one port on all of this host's IPv4
// addresses. Each of its datagrams names one of those as Local.
func ListenEverywhere() (*Socket, error) {
	s, err := Listen(netip.AddrPortFrom(netip.IPv4Unspecified(), 0))
	if err != nil {
		return nil, err
	}
	// It stands for many sockets, so it must not lose what their buffers would have held.
	if size, _ := unix.GetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_RCVBUF); size < socketBuffer/2 {
		return nil, errors.Join(fmt.Errorf("a UDP socket may hold only %d bytes; raise net.core.rmem_max", size), s.Close())
	}
	s.SetGRO(true)
	return s, nil
}

// TimeArrivals has Read say how long each datagram waited, where the system can tell.
func (s *Socket) TimeArrivals() {
	_ = unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1)
}

// Queue returns the state of the receive buffer.
func (s *Socket) Queue() Queue {
	var info [unix.SK_MEMINFO_VARS]uint32
	size := uint32(unsafe.Sizeof(info))
	_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(s.fd), unix.SOL_SOCKET, unix.SO_MEMINFO,
		uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	return Queue{float64(info[unix.SK_MEMINFO_RMEM_ALLOC]) / float64(max(1, info[unix.SK_MEMINFO_RCVBUF])), info[unix.SK_MEMINFO_DROPS]}
}

// A Batch is the memory for one Read. Any number of sockets may take turns with it.
type Batch struct {
	// Taken is when the last Read had its datagrams.
	Taken time.Time

	in        messages
	buffers   []byte
	datagrams []Datagram
	filled    int
}

// Full reports whether the last Read may have left more waiting.
func (b *Batch) Full() bool { return b.filled == len(b.in.headers) }

// NewBatch returns a Batch for size datagrams or GSO batches.
func NewBatch(size int) *Batch {
	b := &Batch{in: makeMessages(size), buffers: make([]byte, size*bufferStride)}
	for i := range size {
		b.in.point(i, b.buffer(i))
	}
	return b
}

func (b *Batch) buffer(i int) []byte { return b.buffers[i*bufferStride:][:bufferStride] }

// Read returns some of the datagrams that are waiting, or none if none is.
// GSO batches come apart. The datagrams are valid until b is used again.
func (s *Socket) Read(b *Batch) []Datagram {
	b.datagrams = b.datagrams[:0]
	b.filled = b.in.transfer(unix.SYS_RECVMMSG, s.fd, len(b.in.headers))
	b.Taken = time.Now()
	for i := range b.filled {
		h, e := &b.in.headers[i], &b.in.envelopes[i]
		d, segment := Datagram{Addr: e.address()}, bufferStride
		for offset := 0; offset < int(h.Controllen); {
			c := e.controlAt(offset)
			switch c.Level {
			case unix.SOL_SOCKET:
				d.Waited = max(0, time.Duration(b.Taken.UnixNano()-valueOf[unix.Timespec](c).Nano()))
			case unix.IPPROTO_IP:
				d.Local = netip.AddrFrom4(valueOf[unix.Inet4Pktinfo](c).Addr)
			case unix.IPPROTO_IPV6:
				d.Local = netip.AddrFrom16(valueOf[unix.Inet6Pktinfo](c).Addr).Unmap()
			case unix.IPPROTO_UDP:
				segment = max(1, int(*valueOf[int32](c)))
			}
			offset += unix.CmsgSpace(int(c.Len) - unix.CmsgLen(0))
		}
		for d.Data = range slices.Chunk(b.buffer(i)[:h.length], segment) {
			b.datagrams = append(b.datagrams, d)
		}
		b.in.point(i, b.buffer(i))
	}
	return b.datagrams
}

// Write sends datagrams and GSO batches, and returns how many datagrams the kernel
// refused. Those are lost, as they might be on any hop.
func (s *Socket) Write(datagrams []Datagram) (dropped int) {
	if want := min(len(datagrams), writeBatch); want > len(s.out.headers) {
		s.out = makeMessages(want)
	}
	for len(datagrams) > 0 {
		n := min(len(datagrams), writeBatch)
		for i, d := range datagrams[:n] {
			h, e := s.out.point(i, d.Data)
			h.Namelen = e.setAddress(d.Addr, s.addr.Addr().Is4())
			size := 0
			if d.Segment > 0 && d.Segment < len(d.Data) {
				size += put(e.controlAt(size), unix.IPPROTO_UDP, unix.UDP_SEGMENT, uint16(d.Segment))
			}
			if d.Local.Is4() {
				size += put(e.controlAt(size), unix.IPPROTO_IP, unix.IP_PKTINFO, unix.Inet4Pktinfo{Spec_dst: d.Local.As4()})
			} else if d.Local.Is6() {
				size += put(e.controlAt(size), unix.IPPROTO_IPV6, unix.IPV6_PKTINFO, unix.Inet6Pktinfo{Addr: d.Local.As16()})
			}
			h.SetControllen(size)
		}
		sent := s.out.transfer(unix.SYS_SENDMMSG, s.fd, n)
		if sent < n {
			dropped += s.writeApart(datagrams[sent]) // the route may be one that can't take a GSO batch
			sent++
		}
		datagrams = datagrams[sent:]
	}
	return dropped
}

func (s *Socket) send(b []byte) {
	_, _, _ = unix.RawSyscall6(unix.SYS_SENDTO, uintptr(s.fd), uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b)), 0, 0, 0)
}

func (e *envelope) address() netip.AddrPort {
	ip := netip.AddrFrom4([4]byte(e.name[4:]))
	if binary.NativeEndian.Uint16(e.name[:]) == unix.AF_INET6 {
		ip = netip.AddrFrom16([16]byte(e.name[8:])).Unmap()
	}
	return netip.AddrPortFrom(ip, be.Uint16(e.name[2:]))
}

func (e *envelope) setAddress(a netip.AddrPort, ipv4 bool) (size uint32) {
	clear(e.name[:])
	be.PutUint16(e.name[2:], a.Port())
	if ipv4 && a.Addr().Is4() {
		binary.NativeEndian.PutUint16(e.name[:], unix.AF_INET)
		*(*[4]byte)(e.name[4:]) = a.Addr().As4()
		return unix.SizeofSockaddrInet4
	}
	binary.NativeEndian.PutUint16(e.name[:], unix.AF_INET6)
	*(*[16]byte)(e.name[8:]) = a.Addr().As16()
	return unix.SizeofSockaddrInet6
}

// A Poller finds which of many sockets have something to read.
type Poller struct {
	fd     int
	events []unix.EpollEvent
	ready  []int
}

// NewPoller returns a Poller that watches nothing yet.
func NewPoller() (*Poller, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("creating an epoll instance: %w", err)
	}
	return &Poller{fd: fd}, nil
}

// Add watches s under the given id, until Remove.
func (p *Poller) Add(s *Socket, id int) error {
	if err := unix.EpollCtl(p.fd, unix.EPOLL_CTL_ADD, s.fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(id)}); err != nil {
		return fmt.Errorf("watching UDP %s: %w", s.addr, err)
	}
	p.events = append(p.events, unix.EpollEvent{})
	return nil
}

// Remove stops watching s.
func (p *Poller) Remove(s *Socket) {
	if unix.EpollCtl(p.fd, unix.EPOLL_CTL_DEL, s.fd, nil) == nil {
		p.events = p.events[:len(p.events)-1]
	}
}

// Ready returns the ids of the sockets that are worth a Read. It does not wait.
func (p *Poller) Ready() []int {
	if p.ready = p.ready[:0]; len(p.events) == 0 {
		return nil
	}
	n, _ := unix.EpollWait(p.fd, p.events, 0) // a call that fails finds nothing
	for _, e := range p.events[:max(0, n)] {
		p.ready = append(p.ready, int(e.Fd))
	}
	return p.ready
}

// Close releases the Poller, but not its sockets.
func (p *Poller) Close() error { return unix.Close(p.fd) }
