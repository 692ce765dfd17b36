package network

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"sync"

	"github.com/vishvananda/netlink"

	"kiteline.dev/kiteline/internal/lab/proc"
)

// detours takes the packets of degraded paths out of their senders through a TUN device, across their wires, and
// into their receivers through another. The kernel's own netem would do, but not every kernel has it.
type detours struct {
	active sync.Map // of [2]netip.Addr, from and to: detour
}

type detour struct {
	wires []*Wire
	exit  *tunnel
}

// A tunnel is one host's TUN device.
type tunnel struct {
	device int
	file   *os.File
}

const (
	// wireMTU makes a wire's loss a share of ordinary packets, not of the huge ones that the segment carries.
	wireMTU = 1500
	// tunnelQueue holds the bursts in which TCP sends a pack, so that only the wire loses packets.
	tunnelQueue = 16384
)

// set sends a path over wires, or straight again if there are none.
func (d *detours) set(p Path, wires []*Wire) error {
	key := [2]netip.Addr{p.From.Addr, p.To.Addr}
	route := &netlink.Route{Dst: single(p.To.Addr), Src: p.From.Addr.AsSlice(), Scope: netlink.SCOPE_LINK}
	if len(wires) == 0 {
		if _, was := d.active.LoadAndDelete(key); !was {
			return nil
		}
		return p.From.stack.netlink.RouteDel(route)
	}
	if err := errors.Join(d.dig(p.From.stack), d.dig(p.To.stack)); err != nil {
		return fmt.Errorf("making a TUN device: %w", err)
	}
	d.active.Store(key, detour{wires, p.To.stack.tunnel})
	route.LinkIndex = p.From.stack.tunnel.device
	if slices.ContainsFunc(wires, func(w *Wire) bool { return !w.Jumbo }) {
		route.MTU = wireMTU
	}
	return p.From.stack.netlink.RouteReplace(route)
}

func (d *detours) dig(s *stack) (err error) {
	if s.tunnel != nil {
		return nil
	}
	device := &netlink.Tuntap{
		LinkAttrs: attrs("detour"), Mode: netlink.TUNTAP_MODE_TUN,
		Flags: netlink.TUNTAP_NO_PI, Queues: 1, NonPersist: true,
	}
	proc.OnThread(func() {
		if err = s.enter(); err == nil {
			err = netlink.LinkAdd(device)
		}
	})
	if err != nil {
		return err
	}
	s.tunnel = &tunnel{device.Index, device.Fds[0]}
	go d.drain(s.tunnel)
	return errors.Join(
		s.netlink.LinkSetMTU(device, mtu),
		s.netlink.LinkSetTxQLen(device, tunnelQueue),
		s.netlink.LinkSetUp(device),
	)
}

// drain carries off what a host sends into its tunnel, for as long as the process lives.
func (d *detours) drain(t *tunnel) {
	const headerSize, sourceAt, destinationAt = 20, 12, 16 // of IPv4
	buffer := make([]byte, mtu)
	for {
		n, err := t.file.Read(buffer)
		if err != nil {
			return
		}
		if n < headerSize || buffer[0]>>4 != 4 {
			continue
		}
		key := [2]netip.Addr{netip.AddrFrom4([4]byte(buffer[sourceAt:])), netip.AddrFrom4([4]byte(buffer[destinationAt:]))}
		if found, ok := d.active.Load(key); ok {
			found.(detour).carry(slices.Clone(buffer[:n]))
		}
	}
}

func (d detour) carry(packet []byte) {
	if len(d.wires) == 0 {
		_, _ = d.exit.file.Write(packet) // a packet that is refused is one more that is lost
		return
	}
	rest := detour{d.wires[1:], d.exit}
	d.wires[0].send(len(packet), func() { rest.carry(packet) })
}
