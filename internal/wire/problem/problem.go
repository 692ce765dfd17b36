// Package problem says which speakers' media a relay or a mixer does not carry, and why.
//
// Code that drops media calls [Set.Note] each time, and need never clear anything: a problem ends [Hold] after the last call.
// The node logs its start and its end, and lists it in the presence report that every control node fetches twice a
// second. Control shows it in the room's state, signals it, and calls the webhook. Nothing is stored, so a
// problem also ends when the node that saw it dies.
package problem

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// Hold is how long a problem outlasts its last sign. Several reports then have even the briefest, and none can flap faster.
const Hold = 2 * time.Second

// A Reason is why media is not carried.
type Reason string

// The reasons. docs/guides/speakers.md says what to do about each.
const (
	Unsupported Reason = "unsupported" // in a form that was not agreed on, or that the mixer does not take
	Undecodable Reason = "undecodable" // damaged
	NoKeyframe  Reason = "no_keyframe" // it cannot be decoded until the next
	OverLimit   Reason = "over_limit"  // decoding it would cost the mixer more than a speaker's share
	Policed     Reason = "policed"     // sent faster than the relay allows
	Shed        Reason = "shed"        // the relay is short of CPU
	Late        Reason = "late"        // it misses the live feed
	Unverified  Reason = "unverified"  // it may have been captured before an unmute

	OverAllowance Reason = "over_allowance" // the room costs more than its price, and its node cannot spare the rest
)

// Media is the kind that a problem affects.
type Media string

// The kinds. Unknown is for packets that may be of either.
const (
	Audio   Media = "audio"
	Video   Media = "video"
	Unknown Media = ""
)

// Of returns the Media of a kind.
func Of(kind media.Kind) Media { return Media(kind.String()) }

// A Problem is one reason for which some of a speaker's media is not carried just now.
type Problem struct {
	// Between nodes, room.Nobody stands for all of a room's speakers.
	Speaker room.Speaker `json:"speaker"`
	Media   Media        `json:"media,omitempty" doc:"audio or video. It is absent if either may be affected."`
	Reason  Reason       `json:"reason" doc:"Such as unsupported, undecodable, no_keyframe, over_limit, over_allowance, policed, shed, late or unverified."`
	Message string       `json:"message" doc:"What is wrong and what to do, fit to show to the speaker."`
}

// Compare orders problems, and takes those that differ only in their messages for the same.
func Compare(a, b Problem) int {
	return cmp.Or(cmp.Compare(a.Speaker, b.Speaker), cmp.Compare(a.Media, b.Media), cmp.Compare(a.Reason, b.Reason))
}

// maxMessage bounds a message, in bytes.
const maxMessage = 240

// A Set holds one speaker's problems, at most one for each kind and reason. The zero value is empty.
type Set []sighting

type sighting struct {
	Problem
	at clock.Time
}

func (s *sighting) lasts(now clock.Time) bool { return now.Sub(s.at).Abs() < Hold }

// Note records that media was dropped. A problem keeps its first message for as long as it lasts.
func (s *Set) Note(now clock.Time, m Media, reason Reason, message string) {
	seen := sighting{Problem{room.Nobody, m, reason, message[:min(len(message), maxMessage)]}, now}
	switch i := slices.IndexFunc(*s, func(old sighting) bool { return Compare(old.Problem, seen.Problem) == 0 }); {
	case i < 0:
		*s = append(*s, seen)
	case (*s)[i].lasts(now):
		(*s)[i].at = now
	default:
		(*s)[i] = seen
	}
}

// Append appends the problems that last, as those of a speaker.
func (s Set) Append(list []Problem, now clock.Time, who room.Speaker) []Problem {
	for _, seen := range s {
		if seen.Speaker = who; seen.lasts(now) {
			list = append(list, seen.Problem)
		}
	}
	return list
}

// A Logger logs problems at a limited rate, so that a node which sheds thousands of rooms does not
// spend its time on its log. The zero value is ready for use, by one goroutine.
type Logger struct {
	limit    *rate.Limiter
	unlogged int
}

// Log logs the problems that have begun and those that have ended between two lists of a room's.
func (l *Logger) Log(id room.ID, before, after []Problem) {
	const linesPerSecond, burst = 20, 100
	if l.limit == nil {
		l.limit = rate.NewLimiter(linesPerSecond, burst)
	}
	each := func(log func(string, ...any), text string, in, notIn []Problem) {
		for _, p := range in {
			switch {
			case slices.ContainsFunc(notIn, func(q Problem) bool { return Compare(p, q) == 0 }):
			case l.limit.Allow():
				log(text, "room", id, "speaker", p.Speaker, "kind", p.Media, "reason", p.Reason, "why", p.Message)
				if l.unlogged > 0 {
					slog.Warn("too many speakers' problems began or ended to log each; the rooms' state has them", "left_out", l.unlogged)
					l.unlogged = 0
				}
			default:
				l.unlogged++
			}
		}
	}
	each(slog.Warn, "dropping some of a speaker's media", after, before)
	each(slog.Info, "a speaker's problem has ended", before, after)
}
