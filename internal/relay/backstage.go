package relay

import (
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// A speaker who is backstage, or in a rehearsal, is off air and is still forwarded. Their streams are off air for life,
// since going on air opens new ones. Only listeners get them, here and at the other relay: no mixer, log or disk does.

// leastEncoding is the time that we allow any sender's video encoder, beyond what its offer states, when video goes on air
// that it was already sending. A client may state 0, which holds only for a mute, under which it sends nothing.
const leastEncoding = 200 * time.Millisecond

func (a *roomSpec) setStaging(seats *room.Seats) {
	a.rehearsal, a.videoOnAt, a.videoUnmutes = seats.Rehearsal, seats.VideoOnAt, seats.VideoUnmutes
	a.version, a.revocations = seats.Version, seats.Revocations
	a.pauses, a.forgottenPauses = seats.VideoPauses, seats.ForgottenPauses
	for i := range seats.Seat {
		a.hearsBackstage[i] = seats.HearsBackstage(seats.Seat[i].Speaker)
		a.seats[i].VideoMuted = seats.WithholdsVideo(i)
	}
}

// nobody is the source of a slot whose listener may not have its seat. It is never written to.
var nobody seat

// sourceOf returns the seat that fills one of the listener's slots.
func (c *conn) sourceOf(slot int) *seat {
	s := c.room
	source := &s.seats[room.SeatInSlot(c.seat, slot)]
	if source.Backstage && !s.spec.hearsBackstage[c.seat] {
		return &nobody
	}
	return source
}

// mayGet reports whether the listener may be sent a packet now: at first, again, in a hole or in RED.
func (c *conn) mayGet(now clock.Time, from *stream, p *trunk.Packet) bool {
	s := c.room
	source := &s.seats[from.seat]
	backstage := source.Backstage
	if from.ended {
		backstage = from.endedBackstage
	}
	if backstage && (!s.spec.hearsBackstage[c.seat] || from.mayPredate(p, s.seats[c.seat].letIn)) {
		return false
	}
	offAir := from.ended || p.Video && (source.VideoMuted || p.Capture < source.videoUnmuted)
	return !offAir || now.Sub(p.Capture) <= lastRepair
}

// mayPredate reports whether a packet from backstage may have been captured before a listener was let in.
// Nothing that its speaker has sent is secret from one who was there first.
func (s *stream) mayPredate(p *trunk.Packet, letIn clock.Time) bool {
	return p.Capture < letIn || letIn > s.seatedAt && p.BackstageDate() < letIn
}

// videoOf returns the stream that fills one of the listener's video slots, or nil.
// A keyframe would be asked for in vain while its frames may be from before the listener was let in.
func (c *conn) videoOf(now clock.Time, slot int) *stream {
	source, video := c.sourceOf(slot), &c.downlink.videos[slot]
	if video.from == nil && source.video != nil && source.Backstage {
		var newest trunk.Packet
		if l := source.video.layerFor(video.target); l.get(l.newest, &newest) && !c.mayGet(now, source.video, &newest) {
			if now.Sub(newest.Capture) < rtc.Patience { // A still screen sends no more until it is asked.
				video.suspend(max(video.notBefore, newest.Capture+1))
				return nil
			}
		}
	}
	return source.video
}

// letBackstage has the listener's view of backstage begin at a time, and not at an older keyframe that we hold.
func (c *conn) letBackstage(since clock.Time) {
	for i, source := range c.room.spec.seats {
		if slot, ok := room.SlotOfSeat(c.seat, i); ok && source.Backstage {
			c.downlink.videos[slot].suspend(since)
		}
	}
}

// takes reports whether a run of the other relay's is for the seat's listeners. Either relay may be the later to hear of a change.
// If the other has missed a mute and its unmute, only what is sure to have been captured since then is.
func (s *seat) takes(run *trunk.Run) bool {
	if run.Stream.Quarantined() {
		return false
	}
	if run.OffAir {
		return s.Speaks() && run.Stream.Within(s.Since)
	}
	if !s.Live() || run.States {
		return s.Live()
	}
	missedMute := !run.Stream.Within(s.Since) && !run.Stream.After(s.Since)
	if !missedMute && s.videoUnmuted == 0 {
		return true
	}
	for p := range run.Packets() {
		earliest, missedVideoMute := run.Slack.Earliest(&p), p.Video && int16(p.Unmutes-s.videoUnmutes) < 0
		if missedMute && earliest < s.onAirSince || missedVideoMute && earliest < s.videoUnmuted {
			return false
		}
	}
	return true
}

// updateVideo applies to a seat what its next state means for its video.
func (s *roomState) updateVideo(now clock.Time, i int, next room.Seat) {
	seat := &s.seats[i]
	lifted := seat.VideoMuted && !next.VideoMuted && next.Speaker == seat.Speaker
	counted := seat.videoUnmutes != s.spec.videoUnmutes[i] // We may have missed the mute.
	unmuted := lifted || counted
	seat.videoUnmutes = s.spec.videoUnmutes[i]
	restarts := next.Since != seat.Since && (seat.Speaks() || seat.Backstage || seat.Rehearsal)
	switch {
	case next.Speaker != seat.Speaker:
		seat.videoSince, seat.videoUnmuted, seat.needsKeyframe = 0, 0, false
		if at := s.spec.videoOnAt[i]; at != 0 && s.inherited == now {
			seat.videoSince = s.unmutedBy(now, at, true)
		}
	case next.VideoMuted:
		seat.video = nil
	case unmuted || restarts && next.Live():
		since := s.videoBeganBy(now, i, counted, lifted)
		seat.videoSince, seat.needsKeyframe = since.Add(leastEncoding), true
	case restarts:
		seat.needsKeyframe = true
	}
	if !unmuted {
		return
	}
	if next.Speaker == seat.Speaker {
		seat.videoUnmuted = now
	}
	for listener := range s.seats {
		if slot, ok := room.SlotOfSeat(listener, i); ok && s.seats[listener].conn != nil {
			s.seats[listener].conn.downlink.videos[slot].suspend(now) // The keyframe that we hold is from before.
		}
	}
}
