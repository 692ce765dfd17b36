package relay

import (
	"encoding/binary"
	"net/netip"

	"kiteline.dev/kiteline/internal/sys/prefetch"
)

// addrSetBits sizes an addrCache for the 2,500 speakers that one loop can hear.
const addrSetBits = 12

// An addrCache caches entries of core.byAddr. A lookup in that map takes three dependent cache misses, none of which can be prefetched. A
// lookup here takes one, since each set of two entries fits one cache line.
type addrCache [1 << addrSetBits][2]addrEntry

type addrEntry struct {
	key  addrKey
	conn *conn
}

// An addrKey is an address with no zone, which the socket never reports.
type addrKey struct{ high, low, port uint64 }

func keyOf(addr netip.AddrPort) addrKey {
	if addr.Addr().Is4() { // As16 would stall on its way through memory.
		ip := addr.Addr().As4()
		return addrKey{0, 0xffff<<32 | uint64(binary.BigEndian.Uint32(ip[:])), uint64(addr.Port())}
	}
	ip := addr.Addr().As16()
	return addrKey{binary.BigEndian.Uint64(ip[:]), binary.BigEndian.Uint64(ip[8:]), uint64(addr.Port())}
}

func (a *addrCache) setOf(k addrKey) *[2]addrEntry {
	const goldenRatio = 0x9e3779b97f4a7c15
	return &a[(k.high^k.low^k.port<<32)*goldenRatio>>(64-addrSetBits)]
}

func (a *addrCache) warm(addr netip.AddrPort) { prefetch.Of(a.setOf(keyOf(addr))) }

// connAt returns the connection that may send from an address, or nil.
func (c *core) connAt(addr netip.AddrPort) *conn {
	key := keyOf(addr)
	set := c.recentAddrs.setOf(key)
	for i := range set {
		if e := &set[i]; e.key == key && e.conn != nil {
			return e.conn
		}
	}
	conn := c.byAddr[addr]
	if conn != nil {
		set[0], set[1] = addrEntry{key, conn}, set[0]
	}
	return conn
}

// assign maps an address to the connection that may send from it, or to none if conn is nil. Nothing else may change core.byAddr.
func (c *core) assign(addr netip.AddrPort, conn *conn) {
	if c.byAddr[addr] == conn {
		return
	}
	if *c.recentAddrs.setOf(keyOf(addr)) = [2]addrEntry{}; conn == nil {
		delete(c.byAddr, addr)
	} else {
		c.byAddr[addr] = conn
	}
}
