package speaker

import (
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// maxFIRCopies is how many copies of one FIR make one request.
const maxFIRCopies = 3

// recentFIRs holds the full intra requests that a connection received within the last 2 RTT. Their sender may repeat
// each against loss, and such a copy calls for no second keyframe (RFC 5104, section 4.3.1.2).
type recentFIRs []receivedFIR

type receivedFIR struct {
	sender uint32
	seq    uint16
	first  clock.Time
	copies int
}

// isNew reports whether a keyframe request is one of its own, rather than a prompt copy of a FIR. A PLI always is.
func (r *recentFIRs) isNew(now clock.Time, m rtc.Message, rtt time.Duration) bool {
	if !m.FIR {
		return true
	}
	*r = slices.DeleteFunc(*r, func(f receivedFIR) bool { return now.Sub(f.first) > 2*rtt })
	i := slices.IndexFunc(*r, func(f receivedFIR) bool { return f.sender == m.Sender && f.seq == m.Seq })
	if i < 0 {
		*r = append(*r, receivedFIR{m.Sender, m.Seq, now, 1})
		return true
	}
	(*r)[i].copies++
	return (*r)[i].copies > maxFIRCopies
}
