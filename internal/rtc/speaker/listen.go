package speaker

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/cespare/xxhash/v2"

	"kiteline.dev/kiteline/internal/media/avc"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// Heard is one whole frame of another speaker's real media. Video is in Annex B.
type Heard struct {
	Speaker room.Speaker
	Codec   rtc.Codec
	Key     bool
	// Time is when the frame's stream began to arrive, plus how far its timestamps have come since.
	Time time.Time
	Data []byte
}

// A Listener takes the real media of a room's other speakers, on the speaker's loop. If it returns
// false for a frame of video, it gets no more of that until a keyframe.
type Listener func(Heard) (taken bool)

var listeningClient = func() client {
	c := encoderClient
	c.formats.SlotVideo, c.formats.SlotOpus = app.formats.SlotVideo, c.formats.Media[rtc.Audio]
	return c
}()

// repairWaits is how long the packets after a gap wait for it to be filled. A gap in video costs a keyframe, and one in audio only a click.
var repairWaits = [rtc.Kinds]time.Duration{rtc.Audio: silence / 2, rtc.Video: rtc.Patience}

// maxAssembled bounds the packets that wait behind a gap, and those of one frame.
const maxAssembled = 2 * encoderHistory

// receiveReal takes an RTP datagram. Only the active relay's media is played, as in our JavaScript client.
func (c *connection) receiveReal(now clock.Time, datagram []byte) {
	p, authentic := c.cipher.OpenRTP(datagram)
	slot, kind, ok := rtc.SlotOf(p.SSRC)
	if !authentic || !ok {
		return
	}
	s, t := c.speaker, c.track(slot, kind)
	c.heard, c.fed, p.CSRC = now, now, p.FirstCSRC()
	t.receiver.Receive(now, p, func(p rtc.Packet) {
		if c != s.active {
			t.frames = nil
			return
		}
		if t.frames == nil || t.frames.began < s.movedAt {
			t.frames = newAssembler(now, kind, p.Seq, &s.Encoder.playheads[slot][kind])
		}
		t.frames.add(now, p)
	})
	c.setDue(t, t.receiver.Due())
}

// listen hands the listener the frames that are ready, and asks for the keyframes that are needed.
func (s *speaker) listen(now clock.Time) {
	for _, t := range s.active.downlink.tracks {
		if t.frames == nil || t.frames.began < s.movedAt {
			continue
		}
		t.frames.release(now, func(h Heard) bool { return s.mayPlay(h) && s.Listener(h) })
		if t.frames.wantsKeyframe(now) {
			s.loop.plain = rtc.AppendPLI(s.loop.plain[:0], rtc.AudioSSRC, rtc.SlotSSRC(t.slot, t.kind))
			s.active.sendRTCP(s.loop.plain)
		}
	}
}

// mayPlay goes by signaling, since a relay may be out of touch with the ledger.
func (s *speaker) mayPlay(h Heard) bool {
	seat := s.seats.Find(h.Speaker)
	return !s.dismissed(h.Speaker) && (h.Codec != rtc.H264 || seat < 0 || !s.seats.Seat[seat].VideoMuted)
}

// An assembler puts one slot's packets in order, and joins them into frames. All the video that it gives out can be decoded.
type assembler struct {
	kind    rtc.Kind
	began   clock.Time
	next    rtc.Seq
	waiting map[rtc.Seq]arrived

	frame    arrived  // the first packet of the frame that is being joined
	payloads [][]byte // of that frame
	// chained says that every frame since a keyframe has been taken, and stuck that one has been left out for want of that.
	chained, stuck bool
	askedAt        clock.Time

	head *playhead
}

type arrived struct {
	rtc.Header
	payload []byte
	at      clock.Time
}

func newAssembler(now clock.Time, kind rtc.Kind, first rtc.Seq, head *playhead) *assembler {
	head.moved, head.repeated = true, 0
	return &assembler{kind: kind, began: now, next: first, waiting: map[rtc.Seq]arrived{}, head: head}
}

func (a *assembler) add(now clock.Time, p rtc.Packet) {
	if p.Seq >= a.next && len(a.waiting) < maxAssembled {
		a.waiting[p.Seq] = arrived{p.Header, bytes.Clone(p.Payload), now}
	}
}

// release gives out the frames that wait for nothing any more.
func (a *assembler) release(now clock.Time, take Listener) {
	for len(a.waiting) > 0 {
		p, ok := a.waiting[a.next]
		if !ok {
			if p = a.waiting[slices.Min(slices.Collect(maps.Keys(a.waiting)))]; now.Sub(p.at) < repairWaits[a.kind] {
				return
			}
			a.payloads, a.chained = nil, false
		}
		delete(a.waiting, p.Seq)
		if a.next = p.Seq + 1; len(p.payload) > 0 {
			a.join(p, take)
		}
	}
}

func (a *assembler) join(p arrived, take Listener) {
	if a.kind == rtc.Audio {
		codec := rtc.PCMU
		if p.Type == listeningClient.formats.SlotOpus {
			codec = rtc.Opus
		}
		if digest := xxhash.Sum64(p.payload); !a.head.repeatsAudio(p, codec, digest) {
			a.head.remember(digest, recentAudio)
			take(Heard{Speaker: room.Speaker(p.CSRC), Codec: codec, Time: a.head.date(p, codec), Data: p.payload})
		}
		return
	}
	if len(a.payloads) > 0 && (p.CSRC != a.frame.CSRC || p.Time != a.frame.Time || len(a.payloads) == maxAssembled) {
		a.payloads, a.chained = nil, false // The relay has turned to another stream in mid-frame.
	}
	if len(a.payloads) == 0 {
		a.frame, a.chained = p, a.chained && p.CSRC == a.frame.CSRC
	}
	if a.payloads = append(a.payloads, p.payload); p.Marker {
		a.finish(take)
	}
}

func (a *assembler) finish(take Listener) {
	units, err := avc.Join(a.payloads)
	has := func(t h264.NALUType) bool {
		return slices.ContainsFunc(units, func(unit []byte) bool { return len(unit) > 0 && avc.Type(unit) == t })
	}
	h := Heard{Speaker: room.Speaker(a.frame.CSRC), Codec: rtc.H264, Key: has(h264.NALUTypeSPS) && has(h264.NALUTypeIDR)}
	if a.payloads = nil; err == nil {
		h.Data, err = h264.AnnexB(units).Marshal()
	}
	digest := xxhash.Sum64(h.Data)
	if a.head.repeatsVideo(a.frame, digest) {
		a.chained = a.head.caughtUp()
		return
	}
	if a.stuck = err != nil || !h.Key && !a.chained || a.head.passed(a.frame, rtc.H264); a.stuck {
		a.chained = false
		return
	}
	h.Time = a.head.date(a.frame, rtc.H264)
	if a.chained = take(h); a.chained && h.Key {
		a.head.remember(digest, 0)
	} else if a.chained {
		a.head.remember(digest, recentVideo)
	}
}

// wantsKeyframe reports, once in a while, that frames are being left out.
func (a *assembler) wantsKeyframe(now clock.Time) bool {
	if !a.stuck || now.Sub(a.askedAt) < rtc.Patience {
		return false
	}
	a.stuck, a.askedAt = false, now
	return true
}
