package rtc

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"
)

// costlyOffer returns an offer of about that size, nearly all of it H.264 formats that don't match.
func costlyOffer(t testing.TB, size int) string {
	good := SpeakerOffer(NewCredentials(), testIdentity(t))
	const filler = "a=rtpmap:99 H264/90000\r\n"
	return strings.Replace(good, "a=rtpmap:96 ", strings.Repeat(filler, (size-len(good))/len(filler))+"a=rtpmap:96 ", 1)
}

func TestOversizedOffersAreRefusedUnparsed(t *testing.T) {
	good := SpeakerOffer(NewCredentials(), testIdentity(t))
	for want, offer := range map[string]string{
		"bytes, and may have 196608": costlyOffer(t, 454_000),
		"more than 6000 lines":       good + strings.Repeat("a=x\r\n", maxLines),
		"bytes, and may have 2048":   good + "m=audio 9 RTP/AVP" + strings.Repeat(" 0", 1024) + "\r\n",
		"more than 24 media":         good + strings.Repeat("m=audio 9 RTP/AVP 0\r\n", 7),
	} {
		if _, err := ParseOffer(offer, Opus); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%v; want an error about %q", err, want)
		}
	}
}

func TestRepeatedFormatsAreReadOnce(t *testing.T) {
	offer, err := ParseOffer(costlyOffer(t, 130_000), Opus)
	if err != nil {
		t.Fatal(err)
	}
	if formats := offer.sections[Video].formats; len(formats) != 3 || offer.Formats != SpeakerFormats {
		t.Errorf("the video section was read as %v", formats)
	}
}

// BenchmarkOffer parses and answers our own offer, the costliest that is allowed, and one that is not.
func BenchmarkOffer(b *testing.B) {
	id := testIdentity(b)
	for _, size := range []int{8_000, 140_000, 454_000} {
		text := costlyOffer(b, size)
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			for b.Loop() {
				if offer, err := ParseOffer(text, Opus); err == nil {
					offer.Answer(Credentials{}, id, netip.AddrPort{}, netip.AddrPort{})
				}
			}
		})
	}
}
