package packetlog

import (
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// A spill gives the store all of one source's packets that the store lacks, and that are unsaved or needed as context. It
// runs on the forwarding loop, so it shares pages and copies no packet. It reads only the context's packets, and only when
// the source first falls overdue.
type spill struct {
	log    *Log
	source uint64
	lead   time.Duration
	// urgent makes the store write the blocks even if the tail has their packets.
	urgent bool

	context clock.Time // see block.context
	draft   draft
}

// run makes the blocks. Quarantined streams get blocks of their own, which come first. So when [Store.Watermark] finds one of the other
// blocks on disk, the quarantined ones are there too.
func (s *spill) run() {
	s.log.spilled = s.log.marked
	s.findContext()
	for _, quarantined := range [...]bool{true, false} {
		// Saved packets get their own blocks too, because the tail gives them up sooner than the rest.
		for _, add := range [...]func(*spill, *History){(*spill).addSaved, (*spill).addUnsaved} {
			for _, h := range s.log.histories {
				if s.takes(h) && h.Stream.Quarantined() == quarantined {
					add(s, h)
				}
			}
			s.finishBlock()
		}
	}
}

func (s *spill) takes(h *History) bool { return h.Source == s.source && !h.Unwanted && !h.Empty() }

// findContext passes over the saved records that nothing needs, and notes how far back the others need their keyframes.
func (s *spill) findContext() {
	oldest := never
	for _, h := range s.log.histories {
		if !s.takes(h) {
			continue
		}
		precedesKeyframe := func(m checkpoint) bool { return m.first < h.spareBefore.Add(RepairTime) }
		if h.spareBefore != 0 && slices.ContainsFunc(h.unstored(), precedesKeyframe) { // So late a packet needs an earlier keyframe.
			h.stored, h.spareBefore = 0, 0
		}
		if h.stored < h.saved.end {
			if h.stored = max(h.stored, h.needed(s.log.safe)); h.stored < h.saved.end {
				oldest = min(oldest, s.log.safe)
			}
		}
		for _, m := range h.unstored() {
			oldest = min(oldest, m.first)
		}
	}
	context := oldest
	for _, h := range s.log.histories {
		if ended := h.closed && h.Local && h.stored >= h.end; s.takes(h) && !ended {
			context = min(context, h.decodableFrom(oldest))
		}
	}
	s.context = onRoomClock(context, s.lead)
}

// reviewContext returns the capture time, on the room clock, from which the store must keep saved packets as context for packets that the
// log may yet give it. It returns 0 if that time is not known. The sooner the store releases pages, the fewer fresh ones the loop needs.
func (l *Log) reviewContext(lead time.Duration) clock.Time {
	if l.marked.Sub(l.spilled) > Reach {
		return 0
	}
	context := l.safe
	for _, h := range l.histories {
		if h.Empty() || h.isQuiet(l.marked) {
			continue
		}
		oldest := min(l.safe, h.firstUnsaved())
		if context = min(context, h.decodableFrom(oldest)); h.video {
			h.spareBefore = max(h.spareBefore, h.contextOf(oldest))
		}
	}
	return onRoomClock(context, lead)
}

// onRoomClock converts a time from which context is needed. It is 0 if that is not known.
func onRoomClock(context clock.Time, lead time.Duration) clock.Time {
	if context == 0 || context == never {
		return 0
	}
	return context.Add(lead)
}

func (s *spill) addSaved(h *History) {
	m := checkpoint{end: h.saved.end, arrived: h.saved.arrived, captures: noCaptures}
	for records, at := h.between(h.stored, m.end); records != nil; records, at = h.between(at, m.end) {
		for p := range (trunk.Run{Records: records}).Packets() {
			m.add(p.Capture)
		}
	}
	m.made = m.first // No packet has arrived before its capture.
	s.add(h, m, never)
}

func (s *spill) addUnsaved(h *History) {
	for _, m := range h.unstored() {
		s.add(h, m, m.made.Add(s.lead))
	}
}

// add shares a history's records up to a checkpoint, for a block that was born no later than a time.
func (s *spill) add(h *History, m checkpoint, born clock.Time) {
	tailed := m.made
	if h.tail == nil || h.stored < h.untailed || s.urgent {
		tailed = 0
	}
	for records, next := h.between(h.stored, m.end); records != nil; records, next = h.between(next, m.end) {
		d := &s.draft
		if d.excerpt == nil {
			*d = draft{summary: summary{Source: s.source, First: never}, born: never, tailed: never, original: h.Local, context: s.context}
			d.excerpt = newExcerpt(s.source, s.lead)
		}
		d.excerpt.add(h, next, len(records), m.arrived)
		d.cover(h.Stream, m.first.Add(s.lead), m.last.Add(s.lead), m.arrived)
		if d.born, d.tailed, h.stored = min(d.born, born), min(d.tailed, tailed), next; d.full() {
			s.finishBlock()
		}
	}
}

func (s *spill) finishBlock() { s.log.store.add(s.log.room, &s.draft) }
