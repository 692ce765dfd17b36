package network

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/prometheus/procfs"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// The kernel's first routing rule, at priority 0, delivers local traffic. While a process is silenced that rule moves
// behind ours, so that peers on the same machine hear nothing either.
const (
	silencePriority = 1
	localPriority   = 2
)

// silenced counts the processes that are silenced.
var silenced struct {
	sync.Mutex
	count int
}

// Silence keeps a machine from sending anything on behalf of a process, so that its death causes no FIN, reset or ICMP
// error, as if its machine had died. It is for nodes that share their machine's network, and needs CAP_NET_ADMIN.
//
// The process listens at addr, on so many ports from first, and should be stopped so that it dials no more. What
// leaves those ports, and its other connections, is routed into a black hole until restore is called.
func Silence(pid int, addr netip.Addr, first, ports int) (restore func() error, _ error) {
	silenced.Lock()
	defer silenced.Unlock()
	listening := blackHole(addr)
	listening.Sport = netlink.NewRulePortRange(uint16(first), uint16(first+ports-1))
	err := netlink.RuleAdd(listening)
	if err != nil {
		return nil, fmt.Errorf("a silent kill needs CAP_NET_ADMIN, for a routing rule: %w", err)
	}
	if silenced.count++; silenced.count == 1 {
		err = errors.Join(netlink.RuleAdd(noICMP(addr)), moveLocalRule(0, localPriority))
	}
	rules := []*netlink.Rule{listening}
	dialed, listErr := connectionsOf(pid)
	for _, c := range dialed {
		if from := int(c.from.Port()); from < first || from >= first+ports {
			rule := blackHole(c.from.Addr())
			rule.Dst, rule.IPProto = single(c.to.Addr()), unix.IPPROTO_TCP
			rule.Sport, rule.Dport = netlink.NewRulePortRange(c.from.Port(), c.from.Port()), netlink.NewRulePortRange(c.to.Port(), c.to.Port())
			err, rules = errors.Join(err, netlink.RuleAdd(rule)), append(rules, rule)
		}
	}
	return func() (err error) {
		silenced.Lock()
		defer silenced.Unlock()
		for _, rule := range rules {
			err = errors.Join(err, netlink.RuleDel(rule))
		}
		if silenced.count--; silenced.count == 0 {
			err = errors.Join(err, moveLocalRule(localPriority, 0), netlink.RuleDel(noICMP(addr)))
		}
		return err
	}, errors.Join(err, listErr)
}

func blackHole(from netip.Addr) *netlink.Rule {
	rule := netlink.NewRule()
	rule.Priority, rule.Type, rule.Src = silencePriority, unix.FR_ACT_BLACKHOLE, single(from)
	return rule
}

// noICMP drops the "port unreachable" that would answer a datagram. A rule cannot tell which port such an error is about.
func noICMP(from netip.Addr) *netlink.Rule {
	rule := blackHole(from)
	rule.IPProto = unix.IPPROTO_ICMP
	return rule
}

// moveLocalRule adds the new rule before it deletes the old one, so local delivery never stops.
func moveLocalRule(from, to int) error {
	local := func(priority int) *netlink.Rule {
		rule := netlink.NewRule()
		rule.Priority, rule.Table = priority, unix.RT_TABLE_LOCAL
		return rule
	}
	if err := netlink.RuleAdd(local(to)); err != nil && !errors.Is(err, unix.EEXIST) {
		return err
	}
	if err := netlink.RuleDel(local(from)); !errors.Is(err, unix.ENOENT) {
		return err
	}
	return nil
}

type connection struct{ from, to netip.AddrPort }

// connectionsOf lists a process's TCP connections over IPv4.
func connectionsOf(pid int) (connections []connection, _ error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return nil, err
	}
	files, err := process.FileDescriptorTargets()
	if err != nil {
		return nil, err
	}
	own := map[uint32]bool{}
	for _, file := range files {
		if inode, err := strconv.ParseUint(strings.TrimSuffix(strings.TrimPrefix(file, "socket:["), "]"), 10, 32); err == nil {
			own[uint32(inode)] = true
		}
	}
	sockets, err := netlink.SocketDiagTCP(unix.AF_INET)
	for _, s := range slices.DeleteFunc(sockets, func(s *netlink.Socket) bool { return !own[s.INode] || s.ID.DestinationPort == 0 }) {
		from, _ := netip.AddrFromSlice(s.ID.Source.To4())
		to, _ := netip.AddrFromSlice(s.ID.Destination.To4())
		connections = append(connections, connection{netip.AddrPortFrom(from, s.ID.SourcePort), netip.AddrPortFrom(to, s.ID.DestinationPort)})
	}
	return connections, err
}
