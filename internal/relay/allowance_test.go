package relay

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/node/tariff"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/wire/problem"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// A test cell's relays have nothing to lend, unless a test gives them something.

func poolsOf(size tariff.Cost) tariff.Pools {
	pools := tariff.NewPools()
	pools.Resize(size)
	return pools
}

// idle has each relay lend a core.
func (c *cell) idle() *cell {
	for _, r := range c.relays {
		r.core.pools = poolsOf(tariff.Cost{CPU: tariff.RelayShare * 1e6, Bytes: 100e6})
	}
	return c
}

func (c *cell) roomState() *roomState { return c.relays[c.lead].core.roomsByID[testRoom] }

func (c *cell) overruns() uint64 {
	return c.relays[primary].core.counts[countOverAllowance] + c.relays[standby].core.counts[countOverAllowance]
}

// A hostility is what a guest does every 3 ms, besides what an honest one does.
type hostility func(g *guest, n int)

var hostilities = map[string]hostility{
	"tiny frames":    func(g *guest, _ int) { g.sendFrame(rtc.Video, nalDelta, 40) },
	"tiny keyframes": func(g *guest, _ int) { g.sendFrame(rtc.Video, nalKey, 40) },
	"large keyframes": func(g *guest, n int) {
		if n%3 == 0 {
			g.sendFrame(rtc.Video, nalKey, 1000)
		}
	},
	"audio of all sizes": func(g *guest, n int) { g.sendFrame(rtc.Audio, nalDelta, 40+(n*7+int(g.id)*31)%300) },
	"NACKs and PLIs": func(g *guest, n int) {
		slot := n % (len(g.cell.guests) - 1)
		if got := g.active.got[slot*rtc.Kinds+n/8%2]; len(got) > 0 {
			p := got[len(got)-1]
			g.active.sendRTCP(rtc.AppendNack(nil, rtc.AudioSSRC, p.SSRC, []rtc.Seq{p.Seq - 2, p.Seq - 1, p.Seq}))
		}
		g.active.sendRTCP(rtc.AppendPLI(nil, rtc.AudioSSRC, rtc.SlotSSRC(slot, rtc.Video)))
	},
}

// runHostile runs some cells side by side, of which the first so many are hostile. It returns the CPU that each
// has cost its relay, as a multiple of its price.
func runHostile(cells []*cell, hostile int, do hostility, d time.Duration) []float64 {
	costs := make([]float64, len(cells))
	for n := range int(d / ms) {
		for i, c := range cells {
			for _, g := range c.guests {
				if i < hostile && n%3 == 0 {
					do(g, n/3)
				}
			}
			s := c.roomState()
			before := s.usage.cpu
			if c.run(ms); s.tidied == c.now {
				before = 0
			}
			costs[i] += 1e6 * float64(s.usage.cpu-before) / float64(d) / s.ordinaryCount(len(c.guests))
		}
	}
	return costs
}

func (c *cell) toldOverAllowance() bool {
	return slices.ContainsFunc(c.roomState().presence.problems, func(p problem.Problem) bool { return p.Reason == problem.OverAllowance })
}

