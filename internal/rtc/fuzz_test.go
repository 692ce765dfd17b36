package rtc

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"
)

// FuzzDatagram is anyone's garbage on the port.
func FuzzDatagram(f *testing.F) {
	client, server := NewCiphers(testSecret())
	credentials := NewCredentials()
	f.Add(Check(credentials, credentials, Transaction{}))
	f.Add(client.SealRTP(nil, Header{SSRC: 1}, []byte("payload"), 4))
	f.Add(client.SealRTCP(nil, AppendPLI(nil, 1, 2)))
	f.Fuzz(func(_ *testing.T, b []byte) {
		Classify(b)
		Checked(slices.Clone(b), credentials)
		if binding, ok := ParseBinding(slices.Clone(b)); ok {
			binding.Answer(credentials, netip.MustParseAddrPort("192.0.2.1:1"))
		}
		server.OpenRTP(slices.Clone(b))
		server.OpenRTCP(slices.Clone(b))
	})
}

// FuzzPackets is a seated speaker's garbage, which has the right keys.
func FuzzPackets(f *testing.F) {
	media, second := Header{Seq: 1, SSRC: 1, Type: 96}, Header{Seq: 2, SSRC: 1, Type: 96}
	var parity FEC
	parity.Add(media, []byte("one"), 0)
	parity.Add(second, []byte("two"), 0)
	f.Add(clearPacket(Header{Type: 98}, parity.Take()).raw, clearPacket(media, []byte("one")).raw,
		clearPacket(Header{Seq: 4, SSRC: 1, Type: 97}, AppendRED(nil, 0, []byte("now"), REDBlock{[]byte("then"), 4})).raw)
	f.Fuzz(func(t *testing.T, a, b, c []byte) {
		var arrivals Arrivals
		r, now, seen := NewReceiver(Video, SpeakerFormats), epoch, map[Seq]bool{}
		for _, raw := range [][]byte{a, b, c, b, a} {
			if len(raw) < headerSize {
				continue
			}
			p, ok := parse(raw, Seq(be.Uint16(raw[2:])))
			if now = now.Add(30 * ms); !ok {
				continue
			}
			arrivals.Record(now, p, 1)
			r.Receive(now, p, func(p Packet) {
				if seen[p.Seq] {
					t.Errorf("packet %d came up twice", p.Seq)
				}
				seen[p.Seq] = true
				StartsKeyframe(H264, p.Payload)
				if StartsKeyframe(VP8, p.Payload) != StartsKeyframe(VP8, AppendPlainVP8(nil, p.Payload)) {
					t.Errorf("the plain form of VP8 payload %x is read differently", p.Payload)
				}
			})
			missing := r.Missing(now, 50*ms, nil)
			if !slices.IsSorted(missing) || len(missing) > maxGaps+1 {
				t.Errorf("asked for %v", missing)
			}
			AppendNack(AppendReceiverReport(arrivals.AppendFeedback(nil, 1, 2), 1, r.Report(now)), 1, 2, missing)
		}
	})
}

func FuzzMessages(f *testing.F) {
	f.Add(AppendNack(AppendReceiverReport(AppendSenderReport(nil, 1, Reading{}), 1, Reception{}), 1, 2, []Seq{1, 3}))
	f.Fuzz(func(t *testing.T, b []byte) {
		for m := range Messages(b) {
			if trip, ok := m.Reception.RTT(epoch); ok && trip < 0 {
				t.Errorf("a round trip of %v", trip)
			}
		}
	})
}

func FuzzOffer(f *testing.F) {
	id, credentials := testIdentity(f), NewCredentials()
	f.Add(SpeakerOffer(credentials, id))
	f.Fuzz(func(_ *testing.T, text string) {
		_, _ = ParseAnswer(text)
		if offer, err := ParseOffer(text, Opus); err == nil {
			offer.Answer(credentials, id, netip.AddrPort{}, netip.AddrPort{})
		}
	})
}

// FuzzFrames is anyone's garbage on the port for ICE over TCP.
func FuzzFrames(f *testing.F) {
	f.Add([]byte{0, 2, 'h', 'i', 0, 0, 0xFF, 0xFF})
	f.Fuzz(func(t *testing.T, stream []byte) {
		var again []byte
		for r, buffer := bytes.NewReader(stream), make([]byte, MaxDatagram); ; {
			frame, err := readFrame(r, buffer)
			if err != nil {
				break
			}
			again = append(be.AppendUint16(again, uint16(len(frame))), frame...)
		}
		if !bytes.HasPrefix(stream, again) {
			t.Errorf("the frames of %x make %x", stream, again)
		}
	})
}
