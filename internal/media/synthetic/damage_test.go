package synthetic

import (
	"slices"
	"testing"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/recording/feed"
)

func TestEveryByteOfACamerasFrameCounts(t *testing.T) {
	for _, p := range profiles {
		shot, payloads := NewCamera(p, 1).Capture(1)
		decodes := func(payloads [][]byte) bool {
			decoded, err := NewEngine(p).NewVideoDecoder().Decode(media.H264, payloads)
			return err == nil && decoded.(*picture).FrameTag == shot.FrameTag
		}
		if !decodes(payloads) {
			t.Fatalf("%s: an intact frame does not decode", p)
		}
		for i, payload := range payloads {
			cut := slices.Clone(payloads)
			if cut[i] = payload[:len(payload)-1]; decodes(cut) {
				t.Errorf("%s: payload %d may lose its last byte", p, i)
			}
			for j := range payload {
				payload[j] ^= 1
				if _, at := readOpening(payloads[0]); checksumOf(payloads, at).Intact(0) {
					t.Errorf("%s: byte %d of payload %d may change", p, j, i)
				}
				payload[j] ^= 1
			}
		}
		last := len(payloads) - 1
		if decodes(payloads[:last]) {
			t.Errorf("%s: the last payload may be left out", p)
		}
		if payloads[last-1], payloads[last] = payloads[last], payloads[last-1]; decodes(payloads) {
			t.Errorf("%s: two payloads may change places", p)
		}
	}
}

func TestAPartDecodesOnlyWithASoundInitSection(t *testing.T) {
	part, sound := show(t, feed.Thin)[0], NewEngine(feed.Thin).Init()
	read := func(section []byte) error {
		var r Reader
		r.UseInit(section)
		_, err := r.Read(part)
		return err
	}
	if err := read(sound); err != nil {
		t.Fatal(err)
	}
	otherRate, err := media.InitSection(sequenceParameters(thin.feed.width, thin.feed.height), pictureParameters, 48000, 16, longestFrame)
	if err != nil {
		t.Fatal(err)
	}
	for name, section := range map[string][]byte{
		"none": nil, "garbage": noise[:len(sound)], "cut short": sound[:len(sound)-1],
		"of another profile": NewEngine(feed.Standard).Init(), "of another sample rate": otherRate,
	} {
		if read(section) == nil {
			t.Errorf("%s: the part decodes", name)
		}
	}
}
