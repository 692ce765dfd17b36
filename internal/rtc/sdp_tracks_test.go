package rtc

import (
	"strings"
	"testing"
)

// RFC 9725, section 4.4.3, has a server refuse the whole of an offer of which it cannot take a part.
func TestAnOfferThatSendsTwoTracksOfAKindIsRefused(t *testing.T) {
	first := strings.ReplaceAll(strings.Replace(encodersOffer, "BUNDLE 0 1", "BUNDLE 0 1 2", 1), "a=sendonly", "a=sendonly\na=msid:show one")
	for kind, section := range map[Kind]string{
		Audio: "m=audio 9 UDP/TLS/RTP/SAVPF 111 0\na=mid:2\na=rtpmap:111 opus/48000/2\n",
		Video: strings.NewReplacer("mid:1", "mid:2", "a=sendonly\n", "").Replace(encodersVideo),
	} {
		for lines, want := range map[string]string{
			"a=sendonly\n":                                "refused",
			"a=sendrecv\na=msid:show two\n":               "refused",
			"a=msid:show two\n":                           "refused",
			"a=sendrecv\na=ssrc:7 msid:show two\n":        "refused",
			"a=sendrecv\na=msid:- two\n":                  "a doubtful slot", // as from a browser's addTransceiver with no track
			"a=sendrecv\na=msid:LDEvSRlMqyNZKsmT dummy\n": "a doubtful slot", // as from pion's AddTransceiverFromKind
			"a=recvonly\na=msid:show two\n":               "a slot",
			"a=inactive\na=msid:show two\n":               "unused",
		} {
			got := "unused"
			switch o, err := ParseOffer(first+section+lines, Opus); {
			case err != nil && strings.Contains(err.Error(), "more than one "+kind.String()+" track"):
				got = "refused"
			case err != nil:
				got = err.Error()
			case o.Slots[kind] == 1 && o.CheckIngest() != nil:
				got = "a doubtful slot"
			case o.Slots[kind] == 1:
				got = "a slot"
			}
			if got != want {
				t.Errorf("a second %v section with %q is %s, want %s", kind, lines, got, want)
			}
		}
	}
}
