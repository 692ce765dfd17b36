package capture

import (
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// A browser's audio timestamps stand still while it sends to the other relay. So the packets that are missing at its return may be the
// tail of its last visit or the head of this one, which are seconds apart, and their timestamps do not say which. The other relay's packets
// do: the tail was captured before the first of those, and the head after the last.

// An absence is a time in which the audio came to the other relay. Its times are upper bounds.
type absence struct {
	// These are of the last frame that came here before it.
	seq   rtc.Seq
	media clock.Time
	last  Bounds
	// from and to are when the first and the last packet at the other relay were captured. from is 0 if there has been no absence.
	from, to clock.Time
	// These are of the first frame that came after it. nextAt is 0 until then.
	next            rtc.Seq
	nextAt, transit clock.Time
	// tail is the newest timestamp that BeforeAMove has dated, or -unknown.
	tail int64
}

// AudioElsewhere takes the latest time at which an audio packet that the other relay has passed on can have been captured.
func (c *Connection) AudioElsewhere(now, captured clock.Time) {
	t, a := &c.tracks[rtc.Audio], &c.absence
	if !a.follows(t) && t.started && captured > t.heard {
		media := t.codec.Time(t.ticks)
		*a = absence{seq: t.seq, media: media, last: c.bounds(now, t, media), from: captured, tail: -unknown}
	}
	if a.from != 0 && captured > a.last.Latest() {
		a.from, a.to = min(a.from, captured), max(a.to, captured)
	}
}

// follows reports whether an absence has begun since the newest frame of the audio.
func (a *absence) follows(audio *track) bool { return a.from != 0 && a.seq == audio.seq }

// end takes each new frame of the audio.
func (a *absence) end(now clock.Time, seq rtc.Seq, transit clock.Time) {
	if a.from != 0 && a.nextAt == 0 {
		a.next, a.nextAt, a.transit = seq, now, transit
	}
}

// BeforeAMove takes the place of [Connection.DatedPacket] for audio that was resent or rebuilt, if it reports the packet to be from before
// the sender's last visit to the other relay.
func (c *Connection) BeforeAMove(now clock.Time, h rtc.Header) (ticks int64, _ Bounds, ok bool) {
	t, a := &c.tracks[rtc.Audio], &c.absence
	if a.from == 0 || h.Seq <= a.seq || a.nextAt != 0 && h.Seq >= a.next {
		return 0, Bounds{}, false
	}
	ticks = t.widen(h.Time)
	media := t.codec.Time(ticks)
	asTail := a.last.After(media.Sub(a.media))
	asHead, back := now, now // RED brings a repair just ahead of the frame that ends the absence.
	if a.nextAt != 0 {
		asHead, back = media+a.transit, a.nextAt
	}
	// If next to nothing is missing at one end of the absence, the whole gap belongs to the other. If not, packets were lost at both relays,
	// and each is taken to be from the end that has more room for it.
	tailRoom, headRoom := a.from.Sub(a.last.Latest()), back.Sub(a.to)
	if min(tailRoom, headRoom) > steadyJitter {
		tailRoom, headRoom = a.from.Sub(asTail.Latest()), asHead.Sub(a.to)
	}
	if tailRoom <= headRoom || asTail.Latest() > now {
		return 0, Bounds{}, false
	}
	a.tail = max(a.tail, ticks)
	return ticks, asTail, true
}
