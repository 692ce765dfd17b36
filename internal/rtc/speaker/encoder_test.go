package speaker

import (
	"testing"

	"kiteline.dev/kiteline/internal/rtc"
)

func TestAnEncodersOfferSaysWhetherItsAudioIsPrompt(t *testing.T) {
	identity, err := rtc.NewIdentity()
	if err != nil {
		t.Fatal(err)
	}
	for _, prompt := range []bool{false, true} {
		s := &speaker{Config: Config{Encoder: &Encoder{PromptAudio: prompt}}}
		sent := s.offerTo("relay", encoderClient.formats.Offer(rtc.NewCredentials(), identity))
		if got, err := rtc.ParseOffer(sent.SDP, rtc.Opus); err != nil || got.PromptAudio != prompt || !sent.Muxed {
			t.Errorf("with PromptAudio %v, the offer is %+v: %v", prompt, sent, err)
		}
	}
}
