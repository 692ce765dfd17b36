package rtc

import (
	"strings"
	"testing"

	"kiteline.dev/kiteline/internal/lab/knownbug"
)

// RFC 9725, section 4.4.3, has a server refuse the whole of an offer of which it cannot take a part.
func TestAnOfferThatSendsTwoAudioTracksIsRefused(t *testing.T) {
	bug := knownbug.Expect(t, "An offer's second audio or video track is dropped in silence")
	offer := strings.Replace(encodersOffer, "BUNDLE 0 1", "BUNDLE 0 1 2", 1) + strings.Replace(encodersAudio, "mid:0", "mid:2", 1)
	if o, err := ParseOffer(offer, Opus); err == nil {
		if carried := o.mids(); len(carried) != 2 {
			t.Fatalf("the sections %v are carried", carried)
		}
		bug.Errorf("the offer is accepted without its third section")
	}
}
