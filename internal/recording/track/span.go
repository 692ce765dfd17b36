package track

import (
	"google.golang.org/protobuf/encoding/protowire"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// A Span describes the saved packets of one speaker in one codec, so that they can be listed and ordered unread.
type Span struct {
	Speaker  room.Speaker
	Codec    media.Codec
	From, To clock.Time // the first and last times of capture
	Bytes    int64      // of payloads
	// The parts from FirstPart up to EndPart hold those of the packets that are in bundles. Both are 0 outside a Summary.
	FirstPart, EndPart feed.Part
	// Quarantined says that the packets are in the room's quarantine, and not in the speaker's track.
	Quarantined bool
}

// cover widens s to describe the packets of another span too.
func (s *Span) cover(other Span) {
	s.From, s.To, s.Bytes = min(s.From, other.From), max(s.To, other.To), s.Bytes+other.Bytes
	if s.EndPart == 0 {
		s.FirstPart, s.EndPart = other.FirstPart, other.EndPart
	} else if other.EndPart != 0 {
		s.FirstPart, s.EndPart = min(s.FirstPart, other.FirstPart), max(s.EndPart, other.EndPart)
	}
}

// Spans has at most one Span for each speaker and codec in the tracks, and one in the quarantine.
type Spans []Span

// Add takes in more packets.
func (s *Spans) Add(more Span) {
	for i := range *s {
		if span := &(*s)[i]; span.Speaker == more.Speaker && span.Codec == more.Codec && span.Quarantined == more.Quarantined {
			span.cover(more)
			return
		}
	}
	*s = append(*s, more)
}

// The fields of encoded Spans and of a Summary, which can grow as those of a chunk can.
const (
	spanField  = 1
	partsField = 2
	// A quarantined span has a field of its own, so that a reader which does not know the quarantine passes over it.
	quarantinedSpanField = 3
)

// Encode returns the form in which s is stored.
func (s Spans) Encode() (b []byte) {
	for _, span := range s {
		field := protowire.Number(spanField)
		if span.Quarantined {
			field = quarantinedSpanField
		}
		b = appendNumbers(b, field, int64(span.Speaker), int64(span.Codec), int64(span.From), int64(span.To-span.From),
			span.Bytes, int64(span.FirstPart), int64(span.EndPart))
	}
	return b
}

// DecodeSpans is the inverse of Encode.
func DecodeSpans(data []byte) (Spans, error) {
	s, err := decodeSummary(data)
	return s.Spans, err
}

// SummaryInterval is how many parts lie between two that carry a Summary.
const SummaryInterval = 64

// A Summary describes all the speakers' media in the parts from First up to End. A mixer writes one of the parts that it
// has committed in a row, so that a list need not read their tables. Parts that no summary covers are read one by one.
type Summary struct {
	First, End feed.Part
	Spans      Spans
}

// Extend takes in the spans of a part that a head has committed. A summary
// is of no use across the edge of a skip, so it starts afresh after each.
func (s *Summary) Extend(head *feed.Head, part feed.Part, spans Spans) {
	var anchor feed.Anchor
	for _, a := range head.Anchors {
		if a.Segment <= part.Segment() {
			anchor = a
		}
	}
	if part != s.End || part == feed.FirstPart(anchor.Segment) {
		*s = Summary{First: part}
	}
	s.End = part + 1
	for _, span := range spans {
		if span.From < anchor.At {
			*s = Summary{First: s.End, End: s.End}
			return
		}
		span.FirstPart, span.EndPart = part, s.End
		s.Spans.Add(span)
	}
}

// Encode returns the form in which a pack keeps s.
func (s *Summary) Encode() []byte {
	return appendNumbers(s.Spans.Encode(), partsField, int64(s.First), int64(s.End))
}

func decodeSummary(data []byte) (s Summary, err error) {
	err = readFields(data, func(field protowire.Number, value numbers) {
		switch field {
		case spanField, quarantinedSpanField:
			span := Span{Speaker: room.Speaker(value.next()), Codec: media.Codec(value.next()), From: clock.Time(value.next())}
			span.To, span.Bytes = span.From+clock.Time(value.next()), value.next()
			span.FirstPart, span.EndPart = feed.Part(value.next()), feed.Part(value.next())
			if span.Quarantined = field == quarantinedSpanField; span.Codec < media.Codecs {
				s.Spans = append(s.Spans, span)
			}
		case partsField:
			s.First, s.End = feed.Part(value.next()), feed.Part(value.next())
		}
	})
	return s, err
}
