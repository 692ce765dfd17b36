package rtc

import (
	"net/netip"
	"strings"
	"testing"
)

const (
	encodersAudio      = "m=audio 9 UDP/TLS/RTP/SAVPF 111\na=mid:0\na=sendonly\na=rtpmap:111 OPUS/48000/2\n"
	encodersParameters = "a=fmtp:96 profile-level-id=42e01f;packetization-mode=1\n"
	encodersVideo      = "m=video 9 UDP/TLS/RTP/SAVPF 96\na=mid:1\na=sendonly\na=rtpmap:96 H264/90000\na=rtcp-fb:96 nack\n" +
		encodersParameters
)

// encodersOffer has the transport's attributes at the level of the session, and upper case, like OBS's.
var encodersOffer = "v=0\no=- 1 0 IN IP4 127.0.0.1\ns=-\nt=0 0\na=group:BUNDLE 0 1\na=group:LS 0 1\n" +
	"a=setup:actpass\na=ice-ufrag:four\na=ice-pwd:secret\na=fingerprint:sha-256 " + strings.Repeat("AB:", 31) + "AB\n" +
	encodersAudio + encodersVideo

func TestEncodersOffers(t *testing.T) {
	offer, audio, parameters, video := encodersOffer, encodersAudio, encodersParameters, encodersVideo
	for name, c := range map[string]struct {
		old, new, answer string
		noNACK           bool
	}{
		"as it is":              {answer: "a=setup:passive"},
		"from FFmpeg":           {old: "o=-", new: "o=FFmpeg", answer: "a=setup:passive"},
		"starts DTLS":           {old: "actpass", new: "active", answer: "a=setup:passive"},
		"waits for DTLS":        {old: "actpass", new: "passive", answer: "a=setup:active"},
		"would receive too":     {old: "sendonly", new: "sendrecv", answer: "a=recvonly"},
		"audio only":            {old: video, answer: "BUNDLE 0\r"},
		"video only":            {old: audio, answer: "BUNDLE 1\r"},
		"no number of channels": {old: "48000/2", new: "48000", answer: "111 opus"},
		"no H.264 parameters":   {old: parameters, answer: "96 H264"},
		"inactive audio first":  {old: "a=mid:0\na=sendonly", new: "a=mid:0\na=inactive", answer: "BUNDLE 0 1\r"},
		"inactive video last":   {old: "a=mid:1\na=sendonly", new: "a=mid:1\na=inactive", answer: "m=video 0 "},
		"stopped audio first":   {old: "m=audio 9", new: "m=audio 0", answer: "BUNDLE 1\r"},
		"bundle-only video": {
			old: "m=video 9 UDP/TLS/RTP/SAVPF 96", new: "m=video 0 UDP/TLS/RTP/SAVPF 96\na=bundle-only", answer: "m=video 9",
		},
		"a data channel first": {old: audio, new: "m=application 9 UDP/DTLS/SCTP webrtc-datachannel\na=mid:0\n", answer: "BUNDLE 0 1\r"},
		"two fingerprints":     {old: "a=fingerprint", new: "a=fingerprint:sha-1 AB\na=fingerprint", answer: "BUNDLE 0 1\r"},
		"PLI but no NACK":      {old: "96 nack", new: "96 nack pli", answer: "96 nack pli", noNACK: true},
	} {
		o, err := ParseOffer(strings.ReplaceAll(offer, c.old, c.new), Opus)
		if err != nil {
			t.Errorf("%s: %v", name, err)
			continue
		}
		if o.Interleaved != (name == "from FFmpeg") {
			t.Errorf("%s: its audio waits for its video: %v", name, o.Interleaved)
		}
		answer := o.Answer(NewCredentials(), testIdentity(t), netip.AddrPort{}, netip.AddrPort{})
		if !strings.Contains(answer, c.answer) || o.Formats.NoVideoNACK != c.noNACK || o.Slots != [Kinds]int{} {
			t.Errorf("%s: want %q, and got %+v and\n%s", name, c.answer, o.Formats, answer)
		}
	}
}

func TestAnOfferIsReadAlikeHoweverItIsSpaced(t *testing.T) {
	credentials, id := NewCredentials(), testIdentity(t)
	clean, err := ParseOffer(encodersOffer, Opus)
	if err != nil {
		t.Fatal(err)
	}
	for name, offer := range map[string]string{
		"a space after nack, as from pion": strings.ReplaceAll(encodersOffer, "nack\n", "nack \r\n"),
		"blanks at the end of each line":   strings.ReplaceAll(encodersOffer, "\n", " \t\r\n"),
		"two spaces between fields":        strings.ReplaceAll(encodersOffer, " ", "  "),
		"indented lines":                   strings.ReplaceAll(encodersOffer, "\n", "\n  "),
		"empty lines":                      "\n" + strings.ReplaceAll(encodersOffer, "\nm=", "\n\r\nm=") + "\n",
		"no last line break":               strings.TrimSpace(encodersOffer),
		"a session whose name is a space":  strings.ReplaceAll(encodersOffer, "s=-", "s= "),
		"an unknown type of bandwidth":     strings.ReplaceAll(encodersOffer, "a=mid:1", "b=NEW:1\na=mid:1"),
	} {
		o, err := ParseOffer(offer, Opus)
		if err != nil {
			t.Errorf("%s: %v", name, err)
			continue
		}
		var nowhere netip.AddrPort
		_, got, _ := strings.Cut(o.Answer(credentials, id, nowhere, nowhere), "\ns=") // The origin's line is random.
		_, want, _ := strings.Cut(clean.Answer(credentials, id, nowhere, nowhere), "\ns=")
		if o.Formats != clean.Formats || o.Credentials != clean.Credentials || got != want {
			t.Errorf("%s: the formats are %+v, and the answer is\n%s", name, o.Formats, got)
		}
	}
}

// Both of GStreamer's payloaders take 96 unless they are told otherwise.
func TestAnOfferWhoseAudioAndVideoShareAPayloadTypeIsRefused(t *testing.T) {
	for name, offer := range map[string]string{
		"Opus and H.264": strings.ReplaceAll(encodersOffer, "111", "96"),
		"Opus and RTX":   encodersOffer + "a=rtpmap:111 rtx/90000\na=fmtp:111 apt=96\n",
		"Opus and FEC":   encodersOffer + "a=rtpmap:111 flexfec/90000\n",
		"RED and H.264":  strings.ReplaceAll(encodersOffer, "48000/2\n", "48000/2\na=rtpmap:96 red/48000/2\na=fmtp:96 111/111\n"),
	} {
		if _, err := ParseOffer(offer, Opus); err == nil || !strings.Contains(err.Error(), "both audio and video") {
			t.Errorf("%s: the error is %v", name, err)
		}
	}
}
