package leftover

import (
	"cmp"
	"slices"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// air knows when each speaker was on air, and their camera on.
type air struct {
	room.AirLog // It outlasts that of the seats, which may forget an entry as soon as the feed has passed it.
	seats       room.AirLog
	version     uint64 // of the seats
	// missed bounds the pauses that the seats forgot before we had heard of them.
	missed room.ForgottenPauses
	// The log may lack intervals that ended before lacksBefore, by changes up to lacksVersion. See [Question].
	lacksBefore  clock.Time
	lacksVersion uint64
}

// An interval is a speaker's time on air, from a join or an unmute. A relay opens a stream for each, and puts nothing
// in it that may be from before. So only its end has to be judged here. Nothing is on air in the zero interval.
type interval struct {
	room.Revocation
	unknown bool // it began with a change of which we have not heard
	absent  bool // the log has no interval for the stream
}

// has reports whether a packet of the interval's stream, which was sent by some time, came before its end.
func (in *interval) has(p *packet, sent clock.Time) bool {
	return in.Follows(sent, p.origin().source, p.origin().arrived)
}

func (a *air) update(now clock.Time, seats *room.Seats) {
	if missed := seats.ForgottenPauses; missed.Version > a.version {
		a.missed, a.missed.To, a.lacksVersion = missed, min(now, missed.To), max(a.lacksVersion, missed.Version)
	}
	if forgotten := seats.Revocations.Forgotten; forgotten > a.version {
		a.lack(forgotten, now)
	}
	news := seats.AirLogAfter(a.version)
	for i, pause := range news.Pauses {
		news.Pauses[i].From, news.Pauses[i].To = min(now, pause.From), min(now, pause.To)
	}
	var all room.AirLog
	all.AddPresent(*seats)
	// They stood for those on air.
	a.Revocations = slices.DeleteFunc(a.Revocations, func(x room.Revocation) bool { return x.Version > a.version })
	a.Revocations = append(a.Revocations,
		slices.DeleteFunc(all.Revocations, func(x room.Revocation) bool { return x.Version <= a.version })...)
	a.Pauses, a.version, a.seats = append(a.Pauses, news.Pauses...), seats.Version, all
}

// lack notes that the log lacks something up to a version, which had ended by a time.
func (a *air) lack(version uint64, ended clock.Time) {
	a.lacksVersion, a.lacksBefore = max(a.lacksVersion, version), max(a.lacksBefore, ended.Add(room.MaxClockError))
}

func (a *air) forget(before clock.Time) {
	a.Revocations = slices.DeleteFunc(a.Revocations, func(x room.Revocation) bool {
		old := x.Relayed < before && !slices.Contains(a.seats.Revocations, x)
		if old {
			a.lack(x.Version, max(x.Relayed, x.Cutoff.At))
		}
		return old
	})
	a.Pauses = slices.DeleteFunc(a.Pauses, func(p room.VideoPause) bool {
		same := func(q room.VideoPause) bool { return q.Version == p.Version }
		old := p.To < before && !slices.ContainsFunc(a.seats.Pauses, same)
		if old {
			a.missed.Add(p)
			a.lacksVersion = max(a.lacksVersion, p.Version)
		}
		return old
	})
}

// interval returns the one that a stream belongs to.
func (a *air) interval(speaker room.Speaker, stream trunk.Stream) interval {
	for i := range a.Revocations {
		if revocation := &a.Revocations[i]; revocation.Speaker == speaker && stream.Within(revocation.Since) {
			return interval{Revocation: *revocation}
		}
	}
	return interval{unknown: stream.After(a.version), absent: true}
}

// intervalOf returns the interval by which to judge a packet of a flow, which was sent by some time.
// That is the stream's own, unless the packet is from after a return to the air that its relay has missed.
func (a *air) intervalOf(f *flow, p *packet, slack trunk.Slack, sent clock.Time, own *interval) *interval {
	if own.has(p, sent) {
		return own
	}
	whole := p.read()
	if later := f.Stream.LaterInterval(whole, &a.AirLog, f.sender.id, slack.Earliest(whole)); later != nil {
		return &interval{Revocation: *later}
	}
	return own
}

// sameJoin reports whether two streams of a speaker are known to follow the same join.
func (a *air) sameJoin(speaker room.Speaker, s, t trunk.Stream) bool {
	join := func(stream trunk.Stream) uint64 {
		in := a.interval(speaker, stream)
		return cmp.Or(in.FirstSince, in.Since)
	}
	return s.BeganWith(t) || join(s) != 0 && join(s) == join(t)
}
