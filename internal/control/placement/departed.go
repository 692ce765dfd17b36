package placement

import (
	"maps"
	"time"

	"kiteline.dev/kiteline/internal/control/cell"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// ForgetAfter is how long a disposable node stays listed once it is down. A mixer stops waiting for a relay that is
// not listed, so this outlasts the minute for which a feed may wait for one to restart.
const ForgetAfter = 3 * time.Minute

// Forgotten is the removal of a disposable node's record.
const Forgotten ActionKind = "forgotten"

// departures returns the removals of the disposable nodes that have been down for ForgetAfter, and that no room is assigned to.
func (p *Planner) departures(now clock.Time) (actions []Action) {
	downSince := map[uint64]clock.Time{}
	for _, role := range cell.Roles {
		for _, n := range p.cell.Nodes(role) {
			if !n.Disposable || n.State != ledger.Down {
				continue
			}
			since, seen := p.downSince[n.Run]
			if !seen {
				since = now
			}
			if downSince[n.Run] = since; now.Sub(since) >= ForgetAfter && n.Rooms+n.Standbys == 0 && !isInLostLeaf(p.cell, n) {
				actions = append(actions, Action{Forgotten, n.Name, "it is disposable, and has not come back", ledger.RemoveNode(n.Node)})
			}
		}
	}
	p.downSince = downSince
	maps.DeleteFunc(p.tokens, func(name string, _ float64) bool { return p.cell.Node(name) == nil })
	return actions
}
