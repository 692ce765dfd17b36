package relay

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
)

// This file plays random shows whose guest also has a bad clock, or loses packets around its moves.

// A mischief is what such a guest does now and then.
type mischief struct {
	name string
	do   func(*savedShow)
	// noQueue says that the mischief makes a queue inside the sender look like one that drains, which docs/limits.md describes.
	noQueue bool
	// noMove says that the guest keeps to one relay. A visit that begins and ends within a stall has only the sender's clock to date it.
	noMove bool
}

var mischiefs = []mischief{
	{name: "loss around a move", do: (*savedShow).moveAmidLoss},
	{name: "jump ahead", do: func(s *savedShow) { s.jump(s.between(300*ms, 8*time.Second)) }, noQueue: true},
	{name: "jump back", do: func(s *savedShow) { s.jump(-s.between(300*ms, 8*time.Second)) }, noQueue: true},
	{name: "fast clock", do: (*savedShow).runFast, noQueue: true, noMove: true},
	{name: "reports ahead", do: (*savedShow).reportAhead},
	{name: "paused microphone", do: (*savedShow).pauseMicrophone, noQueue: true},
}

// moveAmidLoss loses the last packets to one relay, the first to the other, or both.
func (s *savedShow) moveAmidLoss() {
	if s.kind.encoder || s.delay != 0 || s.now.Sub(s.movedAt) < time.Second {
		return
	}
	usual := s.guest.up.loss
	s.guest.up.loss = 1
	s.play(time.Duration(s.random.IntN(4)) * s.between(20*ms, 200*ms))
	s.move()
	s.play(time.Duration(s.random.IntN(2)) * s.between(20*ms, 300*ms))
	s.guest.up.loss = usual
}

// visitIsUndated reports whether the guest's visit to its relay may have had no prompt packet yet, or its last visit may have had none.
// Only the sender's clock dates such a visit, and a jump there is the same on the wire as a silence. docs/limits.md describes that.
func (s *show) visitIsUndated() bool {
	return s.now.Sub(s.movedAt) < 8*time.Second && s.now.Sub(s.calmAt) < 4*time.Second
}

// jump moves the timestamps of the audio, the video or both.
func (s *savedShow) jump(d time.Duration) {
	if s.visitIsUndated() {
		return
	}
	kinds := 1 + s.random.IntN(3)
	for kind := range s.guest.ahead {
		if kinds>>kind&1 != 0 {
			s.guest.ahead[kind] += d
		}
	}
	s.note("by", d, "in", kinds)
}

// runFast has the guest's timestamps gain 5% on the clock for the rest of the show.
func (s *savedShow) runFast() {
	var gain func()
	gain = func() {
		s.guest.ahead[rtc.Audio] += ms
		s.guest.ahead[rtc.Video] += ms
		s.after(19*ms, gain)
	}
	if s.guest.ahead[rtc.Audio] == 0 {
		gain()
	}
}

// reportAhead follows each packet of the next 2 s with a sender report whose timestamp is seconds ahead.
func (s *savedShow) reportAhead() {
	ahead := s.between(500*ms, 20*time.Second)
	s.note("by", ahead)
	for i := range time.Duration(100) {
		s.after(i*20*ms, func() {
			if !s.visitIsUndated() {
				s.guest.reportBothKindsAhead(ahead)
			}
		})
	}
}

func (g *guest) reportBothKindsAhead(d time.Duration) {
	now := g.cell.now
	b := rtc.AppendSenderReport(nil, rtc.AudioSSRC, rtc.Reading{NTP: rtc.NTPAt(now), Time: g.audioTime() + uint32(d/ms)*8})
	b = rtc.AppendSenderReport(b, rtc.VideoSSRC, rtc.Reading{NTP: rtc.NTPAt(now), Time: uint32(rtc.H264.Ticks(now.Add(d)))})
	g.active.send(g.active.cipher.SealRTCP(nil, b))
}

