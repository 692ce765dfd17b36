package relay

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/node/tariff"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// runOnLink runs some cells side by side, of which the first so many send more video. It returns the bytes a second of each.
func runOnLink(cells []*cell, costly int, d time.Duration) []float64 {
	rates := make([]float64, len(cells))
	for n := range int(d / ms) {
		for i, c := range cells {
			for _, g := range c.guests {
				if i < costly && n%27 == 0 {
					g.sendFrame(rtc.Video, nalKey, 1000)
				}
			}
			s := c.roomState()
			before := s.usage.bytes
			if c.run(ms); s.tidied == c.now {
				before = 0
			}
			rates[i] += float64(s.usage.bytes-before) / d.Seconds()
		}
	}
	return rates
}

func TestAFullLinkBearsRoomsAtJustUnderTwiceTheirPrice(t *testing.T) {
	t.Parallel()
	const rooms, speakers = 4, 6
	price := tariff.Of(&room.Placement{}).Relay(speakers).Bytes
	pools := poolsOf(tariff.Cost{CPU: 1e6, Bytes: rooms * price})
	var cells []*cell
	for range rooms {
		c := newCell(t)
		c.relays[primary].core.pools = pools
		for range speakers {
			c.join(clean)
		}
		cells = append(cells, c)
	}
	shareOfLink := func(d time.Duration) float64 {
		rates := runOnLink(cells, rooms/2, d)
		share := tariff.LinkShare * (rates[0] + rates[1] + rates[2] + rates[3]) / float64(rooms*price)
		t.Logf("%.2f of the link; a costly room has %.2f times its price, and another %.2f",
			share, rates[0]/float64(price), rates[3]/float64(price))
		return share
	}
	runOnLink(cells, 0, 2*time.Second)
	since := cells[0].now
	if shareOfLink(10*time.Second) < 1.2 || cells[0].overruns() > 0 {
		t.Fatal("without rationing, the rooms should overfill the link within their guarantees")
	}
	pools.Bytes.Ration(rooms*price, tariff.LinkShare)
	shareOfLink(4 * time.Second)
	if shareOfLink(10*time.Second) > 1 || !cells[0].toldOverAllowance() {
		t.Errorf("the link is overfilled, or a costly room is told only %v", cells[0].roomState().presence.problems)
	}
	for _, c := range cells[rooms/2:] {
		if c.expectAll(since, 125*ms, c.guests...); c.overruns() > 0 {
			t.Error("a room that costs its price was cut back")
		}
	}
}

func TestARelayTakesLessVideoOfARoomThatItsMixerRations(t *testing.T) {
	c := newCell(t).idle()
	for range 3 {
		c.join(clean)
	}
	mixer := c.relays[primary].subscribe(trunk.Request{Epoch: 1}, c.now)
	for _, step := range []struct {
		want   trunk.Want
		length time.Duration
		is     cutback
	}{
		{trunk.Want{Capped: true}, 3 * time.Second, noCutback},
		{trunk.Want{Capped: true, Rationed: true}, time.Second, costliestVideo},
		{trunk.Want{Capped: true, Rationed: true}, 2 * time.Second, allButPlain},
		{trunk.Want{}, time.Second, noCutback},
	} {
		mixer.Want(trunk.Wants{step.want})
		if c.run(step.length); c.roomState().cutback != step.is {
			t.Errorf("after %v of %+v the cutback is %d, want %d", step.length, step.want, c.roomState().cutback, step.is)
		}
	}
}
