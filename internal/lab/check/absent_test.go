package check

import (
	"strings"
	"testing"

	"kiteline.dev/kiteline/internal/lab/knownbug"
	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/lab/report"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
)

// absentAfterASlowMute judges a mute whose request ends a second after the speakers were told of it.
// The track has the first picture since that telling, as it does if the relay heard a little later.
func absentAfterASlowMute(t *testing.T, outcome record.Outcome) []*report.Breach {
	s := loadSample(t)
	mute := s.change(room.Mute)
	told := newHistory(s.busy).told[mute.Event.Version].At
	s.saves = saving{speakerOf(s.busy, mute.Speaker), rtc.Video, record.Span{From: told, To: told + sec(0.067)}, true}
	if mute.Answered, mute.Outcome = told+sec(1), outcome; outcome == record.Unknown {
		mute.Event = room.Event{}
	}
	return s.judge(t).Promises["absent"].Breaches
}

func TestAPictureFromBeforeAMutesAcknowledgementIsNoBreach(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, "The lab can report a leak at a mute whose answer never came")
	if breaches := absentAfterASlowMute(t, record.Done); len(breaches) > 0 {
		t.Errorf("with an answer, %q is broken", breaches[0].Clause)
	}
	for _, b := range absentAfterASlowMute(t, record.Unknown) {
		fail := t.Errorf
		if b.Clause == absentSaved.says && len(b.Examples) == 1 && strings.HasSuffix(b.Examples[0].What, "the first after their mute") {
			fail = bug.Errorf
		}
		fail("%s: %s", b.Clause, b.Examples[0].What)
	}
}
