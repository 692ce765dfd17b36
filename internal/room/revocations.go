package room

import (
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/sys/clock"
)

const (
	// maxUnsaved bounds the revocations, and the video pauses, that a room remembers for a feed that is behind.
	// No speaker may have more than maxOwn of either, so that one cannot use them up.
	maxUnsaved, maxOwn = 200, 50
	// recentRevocations are remembered although the feed has passed them, for a mixer that has not heard of them.
	recentRevocations = 11
	// pauseMemory is how far the feed must have passed a video pause before that may be forgotten.
	pauseMemory = time.Second
	// A room with at most fewPauses keeps each for replayMemory instead, which is longer than a replay reaches back for a keyframe.
	fewPauses, replayMemory = maxOwn / 2, time.Minute
)

// A Position says how far a room's media has got, in two ways. Either may be zero, for unknown.
//
// A revocation's position is made of what the room's nodes had reported to the control node that then wrote the revocation.
// So it precedes the revocation as a cause does its effect, whatever any clock says.
type Position struct {
	// Relayed is a time on the relays' own clocks, which are the ones that date the packets.
	Relayed clock.Time `json:"relayed,omitempty"`
	// Composed counts the parts, of all rooms, that the mixer whose run is Mixer has composed.
	Mixer    uint64 `json:"mixer,omitempty"`
	Composed uint64 `json:"composed,omitempty"`
}

// Precedes reports whether p is surely no later than q.
func (p Position) Precedes(q Position) bool {
	byRelay := p.Relayed != 0 && p.Relayed <= q.Relayed
	byMixer := p.Mixer != 0 && p.Mixer == q.Mixer && p.Composed <= q.Composed
	return byRelay || byMixer
}

// A Revocation is the end of an on-air interval: by a kick, a mute, a leave, a move to backstage or the room's end.
// The feed keeps the speaker in the parts that precede its position, however late those are composed or committed.
type Revocation struct {
	Version uint64 `json:"version"` // of the change
	Seat    int    `json:"seat"`
	// These are as the seat had them.
	Speaker      Speaker     `json:"speaker"`
	User         string      `json:"user,omitempty"` // the id
	Since        uint64      `json:"since"`
	FirstSince   uint64      `json:"first_since,omitempty"`
	OnAirAt      clock.Time  `json:"on_air_at,omitempty"`
	Video        VideoSource `json:"video,omitempty"`
	VideoOffAt   clock.Time  `json:"video_off_at,omitempty"`
	VideoStopped bool        `json:"video_stopped,omitempty"`

	// VideoOnly says that a MuteVideo has ended the picture, and the on-air interval goes on.
	// Since is then Version, with which no stream began.
	VideoOnly bool `json:"video_only,omitempty"`

	Position
	Cutoff Cutoff `json:"cutoff,omitzero"`
}

// Revocations are a room's latest revocations.
type Revocations struct {
	// Latest holds every revocation after the version Forgotten, and maybe some before, oldest first.
	Latest    []Revocation `json:"latest,omitempty"`
	Forgotten uint64       `json:"forgotten,omitempty"`
}

// forget drops one revocation.
func (x *Revocations) forget(i int) {
	x.Latest, x.Forgotten = without(x.Latest, i), max(x.Forgotten, x.Latest[i].Version)
}

// MakeRoom forgets the revocations, video pauses and looks that the feed has passed, which is saved up to a time.
func (s *Seats) MakeRoom(saved clock.Time) {
	s.forgetLooks(saved)
	for x, i := &s.Revocations, 0; i < len(x.Latest) && len(x.Latest) > recentRevocations; {
		if x.Latest[i].Relayed <= saved {
			x.forget(i)
		} else {
			i++
		}
	}
	memory := replayMemory
	if len(s.VideoPauses) > fewPauses {
		memory = pauseMemory
	}
	passed := func(p VideoPause) bool { return p.To.Add(memory) <= saved }
	for _, p := range s.VideoPauses {
		if passed(p) {
			s.forget(p)
		}
	}
	s.VideoPauses = slices.DeleteFunc(slices.Clone(s.VideoPauses), passed)
}

