package relay

import (
	"maps"
	"net/netip"

	"kiteline.dev/kiteline/internal/rtc"
)

// replySources maps each address of a speaker to the local address to which that speaker sends. It is empty unless the relay listens on all
// of the host's addresses. The kernel would then reply from the route's first address, which ICE and NATs refuse.
type replySources map[netip.AddrPort]netip.Addr

// learn takes a datagram that the core has seen. Only a connection's ICE checks count, so its limits bound the map.
func (s replySources) learn(c *core, d rtc.Datagram) {
	if d.Local.IsValid() && rtc.Classify(d.Data) == rtc.STUN && c.byAddr[d.Addr] != nil {
		s[d.Addr] = d.Local
	}
}

// apply sets the address from which each datagram leaves.
func (s replySources) apply(datagrams []rtc.Datagram) {
	for i := 0; i < len(datagrams) && len(s) > 0; i++ {
		datagrams[i].Local = s[datagrams[i].Addr]
	}
}

// trim forgets the addresses that no connection has any more.
func (s replySources) trim(c *core) {
	maps.DeleteFunc(s, func(addr netip.AddrPort, _ netip.Addr) bool { return c.byAddr[addr] == nil })
}
