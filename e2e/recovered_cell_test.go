package e2e

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
)

// It is a race between the cell's edge and its control nodes, so the cell is recovered three times.
//
//e2e:shared 3
func TestAnotherCellsEdgeServesARecoveredCell(t *testing.T) {
	main, b := startService(t)
	r, _ := main.openIn("b")
	served := func() bool { _, ok := tryDownload(main.file(r.ID, "replay.m3u8")); return ok }
	eventually(t, "the feed at the other cell's edge", served)
	b.end(r.ID)
	for range 3 {
		controls := b.ofRole(ledger.Control)
		killNodes(controls...)
		wipeNodes(controls...)
		startNodes(controls...)
		must(b.recover())
		awaitReady(b.nodes...)
		main.awaitCells("b active, main active")
		if !within(30*time.Second, served) {
			t.Fatal("30 s after the recovery, the other cell's edge does not serve the recording")
		}
	}
}
