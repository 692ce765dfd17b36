package relay

import (
	"time"

	"kiteline.dev/kiteline/internal/node/tariff"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// A room's work is counted, and not timed. Time would also show a starved machine, and the short tick of an idle loop.
// These are the CPU times on a typical core, fitted to the tariffs and to BenchmarkAbuse.
const (
	receiveTime  = 3 * time.Microsecond  // a datagram, with its copies for the mixer and the standby
	byteTime     = time.Nanosecond       // a byte, received or sent
	messagesTime = 7 * time.Microsecond  // messagesPerCost items of feedback
	sendTime     = 800 * time.Nanosecond // a packet
	// batchTime is for each GSO batch of a listener's tick beyond usualBatches, which are one of video and one of audio.
	batchTime    = 5 * time.Microsecond
	usualBatches = 2
	// retransmitTime is for a retransmission, with the NACK for it.
	retransmitTime = receiveTime + sendTime + batchTime
	// trunkCopies is how often a packet leaves on a trunk: to the mixer, and to the standby.
	trunkCopies = 2
)

// A poor link is nobody's choice. So retransmissions do not count against a room's allowance, up to
// excusedLoss of the packets that it is sent, and up to excusedShare of its price.
const excusedLoss, excusedShare = 0.15, 0.6

// redundantSpeech is G.711 with two levels of RED, in bytes a second. That alone is three times the price of a thin stream.
const redundantSpeech = 24_000

// A usage is what one room costs this relay. Datagrams that are dropped unread are no part of it, as any stranger can send those.
type usage struct {
	cpu      time.Duration // since the last reading
	bytes    int           // sent, likewise
	packets  int           // likewise
	repairs  int           // those of them that were asked for again
	rationed time.Duration // for how long its mixer has said so
	meter    tariff.Meter
	excess   tariff.Cost // at the last reading
}

// A backlog is the media that a connection's link may be holding. Its room has paid for that while none came.
type backlog struct {
	received  int        // bytes of RTP, since the last reading
	unused    int        // bytes of a stream's price, of at most the last consentLife
	lateAt    clock.Time // when a packet last came that may have waited in its link
	resumedAt clock.Time // when RTP last came after a silence
}

// trickles reports whether the link delivers packets, but late.
func (b *backlog) trickles(now clock.Time) bool { return now.Sub(b.lateAt) < stallSign }

// read returns how many of the bytes since the last reading make up for earlier ones, at a price in bytes a second.
// A stream that runs below its price saves nothing up, unless its packets come late.
func (b *backlog) read(now clock.Time, price int64, elapsed time.Duration) (late int) {
	due := int(float64(price) * elapsed.Seconds())
	if b.received == 0 || b.received < due && b.trickles(now) {
		b.unused = min(b.unused+due-b.received, int(price*int64(consentLife/time.Second)))
	} else {
		late = min(b.unused, max(0, b.received-due))
		b.unused = max(0, b.unused-max(late, due))
	}
	b.received = 0
	return late
}

// excuseBacklogs takes out of a reading the share of it that is for media which stalled links have delivered late.
func (s *roomState) excuseBacklogs(elapsed time.Duration) {
	price, all, late := s.spec.tariff().Stream, 0, 0
	for i := range s.seats {
		if c := s.seats[i].conn; c != nil {
			all += c.backlog.received
			late += c.backlog.read(s.tidied, price, min(elapsed, s.tidied.Sub(c.secured)))
		}
	}
	if u := &s.usage; late > 0 {
		prompt := 1 - float64(late)/float64(all)
		u.cpu, u.bytes = time.Duration(prompt*float64(u.cpu)), int(prompt*float64(u.bytes))
	}
}

func (u *usage) received(bytes int) {
	u.cpu += receiveTime + time.Duration(bytes)*byteTime
}

func (u *usage) sent(packets, batches, bytes int) {
	u.cpu += time.Duration(packets)*sendTime + time.Duration(max(0, batches-usualBatches))*batchTime + time.Duration(bytes)*byteTime
	u.bytes += bytes + packets*udpOverhead
	u.packets += packets
}

// readUsage compares what the room has used in the time that has elapsed with its allowance.
func (s *roomState) readUsage(elapsed time.Duration) {
	speakers := 0
	for i := range s.seats {
		if s.seats[i].Speaker != room.Nobody {
			speakers++
		}
	}
	price := s.spec.tariff().Relay(max(1, speakers))
	if s.stock && !s.spec.real {
		price.CPU += int64(tariff.StockSurcharge * float64(price.CPU))
	}
	u, elapsed := &s.usage, min(elapsed, deliveryLife)
	if s.spec.primary {
		s.core.pools.Gauge.Credit(price.CPU+u.excess.CPU, elapsed, u.cpu, usualUse)
	}
	s.excuseBacklogs(elapsed)
	repair := min(float64(u.repairs), excusedLoss*float64(u.packets)) * float64(retransmitTime)
	u.meter.Excuse(time.Duration(min(repair, excusedShare*float64(price.CPU)*float64(elapsed)/1e6)))
	if u.meter.Speech = 0; s.thin() && !s.spec.real {
		u.meter.Speech = price.Bytes / s.spec.tariff().Stream * redundantSpeech
	}
	u.meter.Capped = s.mixerWants.Capped()
	u.meter.Standby = !s.spec.primary || s.spec.ended
	u.meter.Saturated = s.core.shedder.wasLate(s.tidied)
	s.cutBack(max(u.meter.Observe(u.cpu, u.bytes, price, elapsed), s.standingAtMixer(elapsed)))
	u.cpu, u.bytes, u.packets, u.repairs, u.excess = 0, 0, 0, 0, u.meter.Excess()
	s.costly = u.excess.CPU > 0
}

func (a *roomSpec) tariff() *tariff.Tariff {
	var p room.Placement
	if a.real {
		p.Engine = room.Real
	} else if a.thin {
		p.Profile = feed.Thin
	}
	return tariff.Of(&p)
}

// excess returns what the rooms cost beyond their prices.
func (c *core) excess() (sum tariff.Cost) {
	for _, s := range c.rooms {
		sum = sum.Plus(s.usage.excess)
	}
	return sum
}
