package align

import "slices"

const (
	// Speech is choppy once the feed misses one packet in choppyShare. That is a little under the twentieth which must be reported,
	// since a share that is measured over seconds is rough. It stays choppy while the feed misses half as many.
	choppyShare = 25
	// minMissed is the fewest packets whose loss says anything, which is about 400 ms of speech.
	minMissed = 20
	// choppyParts is how many parts a speaker's losses are remembered for, which is 30 s.
	choppyParts = 60
)

// A speechLoss follows how much of one speaker's speech the feed misses. Its clock is the count of parts in which the speaker had audio,
// so a silence neither starts a problem nor ends one, unless it lasts for choppyParts.
type speechLoss struct {
	parts, packets int // so far
	silentParts    int // in a row
	lossy          []lossyPart
	choppyUntil    int // the last part that counts as choppy, or 0
	longestPause   int // the most parts with no loss that have lain between two of those
}

// A lossyPart is one that has missed some of the speaker's packets.
type lossyPart struct {
	part, packetsBefore, missed int
}

// take notes how many packets were due in a part, and how many of those the feed lacks. It reports whether the speech is choppy.
func (l *speechLoss) take(due, missed int) bool {
	if due == 0 {
		if l.silentParts++; l.silentParts == choppyParts {
			*l = speechLoss{}
		}
		return l.choppy()
	}
	l.parts, l.packets, l.silentParts = l.parts+1, l.packets+due, 0
	if missed > 0 {
		l.lossy = slices.DeleteFunc(l.lossy, func(p lossyPart) bool { return l.parts-p.part > choppyParts })
		l.lossy = append(l.lossy, lossyPart{l.parts, l.packets - due, missed})
		l.judge()
	}
	return l.choppy()
}

func (l *speechLoss) choppy() bool { return l.choppyUntil > 0 && l.parts <= l.choppyUntil }

// judge looks at the time since each earlier loss. It leaves out the worst second of that time, since one stall or one failover is
// over before anyone could be told. Losses that recur are expected again for three times the longest pause between them,
// and for 10 s at least, so that the problem does not come and go.
func (l *speechLoss) judge() {
	share := choppyShare
	if l.choppy() {
		share *= 2
	}
	var missed, worst, pause int
	for i, p := range slices.Backward(l.lossy) {
		second := p.missed
		if i+1 < len(l.lossy) {
			between := l.lossy[i+1].part - p.part - 1
			if pause = max(pause, between); between == 0 {
				second += l.lossy[i+1].missed
			}
		}
		missed, worst = missed+p.missed, max(worst, second)
		lasting, recurring := l.parts-p.part >= lateParts, missed-worst
		if lasting && recurring >= minMissed && recurring*share >= l.packets-p.packetsBefore {
			if l.parts-l.choppyUntil > choppyParts {
				l.longestPause = 0 // The last trouble is long over.
			}
			if l.longestPause, l.choppyUntil = max(l.longestPause, pause), l.parts; l.longestPause > 0 {
				l.choppyUntil += min(max(3*l.longestPause, choppyParts/3), choppyParts)
			}
			return // A longer look back could find the pause before the trouble began.
		}
	}
}
