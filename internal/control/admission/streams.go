package admission

import (
	"cmp"
	"math"
	"slices"

	"kiteline.dev/kiteline/internal/control/cell"
	"kiteline.dev/kiteline/internal/ledger"
)

// streamBand is the share of the control nodes' connections that signaling streams may take. The rest is for requests.
var streamBand = band{0.9, 0.97}

// returnBand is how many of the 5 s in which a speaker must hear of a kick may go into waiting for a control node's rate of openings.
// The rest is for noticing that the stream's node has died.
var returnBand = band{2, 2.2}

// streamLimits limits the speakers to those whose signaling streams would all find a place in time, after the worst loss of
// control nodes. Each speaker has one stream, and clients choose among the nodes that serve them at random.
func (c *Controller) streamLimits(control []*cell.Node) (limits []guestLimit) {
	if !c.forecasts() || len(control) == 0 {
		return nil
	}
	serving := cell.Serving(control)
	files, filesReserve := connectionsOf(serving), noReserve(ledger.Control)
	returns, returnsReserve := math.Inf(1), ""
	for domain, lost := range losses(ledger.Control, control) {
		left := cell.Serving(without(control, lost))
		if most := connectionsOf(left); most < files {
			files, filesReserve = most, domain
		}
		displaced := 1 - float64(len(without(serving, lost)))/float64(len(serving))
		if most := streamRateOf(left) / displaced; inNamedZone(lost[0]) && most < returns {
			returns, returnsReserve = most, domain
		}
	}
	add := func(speakers float64, b band, reserve, shortage string) {
		l := limit{name: "signaling", size: speakers * b.rooms, reserve: reserve, shortage: shortage}
		if l.rates[speakerCount] = 1; !math.IsInf(speakers, 1) {
			limits = append(limits, l.forGuests(b))
		}
	}
	add(files, streamBand, filesReserve,
		"the control nodes could not hold more signaling streams; add API nodes, or raise their limit on open files")
	add(returns, returnBand, returnsReserve, "more signaling streams could not all open again within 5 s of a zone's loss; add API nodes")
	return limits
}

// connectionsOf returns how many connections some nodes hold if each gets the same number. A node of an older build states no limit.
func connectionsOf(nodes []*cell.Node) float64 {
	least := math.Inf(1)
	for _, n := range nodes {
		least = min(least, cmp.Or(float64(n.Resources.Connections), least))
	}
	return least * float64(len(nodes))
}

// streamRateOf returns how many streams some nodes let open in a second.
func streamRateOf(nodes []*cell.Node) (rate float64) {
	for _, n := range nodes {
		rate += n.StreamRate()
	}
	return rate
}

// inNamedZone reports whether the operator has given the node a zone. By default, a node's zone has the node's own name.
func inNamedZone(n *cell.Node) bool { return n.Zone != n.Name }

func without(nodes, lost []*cell.Node) []*cell.Node {
	return where(nodes, func(n *cell.Node) bool { return !slices.Contains(lost, n) })
}
