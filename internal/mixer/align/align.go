// Package align decides what each part of a room's feed holds. It reassembles the speakers'
// packets, has them decoded, and lays video and audio on the feed's timeline by when they were
// captured, as each speaker's [capture.Estimator] tells it.
//
// It waits for nobody: a part is composed of what has come. Whatever comes, and in whatever order,
// no speaker's frames repeat or run backward, and a frame that may be far from its capture time is
// left out. That holds across mixers too, since all that it rests on is in the cursors, which are
// committed with each part.
//
// An Aligner is a state machine with no clock, and is not safe for concurrent use.
package align

import (
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/mixer/leftover"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

const (
	// entryMargin is how long after we learn of a join or an unmute the speaker
	// goes on air. What was captured while muted must stay out, even if its capture
	// time is a little off.
	entryMargin = 100 * time.Millisecond
	// memory is how long a stream is kept after its last packet. A relay's replay
	// reaches back less far, so it cannot bring a forgotten one back.
	memory = 15 * time.Second
)

// An Aligner aligns one room.
type Aligner struct {
	arena   arena
	profile feed.Profile
	engine  media.Engine
	// These are the profile's frame rate and 0, unless the engine is media.Laddered.
	frameRate, lookahead int
	preRoll              time.Duration

	featured  room.Speaker
	layout    room.Layout
	names     map[room.Speaker]string
	looks     room.Looks
	video     [room.MaxSeats]videoState
	unmutes   [room.MaxSeats]uint16 // see room.Staging
	speakers  []*speaker
	intervals [room.MaxSeats]onAirInterval
	// ended are the on-air intervals that are over, oldest first, and that a feed which is behind may still owe some parts.
	ended   []endedInterval
	pauses  []room.VideoPause
	version uint64 // of the seats
	cursors [room.MaxSeats]cursor
	rewound bool // the cursors may be another mixer's

	composition media.Composition
	report      Report
}

// An onAirInterval is one unbroken time on air, from a join or an unmute.
type onAirInterval struct {
	speaker room.Speaker
	since   uint64     // room.Seat.Since; 0 if the seat is not on air
	from    clock.Time // nothing captured earlier is mixed
	began   clock.Time // by the clock of whoever wrote the change, or 0
}

func (s *onAirInterval) backdate(to clock.Time) {
	s.from = min(s.from, max(to, s.began.Add(entryMargin)))
}

// An endedInterval is in the parts that end by a time, and in no later one.
type endedInterval struct {
	onAirInterval
	seat  int
	video videoState
	until clock.Time
}

// A videoState is the source of a seat's video. If that is none, the parts that end by shownUntil precede the switch.
type videoState struct {
	source     room.VideoSource
	shownUntil clock.Time
	stopped    bool // the speaker sends video only while it is on, so any that is later needs no word from them
}

func newVideoState(now clock.Time, source room.VideoSource, offAt clock.Time, stopped bool) videoState {
	return videoState{source, min(now, offAt).Add(-maxShift), stopped}
}

// at returns the source for the part that ends at a time.
func (v videoState) at(end clock.Time) room.VideoSource {
	if v.source == room.NoVideo && end <= v.shownUntil {
		return room.Camera
	}
	return v.source
}

// A Report is what an Aligner has to say since it was last asked.
type Report struct {
	// Stuck are the layers whose frames cannot go on without a keyframe.
	Stuck []trunk.Source

	Packets     int // that have come
	Bytes       int // of those
	Decoded     int // frames of video
	Late        int // of those, the ones that came after their part was composed
	Undecodable int // frames and packets that the engine refused
	Concealed   int // gaps in audio that were filled from in-band FEC or by concealment
	Overflowed  int // packets dropped because their speaker sent more than a share
	OverLimit   int // frames and packets refused because decoding them would cost more than a share
}

// New returns the aligner of an empty room.
func New(profile feed.Profile, engine media.Engine) *Aligner {
	a := &Aligner{profile: profile, engine: engine, frameRate: profile.FrameRate()}
	if laddered, ok := engine.(media.Laddered); ok {
		a.frameRate, a.lookahead, a.preRoll = laddered.FrameRate(), laddered.Lookahead(), opusPreRoll
	}
	return a
}

// Seat takes the room's seats, which were learned just now. Whoever is off air is in no
// part composed from here on, but for those that precede the position of their revocation.
func (a *Aligner) Seat(now clock.Time, seats *room.Seats) {
	for _, revocation := range seats.Revocations.Latest {
		if revocation.Version <= a.version || revocation.VideoOnly {
			continue
		}
		ended := endedInterval{a.intervals[revocation.Seat], revocation.Seat, newVideoState(now, revocation.Video,
			revocation.VideoOffAt, revocation.VideoStopped), min(now, revocation.Relayed).Add(-maxShift)}
		if ended.since != revocation.Since {
			// Only a cursor can say that it began earlier.
			ended.onAirInterval = onAirInterval{revocation.Speaker, revocation.Since, now.Add(entryMargin), revocation.OnAirAt}
		}
		a.ended = append(a.ended, ended)
	}
	for _, pause := range seats.VideoPauses {
		if pause.Version > a.version {
			pause.From, pause.To = min(now, pause.From), min(now, pause.To)
			a.pauses = append(a.pauses, pause)
		}
	}
	a.noteLooks(now, seats)
	a.unmutes = seats.VideoUnmutes
	if a.version = seats.Version; !seats.Ended {
		a.featured = seats.Featured()
	}
	for i, seat := range seats.Seat {
		a.video[i] = newVideoState(now, seat.Shows(), seats.VideoOffAt[i], seats.VideoStopped[i])
		if !seat.Live() {
			a.intervals[i] = onAirInterval{}
		} else if seat.Since != a.intervals[i].since {
			a.intervals[i] = onAirInterval{seat.Speaker, seat.Since, now.Add(entryMargin), seats.OnAirAt[i]}
		}
	}
}

// Backdate is for time that no mixer followed, so that we learned of its on-air intervals late. Each then
// takes its own streams from a time on, or from when a mixer that had followed would have put it on air.
func (a *Aligner) Backdate(to clock.Time) {
	for i := range a.intervals {
		a.intervals[i].backdate(to)
	}
	for i := range a.ended {
		a.ended[i].backdate(to)
	}
}

// Lingers reports whether the part that ends at a time holds anyone who has since gone off the air.
func (a *Aligner) Lingers(end clock.Time) bool {
	return slices.ContainsFunc(a.ended, func(e endedInterval) bool { return end <= e.until })
}

// Unseated reports whether a stream has come that began with a join or an unmute of which we have not been told.
func (a *Aligner) Unseated() bool {
	a.sortArena()
	for _, s := range a.speakers {
		for _, st := range s.streams {
			if st.id.After(a.version) && !slices.ContainsFunc(a.intervals[:], func(sp onAirInterval) bool { return st.id.Within(sp.since) }) {
				return true
			}
		}
	}
	return false
}

// intervalAt returns a seat's on-air interval and the state of its video, for the part that ends at a time.
func (a *Aligner) intervalAt(seat int, end clock.Time) (onAirInterval, videoState) {
	for _, e := range a.ended {
		if e.seat == seat && end <= e.until && e.since >= a.cursors[seat].since {
			return e.onAirInterval, e.video
		}
	}
	return a.intervals[seat], a.video[seat]
}

// videoFrom returns the capture time from which a speaker's video may be shown in the part that ends at a time.
func (a *Aligner) videoFrom(s *speaker, end clock.Time) (from clock.Time) {
	for _, pause := range a.pauses {
		if pause.Speaker == s.id && end > pause.From.Add(-maxShift) {
			from = max(from, pause.To)
		}
	}
	return from
}

// Receive takes a run. It does not ask for a seat, since
// a relay may have learned of one before we have.
func (a *Aligner) Receive(run leftover.Copy) {
	if a.arena.put(&run); a.arena.unsorted > maxUnsorted || a.arena.bytes > maxTurn {
		a.sortArena()
	}
	if a.arena.bytes > maxTurn {
		a.rotateArena()
	}
}

func (a *Aligner) speaker(id room.Speaker) *speaker {
	for _, s := range a.speakers {
		if s.id == id {
			return s
		}
	}
	s := &speaker{id: id}
	for i := range s.credit {
		s.credit[i] = maxCredit
	}
	a.speakers = append(a.speakers, s)
	return s
}

// Reach returns how long before a part's start its speakers' streams must be
// decodable, for the part to go on seamlessly from the one before.
func (a *Aligner) Reach() time.Duration {
	return a.profile.FrameTime(1) + videoWindow(a.profile) + a.preRoll
}

// Blank returns a part with nobody in it, and leaves the cursors where they are. The result is valid until the next part's.
func (a *Aligner) Blank(part feed.Part, at clock.Time) *media.Composition {
	c, frames := &a.composition, a.framesIn(part)
	c.Part, c.At, c.Spans, c.Scene, c.Messages = part, at, c.Spans[:0], nil, nil
	c.Frames = slices.Grow(c.Frames[:0], frames)[:frames]
	for i := range c.Frames {
		c.Frames[i] = c.Frames[i][:0]
	}
	return c
}

// Mixed returns the latest capture time that the feed has had of anyone who is still on air, or 0.
func (a *Aligner) Mixed() (latest clock.Time) {
	for i := range a.cursors {
		latest = max(latest, a.cursors[i].video.Capture, a.cursors[i].audio.Capture)
	}
	return latest
}

// Earliest returns the first capture time after a given one among the media that is held, or else one far in the future.
func (a *Aligner) Earliest(after clock.Time) clock.Time {
	a.sortArena()
	earliest := notDue
	for _, s := range a.speakers {
		earliest = min(earliest, s.earliest(after))
	}
	return earliest
}

// Compose lays out the part that starts at a time on the room clock, and moves
// the cursors past it. The result is valid until the next call.
func (a *Aligner) Compose(now clock.Time, part feed.Part, at clock.Time) *media.Composition {
	a.sortArena()
	g := a.newGrid(part, at)
	if turnedAt := a.arena.turnedAt; turnedAt <= at.Add(g.length()) || turnedAt > now { // The clock may have been set back.
		a.arena.turnedAt = now
		defer a.rotateArena()
	}
	c := a.Blank(part, at)
	for seat := range a.intervals {
		cur := &a.cursors[seat]
		onAirInterval, state := a.intervalAt(seat, at.Add(g.length()))
		if cur.since != onAirInterval.since {
			*cur = cursor{since: onAirInterval.since, from: onAirInterval.from}
		}
		if onAirInterval.since == 0 {
			continue
		}
		s := a.speaker(onAirInterval.speaker)
		// An on-air interval that begins later than now, or than its own first packet, was timed by a clock that was wrong.
		cur.from = min(cur.from, min(now, s.firstOf(onAirInterval.since)).Add(entryMargin))
		if a.rewound {
			// A relay's replay may not reach back to the last time that the speaker's clock was well known.
			s.estimator.Observe(rtc.Video, cur.video.Bounds)
			s.estimator.Observe(rtc.Audio, cur.audio.Bounds)
		}
		s.warmOutput(c)
		s.decode(g, &a.report)
		a.dropMuted(s, seat, onAirInterval.since)
		end := at.Add(g.length())
		video, from := a.sourceAt(seat, state, end), a.videoFrom(s, end)
		if video == room.NoVideo && state.stopped {
			video, from = room.Camera, max(from, state.shownUntil.Add(maxShift+room.StopTime))
		}
		if video == room.NoVideo {
			cur.showing = false // The last frame is not held, as it is for video that may only be late.
		} else {
			s.show(c, media.Tile{Seat: seat, Spotlit: s.id == a.featuredAt(end), Usage: &s.usage}, video, from, cur, g)
		}
		ahead, _ := a.intervalAt(seat, end.Add(g.lookaheadTime()))
		s.play(c, seat, cur, g, ahead.since == onAirInterval.since)
		if video == room.Screen && !cur.showing && cur.audio.Capture >= at {
			// A still screen may send nothing more, and the relay keeps its last frames only for some seconds.
			a.report.Stuck = append(a.report.Stuck, trunk.Source{Stream: cur.audio.stream})
		}
	}
	a.rewound = false
	return c
}

// Forget drops what only parts that start before a time could use. The caller
// will not rewind to any of those.
func (a *Aligner) Forget(before clock.Time) {
	a.ended = slices.DeleteFunc(a.ended, func(e endedInterval) bool { return e.until < before })
	a.pauses = slices.DeleteFunc(a.pauses, func(p room.VideoPause) bool {
		return p.To.Add(maxShift) < before && (p.Unmutes == 0 || p.To.Add(memory) < before)
	})
	a.speakers = slices.DeleteFunc(a.speakers, func(s *speaker) bool {
		s.forget(before.Add(-a.Reach()))
		onAir := slices.ContainsFunc(a.intervals[:], func(sp onAirInterval) bool { return sp.speaker == s.id })
		return !onAir && len(s.streams) == 0
	})
}

// Report returns what there is to say, and starts afresh.
func (a *Aligner) Report() Report {
	r := a.report
	a.report = Report{}
	return r
}

// A grid is the frames and samples of one part, on the room clock.
type grid struct {
	at       clock.Time
	frames   int
	interval time.Duration
	window   time.Duration // see videoWindow

	sampleRate  int
	firstSample int64 // counted from the feed's start
	samples     int
	lookahead   int // samples; see media.Laddered
}

func (a *Aligner) framesIn(part feed.Part) int {
	return int(a.profile.Ticks(part+1, a.frameRate) - a.profile.Ticks(part, a.frameRate))
}

func (a *Aligner) newGrid(part feed.Part, at clock.Time) *grid {
	sampleRate, interval := a.engine.SampleRate(), time.Second/time.Duration(a.frameRate)
	firstSample := media.FirstSample(a.profile, sampleRate, a.profile.FirstFrame(part))
	return &grid{
		at: at, frames: a.framesIn(part), interval: interval, window: interval/2 + videoSlack,
		sampleRate: sampleRate, firstSample: int64(firstSample), lookahead: a.lookahead,
		samples: int(media.FirstSample(a.profile, sampleRate, a.profile.FirstFrame(part+1)) - firstSample),
	}
}

func (g *grid) lookaheadTime() time.Duration {
	return time.Duration(g.lookahead) * time.Second / time.Duration(g.sampleRate)
}

func (g *grid) frame(i int) clock.Time { return g.at.Add(time.Duration(i) * g.interval) }

// offFrame returns how far a time is from the nearest feed frame, in any part.
func (g *grid) offFrame(t clock.Time) time.Duration {
	d := t.Sub(g.at)
	return (d - d.Round(g.interval)).Abs()
}

func (g *grid) length() time.Duration { return time.Duration(g.frames) * g.interval }

// horizon returns the time after which no packet can bear on the part, even if the estimator moves it as far as it may.
func (g *grid) horizon() clock.Time { return g.at.Add(g.length() + g.lookaheadTime() + stale) }

// samplesIn rounds to microseconds first, so that no wrong time can overflow.
func (g *grid) samplesIn(d time.Duration) int {
	return int(d.Microseconds() * int64(g.sampleRate) / 1e6)
}
