package admission

import (
	"fmt"

	"kiteline.dev/kiteline/internal/control/cell"
	"kiteline.dev/kiteline/internal/control/health"
	"kiteline.dev/kiteline/internal/ledger"
)

// brake returns why no room may open although the limits would allow it, or "".
//
// The limits are a forecast, and other programs can take the CPU or the disk that it counted on. So no
// room opens while most nodes of a role are late. If only a few are, placement avoids them. The brake
// keeps no state, so it lets go with the first heartbeats that are on time.
func (c *Controller) brake() (role ledger.Role, why string) {
	for _, role := range []ledger.Role{ledger.Relay, ledger.Mixer} {
		nodes := c.cell.Available(role)
		if late := where(nodes, func(n *cell.Node) bool { return health.Late(role, &n.Report) }); 2*len(late) > len(nodes) {
			why = fmt.Sprintf("%d of the %d %ss are running late", len(late), len(nodes), role)
			if first := late[0].Report; first.SaveLatency > first.Lateness {
				return role, why + ", because their saves are slow; look at the stores' disks and network"
			}
			return role, fmt.Sprintf("%s; look for other load on their machines, or add %ss", why, role)
		}
	}
	return "", ""
}
