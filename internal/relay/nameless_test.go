package relay

import "testing"

func TestABacklogOfAClientWithNoNameIsSavedThoughItIsCutShort(t *testing.T) {
	cutBacklogShort(t, "")
}

func TestABacklogOfAClientWithNoNameIsSavedThoughItHangsUp(t *testing.T) {
	hangUpAfterAReturn(t, "")
}

func TestHeldPacketsOfAClientWithNoNameAreSavedOnceItHasMoved(t *testing.T) {
	leaveHeldPacketsBehind(t, "")
}
