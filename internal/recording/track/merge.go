package track

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/media/avc"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/rtc/capture"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

const (
	// lookahead is how far the chunks are read beyond the frame that is written. Two copies
	// of a packet may have been given times of capture that are seconds apart.
	lookahead = 10 * time.Second
	// maxQueued bounds the bytes that are read ahead. Past it, frames are written early.
	maxQueued = 32 << 20
	// Up to chunkReads chunks are read at once, and no more once they come to chunkReadBytes.
	chunkReads, chunkReadBytes = 16, 4 << 20
	// minOverlap is the least by which two packets of audio count as overlapping. Less is drift.
	minOverlap = 2 * time.Millisecond

	never = clock.Time(math.MaxInt64)
)

// frames yields the packets of each of a file's frames, in an order that decodes. A frame may lack some.
// It comes twice if its copies are further apart than the lookahead.
func (r *Recording) frames(ctx context.Context, stops []stop, codecs []media.Codec) iter.Seq2[[]Packet, error] {
	return func(yield func([]Packet, error) bool) {
		var m merger
		for len(stops) > 0 {
			chunks, err := r.readSome(ctx, stops)
			if err != nil {
				yield(nil, err)
				return
			}
			for _, p := range slices.Concat(chunks...) {
				if r.Quarantine { // A connection's streams share their numbering.
					p.Stream = trunk.QuarantineStream(uint64(p.Stream))
				}
				if slices.Contains(codecs, p.Codec) {
					m.add(p)
				}
			}
			horizon := never
			if stops = stops[len(chunks):]; len(stops) > 0 {
				horizon = stops[0].from.Add(-lookahead)
			}
			for q := m.next(); q != nil && (q.at() < horizon || m.bytes > maxQueued); q = m.next() {
				if frame := m.take(q); frame != nil && !yield(frame, nil) {
					return
				}
			}
		}
	}
}

// readSome returns the packets of the first few chunks.
func (r *Recording) readSome(ctx context.Context, stops []stop) ([][]Packet, error) {
	n := 0
	for size := 0; n < min(len(stops), chunkReads) && size < chunkReadBytes; n++ {
		size += int(stops[n].ref.Size)
	}
	chunks := make([][]Packet, n)
	var group errgroup.Group
	for i, s := range stops[:n] {
		group.Go(func() error {
			data, err := r.Read(ctx, s.ref)
			if err == nil {
				chunks[i], err = Decode(data)
			}
			if err != nil {
				return fmt.Errorf("read a track in pack %s: %w", s.ref.Pack, err)
			}
			for j := range chunks[i] {
				chunks[i][j].Capture, chunks[i][j].borrowed = chunks[i][j].Capture.Add(s.setBack), s.borrowed
			}
			return nil
		})
	}
	return chunks, group.Wait()
}

// A queue holds one flow's packets in the order of their numbers.
type queue struct {
	Flow
	packets  []Packet
	playedAt clock.Time // when the last sound that was taken from it was captured
	area     int        // of its last keyframe, in pixels
	passed   bool       // another simulcast layer has the pictures up to its next keyframe
}

func (q *queue) at() clock.Time { return q.packets[0].Capture }

// groupEnd returns when the last queued frame before the next keyframe was captured.
func (q *queue) groupEnd() (end clock.Time) {
	for _, p := range q.packets {
		if p.Key && p.Time != q.packets[0].Time {
			break
		}
		end = max(end, p.Capture)
	}
	return end
}

// continues reports whether the queue's next frame depends on the one before.
func (q *queue) continues() bool { return len(q.packets) > 0 && !q.packets[0].Key }

// endsSoonAfter reports whether the sound of q, which may be nil, runs on unbroken, but for under a second beyond another queue's next.
// It reports false if the other's sound lasts for less than audioLate. That is too short to shuffle any words, and must keep its place.
func (q *queue) endsSoonAfter(other *queue) bool {
	if q == nil || q == other || len(other.packets) == 0 || other.Codec.Kind() != media.Audio {
		return false
	}
	return q.breaksOff(q.playedAt, other.at().Add(time.Second)) && !other.breaksOff(other.at(), other.at().Add(audioLate))
}

// breaksOff reports whether the queue's sound follows on from a packet that was captured at last, and breaks off before a limit.
// One missing packet is no break.
func (q *queue) breaksOff(last, limit clock.Time) bool {
	for i, p := range q.packets {
		if p.Capture.Sub(last) > 2*(Frame{Codec: p.Codec, Data: p.Payload}).Duration()+audioEarly {
			return i > 0
		}
		if last = p.Capture; last >= limit {
			return false
		}
	}
	return len(q.packets) > 0
}

// A merger puts one speaker's flows in one order.
type merger struct {
	queues  []*queue
	bytes   int
	audio   *queue     // of the last sound
	video   *queue     // of the last video frame
	shownTo clock.Time // when that was captured
}

