package dial

import (
	"context"
	"net"
	"net/netip"
	"testing"
	"testing/synctest"
)

func TestAConnectionEndsOnlyWhenItsNameHasLeftItsAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		answers := make(chan []netip.Addr)
		f := follower{conns: map[string][]net.Conn{}}
		f.lookup = func(context.Context, string, string) ([]netip.Addr, error) { return <-answers, nil }
		conn, err := net.Dial("udp", "127.0.0.1:9")
		if err != nil {
			t.Fatal(err)
		}
		f.add("peer.test", conn)
		old, next := netip.MustParseAddr("::ffff:127.0.0.1"), netip.MustParseAddr("127.0.0.2")
		for i, answer := range [][]netip.Addr{{old}, nil, {next, old}, {next}} {
			answers <- answer
			if synctest.Wait(); isClosed(conn) != (i == 3) {
				t.Errorf("after the answer %v, the connection is closed: %v", answer, isClosed(conn))
			}
		}
		if len(f.conns) > 0 {
			t.Error("a name with no connection is still followed")
		}
	})
}
