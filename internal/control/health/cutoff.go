package health

import (
	"slices"

	"kiteline.dev/kiteline/internal/ledger"
)

// observeCutOff is for an observer that has lost the ledger and hears at most half of the cell, as in a zone that is cut off.
// The other control nodes of that zone would agree that all the rest have died. The observer could record that only once the
// partition had healed, when it is no longer true. So it judges nobody, and counts each node's silence only from then on.
// It reports whether that is the case.
func (s *survey) observeCutOff(self string) bool {
	if !slices.ContainsFunc(s.roles[ledger.Control], func(t *track) bool { return t.Name == self && t.report.LedgerLost > 0 }) {
		return false
	}
	var live, heard int
	for _, tracks := range s.roles {
		for _, t := range tracks {
			if t.State == ledger.Down {
				continue
			}
			if live++; t.fresh(s.now) {
				heard++
			}
		}
	}
	if 2*heard > live {
		return false
	}
	for _, tracks := range s.roles {
		for _, t := range tracks {
			t.listed, t.observed = s.now, observation{unknown: true}
		}
	}
	return true
}
