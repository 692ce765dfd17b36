package relay

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
)

// The guests fail the test if an SRTP nonce is used for two different packets. Here they NACK packets that they have,
// and packets that are yet to be sent, while the sources move, are muted, stall, and change the depth of RED.
func TestNoNACKMakesTheRelayReuseANonce(t *testing.T) {
	t.Parallel()
	const withoutRTX, withoutRED, withoutTransportCC, paddedAudio, mixes = 1, 2, 4, 8, 16
	for mix := range uint64(mixes) {
		t.Run(fmt.Sprint(mix), func(t *testing.T) {
			formats := rtc.StockFormats
			if mix&withoutRTX != 0 {
				formats.SlotVideo[rtc.H264].RTX = 0
			}
			if mix&withoutRED != 0 {
				formats.SlotRED = [rtc.Codecs]uint8{}
			}
			if mix&withoutTransportCC != 0 {
				formats.SlotTransportCC = [rtc.Kinds]uint8{}
			}
			c, guests := startStock(t, formats, lossy, lossy, lossy)
			c.random = rand.New(rand.NewPCG(mix, 3))
			for _, g := range guests {
				g.variable = mix&paddedAudio != 0
			}
			for range 20 {
				c.upset(guests[1+c.random.IntN(2)])
				for range 40 {
					guests[c.random.IntN(len(guests))].nackAtRandom()
					c.run(15 * ms)
				}
			}
			if n := c.relays[primary].core.counts[countRetransmitted]; n < 500 {
				t.Errorf("only %d packets were retransmitted", n)
			}
		})
	}
}

// A busy loop keeps requests until a room's tick, and a late one withholds video. Here the pace changes all the time, the links narrow,
// and NACKs come in runs that are longer than a batch of requests.
func TestNoPaceMakesTheRelayReuseANonce(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			formats := rtc.StockFormats
			if seed%2 == 0 {
				formats.SlotVideo[rtc.H264].RTX = 0
			}
			if seed%4 < 2 {
				formats.SlotRED, formats.SlotTransportCC = [rtc.Codecs]uint8{}, [rtc.Kinds]uint8{}
			}
			c, guests := startStock(t, formats, lossy, lossy, lossy)
			c.random = rand.New(rand.NewPCG(seed, 4))
			for range 20 {
				g := guests[1+c.random.IntN(2)]
				g.variable, guests[0].down.kbps = c.random.IntN(2) == 0, 500*c.random.IntN(3)
				c.upset(g)
				for range 12 {
					for _, r := range c.relays {
						r.core.pace, r.punctual = load(c.random.Float64()).pace(), min(0, c.random.IntN(8)-6)
					}
					for range 1 << c.random.IntN(8) {
						guests[c.random.IntN(len(guests))].nackAtRandom()
					}
					c.run(50 * ms)
				}
			}
			if n := c.relays[primary].core.counts[countRetransmitted]; n < 300 {
				t.Errorf("only %d packets were retransmitted", n)
			}
		})
	}
}

// upset does one thing, drawn at random, to a guest.
func (c *cell) upset(g *guest) {
	switch c.random.IntN(4) {
	case 0:
		g.move(c.random.IntN(len(c.relays)))
	case 1:
		c.change(room.Mute, g.id)
		c.after(time.Duration(c.random.IntN(400))*ms, func() { c.change(room.Unmute, g.id) })
	case 2: // The packets of the next 300 ms arrive after later ones.
		g.up.delay = time.Duration(c.random.IntN(2000)) * ms
		c.after(300*ms, func() { g.up.delay = lossy.delay })
	case 3:
		g.down.loss = c.random.Float64() * 0.3
	}
}

// nackAtRandom NACKs one packet near the newest of one slot.
func (g *guest) nackAtRandom() {
	e, random := g.active, g.cell.random
	ssrc := rtc.SlotSSRC(random.IntN(2), rtc.Kind(random.IntN(rtc.Kinds)))
	seq := e.stock.newest[ssrc] + 10 - rtc.Seq(random.IntN(1<<random.IntN(9)))
	e.sendRTCP(rtc.AppendNack(nil, rtc.VideoSSRC, ssrc, []rtc.Seq{seq}))
}

func TestREDCarriesNoAudioFromAMuteIntoTheUnmute(t *testing.T) {
	c, guests := startStock(t, rtc.StockFormats, lossy, lossy)
	listener, talker := guests[0], guests[1]
	talker.silent = true
	mixer := c.relays[primary].testSubscriber(bothScopes, c.now)
	var earlier []rtc.REDBlock
	muted, frame := map[uint32]bool{}, uint32(1<<20)
	for turn := range 60 {
		c.change([]room.Op{room.Mute, room.Unmute}[turn%2], talker.id)
		for range 1 + c.random.IntN(20) {
			frame++
			muted[frame] = turn%2 == 0
			payload, e := make([]byte, 160), talker.active
			_, _ = binary.Encode(payload, binary.BigEndian, frameTag{Parts: 1, Speaker: talker.id, Frame: frame, Captured: c.now})
			h := rtc.Header{SSRC: rtc.AudioSSRC, Seq: e.seq[rtc.Audio], Time: uint32(rtc.PCMU.Ticks(c.now)), Type: rtc.StockFormats.RED}
			e.send(e.cipher.SealRTP(nil, h, rtc.AppendRED(nil, 0, payload, earlier...), 0))
			e.seq[rtc.Audio]++
			earlier = append([]rtc.REDBlock{{Payload: payload}}, earlier[:min(len(earlier), 3)]...)
			for i := range earlier {
				earlier[i].Age += 160
			}
			c.run(20 * ms)
		}
	}
	heard := 0
	for frame, muted := range muted {
		if listener.whole[frameID{talker.id, false, frame}] == 0 {
			continue
		}
		if heard++; muted {
			t.Errorf("the listener got packet %d, which was captured while muted", frame)
		}
	}
	for _, p := range mixer.got {
		if !p.Video && muted[p.Frame] {
			t.Errorf("the mixer got packet %d, which was captured while muted", p.Frame)
		}
	}
	if heard < len(muted)/4 || len(mixer.got) == 0 {
		t.Errorf("the listener got only %d packets of %d, and the mixer %d", heard, len(muted), len(mixer.got))
	}
}

