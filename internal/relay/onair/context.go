package onair

import (
	"slices"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// A decodingContext is the video that went on air since each layer's last keyframe. The frames that a stalled link still holds
// need it to decode, and a mixer may no longer have it when they come.
type decodingContext struct {
	interval Interval // in which it went on air
	keptAt   clock.Time
	packets  []trunk.Packet
}

// KeepContext takes the packets, each layer's in order, that went on air in an interval of video.
// They are logged again ahead of the first packet of their layer that leaves ToTrack in that interval.
func (q *Queue) KeepContext(now clock.Time, in Interval, packets []trunk.Packet) {
	if len(packets) > 0 {
		q.context = decodingContext{in, now, packets}
	}
}

// RepeatContext lets out at once what KeepContext has taken. It is for stalled frames that will not wait, since their gate is still open.
func (q *Queue) RepeatContext(_ clock.Time, c *Conditions, leave func(Departure)) {
	for _, p := range q.context.packets {
		q.context.repeat(p, p.Latest(), c, leave)
	}
	q.context = decodingContext{}
}

// leaveContext lets out the decoding context of a packet that is about to leave for its track.
func (s *settlement) leaveContext(next *entry, in *Interval) {
	if !next.Video || !s.context.isOf(in) {
		return
	}
	s.context.packets = slices.DeleteFunc(s.context.packets, func(p trunk.Packet) bool {
		hasOwnCopy := p.Unbounded && p.Seq >= next.Seq // That waits in the queue, and may yet be dated better.
		if p.Layer == next.Layer && !hasOwnCopy {
			byNext := next.latest.Add(mediaTime(&p).Sub(mediaTime(&next.Packet)))
			s.context.repeat(p, max(p.Latest(), byNext), s.Conditions, s.leave)
		}
		return p.Layer == next.Layer
	})
}

func (d *decodingContext) isOf(in *Interval) bool {
	return d.interval.Since == in.Since && d.interval.Unmutes == in.Unmutes
}

// repeat lets out one packet of the context, which was captured by a time, unless a pause of the video may have hidden it.
func (d *decodingContext) repeat(p trunk.Packet, latest clock.Time, c *Conditions, leave func(Departure)) {
	// The packet has been on air, so it is no older than the interval. An encoder's bounds may hide a queue, and say no more.
	e := entry{Packet: p, own: p.Bounds, earliest: d.interval.From, latest: latest}
	if !p.Unbounded && !c.Encoder {
		e.earliest = max(e.earliest, p.Earliest().Add(-c.Encoding[rtc.Video]-SenderLag))
	}
	if verdict, in := c.Timeline.judge(rtc.Video, e.earliest, e.latest, c.Lead); verdict == room.OnAir && d.isOf(in) {
		departure := toTrack(&e, in)
		departure.Extra = true
		leave(departure)
	}
}
