package relay

import (
	"net"
	"net/netip"
	"slices"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/dial"
)

// followOwnName keeps the address in our answers at one that --advertise has. When the relay starts, DNS may
// still give the address of its last run.
func (r *relay) followOwnName() {
	for clock.Sleep(r.ctx, dial.LookupInterval) {
		addrs, err := net.DefaultResolver.LookupNetIP(r.ctx, "ip", r.node.Advertise)
		if err == nil && !slices.ContainsFunc(addrs, func(a netip.Addr) bool { return a.Unmap() == *r.advertised.Load() }) {
			r.advertised.Store(new(addrs[0].Unmap()))
			r.node.Log.Info("speakers are now sent to another address", "addr", addrs[0].Unmap())
		}
	}
}

// candidate returns a port of ours at the address that is advertised now.
func (r *relay) candidate(atStart netip.AddrPort) netip.AddrPort {
	if addr := r.advertised.Load(); addr != nil {
		return netip.AddrPortFrom(*addr, atStart.Port())
	}
	return atStart
}
