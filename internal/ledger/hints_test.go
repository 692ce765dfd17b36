package ledger_test

import (
	"sync/atomic"
	"testing"

	"kiteline.dev/kiteline/internal/ledger"
)

func TestAHintComesWhenItsWatchBeginsAndAfterEachWriteOfItsKey(t *testing.T) {
	onBoth(t, func(t *testing.T, l ledger.Ledger) {
		var a, b atomic.Int64
		stopA := l.(ledger.Hinter).Hint("a", func() { a.Add(1) })
		defer l.(ledger.Hinter).Hint("b", func() { b.Add(1) })()
		eventually(t, "both keys are watched", func() bool { return a.Load() == 1 && b.Load() == 1 })
		write(t, l, ledger.Put("a", nil), ledger.Put("bb", nil))
		eventually(t, "the write is hinted at", func() bool { return a.Load() == 2 })
		stopA()
		write(t, l, ledger.Put("a", nil))
		write(t, l, ledger.Put("b", nil))
		eventually(t, "the last write is hinted at", func() bool { return b.Load() >= 2 })
		if a.Load() != 2 || b.Load() != 2 {
			t.Errorf("there were %d and %d hints, want 2 and 2", a.Load(), b.Load())
		}
	})
}
