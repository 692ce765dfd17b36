package node

import (
	"testing"

	"kiteline.dev/kiteline/internal/ledger"
)

func TestAnEdgeReportsOnlyTheLoadThatLasts(t *testing.T) {
	edge, relay := newBusyMeter(ledger.Edge), newBusyMeter(ledger.Relay)
	for second, c := range []struct{ busy, want float64 }{
		{0.4, 0}, {0.4, 0}, {0.4, 0}, {0.4, 0.4}, {0.9, 0.4}, {0.9, 0.4}, {0.9, 0.4}, {0.9, 0.9}, {0.2, 0.2},
	} {
		edge.add(c.busy)
		if relay.add(c.busy); edge.cores() != c.want || relay.cores() != c.busy {
			t.Errorf("in second %d, with %.1f cores busy, an edge reports %.1f and a relay %.1f", second, c.busy, edge.cores(), relay.cores())
		}
	}
}
