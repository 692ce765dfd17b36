package viewer

import (
	"time"

	"kiteline.dev/kiteline/internal/lab/record"
)

const (
	// catchUp is the speed of a player that has fallen behind the playlist's end.
	catchUp = 1.2
	// maxHold is how long a player waits for its first picture before it starts again at the live end.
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

	holdBack, partTarget time.Duration

	state   playerState
	now     record.Time
	from    record.Time   // the capture time at which it was last placed
	placed  record.Time   // and when
	pinned  bool          // by EXT-X-START, so that its starting point does not move
	shown   record.Time   // the capture time on the screen
	buffer  []record.Span // downloaded and not yet played, in capture time
	fresh   bool          // the first in the buffer has not been begun
	seeking bool          // nothing has been begun since it was placed
	listed  time.Duration // in the playlist and not yet downloaded
	done    bool          // nothing more will come, so an empty buffer is no stall
	worst   time.Duration // the farthest behind capture since this was last reset
}

type playerState uint8

const (
	adrift  playerState = iota // it has to be placed
	filling                    // it is waiting for enough to begin with
	playing                    // or stalled, if its buffer is empty
)

func (p *player) showing() bool { return p.story.FirstPicture != record.Never }

// place makes the player begin, or begin again, at the given capture time. It never goes back.
func (p *player) place(at record.Time, pinned bool) {
	if p.showing() {
		at = max(at, p.shown)
	}
	p.state, p.from, p.placed, p.pinned, p.buffer, p.seeking = filling, at, p.now, pinned, p.buffer[:0], true
}

// add gives the player a piece that has just been downloaded, and says how much more is listed.
//
// A player begins once it has a part's worth to play. Its starting point keeps up with the playlist's end meanwhile,
// as that of hls.js does, so that a far edge does not put it further behind than its hold-back.
func (p *player) add(captured record.Span, listed time.Duration) {
	if p.listed = listed; p.state == adrift {
		return
	}
	p.fresh = p.fresh || len(p.buffer) == 0
	if p.buffer = append(p.buffer, captured); p.state == playing {
		return
	}
	from := p.from
	if !p.pinned {
		from += min(p.now-p.placed, p.holdBack-p.partTarget)
	}
	rest := record.Spans(p.buffer).And(record.Spans{{From: from, To: record.Never}})
	if len(rest) > 0 && (rest.Length() >= p.partTarget || listed == 0) {
		if p.state, p.buffer = playing, rest; !p.showing() {
			p.story.FirstPicture, p.shown = p.now, rest[0].From
		}
	}
}

// advance plays until now.
func (p *player) advance(now record.Time) {
	for p.now < now && p.state == playing && len(p.buffer) > 0 {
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
	if excess := record.Spans(p.buffer).Length() + p.listed - p.holdBack - p.partTarget; excess > 0 {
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
		jump := record.Jump{At: p.now, By: by}
		if p.seeking {
			jump.At = p.placed
		}
		p.story.Jumps = append(p.story.Jumps, jump)
	}
	p.shown, p.fresh, p.seeking = captured, false, false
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
