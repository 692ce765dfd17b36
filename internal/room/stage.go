package room

import (
	"slices"

	"kiteline.dev/kiteline/internal/sys/clock"
)

// A speaker is on air while they are seated, unmuted and on stage, in a room that is live. Going backstage is
// a [Revocation] like any other. Coming on stage and going live give a seat a new Since, as an unmute does, so
// no stream from before belongs to the new on-air interval.

// The changes that say what the audience gets.
const (
	Backstage   Op = "backstage"    // takes a speaker off the air, who can still talk with the host
	OnStage     Op = "on_stage"     // brings them back
	GoLive      Op = "go_live"      // ends the rehearsal, and starts the feed
	MuteVideo   Op = "mute_video"   // removes the picture; the sound goes on
	UnmuteVideo Op = "unmute_video" // lifts that
)

// A Staged is what the host has decided for one speaker. It stays with them when they leave and join again.
type Staged struct {
	Backstage  bool `json:"backstage,omitempty" doc:"The speaker is off air. Only the host, the moderators and the others backstage hear and see them."`
	VideoMuted bool `json:"video_muted,omitempty" doc:"Nobody gets the speaker's video, and it is not saved. They cannot lift this."`
}

// Staging is the part of [Seats] that these changes decide. Each seat repeats what concerns it.
type Staging struct {
	Rehearsal  bool      `json:"rehearsal,omitempty" doc:"The room has no feed yet. The change go_live starts it."`
	Backstage  []Speaker `json:"backstage,omitempty" doc:"Those who are backstage, or will be when they join."`
	VideoMuted []Speaker `json:"video_muted,omitempty" doc:"Those whose video is muted, or will be when they join."`

	// VideoMutedByOperator are those of VideoMuted whose mute only the operator can lift.
	VideoMutedByOperator []Speaker `json:"video_muted_by_operator,omitempty"`
	// VideoUnmutes counts, for each seat, the times that [Seats.WithholdsVideo] has ended. A relay marks
	// video with the count that it knows. So what it took because it had missed a mute shows, whatever any clock says.
	VideoUnmutes [MaxSeats]uint16 `json:"video_unmutes,omitzero" hidden:"true"`
	// LiveAt is when the rehearsal ended, and VideoOnAt when each seat's video was last unmuted. Whoever writes the change sets them.
	LiveAt    clock.Time           `json:"live_at,omitempty" hidden:"true"`
	VideoOnAt [MaxSeats]clock.Time `json:"video_on_at,omitzero" hidden:"true"`
}

// Speaks reports whether the relays forward the seat to other speakers.
func (s Seat) Speaks() bool { return s.Speaker != Nobody && s.MutedBy == Nobody }

// Live reports whether the seat is on air: in the feed, and saved.
func (s Seat) Live() bool { return s.Speaks() && !s.Backstage && !s.Rehearsal }

// Shows returns the source of the video that others get of the seat.
func (s Seat) Shows() VideoSource {
	if s.VideoMuted {
		return NoVideo
	}
	return s.Video
}

// Rehearses reports whether the room is open, and has yet to go live.
func (s *Seats) Rehearses() bool { return s.Rehearsal && !s.Ended }

// HearsBackstage reports whether who gets those who are backstage. Everybody gets those who are on stage.
func (s *Seats) HearsBackstage(who Speaker) bool {
	return s.Moderates(who) || slices.Contains(s.Backstage, who)
}

// stage makes one of this file's changes. A repeat succeeds, as that of a mute does.
func (s *Seats) stage(e *Event) error {
	who := e.Speaker
	switch {
	case e.Op == GoLive:
		e.Speaker, e.Seat, s.Rehearsal = Nobody, -1, false
	case s.asker(who) >= 0:
		return ErrWaiting
	case !s.Admits(who):
		return ErrNotInvited
	case e.Op == Backstage, e.Op == OnStage:
		s.Backstage = listed(s.Backstage, who, e.Op == Backstage)
	case e.Op == UnmuteVideo && !e.Operator && slices.Contains(s.VideoMutedByOperator, who):
		return ErrOperatorsMute
	case e.By == who && who != s.HostNow():
		return ErrProtected
	default:
		if s.VideoMuted = listed(s.VideoMuted, who, e.Op == MuteVideo); e.Operator {
			s.VideoMutedByOperator = listed(s.VideoMutedByOperator, who, e.Op == MuteVideo)
		}
	}
	return nil
}

