package check

import (
	"fmt"
	"slices"

	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/rtc"
)

const leastSent = 0.999

// effort counts what the lab's speakers sent against what the profile calls for. Sound is sent by the same loop as
// pictures, but only while a speaker talks, so pictures are what can be counted.
func (s *study) effort() {
	for i, who := range s.record.Speakers {
		s.SendLag.Merge(who.Lag)
		pictures := framesOf(&who.Captured[rtc.Video])
		first, began := pictures.first()
		if !began {
			continue // That is the system's doing, and breaks mix_complete.
		}
		sending := record.Span{From: first, To: s.room.Speakers[i].Seated.To}.Within(s.judged)
		// A slow clock makes a speaker's frames fewer, and a span may just miss one at its end.
		due := int(float64(sending.Length()) / float64(s.frameTime()) * (1 - who.Link.ClockPPM/1e6))
		sent, _ := pictures.within(record.Spans{sending})
		s.FramesDue += due
		s.FramesSent += min(sent, due)
		if sent < due-1 {
			s.Shirker = fmt.Sprintf("speaker %d in %s sent %d of %d", who.ID, s.room.Name, sent, due)
		}
	}
}

// keptUp returns the share of its frames that the lab sent, its lag at p99 in ms, and how it fell behind, if it did.
func (s *sums) keptUp() (sent, lagMs float64, behind []string) {
	sent = 1
	if s.FramesDue > 0 {
		sent = float64(s.FramesSent) / float64(s.FramesDue)
	}
	if sent < leastSent {
		behind = append(behind, fmt.Sprintf("the lab sent %.2f%% of the frames that the profile calls for; for one, %s", 100*sent, s.Shirker))
	}
	sending, waking := s.SendLag.Quantile(0.99), s.WakeLag.Quantile(0.99)
	if max(sending, waking) > record.MaxLag {
		behind = append(behind, fmt.Sprintf(
			"the lab's scheduling lag at p99 was %v for sending frames and %v for waking; give it more cores or fewer rooms", sending, waking))
	}
	return rounded(sent, 5), milliseconds(max(sending, waking)), behind
}

// validity decides whether the lab kept up and looked at everything, and whether the host let the servers run.
func (j *judgment) validity() {
	r := j.report
	r.Invalid = slices.Clone(j.run.Invalid)

	var behind []string
	r.LabSent, r.LabLag, behind = j.keptUp()
	r.Invalid = append(r.Invalid, behind...)
	unread := slices.IndexFunc(j.Rooms, func(room *roomTally) bool {
		read := slices.ContainsFunc(j.audiences[room.Name], func(a *record.Audience) bool { return a.Probed && a.Replay != nil })
		lacksTracks := j.Tracks[room.Name] == nil && j.run.Scenario.Backbone == nil
		return room.Opening.Outcome == record.Done && !room.Unfollowed && (!read || lacksTracks)
	})
	j.backboneValidity()
	if unread >= 0 {
		r.Invalid = append(r.Invalid, "the lab did not probe and read back every room, such as "+j.Rooms[unread].Name)
	}
	addSteal(r, j.verdicts, j.run.Steal, len(j.run.Crashes) > 0)
	r.Valid = len(r.Invalid) == 0
}
