package relay

import "testing"

// Two connections that name no client may be from two devices, so neither's clock dates the other's packets. The quarantine gets those.

func TestABacklogOfAClientWithNoNameIsSavedThoughItIsCutShort(t *testing.T) {
	cutBacklogShort(t, "")
}

func TestABacklogOfAClientWithNoNameIsSavedThoughItHangsUp(t *testing.T) {
	hangUpAfterAReturn(t, "")
}

func TestHeldPacketsOfAClientWithNoNameAreSavedOnceItHasMoved(t *testing.T) {
	leaveHeldPacketsBehind(t, "")
}
