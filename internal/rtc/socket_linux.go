package rtc

import (
	"encoding/binary"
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
	control [2]control // on reading, the time of arrival comes first, if it was asked for
	name    [unix.SizeofSockaddrInet6]byte
}

// A control is a control message: a time, or in its first bytes a size of segment.
type control struct {
	unix.Cmsghdr
	value unix.Timespec
}

// messages is the argument of a recvmmsg or a sendmmsg.
type messages struct {
	headers   []mmsghdr
	envelopes []envelope
}

func makeMessages(n int) messages { return messages{make([]mmsghdr, n), make([]envelope, n)} }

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

// offload is what a socket keeps for sending in batches.
type offload struct {
	out   messages
	timed bool
}

func (s *Socket) tune() {
	_ = unix.SetsockoptInt(s.fd, unix.IPPROTO_UDP, unix.UDP_GRO, 1)
	// With CAP_NET_ADMIN we get the whole buffer, whatever net.core.rmem_max says.
	_ = unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, socketBuffer)
}

// TimeArrivals has Read say how long each datagram waited, where the system can tell.
func (s *Socket) TimeArrivals() {
	s.timed = unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1) == nil
}

// A Batch is the memory for one Read. Any number of sockets may take turns with it.
type Batch struct {
	in        messages
	buffers   []byte
	datagrams []Datagram
}

// NewBatch returns a Batch for size datagrams or trains.
func NewBatch(size int) *Batch {
	b := &Batch{in: makeMessages(size), buffers: make([]byte, size*bufferStride)}
	for i := range size {
		b.in.point(i, b.buffer(i))
	}
	return b
}

func (b *Batch) buffer(i int) []byte { return b.buffers[i*bufferStride:][:bufferStride] }

// Read returns some of the datagrams that are waiting, or none if none is.
// Trains come apart. The datagrams are valid until b is used again.
func (s *Socket) Read(b *Batch) []Datagram {
	b.datagrams = b.datagrams[:0]
	n, wall := b.in.transfer(unix.SYS_RECVMMSG, s.fd, len(b.in.headers)), int64(0)
	if s.timed {
		wall = time.Now().UnixNano()
	}
	for i := range n {
		h, e := &b.in.headers[i], &b.in.envelopes[i]
		from, data, segment := e.address(), b.buffer(i)[:h.length], bufferStride
		var waited time.Duration
		for j := 0; j*int(unsafe.Sizeof(control{})) < int(h.Controllen); j++ {
			if c := &e.control[j]; c.Level == unix.SOL_SOCKET {
				waited = max(0, time.Duration(wall-c.value.Nano()))
			} else {
				segment = max(1, int(*(*int32)(unsafe.Pointer(&c.value))))
			}
		}
		for datagram := range slices.Chunk(data, segment) {
			b.datagrams = append(b.datagrams, Datagram{Addr: from, Data: datagram, Waited: waited})
		}
		b.in.point(i, b.buffer(i))
	}
	return b.datagrams
}

// Write sends datagrams and trains, and returns how many datagrams the kernel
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
			if d.Segment == 0 || d.Segment >= len(d.Data) {
				h.SetControllen(0)
				continue
			}
			c := &e.control[0]
			c.Level, c.Type, *(*uint16)(unsafe.Pointer(&c.value)) = unix.IPPROTO_UDP, unix.UDP_SEGMENT, uint16(d.Segment)
			c.SetLen(unix.CmsgLen(2))
			h.SetControllen(unix.CmsgSpace(2))
		}
		sent := s.out.transfer(unix.SYS_SENDMMSG, s.fd, n)
		if sent < n {
			// The route may be one that can't take a train.
			dropped += s.writeApart(datagrams[sent])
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
	p.ready = p.ready[:0]
	n, _ := unix.EpollWait(p.fd, p.events, 0) // a call that fails finds nothing
	for _, e := range p.events[:max(0, n)] {
		p.ready = append(p.ready, int(e.Fd))
	}
	return p.ready
}

// Close releases the Poller, but not its sockets.
func (p *Poller) Close() error { return unix.Close(p.fd) }
