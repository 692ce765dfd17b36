package rtc

import (
	"net/netip"
	"runtime"
	"testing"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

func opened(t *testing.T) func(*Socket, error) *Socket {
	return func(s *Socket, err error) *Socket {
		if err != nil {
			t.Skip("this host lacks the address:", err)
		}
		t.Cleanup(func() { _ = s.Close() })
		return s
	}
}

func firstDatagram(t *testing.T, s *Socket) Datagram {
	t.Helper()
	for batch, deadline := NewBatch(4), time.Now().Add(5*time.Second); time.Now().Before(deadline); {
		if got := s.Read(batch); len(got) > 0 {
			return got[0]
		}
	}
	t.Fatal("no datagram arrived")
	return Datagram{}
}

func TestAReplyLeavesFromTheAddressThatWasAsked(t *testing.T) {
	for _, wildcard := range []string{"0.0.0.0:0", "[::]:0"} {
		t.Run(wildcard, func(t *testing.T) {
			relay := opened(t)(Listen(netip.MustParseAddrPort(wildcard)))
			relay.TimeArrivals()
			// A connected socket, like a NAT, takes nothing from another address.
			speaker := opened(t)(Dial(netip.AddrPortFrom(netip.MustParseAddr("127.0.0.2"), relay.Addr().Port())))
			speaker.Send([]byte("check"))
			d := firstDatagram(t, relay)
			relay.Write([]Datagram{d})
			firstDatagram(t, speaker)
			relay.writeApart(d)
			firstDatagram(t, speaker)
		})
	}
}

func TestAudioInABatchOfVideoIsNotShedWithIt(t *testing.T) {
	s := opened(t)(Listen(netip.MustParseAddrPort("127.0.0.1:0")))
	var types PayloadTypes
	if types.Add(SpeakerFormats); s.DropVideo(&types, Lots, 0) != nil {
		t.Fatal("the filter was refused")
	}
	const video, audio = 1000, 180
	batch := make([]byte, 2*video+audio)
	for i, kind := range []Kind{Video, Video, Audio} {
		batch[i*video], batch[i*video+1] = 0x80, SpeakerFormats.Media[kind]
	}
	s.Write([]Datagram{{Addr: s.Addr(), Data: batch, Segment: video}}) // Loopback delivers it as a card's GRO would.
	if got := len(firstDatagram(t, s).Data); got != audio {
		t.Errorf("a datagram of %d bytes passed the filter", got)
	}
}

func TestDatagramsThatAreTooLargeForTheirPathArriveInFragments(t *testing.T) {
	runtime.LockOSThread() // The thread ends with the test, and its network with it.
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		t.Skip("this needs a network namespace:", err)
	}
	loopback := &netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: 1}}
	if netlink.LinkSetMTU(loopback, 1280) != nil || netlink.LinkSetUp(loopback) != nil {
		t.Fatal("the loopback device could not be set up")
	}
	const size = 1400
	listener := opened(t)(Listen(netip.MustParseAddrPort("127.0.0.1:0")))
	for _, local := range []string{"127.0.0.1:0", "[::]:0"} {
		relay := opened(t)(Listen(netip.MustParseAddrPort(local)))
		to, data := listener.Addr(), make([]byte, 2*size)
		dropped := relay.Write([]Datagram{{Addr: to, Data: data, Segment: size}, {Addr: to, Data: data[:size]}, {Addr: to, Data: data[:1]}})
		bytes := 0
		for batch, deadline := NewBatch(4), time.Now().Add(5*time.Second); bytes <= 3*size && time.Now().Before(deadline); {
			for _, d := range listener.Read(batch) {
				bytes += len(d.Data)
			}
		}
		if dropped > 0 || bytes != 3*size+1 {
			t.Errorf("from %s, %d datagrams were dropped, and %d bytes arrived", local, dropped, bytes)
		}
	}
}

func TestASocketTellsItsFillAndItsDrops(t *testing.T) {
	s := opened(t)(Listen(netip.MustParseAddrPort("127.0.0.1:0")))
	if err := unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_RCVBUF, 200<<10); err != nil {
		t.Fatal(err)
	}
	const sent = 1000
	for range sent {
		s.Write([]Datagram{{Addr: s.Addr(), Data: make([]byte, MaxPayload)}})
	}
	if q := s.Queue(); !q.Full() || q.Drops == 0 {
		t.Errorf("after an overflow, its queue is %+v", q)
	}
	read := 0
	for batch, deadline := NewBatch(64), time.Now().Add(5*time.Second); read+int(s.Queue().Drops) < sent && time.Now().Before(deadline); {
		read += len(s.Read(batch))
	}
	if q := s.Queue(); q.Fill > 0 || read+int(q.Drops) != sent {
		t.Errorf("%d datagrams of %d have been read, and its queue is %+v", read, sent, q)
	}
}