// A slot's ring of records grows with its source's bitrate. The test has it grow at every tick, and so also between the filling
// of a hole and the sealing of that packet. A test guest fails if a retransmission differs from its original.
func TestAFilledHoleIsRetransmittedAlikeThoughItsRingGrows(t *testing.T) {
	formats := rtc.StockFormats
	formats.SlotVideo[rtc.H264].RTX = 0
	c, guests := startStock(t, formats, lossy, lossy)
	core := c.relays[primary].core
	slot, resent := &core.byAddr[guests[0].active.addr].listener.videos[0], core.counts[countRetransmitted]
	for range 20 * time.Second / ms {
		if ring := slot.sent; slot.from != nil && len(ring) == len(slot.from.index)/2 {
			slot.sent = make([]sentPacket, len(ring)/2)
			for seq := max(1, slot.newest+1-rtc.Seq(len(slot.sent))); seq <= slot.newest; seq++ {
				*slot.record(seq) = ring[int(seq)%len(ring)]
			}
		}
		c.run(ms)
	}
	if core.counts[countRetransmitted] == resent {
		t.Error("nothing was retransmitted")
	}
}

// expectNoNonceReuse is for a test that is not parallel, since the count is the process's.
func expectNoNonceReuse(t *testing.T) {
	before := rtc.NonceReuses()
	t.Cleanup(func() {
		if n := rtc.NonceReuses() - before; n > 0 {
			t.Errorf("the cipher was asked %d times to reuse a nonce", n)
		}
	})
}

// A stall of the speaker's uplink puts more audio in one tick than a slot has records for. The listener then NACKs the newest packets.
func TestAudioThatLapsItsRingInOneTickIsRetransmittedAlike(t *testing.T) {
	for stall := time.Second; stall <= 2400*ms; stall += 200 * ms {
		t.Run(fmt.Sprint(stall), func(t *testing.T) {
			expectNoNonceReuse(t)
			c, guests := startStock(t, rtc.StockFormats, clean, clean)
			listener, talker := guests[0].active, guests[1]
			talker.variable = true
			for range 6 {
				talker.up.stalledTo = c.now.Add(stall)
				c.run(stall + 120*ms)
				ssrc := rtc.SlotSSRC(0, rtc.Audio)
				for seq, newest := listener.stock.newest[ssrc]-44, listener.stock.newest[ssrc]; seq <= newest; seq++ {
					listener.sendRTCP(rtc.AppendNack(nil, rtc.VideoSSRC, ssrc, []rtc.Seq{seq}))
					c.run(2 * ms)
				}
				c.run(2 * time.Second)
			}
			if c.relays[primary].core.counts[countRetransmitted] == 0 {
				t.Error("nothing was retransmitted")
			}
		})
	}
}

// At 600 packets a second a slot's ring grows by itself, and in some seeds in the tick in which a hole is filled.
func TestVideoWithoutRTXIsRetransmittedAlikeAsItsBitrateRises(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			expectNoNonceReuse(t)
			formats := rtc.StockFormats
			formats.SlotVideo[rtc.H264].RTX = 0
			c, guests := startStock(t, formats, lossy, lossy)
			c.random, c.real = rand.New(rand.NewPCG(seed, 3)), true
			c.announce()
			for range 300 {
				guests[1].sendFrame(rtc.Video, nalDelta, 7000)
				c.run(10 * ms)
			}
			if c.relays[primary].core.counts[countRetransmitted] == 0 {
				t.Error("nothing was retransmitted")
			}
		})
	}
}

// A sender that has stalled before it stamps its packets sends a burst whose timestamps are all fresh, so none of it is held back.
func TestABurstOfFreshAudioThatLapsItsRingIsRetransmittedAlike(t *testing.T) {
	for burst := sentAudioSize + 1; burst < 2*sentAudioSize; burst += 6 {
		t.Run(fmt.Sprint(burst), func(t *testing.T) {
			expectNoNonceReuse(t)
			c, guests := startStock(t, rtc.StockFormats, clean, clean)
			listener, talker, ssrc := guests[0].active, guests[1], rtc.SlotSSRC(0, rtc.Audio)
			for range 6 {
				before := listener.stock.newest[ssrc]
				for range burst {
					talker.sendFrame(rtc.Audio, 0, 60+c.random.IntN(100))
				}
				c.run(150 * ms)
				newest := listener.stock.newest[ssrc]
				if int(newest-before) < burst {
					t.Fatalf("the listener got %d packets of %d", newest-before, burst)
				}
				for seq := newest - 44; seq <= newest; seq++ {
					listener.sendRTCP(rtc.AppendNack(nil, rtc.VideoSSRC, ssrc, []rtc.Seq{seq}))
					c.run(2 * ms)
				}
				c.run(3 * time.Second)
			}
		})
	}
}
