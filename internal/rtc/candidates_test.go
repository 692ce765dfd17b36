package rtc

import (
	"net/netip"
	"strings"
	"testing"
)

func TestAnAnswerOffersEveryPublicAddress(t *testing.T) {
	id := testIdentity(t)
	offer, err := ParseOffer(SpeakerFormats.Offer(NewCredentials(), id), PCMU)
	if err != nil {
		t.Fatal(err)
	}
	udp, tcp := netip.MustParseAddrPort("192.0.2.1:7002"), netip.MustParseAddrPort("192.0.2.1:7001")
	answer := offer.Answer(NewCredentials(), id, udp, tcp, netip.MustParseAddr("2001:db8::1"))
	const want = "a=candidate:1 1 udp 2130706431 192.0.2.1 7002 typ host\r\n" +
		"a=candidate:2 1 tcp 1671430143 192.0.2.1 7001 typ host tcptype passive\r\n" +
		"a=candidate:3 1 udp 2130706175 2001:db8::1 7002 typ host\r\n" +
		"a=candidate:4 1 tcp 1671429887 2001:db8::1 7001 typ host tcptype passive\r\n" +
		"a=end-of-candidates\r\n"
	if got, err := ParseAnswer(answer); err != nil || got.Addr != udp || !strings.Contains(answer, want) {
		t.Errorf("our own speaker takes %v (%v) from this answer:\n%s", got.Addr, err, answer)
	}
}
