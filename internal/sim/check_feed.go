package sim

import (
	"slices"
	"sort"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

const (
	// maxMixError is how far from its capture time a frame may be mixed.
	maxMixError = 300 * time.Millisecond
	// maxSkew is how far out of step two speakers on good links may be mixed.
	maxSkew = 80 * time.Millisecond
	// At the end, each feed must have reached maxBehind of the present, and hold
	// every frame of the wholeFor before that.
	maxBehind = 1500 * time.Millisecond
	wholeFor  = time.Second
	// moveLoss is what a speaker may lose by moving to another relay.
	moveLoss = 400 * time.Millisecond
)

// A savedPart is a part that was announced.
type savedPart struct {
	ref feed.Ref
	*cut
}

// A track is the last that a feed has had of one speaker.
type track [media.Kinds]*frame

// witnessHead checks a commit or a claim.
func (s *show) witnessHead(h feed.Head) {
	c, old := s.cell, s.head
	s.head = h
	s.checkRehearsal(&h)
	switch {
	case h.Epoch < old.Epoch:
		c.breach(Ownership, "room %s: epoch %d has written after epoch %d", s.id, h.Epoch, old.Epoch)
	case h.Epoch > old.Epoch && old.Epoch > 0:
		c.result.Takeovers++
	}
	passedItsEnd := old.Ended && (!h.Ended || h.Next > old.Next)
	if h.Next < old.Next || passedItsEnd || h.Ended && h.Next.Index() != 0 {
		c.breach(Numbers, "room %s: its head went from part %d (ended: %v) to %d (%v)", s.id, old.Next, old.Ended, h.Next, h.Ended)
	}
	for _, ref := range append([]feed.Ref{h.Init}, h.Index...) {
		if _, err := c.read(ref); h.Next > 0 && err != nil {
			c.breach(Saved, "room %s: its head points at what is not durable: %v", s.id, err)
		}
	}
	first := h.Next - feed.Part(len(h.Recent))
	for i, ref := range h.Recent {
		if n := int(first) + i; n == len(s.parts) {
			s.witnessPart(ref)
		} else if n > len(s.parts) || ref != s.parts[n].ref {
			c.breach(Saved, "room %s: part %d has changed, or follows a gap", s.id, n)
		}
	}
	for _, ref := range h.Addenda {
		if _, err := c.read(ref); err != nil {
			c.breach(Saved, "room %s: its last tracks are not durable: %v", s.id, err)
		} else {
			s.witnessTracks(ref)
		}
	}
}

// readMix returns what viewers get of a part.
func (c *cell) readMix(part feed.Ref) ([]byte, error) {
	mix, err := feed.Mix(part, c.read)
	if err != nil {
		return nil, err
	}
	return c.read(mix)
}

// witnessPart checks the feed's next part as it is announced.
func (s *show) witnessPart(ref feed.Ref) {
	c, n := s.cell, feed.Part(len(s.parts))
	data, err := c.readMix(ref)
	if err != nil {
		c.breach(Saved, "room %s: part %d is announced, but %v", s.id, n, err)
		return
	}
	k := lookUp(c.cuts, data)
	c.note("%s: part %d is announced by epoch %d, from pack %s, for %.3f", s.id, n, k.encoder.epoch, ref.Pack, k.At.Sub(startTime).Seconds())
	c.result.Parts++
	if k.encoder.show != s || k.Part != n || k.At != s.head.CapturedAt(n) {
		c.breach(Numbers, "room %s: part %d was cut as part %d of %s, for %v", s.id, n, k.Part, k.encoder.show.id, k.At.Sub(startTime))
	}
	// A cold start leaves a head the epoch that it has, even if it adds the parts of a claim that is lost.
	if finished := c.etcd.process.dead && s.tenure == (ledger.Tenure{}); k.encoder.epoch != s.head.Epoch && !finished {
		c.breach(Ownership, "room %s: epoch %d's part %d is in the head of epoch %d", s.id, k.encoder.epoch, n, s.head.Epoch)
	}
	if k.follows != nil && k.follows != s.parts[n-1].cut {
		c.breach(Content, "room %s: part %d cannot be decoded after the part before it", s.id, n)
	}
	if n > 0 {
		if jump := k.At.Sub(s.parts[n-1].At) - c.profile.Duration(n-1); jump.Abs() > time.Millisecond {
			s.witnessJump(jump)
		}
	}
	s.parts = append(s.parts, savedPart{ref, k})
	s.witnessTracks(ref)

	for i, tiles := range k.Frames {
		for _, t := range tiles {
			s.witnessFrame(k, t.Picture.(*frame), t.Seat, k.At.Add(c.profile.FrameTime(uint64(i))), t.Held)
		}
	}
	for _, span := range k.Spans {
		f := span.Sound.Origin.(*frame)
		at := k.At.Add(time.Duration(span.Offset-span.From) * time.Second / sampleRate)
		s.witnessFrame(k, f, span.Seat, at, f.mixed && span.From > 0)
	}
	if s.checkSync(k); c.trial != nil {
		s.checkAbsence(k, "is announced")
	}
}

// checkSync checks that what a part mixes together, of speakers on good links, was captured together.
func (s *show) checkSync(k *cut) {
	compare := func(a, b *frame, apart, limit time.Duration) {
		if a.speaker.good && b.speaker.good && apart.Abs() > limit {
			s.cell.breach(Content, "room %s: the %s of speakers %d and %d is mixed %v out of step", s.id, a.kind, a.speaker.id, b.speaker.id, apart)
		}
	}
	for _, tiles := range k.Frames {
		for i, x := range tiles {
			for _, y := range tiles[:i] {
				if a, b := x.Picture.(*frame), y.Picture.(*frame); !x.Held && !y.Held {
					compare(a, b, a.captured.Sub(b.captured), maxSkew+s.cell.profile.FrameTime(1))
				}
			}
		}
	}
	for i, x := range k.Spans {
		for _, y := range k.Spans[:i] {
			a, b := x.Sound.Origin.(*frame), y.Sound.Origin.(*frame)
			if mixedApart := time.Duration(x.Offset-x.From-y.Offset+y.From) * time.Second / sampleRate; mixedApart.Abs() < audioDuration {
				compare(a, b, a.captured.Sub(b.captured)-mixedApart, maxSkew)
			}
		}
	}
}

// witnessFrame checks one frame's place in the feed. A held video frame, or
// the rest of an audio packet, continues from the frame or the part before.
func (s *show) witnessFrame(k *cut, f *frame, seat int, at clock.Time, continues bool) {
	c, who := s.cell, f.speaker.id
	if s.tracks[f.speaker] == nil {
		s.tracks[f.speaker] = new(track)
	}
	last := &s.tracks[f.speaker][f.kind]
	switch {
	case continues && f != *last:
		c.breach(Content, "room %s: speaker %d's %s %d goes on, but was not the last", s.id, who, f.kind, f.number)
	case !continues && *last != nil && f.number <= (*last).number:
		c.breach(Content, "room %s: speaker %d's %s %d follows %d", s.id, who, f.kind, f.number, (*last).number)
	case !continues && at.Sub(f.captured).Abs() > maxMixError:
		c.breach(Content, "room %s: speaker %d's %s %d is mixed %v from its capture", s.id, who, f.kind, f.number, at.Sub(f.captured))
	}
	if *last, f.mixed = f, true; !continues {
		f.mixedAt = at
	}

	if c.trial != nil {
		return // A trial has acknowledgements, and is judged by the promise itself: see checkAbsence.
	}
	s.checkVideoMute(k, f)
	// The speaker must have been on air when the part was composed or, if it was composed late, when the relays had
	// all of it. That is stricter than the promise, which counts from the acknowledgement, and asks only about the part's first frame.
	now := s.versions[k.seats].Seat[seat]
	if now.Speaker != who || !now.Live() || f.captured < s.versions[now.Since].at {
		now = s.versions[min(k.seats, s.versionAt(k.At.Add(c.profile.Duration(k.Part)+maxMixError)))].Seat[seat]
	}
	if now.Speaker != who || !now.Live() {
		c.breach(Absent, "room %s: speaker %d is off air at version %d, and in part %d", s.id, who, k.seats, len(s.parts)-1)
	} else if onAir := s.versions[now.Since].at; f.captured < onAir {
		c.breach(Absent, "room %s: speaker %d's %s %d was captured %v before they went on air",
			s.id, who, f.kind, f.number, onAir.Sub(f.captured))
	}
}

// versionAt returns the version of the seats that the ledger held at a time.
func (s *show) versionAt(t clock.Time) int {
	return max(0, sort.Search(len(s.versions), func(i int) bool { return s.versions[i].at > t })-1)
}

// checkSaved reads the whole feed back through its index.
func (s *show) checkSaved() {
	c := s.cell
	if s.deleted {
		return
	}
	for n, part := range s.parts {
		ref, err := feed.Locate(&s.head, feed.Part(n), c.read)
		if err == nil {
			_, err = c.readMix(ref)
		}
		if err != nil || ref != part.ref {
			c.breach(Saved, "room %s: part %d is lost or changed: %v", s.id, n, err)
		}
	}
}

// checkProgress checks that the feed has ended with its room, or is live and whole.
func (s *show) checkProgress() {
	c, seats := s.cell, s.seats()
	if seats.Ended {
		if !s.head.Ended {
			c.breach(Progress, "room %s has ended, and its feed has not", s.id)
		}
		return
	}
	if c.trial == nil { // A trial judges feeds, and leaves standbys to the other families.
		s.checkNodes()
	}
	if seats.Rehearsal || s.keepsPaceOnFullMixer() {
		return
	}
	if len(s.parts) == 0 || c.now.Sub(s.head.CapturedAt(s.head.Next)).Abs() > maxBehind {
		c.breach(Progress, "room %s: its feed is not live", s.id)
		return
	}
	until := c.now.Add(-maxBehind - maxMixError)
	for _, sp := range s.speakers {
		if !slices.ContainsFunc(seats.Seat[:], func(seat room.Seat) bool { return seat.Live() && seat.Speaker == sp.id }) {
			continue
		}
		spared := false
		for _, f := range slices.Concat(sp.sent[:]...) {
			if f.mixed || f.captured >= until || until.Sub(f.captured) >= wholeFor || f.captured.Sub(sp.moved) <= moveLoss {
				continue
			}
			if f.kind == media.Video && slices.Contains(seats.VideoMuted, sp.id) {
				continue
			}
			if spared || !s.crowdedOut(f) {
				c.breach(Progress, "room %s: speaker %d's %s %d, of %v, is not in the feed", s.id, sp.id, f.kind, f.number, f.captured.Sub(startTime))
			}
			spared = true
		}
	}
}

// crowdedOut reports whether the feed had no place for a video frame, because the ones before and after it fill two
// feed frames in a row. That happens when the estimate of a speaker's capture times becomes earlier.
func (s *show) crowdedOut(f *frame) bool {
	video := f.speaker.sent[media.Video]
	i := slices.Index(video, f)
	if i < 1 || i+1 == len(video) || !video[i-1].mixed || !video[i+1].mixed {
		return false
	}
	return video[i+1].mixedAt.Sub(video[i-1].mixedAt) < s.cell.profile.FrameTime(3)/2
}
