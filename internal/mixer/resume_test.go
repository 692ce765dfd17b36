package mixer

import (
	"strings"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/room"
)

func (s *show) switchVideo(op room.Op) {
	next, _, _ := s.seats.Apply(room.Change{Op: op, Speaker: 2, By: 2})
	next.Date(&s.seats, s.now)
	s.seats = next
	s.room.Seat(s.now, s.seats, int64(s.seats.Version))
}

// mixFor cuts each part on time, and commits none.
func (s *show) mixFor(d time.Duration) {
	for end := s.now.Add(d); s.now < end; s.cut() {
		s.wait(200 * time.Millisecond)
	}
}

// The guest says video_off at picture 6 without the word that it has stopped, sends on from picture 26, and says camera_on at 66.
func TestVideoThatIsOffIsShownOnlyOnceItIsSaidToBeOn(t *testing.T) {
	for name, test := range map[string]struct{ stops, outage, refused bool }{
		"in an outage":          {true, true, false},
		"and composed again":    {true, true, true},
		"with the ledger":       {true, false, false},
		"if it has not stopped": {false, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := started(t)
			s.switchVideo(room.VideoOff)
			s.dark = test.stops
			s.mixFor(4 * time.Second)
			s.dark = false
			s.cameras[1].RequestKeyframe()
			for range 30 {
				s.wait(200 * time.Millisecond)
				s.obey(test.outage)
			}
			s.mixFor(2 * time.Second)
			if s.switchVideo(room.CameraOn); test.refused {
				s.refuse()
			}
			s.mixFor(3 * time.Second)
			got := strings.Join(s.commit(), "\n")
			expectPictures(t, got, "[%d]", 7, 66)
			expectPictures(t, got, "[%d %[1]d]", 67, 75)
		})
	}
}

func TestALateMixerShowsVideoFromTheSameWord(t *testing.T) {
	s := started(t)
	s.switchVideo(room.VideoOff)
	s.dark = true
	s.wait(4 * time.Second)
	s.dark = false
	s.cameras[1].RequestKeyframe()
	s.wait(8 * time.Second)
	s.switchVideo(room.CameraOn)
	s.wait(3 * time.Second)
	got := s.takeOverLate(opening)
	expectPictures(t, got, "[%d]", 7, 66)
	expectPictures(t, got, "[%d %[1]d]", 67, 75)
}

// The guest stops at picture 6 and says so, sends on from picture 26, and may not reach control before 66.
func TestVideoThatHadStoppedIsRecordedFromItsReturn(t *testing.T) {
	for name, test := range map[string]struct {
		mixed bool
		then  room.Op
	}{
		"with a mixer":                    {true, room.CameraOn},
		"with no mixer":                   {false, room.CameraOn},
		"with a mixer before the word":    {false, room.MicOn},
		"if a mute comes before the word": {false, room.Mute},
	} {
		t.Run(name, func(t *testing.T) {
			s := started(t)
			pass, feed := s.wait, func() string { return s.takeOverLate(opening) }
			if test.mixed {
				pass, feed = s.mixFor, func() string { return strings.Join(s.commit(), "\n") }
			}
			s.sayStopped()
			pass(600 * time.Millisecond) // Its encoder is slow to stop.
			s.dark = true
			pass(3400 * time.Millisecond)
			s.dark = false
			s.cameras[1].RequestKeyframe()
			pass(8 * time.Second)
			if test.then == room.Mute {
				s.change(room.Mute, 2)
			} else {
				s.switchVideo(test.then)
			}
			pass(time.Second)
			got := feed()
			expectPictures(t, got, "[%d]", 7, 26)
			expectPictures(t, got, "[%d %[1]d]", 26, 60)
		})
	}
}

func (s *show) sayStopped() {
	next, _, _ := s.seats.Apply(room.Change{Op: room.VideoOff, Speaker: 2, By: 2, Stopped: true})
	next.Date(&s.seats, s.now)
	s.seats = next
	s.room.Seat(s.now, s.seats, int64(s.seats.Version))
}

func TestVideoIsNotShownIfAnyVideoOffLackedTheWordThatItHasStopped(t *testing.T) {
	for _, first := range []bool{false, true} {
		s := started(t)
		if first {
			s.sayStopped()
		}
		if s.switchVideo(room.VideoOff); !first {
			s.sayStopped()
		}
		s.mixFor(6 * time.Second)
		expectPictures(t, strings.Join(s.commit(), "\n"), "[%d]", 7, 30)
	}
}

// missUnmute has the guest unmuted at picture 16, and returns the seats, of which the room has not been told.
func (s *show) missUnmute() room.Seats {
	s.change(room.Mute, 2)
	s.dark = true
	s.mixFor(2 * time.Second)
	s.commit()
	next, _, _ := s.seats.Apply(room.Change{Op: room.Unmute, Speaker: 2, By: room.Host})
	next.Date(&s.seats, s.now)
	s.seats, s.dark = next, false
	s.cameras[1].RequestKeyframe()
	return next
}

// obey cuts each part that is due, as a mixer's rounds do.
func (s *show) obey(outage bool) {
	for {
		draft, r := order{assignment: &assignment{room: s.room}, due: s.now, outage: outage}.compose(s.now)
		if !r.cut {
			return
		}
		s.pending = append(s.pending, draft.Encode(nil))
	}
}

// The mixer alone is cut off, and gets the packets back before the seats.
func TestAnUnmuteThatTheMixerHearsOfLateIsRecorded(t *testing.T) {
	s := started(t)
	seats := s.missUnmute()
	for range 5 {
		s.wait(time.Second)
		s.obey(true)
	}
	s.room.Seat(s.now, seats, int64(seats.Version))
	s.obey(false)
	if got := strings.Join(s.commit(), "\n"); !strings.Contains(got, "[18 18]") {
		t.Errorf("the feed lacks the guest's first seconds:\n%s", got)
	}
}

func TestAFeedWaitsOnlySoLongForSeatsThatTheLedgerLacks(t *testing.T) {
	s := started(t)
	s.missUnmute()
	s.wait(time.Second)
	s.obey(false)
	s.wait(seatsWait)
	if s.obey(false); len(s.pending) < 2*int(seatsWait.Seconds()) {
		t.Errorf("it has cut %d parts", len(s.pending))
	}
}
