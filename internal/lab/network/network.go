// Package network is the network of a lab cluster, on which any path can be cut or degraded from outside.
//
// Each node lives in a network namespace of its own, and the lab's clients live in one more. All are on one
// Ethernet segment of macvlan devices, with fixed neighbour tables. A healthy path is one hop through the kernel.
// A path is cut by giving its sender a hardware address that nobody has, so no error and no reset ever comes back,
// and no rule is consulted for the packets of any other path. A degraded path is routed through the lab.
//
// A hop costs a little more than loopback does, so a cluster whose paths never fail is better off with Private. Where
// namespaces are not to be had, there is Loopback.
package network

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
)

// A Network joins hosts. It is not safe for concurrent use.
type Network struct {
	// Clients is the host of the calling process, and so of all speakers and viewers.
	Clients *Host
	// Spare is more addresses of that host, which share the fate of its paths. Loopback has none.
	Spare netip.Prefix

	hosts   []*Host
	segment *segment // nil on loopback
	private bool     // nothing else uses this loopback
	faulty  map[Path]Condition
}

// A Host is where one node lives.
type Host struct {
	Addr netip.Addr
	// Port is the first of Ports ports that are the host's to use.
	Port  int
	stack *stack // nil on loopback
}

// Ports leaves a relay one UDP port for each of its cores.
const Ports = 256

// firstPort is that of every host with an address of its own.
const firstPort = 7000

// A Path is one direction between two hosts.
type Path struct{ From, To *Host }

// A Condition is what befalls the packets of a path. The zero Condition is health.
type Condition struct {
	Lost  bool
	Wires []*Wire // that each packet crosses, in this order
}

// ErrLoopback is the answer to a fault on a network that has no namespaces.
var ErrLoopback = errors.New("regions, between_zones, cut and degrade need network namespaces, which this system does not grant")

// Breakable builds a network whose paths can fail. The calling process must be alone in a new network namespace; see
// Ways. The network vanishes with the last process in it.
func Breakable() (*Network, error) {
	n, err := Private()
	if err != nil {
		return nil, err
	}
	if n.segment, err = newSegment(); err != nil {
		return nil, err
	}
	if n.Clients, err = n.join(netip.AddrFrom4([4]byte{10, 0, 0, 1}), ownStack); err != nil {
		return nil, err
	}
	n.Spare = netip.MustParsePrefix("10.0.128.0/20")
	return n, n.Clients.stack.adopt(n.Spare)
}

// Private returns a network whose hosts are addresses on the loopback of a new network namespace, in which the calling
// process must be alone. Its paths are always healthy.
func Private() (*Network, error) {
	return &Network{Clients: &Host{Addr: loopback}, Spare: netip.MustParsePrefix("127.0.128.0/20"), private: true}, moveIn()
}

// Loopback returns a network whose hosts are ranges of ports on 127.0.0.1, and whose paths are always healthy.
func Loopback() *Network { return &Network{Clients: &Host{Addr: loopback}} }

var loopback = netip.AddrFrom4([4]byte{127, 0, 0, 1})

// Breakable reports whether the network's paths can fail.
func (n *Network) Breakable() bool { return n.segment != nil }

// Add makes a host. In a namespace its address is 10.0.group.index or 127.0.group.index, for a group from 1 to 127.
func (n *Network) Add(group, index byte) (*Host, error) {
	if n.Breakable() {
		host, err := n.join(netip.AddrFrom4([4]byte{10, 0, group, index}), newStack)
		if err != nil {
			return nil, err
		}
		return host, host.stack.route(n.Spare, n.Clients)
	}
	if n.private {
		return &Host{Addr: netip.AddrFrom4([4]byte{127, 0, group, index}), Port: firstPort}, nil
	}
	// These ports lie above the defaults of a real cell, and below those that the kernel hands out.
	const first, last = 16384, 32768
	for _, slot := range rand.Perm((last - first) / Ports) {
		host := &Host{Addr: loopback, Port: first + slot*Ports}
		if slices.ContainsFunc(n.hosts, func(h *Host) bool { return h.Port == host.Port }) {
			continue
		}
		if probe, err := net.Listen("tcp", host.At(0)); err == nil {
			n.hosts = append(n.hosts, host)
			return host, probe.Close()
		}
	}
	return nil, fmt.Errorf("found no free ports on loopback for more than %d nodes", len(n.hosts))
}

func (n *Network) join(addr netip.Addr, open func() (*stack, error)) (host *Host, err error) {
	host = &Host{Addr: addr, Port: firstPort}
	if host.stack, err = open(); err != nil {
		return nil, fmt.Errorf("making a network namespace for %v: %w", addr, err)
	}
	err = n.segment.plug(host)
	for _, other := range n.hosts {
		err = errors.Join(err, n.segment.steer(Path{host, other}, Condition{}), n.segment.steer(Path{other, host}, Condition{}))
	}
	if err != nil {
		return nil, fmt.Errorf("connecting %v: %w", addr, err)
	}
	n.hosts = append(n.hosts, host)
	return host, nil
}

// Set gives each listed path its condition, and heals all others.
func (n *Network) Set(faulty map[Path]Condition) (err error) {
	if !n.Breakable() && len(faulty) > 0 {
		return ErrLoopback
	}
	for path, c := range faulty {
		if was := n.faulty[path]; was.Lost != c.Lost || !slices.Equal(was.Wires, c.Wires) {
			err = errors.Join(err, n.segment.steer(path, c))
		}
	}
	for path := range n.faulty {
		if _, still := faulty[path]; !still {
			err = errors.Join(err, n.segment.steer(path, Condition{}))
		}
	}
	n.faulty = faulty
	return err
}

// At returns the host's address with the port that lies offset above its first.
func (h *Host) At(offset int) string {
	return netip.AddrPortFrom(h.Addr, uint16(h.Port+offset)).String()
}

// Enter moves the calling thread to the host, for good. It is a step for proc.Start and proc.OnThread.
func (h *Host) Enter() error {
	if h.stack == nil {
		return nil
	}
	return h.stack.enter()
}
