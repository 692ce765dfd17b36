package relay

import (
	"time"

	"kiteline.dev/kiteline/internal/relay/downlink"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

const (
	// A slot that is catching up sends one packet for each catchUpPace, and at least minQuota packets in a tick, which is a keyframe and
	// two frames of the standard profile. A layer whose catchUp is above minCatchUp gets more in proportion.
	catchUpPace = 2 * time.Millisecond
	minQuota    = 12
	// parameterLead is how long a slot waits after its first packet before it sends a stock client the rest. Chromium discards the H.264
	// slices that overtake a stream's first SPS and PPS, so the wait is longer than a good link's jitter.
	parameterLead = 30 * time.Millisecond
)

// A listener is the sending half of a connection. Its slots decide what the speaker gets of the other seats, and its link carries that. The
// fields that every tick needs come first, and the slots in use follow, so that a tick touches few cache lines.
type listener struct {
	room   *roomState
	seat   int
	slots  [rtc.Kinds]int // how many the speaker offered
	ticked clock.Time
	turn   int // the slot whose video a pacer serves first
	// stock says that the speaker's client sends no FEC. That is how we recognize a browser, or another client that is not ours.
	stock bool
	// rationed says that chooseLayers sets the slots' target layers.
	rationed bool

	link   downlink.Link
	videos [room.Slots]videoSlot
	audios [room.Slots]audioSlot
}

func newListener(s *roomState, seat int, offer *rtc.Offer) *listener {
	l := &listener{room: s, seat: seat, slots: offer.Slots, stock: offer.Formats.FEC == 0}
	l.link = downlink.New(&s.core.outbox, l, &offer.Formats)
	l.targetTopLayers()
	return l
}

// deliver queues the other seats' new media for this listener. tick is the time since the last call.
func (l *listener) deliver(now clock.Time, tick time.Duration) {
	if l.ticked == 0 {
		l.allocate(now)
	}
	l.link.Tick(now.Sub(l.ticked))
	l.ticked = now

	for slot := range l.slots[rtc.Audio] {
		if source := l.sourceOf(slot); len(source.audios) > 0 {
			l.deliverAudio(now, slot, source)
		}
	}
	switch {
	case l.room.shed(now), l.room.cutback >= allVideo:
		l.suspendVideo(now)
	case l.room.withheld != 0:
	case l.link.Bandwidth.Limited():
		l.fillAllHoles(now)
		l.deliverPaced(now, tick)
	default:
		l.fillAllHoles(now)
		quota := max(minQuota, int(tick/catchUpPace))
		for slot := range l.slots[rtc.Video] {
			if video := &l.videos[slot]; video.follow(now, l.videoOf(now, slot)) {
				l.deliverVideo(now, slot, quota*int(video.from.catchUp())/minCatchUp)
			}
		}
	}
}

func (l *listener) fillAllHoles(now clock.Time) {
	for slot := range l.slots[rtc.Video] {
		video := &l.videos[slot]
		if video.filled = 0; video.firstHole != 0 {
			l.fillHoles(now, slot)
		}
	}
}

// deliverVideo queues up to quota packets of a slot, and returns their number.
func (l *listener) deliverVideo(now clock.Time, slot, quota int) (sent int) {
	video := &l.videos[slot]
	if l.link.TakesPlayoutDelay() {
		video.playout = l.playoutDelay(slot)
	}
	if video.newest < minQuota { // A browser never NACKs the packets before the first that it gets, so the opening burst is short.
		quota = min(quota, minQuota)
	}
	var p trunk.Packet
	for ; sent < quota && now.Sub(video.firstSent) >= parameterLead; sent++ {
		record := video.take(now, &l.link, &p)
		if record == nil {
			return sent
		}
		if !l.mayGet(now, video.sending.stream, &p) {
			video.suspend(now)
			return sent
		}
		l.link.QueueVideo(now, video.opened, slot, video.place(video.newest, record), &p, &record.Record)
		if video.newest == 1 && !p.VP8 && l.stock {
			video.firstSent = now
		}
	}
	l.room.hurry()
	return sent
}

// retransmit queues the retransmissions that are waiting.
func (l *listener) retransmit(now clock.Time) {
	s := l.room
	if n := l.link.Waiting(); n > 0 {
		s.usage.repairs += n
		l.link.Retransmit(now, s.stock && s.core.tickOf(s) < 2*stockTick) // Such a tick is short enough for the further copies to wait for.
	}
	if l.link.Repeating() {
		s.hurry()
	}
}

// Find implements [downlink.Slots].
func (l *listener) Find(id downlink.PacketID) *downlink.Record {
	if id.Kind == rtc.Audio {
		return l.audios[id.Slot].find(id.Seq, l.link.SendsPlainAudio())
	}
	if sent := l.videos[id.Slot].find(id.Seq); sent != nil {
		return &sent.Record
	}
	return nil
}

// Again implements [downlink.Slots].
func (l *listener) Again(now clock.Time, id downlink.PacketID, p *trunk.Packet) (downlink.Place, bool) {
	var at downlink.Place
	var from *stream
	if id.Kind == rtc.Audio {
		at, from = l.audios[id.Slot].again(id.Seq, p)
	} else {
		at, from = l.videos[id.Slot].again(id.Seq, p)
	}
	return at, from != nil && l.mayGet(now, from, p)
}

// Bitrate implements [downlink.Slots].
func (l *listener) Bitrate(slot int) int {
	if from := l.videos[slot].sending; from != nil {
		return from.bitrate
	}
	return 0
}

func (l *listener) suspendVideo(now clock.Time) {
	for slot := range l.videos {
		l.videos[slot].suspend(now)
	}
}

// stop lets go of the sources, so that a listener who comes back starts afresh.
func (l *listener) stop() {
	if l.ticked == 0 {
		return
	}
	l.ticked = 0
	for slot := range room.Slots {
		l.audios[slot].from, l.audios[slot].former, l.videos[slot].from = nil, nil, nil
	}
}

func (l *listener) receiveKeyframeRequest(now clock.Time, ssrc uint32) {
	if slot, kind, ok := rtc.SlotOf(ssrc); ok && kind == rtc.Video && !l.link.Bandwidth.Congested() {
		l.videos[slot].rewind(now)
	}
}

// appendReports appends a sender report for each slot in use. The first slot always gets one, so that its receiver report gives us the RTT.
func (l *listener) appendReports(now clock.Time, b []byte) []byte {
	for slot := range room.Slots {
		if s := &l.audios[slot]; s.from != nil || slot == 0 {
			b = rtc.AppendSenderReport(b, rtc.SlotSSRC(slot, rtc.Audio), s.reading(now, s.codec))
		}
		if s := &l.videos[slot]; s.from != nil {
			b = rtc.AppendSenderReport(b, rtc.SlotSSRC(slot, rtc.Video), s.reading(now, rtc.H264))
		}
	}
	return b
}
