package rtc

import (
	"bytes"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/pion/interceptor/pkg/flexfec"
	"github.com/pion/rtp"
	"pgregory.net/rapid"
)

func TestOurDraftFECIsPions(t *testing.T) {
	var ours FEC
	var packets []rtp.Packet
	for i, size := range []int{700, 1100, 30} {
		h, payload := Header{Seq: Seq(65534 + i), Time: 9000, SSRC: 77, Type: 96, Marker: i == 2}, bytes.Repeat([]byte{byte(3 + i)}, size)
		ours.Add(h, payload, 0)
		var p rtp.Packet
		if err := p.Unmarshal(clearPacket(h, payload).raw); err != nil {
			t.Fatal(err)
		}
		packets = append(packets, p)
	}
	if got, want := ours.TakeDraft(), flexfec.NewFlexEncoder03(100, 1).EncodeFec(packets, 1)[0].Payload; !bytes.Equal(got, want) {
		t.Errorf("our FEC packet begins % x, and pion's % x", got[:24], want[:24])
	}
}

// The transport-wide sequence numbers are chosen after the FEC packet is made, as in a relay.
func TestDraftFECCoversPaddingAndExtensions(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		formats := StockFormats
		id := rapid.Uint8Range(0, 20).Draw(t, "extension")
		formats.SlotTransportCC[Video] = id
		listener, relay := NewCiphers(Secret{})
		r, got := NewReceiver(Video, formats.OfSlots()), map[Seq]string{}
		send := func(h Header, payload []byte, padding int) {
			h.TransportID, h.TransportSeq = id, rapid.Uint16().Draw(t, "number")
			p, _ := listener.OpenRTP(relay.SealRTP(nil, h, payload, padding))
			r.Receive(epoch, p, func(p Packet) { got[p.Seq] = string(p.Payload) })
		}
		send(Header{SSRC: 1, Type: 96}, nil, 0)
		send(Header{SSRC: 2, Type: formats.SlotFEC}, nil, 0)

		var fec FEC
		payloads := rapid.SliceOfN(rapid.SliceOfN(rapid.Byte(), 1, 40), 1, 6).Draw(t, "payloads")
		lost := rapid.IntRange(0, len(payloads)-1).Draw(t, "lost")
		for i, payload := range payloads {
			h, padding := Header{Seq: Seq(i + 1), SSRC: 1, Type: 96, TransportID: id}, rapid.IntRange(0, MaxPadding).Draw(t, "padding")
			if fec.Add(h, payload, padding); i != lost {
				send(h, payload, padding)
			}
		}
		send(Header{Seq: 1, SSRC: 2, Type: formats.SlotFEC}, fec.TakeDraft(), 9)
		if got[Seq(lost+1)] != string(payloads[lost]) {
			t.Fatalf("recovered %q, want %q", got[Seq(lost+1)], payloads[lost])
		}
	})
}

func TestDeepREDFillsABurst(t *testing.T) {
	r := NewReceiver(Audio, SpeakerFormats)
	audio := func(seq Seq) []byte { return bytes.Repeat([]byte{byte(seq)}, 20+int(seq)) }
	var got []Seq
	for _, seq := range []Seq{3, 7, 12} {
		payload := AppendRED(nil, 0, audio(seq), REDBlock{audio(seq - 1), 160}, REDBlock{audio(seq - 2), 320}, REDBlock{audio(seq - 3), 480})
		r.Receive(epoch, clearPacket(Header{Seq: seq, Time: 160 * uint32(seq), SSRC: 1, Type: SpeakerFormats.RED}, payload), func(p Packet) {
			if got = append(got, p.Seq); p.Time != 160*uint32(p.Seq) || !bytes.Equal(p.Payload, audio(p.Seq)) {
				t.Errorf("packet %d came up as %+v", p.Seq, p)
			}
		})
	}
	if want := []Seq{0, 1, 2, 3, 4, 5, 6, 7, 9, 10, 11, 12}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
	if big := make([]byte, 500); len(AppendRED(nil, 0, big, REDBlock{big, 1}, REDBlock{big, 2})) != 1+redHeader+2*len(big) {
		t.Error("RED must hold as many blocks as fit a packet, and no more")
	}
}

func TestAnOvertakenPacketIsReportedAgain(t *testing.T) {
	var arrivals Arrivals
	report := func(seqs ...uint16) string {
		for _, seq := range seqs {
			arrivals.Record(epoch, clearPacket(Header{TransportID: 3, TransportSeq: seq}, nil), 3)
		}
		var said []string
		for m := range Messages(arrivals.AppendFeedback(nil, 1, 2)) {
			f, _ := ParseTransportFeedback(m.Body)
			for seq := f.First; f.Count > 0; seq++ {
				_, received := f.Next()
				said = append(said, fmt.Sprint(seq, map[bool]string{false: "?"}[received]))
			}
		}
		return strings.Join(said, " ")
	}
	if got := []string{report(3, 1), report(2, 4), report(), report(6)}; !slices.Equal(got, []string{"1 2? 3", "2 3 4", "", "5? 6"}) {
		t.Errorf("reported %q", got)
	}
}

func TestRepairIsAgreedAsOffered(t *testing.T) {
	id, addr := testIdentity(t), netip.MustParseAddrPort("192.0.2.1:1")
	stock := StockFormats.Offer(NewCredentials(), id)
	if offer, err := ParseOffer(stock, PCMU); err != nil || offer.Formats != StockFormats {
		t.Errorf("a stock offer was read as %+v, %v", offer, err)
	}

	browser := strings.ReplaceAll(stock, "a=rtpmap:97 red/8000\r\na=fmtp:97 0/0",
		"a=rtpmap:111 opus/48000/2\r\na=rtpmap:63 red/48000/2\r\na=fmtp:63 111/111")
	offer, err := ParseOffer(browser, Opus)
	if err != nil {
		t.Fatal(err)
	}
	answer := offer.Answer(NewCredentials(), id, addr, addr)
	for want, times := range map[string]int{
		"m=audio 9 UDP/TLS/RTP/SAVPF 63 111\r": 1, "m=audio 9 UDP/TLS/RTP/SAVPF 0 111 63\r": 8, "useinbandfec=1": 9,
		"a=ssrc-group:FID": 8, "a=ssrc-group:FEC-FR": 8, "flexfec-03/90000": 8, "a=extmap:3 ": 18,
	} {
		if got := strings.Count(answer, want); got != times {
			t.Errorf("the answer has %q %d times, want %d", want, got, times)
		}
	}

	last := strings.LastIndex(stock, "m=video")
	offer, _ = ParseOffer(stock[:last]+
		strings.NewReplacer("rtx/", "x/", "flexfec-03/", "y/", "a=extmap:3", "a=extmap:4").Replace(stock[last:]), PCMU)
	if f := offer.Formats; f.SlotVideo[H264].RTX != 0 || f.SlotFEC != 0 || f.SlotTransportCC[Video] != 0 {
		t.Errorf("one slot differs from the others, and yet they agreed on %+v", f)
	}
}
