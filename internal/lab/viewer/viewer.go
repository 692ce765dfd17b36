package viewer

import (
	"context"
	"errors"
	"time"

	"kiteline.dev/kiteline/internal/lab/record"
)

// A viewer downloads a feed in order, with blocking reloads, and feeds its player.
type viewer struct {
	*client
	player player
	story  record.Viewer
	good   bool   // its link is, so its experience counts
	probe  *probe // nil for all but one

	list    *listing
	archive *listing    // the replay playlist, once the viewer has fallen out of the live one
	due     record.Time // when the playlist should next grow
	hasInit bool
	want    record.File // the next part to download
	got     record.Time // the capture time at which the last download ended
	gotSize int         // the bytes of want's segment that it already has
}

func (a *Audience) newViewer(number int) *viewer {
	v := &viewer{client: a.newClient(number), good: true}
	now := a.Clock.Now()
	v.story = record.Viewer{Number: number, Stay: record.Span{From: now}, FirstPicture: record.Never}
	v.player = player{story: &v.story, now: now}
	return v
}

// watch plays until the feed or ctx ends.
func (v *viewer) watch(ctx context.Context) {
	for ctx.Err() == nil && !v.player.done {
		v.step(ctx)
		v.catchUp()
	}
	v.hangUp()
	v.story.Stay.To, v.story.Visits, v.story.Failure = v.player.now, v.visits, v.failure
	v.audience.leave(v)
}

// step makes the one request that the viewer needs most. Whatever fails is tried again by the next step.
func (v *viewer) step(ctx context.Context) {
	if p := &v.player; p.state == filling && !p.showing() && p.now-p.placed > maxHold {
		v.list, p.state = nil, adrift // held before its first picture, it rejoins too
	}
	if v.list != nil && v.player.state == adrift {
		v.join()
	}
	if v.mayJump() {
		if at, _ := v.list.start(); v.player.now-at <= record.MaxBehind {
			v.join()
		} else if v.probe == nil {
			v.ahead = v.ahead[:0]
			v.reload(ctx) // There is no live end to jump to yet. It keeps its place in case the outage is over first.
			return
		}
	}
	v.planAhead()
	switch {
	case v.list == nil || !v.list.reaches(v.want) && !v.list.ended:
		v.reload(ctx)
	case !v.list.reaches(v.want):
		v.player.done = true
	case !v.hasInit:
		v.hasInit = v.download(ctx, record.Init, v.list.init, v.probe.useInit) == nil
	default:
		v.proceed(ctx)
	}
}

// mayJump reports whether the viewer may jump to the live end: it is over 4 s behind capture, in an outage. That
// includes every viewer who has been held for over 3 s, since none plays within 1 s of capture.
func (v *viewer) mayJump() bool {
	p := &v.player
	behind := p.state == playing && !p.seeking && p.now-p.shown > record.MaxBehind
	return behind && v.audience.Outages.has(p.now) && v.list.running() && !v.list.ended
}

// planAhead lists the requests that the viewer knows it will make. A real player has them in flight together, on
// several connections or streams. That only matters on a link with delay, so elsewhere it is not done.
func (v *viewer) planAhead() {
	if v.ahead = v.ahead[:0]; v.link == nil || v.list == nil {
		return
	}
	rest := v.list.from(v.want)
	if len(rest) == 0 {
		return
	}
	if !v.hasInit {
		v.ahead = append(v.ahead, v.list.init)
	}
	for _, p := range rest {
		v.ahead = append(v.ahead, p.path)
	}
	if !v.list.ended {
		v.ahead = append(v.ahead, v.list.reload)
	}
}

// catchUp brings the player to the present. It must be called before the player is told of anything new.
func (v *viewer) catchUp() { v.player.advance(v.audience.Clock.Now()) }

// join places the player where the playlist has it start. A feed that has stood still for long has no live
// end to join, so the viewer then only follows the playlist. The probe downloads everything regardless.
func (v *viewer) join() {
	want := v.list.next
	if v.list.running() {
		if at, from := v.list.start(); v.player.now-at <= record.MaxBehind+maxHold {
			v.player.place(at, v.list.startBack > 0)
			want = from
		}
	}
	if v.probe == nil {
		v.want, v.gotSize = want, 0
		return
	}
	for _, p := range v.list.from(want) {
		if before(p.file, v.want) {
			v.player.add(p.captured, length(v.list.from(p.after)))
		}
	}
}

func (v *viewer) reload(ctx context.Context) {
	path, wait := v.audience.live.Path, time.Duration(0)
	if v.list != nil {
		path, wait = v.list.reload, max(0, v.due-v.player.now)
	}
	var list *listing
	err := v.get(ctx, path, wait, func(body []byte) (err error) {
		switch list, err = v.audience.listing(body); {
		case err != nil:
			return err
		case list.holdBack == 0 && !list.ended:
			return errors.New("the playlist has no PART-HOLD-BACK")
		case v.list != nil && !list.reaches(v.list.next) && !list.ended:
			return errors.New("a blocking reload was answered without the part that it asked for")
		}
		return nil
	})
	if err == nil {
		v.catchUp()
		v.list, v.due = list, v.player.now+list.partTarget
		v.player.listed, v.player.holdBack, v.player.partTarget = length(list.from(v.want)), list.holdBack, list.partTarget
		v.probe.listed(list, v.player.now)
	}
}

// proceed downloads the next piece. A viewer never skips, so it turns to the replay playlist for what the live one
// no longer lists.
func (v *viewer) proceed(ctx context.Context) {
	rest := v.list.from(v.want)
	if len(rest) == 0 && v.archive != nil {
		rest = v.archive.from(v.want)
	}
	if len(rest) == 0 {
		v.loadArchive(ctx)
		return
	}
	p := rest[0]
	_ = v.download(ctx, p.file, p.path, func(body []byte) {
		if p.file.Part == record.Whole && v.gotSize > 0 {
			// A segment is its parts joined, and the first of them were downloaded while they were listed.
			body, p.captured.From = body[min(v.gotSize, len(body)):], v.got
		}
		v.catchUp()
		// Only the probe downloads past a hole in the feed while there is no live end to jump to. If it played on from
		// there, it would be at the very end, with no buffer, for good. So it waits to be placed, as other viewers do.
		if v.probe != nil && v.mayJump() && p.captured.From-v.got > record.MaxBehind {
			v.player.state = adrift
		}
		v.player.add(p.captured, length(rest[1:]))
		v.probe.read(v.want, p.captured, body, v.player.now)
		v.gotSize += len(body)
		if p.after.Part == 0 {
			v.gotSize = 0
		}
		v.want, v.got = p.after, p.captured.To
	})
}

func (v *viewer) loadArchive(ctx context.Context) {
	_ = v.get(ctx, v.audience.replay.Path, 0, func(body []byte) (err error) {
		if v.archive, err = v.audience.listing(body); err != nil || len(v.archive.from(v.want)) > 0 {
			return err
		}
		// No playlist has it. The jump that this leaves is for the checkers to find.
		if len(v.list.pieces) > 0 {
			v.want, v.gotSize = record.File{Segment: v.list.pieces[0].file.Segment}, 0
		}
		return errors.New("the replay playlist lacks a segment that was announced")
	})
}

func (v *viewer) download(ctx context.Context, file record.File, path string, use func([]byte)) error {
	return v.get(ctx, path, 0, func(body []byte) error {
		use(body)
		v.audience.downloaded(v, file, body)
		return nil
	})
}
