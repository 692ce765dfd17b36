package track

import (
	"slices"
	"sort"
)

// maxRuns is how many of the latest runs a download remembers, at the least. It remembers at most twice as many, in 1 MB.
// Even a track that has only every other frame needs over five minutes to make that many.
const maxRuns = 1 << 14

// A run is some packets of one flow whose sequence numbers have no gap. Those numbers and the RTP times are widened, and never wrap.
type run struct {
	first, last      int64 // sequence numbers
	earliest, latest int64 // RTP times
}

// written remembers which frames a file has. Relays may save a packet twice, with capture times that are any distance apart,
// and the merger joins only those copies that are within its lookahead of each other. The zero value is empty.
type written struct {
	recent, older map[Flow][]run // each in the order of the sequence numbers
	runs          int            // in recent
}

// has reports whether all the packets of a frame have been added. A frame with a known number and another RTP time is no copy.
func (w *written) has(frame []Packet) bool {
	first, last := &frame[0], &frame[len(frame)-1]
	for _, runs := range [...][]run{w.recent[first.Flow], w.older[first.Flow]} {
		i := sort.Search(len(runs), func(i int) bool { return runs[i].last >= last.Seq })
		if i < len(runs) && runs[i].first <= first.Seq && runs[i].earliest <= first.Time && first.Time <= runs[i].latest {
			return true
		}
	}
	return false
}

// add takes a whole frame. One that lacks a packet must not be added, since its other copy may have them all.
func (w *written) add(frame []Packet) {
	if w.recent == nil || w.runs >= maxRuns {
		w.recent, w.older, w.runs = map[Flow][]run{}, w.recent, 0
	}
	first := &frame[0]
	runs, joined := w.recent[first.Flow], run{first.Seq, frame[len(frame)-1].Seq, first.Time, first.Time}
	from := sort.Search(len(runs), func(i int) bool { return runs[i].last+1 >= joined.first })
	to := from
	for ; to < len(runs) && runs[to].first <= joined.last+1; to++ {
		r := runs[to]
		joined = run{min(joined.first, r.first), max(joined.last, r.last), min(joined.earliest, r.earliest), max(joined.latest, r.latest)}
	}
	w.recent[first.Flow], w.runs = slices.Replace(runs, from, to, joined), w.runs+1-(to-from)
}