func (m *merger) add(p Packet) {
	i := slices.IndexFunc(m.queues, func(q *queue) bool { return q.Flow == p.Flow })
	if i < 0 {
		m.queues = slices.DeleteFunc(m.queues, func(q *queue) bool { return len(q.packets) == 0 && q != m.video })
		i, m.queues = len(m.queues), append(m.queues, &queue{Flow: p.Flow})
	}
	q := m.queues[i]
	at, found := slices.BinarySearchFunc(q.packets, p.Seq, func(p Packet, seq int64) int { return cmp.Compare(p.Seq, seq) })
	if found {
		q.packets[at].Marker, q.packets[at].borrowed = q.packets[at].Marker || p.Marker, q.packets[at].borrowed || p.borrowed
		return
	}
	q.packets, m.bytes = slices.Insert(q.packets, at, p), m.bytes+len(p.Payload)
	if p.Codec.Kind() == media.Audio {
		q.makeRoom(min(at+1, len(q.packets)-1))
	}
}

// makeRoom moves audio earlier where it would run into the packets that follow it, going back from packet i.
// A relay dates a packet by all that it has learned so far, so of two dates that conflict the later packet's is the better.
// That does not hold across timestamps that went backward.
func (q *queue) makeRoom(i int) {
	// Each packet of a burst runs into the next by less than audioEarly, so the overlaps are added up.
	for inserted, latest := i-1, never; i > 0; i-- {
		p, next := &q.packets[i-1], &q.packets[i]
		latest = min(latest, next.Capture).Add(-Frame{Codec: p.Codec, Data: p.Payload}.Duration())
		switch overlap := p.Capture.Sub(latest); {
		case p.Time > next.Time || overlap <= minOverlap:
			if latest = never; i <= inserted {
				return
			}
		case overlap > audioEarly:
			p.Capture = latest
		}
	}
}

// next returns the queue whose turn it is, or nil if all are empty. That is the earliest. But a decoder follows one
// flow from keyframe to keyframe, so another's video waits while the present one goes on.
// And two relays may date sound differently, so another's waits for the present one's last second. Shuffled, neither could be understood.
func (m *merger) next() (earliest *queue) {
	bound := m.video != nil && m.video.continues() && m.video.at().Sub(m.shownTo) < time.Second
	for _, q := range m.queues {
		waits := bound && q != m.video && q.Codec.Kind() == media.Video || m.audio.endsSoonAfter(q)
		if len(q.packets) > 0 && !waits && (earliest == nil || q.precedes(earliest)) {
			earliest = q
		}
	}
	return earliest
}

// precedes prefers the larger of two simulcast layers whose keyframes show one picture.
func (q *queue) precedes(other *queue) bool {
	if a, b := &q.packets[0], &other.packets[0]; a.Key && b.Key && a.Capture.Sub(b.Capture).Abs() <= capture.SameInstant {
		return area(a) > area(b)
	}
	return q.at() < other.at()
}

func area(key *Packet) int {
	size := rtc.FrameSize(key.Codec, key.Payload)
	return size.X * size.Y
}

// hasLaterSlice reports whether packet i has a further slice of the queue's first picture.
func (q *queue) hasLaterSlice(i int) bool {
	return q.Codec == media.H264 && q.packets[i].Time == q.packets[0].Time && avc.OpensLaterSlice(q.packets[i].Payload)
}

// take removes a queue's first frame. It returns nil for padding, for a frame that is
// all borrowed, and for a picture that a simulcast layer no smaller has shown.
func (m *merger) take(q *queue) []Packet {
	first, n := &q.packets[0], 1
	video := q.Codec.Kind() == media.Video && len(first.Payload) > 0
	if sibling := m.video != nil && m.video != q && m.video.Stream == q.Stream; first.Key {
		q.area = area(first)
		q.passed = sibling && q.area <= m.video.area && q.groupEnd() <= m.shownTo.Add(capture.SameInstant)
	} else if sibling && video {
		q.passed = true // A decoder that follows the sibling could make nothing of it.
	}
	for video && n < len(q.packets) && (!q.packets[n-1].Marker || q.hasLaterSlice(n)) {
		if p := &q.packets[n]; p.Time != first.Time && len(p.Payload) > 0 {
			q.packets[n-1].Marker = p.Seq == q.packets[n-1].Seq+1 // The sender sets none.
			break
		}
		n++
	}
	frame := slices.Clone(q.packets[:n])
	clear(q.packets[:n])
	q.packets = q.packets[n:]
	for _, p := range frame {
		m.bytes -= len(p.Payload)
	}
	if !slices.ContainsFunc(frame, func(p Packet) bool { return !p.borrowed }) {
		return nil
	}
	if q.passed = q.passed && frame[0].Capture <= m.shownTo.Add(capture.SameInstant); q.passed || len(frame[0].Payload) == 0 {
		return nil
	}
	if video {
		m.video, m.shownTo = q, frame[0].Capture
	} else {
		m.audio, q.playedAt = q, frame[0].Capture
	}
	return fromKey(frame)
}
