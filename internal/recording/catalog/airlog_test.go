package catalog

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// The host is on air throughout, and pauses their camera once. A guest is then muted as often as a room's quotas allow.
func TestTheLongestAirLogFitsInAPackAndLeavesOlderMediaUnverified(t *testing.T) {
	at := func(second uint64) clock.Time {
		return clock.Time(1_800_000_000e9).Add(time.Duration(second) * 10 * time.Second)
	}
	ended := func(who room.Speaker, since, version uint64) room.Revocation {
		x := room.Revocation{Version: version, Speaker: who, Since: since, FirstSince: 1, OnAirAt: at(since)}
		x.Cutoff.At = at(version)
		x.Position, x.Cutoff.Sources = room.Position{Relayed: at(version), Mixer: 1 << 20, Composed: 1 << 30}, [2]uint64{100, 101}
		return x
	}
	for mutes, whole := range map[uint64]bool{10_000: true, 163_840: false} {
		air := room.AirLog{Whole: true, Pauses: []room.VideoPause{{Version: 4, Speaker: room.Host, From: at(2), To: at(4)}}}
		for i := range mutes {
			air.Revocations = append(air.Revocations, ended(2, 10+2*i, 11+2*i))
		}
		last := ended(room.Host, 1, 12+2*mutes)
		air.Revocations = append(air.Revocations, last)
		b := pack.NewBuilder(feed.PackID{})
		ref := AddAirLog(b, pack.Label{Room: "show", Kind: pack.AirLog}, air)
		var saved room.AirLog
		if err := json.Unmarshal(pack.Slice(slices.Concat(b.Finish().Chunks...), ref), &saved); err != nil || ref.Size > pack.MaxSize/2 {
			t.Fatalf("the log of %d mutes takes %d bytes: %v", mutes, ref.Size, err)
		}
		t.Logf("%d mutes: %d are kept, in %d bytes", mutes, len(saved.Revocations)-1, ref.Size)
		if saved.Whole != whole || len(saved.Revocations) < 10_000 || saved.Revocations[len(saved.Revocations)-1] != last {
			t.Errorf("of %d mutes it keeps %d, and is whole: %v", mutes, len(saved.Revocations), saved.Whole)
		}
		paused := room.Evidence{Speaker: room.Host, Video: true, Sent: at(3), Earliest: at(3), Capture: at(3), Latest: at(3)}
		if got, want := saved.Judge(&last, paused), map[bool]room.Verdict{true: room.OffAir, false: room.Unverified}[whole]; got != want {
			t.Errorf("after %d mutes, a frame from under the first pause is %v, want %v", mutes, got, want)
		}
	}
}
