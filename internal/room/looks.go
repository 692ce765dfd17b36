package room

import (
	"cmp"
	"slices"

	"kiteline.dev/kiteline/internal/sys/clock"
)

// The seats hold at most maxLooks earlier looks, of which maxPastLayouts have a layout. Any further ones are [FiledLooks].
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

// FiledLooks describes the earlier looks for which the seats had no space. A mixer reads those from the room's annex.
// The zero value says that the saved feed has passed them all.
type FiledLooks struct {
	// Version is that of the change that ended the latest, and Until is when the latest ended.
	Version uint64     `json:"version"`
	Until   clock.Time `json:"until"`
	// Saved is a time that the saved feed has passed. No look that ended before it is needed.
	Saved clock.Time `json:"saved,omitempty"`
	// New are those that the ledger does not have yet. They are written in the same transaction as the seats.
	New Looks `json:"-"`
}

// With returns the looks and some more, oldest first.
func (ls Looks) With(more Looks) Looks {
	return slices.SortedStableFunc(slices.Values(slices.Concat(ls, more)), func(a, b Look) int { return cmp.Compare(a.Until, b.Until) })
}

// forgetLooks drops the looks that the feed has passed, which is saved up to a time.
func (s *Seats) forgetLooks(saved clock.Time) {
	if s.Looks, s.FiledLooks.Saved = s.Looks.From(saved), saved; s.FiledLooks.Version == 0 || s.FiledLooks.Until < saved {
		s.FiledLooks = FiledLooks{}
	}
}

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
	if earlier.Rehearsal {
		return
	}
	was := Look{Until: now, Featured: earlier.Featured(), Screens: earlier.screens()}
	if s.Layout.Version != earlier.Layout.Version {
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
	switch filed := &s.FiledLooks; {
	case !rearranged && was.Layout == nil && was.Names == nil:
	case len(s.Looks) < maxLooks && (was.Layout == nil || count(s.Looks, Look.hasLayout) < maxPastLayouts) && filed.Version == 0:
		s.Looks = append(slices.Clip(s.Looks), was)
	default:
		filed.Version, filed.Until, filed.New = s.Version, max(filed.Until, now), append(slices.Clip(filed.New), was)
	}
}