// listed returns a list that has who, or lacks them. It does not write to the one that it is given.
func listed(list []Speaker, who Speaker, in bool) []Speaker {
	switch i := slices.Index(list, who); {
	case in && i < 0:
		return slices.Concat(list, []Speaker{who})
	case !in && i >= 0:
		return without(list, i)
	}
	return list
}

// applyStaging follows every change. It brings the seats into line with the Staging, and completes the event.
func (s *Seats) applyStaging(e *Event, c *Change) {
	if c.ToBackstage() {
		e.Backstage, s.Backstage = true, listed(s.Backstage, e.Speaker, true)
	}
	for _, list := range [...]*[]Speaker{&s.Backstage, &s.VideoMuted, &s.VideoMutedByOperator} {
		if s.Ended {
			*list = nil
		} else if e.Op == Kick { // Only those who could still join are kept, which bounds the record.
			*list = listed(*list, e.Speaker, false)
		}
	}
	for i := range s.Seat {
		seat := &s.Seat[i]
		if seat.Speaker == Nobody {
			continue
		}
		staged := Staged{slices.Contains(s.Backstage, seat.Speaker), slices.Contains(s.VideoMuted, seat.Speaker)}
		if staged.Backstage != seat.Backstage || s.Rehearsal != seat.Rehearsal {
			seat.Since = s.Version
		}
		seat.Staged, seat.Rehearsal = staged, s.Rehearsal
		s.VideoStopped[i] = s.VideoStopped[i] && !staged.VideoMuted
	}
	if e.Op == Join {
		e.Staged = s.Seat[e.Seat].Staged
	}
	if s.Rehearsal {
		s.Messages = nil // There is no frame for them.
	}
}

// WithholdsVideo reports whether the relays drop a seat's video. They do under a MuteVideo,
// and under a VideoOff through which the speaker may go on sending.
func (s *Seats) WithholdsVideo(seat int) bool {
	return s.Seat[seat].VideoMuted || s.Seat[seat].Video == NoVideo && !s.VideoStopped[seat]
}

// countVideoUnmutes brings VideoUnmutes up to date after one change.
func (s *Seats) countVideoUnmutes(earlier *Seats) {
	for i := range s.Seat {
		if s.Seat[i].Speaker == earlier.Seat[i].Speaker && earlier.WithholdsVideo(i) && !s.WithholdsVideo(i) {
			s.VideoUnmutes[i]++
		}
	}
}

// ToBackstage reports whether c admits a guest straight to backstage.
func (c Change) ToBackstage() bool { return c.Backstage && (c.Op == Invite || c.Op == Accept) }

// placeVideoMute has the video that x ends count as off from its position, and not from when some clock dated the change.
// From there on it is a camera that is off, to the mix, the tracks and the addenda.
func (s *Seats) placeVideoMute(x *Revocation) {
	if s.Seat[x.Seat].Speaker == x.Speaker {
		s.VideoOffAt[x.Seat] = min(s.VideoOffAt[x.Seat], x.Relayed)
	}
	// Later changes of the same write may have copied the time already.
	s.VideoPauses = slices.Clone(s.VideoPauses)
	for i := range s.VideoPauses {
		if pause := &s.VideoPauses[i]; pause.Speaker == x.Speaker && pause.Version > x.Version {
			pause.From = min(pause.From, x.Relayed)
		}
	}
	for i := range s.Revocations.Latest {
		if later := &s.Revocations.Latest[i]; later.Speaker == x.Speaker && later.Version > x.Version {
			later.VideoOffAt = min(later.VideoOffAt, x.Relayed)
		}
	}
}
