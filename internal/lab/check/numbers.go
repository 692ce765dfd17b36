package check

import "kiteline.dev/kiteline/internal/lab/record"

var (
	numbersRun        = clause{"numbers", "numbers run from the first with no gap and no repeat"}
	numbersTimestamps = clause{"numbers", "audio and video timestamps begin exactly where the last ones ended"}
)

// numbers follows the feed as the probe read it. It holds parts to what is promised of segments.
func (s *study) numbers() {
	feed := s.record.Feed
	s.checked(numbersRun, len(feed))
	if len(feed) > 0 && feed[0].File != (record.File{}) {
		s.breach(numbersRun, feed[0].Captured.From, "the feed begins with %v", feed[0].File)
	}
	for i := 1; i < len(feed); i++ {
		last, part := &feed[i-1], &feed[i]
		next, nextSegment := record.File{Segment: last.Segment, Part: last.Part + 1}, record.File{Segment: last.Segment + 1}
		switch {
		case part.File != next && part.File != nextSegment:
			s.breach(numbersRun, part.Captured.From, "%v follows %v", part.File, last.File)
		case part.Frames == 0 || last.Frames == 0:
			// One of them has no timestamps to be read, which breaks content.
		case part.Video.From != last.Video.To || part.Audio.From != last.Audio.To:
			s.breach(numbersTimestamps, part.Captured.From, "%v begins at video %d and audio %d, and %v ended at %d and %d",
				part.File, part.Video.From, part.Audio.From, last.File, last.Video.To, last.Audio.To)
		}
		if s.judged.Has(last.Announced) {
			s.AnnounceGaps.Add(last.Announced, part.Announced-last.Announced)
		}
	}
}

// replayNumbers holds the replay playlist, as it was after the restart, to all the segments that were announced.
func (v verdicts) replayNumbers(a *record.Audience) {
	announced := 0
	var at record.Time
	for file, copies := range a.Files {
		if file.Part == record.Whole && file.Segment >= announced {
			announced, at = file.Segment+1, copies.Seen
		}
	}
	v.checked(numbersRun, 1)
	switch {
	case announced == 0:
	case a.Replay.Failure != "":
		v.broken(savedBack, a.Room, at, "the replay playlist: %s", a.Replay.Failure)
	case a.Replay.First != 0 || a.Replay.Count < announced:
		v.broken(numbersRun, a.Room, at,
			"after the restart the replay playlist has %d segments from number %d, and %d were announced",
			a.Replay.Count, a.Replay.First, announced)
	}
}
