package admission

import (
	"slices"

	"kiteline.dev/kiteline/internal/control/cell"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/node/tariff"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

// refuseLadder refuses a room whose own ladder is what the mixers cannot afford: it would
// not fit on any one of them, or the cell has space for the room only with the default ladder.
func (c *Controller) refuseLadder(r *cell.Room) *api.Error {
	usual, canvas := r.Placement, r.Placement.Ladder.Canvas(feed.Standard)
	usual.Ladder = feed.DefaultLadder(feed.Standard, canvas.Y > canvas.X)
	asked, plain := tariff.Of(&r.Placement).Mixer(r.Booked).CPU, tariff.Of(&usual).Mixer(r.Booked).CPU
	if r.Placement.Engine != room.Real || asked <= plain || !c.forecasts() {
		return nil
	}
	fits := func(p *room.Placement) bool {
		_, fill := fullest(c.limits(), c.usage().plus(price(p, r.Booked), 1))
		return fill <= 1
	}
	var lack string
	switch {
	case !slices.ContainsFunc(c.cell.Available(ledger.Mixer), func(n *cell.Node) bool { return n.Report.Real && n.Size >= float64(asked) }):
		lack = "no mixer is that large"
	case !fits(&r.Placement) && fits(&usual):
		lack = "the cell has space only for that"
	default:
		return nil
	}
	return atCapacity("the mixers cannot afford this ladder: "+
		"with %d speakers the room takes %.2f cores, against %.2f with the default, and %s; "+
		"ask for fewer or smaller rungs, or add mixers with more cores", r.Booked, float64(asked)/1e6, float64(plain)/1e6, lack)
}
