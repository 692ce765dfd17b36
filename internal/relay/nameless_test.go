package relay

import (
	"testing"

	"kiteline.dev/kiteline/internal/knownbug"
)

// A complaint is the Errorf of a test or of a known bug.
type complaint func(format string, args ...any)

func TestABacklogOfAClientWithNoNameIsSavedThoughItIsCutShort(t *testing.T) {
	cutBacklogShort(t, "", knownbug.Expect(t, "Speech that a mute overtakes is lost if nothing proves its age").Errorf)
}

func TestABacklogOfAClientWithNoNameIsSavedThoughItHangsUp(t *testing.T) {
	hangUpAfterAReturn(t, "", knownbug.Expect(t, "Speech that a mute overtakes is lost if nothing proves its age").Errorf)
}

func TestHeldPacketsOfAClientWithNoNameAreSavedOnceItHasMoved(t *testing.T) {
	leaveHeldPacketsBehind(t, "", knownbug.Expect(t, "Speech that nothing dates after an unmute is dropped").Errorf)
}
