package admission

import "kiteline.dev/kiteline/internal/ledger"

// These are what a room of six takes of one core of typical speed, with the slack that admission leaves.
var (
	SixOnRelay = float64(roomOfSix[relayCPU]) / 1e6 / cpuBand[ledger.Relay].rooms
	SixOnMixer = float64(roomOfSix[mixerCPU]) / 1e6 / cpuBand[ledger.Mixer].rooms
	SixOnStore = float64(roomOfSix[storeCPU]) / 1e6 / cpuBand[ledger.Store].rooms
	// StockSurcharge is the share that stock clients add to SixOnRelay.
	StockSurcharge = float64(roomOfSix[stockCPU]) / float64(roomOfSix[relayCPU])
)

func (c *Controller) Fill() float64 {
	_, fill := fullest(c.limits(), c.usage())
	return fill
}
