package relay

import (
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// A speaker who is backstage, or in a rehearsal, is off air but is still forwarded. Their streams stay off air for good, since going on air
// opens new streams. Only listeners get an off-air stream, here and at the other relay. No mixer, log or disk does.

// leastEncoding is the encoder delay that we assume beyond what an offer states, when video that was already being sent goes on air. A
// client may state 0, which is true only after a mute during which it sent nothing.
const leastEncoding = 200 * time.Millisecond

// lastRepair is the age up to which a packet of an ended stream is retransmitted. It ensures that nothing is
// sent 1 s after a kick or a mute.
const lastRepair = rtc.Patience / 2

func (a *roomSpec) setStaging(seats *room.Seats) {
	a.rehearsal, a.videoOnAt, a.videoUnmutes = seats.Rehearsal, seats.VideoOnAt, seats.VideoUnmutes
	a.version, a.revocations = seats.Version, seats.Revocations
	a.pauses, a.forgottenPauses = seats.VideoPauses, seats.ForgottenPauses
	a.setSecrets(seats)
	for i := range seats.Seat {
		a.hearsBackstage[i] = seats.HearsBackstage(seats.Seat[i].Speaker)
		a.seats[i].VideoMuted = seats.WithholdsVideo(i)
	}
}

// nobody is an empty seat. It fills a slot whose real seat is backstage, for a listener who may not hear that. It is never written to.
var nobody seat

// sourceOf returns the seat that fills one of the listener's slots.
func (l *listener) sourceOf(slot int) *seat {
	s := l.room
	source := &s.seats[room.SeatInSlot(l.seat, slot)]
	if source.Backstage && !s.spec.hearsBackstage[l.seat] {
		return &nobody
	}
	return source
}

// mayGet reports whether the listener may be sent a packet now, whether as a first transmission, as a retransmission, in a hole or in RED.
func (l *listener) mayGet(now clock.Time, from *stream, p *trunk.Packet) bool {
	s := l.room
	source := &s.seats[from.seat]
	backstage := source.Backstage
	if from.ended {
		backstage = from.endedBackstage
	}
	if backstage && (!s.spec.hearsBackstage[l.seat] || from.mayPredate(p, s.seats[l.seat].letIn)) {
		return false
	}
	offAir := from.ended || p.Video && (source.VideoMuted || p.Capture < source.videoUnmuted)
	return !offAir || now.Sub(p.Capture) <= lastRepair
}

// mayPredate reports whether a backstage packet may have been captured before a listener was let in. If the listener was let in before the
// packet's speaker was seated, the packet's estimated capture time is enough.
func (s *stream) mayPredate(p *trunk.Packet, letIn clock.Time) bool {
	return p.Capture < letIn || letIn > s.seatedAt && p.BackstageDate() < letIn
}

// videoOf returns the stream that fills one of the listener's video slots, or nil. It is nil while a backstage stream's frames may be from
// before the listener was let in, since a keyframe request would then be wasted.
func (l *listener) videoOf(now clock.Time, slot int) *stream {
	source, video := l.sourceOf(slot), &l.videos[slot]
	if video.from == nil && source.video != nil && source.Backstage {
		var newest trunk.Packet
		if from := source.video.layerFor(video.target); from.get(from.newest, &newest) && !l.mayGet(now, source.video, &newest) {
			if now.Sub(newest.Capture) < rtc.Patience { // A still screen sends no more until it is asked.
				video.suspend(max(video.notBefore, newest.Capture+1))
				return nil
			}
		}
	}
	return source.video
}

// letBackstage starts the listener's video of those backstage at a keyframe from after since, and not at an older one that we hold.
func (l *listener) letBackstage(since clock.Time) {
	for i, source := range l.room.spec.seats {
		if slot, ok := room.SlotOfSeat(l.seat, i); ok && source.Backstage {
			l.videos[slot].suspend(since)
		}
	}
}

// takes reports whether the seat's listeners may get a run of packets from the other relay. Either relay may be the later to hear of a
// change. If the other relay has missed a mute and its unmute, listeners get only what was surely captured after the unmute.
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
	counted := seat.videoUnmutes != s.spec.videoUnmutes[i] // The count shows an unmute even if we missed its mute.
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
	for other := range s.seats {
		if slot, ok := room.SlotOfSeat(other, i); ok && s.seats[other].conn != nil {
			s.seats[other].conn.listener.videos[slot].suspend(now) // The keyframe that we hold is from before.
		}
	}
}
