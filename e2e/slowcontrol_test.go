package e2e

import (
	"path/filepath"
	"testing"

	"kiteline.dev/kiteline/internal/lab/knownbug"
	"kiteline.dev/kiteline/internal/lab/report"
)

const announceGap = "the longest time between two announcements, in ms"

// runWithSlowControl runs six rooms through the rest of a scenario, and fails on whatever no fault excuses.
func runWithSlowControl(t *testing.T, rest string) report.Report {
	path := filepath.Join(t.TempDir(), "report.json")
	_, output := runLab(t, "run", writeScenario(t, `
seed: 1
profile: thin
ramp: 2s
duration: 35s
cluster: {control: 3, relay: 3, mixer: 2, store: 3, edge: 2}
rooms:
  - name: talk
    count: 6
    speakers: {3: 1, 4: 1}
    talking: 0.8
    link: {loss: 0.01, delay: 40ms, jitter: 10ms}
    seat_ops: {join: 4, leave: 2, kick: 2, mute: 3, unmute: 16, racing: 0.2}
    viewers: {total: 30, zipf: 0.5, stay: 10s, arrive_over: 2s}
`+rest), "--dir", t.TempDir(), "--report", path)
	return demandValidRun(t, path, output)
}

//e2e:cores 3
func TestASlowControlDiskAndADeathHoldNoFeedForOver3s(t *testing.T) {
	bug := knownbug.ExpectByChance(t, "While the ledger needs a slow disk, changes and first pictures are late")
	r := runWithSlowControl(t, `faults:
  - {at: 2s, do: slow_disk, node: "control:leader", by: 200ms, for: 30s}
  - {at: 10s, do: kill, node: "control:leader", for: 15s}
`)
	if r.HoldMax > 3000 {
		t.Errorf("a picture held for %.0f ms", r.HoldMax)
	}
	bug.Measure("a seat change at p99, in ms", r.SeatChange.P99, 1000, 5000)
	bug.Measure("a first picture at p99, in ms", r.FirstPicture.P99, 2000, 6000)
	bug.Measure("the most that a viewer was behind, in ms", r.BehindLiveMax, 4000, 8000)
	expectOnly(t, bug, r, "seat_order", "live", "hold")
}

//e2e:cores 3
func TestAColdStartOnSlowDisksHoldsNoFeedForOver3s(t *testing.T) {
	bug := knownbug.Expect(t, "A cold start takes as long as some 130 syncs of a control disk")
	r := runWithSlowControl(t, `faults:
  - {at: 1s, do: slow_disk, node: ["control:0", "control:1", "control:2"], by: 50ms, for: 26s}
  - {at: 2s, do: kill, node: ["control:0", "control:1", "control:2"], for: 1s}
`)
	bug.Measure(announceGap, r.AnnounceGapMax, 1000+3000, 14_000) // The nodes are down for 1 s, and the syncs take about 7.
	expectOnly(t, bug, r, "seat_order", "live", "hold")
}

//e2e:cores 3
func TestARestartBesideACrawlingDiskHoldsNoFeedForOver3s(t *testing.T) {
	bug := knownbug.ExpectByChance(t, "A restart beside a crawling control disk stops the ledger until that is mended")
	r := runWithSlowControl(t, `faults:
  - {at: 1s, do: slow_disk, node: "control:1", by: 2500ms, for: 19s}
  - {at: 10s, do: kill, node: "control:2", for: 1s}
`)
	bug.Measure(announceGap, r.AnnounceGapMax, 1000+3000, 19_000) // The node is down for 1 s, and the disk is mended 10 s after its death.
}

// It starves a small cell harder than scenarios/sluggish.yaml does a large one.
//
//e2e:cores 4
func TestStarvedControlNodesAnnounceEvery3s(t *testing.T) {
	bug := knownbug.ExpectByChance(t, "With all control nodes starved, feeds may hold for longer than 3 s")
	r := runWithSlowControl(t, `cpus: {control: 1}
faults:
  - {at: 8s, do: starve, node: ["control:0", "control:1", "control:2"], share: 0.97, for: 15s}
`)
	bug.Measure(announceGap, r.AnnounceGapMax, 3000, 18_000) // The nodes are starved for 15 s.
}
