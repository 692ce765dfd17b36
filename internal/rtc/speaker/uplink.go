package speaker

import (
	"math/rand/v2"
	"time"

	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/prefetch"
)

const (
	// fecGroup is how many packets one FEC packet covers: a delta frame of
	// the standard profile. A group never spans frames, so it waits for nothing.
	fecGroup = 2

	// FEC and RED are sent while the uplink loses more than protectAbove.
	// Below that, retransmissions alone keep the promise of delay.
	protectAbove = 0.004
	// The FEC for a frame that fits one packet is a whole second copy. Below
	// copyAbove, that takes more packets than the repairs that it would save.
	copyAbove = 0.035
	// lossMemory is the number of packets over which loss is averaged, and firstLoss
	// what is assumed at the start. On a clean link protection stops after 3 s.
	lossMemory = 200
	firstLoss  = 0.0065

	// reportInterval is the wait between RTCP reports.
	reportInterval = time.Second
)

// An uplink is what one connection sends.
type uplink struct {
	streams [rtc.Kinds]stream
	fec     rtc.FEC
	fecSeq  rtc.Seq
	shownAt clock.Time // when an encoder last sent media or a beacon

	lastAudio     []byte
	lastAudioTime uint32

	loss     float64
	reported rtc.Reception // the relay's last word on our video

	reportAt  clock.Time
	reportGap time.Duration

	firs recentFIRs
}

type stream struct {
	next           rtc.Seq
	packets, bytes uint32
	// history keeps the sealed datagrams, so a retransmission can't differ from the original.
	history [][]byte
}

func newUplink(random *rand.Rand) uplink {
	u := uplink{loss: firstLoss}
	for kind := range u.streams {
		u.streams[kind].next = rtc.Seq(random.IntN(1 << 15))
	}
	return u
}

func (u *uplink) protected() bool { return u.loss > protectAbove }

// copies reports whether lone packets are worth protecting. They come too seldom for
// loss to learn soon, so the count from the start has a say too, with one loss assumed.
func (u *uplink) copies() bool {
	sent := float64(u.streams[rtc.Video].packets)
	return u.loss > copyAbove || float64(u.reported.Lost+1) > copyAbove*sent
}

// learn takes the relay's report on one of our streams.
func (u *uplink) learn(r rtc.Reception) {
	packets := int32(r.Newest - u.reported.Newest)
	if r.SSRC != rtc.VideoSSRC || packets <= 0 {
		return
	}
	if u.reported.SSRC != 0 {
		// A packet that was only late is taken back by the next report.
		u.loss += (float64(r.Lost-u.reported.Lost) - u.loss*float64(min(packets, lossMemory))) / lossMemory
	}
	u.reported = r
}

func (c *connection) sendVideo(rtpTime uint32, payloads [][]byte) {
	u, s := &c.uplink, c.speaker
	protect := !s.Stock && u.protected() && (len(payloads) > 1 || u.copies())
	for i, payload := range payloads {
		last := i == len(payloads)-1
		h := c.sendMedia(rtc.Video, rtc.Header{Type: rtc.SpeakerFormats.Media[rtc.Video], Time: rtpTime, Marker: last}, payload)
		s.up.Media += len(payload)
		if !protect {
			continue
		}
		if u.fec.Add(h, payload, 0); last || (i+1)%fecGroup == 0 {
			c.sendFEC(rtpTime)
		}
	}
}

func (c *connection) sendFEC(rtpTime uint32) {
	u := &c.uplink
	payload := u.fec.Take()
	h := rtc.Header{Type: rtc.SpeakerFormats.FEC, Seq: u.fecSeq, Time: rtpTime, SSRC: rtc.FECSSRC, CSRC: rtc.VideoSSRC}
	u.fecSeq++
	c.sendRTP(h, payload)
	c.speaker.up.Repair += len(payload)
}

// sendBeacon sends what [rtc.Formats.IsBeacon] describes.
func (c *connection) sendBeacon() {
	c.sendRTP(rtc.Header{Type: rtc.SpeakerFormats.FEC, Seq: c.uplink.fecSeq, SSRC: rtc.FECSSRC, CSRC: rtc.VideoSSRC}, nil)
	c.uplink.fecSeq++
}

