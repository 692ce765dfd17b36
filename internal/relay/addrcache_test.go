package relay

import (
	"net/netip"
	"testing"

	"pgregory.net/rapid"
)

// Four addresses share each set of the cache, so they evict each other.
func TestTheAddressCacheAlwaysAgreesWithTheMap(t *testing.T) {
	c := newCore(&testRelay{}, 0, 1)
	var addrs []netip.AddrPort
	for _, ip := range []string{"192.0.2.1", "2001:db8::1"} {
		first := netip.AddrPortFrom(netip.MustParseAddr(ip), 1)
		for port, want := uint16(1), len(addrs)+4; len(addrs) < want; port++ {
			if addr := netip.AddrPortFrom(first.Addr(), port); c.recentAddrs.setOf(keyOf(addr)) == c.recentAddrs.setOf(keyOf(first)) {
				addrs = append(addrs, addr)
			}
		}
	}
	conns := []*conn{nil, new(conn), new(conn)}
	rapid.Check(t, func(t *rapid.T) {
		for range 50 {
			addr := rapid.SampledFrom(addrs).Draw(t, "address")
			if rapid.Bool().Draw(t, "assign") {
				c.assign(addr, conns[rapid.IntRange(0, len(conns)-1).Draw(t, "connection")])
			}
			if c.connAt(addr) != c.byAddr[addr] {
				t.Fatalf("%v speaks for another connection than it was last assigned to", addr)
			}
		}
	})
}
