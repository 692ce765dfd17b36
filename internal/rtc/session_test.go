package rtc

import (
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
)

func testIdentity(t testing.TB) *Identity {
	id, err := NewIdentity()
	if err != nil {
		t.Fatal(err)
	}
	return id
}

func TestOurOfferAndAnswerAgree(t *testing.T) {
	speaker, relay := testIdentity(t), testIdentity(t)
	speakers, relays := NewCredentials(), NewCredentials()
	offer, err := ParseOffer(SpeakerOffer(speakers, speaker), Opus)
	if err != nil {
		t.Fatal(err)
	}
	if offer.Credentials != speakers || offer.Fingerprint != speaker.Fingerprint ||
		offer.Formats != SpeakerFormats || offer.Slots != [Kinds]int{8, 8} {
		t.Errorf("the offer was read as %+v", offer)
	}
	want := Answer{relays, relay.Fingerprint, netip.MustParseAddrPort("[2001:db8::1]:7000")}
	if got, err := ParseAnswer(offer.Answer(relays, relay, want.Addr, netip.MustParseAddrPort("192.0.2.1:1"))); err != nil || got != want {
		t.Errorf("the answer was read as %+v, %v; want %+v", got, err, want)
	}
}

func TestWhichSoundASpeakerSends(t *testing.T) {
	pcmu := SpeakerOffer(NewCredentials(), testIdentity(t))
	both := strings.ReplaceAll(pcmu, "a=rtpmap:0 ", "a=rtpmap:111 opus/48000/2\r\na=rtpmap:0 ")
	for _, c := range []struct {
		name, offer     string
		preferred, want Codec
		slotsTakeOpus   bool
	}{
		{"a synthetic speaker in a real room", pcmu, Opus, PCMU, false},
		{"a browser in a synthetic room", both, PCMU, PCMU, true},
		{"a browser in a real room", both, Opus, Opus, true},
		{"an encoder that has only Opus", strings.Replace(both, "SAVPF 0 97", "SAVPF 111", 1), PCMU, Opus, true},
	} {
		offer, err := ParseOffer(c.offer, c.preferred)
		if err != nil {
			t.Fatalf("%s: %v", c.name, err)
		}
		if _, ok := offer.Formats.SlotType(Opus); offer.Formats.AudioCodec != c.want || ok != c.slotsTakeOpus {
			t.Errorf("%s: agreed on %+v", c.name, offer.Formats)
		}
	}
}

func TestABadOfferSaysWhatIsWrong(t *testing.T) {
	good := SpeakerOffer(NewCredentials(), testIdentity(t))
	for _, c := range []struct{ old, new, want string }{
		{"v=0", "hello", "malformed"},
		{"a=ice-pwd", "a=other", "ice-pwd"},
		{"sha-256", "sha-1", "sha-256"},
		{"a=group:BUNDLE", "a=group:LS", "BUNDLE"},
		{"a=mid", "a=other", "a=mid"},
		{"SAVPF 0", "SAVPF 8", "PCMU"},
		{"H264", "VP9", "no video codec in common"},
		{"42e01f", "f4001f", "Baseline, Main or High"},
		{"m=audio", "m=audio 9 RTP/AVP 0\r\nm=audio", "sections"},
	} {
		if _, err := ParseOffer(strings.ReplaceAll(good, c.old, c.new), PCMU); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("with %q for %q: %v; want an error about %s", c.new, c.old, err, c.want)
		}
	}
}

func TestOnlyTheRightPasswordIsAnswered(t *testing.T) {
	speakers, relays, id := NewCredentials(), NewCredentials(), Transaction{1, 2, 3}
	from := netip.MustParseAddrPort("192.0.2.1:5000")
	binding, ok := ParseBinding(Check(speakers, relays, id))
	if !ok || binding.Ufrag != relays.Ufrag || !binding.Nominates {
		t.Fatalf("the check was read as %+v, %v", binding, ok)
	}
	if _, ok := binding.Answer(NewCredentials(), from); ok {
		t.Error("a check with another password was answered")
	}
	response, _ := binding.Answer(relays, from)
	if got, ok := Checked(response, relays); !ok || got != id {
		t.Errorf("the response was read as %v, %v", got, ok)
	}
	if _, ok := Checked(response, speakers); ok {
		t.Error("a response with another password was believed")
	}
}

