package track

import (
	"context"
	"time"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/sys/clock"
)

const (
	// longestOverhang is how far the feed's timeline runs on past its end. A wrong clock may date a frame years later.
	longestOverhang = time.Hour
	// longestPause bounds each silence in the file of a skip, since an outage may last for days.
	longestPause = time.Minute
	// longestPreroll is how far before a skip its file looks for the keyframe of its first picture.
	longestPreroll = 2 * time.Minute
)

// A skip is a stretch of time that the feed lacks. Its number is the index of the anchor that ends it, or that would.
type skip int

// noSkip stands for all the time that is on the feed's timeline.
const noSkip skip = -1

// setBack returns by how much the room clock had been set back, in all, before a part.
func (r *Recording) setBack(part feed.Part) (total time.Duration) {
	for i := 1; i < len(r.Head.Anchors) && r.Head.Anchors[i].Segment <= part.Segment(); i++ {
		before, anchor := r.Head.Anchors[i-1], r.Head.Anchors[i]
		total += max(0, time.Duration(anchor.Segment-before.Segment)*feed.SegmentDuration-anchor.At.Sub(before.At))
	}
	return total
}

// locate returns where the feed has a time of capture, which includes its setBack. If it lacks that time, that is the place of the skip.
func (r *Recording) locate(captured clock.Time) (time.Duration, skip) {
	end := r.Head.Profile.Start(r.Head.Next)
	limit := end + longestOverhang
	for i := len(r.Head.Anchors); i > 0; i-- {
		anchor := r.Head.Anchors[i-1]
		start := time.Duration(anchor.Segment) * feed.SegmentDuration
		if began := anchor.At.Add(r.setBack(feed.FirstPart(anchor.Segment))); captured >= began.Add(limit-start) {
			return end, skip(i)
		} else if captured >= began {
			return start + captured.Sub(began), noSkip
		}
		end, limit = start, start
	}
	return 0, 0
}

// skipOf returns the skip in which a span begins, and whether it is sure to hold nothing from outside that.
func (r *Recording) skipOf(s Span) (in skip, wholly bool) {
	from, first := r.locate(s.From)
	to, last := r.locate(s.To)
	return first, first == last && (first != noSkip || to-from == s.To.Sub(s.From))
}

// An inventory has the spans of each skip, and those of noSkip. Their times include their setBack.
type inventory map[skip]Spans

func (v inventory) add(in skip, span Span) {
	spans := v[in]
	spans.Add(span)
	v[in] = spans
}

// merged returns the spans of all time together.
func (v inventory) merged() (all Spans) {
	for _, spans := range v {
		for _, span := range spans {
			all.Add(span)
		}
	}
	return all
}

func (s Span) later(d time.Duration) Span {
	s.From, s.To = s.From.Add(d), s.To.Add(d)
	return s
}

// count adds the pieces of a part to an inventory. Addenda count as the next part. It reads only chunks that cross a skip's edge.
func (r *Recording) count(ctx context.Context, v inventory, pieces []piece, part feed.Part) error {
	setBack := r.setBack(part)
	for _, piece := range pieces {
		var chunks [][]Packet
		for _, span := range piece.Spans {
			if span = span.later(setBack); part < r.Head.Next {
				span.FirstPart, span.EndPart = part, part+1
			}
			if in, wholly := r.skipOf(span); wholly {
				v.add(in, span)
				continue
			}
			if chunks == nil {
				var err error
				if chunks, err = r.readSome(ctx, []stop{{ref: piece.Ref, setBack: setBack}}); err != nil {
					return err
				}
			}
			for _, p := range chunks[0] {
				if p.Codec == span.Codec && len(p.Payload) > 0 {
					span.From, span.To, span.Bytes = p.Capture, p.Capture, int64(len(p.Payload))
					_, in := r.locate(p.Capture)
					v.add(in, span)
				}
			}
		}
	}
	return nil
}

// countSummary adds a summary to an inventory, unless it crosses a skip's edge and so cannot tell what lies on each side.
func (r *Recording) countSummary(v inventory, s *Summary) (counted bool) {
	setBack := r.setBack(s.First)
	skips := make([]skip, len(s.Spans))
	for i, span := range s.Spans {
		var wholly bool
		if skips[i], wholly = r.skipOf(span.later(setBack)); !wholly || r.setBack(span.EndPart-1) != setBack {
			return false
		}
	}
	for i, span := range s.Spans {
		v.add(skips[i], span.later(setBack))
	}
	return true
}
