package rtc

import (
	"net/netip"
	"strings"
	"testing"
)

func TestEncodersOffers(t *testing.T) {
	// The offer has the transport's attributes at the level of the session, and upper case, like OBS's.
	fingerprint := strings.Repeat("AB:", 31) + "AB"
	const audio = "m=audio 9 UDP/TLS/RTP/SAVPF 111\na=mid:0\na=sendonly\na=rtpmap:111 OPUS/48000/2\n"
	const parameters = "a=fmtp:96 profile-level-id=42e01f;packetization-mode=1\n"
	const video = "m=video 9 UDP/TLS/RTP/SAVPF 96\na=mid:1\na=sendonly\na=rtpmap:96 H264/90000\na=rtcp-fb:96 nack\n" + parameters
	offer := "v=0\no=- 1 0 IN IP4 127.0.0.1\ns=-\nt=0 0\na=group:BUNDLE 0 1\na=group:LS 0 1\n" +
		"a=setup:actpass\na=ice-ufrag:four\na=ice-pwd:secret\na=fingerprint:sha-256 " + fingerprint + "\n" + audio + video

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
