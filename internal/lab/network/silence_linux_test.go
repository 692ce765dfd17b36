package network

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"testing"
	"time"

	"github.com/vishvananda/netlink"
)

// The test's own process plays the node, which dies by closing its sockets. Its peers are on the same machine.
func TestASilencedNodeDiesUnheard(t *testing.T) {
	const port = 7300
	nodeAddr, peerAddr := netip.AddrPortFrom(loopback, port).String(), netip.AddrPortFrom(loopback, port+100).String()
	opened := func(conn net.Conn, err error) net.Conn {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		return conn
	}
	node := at(t, &Host{}, func() (net.Listener, error) { return net.Listen("tcp4", nodeAddr) })
	peer := at(t, &Host{}, func() (net.Listener, error) { return net.Listen("tcp4", peerAddr) })
	toNode, accepted := opened(net.Dial("tcp4", nodeAddr)), opened(node.Accept())
	dialed, fromNode := opened(net.Dial("tcp4", peerAddr)), opened(peer.Accept())
	datagrams := opened(net.Dial("udp4", nodeAddr))
	rulesBefore, _ := netlink.RuleList(netlink.FAMILY_V4)

	restore, err := Silence(os.Getpid(), loopback, port, 10)
	if err = errors.Join(err, node.Close(), accepted.Close(), dialed.Close()); err != nil {
		t.Fatal(err)
	}
	unheard := func(conn net.Conn) bool {
		_, _ = conn.Write([]byte("hello"))
		_ = conn.SetReadDeadline(time.Now().Add(200 * time.Millisecond))
		_, err := conn.Read(make([]byte, 1))
		return errors.Is(err, os.ErrDeadlineExceeded)
	}
	for name, conn := range map[string]net.Conn{"an accepted connection": toNode, "a dialed connection": fromNode, "UDP": datagrams} {
		if !unheard(conn) {
			t.Errorf("the death was heard over %s", name)
		}
	}
	var dialing net.Error
	if _, err := net.DialTimeout("tcp4", nodeAddr, 200*time.Millisecond); !errors.As(err, &dialing) || !dialing.Timeout() {
		t.Errorf("a new connection to the dead node got %v, want a timeout", err)
	}
	opened(net.DialTimeout("tcp4", peerAddr, 5*time.Second)) // The rest of the machine still talks.

	if err := restore(); err != nil {
		t.Fatal(err)
	}
	if unheard(datagrams) {
		t.Error("the machine stayed silent")
	}
	if rules, _ := netlink.RuleList(netlink.FAMILY_V4); len(rules) != len(rulesBefore) || rules[0].Priority != 0 {
		t.Errorf("the routing rules were %v, and are now %v", rulesBefore, rules)
	}
}