func (c *connection) sendAudio(rtpTime uint32, audio []byte) {
	u, s := &c.uplink, c.speaker
	follows := len(u.lastAudio) > 0 && rtpTime == u.lastAudioTime+uint32(len(u.lastAudio))
	h, payload := rtc.Header{Type: rtc.SpeakerFormats.Media[rtc.Audio], Time: rtpTime, Marker: !follows}, audio
	if follows && (s.Stock || u.protected()) {
		s.loop.plain = rtc.AppendRED(s.loop.plain[:0], h.Type, audio, rtc.REDBlock{Payload: u.lastAudio, Age: rtpTime - u.lastAudioTime})
		h.Type, payload = rtc.SpeakerFormats.RED, s.loop.plain
	}
	c.sendMedia(rtc.Audio, h, payload)
	s.up.Media += len(audio)
	s.up.Repair += len(payload) - len(audio)
	u.lastAudio, u.lastAudioTime = append(u.lastAudio[:0], audio...), rtpTime
}

// sendMedia gives a packet its place in its stream, and returns the whole header.
func (c *connection) sendMedia(kind rtc.Kind, h rtc.Header, payload []byte) rtc.Header {
	st := &c.uplink.streams[kind]
	h.SSRC, h.Seq = rtc.AudioSSRC+uint32(kind), st.next
	if c.stock != nil {
		c.sendStock(kind, h, payload)
	} else {
		if st.history == nil {
			st.history = make([][]byte, c.speaker.history())
		}
		kept := &st.history[int(h.Seq)%len(st.history)]
		*kept = c.cipher.SealRTP((*kept)[:0], h, payload, 0)
		c.send(*kept)
	}
	st.next, st.packets, st.bytes = st.next+1, st.packets+1, st.bytes+uint32(len(payload))
	c.speaker.up.Packets++
	return h
}

func (c *connection) retransmit(now clock.Time, nack rtc.Message) {
	kind := nack.SSRC - rtc.AudioSSRC
	if kind >= rtc.Kinds {
		return
	}
	st := &c.uplink.streams[kind]
	seq := st.next.Widen(nack.Seq)
	switch held := min(int(st.packets), c.speaker.history()); {
	case seq >= st.next || seq < st.next-rtc.Seq(held):
	case c.stock != nil:
		c.retransmitStock(now, rtc.Kind(kind), seq)
	default:
		datagram := st.history[int(seq)%len(st.history)]
		c.send(datagram)
		c.speaker.up.Repair += len(datagram) - rtc.Overhead
	}
}

// report sends our sender and receiver reports if they are due, and returns when they next are.
func (c *connection) report(now clock.Time) clock.Time {
	u, l := &c.uplink, c.speaker.loop
	if u.reportAt > now {
		return u.reportAt
	}
	l.plain = c.senderReports(now)
	l.receptions = l.receptions[:0]
	for _, t := range c.downlink.tracks {
		prefetch.Of(&t.receiver)
	}
	for _, t := range c.downlink.tracks {
		if t.receiver.SSRC() != 0 {
			l.receptions = append(l.receptions, t.receiver.Report(now))
		}
	}
	l.plain = rtc.AppendReceiverReport(l.plain, rtc.AudioSSRC, l.receptions...)
	c.sendRTCP(l.plain)
	u.reportAt, u.reportGap = now.Add(u.reportGap), min(2*u.reportGap, reportInterval)
	return u.reportAt
}

// senderReports returns a sender report for each kind, in the loop's scratch space.
func (c *connection) senderReports(now clock.Time) []byte {
	l := c.speaker.loop
	l.plain = l.plain[:0]
	for kind, st := range &c.uplink.streams {
		reading, known := c.speaker.reading(rtc.Kind(kind), now)
		if !known {
			continue
		}
		reading.Packets, reading.Bytes = st.packets, st.bytes
		l.plain = rtc.AppendSenderReport(l.plain, rtc.AudioSSRC+uint32(kind), reading)
	}
	return l.plain
}