// CanRemember reports whether s has room for all that an event, which leads to next, may oblige it to remember. An on-air interval
// whose revocation is forgotten can no longer be mixed, and no revocation may be refused. So it is going on air that must wait.
func (s *Seats) CanRemember(e Event, next *Seats) bool {
	switch {
	case e.Op == SendMessage:
		return len(s.Messages) < MaxUnsavedMessages
	case e.Seat < 0:
	case s.Seat[e.Seat].entersIn(next.Seat[e.Seat]) && !s.Revocations.fit(e.Speaker):
		return false
	case s.Seat[e.Seat].resumesVideoIn(next.Seat[e.Seat]):
		own := count(s.VideoPauses, func(p VideoPause) bool { return p.Speaker == e.Speaker })
		return own < maxOwn && len(s.VideoPauses) < maxUnsaved
	}
	return true
}

// entersIn reports whether a later state of the seat has put its speaker, or their video, on air.
func (s Seat) entersIn(later Seat) bool {
	return later.Live() && (!s.Live() || s.VideoMuted && !later.VideoMuted)
}

// mutesVideoIn reports whether a later state of the seat has taken its video off the air by a MuteVideo.
func (s Seat) mutesVideoIn(later Seat) bool { return s.Live() && !s.VideoMuted && later.VideoMuted }

// fit reports whether there is space for one more of who's, and for one of each seat.
func (x *Revocations) fit(who Speaker) bool {
	return count(x.Latest, func(x Revocation) bool { return x.Speaker == who }) < maxOwn && len(x.Latest)+MaxSeats <= maxUnsaved
}

func count[T any](list []T, is func(T) bool) (n int) {
	for _, item := range list {
		if is(item) {
			n++
		}
	}
	return n
}

// noteRevocations records the on-air intervals of earlier that the last change has ended. They have no position yet.
func (s *Seats) noteRevocations(earlier *Seats) {
	for i, was := range earlier.Seat {
		if was.endsIn(s.Seat[i]) {
			revocation := Revocation{Version: s.Version, Seat: i, Speaker: was.Speaker,
				User: was.User.ID, Since: was.Since, OnAirAt: earlier.OnAirAt[i],
				Video: was.Shows(), VideoOffAt: earlier.VideoOffAt[i], VideoStopped: earlier.VideoStopped[i], FirstSince: earlier.FirstSince[i]}
			s.Revocations.Latest = append(slices.Clip(s.Revocations.Latest), revocation)
		} else if was.mutesVideoIn(s.Seat[i]) {
			revocation := Revocation{
				Version: s.Version, Seat: i, Speaker: was.Speaker, User: was.User.ID, Since: s.Version, Video: was.Shows(), VideoOnly: true,
			}
			s.Revocations.Latest = append(slices.Clip(s.Revocations.Latest), revocation)
		}
	}
	// Each seat's video may have a revocation of its own. More come only in a copy that follows the events, and knows of no feed.
	for len(s.Revocations.Latest) > maxUnsaved+MaxSeats {
		s.Revocations.forget(0)
	}
}

// PlaceRevocations gives a position to the revocations after a version.
// The position must have been reported before s is written.
func (s *Seats) PlaceRevocations(after uint64, at Position) {
	s.amendRevocations(after, func(x *Revocation) {
		if x.Position = at; x.VideoOnly {
			s.placeVideoMute(x)
		}
	})
}

func (s *Seats) amendRevocations(after uint64, amend func(*Revocation)) {
	s.Revocations.Latest = slices.Clone(s.Revocations.Latest)
	for i := range s.Revocations.Latest {
		if revocation := &s.Revocations.Latest[i]; revocation.Version > after {
			amend(revocation)
		}
	}
}

// Permits reports whether a part that was composed under an earlier version of the seats, at a position,
// precedes every revocation since.
func (s *Seats) Permits(version uint64, at Position) bool {
	return s.Revocations.Forgotten <= version && version < s.Version &&
		!slices.ContainsFunc(s.Revocations.Latest, func(revocation Revocation) bool {
			return revocation.Version > version && !at.Precedes(revocation.Position)
		})
}
