package store

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"

	"kiteline.dev/kiteline/internal/recording/pack"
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

// A counterHook is told of each increment.
type counterHook struct {
	prometheus.Counter
	call func()
}

func (h counterHook) Inc() { h.call() }

func TestAStoreThatHasFallenBehindIsUnreadyWhileItCopies(t *testing.T) {
	c := newCell(t, 3)
	c.save(2)
	c.converge(three)
	m, missed := c.stores[0], c.refs[0].Pack
	c.must(m.disk.Delete(missed))
	m.diskState.auditAgain(pack.RangeOf(missed))
	var meanwhile error
	m.metrics.restored = counterHook{call: func() { meanwhile = m.unready() }}
	if c.must(m.auditor.audit(t.Context())); meanwhile == nil || m.unready() != nil {
		t.Errorf("in the audit the store's readiness is %v, and after it %v", meanwhile, m.unready())
	}
}

func TestAStoreThatHasLostItsFolderCountsForNoCopy(t *testing.T) {
	c := newCell(t, 3)
	m, p, taken := c.stores[0], c.nextPack(), errors.New("another process has it")
	m.holdFolder = func() error { return taken }
	if err := m.save(p.ID, slices.Concat(p.Chunks...)); !errors.Is(err, taken) {
		t.Errorf("a pack gets %v", err)
	}
	if err := m.auditor.audit(t.Context()); !errors.Is(err, taken) || m.unready() == nil {
		t.Errorf("the audit gives %v, and the readiness %v", err, m.unready())
	}
}
