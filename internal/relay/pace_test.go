package relay

import (
	"fmt"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/node/tariff"
	"kiteline.dev/kiteline/internal/rtc"
)

func TestThePaceNeverQuickensAsTheLoadRises(t *testing.T) {
	last := load(0).pace()
	if last != paces[0].pace || load(1).pace() != paces[len(paces)-1].pace {
		t.Errorf("an idle loop has the pace %v, and a full one %v", last, load(1).pace())
	}
	for l := load(0); l <= 1; l += 0.01 {
		p := l.pace()
		if p.tick < last.tick || p.stockTick < last.stockTick || p.repairBy < last.repairBy || p.slack < last.slack {
			t.Errorf("at a load of %.2f the pace goes from %v to %v", l, last, p)
		}
		last = p
	}
}

// Admission books rooms by what they cost before a death. If the pace changed with the death, that would not be what they cost after it.
func TestAFullCellKeepsItsPaceThroughADeath(t *testing.T) {
	const loopShare = 0.85 // of a relay's CPU time; the rest is its trunks and its disk
	after := load(loopShare * (fixedShare + tariff.RelayShare))
	for relays := 3.0; relays <= 10; relays++ {
		before := load(loopShare * (fixedShare + tariff.RelayRoomShare*(relays-1)/relays))
		if before.pace() != after.pace() {
			t.Errorf("the death of one of %v relays changes the pace from %v to %v", relays, before.pace(), after.pace())
		}
	}
}

// The first pace of each client is that of a loop which never lets a retransmission wait.
func TestABusierLoopSendsFewerBatchesAndIsStillInTime(t *testing.T) {
	for _, test := range []struct {
		stock  bool
		load   load
		share  float64       // of the batches at the first pace, at most
		slower time.Duration // at p99 than that, at most
	}{
		{false, 0.9, 0.85, 50 * ms},
		{true, 0.6, 0.9, 20 * ms},
		{true, 0.9, 0.75, 45 * ms},
	} {
		t.Run(fmt.Sprint("stock=", test.stock, "/load=", test.load), func(t *testing.T) {
			t.Parallel()
			batches, resent, p99 := talkAt(t, test.stock, pace{tick: longTick, stockTick: stockTick})
			fewer, alsoResent, later := talkAt(t, test.stock, test.load.pace())
			if fewer > test.share*batches || later > p99+test.slower || alsoResent > 1.1*resent {
				t.Errorf("%.0f batches, %.0f retransmissions and a p99 of %v became %.0f, %.0f and %v", batches, resent, p99, fewer, alsoResent, later)
			}
		})
	}
}

// talkAt runs a room of five on lossy links, and returns the GSO batches and retransmissions that it takes, and its video's p99.
func talkAt(t *testing.T, stock bool, p pace) (batches, resent float64, p99 time.Duration) {
	c := newCell(t)
	if c.alone = true; stock {
		c.offerFormats(rtc.StockFormats)
	}
	r := c.relays[primary]
	r.core.pace = p
	for i := range 5 {
		g := c.join(lossy)
		g.spread, g.protected, g.silent = 0, !stock, i > 1
	}
	c.run(3 * time.Second)
	since, trips, retransmitted := c.now, r.trips, r.core.counts[countRetransmitted]
	c.run(20 * time.Second)
	delays := videoDelays(c.guests, since, c.now.Add(-time.Second))
	return float64(r.trips - trips), float64(r.core.counts[countRetransmitted] - retransmitted), delays[len(delays)*99/100]
}

func TestARetransmissionWaitsForTheTickOnlyIfItHasTheTime(t *testing.T) {
	for delay, waits := range map[time.Duration]bool{10 * ms: true, 90 * ms: false} {
		c, guests := start(t, wire{delay: delay}, wire{delay: delay})
		core := c.relays[primary].core
		core.pace = load(0.75).pace()
		c.run(time.Second)
		conn := core.byAddr[guests[0].ends[primary].addr]
		for ticked := conn.room.ticked; conn.room.ticked == ticked; {
			c.run(ms)
		}
		before := core.counts[countRetransmitted]
		conn.receiveNACK(c.now, rtc.SlotSSRC(0, rtc.Video), uint16(conn.listener.videos[0].newest-sentWithin(conn, 2*delay)))
		if c.run(2 * stepEvery); (core.counts[countRetransmitted] == before) != waits {
			t.Errorf("on links of %v, a retransmission waits: %v", delay, !waits)
		}
		if c.run(longTick); core.counts[countRetransmitted] == before {
			t.Errorf("on links of %v, a NACK was never answered", delay)
		}
	}
}

// sentWithin returns how many of the first slot's video packets have left within some time.
func sentWithin(c *conn, within time.Duration) (n rtc.Seq) {
	for slot := &c.listener.videos[0]; !slot.record(slot.newest - n).SentBy(c.room.ticked.Add(-within)); {
		n++
	}
	return n
}
