package viewer

import (
	"time"

	"kiteline.dev/kiteline/internal/lab/record"
)

const (
	// catchUp is the speed of a player that has fallen behind the playlist's end.
	catchUp = 1.2
	// maxHold is the stall after which a player gives up its place and rejoins at the live end. It also does so
	// when several shorter ones have put it this much further behind than it may ever be without a fault. Either
	// breaks a promise unless the cluster was out of service, so rejoining hides nothing.
	maxHold = 3 * time.Second
	// seam is how far the dates of consecutive pieces may disagree without counting as a jump. It allows for their
	// rounding and stays under half of the shortest frame.
	seam = 30 * time.Millisecond
)

// A player plays what was downloaded, in real time. It needs no timer: it is told the time whenever something
// arrives, works out what it did since, and writes that into its story.
type player struct {
	story *record.Viewer
	// reached, if set, is called when the player begins a piece.
	reached func(captured, at record.Time)

	now    record.Time
	placed bool          // it knows where to play from
	shown  record.Time   // the capture time on the screen
	resume record.Time   // what was captured before this is only decoded
	buffer []record.Span // downloaded and not yet played, in capture time
	fresh  bool          // the first in the buffer has not been begun
	listed time.Duration // in the playlist and not yet downloaded
	limit  time.Duration // the distance from the playlist's end past which it speeds up
	done   bool          // nothing more will come, so an empty buffer is no stall
	worst  time.Duration // the farthest behind capture since this was last reset
}

func (p *player) showing() bool { return p.story.FirstPicture != record.Never }

// place makes the player begin, or begin again, at the given capture time. It never goes back.
func (p *player) place(at record.Time) {
	if p.showing() {
		at = max(at, p.shown)
	}
	p.placed, p.resume, p.buffer = true, at, p.buffer[:0]
}

// add gives the player a piece that has just been downloaded.
func (p *player) add(captured record.Span) {
	if p.placed && captured.From < p.resume {
		captured.From = p.resume
	}
	if !p.placed || captured.Length() == 0 {
		return
	}
	if !p.showing() {
		p.story.FirstPicture, p.shown = p.now, captured.From
	}
	p.resume = -record.Never
	p.fresh = p.fresh || len(p.buffer) == 0
	p.buffer = append(p.buffer, captured)
}

// advance plays until now.
func (p *player) advance(now record.Time) {
	for p.now < now && len(p.buffer) > 0 {
		p.play(now - p.now)
	}
	if p.now < now && p.showing() && !p.done {
		p.stall(now)
	}
	p.now = now
}

// play plays for at most the given time, and no further than it can at one speed within one piece.
func (p *player) play(most time.Duration) {
	piece := &p.buffer[0]
	if p.fresh {
		p.begin(piece.From)
	}
	speed, media := 1.0, piece.Length()
	if excess := record.Spans(p.buffer).Length() + p.listed - p.limit; excess > 0 {
		speed, media = catchUp, min(media, excess)
	}
	took := time.Duration(float64(media) / speed)
	if took > most {
		took, media = most, time.Duration(float64(most)*speed)
	}
	p.move(took, media)
	if piece.From += media; piece.Length() == 0 {
		p.buffer, p.fresh = append(p.buffer[:0], p.buffer[1:]...), true
	}
}

func (p *player) begin(captured record.Time) {
	if by := captured - p.shown; by.Abs() > seam {
		p.story.Jumps = append(p.story.Jumps, record.Jump{At: p.now, By: by})
	}
	p.shown, p.fresh = captured, false
	if p.reached != nil {
		p.reached(captured, p.now)
	}
}

func (p *player) stall(until record.Time) {
	stalls := p.story.Stalls
	if len(stalls) == 0 || stalls[len(stalls)-1].To != p.now {
		stalls = append(stalls, record.Span{From: p.now})
	}
	last := &stalls[len(stalls)-1]
	last.To, p.story.Stalls = until, stalls
	p.move(until-p.now, 0)
	if rejoining := p.resume != -record.Never; !rejoining {
		p.placed = p.placed && last.Length() <= maxHold && p.now-p.shown <= record.MaxBehind+maxHold
	}
}

// move lets time pass while media is played at an even speed, and notes any part of it spent too far behind.
func (p *player) move(took, media time.Duration) {
	span := record.Span{From: p.now, To: p.now + took}
	was, is := p.now-p.shown, span.To-(p.shown+media)
	p.now, p.shown = span.To, p.shown+media
	farthest := max(was, is)
	if p.worst = max(p.worst, farthest); farthest <= record.MaxBehind {
		return
	}
	if min(was, is) <= record.MaxBehind {
		crossing := span.From + time.Duration(float64(took)*float64(record.MaxBehind-was)/float64(is-was))
		if was < is {
			span.From = crossing
		} else {
			span.To = crossing
		}
	}
	if n := len(p.story.Excursions); n > 0 && p.story.Excursions[n-1].To == span.From {
		last := &p.story.Excursions[n-1]
		last.To, last.Behind = span.To, max(last.Behind, farthest)
		return
	}
	p.story.Excursions = append(p.story.Excursions, record.Excursion{Span: span, Behind: farthest})
}