func TestHalfOfAFullRelaysRoomsTurnHostile(t *testing.T) {
	const rooms, speakers = 4, 6
	price := tariff.Of(&room.Placement{}).Relay(speakers)
	for name, do := range hostilities {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			pools := poolsOf(tariff.Cost{CPU: rooms * price.CPU, Bytes: rooms * price.Bytes})
			var cells []*cell
			for range rooms {
				c := newCell(t)
				c.relays[primary].core.pools = pools
				for i := range speakers {
					c.join(clean).silent = i > 1
				}
				c.run(2 * time.Second)
				cells = append(cells, c)
			}
			since := cells[0].now
			runHostile(cells, rooms/2, do, 4*time.Second)
			costs := runHostile(cells, rooms/2, do, 8*time.Second)
			core := tariff.RelayShare * (costs[0] + costs[1] + costs[2] + costs[3]) / rooms
			if t.Logf("the rooms cost %.2f times their price, and %.2f of the core", costs, core); core > 1 {
				t.Error("the loop cannot keep up")
			}
			for _, c := range cells[rooms/2:] {
				c.expectAll(since, 125*ms, c.guests[:2]...)
			}
			c := cells[0]
			if !c.toldOverAllowance() {
				t.Errorf("the hostile room is told only %v", c.roomState().presence.problems)
			}
			if heard := c.guests[0].share(c.guests[1], false, since, c.now.Add(-time.Second), 125*ms); heard < 1 && name != "audio of all sizes" {
				t.Errorf("the hostile room has only %.1f%% of its audio", 100*heard)
			}
		})
	}
}

func TestOnlyTheCostliestSpeakerLosesTheirVideoAndOnlyWhileItIsCostly(t *testing.T) {
	c, guests := start(t, clean, clean)
	since := c.now
	flood(c, guests[:1], 15*time.Second, func(g *guest) { g.sendFrame(rtc.Video, nalKey, 40) })
	if seen := guests[0].share(guests[1], true, since, c.now.Add(-time.Second), 125*ms); seen < 1 || !c.toldOverAllowance() {
		t.Errorf("%.1f%% of the other's video was seen, and the problems are %v", 100*seen, c.roomState().presence.problems)
	}
	c.run(3 * time.Second)
	since = c.now
	if c.run(time.Second); c.toldOverAllowance() {
		t.Error("the problem has outlasted the flood")
	}
	c.expectAll(since, 125*ms, guests...)
}

func TestAFloodByWayOfAnIdleStandbyIsHeldToTheAllowanceToo(t *testing.T) {
	t.Parallel()
	c := newCell(t).idle()
	c.relays[primary].core.pools = tariff.Pools{}
	for range room.MaxSeats {
		c.join(clean)
	}
	c.run(time.Second)
	for _, g := range c.guests[:5] {
		g.move(standby)
	}
	c.thin = true // Its price is lower.
	c.announce()
	c.run(20 * time.Second)
	do := func(g *guest, n int) {
		if g.active == g.ends[standby] {
			hostilities["tiny keyframes"](g, n)
		}
	}
	runHostile([]*cell{c}, 1, do, 4*time.Second)
	if cost := runHostile([]*cell{c}, 1, do, 6*time.Second)[0]; cost > 1.15*tariff.Guarantee {
		t.Errorf("the room costs its primary %.2f times its price", cost)
	}
}

func joinEncoder(c *cell) *camera {
	cam := newRealCell(c).joinWithCamera(clean, encoding{size: high.size, kbps: 5400, every: 1, keyBytes: 200_000})
	cam.kbps = 20_000
	return cam
}

func TestAnEncoderKeepsWhatItHasBorrowedWhenOthersTurnHostile(t *testing.T) {
	t.Parallel()
	pools := poolsOf(tariff.Cost{CPU: 14_000, Bytes: 5e6})
	cells := []*cell{newCell(t), newCell(t), newCell(t)}
	for _, c := range cells {
		c.relays[primary].core.pools = pools
	}
	for range 4 {
		cells[0].join(clean)
		cells[1].join(clean)
	}
	joinEncoder(cells[2])
	runHostile(cells, 0, nil, 10*time.Second)
	runHostile(cells, 2, hostilities["large keyframes"], 20*time.Second)
	if dropped := cells[2].relays[primary].core.counts[countFlood]; dropped > 0 || cells[0].overruns()+cells[1].overruns() == 0 {
		t.Errorf("the encoder lost %d packets, and the others were cut back %d and %d times", dropped, cells[0].overruns(), cells[1].overruns())
	}
}

