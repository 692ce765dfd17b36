package memory

import (
	"slices"

	"kiteline.dev/kiteline/internal/ledger"
)

// CopyAt returns a ledger that is as l was at a revision, like one that starts from an old disk. It uses the later revisions again.
func (l *Ledger) CopyAt(rev int64) *Ledger {
	l.mu.Lock()
	defer l.mu.Unlock()
	old := New()
	for _, e := range l.history {
		if e.Rev > rev {
			break
		}
		from, to := old.span(ledger.Get(e.Key))
		if old.rev, old.history = e.Rev, append(old.history, e); e.Deleted {
			old.entries = slices.Delete(old.entries, from, to)
		} else {
			old.entries = slices.Replace(old.entries, from, to, e.Entry)
		}
	}
	return old
}
