package rtc

import (
	"net/netip"
	"testing"
	"time"
)

func TestTheKernelDropsTheVideoOfSomeSendersAndNothingElse(t *testing.T) {
	listen := func() *Socket {
		s, err := Listen(netip.MustParseAddrPort("127.0.0.1:0"))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = s.Close() })
		return s
	}
	const ambiguous = 111 // audio on one connection, and video on another
	var types PayloadTypes
	types.Add(SpeakerFormats)
	types.Add(Formats{Media: [Kinds]uint8{Audio: ambiguous, Video: 102}})
	types.Add(Formats{Media: [Kinds]uint8{Video: ambiguous}})
	video := [][2]byte{{0x80, SpeakerFormats.Media[Video]}, {0x90, 0x80 | 102}, {0x81, SpeakerFormats.FEC}}
	others := [][2]byte{{0x80, pcmuType}, {0x80, SpeakerFormats.RED}, {0x80, ambiguous}, {0x81, 205}, {0, 1}, {22, 102}}

	relay, batch, senders := listen(), NewBatch(16), make([]*Socket, 100)
	for i := range senders {
		senders[i] = listen()
	}
	// passes reports whether a sender's video arrives. Everything else is sent after it, and must.
	passes := func(sender *Socket) bool {
		for _, start := range append(video, others...) {
			sender.Write([]Datagram{{Addr: relay.Addr(), Data: append(start[:], make([]byte, 20)...)}})
		}
		got := 0
		for last, deadline := [2]byte{}, time.Now().Add(5*time.Second); last != others[len(others)-1] && time.Now().Before(deadline); {
			for _, d := range relay.Read(batch) {
				got, last = got+1, [2]byte(d.Data)
			}
		}
		if got != len(others) && got != len(others)+len(video) {
			t.Fatalf("%d datagrams arrived, want %d without video or %d with it", got, len(others), len(others)+len(video))
		}
		return got > len(others)
	}
	for _, c := range []struct{ lots, least, most int }{{0, 100, 100}, {Lots / 2, 20, 80}, {Lots, 0, 0}, {0, 100, 100}} {
		if err := relay.DropVideo(&types, c.lots, 7); err != nil {
			t.Fatal(err)
		}
		passed := 0
		for _, sender := range senders {
			if passes(sender) {
				passed++
			}
		}
		if passed < c.least || passed > c.most {
			t.Errorf("with %d lots dropped, the video of %d senders in 100 arrived", c.lots, passed)
		}
	}
}

func TestOneOfferCannotShieldAPayloadTypeFromTheFilter(t *testing.T) {
	s, err := Listen(netip.MustParseAddrPort("127.0.0.1:0"))
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	var types PayloadTypes
	types.Add(SpeakerFormats)
	types.Add(Formats{Media: [Kinds]uint8{Audio: SpeakerFormats.Media[Video]}})
	if err := s.DropVideo(&types, Lots, 0); err != nil {
		t.Fatal(err)
	}
	const audio = 400
	for _, size := range []int{MaxPayload, audio} {
		s.Write([]Datagram{{Addr: s.Addr(), Data: append([]byte{0x80, SpeakerFormats.Media[Video]}, make([]byte, size-2)...)}})
	}
	var got []Datagram
	for batch, deadline := NewBatch(2), time.Now().Add(5*time.Second); len(got) == 0 && time.Now().Before(deadline); {
		got = s.Read(batch)
	}
	if len(got) != 1 || len(got[0].Data) != audio {
		t.Errorf("%d datagrams arrived at first, want only the one of audio's size", len(got))
	}
}
