package admission

import (
	"slices"

	"kiteline.dev/kiteline/internal/control/cell"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/node/tariff"
)

// reconnectBand is how many of a failover's 3 s may go into the turns of speakers who had no standby. The rest is for
// noticing the death, and for the last speaker's handshake and keyframe.
var reconnectBand = band{1.5, 1.7}

// reconnectLimits limits the speakers to those who could connect again in time after the worst loss of relays, if none had a standby.
// That is so after any relay's restart or drain, and always with one relay. Control's cores bound the pace too, as it passes each offer on.
func (c *Controller) reconnectLimits(size sizes, nodes func(ledger.Role) []*cell.Node) []limit {
	relays, control := nodes(ledger.Relay), nodes(ledger.Control)
	if !c.forecasts() || len(relays) == 0 || len(control) == 0 {
		return nil
	}
	left, reserve := size.survivors(ledger.Relay, relays)
	surviving := left / size.total(relays)
	displaced := 1 - surviving
	if len(relays) == 1 {
		displaced = 1
	}
	on := func(name string, cores float64, shortage string) limit {
		l := limit{name: name, size: cores * reconnectBand.rooms, reserve: reserve, shortage: shortage}
		l.rates[speakerCount] = displaced * tariff.Reconnect.Seconds()
		return l
	}
	const tooMany = "more speakers could not all connect again within 3 s of a relay's death; "
	return []limit{
		on("relay", surviving*coresOf(relays), tooMany+"add relays"),
		on("cores", offerCores(control, relays), tooMany+"give the control nodes more cores"),
	}
}

// offerCores returns the cores that pass offers on, after the worst loss of a zone that has relays.
func offerCores(control, relays []*cell.Node) float64 {
	cores := coresOf(cell.Serving(control))
	for _, lost := range groupBy(control, zoneOf) {
		if len(lost) < len(control) && slices.ContainsFunc(relays, func(n *cell.Node) bool { return n.Zone == lost[0].Zone }) {
			cores = min(cores, coresOf(cell.Serving(without(control, lost))))
		}
	}
	return cores
}

// coresOf counts the cores of some nodes, and those that they share only once.
func coresOf(nodes []*cell.Node) (cores float64) {
	for _, sharing := range groupBy(nodes, (*cell.Node).CoreSet) {
		cores += sharing[0].Cores()
	}
	return cores
}
