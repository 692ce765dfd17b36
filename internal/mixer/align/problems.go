package align

import (
	"errors"
	"fmt"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/problem"
)

const (
	// lateParts is how many more parts must have missed most of a speaker's audio or video than had
	// it, before we call that late. It is three seconds' worth, so that the speaker is told within five.
	lateParts = 6
	// stalledParts is for how many parts in a row video must come and not decode, before we say that it needs a keyframe.
	// A sender that answers requests has sent one by then.
	stalledParts = 4
)

var (
	errFrameRate = fmt.Errorf("%w: the video has more than %d frames a second", media.ErrOverLimit, creditPerPart*feed.PartsPerSegment)
	errAudioRate = fmt.Errorf("%w: the audio comes at more than %d times real time", media.ErrOverLimit, audioSpeed)
	errStalled   = fmt.Errorf("%w; have the encoder send one every 2 s, or when it is asked", media.ErrNeedsKeyframe)
)

// troubles is what the feed has lately left out of one speaker's media. Its clock is the start of the part being composed.
type troubles struct {
	problems problem.Set
	lateness [media.Kinds]int
	late     [media.Kinds]bool
	speech   speechLoss
	stalled  int   // parts in a row in which video was due, and none decoded
	refusal  error // why the video stopped decoding, if it was refused
}

// Problems returns what the last parts have left out of the media of the speakers on air.
func (a *Aligner) Problems() (list []problem.Problem) {
	for _, onAirInterval := range a.intervals {
		if onAirInterval.since != 0 {
			list = a.speaker(onAirInterval.speaker).problems.Append(list, a.composition.At, onAirInterval.speaker)
		}
	}
	return list
}

// refuse counts and notes a frame or a packet that was not decoded.
func (t *troubles) refuse(at clock.Time, kind media.Kind, err error, report *Report) {
	if reason := t.note(at, kind, err); errors.Is(err, media.ErrOverLimit) || reason == problem.Unsupported {
		report.OverLimit++
	} else {
		report.Undecodable++
	}
	if kind == media.Video {
		t.refusal, t.stalled = err, -1 // The part may also have had frames that decoded.
	}
}

func (t *troubles) note(at clock.Time, kind media.Kind, err error) problem.Reason {
	reason := problem.Undecodable
	switch {
	case errors.Is(err, media.ErrOverAllowance):
		reason = problem.OverAllowance
	case errors.Is(err, media.ErrOverLimit):
		reason = problem.OverLimit
	case errors.Is(err, media.ErrUnsupported):
		reason = problem.Unsupported
	case errors.Is(err, media.ErrNeedsKeyframe):
		reason = problem.NoKeyframe
	}
	t.problems.Note(at, problem.Of(kind), reason, err.Error())
	return reason
}

// judge takes how many frames or packets of a kind were due in a part, and how many of those were too late for it.
func (t *troubles) judge(at clock.Time, kind media.Kind, due, late int) {
	mostlyLate, count := 2*late > due, &t.lateness[kind]
	if mostlyLate {
		*count = min(lateParts, *count+1)
	} else if due > 0 {
		*count = max(0, *count-1)
	}
	t.late[kind] = *count == lateParts || t.late[kind] && *count > 0
	if pausing := kind == media.Audio && due == 0 && *count == lateParts; t.late[kind] && mostlyLate || pausing {
		t.problems.Note(at, problem.Of(kind), problem.Late, "it comes too late for the live feed, and is kept only in the speaker's own track")
	}
}

// judgeSpeech takes how many packets of audio were due in a part, and how many of those were late or never came.
func (t *troubles) judgeSpeech(at clock.Time, due, missed int) {
	if t.speech.take(due, missed) {
		t.problems.Note(at, problem.Audio, problem.Late, "part of it is lost or comes too late, so viewers hear gaps; try a steadier connection")
	}
}

// judgeDecoding notes why a speaker's video stands still, given whether any of it decoded for a part. Video
// that was refused stays so until its next keyframe, and keeps its reason meanwhile.
func (s *speaker) judgeDecoding(at clock.Time, decoded bool) {
	waiting := false
	for _, st := range s.streams {
		for _, l := range st.layers {
			waiting = waiting || l.blocked && at.Sub(l.latest) < stale
			if keeper, ok := l.decoder.(media.ChainKeeper); ok {
				if err := keeper.Refusal(); err != nil {
					s.note(at, media.Video, err)
				}
			}
		}
	}
	switch s.stalled++; {
	case s.stalled == 0:
	case decoded || !waiting:
		s.stalled, s.refusal = 0, nil
	case s.refusal != nil:
		s.note(at, media.Video, s.refusal)
	case s.stalled >= stalledParts:
		s.note(at, media.Video, errStalled)
	}
}
