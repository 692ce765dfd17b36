package relay

import (
	"slices"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// maxAirings bounds those that a seat remembers of each kind, and its pauses.
const maxAirings = 32

// An airing is an on-air interval of a seat's audio or video. Its times are when we heard of the changes.
type airing struct {
	since    uint64 // see room.Seat
	unmutes  uint16 // see room.Staging
	from, to clock.Time
}

// airings says when one speaker has been on air, for the packets that arrive afterwards. A copy stays as it is.
type airings struct {
	speaker room.Speaker
	ended   [rtc.Kinds][]airing // oldest first
	pauses  []room.VideoPause   // likewise, on the room clock
}

// airingsAfter returns the seat's airings, with those that its next state ends.
func (s *seat) airingsAfter(now clock.Time, next room.Seat, videoUnmutes uint16) airings {
	all := s.aired
	all.speaker = s.Speaker
	over := !next.Live() || next.Since != s.Since
	videoOver := over || next.VideoMuted || videoUnmutes != s.videoUnmutes
	for kind, ends := range [rtc.Kinds]bool{rtc.Audio: over, rtc.Video: videoOver && !s.VideoMuted} {
		if ended := all.ended[kind]; ends && s.Live() {
			ended = slices.Clip(ended[max(0, len(ended)+1-maxAirings):])
			all.ended[kind] = append(ended, airing{s.Since, s.videoUnmutes, s.since(rtc.Kind(kind)), now})
		}
	}
	return all
}

// endAirings notes what goes off the air with a seat's next state.
func (s *roomState) endAirings(now clock.Time, i int) {
	seat, next := &s.seats[i], s.spec.seats[i]
	if next.Speaker != seat.Speaker {
		s.unseatParted(now, i)
		seat.conn.part(now, false)
		seat.aired = airings{}
	} else {
		seat.aired = seat.airingsAfter(now, next, s.spec.videoUnmutes[i])
	}
	for _, pause := range s.spec.pauses {
		if pause.Speaker == next.Speaker {
			seat.aired.notePause(pause)
		}
	}
	for kind := range rtc.Kind(rtc.Kinds) {
		if seat.conn != nil && seat.conn.airings().until(kind) == now {
			if seat.conn.endHold(now, kind); kind == rtc.Video {
				seat.conn.keepReferences(now)
			}
		}
	}
}

// notePause remembers a pause that is new. The two oldest become one if there are too many.
func (a *airings) notePause(pause room.VideoPause) {
	if n := len(a.pauses); n > 0 && pause.Version <= a.pauses[n-1].Version {
		return
	}
	if a.pauses = append(slices.Clip(a.pauses), pause); len(a.pauses) > maxAirings {
		a.pauses[1].From = a.pauses[0].From
		a.pauses = a.pauses[1:]
	}
}

// until returns when the last airing of a kind ended, or 0.
func (a *airings) until(kind rtc.Kind) clock.Time {
	if ended := a.ended[kind]; len(ended) > 0 {
		return ended[len(ended)-1].to
	}
	return 0
}

// pausedIn reports whether the camera was off at any time between two on the room clock.
func (a *airings) pausedIn(from, to clock.Time) bool {
	return slices.ContainsFunc(a.pauses, func(p room.VideoPause) bool { return p.From <= to && from < p.To })
}

// seated reports whether the connection's client has its seat.
func (c *conn) seated() bool { return c.parting == nil || c.parting.seated }

// airings returns those of the connection's speaker, who may have left the seat.
func (c *conn) airings() *airings {
	if !c.seated() {
		return &c.parting.airings
	}
	return &c.room.seats[c.seat].aired
}

// presentAiring returns the on-air interval that the connection's media of a kind is in, if any.
func (c *conn) presentAiring(kind rtc.Kind) (_ airing, onAir bool) {
	s := &c.room.seats[c.seat]
	return airing{s.Since, s.videoUnmutes, s.since(kind), never}, c.seated() && s.Live() && (kind == rtc.Audio || !s.VideoMuted)
}
