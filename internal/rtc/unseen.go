package rtc

import (
	"slices"
	"sort"
	"time"

	"kiteline.dev/kiteline/internal/sys/clock"
)

// maxUnseen bounds the runs of missing packets that are remembered. It is 30 s of the most that a speaker may send, at 10% loss.
const maxUnseen = 4096

// unseen tells a late packet from a duplicate. It has the sequence numbers that a stream has skipped, whether or not they are still NACKed.
type unseen struct {
	memory time.Duration // for which a number is kept; with none, nothing is
	runs   []seqRun      // in rising order
}

// A seqRun is the numbers from first up to end.
type seqRun struct {
	first, end Seq
	skipped    clock.Time
}

// add takes numbers that are above all that it has.
func (u *unseen) add(now clock.Time, first, end Seq) {
	for len(u.runs) > 0 && now.Sub(u.runs[0].skipped) > u.memory {
		u.runs = u.runs[1:]
	}
	if u.memory > 0 {
		u.insert(len(u.runs), seqRun{first, end, now})
	}
}

func (u *unseen) insert(i int, run seqRun) {
	u.runs = slices.Insert(u.runs, i, run)
	u.runs = u.runs[max(0, len(u.runs)-maxUnseen):]
}

// find returns the run that has a number, if any has.
func (u *unseen) find(seq Seq) (int, bool) {
	i := len(u.runs) - 1 // Most late packets are of the last run, and the others are not in the cache.
	if i < 0 || seq < u.runs[i].first || seq >= u.runs[i].end {
		i = sort.Search(len(u.runs), func(i int) bool { return u.runs[i].end > seq })
	}
	return i, i < len(u.runs) && seq >= u.runs[i].first
}

// remove takes a number out, and reports whether it was there.
func (u *unseen) remove(seq Seq) bool {
	i, ok := u.find(seq)
	if !ok {
		return false
	}
	switch run := u.runs[i]; {
	case run.first+1 == run.end:
		u.runs = slices.Delete(u.runs, i, i+1)
	case seq == run.first:
		u.runs[i].first++
	case seq+1 == run.end:
		u.runs[i].end--
	default:
		u.runs[i].end = seq
		u.insert(i+1, seqRun{seq + 1, run.end, run.skipped})
	}
	return true
}
