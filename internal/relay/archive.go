package relay

import (
	"slices"
	"sync/atomic"
	"time"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/relay/archivedir"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/trunk"
)

const (
	// archiveDivisor sets the part of the machine's memory that all archives together may take. The
	// garbage collector may take as much again.
	archiveDivisor = 8
	// longestHistory is how far back a stream's history reaches at most.
	longestHistory = replayTime + keyframeReach
)

// An archiveBudget is the memory that a relay's loops share out evenly among the rooms whose mixers are overdue.
// A core that has none, like the benchmark's, waits for no mixer.
type archiveBudget struct {
	bytes int64
	rooms atomic.Int64
	disk  *archivedir.Dir // nil if there is none
}

// An archive holds the packets of a room that are in no stream's history, and that its mixer has not yet called safe:
// those that grew old while it was away, those of speakers who have gone off the air, and the standby's copy of the video.
// Only mixers are sent them, which know up to which part each speaker was on air.
//
// A room that outgrows its share of the budget drops its oldest video, and only when that is gone its oldest audio. By then they are on the disk, if that has space.
type archive struct {
	tracks []*archivedTrack // oldest first
	spare  *sparePages

	// The word of the latest mixer: no part from mixed on has been cut, none from safe on committed, and these are its tiles.
	epoch       uint64
	mixed, safe clock.Time
	wants       trunk.Wants
	// overdue says that the histories may not reach back to safe.
	overdue bool
	// saving says that all is to be written to the disk too.
	saving bool
	// whole is from when nothing that a mixer may need is on the disk alone.
	whole clock.Time
}

// An archivedTrack is the audio of one stream, or one layer of its video.
type archivedTrack struct {
	trackID
	history
	keyframes []clock.Time // the upper bounds on their capture times, but for those that closely follow another
}

type trackID struct {
	speaker room.Speaker
	source  trunk.Source
	video   bool
	local   bool
}

func (a *archive) find(id trackID) *archivedTrack {
	for _, t := range slices.Backward(a.tracks) {
		if t.trackID == id {
			return t
		}
	}
	return nil
}

// add keeps a packet of a stream, which had arrived by a time.
func (a *archive) add(arrived clock.Time, speaker room.Speaker, stream trunk.Stream, local bool, p *trunk.Packet) {
	id := trackID{speaker, trunk.Source{Stream: stream, Layer: p.Layer}, p.Video, local}
	t := a.find(id)
	if t == nil {
		t = &archivedTrack{trackID: id, history: history{spare: a.spare, unbounded: true}}
		a.tracks = append(a.tracks, t)
	}
	if t.append(arrived, p); p.Key && (len(t.keyframes) == 0 || p.Latest().Sub(t.keyframes[len(t.keyframes)-1]) > skipAfter) {
		t.keyframes = append(t.keyframes, p.Latest())
	}
}

// take keeps what it has not had of the first pages of one of a stream's histories.
func (a *archive) take(from *stream, h *history, pages int) {
	if a.safe == never { // The relay is letting the room go.
		return
	}
	for {
		records, next := h.after(h.passed)
		i, _ := h.locate(next)
		if records == nil || i >= pages {
			return
		}
		for p := range (trunk.Run{Records: records}).Packets() {
			a.add(h.pages[i].written, from.speaker, from.id, from.local, &p)
		}
		h.passed = next
	}
}

// hear takes a mixer's word, unless a later one has spoken.
func (a *archive) hear(epoch uint64, mixed, safe clock.Time) {
	if epoch >= a.epoch {
		a.epoch, a.mixed, a.safe = epoch, mixed, safe
	}
}

// run returns one for the track's records.
func (t *archivedTrack) run() trunk.Run {
	return trunk.Run{Speaker: t.speaker, Stream: t.source.Stream, Replay: true, Spare: !t.local}
}

// neededFrom returns the time from which packets are needed for all that was captured since t to decode,
// or 0 for all that there are. A keyframe's packets may overtake each other, and differ in capture time.
func (t *archivedTrack) neededFrom(since clock.Time) clock.Time {
	if !t.video {
		return since
	}
	for _, key := range slices.Backward(t.keyframes) {
		if key <= since {
			return key.Add(-skipAfter)
		}
	}
	return 0
}

