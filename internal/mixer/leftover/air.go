package leftover

import (
	"math"
	"slices"

	"kiteline.dev/kiteline/internal/capture"
	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/mixer/align"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/trunk"
)

const never = clock.Time(math.MaxInt64 / 2)

// air knows when each speaker was on air, and their camera on.
type air struct {
	seats room.Seats
	// pauses outlast those of the seats, which forget one as soon as the feed has passed it.
	pauses []room.VideoPause
}

// An interval is a speaker's time on air, from a join or an unmute. A relay opens a stream for each, and puts nothing
// in it that may be from before. So only its end has to be judged here.
type interval struct {
	until   clock.Time // what may have been captured later is off air
	unknown bool       // it began with a change of which we have not heard
	// The camera is off between these times.
	videoOff, videoOn clock.Time
}

func (a *air) update(now clock.Time, seats *room.Seats) {
	for _, pause := range seats.VideoPauses {
		if pause.Version > a.seats.Version {
			pause.From, pause.To = min(now, pause.From), min(now, pause.To)
			a.pauses = append(a.pauses, pause)
		}
	}
	a.seats = *seats
}

func (a *air) forget(before clock.Time) {
	a.pauses = slices.DeleteFunc(a.pauses, func(p room.VideoPause) bool { return p.To < before })
}

// interval returns the one that a stream belongs to. Nothing is on air in one that the seats have forgotten.
func (a *air) interval(speaker room.Speaker, stream trunk.Stream) interval {
	for i := range a.seats.Seat {
		if seat := &a.seats.Seat[i]; seat.Speaker == speaker && seat.Live() && stream.Within(seat.Since) {
			return newInterval(never, seat.Video, a.seats.VideoOffAt[i], a.seats.VideoStopped[i])
		}
	}
	for _, exit := range a.seats.Exits.Latest {
		if exit.Speaker == speaker && stream.Within(exit.Since) {
			return newInterval(exit.Relayed.Add(-align.ExitMargin), exit.Video, exit.VideoOffAt, exit.VideoStopped)
		}
	}
	return interval{until: -never, unknown: stream.After(a.seats.Version)}
}

func newInterval(until clock.Time, video room.VideoSource, offAt clock.Time, stopped bool) interval {
	switch {
	case video != room.NoVideo:
		return interval{until: until, videoOff: never}
	case stopped: // The speaker sends video only while it is on.
		return interval{until: until, videoOff: offAt, videoOn: offAt.Add(room.StopTime)}
	}
	return interval{until: until, videoOff: offAt, videoOn: never}
}

// hides reports whether a frame of video, with a place and an upper bound, may be from a camera that was off.
func (a *air) hides(speaker room.Speaker, in interval, placed capture.Stamp, latest clock.Time) bool {
	within := func(from, to clock.Time) bool {
		return latest > from && (placed.Capture < to || placed.Unbounded && placed.Capture.Sub(to) < memory)
	}
	return within(in.videoOff, in.videoOn) ||
		slices.ContainsFunc(a.pauses, func(p room.VideoPause) bool { return p.Speaker == speaker && within(p.From, p.To) })
}
