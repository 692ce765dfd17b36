package speaker

import (
	"math/rand/v2"
	"testing"

	"kiteline.dev/kiteline/internal/rtc"
)

func TestALonePacketIsCopiedOnlyUnderHeavyLoss(t *testing.T) {
	for oneIn, want := range map[int]bool{1000: false, 50: false, 20: true, 7: true} {
		u := newUplink(rand.New(rand.NewPCG(1, 1)))
		if !u.copies() {
			t.Error("a link of which nothing is known is trusted")
		}
		for sent := 1; sent <= 120; sent++ {
			u.streams[rtc.Video].packets++
			u.learn(rtc.Reception{SSRC: rtc.VideoSSRC, Newest: uint32(sent), Lost: int32(sent / oneIn)})
		}
		if u.copies() != want {
			t.Errorf("losing one in %d, copies is %v", oneIn, !want)
		}
	}
}
