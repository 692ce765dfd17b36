package mixer

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/media/synthetic"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// takeOverLate has a successor catch up by a replay in steps, from a relay whose oldest packet is from a time. It returns the feed.
func (s *show) takeOverLate(oldest clock.Time) string {
	s.room = NewRoom("show", feed.Thin, synthetic.NewEngine(feed.Thin))
	s.room.Seat(s.now, s.seats, int64(s.seats.Version))
	s.room.opened = opening
	s.refuse()
	return s.replay(oldest)
}

func (s *show) replay(oldest clock.Time) string {
	s.room.Replay(oldest)
	var lines []string
	for due, ok := s.room.Due(s.now); ok && due <= s.now; due, ok = s.room.Due(s.now) {
		for ; len(s.history) > 0; s.history = s.history[1:] {
			var p trunk.Packet
			if p.Read(s.history[0].Records); p.Capture > due {
				break
			} else if p.Capture >= oldest {
				s.room.Receive(s.history[0])
			}
		}
		s.pending = append(s.pending, s.room.Cut(s.now).Encode(nil))
		lines = append(lines, s.commit()...)
	}
	return strings.Join(lines, "\n")
}

func expectPictures(t *testing.T, got, pattern string, from, to int) {
	t.Helper()
	for picture := from; picture < to; picture++ {
		if want := fmt.Sprintf(pattern, picture); !strings.Contains(got, want) {
			t.Fatalf("the feed lacks %s:\n%s", want, got)
		}
	}
}

func TestASuccessorMixesAllThatTheRelayHasKept(t *testing.T) {
	s := started(t)
	s.wait(3 * time.Minute)
	expectPictures(t, s.takeOverLate(opening), "[%d %[1]d]", 4, 900)
	if skipped := s.catchUp(); skipped != 0 || s.room.Replaying() {
		t.Errorf("the recording leaves out %v, or the room has not caught up", skipped)
	}
}

func TestAFeedWithNoPartBeginsWhenItsRoomWasOpened(t *testing.T) {
	s := newShow(t)
	s.wait(20 * time.Second)
	expectPictures(t, s.takeOverLate(opening), "[%d %[1]d]", 1, 95)
}

func TestAFeedThatBeginsSecondsLateHasItsFirstSeconds(t *testing.T) {
	s := newShow(t)
	s.wait(3 * time.Second)
	s.room = NewRoom("show", feed.Thin, synthetic.NewEngine(feed.Thin))
	s.room.Seat(s.now, s.seats, int64(s.seats.Version))
	s.room.opened = opening
	s.refuse()
	for _, run := range s.history {
		s.room.Receive(run)
	}
	s.cut()
	expectPictures(t, strings.Join(s.commit(), "\n"), "[%d %[1]d]", 1, 10)
}

func TestASuccessorSkipsOnlyWhatTheRelayHasNotKept(t *testing.T) {
	s := started(t)
	s.wait(time.Minute)
	s.change(room.End, 0)
	s.wait(10 * time.Second)
	got := s.takeOverLate(opening.Add(29900 * time.Millisecond))
	expectPictures(t, got, "[%d %[1]d]", 150, 300)
	if len(s.head.Anchors) != 2 || !s.head.Ended || strings.Contains(got, "[306") {
		t.Errorf("the feed has %d anchors, or does not end at picture 305:\n%s", len(s.head.Anchors), got)
	}
}

func TestASuccessorFollowsTheSeatsOfATimeWithNoMixer(t *testing.T) {
	s := started(t)
	s.wait(10 * time.Second)
	s.change(room.Mute, 2)
	s.wait(4 * time.Second) // The guest's relay has not heard of the mute, and goes on.
	s.change(room.Unmute, 2)
	s.cameras[1].RequestKeyframe()
	s.wait(10 * time.Second)
	s.change(room.Kick, 2)
	s.wait(10 * time.Second)
	got := s.takeOverLate(opening)
	expectPictures(t, got, "[%d %[1]d]", 4, 52)
	expectPictures(t, got, "[%d]", 56, 76)
	expectPictures(t, got, "[%d %[1]d]", 76, 122)
	expectPictures(t, got, "[%d]", 126, 170)
}

func TestOnlyACommitMakesPacketsSafe(t *testing.T) {
	s := started(t)
	s.wait(time.Minute)
	s.room = NewRoom("show", feed.Thin, synthetic.NewEngine(feed.Thin))
	s.room.Seat(s.now, s.seats, int64(s.seats.Version))
	s.refuse()
	s.room.Replay(opening.Add(30 * time.Second))
	for range 2 * feed.PartsPerSegment {
		s.pending = append(s.pending, s.room.Cut(s.now).Encode(nil))
	}
	if early := s.room.Uncommitted().Sub(s.head.End()); early > 0 {
		t.Errorf("a jump that is not committed has made %v safe", early)
	}
	if s.commit(); s.head.End().Sub(s.room.Uncommitted()).Abs() > time.Second || len(s.head.Anchors) != 2 {
		t.Errorf("after the commit, safe is %v behind the head, which has %d anchors",
			s.head.End().Sub(s.room.Uncommitted()), len(s.head.Anchors))
	}
}

func TestASuccessorShowsNoVideoThatWasOff(t *testing.T) {
	s := started(t)
	for _, op := range []room.Op{room.VideoOff, room.CameraOn, room.VideoOff, room.ScreenOn, room.VideoOff, room.CameraOn} {
		s.wait(4 * time.Second)
		s.switchVideo(op)
	}
	s.wait(4 * time.Second)
	got := s.takeOverLate(opening)
	for off := 26; off < 120; off += 40 {
		expectPictures(t, got, "[%d %[1]d]", off-20, off-4)
		expectPictures(t, got, "[%d]", off, off+20)
	}
	expectPictures(t, got, "[%d %[1]d]", 126, 140)
}

func TestASuccessorMixesTheFirstOfOverTwentyIntervals(t *testing.T) {
	for _, revocations := range []int{20, 21} {
		s := started(t)
		s.wait(10 * time.Second)
		for range revocations {
			s.change(room.Mute, 2)
			s.wait(time.Second)
			s.change(room.Unmute, 2)
			s.cameras[1].RequestKeyframe()
			s.wait(time.Second)
		}
		if got := s.takeOverLate(opening); revocations == 20 {
			expectPictures(t, got, "[%d %[1]d]", 4, 52)
		} else if !strings.Contains(got, "[30 30]") {
			t.Errorf("after %d revocations, the feed lacks the guest's first 10 s", revocations)
		}
	}
}
