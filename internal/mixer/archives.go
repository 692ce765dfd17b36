package mixer

import (
	"log/slog"
	"time"

	"golang.org/x/time/rate"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/feed"
)

// longestRestart is how long a feed that is far behind waits for relays that may never have had its room.
const longestRestart = time.Minute

var explainWait = rate.Sometimes{Interval: time.Minute}

// missesArchive reports whether the packets of a part that is long due may be only on a relay that is away.
// Such a relay comes back with its archive, and the others keep what is said meanwhile, so to wait loses nothing.
//
// A room has two relays if the cell has, and both keep all. So one that has not answered is worth a wait only if another is away too, or none is here.
func (t *taps) missesArchive(due clock.Time) bool {
	covered := false
	for _, tp := range t.all() {
		if resumes := tp.sub.Resumes(); resumes != 0 {
			t.holds[tp.relay] = resumes <= t.progress.since.Add(progressStep+feed.SegmentDuration)
			covered = covered || t.holds[tp.relay] && (!tp.relay.silent() || tp.sub.UpTo() >= due) || t.inSilence(tp)
		}
	}
	if covered {
		return false
	}
	var here, offered bool
	var unknown, lately int
	for _, r := range t.searched {
		holds, answered := t.holds[r]
		switch {
		case !r.silent():
			here = true
		case r.removed:
		case answered:
			offered = offered || holds
		default:
			if unknown++; r.quiet <= longestRestart {
				lately++
			}
		}
	}
	misses := offered || lately >= 2 || unknown > 0 && !here
	if misses {
		explainWait.Do(func() {
			slog.Warn("feeds wait for relays that may have the only copy of what was said; start the relays that are down, or remove them if they are lost", "room", t.room)
		})
	}
	return misses
}

// inSilence reports whether a relay that we hear knows that nobody sent from the room's next part until its replay goes on.
func (t *taps) inSilence(tp *tap) bool {
	return !tp.relay.silent() && tp.sub.Silence() != 0 && tp.sub.Silence() == tp.sub.Resumes()
}
