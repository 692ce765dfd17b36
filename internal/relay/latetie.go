package relay

import (
	"cmp"
	"time"

	"kiteline.dev/kiteline/internal/capture"
	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/trunk"
)

// A packet's time on its sender's clock rests on the last sender report. pion dates those by the sending, so one that it writes while
// it is behind makes the next packets seem later than they are. By those alone, all else would seem earlier, muted speech included.

// reportSpan is longer than such a sender leaves between two reports.
const reportSpan = 1250 * time.Millisecond

// A lateTie finds the latest that a sender's clock can be on ours, from the packets that the other relay passes on.
type lateTie struct {
	first, last clock.Time     // when those came that are no stragglers, whose own relay has checked their report
	earlier     capture.Bounds // the latest that any replaced report has given
	tracks      [rtc.Kinds][trunk.Layers]struct {
		toSender capture.SenderTime // from its media time
		quickest capture.Bounds     // since that changed
	}
}

func (l *lateTie) take(now clock.Time, p *trunk.Packet) {
	b := p.Bounds
	if !p.Straggler { // Its own upper bound is too early if its timestamps have stood still.
		b = capture.Bounds{Capture: now, Sender: p.Sender}
		l.first, l.last = cmp.Or(l.first, now), now
	}
	t, toSender := &l.tracks[kindOf(p)][p.Layer], p.Sender-capture.SenderTimeAt(p.Codec().Time(p.Time))
	if t.quickest.Sender == 0 || toSender.Sub(t.toSender).Abs() > maxGain {
		l.earlier, t.toSender, t.quickest = laterTie(l.earlier, t.quickest), toSender, b
	} else if laterTie(t.quickest, b) != b {
		t.quickest = b
	}
}

// bounds returns the tie. Its Sender is 0 until the packets may rest on more than one report.
func (l *lateTie) bounds() (b capture.Bounds) {
	if l.first != 0 && l.last.Sub(l.first) < reportSpan {
		return b
	}
	for kind := range l.tracks {
		for _, t := range l.tracks[kind] {
			b = laterTie(b, t.quickest)
		}
	}
	return laterTie(b, l.earlier)
}

func laterTie(a, b capture.Bounds) capture.Bounds {
	if a.Sender == 0 || b.Sender != 0 && b.Latest() > a.At(b.Sender).Latest() {
		return b
	}
	return a
}