// tidy drops what is safe, and what the room has no memory for.
func (a *archive) tidy(now clock.Time, budget *archiveBudget) {
	a.setOverdue(now.Sub(a.safe) > replayTime && budget.bytes > 0, budget)
	var pages int64
	for _, t := range a.tracks {
		keep := t.neededFrom(a.safe)
		if !a.overdue {
			keep = max(keep, min(a.safe, now).Add(-longestHistory))
		}
		t.forget(keep)
		pages += int64(len(t.pages))
	}
	share := budget.bytes / pageSize / max(1, budget.rooms.Load())
	a.saving = a.overdue && (a.saving || now.Sub(a.mixed) > saveAfter || pages > share/2)
	for pages > share && a.evict(now.Add(-longestHistory)) {
		pages--
	}
	a.tracks = slices.DeleteFunc(a.tracks, func(t *archivedTrack) bool {
		for len(t.keyframes) > 0 && (len(t.pages) == 0 || t.keyframes[0] < firstCapture(t.pages[0].records).Add(-skipAfter)) {
			t.keyframes = t.keyframes[1:]
		}
		return len(t.pages) == 0
	})
}

func (a *archive) setOverdue(overdue bool, budget *archiveBudget) {
	if overdue && !a.overdue {
		budget.rooms.Add(1)
	} else if a.overdue && !overdue {
		budget.rooms.Add(-1)
	}
	a.overdue = overdue
}

// evict drops the oldest page of video from before a time, or else of audio. It reports whether there was one.
func (a *archive) evict(before clock.Time) bool {
	var first *archivedTrack
	for _, t := range a.tracks {
		if len(t.pages) == 0 || t.pages[0].written >= before {
			continue
		}
		if first == nil || t.video && !first.video || t.video == first.video && t.pages[0].written < first.pages[0].written {
			first = t
		}
	}
	if first != nil {
		a.whole = max(a.whole, first.pages[0].newest+1)
		first.drop(1)
	}
	return first != nil
}

// keyArchive wants a keyframe of each layer that is to be archived and has none in its history. A browser
// sends one only on request, and a mixer that is new to the room could decode nothing that comes before it.
func (s *stage) keyArchive() {
	for i := range s.seats {
		if st := s.seats[i].video; st != nil && st.local {
			for _, l := range st.layers {
				l.demand.wanted = l.demand.wanted || len(l.keyframes) == 0 && l.running() && st.archives(l)
			}
		}
	}
}

// firstSince returns the capture time of the room's first packet from a time on, or now if it has none.
func (s *stage) firstSince(now, since clock.Time) clock.Time {
	first := now
	if disk, lead := s.core.archives.disk, s.core.lead; disk != nil {
		if saved, _, ok := disk.Span(s.assignment.room, since.Add(lead)); ok {
			first = min(first, saved.Add(-lead))
		}
	}
	see := func(h *history) {
		if records, _ := h.after(h.seek(since)); records != nil {
			first = min(first, firstCapture(records))
		}
	}
	for _, t := range s.archive.tracks {
		see(&t.history)
	}
	for i := range s.seats {
		for _, st := range s.seats[i].streams {
			see(&st.history)
			for _, l := range st.layers {
				see(l.history)
			}
		}
	}
	return first
}

// exportArchive sends a mixer what it has not had of the archive.
func (s *subscription) exportArchive(to *subscriber) {
	sent := map[*archivedTrack]position{}
	for _, t := range s.stage.archive.tracks {
		if !s.covers(t.local) {
			continue
		}
		at, begun := s.archived[t]
		if !begun {
			at = t.seek(t.neededFrom(s.since))
		}
		s.send(to, t.run(), &t.history, &at)
		sent[t] = at
	}
	s.archived = sent
}

// lookahead is how far a replay runs ahead of the part that its mixer is at. One that begins further
// back than this comes in steps, so that neither the loop nor the mixer has to take it all at once.
const lookahead = 8 * time.Second

// advance lets a mixer's replay go on, now that its next part needs the packets since a time. The mixer is
// told where the replay goes on: there, or later if we hold nothing for so long that the feed had better skip it.
func (s *subscription) advance(now, since clock.Time, to *subscriber) {
	if s.until == never {
		return
	}
	first := s.stage.firstSince(now, since)
	skips := first.Sub(since) > lookahead
	if skips {
		since = first
	}
	if skips || s.until == 0 {
		to.say(trunk.Message{Kind: trunk.Resumes, ID: s.id, UpTo: since.Add(s.stage.core.lead)})
	}
	if s.since, s.until = max(s.since, since), max(s.until, since.Add(lookahead)); s.until >= now {
		s.until = never
	}
}
