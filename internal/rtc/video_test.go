package rtc

import (
	"bytes"
	"net/netip"
	"regexp"
	"strings"
	"testing"
)

func TestWhichVideoCodecsAreAgreed(t *testing.T) {
	const h264, vp8, rtx = "a=rtpmap:96 H264/90000", "a=rtpmap:120 VP8/90000", "a=rtpmap:124 rtx/90000\r\na=fmtp:124 apt=120"
	id := testIdentity(t)
	ours := SpeakerOffer(NewCredentials(), id)
	browser := strings.ReplaceAll(ours, h264, vp8+"\r\n"+rtx+"\r\n"+h264)
	for _, c := range []struct {
		name, offer string
		preferred   Codec
		uplink      string // the answer's payload types
	}{
		{"both, in a real room", browser, VP8, "120 124 96 98"},
		{"both, in a synthetic room", browser, H264, "96 120 124 98"},
		{"only VP8", strings.ReplaceAll(browser, "H264", "VP9"), H264, "120 124 98"},
		{"Main", strings.ReplaceAll(ours, "42e01f", "4D401F"), VP8, "96 98"},
		{"High", strings.ReplaceAll(ours, "42e01f", "640c1f"), VP8, "96 98"},
		{"no profile", strings.ReplaceAll(ours, ";profile-level-id=42e01f", ""), VP8, "96 98"},
	} {
		offer, err := ParseOffer(c.offer, Opus)
		if err != nil {
			t.Fatalf("%s: %v", c.name, err)
		}
		offer.PreferredVideo = c.preferred
		answer := offer.Answer(NewCredentials(), id, netip.MustParseAddrPort("192.0.2.1:1"), netip.MustParseAddrPort("192.0.2.1:1"))
		if got := regexp.MustCompile(`m=video 9 \S+ ([\d ]+)`).FindStringSubmatch(answer)[1]; got != c.uplink {
			t.Errorf("%s: the answer lists %s, want %s", c.name, got, c.uplink)
		}
		for _, codec := range VideoCodecs {
			if f := &offer.Formats; f.SlotVideo.Has(codec) != f.Camera.Has(codec) {
				t.Errorf("%s: %v is agreed in one direction only", c.name, codec)
			}
		}
	}
}

func TestEveryFormOfVP8DescriptorIsMadePlain(t *testing.T) {
	for _, descriptor := range [][]byte{
		{0x10}, {0x90, 0}, {0x90, 0x80, 0x11}, {0x90, 0x80, 0x81, 0x11}, {0x90, 0x10, 0x01}, {0x90, 0xf0, 0x81, 0x11, 0x21, 0x41},
	} {
		for tag, key := range map[byte]bool{0x50: true, 0x51: false} {
			payload := append(bytes.Clone(descriptor), tag, 7)
			if plain := AppendPlainVP8(nil, payload); !bytes.Equal(plain, []byte{0x10, tag, 7}) || StartsKeyframe(VP8, payload) != key {
				t.Errorf("%x became %x; keyframe: %v", payload, plain, StartsKeyframe(VP8, payload))
			}
			if payload[0]++; StartsKeyframe(VP8, payload) {
				t.Errorf("%x starts a later partition, and was taken for a keyframe", payload)
			}
		}
	}
}
