package align

import (
	"slices"
	"time"
)

const (
	// maxStays reaches back further than a part's deadline, as each is followed by a stretchGap.
	maxStays = 4
	// interleaving is how far a sender's two tracks may be out of step as they leave.
	interleaving = 40 * time.Millisecond
	// outlasting is less than a speaker ever stays at a relay, and about how far a stream
	// has gone on beyond a part when that is composed.
	outlasting = 200 * time.Millisecond
)

// A stay is an unbroken time for which a speaker sent on one stream, in either track. It
// is told by their own clock: see trunk.Packet.Spoken.
type stay struct{ from, to uint32 }

func (t stay) adjoins(spoken uint32) bool {
	return spokenSince(t.from, spoken) <= stretchGap && spokenSince(spoken, t.to) <= stretchGap
}

// stays are a stream's last few. They count each packet as it comes, so they reach beyond the part.
type stays []stay

// around returns the stay that a packet spoken at a time belongs to, joining two if it lies between them.
func (s stays) around(spoken uint32) stay {
	whole := stay{spoken, spoken}
	for _, t := range s {
		if t.adjoins(spoken) && spokenSince(t.from, whole.from) < 0 {
			whole.from = t.from
		}
		if t.adjoins(spoken) && spokenSince(t.to, whole.to) > 0 {
			whole.to = t.to
		}
	}
	return whole
}

func (s *stays) note(spoken uint32) {
	if spoken == 0 {
		return
	}
	whole := s.around(spoken)
	rest := slices.DeleteFunc(*s, func(t stay) bool { return t.adjoins(spoken) })
	*s = append(slices.Delete(rest, 0, max(0, len(rest)+1-maxStays)), whole)
}

// of returns the stay of a place, if we have had any of it.
func (s stays) of(p place) (stay, bool) {
	return s.around(p.spoken), slices.ContainsFunc(s, func(t stay) bool { return t.adjoins(p.spoken) })
}

// succeeds reports whether p's stay begins when last's is over, and outlasts it by both witnesses.
// A speaker sends on one stream at a time, so if that is wrong, both are wrong by outlasting.
//
// A bearing makes the two witnesses one, so only what the relays were sure of counts as theirs.
// That of p's stream also shows whether the sender's clock has stepped since p.
func (s *speaker) succeeds(p, last place) bool {
	from, to := s.find(last.stream), s.find(p.stream)
	if from == nil || to == nil || !last.concurs(p) || !from.sure.concurs(p) || to.sure.spoken != 0 && !to.sure.concurs(last) {
		return false
	}
	old, had := from.stays.of(last)
	next, has := to.stays.of(p)
	by := spokenSince(next.to, old.to) - max(0, from.sure.discord(p))
	return had && has && spokenSince(next.from, old.to) > -interleaving && by >= outlasting
}
