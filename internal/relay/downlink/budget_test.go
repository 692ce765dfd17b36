package downlink

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/rtc"
)

func TestTheBudgetFollowsTheRateOfTheMedia(t *testing.T) {
	for _, packetsPerTick := range []int{1, 4, 50} {
		var b budget
		media, repair := 0, 0
		for tick := range 3000 {
			b.age(20 * time.Millisecond)
			b.media += float32(packetsPerTick * rtc.MaxPayload)
			if media += packetsPerTick; tick == 1000 {
				media, repair = 0, 0
			}
			for ; b.allows(videoShare); repair++ {
				b.spend(rtc.MaxPayload)
			}
		}
		if share := float64(repair) / float64(media); share < videoShare-0.02 || share > videoShare+0.02 {
			t.Errorf("with %d packets a tick, a listener who NACKs everything got %.2f of them again", packetsPerTick, share)
		}
	}
}
