package relay

import (
	"testing"
)

// A complaint is the Errorf of a test or of a known bug.
type complaint func(format string, args ...any)

func TestABacklogOfAClientWithNoNameIsSavedThoughItIsCutShort(t *testing.T) {
	cutBacklogShort(t, "", t.Errorf)
}

func TestABacklogOfAClientWithNoNameIsSavedThoughItHangsUp(t *testing.T) {
	hangUpAfterAReturn(t, "", t.Errorf)
}

func TestHeldPacketsOfAClientWithNoNameAreSavedOnceItHasMoved(t *testing.T) {
	leaveHeldPacketsBehind(t, "", t.Errorf)
}
