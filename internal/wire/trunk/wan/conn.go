package wan

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"sync"
	"time"

	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// Protocol is the name under which a relay serves far trunks on the mesh. It opens each with a session and a UDP port.
const Protocol = "kiteline-far-trunk/1"

const (
	greetingSize = 6
	// repeatEvery spaces the datagrams by which either end breaks a silence.
	repeatEvery = 100 * time.Millisecond
	// A sender rests for a millisecond after each burst of this many bytes, so that a replay overflows no queue on the way.
	burstSize    = 64 << 10
	socketBuffer = 4 << 20
)

// sealerOf derives a session's key from the TLS of its stream.
func sealerOf(stream net.Conn, session uint32) (sealer, error) {
	secure, ok := stream.(*tls.Conn)
	if !ok {
		return sealer{}, errors.New("a far trunk needs TLS")
	}
	state := secure.ConnectionState()
	key, err := state.ExportKeyingMaterial("EXPERIMENTAL "+Protocol, nil, 16)
	if err != nil {
		return sealer{}, err
	}
	return newSealer(session, key)
}

// A Dialer opens far trunks for a [trunk.Client].
type Dialer struct{ Mesh trunk.Dialer }

// Dial implements [trunk.Dialer].
func (d Dialer) Dial(ctx context.Context, addr, _ string) (_ net.Conn, err error) {
	stream, err := d.Mesh.Dial(ctx, addr, Protocol)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { stream.Close() })()
	defer func() {
		if err != nil {
			stream.Close()
		}
	}()
	var greeting [greetingSize]byte
	if _, err := io.ReadFull(stream, greeting[:]); err != nil {
		return nil, err
	}
	peer, addrErr := netip.ParseAddrPort(stream.RemoteAddr().String())
	sealer, err := sealerOf(stream, le.Uint32(greeting[:]))
	if err = cmp.Or(addrErr, err); err != nil {
		return nil, err
	}
	socket, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(netip.AddrPortFrom(peer.Addr(), le.Uint16(greeting[4:]))))
	if err != nil {
		return nil, err
	}
	_ = socket.SetReadBuffer(socketBuffer) // What a smaller one loses is sent again.
	c := &subscriberConn{Conn: stream, socket: socket, partial: map[uint32][]byte{}}
	c.receiver = newReceiver(sealer, c.assemble)
	go func() {
		_, _ = stream.Read(greeting[:]) // Nothing more comes this way but the end.
		socket.Close()
	}()
	return c, nil
}

// A subscriberConn writes to the mesh, and reads whole messages from UDP.
type subscriberConn struct {
	net.Conn
	socket   *net.UDPConn
	receiver *receiver
	deadline time.Time
	partial  map[uint32][]byte // the start of each channel's next message
	ready    bytes.Buffer
	datagram [maxDatagram]byte
}

func (c *subscriberConn) SetReadDeadline(t time.Time) error {
	c.deadline = t
	return nil
}

func (c *subscriberConn) Read(b []byte) (int, error) {
	for c.ready.Len() == 0 {
		now := time.Now()
		if !c.deadline.IsZero() && now.After(c.deadline) {
			return 0, os.ErrDeadlineExceeded
		}
		if ack := c.receiver.ack(now); ack != nil {
			_, _ = c.socket.Write(ack)                         // The next says all that this one does.
			_ = c.socket.SetReadDeadline(now.Add(repeatEvery)) // It fails only where Read does.
		}
		n, err := c.socket.Read(c.datagram[:])
		if err == nil {
			c.receiver.receive(c.datagram[:n])
		} else if !errors.Is(err, os.ErrDeadlineExceeded) {
			return 0, err
		}
	}
	return c.ready.Read(b)
}

// assemble takes a channel's next chunk. None holds parts of two messages.
func (c *subscriberConn) assemble(channel uint32, b []byte) {
	if start := c.partial[channel]; start != nil {
		b = append(start, b...)
	} else {
		b = b[:len(b):len(b)]
	}
	var m trunk.Message
	if size, err := m.Read(b); size == 0 && err == nil {
		c.partial[channel] = b
		return
	}
	delete(c.partial, channel)
	c.ready.Write(b)
}

