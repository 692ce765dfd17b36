package room

import (
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/sys/clock"
)

// airMargin allows for the difference between one relay's clock and those that dated a revocation.
const airMargin = 300 * time.Millisecond

// An AirLog says when each of a room's on-air intervals ended, and when video was off in them. The seats
// forget that once the feed has passed it. The log lasts as long as the recording, for media that turns up later.
type AirLog struct {
	Revocations []Revocation `json:"exits,omitempty"`
	Pauses      []VideoPause `json:"pauses,omitempty"`
	Participants
	// Whole says that the log is the ledger's own, so it has every interval. One that was rebuilt or shortened may lack some.
	Whole bool `json:"whole,omitempty"`
	// Only a relay's attestation has these. Retention is the room's own, or 0 for the stores'.
	RetentionKnown bool          `json:"retention_known,omitempty"`
	Retention      time.Duration `json:"retention,omitempty"`
	NoQuarantine   bool          `json:"no_quarantine,omitempty"`
}

// Empty reports whether the log says nothing.
func (l *AirLog) Empty() bool {
	return len(l.Revocations)+len(l.Pauses)+len(l.Users)+len(l.Names)+len(l.Verdicts) == 0 && l.Host == Nobody
}

// Add appends another log, which may overlap l.
func (l *AirLog) Add(more AirLog) {
	l.Revocations, l.Pauses = append(l.Revocations, more.Revocations...), append(l.Pauses, more.Pauses...)
	l.Merge(more.Participants)
}

// AirLogAfter returns what the changes after a version have added to the room's log.
func (s *Seats) AirLogAfter(version uint64) AirLog {
	return AirLog{
		Revocations: slices.DeleteFunc(slices.Clone(s.Revocations.Latest), func(x Revocation) bool { return x.Version <= version }),
		Pauses:      slices.DeleteFunc(slices.Clone(s.VideoPauses), func(p VideoPause) bool { return p.Version <= version }),
	}
}

// AddPresent adds what the seats remember, and for each speaker who is on air a revocation that never comes.
func (l *AirLog) AddPresent(s Seats) { l.Add(s.AirNews(0)) }

// AirNews is [Seats.AirLogAfter] with a revocation that never comes for each speaker who is on air.
func (s Seats) AirNews(version uint64) AirLog {
	emptied := s
	emptied.Version, emptied.Seat = s.Version+1, [MaxSeats]Seat{}
	emptied.noteRevocations(&s)
	emptied.PlaceRevocations(s.Version, Position{Relayed: Never})
	news := emptied.AirLogAfter(version)
	news.Participants = s.seatedUsers()
	return news
}

// AirLogUntil returns what seats prove that were read from the ledger after a time: any revocation that they lack came later.
// They may have forgotten pauses before the time to which the feed was saved, so they prove nothing of the video there
// of the speakers whom their [ForgottenPauses] name.
func (s *Seats) AirLogUntil(asked, saved clock.Time) AirLog {
	l := s.AirNews(0)
	l.Participants = s.HostNews()
	l.Close(s.Version, asked)
	for _, x := range l.Revocations {
		if s.ForgottenPauses.Until(x.Speaker) != 0 {
			l.hideVideoBefore(x.Speaker, saved.Add(-pauseMemory))
		}
	}
	return l
}

// Close makes a final log of a room's news, of which the latest was of a version. Whoever was on air then has an
// revocation at a time, before which no later change may have come. Any other interval whose end is unknown is left out.
func (l *AirLog) Close(version uint64, at clock.Time) {
	var ended, open []Revocation
	for _, x := range l.Revocations {
		if x.Relayed != Never {
			ended = append(ended, x)
		} else if x.Version == version+1 {
			x.Relayed = at
			open = append(open, x)
		}
	}
	seen := map[Revocation]bool{}
	l.Revocations = slices.DeleteFunc(append(ended, open...), func(x Revocation) bool {
		repeated := seen[x]
		seen[x] = true
		return repeated
	})
}

// Latest returns the log with about n of its latest revocations and pauses. If it lacks any, it is not Whole,
// and takes the video of each speaker who has lost a pause to have been off.
func (l AirLog) Latest(n int) AirLog {
	var versions []uint64
	for _, x := range l.Revocations {
		versions = append(versions, x.Version)
	}
	for _, p := range l.Pauses {
		versions = append(versions, p.Version)
	}
	if len(versions) <= n {
		return l
	}
	slices.Sort(versions)
	dropped, pauses, hidden := versions[len(versions)-n-1], l.Pauses, map[Speaker]bool{}
	l.Revocations = slices.DeleteFunc(slices.Clone(l.Revocations), func(x Revocation) bool { return x.Version <= dropped })
	l.Whole, l.Pauses = false, nil
	for _, p := range pauses {
		if p.Version > dropped {
			l.Pauses = append(l.Pauses, p)
		} else if !hidden[p.Speaker] {
			hidden[p.Speaker], l.Pauses = true, append(l.Pauses, VideoPause{Speaker: p.Speaker, To: Never})
		}
	}
	return l
}

