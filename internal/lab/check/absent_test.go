package check

import (
	"testing"

	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
)

func TestAbsentAfterAMuteWhoseAnswerIsLateOrLost(t *testing.T) {
	// The mute's request ends 900 ms after the speakers were told of it. The track has one picture from so long after that
	// telling. Every link takes 40 ms, so a picture that is captured 320 ms after it arrives at the latest possible cutoff.
	saves := func(outcome record.Outcome, after float64) func(*sample) {
		return func(s *sample) {
			mute := s.change(room.Mute)
			told := newHistory(s.busy).told[mute.Event.Version].At
			s.saves = saving{speakerOf(s.busy, mute.Speaker), rtc.Video, record.Span{From: told + sec(after), To: told + sec(after+0.067)}, true}
			if mute.Answered, mute.Outcome = told+sec(0.9), outcome; outcome == record.Unknown {
				mute.Event = room.Event{}
			}
		}
	}
	expectIn(t, "absent", []planting{ // A request with no answer also breaks seat_order.
		{"the first picture before the answer", saves(record.Done, 0), nothing},
		{"the last before it", saves(record.Done, 0.83), nothing},
		{"the first after it", saves(record.Done, 0.9), absentSaved},
		{"the first with no answer", saves(record.Unknown, 0), nothing},
		{"the last that a cutoff can cover", saves(record.Unknown, 0.25), nothing},
		{"the first that none can", saves(record.Unknown, 0.321), absentUnanswered},
		{"a later one", saves(record.Unknown, 1), absentUnanswered},
	})
}
