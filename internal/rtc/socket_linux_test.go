package rtc

import (
	"net/netip"
	"testing"
	"time"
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