type outcome struct {
	cipher *Cipher
	err    error
}

// shake runs a handshake that loses two datagrams of every three, each way.
func shake(t *testing.T, client, server *Identity, expected Fingerprint) (active, passive chan outcome) {
	var ends [2]atomic.Pointer[Handshake]
	to := func(end int) func([]byte) {
		var sent atomic.Int32
		return func(b []byte) {
			if h := ends[end].Load(); sent.Add(1)%3 == 0 && h != nil {
				h.Feed(b)
			}
		}
	}
	active, passive = make(chan outcome, 1), make(chan outcome, 1)
	ends[1].Store(server.Accept(expected, EagerFlights, to(0), func(c *Cipher, err error) { passive <- outcome{c, err} }))
	ends[0].Store(client.Connect(server.Fingerprint, EagerFlights, to(1), func(c *Cipher, err error) { active <- outcome{c, err} }))
	t.Cleanup(func() { ends[0].Load().Close(); ends[1].Load().Close() })
	return active, passive
}

func TestAHandshakeSurvivesLoss(t *testing.T) {
	speaker := testIdentity(t)
	active, passive := shake(t, speaker, testIdentity(t), speaker.Fingerprint)
	client, server := <-active, <-passive
	if client.err != nil || server.err != nil {
		t.Fatal(client.err, server.err)
	}
	if p, ok := server.cipher.OpenRTP(client.cipher.SealRTP(nil, Header{}, []byte("hello"), 0)); !ok || string(p.Payload) != "hello" {
		t.Error("the two ends have different keys")
	}
}

func TestAnotherCertificateIsRefused(t *testing.T) {
	_, passive := shake(t, testIdentity(t), testIdentity(t), testIdentity(t).Fingerprint)
	if server := <-passive; server.err == nil || !strings.Contains(server.err.Error(), "fingerprint") {
		t.Errorf("the handshake ended with %v", server.err)
	}
}

// BenchmarkHandshake times both ends of a handshake together. Run it with -cpu 1 to get their CPU time.
func BenchmarkHandshake(b *testing.B) {
	client, _ := NewIdentity()
	server, _ := NewIdentity()
	b.ReportAllocs()
	for b.Loop() {
		toClient, toServer, done := make(chan []byte, inboxSize), make(chan []byte, inboxSize), make(chan error, 2)
		finish := func(_ *Cipher, err error) { done <- err }
		passive := server.Accept(client.Fingerprint, EagerFlights, func(d []byte) { toClient <- d }, finish)
		active := client.Connect(server.Fingerprint, EagerFlights, func(d []byte) { toServer <- d }, finish)
		for ended := 0; ended < 2; {
			select {
			case d := <-toClient:
				active.Feed(d)
			case d := <-toServer:
				passive.Feed(d)
			case err := <-done:
				if ended++; err != nil {
					b.Fatal(err)
				}
			}
		}
		passive.Close()
	}
}

// BenchmarkSignaling times the SDP of one connection at both ends.
func BenchmarkSignaling(b *testing.B) {
	id, err := NewIdentity()
	if err != nil {
		b.Fatal(err)
	}
	ours, addr := NewCredentials(), netip.MustParseAddrPort("10.0.0.1:7000")
	text := SpeakerOffer(ours, id)
	b.Run("offer", func(b *testing.B) {
		for b.Loop() {
			SpeakerOffer(ours, id)
		}
	})
	b.Run("answer", func(b *testing.B) {
		for b.Loop() {
			offer, err := ParseOffer(text, PCMU)
			if err != nil {
				b.Fatal(err)
			}
			offer.Answer(ours, id, addr, addr)
		}
	})
}