// A Server is the UDP port from which a relay sends all its far trunks.
type Server struct {
	socket *net.UDPConn

	mu       sync.Mutex
	last     uint32
	sessions map[uint32]*relayConn
}

// Listen returns a server that lasts until ctx ends.
func Listen(ctx context.Context, addr netip.AddrPort) (*Server, error) {
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(addr))
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { socket.Close() })
	_ = socket.SetWriteBuffer(socketBuffer) // A smaller one only makes the writers wait.
	s := &Server{socket: socket, sessions: map[uint32]*relayConn{}}
	go s.readAcks()
	return s, nil
}

func (s *Server) readAcks() {
	for datagram := make([]byte, maxDatagram); ; {
		n, from, err := s.socket.ReadFromUDPAddrPort(datagram)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		s.mu.Lock()
		c := s.sessions[le.Uint32(datagram)]
		s.mu.Unlock()
		if c != nil && err == nil {
			c.receive(from, datagram[:n])
		}
	}
}

// Serve calls serve with the far trunk that a subscriber has opened as a stream. Each Write must be whole messages.
func (s *Server) Serve(stream net.Conn, serve func(net.Conn)) error {
	s.mu.Lock()
	s.last++
	session, c := s.last, &relayConn{Conn: stream, acked: make(chan struct{}, 1)}
	sealer, err := sealerOf(stream, session)
	if err == nil {
		// The subscriber takes datagrams only from the address that it dialed, which the kernel may not pick for a wildcard socket.
		dialed, _ := netip.ParseAddrPort(stream.LocalAddr().String()) // Without one, the kernel picks.
		source := rtc.SourceControl(dialed.Addr())
		// A datagram that the socket refuses is one more that is lost.
		c.sender = newSender(sealer, func(datagram []byte) { _, _, _ = s.socket.WriteMsgUDPAddrPort(datagram, source, c.to) })
		s.sessions[session] = c
	}
	s.mu.Unlock()
	if err != nil {
		return err
	}
	defer func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.sessions, session)
	}()
	port := s.socket.LocalAddr().(*net.UDPAddr).Port
	if _, err := stream.Write(le.AppendUint16(le.AppendUint32(nil, session), uint16(port))); err != nil {
		return err
	}
	serve(c)
	return nil
}

// A relayConn reads from the mesh, and writes to UDP. Each subscription is a channel, and so are the ticks.
type relayConn struct {
	net.Conn
	acked    chan struct{}
	deadline time.Time

	mu     sync.Mutex
	sender *sender
	to     netip.AddrPort // where the latest ack came from
}

func (c *relayConn) receive(from netip.AddrPort, datagram []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.sender.receive(time.Now(), datagram) {
		c.to = from
		select {
		case c.acked <- struct{}{}:
		default:
		}
	}
}

func (c *relayConn) SetWriteDeadline(t time.Time) error {
	c.deadline = t
	return nil
}

func (c *relayConn) Write(b []byte) (written int, _ error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	var m trunk.Message
	for rested := 0; written < len(b); {
		size, err := m.Read(b[written:])
		if size == 0 {
			return written, cmp.Or(err, io.ErrShortWrite)
		}
		for !c.to.IsValid() || !c.sender.fits(size) {
			if !c.deadline.IsZero() && time.Now().After(c.deadline) {
				return written, os.ErrDeadlineExceeded
			}
			c.sender.probe(time.Now())
			c.wait(c.acked, repeatEvery)
		}
		c.sender.add(time.Now(), m.ID, b[written:written+size])
		if written += size; written-rested >= burstSize {
			rested = written
			c.wait(nil, time.Millisecond)
		}
	}
	c.sender.flush(time.Now())
	return written, nil
}

// wait lets go of the lock until a signal comes or some time has passed.
func (c *relayConn) wait(signal <-chan struct{}, limit time.Duration) {
	c.mu.Unlock()
	defer c.mu.Lock()
	select {
	case <-signal:
	case <-time.After(limit):
	}
}
