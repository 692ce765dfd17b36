package control

import (
	"maps"
	"slices"
	"strings"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/wire/api"
)

// judgeStoreZones reports what the zones of a cell's stores do not let it survive. It is given the nodes of every role,
// and finds nothing in a cell that has no zones or only one.
func (f *findings) judgeStoreZones(nodes []ledger.Node) {
	var stores []ledger.Node
	var unzoned []string
	cellZones, storesIn := map[string]bool{}, map[string]int{}
	for _, n := range nodes {
		zoned := n.Zone != n.Name
		if zoned {
			cellZones[n.Zone] = true
		}
		if n.Role != ledger.Store {
			continue
		}
		if stores = append(stores, n); zoned {
			storesIn[n.Zone]++
		} else if n.Run != 0 { // A recovery lists stores before they have said which zone they are in.
			unzoned = append(unzoned, n.Name)
		}
	}
	if len(cellZones) < 2 {
		return
	}
	if len(unzoned) > 0 && len(storesIn) > 0 {
		f.add(api.HealthWarning, "No --zone, so each counts as a zone of its own: %s.", strings.Join(unzoned, ", "))
	}
	for _, zone := range slices.Sorted(maps.Keys(storesIn)) {
		switch count := storesIn[zone]; {
		case count < 2 || 2*count < len(stores):
		case !ledger.QuorumOf(stores).TwoZones:
			f.add(api.HealthWarning, "Zone %s has %d of the %d stores, so a part may be saved in that zone alone.", zone, count, len(stores))
		case len(storesIn)+len(unzoned) == 2:
			f.add(api.HealthWarning, "The stores are in only two zones, so no feed is saved while either zone is down.")
			return
		default:
			f.add(api.HealthWarning, "Zone %s has %d of the %d stores, so a restart of the ledger may wait for that zone.", zone, count, len(stores))
		}
	}
}
