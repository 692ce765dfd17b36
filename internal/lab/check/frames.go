package check

import (
	"encoding/binary"
	"iter"
	"time"

	"kiteline.dev/kiteline/internal/lab/record"
)

// frames is a set of capture times, small enough to carry home from 120,000 speakers. Frames with consecutive
// numbers are evenly spaced, so each run of them is three varints: the milliseconds since the last run, the
// milliseconds that it lasts, and how many frames it has.
type frames []byte

type frameRun struct {
	first, last record.Time
	count       int
}

// A framesBuilder takes frames in the order of their numbers.
type framesBuilder struct {
	set    frames
	end    record.Time // of the last run in set
	run    frameRun
	number uint32
}

func (b *framesBuilder) add(number uint32, captured record.Time) {
	if b.run.count == 0 || number != b.number+1 {
		b.endRun()
		b.run.first = captured
	}
	b.run.last, b.number = captured, number
	b.run.count++
}

func (b *framesBuilder) endRun() {
	if b.run.count > 0 {
		b.set = binary.AppendVarint(b.set, (b.run.first - b.end).Milliseconds())
		b.set = binary.AppendVarint(b.set, (b.run.last - b.run.first).Milliseconds())
		b.set = binary.AppendVarint(b.set, int64(b.run.count))
		b.end, b.run = b.run.last, frameRun{}
	}
}

// frames returns the set so far.
func (b *framesBuilder) frames() frames {
	b.endRun()
	return b.set
}

func framesOf(t *record.Timeline) frames {
	var b framesBuilder
	for number, captured := range t.All() {
		b.add(number, captured)
	}
	return b.frames()
}

func (f frames) runs() iter.Seq[frameRun] {
	return func(yield func(frameRun) bool) {
		rest := f
		next := func() int64 {
			n, size := binary.Varint(rest)
			rest = rest[max(1, size):]
			return n
		}
		for run := (frameRun{}); len(rest) > 0; {
			run.first = run.last + record.Time(next())*time.Millisecond
			run.last = run.first + record.Time(next())*time.Millisecond
			run.count = int(next())
			if !yield(run) {
				return
			}
		}
	}
}

// first returns when the earliest frame was captured, if there is one.
func (f frames) first() (record.Time, bool) {
	for run := range f.runs() {
		return run.first, true
	}
	return 0, false
}

// before counts the run's frames that were captured before t.
func (r frameRun) before(t record.Time) int {
	switch {
	case t <= r.first:
		return 0
	case t > r.last:
		return r.count
	}
	return 1 + int((t-r.first-1)*record.Time(r.count-1)/(r.last-r.first))
}

// within counts the frames that were captured in spans, and returns the longest run of them.
func (f frames) within(spans record.Spans) (count int, longest record.Span) {
	most := 0
	for run := range f.runs() {
		for _, s := range spans {
			n := max(0, run.before(s.To)-run.before(s.From))
			count += n
			if n > most {
				most, longest = n, s.Within(record.Span{From: run.first, To: run.last})
			}
		}
	}
	return count, longest
}
