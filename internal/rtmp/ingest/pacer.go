package ingest

import (
	"time"

	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/rtc/speaker"
)

const (
	// A burst ends with a silence of at least minSilence. One of under minBurst of media is jitter, which a relay allows for.
	minSilence, minBurst = 50 * time.Millisecond, 60 * time.Millisecond
	// maxBurst is the longest that is paced, since what we hold when the seat or the room ends is lost. A longer one goes to the track.
	maxBurst = 1100 * time.Millisecond
)

// A pacer plays out an encoder's bursts in real time. FFmpeg holds each kind of media until the other's next frame,
// and a relay would take that for a link that keeps stalling, whose media is not mixed.
//
// It holds nothing until the stream opens with a burst or has two in a row, and then
// nothing for much longer than those lasted. So a steady stream and the backlog of a single stall pass at once.
type pacer struct {
	waiting  [rtc.Kinds][]pacedSample
	burst    burst
	last     time.Duration // the span of the burst before, or 0 if that was none
	underWay bool          // the stream has had a burst, or a steady run
	limit    time.Duration // for how long a sample may be held
}

type pacedSample struct {
	speaker.Sample
	due time.Time
}

// A burst is the samples that have come since the last silence.
type burst struct {
	began, heard time.Time
	origin       time.Duration // the timestamp of the first sample
	started      [rtc.Kinds]bool
	first        [rtc.Kinds]time.Duration // that of each kind's first
	span         time.Duration            // the most media of one kind
}

// add takes a sample that has just come.
func (p *pacer) add(now time.Time, s speaker.Sample) {
	b := &p.burst
	steadyAgain := p.limit > 0 && now.Sub(b.began) > p.limit
	if steadyAgain || now.Sub(b.heard) >= max(minSilence, p.last/3) {
		p.endBurst()
		*b = burst{began: now, origin: s.DTS}
	}
	if !b.started[s.Kind] {
		b.started[s.Kind], b.first[s.Kind] = true, s.DTS
	}
	b.heard, b.span = now, max(b.span, s.DTS-b.first[s.Kind])
	if s.RoundTrip > 0 {
		s.RoundTrip += p.limit // We are one more queue between the encoder and its speaker, which no ping rules out.
	}
	origin := b.origin
	if (b.first[s.Kind] - origin).Abs() > p.limit { // One track's timestamps have stood still, and so are far from the other's.
		origin = b.first[s.Kind]
	}
	due := b.began.Add(min(s.DTS-origin, p.limit))
	s.Paced = due.After(now) && s.DTS-origin <= p.limit
	p.waiting[s.Kind] = append(p.waiting[s.Kind], pacedSample{s, due})
}

func (p *pacer) endBurst() {
	span := p.burst.span
	if span < max(minBurst, 2*p.burst.heard.Sub(p.burst.began)) || span > maxBurst {
		span = 0
	}
	usual := span
	if p.underWay {
		usual = min(span, p.last)
	}
	p.underWay = p.underWay || span > 0 || p.burst.heard.Sub(p.burst.began) > minBurst
	p.last, p.limit = span, usual+usual/4
}

// next returns the sample that is to be sent first, and whether there is one.
func (p *pacer) next() (first pacedSample, found bool) {
	for _, waiting := range p.waiting {
		if len(waiting) > 0 && (!found || waiting[0].due.Before(first.due)) {
			first, found = waiting[0], true
		}
	}
	return first, found
}

// flush releases all at once. A relay takes media that comes after a mute only if it so proves to be a backlog.
func (p *pacer) flush(send func(speaker.Sample)) { p.release(p.burst.began.Add(2*maxBurst), send) }

// release removes the samples that are due, and hands each to send.
func (p *pacer) release(now time.Time, send func(speaker.Sample)) {
	for s, found := p.next(); found && !s.due.After(now); s, found = p.next() {
		p.waiting[s.Kind] = p.waiting[s.Kind][1:]
		send(s.Sample)
	}
}
