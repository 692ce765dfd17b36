package packetlog

import (
	"reflect"
	"testing"

	"pgregory.net/rapid"

	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

func TestARunIsCopiedAsIfEachPacketWereAppended(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		byRuns, byPackets := History{pool: new(Pool), unmarked: noCaptures}, History{pool: new(Pool), unmarked: noCaptures}
		var now clock.Time
		for range rapid.IntRange(1, 5).Draw(t, "runs") {
			now += clock.Time(rapid.Int64Range(1, int64(2*Overdue)).Draw(t, "gap"))
			var run trunk.Run
			for range rapid.IntRange(0, 40).Draw(t, "packets") {
				p := trunk.Packet{Video: rapid.Bool().Draw(t, "video"), Payload: make([]byte, rapid.IntRange(0, 1500).Draw(t, "size"))}
				p.Key, p.Capture = p.Video && rapid.Bool().Draw(t, "key"), clock.Time(rapid.Int64Range(0, int64(now)).Draw(t, "capture"))
				run.Records = p.Append(run.Records)
			}
			run.Records = run.Records[:max(0, len(run.Records)-rapid.IntRange(0, 1).Draw(t, "torn"))]
			byRuns.appendCopies(now, run.Records)
			for p := range run.Packets() {
				byPackets.Append(now, &p)
			}
		}
		if !reflect.DeepEqual(byRuns, byPackets) {
			t.Fatalf("the histories differ, and end at %d and %d", byRuns.end, byPackets.end)
		}
	})
}
