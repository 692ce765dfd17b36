package network

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"strings"
	"syscall"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"
	"golang.org/x/sys/unix"

	"kiteline.dev/kiteline/internal/lab/proc"
)

// Ways lists the ways to start a process in a network namespace of its own, to be tried in order: as a user who is
// allowed to, and as one who is root only within a new user namespace.
func Ways() []*syscall.SysProcAttr {
	return []*syscall.SysProcAttr{
		{Cloneflags: unix.CLONE_NEWNET},
		{
			Cloneflags:  unix.CLONE_NEWNET | unix.CLONE_NEWUSER,
			UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
			GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
		},
	}
}

// mtu is about that of loopback, so that figures compare with those of a cluster there.
const mtu = 65520

// nobody is a hardware address that no host has.
var nobody = net.HardwareAddr{2, 0, 0, 0, 0, 0}

func hardwareAddr(h *Host) net.HardwareAddr {
	return append(net.HardwareAddr{2, 0}, h.Addr.AsSlice()...)
}

func single(addr netip.Addr) *net.IPNet { return netlink.NewIPNet(addr.AsSlice()) }

func ipNet(p netip.Prefix) *net.IPNet {
	return &net.IPNet{IP: p.Addr().AsSlice(), Mask: net.CIDRMask(p.Bits(), p.Addr().BitLen())}
}

// A segment is the device that the hosts' devices hang on. What is sent to nobody leaves through it, into a void.
type segment struct {
	parent  int
	detours detours
}

func newSegment() (*segment, error) {
	pair := &netlink.Veth{LinkAttrs: attrs("segment"), PeerName: "void", PeerTxQLen: -1}
	if err := netlink.LinkAdd(pair); err != nil {
		return nil, fmt.Errorf("making a veth device: %w", err)
	}
	return &segment{parent: pair.Index}, errors.Join(
		netlink.LinkSetUp(pair),
		netlink.LinkSetUp(&netlink.Device{LinkAttrs: attrs("void")}),
	)
}

func attrs(name string) netlink.LinkAttrs {
	a := netlink.NewLinkAttrs()
	a.Name, a.MTU = name, mtu
	return a
}

// A stack is the network namespace of one host.
type stack struct {
	namespace netns.NsHandle
	netlink   *netlink.Handle
	device    int
	tunnel    *tunnel // made when a path of the host is first degraded
}

// settings hold for each namespace, whatever it inherits from the machine.
var settings = map[string]string{
	"ipv4/ip_local_port_range":    "10000 65535", // the lab has two sockets for each of 12,000 speakers
	"ipv4/conf/all/rp_filter":     "0",           // a degraded packet comes in by another device than its answer leaves by
	"ipv4/conf/default/rp_filter": "0",
}

// moveIn makes the new namespace of the calling thread fit to live in.
func moveIn() error {
	lo, err := netlink.LinkByName("lo")
	if err != nil {
		return err
	}
	if lo.Attrs().Flags&net.FlagUp != 0 {
		return errors.New("this network namespace is in use: the lab builds only in a new one")
	}
	for name, value := range settings {
		// A container may keep these read-only, and all but the largest runs do without them.
		_ = os.WriteFile("/proc/sys/net/"+name, []byte(value), 0)
	}
	return netlink.LinkSetUp(lo)
}

// ownStack takes the namespace of the calling thread.
func ownStack() (s *stack, err error) {
	s = &stack{}
	if s.namespace, err = netns.Get(); err != nil {
		return nil, err
	}
	s.netlink, err = netlink.NewHandle(unix.NETLINK_ROUTE)
	return s, err
}

func newStack() (s *stack, err error) {
	proc.OnThread(func() {
		if err = unix.Unshare(unix.CLONE_NEWNET); err == nil {
			err = moveIn()
		}
		if err == nil {
			s, err = ownStack()
		}
	})
	return s, err
}

func (s *stack) enter() error { return netns.Set(s.namespace) }

// adopt makes every address of a network the stack's own, as any on a loopback device is.
func (s *stack) adopt(network netip.Prefix) error {
	lo, err := s.netlink.LinkByName("lo")
	if err == nil {
		err = s.netlink.AddrAdd(lo, &netlink.Addr{IPNet: ipNet(network)})
	}
	if err != nil {
		return fmt.Errorf("taking the addresses %v: %w", network, err)
	}
	return nil
}

// route sends all that is for a network along the path to a host.
func (s *stack) route(network netip.Prefix, via *Host) error {
	if err := s.netlink.RouteAdd(&netlink.Route{LinkIndex: s.device, Dst: ipNet(network), Gw: via.Addr.AsSlice()}); err != nil {
		return fmt.Errorf("routing %v through %v: %w", network, via.Addr, err)
	}
	return nil
}

// plug gives a host its device and its address.
func (s *segment) plug(h *Host) error {
	device := &netlink.Macvlan{LinkAttrs: attrs("h" + strings.ReplaceAll(h.Addr.String(), ".", "-")), Mode: netlink.MACVLAN_MODE_BRIDGE}
	device.ParentIndex, device.HardwareAddr, device.Namespace = s.parent, hardwareAddr(h), netlink.NsFd(h.stack.namespace)
	if err := netlink.LinkAdd(device); err != nil {
		return fmt.Errorf("making a macvlan device: %w", err)
	}
	inside := h.stack.netlink
	plugged, err := inside.LinkByName(device.Name)
	if err != nil {
		return err
	}
	h.stack.device = plugged.Attrs().Index
	return errors.Join(
		inside.AddrAdd(plugged, &netlink.Addr{IPNet: ipNet(netip.PrefixFrom(h.Addr, 16))}),
		inside.LinkSetUp(plugged),
	)
}

// steer tells the sender of a path where to put its packets.
func (s *segment) steer(p Path, c Condition) error {
	neighbour := &netlink.Neigh{
		LinkIndex: p.From.stack.device, State: netlink.NUD_PERMANENT,
		IP: p.To.Addr.AsSlice(), HardwareAddr: hardwareAddr(p.To),
	}
	if c.Lost {
		neighbour.HardwareAddr, c.Wires = nobody, nil
	}
	if err := p.From.stack.netlink.NeighSet(neighbour); err != nil {
		return fmt.Errorf("steering %v to %v: %w", p.From.Addr, p.To.Addr, err)
	}
	if err := s.detours.set(p, c.Wires); err != nil {
		return fmt.Errorf("degrading %v to %v: %w", p.From.Addr, p.To.Addr, err)
	}
	return nil
}
