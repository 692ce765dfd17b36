package rtc

import (
	"bytes"
	"slices"
	"testing"

	"github.com/pion/rtp"
	"github.com/pion/srtp/v3"
)

func testSecret() (s Secret) {
	for i := range s {
		s[i] = byte(7*i + 1)
	}
	return s
}

// pionClient returns pion's context for what the client of testSecret sends.
func pionClient(t testing.TB) *srtp.Context {
	secret := testSecret()
	c, err := srtp.CreateContext(secret[:keySize], secret[2*keySize:][:saltSize], srtp.ProtectionProfileAeadAes128Gcm)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func TestSRTPMatchesPionAcrossAWrap(t *testing.T) {
	client, server := NewCiphers(testSecret())
	pion := pionClient(t)
	for seq := Seq(30000); seq < 140000; seq += 997 {
		h := Header{Seq: seq, Time: uint32(seq) * 3000, SSRC: 0xdeadbeef, Type: 96, Marker: seq%2 == 0}
		payload, padding := bytes.Repeat([]byte{byte(seq)}, int(seq%MaxPayload)), int(seq%3)*100
		ours := client.SealRTP([]byte("before"), h, payload, padding)[len("before"):]

		plain, _ := (&rtp.Packet{Payload: payload, Header: rtp.Header{
			Version: 2, SequenceNumber: uint16(seq), Timestamp: h.Time, SSRC: h.SSRC, PayloadType: h.Type,
			Marker: h.Marker, Padding: padding > 0, PaddingSize: byte(padding),
		}}).Marshal()
		theirs, err := pion.EncryptRTP(nil, plain, nil)
		if err != nil || !bytes.Equal(ours, theirs) {
			t.Fatalf("packet %d differs from pion's (%v)", seq, err)
		}
		if p, ok := server.OpenRTP(theirs); !ok || p.Header != h || !bytes.Equal(p.Payload, payload) || p.Padding != padding {
			t.Fatalf("opened %+v, %v; want %+v", p.Header, ok, h)
		}
	}
}

func TestSRTCPMatchesPion(t *testing.T) {
	client, server := NewCiphers(testSecret())
	messages := AppendNack(AppendPLI(nil, 1, 2), 1, 2, []Seq{5})
	if got, err := pionClient(t).DecryptRTCP(nil, client.SealRTCP(nil, messages), nil); err != nil || !bytes.Equal(got, messages) {
		t.Errorf("pion opened %x, %v; want %x", got, err, messages)
	}
	sealed, _ := pionClient(t).EncryptRTCP(nil, messages, nil)
	if got, ok := server.OpenRTCP(sealed); !ok || !bytes.Equal(got, messages) {
		t.Errorf("we opened %x, %v; want %x", got, ok, messages)
	}
}

func TestReplayedRTCPIsRefused(t *testing.T) {
	client, server := NewCiphers(testSecret())
	var sealed [][]byte
	for range 100 {
		sealed = append(sealed, client.SealRTCP(nil, AppendPLI(nil, 1, 2)))
	}
	for _, step := range []struct {
		index int
		want  bool
	}{{5, true}, {5, false}, {3, true}, {3, false}, {99, true}, {40, true}, {4, false}} {
		if _, ok := server.OpenRTCP(slices.Clone(sealed[step.index])); ok != step.want {
			t.Errorf("datagram %d: opened = %v, want %v", step.index, ok, step.want)
		}
	}
}

func TestAnyChangedByteIsRefused(t *testing.T) {
	client, server := NewCiphers(testSecret())
	media := client.SealRTP(nil, Header{Seq: 9, SSRC: 1}, []byte("payload"), 3)
	feedback := client.SealRTCP(nil, AppendPLI(nil, 1, 2))
	flip := func(b []byte, i int) []byte { b = slices.Clone(b); b[i%len(b)] ^= 1; return b }
	for i := range max(len(media), len(feedback)) {
		_, mediaOK := server.OpenRTP(flip(media, i))
		_, feedbackOK := server.OpenRTCP(flip(feedback, i))
		if mediaOK || feedbackOK || len(server.sources) > 0 {
			t.Fatalf("byte %d changed: RTP %v, RTCP %v, %d sources remembered", i, mediaOK, feedbackOK, len(server.sources))
		}
	}
}

func TestAPacketCostsNoAllocation(t *testing.T) {
	client, server := NewCiphers(testSecret())
	receiver := NewReceiver(Video, SpeakerFormats)
	payload, buffer, messages, missing := make([]byte, 950), make([]byte, 0, MaxDatagram), make([]byte, 0, 200), make([]Seq, 0, maxGaps)
	h, now, nacks := Header{SSRC: 1, Type: 96}, epoch, 0
	step := func() {
		h.Seq, h.Time, now = h.Seq+2, h.Time+6000, now.Add(Patience/15)
		p, _ := server.OpenRTP(client.SealRTP(buffer, h, payload, 10))
		receiver.Receive(now, p, func(Packet) {})
		request := AppendNack(AppendReceiverReport(messages, 2, receiver.Report(now)), 2, 1, receiver.Missing(now, Patience/10, missing))
		opened, _ := client.OpenRTCP(server.SealRTCP(buffer, request))
		for range Messages(opened) {
			nacks++
		}
	}
	for range 50 {
		step()
	}
	if n := testing.AllocsPerRun(100, step); n != 0 || nacks == 0 {
		t.Errorf("%v allocations a packet, over %d messages", n, nacks)
	}
}

// BenchmarkSeal seals for many listeners in turn, as a relay does, so that their
// state is not in the nearest cache.
func BenchmarkSeal(b *testing.B) {
	const listeners = 1000
	payload, buffer := make([]byte, 950), make([]byte, 0, MaxDatagram)
	header := func(i int) Header { return Header{Seq: Seq(i / listeners), SSRC: SlotSSRC(i/listeners%5, Video)} }
	var ours [listeners]*Cipher
	var pion [listeners]*srtp.Context
	for i := range listeners {
		ours[i], _ = NewCiphers(testSecret())
		pion[i] = pionClient(b)
	}
	b.Run("ours", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			ours[i%listeners].SealRTP(buffer, header(i), payload, 0)
		}
	})
	b.Run("pion", func(b *testing.B) {
		var scratch rtp.Header
		for i := 0; b.Loop(); i++ {
			h := header(i)
			_, _ = pion[i%listeners].EncryptRTP(buffer, append(h.append(buffer, false), payload...), &scratch)
		}
	})
}
