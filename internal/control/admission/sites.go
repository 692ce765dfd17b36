package admission

import (
	"kiteline.dev/kiteline/internal/control/cell"
	"kiteline.dev/kiteline/internal/ledger"
)

// AdmitAtSite decides whether a far site can carry the leaf that a room has just been given there, or one more speaker in it.
//
// The site must still carry all its leaves after the worst loss of a relay, a machine or a zone. A leaf that it has already may
// use the margin. The room stays booked in full in the cell's own region, to which all its speakers come if the site dies.
func (c *Controller) AdmitAtSite(r *cell.Room, site string, isNew bool) bool {
	if site == "" || !c.Enforced() {
		return true
	}
	c.cell.Assume(r)
	relays := c.cell.NodesAt(site, ledger.Relay)
	size, load, margin := sizes{}, 0.0, 1.0
	for _, n := range relays {
		if size[n], load = n.Size, load+float64(n.Load); !isNew && c.forecasts() {
			margin = n.MaxFill
		}
	}
	planned, _ := size.survivors(ledger.Relay, relays) // A relay that is down is that loss.
	return load <= margin*min(planned, size.total(cell.Available(relays)))
}
