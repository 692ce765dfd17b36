package align

import (
	"maps"
	"slices"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/media/layout"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// noteLooks keeps the layout, and the names of those who are seated, and of those who have left but may still be in a part.
func (a *Aligner) noteLooks(now clock.Time, seats *room.Seats) {
	misdated := func(l room.Look) bool { return l.Until > now.Add(clock.MaxOffset) }
	a.layout, a.looks = seats.Layout, slices.DeleteFunc(slices.Clone(seats.Looks), misdated)
	maps.DeleteFunc(a.names, func(who room.Speaker, _ string) bool {
		return !slices.ContainsFunc(a.ended, func(e endedInterval) bool { return e.speaker == who })
	})
	for _, seat := range seats.Seat {
		if seat.Name == "" {
			continue
		}
		if a.names == nil {
			a.names = map[room.Speaker]string{}
		}
		a.names[seat.Speaker] = seat.Name
	}
}

// looksFrom returns the look of the part that ends at a time, and the later ones. It returns none if the part has the present look.
func (a *Aligner) looksFrom(end clock.Time) room.Looks { return a.looks.From(end.Add(maxShift)) }

// Layout returns that of the part that ends at a time.
func (a *Aligner) Layout(end clock.Time) room.Layout { return a.looksFrom(end).Layout(a.layout) }

func (a *Aligner) featuredAt(end clock.Time) room.Speaker {
	if looks := a.looksFrom(end); looks != nil {
		return looks[0].Featured
	}
	return a.featured
}

// sourceAt returns the source of a seat's video in the part that ends at a time.
func (a *Aligner) sourceAt(seat int, video videoState, end clock.Time) room.VideoSource {
	if looks := a.looksFrom(end); looks != nil && video.at(end) != room.NoVideo {
		return looks[0].Source(seat)
	}
	return video.at(end)
}

// Cast returns those who are on air in the part that ends at a time. They are those whose media
// [Aligner.Compose] takes, so a name leaves the feed with its speaker's sound and picture.
func (a *Aligner) Cast(end clock.Time) (cast []layout.Member) {
	for seat := range a.intervals {
		if s, video := a.intervalAt(seat, end); s.since != 0 {
			cast = append(cast, layout.Member{
				Seat: seat, Speaker: s.speaker, Name: a.looksFrom(end).Name(s.speaker, a.names[s.speaker]),
				Featured: s.speaker == a.featuredAt(end), Screen: a.sourceAt(seat, video, end) == room.Screen,
			})
		}
	}
	return cast
}

// Began reports whether a seat's on-air interval had begun in the part that was composed last, which ends at a time.
// A part is composed after its time, so the seats may already have a join or an unmute that came later.
func (a *Aligner) Began(seat int, end clock.Time) bool {
	frames := a.composition.Frames
	return a.cursors[seat].from < end || slices.ContainsFunc(frames[len(frames)-1], func(t media.Tile) bool { return t.Seat == seat })
}

// Wants returns the size of the tile of each seat on air, by which the relays choose simulcast layers.
func (a *Aligner) Wants() (wants trunk.Wants) {
	engine, ok := a.engine.(media.Layout)
	if !ok {
		return wants
	}
	for _, t := range layout.Arrange(&a.layout, engine.Canvas(), a.Cast(notDue)) {
		size := t.Place.Size()
		if side := max(size.X, size.Y); t.Fill {
			size.X, size.Y = side, side // A layer counts as filling a tile if it reaches either bound, and a crop takes more.
		}
		wants[t.Seat] = trunk.Want{Width: uint16(size.X), Height: uint16(size.Y)}
	}
	return wants
}
