// Package dial opens connections that follow a DNS name to a new address.
//
// A peer may come back at another address, as a pod does, while DNS still gives the old one. The old address is then silent, or belongs
// to another node, and a connection to it might never fail by itself, least of all over UDP. So this package closes a connection as
// soon as its name no longer resolves to its address. The connection's owner then dials again, as after any error.
package dial

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"time"
)

// LookupInterval is how often a name that is in use is looked up again.
const LookupInterval = 2 * time.Second

var names = follower{lookup: net.DefaultResolver.LookupNetIP, conns: map[string][]net.Conn{}}

// Context connects to a host and port over "tcp" or "udp".
func Context(ctx context.Context, network, addr string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, addr)
	if host, _, _ := net.SplitHostPort(addr); err == nil && host != "" && net.ParseIP(host) == nil {
		names.add(host, conn)
	}
	return conn, err
}

// A follower has one goroutine for each name that has open connections.
type follower struct {
	lookup func(ctx context.Context, network, host string) ([]netip.Addr, error)

	mu    sync.Mutex
	conns map[string][]net.Conn
}

func (f *follower) add(host string, conn net.Conn) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.conns[host] = append(f.conns[host], conn); len(f.conns[host]) == 1 {
		go f.follow(host)
	}
}

func (f *follower) follow(host string) {
	for inUse := true; inUse; {
		time.Sleep(LookupInterval)
		addrs, _ := f.lookup(context.Background(), "ip", host) // While DNS fails, every connection stays.
		inUse = f.closeStale(host, addrs)
	}
}

// closeStale closes the connections that go to none of a name's addresses, unless it has none. It reports whether any are left open.
func (f *follower) closeStale(host string, addrs []netip.Addr) (inUse bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, conn := range f.conns[host] {
		remote, _ := netip.ParseAddrPort(conn.RemoteAddr().String()) // TCP and UDP have no other form.
		if len(addrs) > 0 && !slices.ContainsFunc(addrs, func(a netip.Addr) bool { return a.Unmap() == remote.Addr() }) {
			_ = conn.Close() // Its owner may have closed it too.
		}
	}
	if f.conns[host] = slices.DeleteFunc(f.conns[host], isClosed); len(f.conns[host]) == 0 {
		delete(f.conns, host)
	}
	return f.conns[host] != nil
}

func isClosed(conn net.Conn) bool {
	raw, err := conn.(syscall.Conn).SyscallConn()
	return err != nil || raw.Control(func(uintptr) {}) != nil
}
