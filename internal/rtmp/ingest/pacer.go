package ingest

import (
	"time"

	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/rtc/speaker"
)

// A pacer plays out an encoder's bursts in real time. FFmpeg holds each kind of media until the other's next frame,
// and a relay would take that for a link that keeps stalling, whose media is not mixed.
//
// It holds nothing until the stream opens with a burst or has two in a row, and then
// nothing for much longer than those lasted. So a steady stream and the backlog of a single stall pass at once.
//
// One kind may also come in bursts by itself, as AAC at 8 kHz does between steady pictures. Each kind is then paced by its own bursts,
// and the steadier one is delayed by the difference. Otherwise the speaker's timeline would take one track for late, and move it alone.
type pacer struct {
	waiting [rtc.Kinds][]pacedSample
	both    rhythm
	own     [rtc.Kinds]rhythm
	apartAt time.Time     // when a sample last came midway between two bursts of the other kind
	limit   time.Duration // for how long a sample may be held
}

type pacedSample struct {
	speaker.Sample
	due time.Time
}

// add takes a sample that has just come.
func (p *pacer) add(now time.Time, s speaker.Sample) {
	own, other := &p.own[s.Kind], &p.own[rtc.Kinds-1-s.Kind]
	own.underWay = true // An ordinary encoder may open with a burst of one kind.
	due, paced := p.both.take(now, s)
	ownDue, ownPaced := own.take(now, s)
	if silence := now.Sub(other.burst.heard); other.usual/3 < silence && silence < other.usual*3/4 {
		p.apartAt = now
	}
	p.limit = p.both.limit()
	if now.Sub(p.apartAt) < 2*maxBurst {
		delay := max(0, other.usual-own.usual)
		if ownDue.Before(now) { // A steady kind's samples are all in one run, which began long ago.
			ownDue = now
		}
		due, paced, p.limit = ownDue.Add(delay), ownPaced || delay > 0, own.limit()+delay
	}
	if s.RoundTrip > 0 {
		s.RoundTrip += p.limit // We are one more queue between the encoder and its speaker, which no ping rules out.
	}
	s.Paced = paced
	p.waiting[s.Kind] = append(p.waiting[s.Kind], pacedSample{s, due})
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
func (p *pacer) flush(send func(speaker.Sample)) { p.release(p.both.burst.heard.Add(2*maxBurst), send) }

// release removes the samples that are due, and hands each to send.
func (p *pacer) release(now time.Time, send func(speaker.Sample)) {
	for s, found := p.next(); found && !s.due.After(now); s, found = p.next() {
		p.waiting[s.Kind] = p.waiting[s.Kind][1:]
		send(s.Sample)
	}
}
