package relay

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"

	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/dial"
)

// publicHosts are the names or addresses at which speakers reach the relay. An ICE candidate cannot be a name, so
// each stands for one of its addresses.
type publicHosts struct {
	hosts  []string
	local  netip.Addr // what the sockets listen on
	lookup func(ctx context.Context, network, host string) ([]netip.Addr, error)
}

// network returns the families of addresses that the sockets can serve.
func (p publicHosts) network() string {
	switch {
	case p.local.Is4():
		return "ip4"
	case p.local.IsUnspecified():
		return "ip"
	}
	return "ip6"
}

// resolve returns an address for each host. A host keeps its previous address for as long as DNS still lists that address, or fails.
func (p publicHosts) resolve(ctx context.Context, before []netip.Addr) (addrs []netip.Addr, failures error) {
	addrs = make([]netip.Addr, len(p.hosts))
	copy(addrs, before)
	for i, host := range p.hosts {
		found, err := p.lookup(ctx, p.network(), host)
		switch {
		case err != nil:
			failures = errors.Join(failures, fmt.Errorf("find an address of %s that a relay with --listen %s can serve: %w", host, p.local, err))
		case found[0].Unmap().IsUnspecified():
			failures = errors.Join(failures, fmt.Errorf("speakers cannot be sent to %s; give --public-addr a real address", host))
		case !slices.ContainsFunc(found, func(a netip.Addr) bool { return a.Unmap() == addrs[i] }):
			addrs[i] = found[0].Unmap()
		}
	}
	return addrs, failures
}

// followPublicHosts sets the addresses that go into our SDP answers, and keeps them current. When the relay starts, DNS may still have the
// addresses of its last process.
func (r *relay) followPublicHosts(local netip.Addr, hosts []string) error {
	if len(hosts) == 0 {
		hosts = []string{r.node.Advertise}
	}
	public := publicHosts{hosts, local, net.DefaultResolver.LookupNetIP}
	addrs, err := public.resolve(r.ctx, nil)
	if err != nil {
		return err
	}
	r.public.Store(&addrs)
	go func() {
		for clock.Sleep(r.ctx, dial.LookupInterval) {
			addrs, _ := public.resolve(r.ctx, *r.public.Load()) // A host that fails keeps its address.
			if !slices.Equal(*r.public.Swap(&addrs), addrs) {
				r.node.Log.Info("speakers are now sent to another address", "addrs", addrs)
			}
		}
	}()
	return nil
}

// candidates returns where speakers reach a loop: by UDP and by TCP at the first public address, and on the same ports at the others.
func (r *relay) candidates(l *loop) (udp, tcp netip.AddrPort, others []netip.Addr) {
	addrs := *r.public.Load()
	return netip.AddrPortFrom(addrs[0], l.socket.Addr().Port()), netip.AddrPortFrom(addrs[0], r.tcpAddr().Port()), addrs[1:]
}

// tcpAddr returns where the relay listens for speakers who have no UDP.
func (r *relay) tcpAddr() netip.AddrPort {
	first := r.loops[0].socket.Addr()
	return netip.AddrPortFrom(first.Addr(), first.Port()+1)
}
