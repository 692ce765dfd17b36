package speaker

import (
	"encoding/binary"
	"net/netip"

	"kiteline.dev/kiteline/internal/rtc"
)

const (
	// readBatch datagrams come with one system call.
	readBatch = 64
	// restingPorts are passed over before one is used again, so that a new connection
	// is not sent what a relay meant for an old one.
	restingPorts = 64
)

// A port is where one connection meets the network.
type port struct {
	conn   *connection
	relay  netip.AddrPort
	socket *rtc.Socket // nil if it is an address on the shared one
}

// ports are a loop's ways to the relays, by number. Each is an address and a UDP port
// that no other connection has.
//
// A speaker has too few packets to fill a system call. So where the host has addresses
// to spare, port n is the n-th of those on one shared socket, and a turn's datagrams
// all come and go together. Otherwise each port is a socket.
type ports struct {
	all  []port
	free []int // the longest unused first

	poller   *rtc.Poller
	batch    *rtc.Batch
	arrivals []arrival

	shared    *rtc.Socket // nil if there is none
	first     uint32      // of its addresses
	addresses int
	outgoing  []rtc.Datagram
}

func newPorts(spare netip.Prefix) (*ports, error) {
	poller, err := rtc.NewPoller()
	if err != nil {
		return nil, err
	}
	p := &ports{poller: poller, batch: rtc.NewBatch(readBatch)}
	if spare.IsValid() {
		// The first and the last address of a network are no host's.
		p.first, p.addresses = number(spare.Addr())+1, 1<<(32-spare.Bits())-2
		p.shared, _ = rtc.ListenEverywhere() // without it we only do more work
	}
	return p, nil
}

func number(addr netip.Addr) uint32 {
	octets := addr.As4()
	return binary.BigEndian.Uint32(octets[:])
}

func (p *ports) address(n int) netip.Addr {
	var addr [4]byte
	binary.BigEndian.PutUint32(addr[:], p.first+uint32(n))
	return netip.AddrFrom4(addr)
}

// open returns the number of a fresh port for c. If alone is set, it has a socket to itself.
func (p *ports) open(c *connection, relay netip.AddrPort, alone bool) (n int, err error) {
	if len(p.free) > restingPorts {
		n, p.free = p.free[0], p.free[1:]
	} else {
		n, p.all = len(p.all), append(p.all, port{})
	}
	port := &p.all[n]
	port.conn, port.relay = c, relay
	if alone || p.shared == nil || n >= p.addresses || !relay.Addr().Is4() {
		if port.socket, err = rtc.Dial(relay); err == nil {
			if c.stock != nil {
				port.socket.SetGRO(false)
			}
			err = p.poller.Add(port.socket, n)
		}
	}
	if err != nil {
		p.shut(n)
	}
	return n, err
}

func (p *ports) shut(n int) {
	if socket := p.all[n].socket; socket != nil {
		p.poller.Remove(socket)
		_ = socket.Close()
	}
	p.all[n], p.free = port{}, append(p.free, n)
}

// read calls take with all that has arrived, a batch at a time. It leaves out whatever
// is not from a port's relay.
func (p *ports) read(take func([]arrival)) {
	for _, n := range p.poller.Ready() {
		p.arrivals = p.arrivals[:0]
		for _, d := range p.all[n].socket.Read(p.batch) {
			p.arrivals = append(p.arrivals, arrival{p.all[n].conn, d.Data})
		}
		take(p.arrivals)
	}
	for more := p.shared != nil; more; more = p.batch.Full() {
		p.arrivals = p.arrivals[:0]
		for _, d := range p.shared.Read(p.batch) {
			if n := number(d.Local) - p.first; n < uint32(len(p.all)) && p.all[n].relay == d.Addr {
				p.arrivals = append(p.arrivals, arrival{p.all[n].conn, d.Data})
			}
		}
		take(p.arrivals)
	}
}

// An arrival is a datagram that has been read, and whom it is for.
type arrival struct {
	conn *connection
	data []byte
}

// send writes a datagram, which must stay as it is until flush.
func (p *ports) send(n int, datagram []byte) {
	if port := &p.all[n]; port.socket != nil {
		port.socket.Send(datagram)
	} else {
		p.outgoing = append(p.outgoing, rtc.Datagram{Addr: port.relay, Local: p.address(n), Data: datagram})
	}
}

func (p *ports) flush() {
	if len(p.outgoing) > 0 {
		p.shared.Write(p.outgoing) // a datagram that is refused is one more that is lost
		p.outgoing = p.outgoing[:0]
	}
}

func (p *ports) close() {
	if p.shared != nil {
		_ = p.shared.Close()
	}
	_ = p.poller.Close()
}
