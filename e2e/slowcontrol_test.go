package e2e

import (
	"path/filepath"
	"testing"

	"kiteline.dev/kiteline/internal/lab/knownbug"
	"kiteline.dev/kiteline/internal/lab/report"
)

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
	return demandNoWrongAnswer(t, path, output)
}

//e2e:cores 3
func TestASlowControlDiskAndADeathHoldNoFeedForOver3s(t *testing.T) {
	bug := knownbug.ExpectByChance(t, "While the ledger needs a slow disk, changes and first pictures are late")
	r := runWithSlowControl(t, `faults:
  - {at: 2s, do: slow_disk, node: "control:leader", by: 200ms, for: 30s}
  - {at: 10s, do: kill, node: "control:leader", for: 15s}
`)
	t.Logf("announcements were up to %.0f ms apart, and a picture held for %.0f ms", r.AnnounceGapMax, r.HoldMax)
	if r.Valid && r.HoldMax > 3000 {
		t.Error("a picture held for over 3 s")
	}
	expectOnly(t, bug, r, "seat_order", "live", "hold")
}

//e2e:cores 3
func TestAColdStartOnSlowDisksHoldsNoFeedForOver3s(t *testing.T) {
	bug := knownbug.ExpectByChance(t, "A cold start takes as long as some 130 syncs of a control disk")
	r := runWithSlowControl(t, `faults:
  - {at: 1s, do: slow_disk, node: ["control:0", "control:1", "control:2"], by: 50ms, for: 26s}
  - {at: 2s, do: kill, node: ["control:0", "control:1", "control:2"], for: 1s}
`)
	if t.Logf("announcements were up to %.0f ms apart", r.AnnounceGapMax); r.Valid && r.AnnounceGapMax > 20_000 {
		t.Error("the feeds held for over twice as long as the syncs explain")
	} else if r.AnnounceGapMax > 1000+3000 {
		bug.Errorf("announcements were up to %.0f ms apart, of which the nodes were down for 1,000", r.AnnounceGapMax)
	}
	expectOnly(t, bug, r, "seat_order", "live", "hold")
}

//e2e:cores 3
func TestARestartBesideACrawlingDiskHoldsNoFeedForOver3s(t *testing.T) {
	bug := knownbug.ExpectByChance(t, "A restart beside a crawling control disk stops the ledger until that is mended")
	r := runWithSlowControl(t, `faults:
  - {at: 1s, do: slow_disk, node: "control:1", by: 2500ms, for: 19s}
  - {at: 10s, do: kill, node: "control:2", for: 1s}
`)
	if t.Logf("announcements were up to %.0f ms apart", r.AnnounceGapMax); r.Valid && r.AnnounceGapMax > 22_000 {
		t.Error("the feeds held for over 12 s after the disk was mended")
	} else if r.AnnounceGapMax > 1000+3000 {
		bug.Errorf("announcements were up to %.0f ms apart, of which the node was down for 1,000", r.AnnounceGapMax)
	}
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
	if t.Logf("announcements were up to %.0f ms apart", r.AnnounceGapMax); r.Valid && r.AnnounceGapMax > 18_000 {
		t.Error("the feeds held for over 3 s longer than the nodes were starved")
	} else if r.AnnounceGapMax > 3000 {
		bug.Errorf("announcements were up to %.0f ms apart", r.AnnounceGapMax)
	}
}