func TestARelayLendsNothingToARoomWhoseMixerIsFull(t *testing.T) {
	c := newCell(t).idle()
	joinEncoder(c)
	mixer := c.relays[primary].subscribe(trunk.Request{Epoch: 1}, c.now)
	if c.run(5 * time.Second); c.overruns() > 0 {
		t.Fatal("an encoder was cut back on an idle relay")
	}
	mixer.Want(trunk.Wants{{Capped: true}})
	if c.run(3 * time.Second); !c.toldOverAllowance() {
		t.Error("the mixer's word had no effect")
	}
	mixer.Want(trunk.Wants{})
	if c.run(3 * time.Second); c.toldOverAllowance() {
		t.Error("the room is still held back")
	}
}

// Everybody talks all the time, which a price does not assume.
func TestOrdinaryRoomsNeedNoLoanEvenThroughAFailover(t *testing.T) {
	poor := wire{delay: 80 * ms, jitter: 60 * ms, loss: 0.15}
	for kind, join := range map[string]func(*cell){
		"ours":      func(c *cell) { c.join(poor).protected = true },
		"stock":     func(c *cell) { c.offerFormats(rtc.StockFormats); c.join(poor) },
		"simulcast": func(c *cell) { newRealCell(c).joinWithCamera(poor, low, middle, high) },
	} {
		for _, speakers := range []int{1, 4, room.MaxSeats} {
			t.Run(fmt.Sprint(kind, speakers), func(t *testing.T) {
				t.Parallel()
				c := newCell(t)
				for range speakers {
					join(c)
				}
				c.run(3 * time.Second)
				c.relays[primary].dead = true
				c.run(300 * ms)
				for _, g := range c.guests {
					g.move(standby)
				}
				c.run(time.Second)
				c.lead, c.alone = standby, true
				c.announce()
				if c.run(20 * time.Second); c.overruns() > 0 {
					t.Errorf("the room was cut back %d times", c.overruns())
				}
			})
		}
	}
}

func TestASeatsPendingConnectionsShareOneLimit(t *testing.T) {
	c, guests := start(t, clean)
	core, taken := c.relays[primary].core, 0
	for port := range uint16(maxOwnAdmissions) {
		ours, err := core.admit(c.now, trunk.Offer{Room: testRoom, Speaker: guests[0].id}, testOffer, rtc.NewCredentials())
		if err != nil {
			t.Fatal(err)
		}
		from := netip.AddrPortFrom(guests[0].active.addr.Addr(), 100+port)
		for core.route(c.now, rtc.Datagram{Addr: from, Data: rtc.Check(ours, ours, rtc.Transaction{})}) == countReceived {
			taken++
		}
	}
	if taken > int(connBurst/setupCost) {
		t.Errorf("%d checks were answered at once", taken)
	}
	if e := guests[0].active; core.route(c.now, rtc.Datagram{Addr: e.addr, Data: e.check()}) != countReceived {
		t.Error("the connection in use has lost its consent checks")
	}
}

func TestHandshakesCountTowardsTheAllowance(t *testing.T) {
	const length = time.Minute
	c, guests := start(t, clean, clean)
	offer := func(g *guest) error {
		_, err := c.relays[primary].core.admit(c.now, trunk.Offer{Room: testRoom, Speaker: g.id}, testOffer, rtc.NewCredentials())
		return err
	}
	var spent time.Duration
	for range length / offerCost {
		if err := offer(guests[0]); err == nil {
			spent += tariff.Handshake
		} else if !errors.Is(err, trunk.ErrTooManyOffers) {
			t.Fatal(err)
		}
		c.run(offerCost)
	}
	price := time.Duration(c.roomState().spec.tariff().Relay(2).CPU) * length / 1e6
	if spent > tariff.Guarantee*price {
		t.Errorf("handshakes took %v, of a price of %v", spent, price)
	}
	if c.roomState().cutback = allButPlain; offer(guests[1]) != nil {
		t.Error("the other speaker cannot connect again")
	}
}
