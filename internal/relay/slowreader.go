package relay

import (
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// A slowReader estimates what waits in the socket of a sender that reads only one datagram for each frame that it writes, as FFmpeg's
// WHIP muxer does. If such a sender were sent more, its socket would stay full, and our NACKs would reach it late or never.
//
// It is nil for any other sender, which has room for everything.
type slowReader struct{ unread int }

// A NACK of video may be sent behind one unread datagram. Any other feedback goes only to an empty socket, and so leaves it that place.
const unreadBeforeNACK = 1

// received notes a packet that is no repair. A frame whose last packet is lost is not counted, which errs on the safe side.
func (r *slowReader) received(kind rtc.Kind, p rtc.Packet) {
	if r != nil && (kind == rtc.Audio || p.Marker) {
		r.unread = max(0, r.unread-1)
	}
}

// sent notes some datagrams.
func (r *slowReader) sent(datagrams int) {
	if r != nil {
		r.unread += datagrams
	}
}

// busy reports whether a report, a check or a NACK of audio must be dropped. Each of those is repeated, as it is after a loss.
func (r *slowReader) busy() bool { return r != nil && r.unread > 0 }

// sendNACKsToSlowReader is sendNACKs for such a sender. FFmpeg skips a datagram that holds two NACKs, so each has its own. A NACK of video
// that finds no room stays due, and is sent after the sender's next packet.
func (c *conn) sendNACKsToSlowReader(now clock.Time) {
	b := c.core().feedback[:0]
	for i := len(c.receivers) - 1; i > 0 && c.reader.unread <= unreadBeforeNACK; i-- {
		c.sendQueued(now, c.appendNACK(now, b, i))
	}
	if c.reader.unread <= unreadBeforeNACK {
		c.room.scheduleNACKs(c.seat, rtc.Video, c.nackDue(rtc.Video))
	}
	if audio := c.appendNACK(now, b, int(rtc.Audio)); !c.reader.busy() {
		c.sendQueued(now, audio)
	}
	c.room.scheduleNACKs(c.seat, rtc.Audio, c.nackDue(rtc.Audio))
}
