package room

import (
	"slices"

	"kiteline.dev/kiteline/internal/sys/clock"
)

// The seats remember at most maxLooks earlier looks, of which maxPastLayouts have a layout. Any further time gets a later look.
const maxLooks, maxPastLayouts = 16, 3

// A Look is how a room's feed was drawn until a change. A mixer that is behind needs it for the time before that.
type Look struct {
	Until    clock.Time `json:"until"`
	Featured Speaker    `json:"featured,omitempty"`
	Screens  uint16     `json:"screens,omitempty"` // a bit for each seat that showed one
	// These have only what the change replaced.
	Layout *Layout            `json:"layout,omitempty"`
	Names  map[Speaker]string `json:"names,omitempty"`
}

// Looks are a room's earlier looks, oldest first.
type Looks []Look

// From returns the look that held at a time, and all later ones. It returns none if the present one held.
func (ls Looks) From(t clock.Time) Looks {
	for len(ls) > 0 && ls[0].Until < t {
		ls = ls[1:]
	}
	if len(ls) == 0 {
		return nil
	}
	return ls
}

// Layout returns that of the first look, given the present one.
func (ls Looks) Layout(present Layout) Layout {
	if i := slices.IndexFunc(ls, Look.hasLayout); i >= 0 {
		return *ls[i].Layout
	}
	return present
}

// Name returns a speaker's in the first look, given their present one.
func (ls Looks) Name(who Speaker, present string) string {
	for _, l := range ls {
		if name, ok := l.Names[who]; ok {
			return name
		}
	}
	return present
}

func (l Look) hasLayout() bool { return l.Layout != nil }

// Source returns what a seat's video showed, if it was on.
func (l Look) Source(seat int) VideoSource {
	if l.Screens>>seat&1 == 1 {
		return Screen
	}
	return Camera
}

func (s *Seats) screens() (bits uint16) {
	for i, seat := range s.Seat {
		if seat.Shows() == Screen {
			bits |= 1 << i
		}
	}
	return bits
}

// noteLook remembers the look of earlier, if a change that is made now has ended it.
func (s *Seats) noteLook(earlier *Seats, now clock.Time) {
	if earlier.Rehearsal || len(s.Looks) >= maxLooks {
		return
	}
	was := Look{Until: now, Featured: earlier.Featured(), Screens: earlier.screens()}
	if s.Layout.Version != earlier.Layout.Version && count(s.Looks, Look.hasLayout) < maxPastLayouts {
		was.Layout = new(earlier.Layout)
	}
	for i, seat := range earlier.Seat {
		left := seat.Name != "" && seat.Speaker != s.Seat[i].Speaker
		if seat.Speaker != Nobody && (left || seat.Name != s.Seat[i].Name) {
			if was.Names == nil {
				was.Names = map[Speaker]string{}
			}
			was.Names[seat.Speaker] = seat.Name
		}
	}
	rearranged := was.Featured != s.Featured() || was.Screens != s.screens()
	if rearranged || was.Layout != nil || was.Names != nil {
		s.Looks = append(slices.Clip(s.Looks), was)
	}
}
