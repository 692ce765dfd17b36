package speaker

import (
	"fmt"
	"maps"
	"net"
	"net/netip"
	"testing"
	"time"
)

func udp(t *testing.T) (*net.UDPConn, netip.AddrPort) {
	socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = socket.Close() })
	_ = socket.SetDeadline(time.Now().Add(10 * time.Second))
	return socket, socket.LocalAddr().(*net.UDPAddr).AddrPort()
}

// There are six spare addresses for ten connections, one of which wants to be alone.
func TestEachPortIsOneConnectionsOwn(t *testing.T) {
	p, err := newPorts(netip.MustParsePrefix("127.0.128.0/29"))
	if err != nil {
		t.Fatal(err)
	}
	defer p.close()
	relay, relayAddr := udp(t)
	stranger, _ := udp(t)

	want, got := map[*connection]string{}, map[*connection]string{}
	sources, udpPorts := map[netip.AddrPort]bool{}, map[uint16]bool{}
	for i := range 10 {
		c := new(connection)
		if c.port, err = p.open(c, relayAddr, i == 2); err != nil {
			t.Fatal(err)
		}
		defer p.shut(c.port)
		want[c] = fmt.Sprint("echo ", i)
		p.send(c.port, []byte(want[c]))
		p.flush()

		echo := make([]byte, 16)
		n, from, err := relay.ReadFromUDPAddrPort(echo)
		if err != nil {
			t.Fatal(err)
		}
		sources[from], udpPorts[from.Port()] = true, true
		_, _ = stranger.WriteToUDPAddrPort([]byte("forged"), from)
		_, _ = relay.WriteToUDPAddrPort(echo[:n], from)
	}
	for end := time.Now().Add(10 * time.Second); len(got) < len(want) && time.Now().Before(end); {
		p.read(func(arrivals []arrival) {
			for _, a := range arrivals {
				got[a.conn] += string(a.data)
			}
		})
	}
	if !maps.Equal(got, want) || len(sources) != len(want) {
		t.Errorf("%d sources got %v, want %v", len(sources), got, want)
	}
	if p.shared != nil && len(udpPorts) != 6 {
		t.Errorf("they used %d sockets, want one for five of them and one each for the rest", len(udpPorts))
	}
}
