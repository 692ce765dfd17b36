package check

import (
	"testing"

	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/lab/report"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
)

// diluted adds copies of the sample's rooms as they were recorded, so that their groups' percentiles hide what one room breaks.
func (s *sample) diluted(t *testing.T, copies int) {
	for i := range copies {
		more := loadSample(t)
		for _, r := range more.Rooms {
			r.Name += string(rune('a' + i))
		}
		for _, a := range more.Audiences {
			a.Room += string(rune('a' + i))
		}
		s.Rooms, s.Audiences = append(s.Rooms, more.Rooms...), append(s.Audiences, more.Audiences...)
	}
}

func TestRoomsKeptJudgesEachRoomAlone(t *testing.T) {
	slowChange := func(s *sample) { s.change(room.Mute).Asked -= sec(1.1) }
	for name, test := range map[string]struct {
		plant          func(*sample)
		copies         int
		judged, broken int
		ok             bool
	}{
		"nothing is wrong":                    {func(*sample) {}, 0, 3, 0, true},
		"one room loses frames":               {lost(19, 20), 0, 3, 1, false},
		"a fault excuses that":                {lost(19.5, 19.9, func(s *sample) { s.fault(20, "kill", "relay") }), 0, 3, 0, true},
		"every room's tracks are lost":        {func(s *sample) { s.tracksFailure = "404" }, 0, 3, 3, false},
		"a group's one room has late audio":   {func(s *sample) { s.delayAll(rtc.Audio, during(19, 20), sec(1)) }, 0, 3, 1, false},
		"the group's other rooms outweigh it": {func(s *sample) { s.delayAll(rtc.Audio, during(19, 20), sec(1)) }, 4, 15, 1, true},
		"one slow change in few":              {slowChange, 0, 3, 1, false},
		"one slow change in over 100":         {slowChange, 8, 27, 1, true},
		"a room is refused wrongly":           {func(s *sample) { s.refuse(record.NoCapacity, sec(0.1)) }, 0, 4, 1, false},
		"a room is refused rightly": {func(s *sample) {
			s.refuse(record.NoCapacity, sec(0.1))
			s.Scenario.Rooms[0].MayBeRefused = true
		}, 0, 3, 0, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := loadSample(t)
			test.plant(s)
			s.diluted(t, test.copies)
			r := s.judge(t)
			want := float64(test.judged-test.broken) / float64(test.judged)
			if r.RoomsJudged != test.judged || r.RoomsBroken != test.broken || r.OK != test.ok || r.RoomsKept > want || r.RoomsKept < want-1e-5 {
				t.Errorf("%d of %d rooms broke, rooms_kept is %v, and ok is %v", r.RoomsBroken, r.RoomsJudged, r.RoomsKept, r.OK)
			}
		})
	}
}

func TestRoomsKeptCountsTheRoomsOfAllCells(t *testing.T) {
	spoilt := loadSample(t)
	lost(19, 20)(spoilt)
	if r := Together([]*report.Report{loadSample(t).judge(t), spoilt.judge(t)}); r.RoomsJudged != 6 || r.RoomsKept != 0.83333 {
		t.Errorf("rooms_kept is %v of %d rooms, want 5 of 6", r.RoomsKept, r.RoomsJudged)
	}
}
