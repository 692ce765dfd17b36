package relay

import (
	"errors"
	"testing"

	"kiteline.dev/kiteline/internal/node"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// Control has judged such an offer as one for a relay that knows the speaker's clients.
func TestARestartedRelayRefusesAnOfferForItsEarlierRun(t *testing.T) {
	r := &relay{node: &node.Node{Run: 2}}
	if _, err := r.answer(t.Context(), trunk.Offer{Run: 1}); !errors.Is(err, trunk.ErrNotHere) {
		t.Errorf("it answers with %v", err)
	}
}
