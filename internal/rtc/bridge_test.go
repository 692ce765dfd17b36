package rtc

import (
	"bytes"
	"net"
	"net/netip"
	"testing"
)

func TestABridgeCarriesOnlyWhatOpensWithACheck(t *testing.T) {
	loop, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer loop.Close()
	go func() {
		for b := make([]byte, MaxDatagram); ; {
			n, from, err := loop.ReadFrom(b)
			if err != nil {
				return
			}
			_, _ = loop.WriteTo(b[:n], from)
		}
	}()
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()

	ours := NewCredentials()
	route := func(ufrag string) (netip.AddrPort, bool) {
		return loop.LocalAddr().(*net.UDPAddr).AddrPort(), ufrag == ours.Ufrag
	}
	check := Check(NewCredentials(), ours, Transaction{})
	for name, c := range map[string]struct {
		frames [][]byte
		echoed int
	}{
		"a check, then media": {[][]byte{check, []byte("media"), make([]byte, MaxDatagram)}, 3},
		"a frame too long":    {[][]byte{check, make([]byte, MaxDatagram+1)}, 1},
		"media first":         {[][]byte{[]byte("media")}, 0},
		"another's check":     {[][]byte{Check(ours, NewCredentials(), Transaction{})}, 0},
	} {
		peer, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		conn, err := listener.AcceptTCP()
		if err != nil {
			t.Fatal(err)
		}
		go func() { _ = Bridge(t.Context(), conn, route, func(string) {}) }()
		echoed := 0
		for _, frame := range c.frames {
			_, _ = peer.Write(append(be.AppendUint16(nil, uint16(len(frame))), frame...))
			if got, err := readFrame(peer, make([]byte, 2*MaxDatagram)); err == nil && bytes.Equal(got, frame) {
				echoed++
			}
		}
		if _ = peer.Close(); echoed != c.echoed {
			t.Errorf("%s: %d frames came back, want %d", name, echoed, c.echoed)
		}
	}
}
