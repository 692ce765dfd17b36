package admission

import (
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
)

const FullRelayLoad, FullLoad, ChurnMargin, EarlyMargin = fullRelayLoad, fullLoad, churnMargin, earlyMargin

var (
	six = priceOf(&room.Placement{}, 6)

	SixRelayTime, SixMixerTime, SixStoreTime = six[relayTime], six[mixerTime], six[storeTime]
)

func (c *Controller) Fill() float64 {
	_, fill := c.fullest(c.booked)
	return fill
}

func (c *Controller) Markup(role ledger.Role) float64 { return c.coresPer(role) / microsecond }