// HideVideo takes every speaker's video to have been off, for a log that may lack a pause.
func (l *AirLog) HideVideo() {
	l.Pauses = nil
	for _, x := range l.Revocations {
		l.hideVideoBefore(x.Speaker, Never)
	}
}

func (l *AirLog) hideVideoBefore(who Speaker, to clock.Time) {
	if pause := (VideoPause{Speaker: who, To: to}); !slices.Contains(l.Pauses, pause) {
		l.Pauses = append(l.Pauses, pause)
	}
}

// NoticeTime is how long a revocation may take, from its decision, to be written and to reach the room's relays.
const NoticeTime = 400 * time.Millisecond

// A Cutoff covers what a room's relays go on forwarding until they hear of a revocation. That may have been on its way for any time.
//
// Control acknowledges the revocation only once each of Sources has stopped taking the speaker's packets, or its clock has passed At.
// So all that they took by At was captured before the acknowledgement, whatever the sender's timestamps say.
type Cutoff struct {
	At      clock.Time            `json:"at"`
	Sources [2]uint64             `json:"sources"`         // of the primary and the standby, or 0
	Leaves  [2 * MaxLeaves]uint64 `json:"leaves,omitzero"` // likewise, for each leaf
	// Estimated says that the relays were not heard, so the revocation's position is from a control node's clock.
	Estimated bool `json:"estimated,omitempty"`
}

// AllSources returns the sources of all the room's relays, and zeros.
func (c *Cutoff) AllSources() []uint64 { return slices.Concat(c.Sources[:], c.Leaves[:]) }

// SetCutoff gives a cutoff to the revocations after a version.
func (s *Seats) SetCutoff(after uint64, c Cutoff) {
	s.amendRevocations(after, func(x *Revocation) { x.Cutoff = c })
}

// OnAir reports whether a packet of the interval that x ends, which was sent by a time on any relay's clock, surely came before x.
func (x *Revocation) OnAir(sent clock.Time) bool {
	verdict, _ := Judge(sent, sent, Interval{From: sent, To: x.Relayed.Add(1 - airMargin)})
	return verdict == OnAir
}

// Covers reports whether a packet that reached a source by a time, which is 0 if unknown, came before the cutoff.
func (c *Cutoff) Covers(source uint64, arrived clock.Time) bool {
	listed := slices.Contains(c.Sources[:], source) || slices.Contains(c.Leaves[:], source)
	return source != 0 && listed && arrived != 0 && arrived <= c.At
}

func (p VideoPause) hides(who Speaker, captured clock.Time) bool {
	return p.Speaker == who && p.From < captured.Add(airMargin) && captured < p.To
}

// MissedVideoMute reports whether a frame of the interval that x ends may have been captured under a mute that its relay missed.
// It was captured between two times, of which the first is 0 if unknown.
func (l *AirLog) MissedVideoMute(x *Revocation, earliest, latest clock.Time, unmutes uint16) bool {
	return slices.ContainsFunc(l.Pauses, func(p VideoPause) bool {
		within := p.Speaker == x.Speaker && p.Version > x.Since && p.Version < x.Version
		return within && p.Missed(latest, unmutes) && !surelyAfter(earliest, p.To)
	})
}

// beforeVideoMute reports whether a frame of the interval that x ends is hidden only by a MuteVideo, and reached
// a source before the cutoff of that. It is saved, as the last frames before a kick are.
func (l *AirLog) beforeVideoMute(x *Revocation, e Evidence) bool {
	return slices.ContainsFunc(l.Revocations, func(mute Revocation) bool {
		within := mute.VideoOnly && mute.Speaker == x.Speaker && x.Since < mute.Version && mute.Version < x.Version
		if !within || mute.Video == NoVideo || mute.OnAir(e.Latest) || !mute.Cutoff.Covers(e.Source, e.Arrived) {
			return false
		}
		earlier := AirLog{Pauses: slices.DeleteFunc(slices.Clone(l.Pauses), func(p VideoPause) bool { return p.Version >= mute.Version })}
		return earlier.shows(&Revocation{Speaker: x.Speaker, Since: x.Since, Version: mute.Version, Video: mute.Video}, e)
	})
}

// VideoOn reports whether the speaker's video was on when they captured a frame, in the interval that x ends.
func (l *AirLog) VideoOn(x *Revocation, captured clock.Time) bool {
	hides := func(p VideoPause) bool { return p.hides(x.Speaker, captured) }
	offAtRevocation := x.Video == NoVideo && hides(x.lastPause())
	return !offAtRevocation && !slices.ContainsFunc(l.Pauses, hides)
}

// lastPause returns the pause in which the interval that x ends was, if its Video is NoVideo.
func (x *Revocation) lastPause() VideoPause {
	if x.VideoStopped {
		return VideoPause{Speaker: x.Speaker, From: x.VideoOffAt, To: x.VideoOffAt.Add(StopTime)}
	}
	return VideoPause{Speaker: x.Speaker, From: x.VideoOffAt, To: Never}
}
