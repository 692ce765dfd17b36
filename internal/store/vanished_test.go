package store

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
)

func TestTheNextAuditMissesFilesThatWereRemoved(t *testing.T) {
	c := newCell(t, 3)
	c.save(4)
	c.converge(three)
	m := c.stores[0]
	file := m.disk.Path(c.refs[0].Pack)
	for gone, want := range map[string]float64{file: 1, filepath.Dir(file): 4} {
		c.must(os.Chtimes(filepath.Dir(file), time.Time{}, time.Now().Add(-time.Hour)))
		c.must(m.auditor.audit(t.Context()))
		if due := m.auditor.folders.changed(m.disk, true); len(due) > 0 {
			t.Errorf("%v would be audited for nothing", due)
		}
		c.must(os.RemoveAll(gone))
		c.must(m.auditor.audit(t.Context()))
		if wanting := testutil.ToFloat64(m.metrics.wanting); wanting != want || c.holders(c.refs[0].Pack) != 3 {
			t.Fatalf("without %s, the store wants %v packs, and should want %v", gone, wanting, want)
		}
	}
}
