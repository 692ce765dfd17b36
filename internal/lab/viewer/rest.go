package viewer

import (
	"context"
	"time"

	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc/speaker"
)

// A rest is the end of a feed that was still behind when its probe had to stop.
type rest struct {
	probe
	next    int         // the segment to read next
	stopped record.Time // when the probe did, by which time the speakers had
	ended   bool
}

// noteRest takes the probe's viewer once it has stopped.
func (a *Audience) noteRest(v *viewer) {
	if !v.player.done {
		// An audio packet may begin in the last part that the probe read, so the rest starts one segment earlier.
		a.rest = &rest{next: max(0, v.want.Segment-1), stopped: a.Clock.Now()}
		a.rest.sources, a.rest.rand = speaker.Source(a.ID, room.Nobody), v.rand
	}
}

// WhileFeedsGrow returns a context that ends once grew has not been called for as long as the patience.
func WhileFeedsGrow(parent context.Context, patience time.Duration) (ctx context.Context, grew, stop func()) {
	ctx, cancel := context.WithCancel(parent)
	timer := time.AfterFunc(patience, cancel)
	return ctx, func() { timer.Reset(patience) }, func() { timer.Stop(); cancel() }
}

// ReadRest looks into the segments that have been announced since the probe stopped, and returns all their parts so far.
// It calls grew after each, and reports whether the feed has been read to its end. Call it after [Audience.ReadBack].
func (a *Audience) ReadRest(ctx context.Context, grew func()) (parts []record.Part, ended bool) {
	rest := a.rest
	if rest == nil {
		return nil, true
	}
	if !rest.ended {
		r := &rereader{client: a.newClient(0), lastAnswer: time.Now()}
		defer r.hangUp()
		rest.ended = rest.readOn(ctx, r, grew)
	}
	return rest.parts, rest.ended
}

// readOn stops at the first failure. The frames of what it could not read then count as lost.
func (rest *rest) readOn(ctx context.Context, r *rereader, grew func()) (ended bool) {
	a := r.audience
	fetch := func(path string) bool {
		return r.insist(ctx, path, func(body []byte) error {
			r.body = append([]byte(nil), body...)
			return nil
		}) == nil
	}
	if !fetch(a.replay.Path) {
		return false
	}
	list, err := parseListing(r.body, a.live, a.Clock)
	if err != nil || !fetch(list.init) {
		return false
	}
	rest.useInit(r.body)
	rest.listed(list, a.Clock.Now())
	for _, s := range list.segments {
		if s.file.Segment < rest.next {
			continue
		}
		if !fetch(s.path) {
			return false
		}
		rest.read(record.File{Segment: s.file.Segment}, s.captured, r.body, a.Clock.Now())
		grew()
		if rest.next = s.file.Segment + 1; s.captured.From > rest.stopped {
			return true // An outage kept the room from being ended.
		}
	}
	return list.ended
}
