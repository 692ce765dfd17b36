package leftover

import (
	"testing"

	"kiteline.dev/kiteline/internal/room"
)

func TestAPrimarysOffsetOutlastsAnyNumberOfStandbys(t *testing.T) {
	r := newRig(t)
	for n := range int64(3 * room.MaxSources) {
		standby := uint64(2 + n)
		r.Watermark(1, frameTime(n))
		r.Watermark(standby, frameTime(n))
		r.cut(Cut{})
		if got := r.last.Offsets; got.Of(1) != frameTime(n) || got.Of(standby) != frameTime(n) || len(got) > room.MaxSources {
			t.Fatalf("with standby %d, the offsets are %v", n+1, got)
		}
	}
}
