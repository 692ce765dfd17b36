package align

import (
	"cmp"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/mixer/leftover"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc/capture"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

const (
	// videoSlack widens the window in which a camera's frame may be shown. If each were shown in
	// the nearest feed frame, a camera whose frames fall halfway between two would have them
	// land on either side by chance, and lose one in four.
	videoSlack = 15 * time.Millisecond
	// audioSlack is how far audio may drift from its capture time before a gap or
	// a cut puts it right. It is under a packet's length, so a cut loses none whole.
	audioSlack = 10 * time.Millisecond

	// maxShift is the furthest from its capture time that anything may be mixed.
	maxShift = 300 * time.Millisecond
	// maxDoubt is how far a frame may be mixed from either bound on its capture time. The rest of maxShift is for the relay's clock.
	maxDoubt = maxShift - 10*time.Millisecond

	// maxHold is how long a speaker's last video frame is repeated when no new one comes. After
	// that their tile is removed until one does. No failover takes longer.
	maxHold = 3 * time.Second

	// maxStreams is a connection to each relay, and the two that those replaced.
	// Further ones are kept only while they have packets for a later part, and up to maxWaitingStreams. Each unmute opens
	// a stream too, and a feed that is behind may owe a speaker 50 on-air intervals.
	maxStreams, maxWaitingStreams = 4, 128
	// A speaker earns credit to have 64 frames a second decoded in each layer, and may save up for
	// a replay from an old keyframe. Frames beyond that are dropped.
	creditPerPart, maxCredit = 32, 512
	// Their audio may be decoded at audioSpeed times real time, since two streams overlap while
	// they move between relays. They may save up audioBurst parts' worth of that, for a replay.
	audioSpeed, audioBurst = 2, 4
	// maxDecoded bounds a speaker's decoded video frames, and their audio packets. The earliest make way.
	// It is a full backlog of 10 ms packets, any of which may have to be composed again.
	maxDecoded = 4096
)

// videoWindow is how far from its capture time a video frame may be shown, at a profile's own frame rate. A faster grid has a narrower one.
func videoWindow(p feed.Profile) time.Duration { return p.FrameTime(1)/2 + videoSlack }

type videoFrame struct {
	place
	image   media.Picture
	area    int           // of its simulcast layer
	window  time.Duration // the grid's, or what the doubt about its capture time leaves of maxDoubt
	shown   bool
	unmutes uint16 // see trunk.Packet
}

type audioFrame struct {
	place
	rtpTime int64
	media.Sound
	concealed bool // made up for a packet that had not come
	foreseen  bool // it has been in the lookahead of a part
}

func (p place) captured() clock.Time { return p.Capture }

func (p packet) captured() clock.Time { return p.Capture }

// insert keeps a list in the order of capture, and within its bound.
func insert[T interface{ captured() clock.Time }](list []T, item T) []T {
	if len(list) == maxDecoded {
		list = slices.Delete(list, 0, maxDecoded/2)
	}
	i := len(list)
	for i > 0 && list[i-1].captured() > item.captured() {
		i--
	}
	if i == len(list) {
		return append(list, item)
	}
	return slices.Insert(list, i, item)
}

// A speaker is all that has come from one person. What is decoded stays until its
// part is committed, so a part that the ledger refuses is composed again at once.
type speaker struct {
	id      room.Speaker
	streams []*stream
	frames  []videoFrame
	audio   []audioFrame
	// receipts are for what has been mixed in full since they were last taken.
	receipts []leftover.Receipt

	estimator capture.Estimator

	credit    [trunk.Layers]int // video frames that may be decoded
	audioWork int               // samples decoded, less those that time has paid off
	usage     media.Usage

	troubles
}

func (s *speaker) find(id trunk.Stream) *stream {
	for _, st := range s.streams {
		if st.id == id {
			return st
		}
	}
	return nil
}

// stream returns one of the speaker's, which may be new. The last part was composed for a time.
func (s *speaker) stream(id trunk.Stream, engine media.Engine, composed clock.Time) *stream {
	if st := s.find(id); st != nil {
		return st
	}
	if len(s.streams) >= maxStreams {
		slices.SortStableFunc(s.streams, func(a, b *stream) int { return cmp.Compare(b.latest, a.latest) })
		older := s.streams[maxStreams-1 : min(len(s.streams), maxWaitingStreams-1)]
		older = slices.DeleteFunc(older, func(st *stream) bool { return st.earliest(composed) == notDue })
		s.streams = s.streams[:maxStreams-1+len(older)]
	}
	s.streams = append(s.streams, newStream(id, engine))
	return s.streams[len(s.streams)-1]
}

// firstOf returns the earliest capture time that has come of an on-air interval, or one far in the future.
// A relay opens an interval's stream with nothing from before it had learned of the interval.
func (s *speaker) firstOf(since uint64) clock.Time {
	first := notDue
	for _, st := range s.streams {
		if st.id.Within(since) {
			first = min(first, st.first)
		}
	}
	return first
}

// earliest returns the first capture time after a given one among all that is held, decoded or not.
func (s *speaker) earliest(after clock.Time) clock.Time {
	first := notDue
	for _, st := range s.streams {
		first = min(first, st.earliest(after))
	}
	return firstAfter(s.audio, after, firstAfter(s.frames, after, first))
}

// firstAfter returns the first capture time in a list that is after one time, unless another is earlier.
func firstAfter[T interface{ captured() clock.Time }](list []T, after, first clock.Time) clock.Time {
	for _, item := range list {
		if t := item.captured(); t > after {
			first = min(first, t)
		}
	}
	return first
}

// decode brings video and audio up to the end of a part.
func (s *speaker) decode(g *grid, report *Report) {
	for i := range s.credit {
		s.credit[i] = min(maxCredit, s.credit[i]+creditPerPart)
	}
	s.audioWork = max(0, s.audioWork-audioSpeed*g.samples)
	decoded, late := report.Decoded, report.Late
	var audio audioCount
	for _, st := range s.streams {
		st.decodeAudio(s, g, &audio, report)
		for _, l := range st.layers {
			l.decode(s, g, report)
		}
	}
	s.judge(g.at, media.Audio, audio.due, audio.late)
	s.judgeSpeech(g.at, audio.due+audio.lost, audio.late+audio.lost)
	s.judge(g.at, media.Video, report.Decoded-decoded, report.Late-late)
	s.judgeDecoding(g.at, report.Decoded > decoded)
}

// show gives each feed frame the speaker's earliest frame within its window that the feed has
// not had. The windows overlap, so a frame that just misses one takes the next, and those behind
// it queue up after it rather than push it out. None that was captured before from is shown.
func (s *speaker) show(c *media.Composition, tile media.Tile, source room.VideoSource, from clock.Time, cur *cursor, g *grid) {
	var image media.Picture
	if i := slices.IndexFunc(s.frames, func(p videoFrame) bool { return p.is(cur.video.place) }); cur.showing &&
		i >= 0 && cur.video.Capture >= from {
		image, s.frames[i].shown = s.frames[i].image, true
	}
	rest := s.frames
	for i := range c.Frames {
		for len(rest) > 0 && (rest[0].Capture < g.frame(i).Add(-g.window) || room.SurelyFrom(rest[0].Capture, rest[0].Error) < from) {
			rest = rest[1:]
		}
		p := s.choose(rest, cur, g.frame(i), g)
		if p != nil {
			cur.video.advance(p.place)
			image, p.shown, s.receipts = p.image, true, append(s.receipts, p.receipt(true))
		}
		heard := cur.video.Capture
		if source == room.Screen || g.frame(i).Sub(heard) > maxHold && s.standsStill(cur) {
			heard = max(heard, cur.audio.Capture) // A screen on which nothing moves may send no frames.
		}
		if g.frame(i).Sub(heard).Abs() > maxHold {
			image = nil
		}
		if image != nil {
			tile.Picture, tile.Held = image, p == nil
			c.Frames[i] = append(c.Frames[i], tile)
		}
	}
	cur.showing = image != nil
}

// standsStill reports whether an encoder has sent only sound since its last frame was shown. An encoder cannot say that it shows a screen.
func (s *speaker) standsStill(cur *cursor) bool {
	sound := s.find(cur.audio.stream)
	if sound == nil || !sound.encoder || !sound.id.SameClient(cur.video.stream) {
		return false
	}
	return !slices.ContainsFunc(sound.layers, func(l *layer) bool { return l.latest.Sub(cur.video.relayed) > capture.MaxFrameGap })
}

// choose returns the frame to show at a time, or nil to hold the last. Of simulcast it takes the largest layer
// that has come, since the relay sends none larger than the tile needs. Every change of layer shows, and costs
// the decoding of a GOP, so a layer that has only skipped a few frames is waited for.
func (s *speaker) choose(frames []videoFrame, cur *cursor, at clock.Time, g *grid) (best *videoFrame) {
	for ; len(frames) > 0 && frames[0].Capture <= at.Add(g.window); frames = frames[1:] {
		p := &frames[0]
		if p.Capture.Sub(at).Abs() > p.window {
			continue
		}
		if (best == nil || p.stream == best.stream && p.area > best.area) && cur.admits(&cur.video, p.place, s) {
			best = p
		}
	}
	if best == nil || best.stream != cur.video.stream || best.layer == cur.video.layer {
		return best
	}
	st := s.find(best.stream)
	if st == nil {
		return best
	}
	last, soon := st.layer(cur.video.layer), at.Add(capture.MaxFrameGap)
	resumes := func(p videoFrame) bool { return p.sameLayer(cur.video.place) && p.Capture <= soon }
	if last != nil && last.area > best.area && (slices.ContainsFunc(frames, resumes) || last.continuesWithin(at, soon)) {
		return nil
	}
	return best
}

// play lays the speaker's packets on the part. Each follows the last as its RTP
// time says, which makes no click, for as long as that is near its capture time.
//
// If the speaker stays on air, the spans go on through the lookahead. The cursor and the receipts stop at the part's end all the same.
func (s *speaker) play(c *media.Composition, seat int, cur *cursor, g *grid, stays bool) {
	limit, beyond := g.samples, false
	if stays {
		limit += g.lookahead
	}
	var preview cursor
	lay := func(a *audioFrame, start, notBefore int) {
		from := max(start, notBefore)
		if n := min(start+len(a.PCM), limit) - from; n > 0 {
			c.Spans = append(c.Spans, media.Span{Seat: seat, Sound: a.Sound, From: from - start, Len: n, Offset: from})
		}
	}
	end := int(cur.audioEnd - g.firstSample) // within the part
	// A packet gets its receipt from the part that has its last sample. The mixer of that part may be another, and lack the packet.
	account := func(a *audioFrame, whole bool) {
		whole = whole && !a.concealed && !beyond
		if cur.unfinished = whole && end > g.samples; whole && !cur.unfinished {
			s.receipts = append(s.receipts, a.receipt(false))
		}
	}
	if i := slices.IndexFunc(s.audio, func(a audioFrame) bool { return a.is(cur.audio.place) }); end > 0 && i >= 0 {
		lay(&s.audio[i], end-len(s.audio[i].PCM), 0)
		account(&s.audio[i], cur.unfinished)
	} else {
		cur.unfinished = false
	}
	slack := g.samplesIn(audioSlack)
	for i := range s.audio {
		a := &s.audio[i]
		if !cur.admits(&cur.audio, a.place, s) {
			continue
		}
		start := g.samplesIn(a.Capture.Sub(g.at))
		if next := end + int(a.rtpTime-cur.audioEndRTP); a.stream == cur.audio.stream && max(next-start, start-next) <= slack {
			start = next
		}
		if max(start, end) >= limit {
			break
		}
		if max(start, end) >= g.samples && !beyond {
			preview, cur, beyond = *cur, &preview, true
		}
		if start+len(a.PCM) > max(0, end) {
			// The part before has encoded the first samples of this one, so a packet there is whole only if it came in time for that.
			whole := start >= max(0, end) && (start >= g.lookahead || a.foreseen)
			a.foreseen = a.foreseen || beyond
			lay(a, start, max(0, end))
			end = start + len(a.PCM)
			account(a, whole)
			cur.audio.advance(a.place)
			cur.audioEnd, cur.audioEndRTP = g.firstSample+int64(end), a.rtpTime+int64(len(a.PCM))
		}
	}
}

// forget drops what was captured before a time, but for the last video frame shown,
// which may still be held.
func (s *speaker) forget(before clock.Time) {
	var held place
	for _, p := range s.frames {
		if p.shown && p.Capture < before {
			held = p.place
		}
	}
	s.frames = slices.DeleteFunc(s.frames, func(p videoFrame) bool { return p.Capture < before && p.place != held })
	s.audio = slices.DeleteFunc(s.audio, func(a audioFrame) bool { return a.Capture < before })
	s.streams = slices.DeleteFunc(s.streams, func(st *stream) bool { return st.latest < before.Add(-memory) })
}
