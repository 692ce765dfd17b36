package relay

import (
	"encoding/binary"
	"net/netip"
)

const recentBits = 12

// recentConns is a direct-mapped cache in front of core.byAddr. A hit costs one trip to memory, where the map's costs three and a hash.
type recentConns [1 << recentBits]recentConn

type recentConn struct {
	addr netip.AddrPort
	conn *conn
}

func (r *recentConns) at(addr netip.AddrPort) *recentConn {
	const goldenRatio = 0x9e3779b97f4a7c15
	bytes := addr.Addr().As16()
	return &r[(binary.BigEndian.Uint64(bytes[8:])<<16^uint64(addr.Port()))*goldenRatio>>(64-recentBits)]
}

// connAt returns the connection that an address speaks for, or nil.
func (c *core) connAt(addr netip.AddrPort) *conn {
	e := c.recent.at(addr)
	if e.addr != addr {
		conn := c.byAddr[addr]
		if conn == nil {
			return nil
		}
		*e = recentConn{addr, conn}
	}
	return e.conn
}