// pauseMicrophone has the audio stop, and its timestamps stand still.
func (s *savedShow) pauseMicrophone() {
	d := s.between(300*ms, 5*time.Second)
	s.note("for", d)
	s.guest.silent = true
	s.play(d)
	s.guest.silent = false
	s.guest.ahead[rtc.Audio] -= d
}

func offerRTX(c *cell) {
	offer := *testOffer
	offer.Formats.Camera = rtc.StockFormats.Camera
	c.offer = func() *rtc.Offer { return &offer }
}

// repairByAllMeans has the guest send its audio with RED, protect its video with FEC, and resend its video as RTX.
func (s *show) repairByAllMeans() {
	type plain struct {
		rtc.Header
		payload []byte
	}
	sent, rtxSeq := map[*end]map[rtc.Header]plain{}, rtc.Seq(0)
	for _, e := range s.guest.ends {
		sent[e] = map[rtc.Header]plain{}
	}
	s.guest.protected = true
	s.guest.wrap = func(e *end, h rtc.Header, payload []byte) (rtc.Header, []byte) {
		if sent[e][rtc.Header{SSRC: h.SSRC, Seq: h.Seq}] = (plain{h, payload}); h.SSRC != rtc.AudioSSRC {
			return h, payload
		}
		var earlier []rtc.REDBlock
		for back := rtc.Seq(1); back <= 2; back++ {
			if p, ok := sent[e][rtc.Header{SSRC: h.SSRC, Seq: h.Seq - back}]; ok {
				earlier = append(earlier, rtc.REDBlock{Payload: p.payload, Age: h.Time - p.Time})
			}
		}
		payload, h.Type = rtc.AppendRED(nil, h.Type, payload, earlier...), rtc.SpeakerFormats.RED
		return h, payload
	}
	s.guest.resend = func(e *end, key rtc.Header) bool {
		p, ok := sent[e][key]
		if !ok || key.SSRC != rtc.VideoSSRC {
			return false
		}
		rtxSeq++
		h := rtc.Header{SSRC: rtc.RTXSSRC, Seq: rtxSeq, Type: rtc.StockFormats.Camera[rtc.H264].RTX, Time: p.Time, Marker: p.Marker}
		datagram := e.cipher.SealRTP(nil, h, slices.Concat(binary.BigEndian.AppendUint16(nil, uint16(key.Seq)), p.payload), 0)
		s.sent[string(datagram)] = s.sent[string(e.sent[key])]
		e.send(datagram)
		return true
	}
}

func playMischief(t *testing.T, m mischief, seed uint64) {
	s := newShow(t, seed, offerRTX).saved()
	if s.queues = s.queues && !m.noQueue; m.noMove {
		s.movedAt = room.Never
	}
	if s.guest.nameClient([]string{"", "named"}[seed%2]); seed%4 < 2 {
		s.repairByAllMeans()
	}
	for range 40 {
		if s.random.IntN(6) == 0 {
			s.note(m.name)
			m.do(s)
		} else {
			s.write(s.act)
		}
		s.play(s.between(20*ms, time.Second))
	}
	if seed%7 < 3 {
		s.note(room.Kick)
		s.revoke(room.Kick)
		s.play(s.between(20*ms, time.Second))
		m.do(s)
	}
	s.drainAt, s.drain = 0, max(s.drain, 3*ms)
	s.play(8 * time.Second)
	s.end()
}

func TestNoSendersClockOrRepairsLoseOrLeakAFrame(t *testing.T) {
	t.Parallel()
	for _, m := range mischiefs {
		for n := range *showSeeds / 8 {
			seed := 200_001 + n
			t.Run(fmt.Sprint(m.name, " ", senderKinds[seed%uint64(len(senderKinds))].name, seed), func(t *testing.T) {
				t.Parallel()
				playMischief(t, m, seed)
			})
		}
	}
}
