package mixer

import (
	"cmp"
	"fmt"
	"strings"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/feed"
	"kiteline.dev/kiteline/internal/media/synthetic"
	"kiteline.dev/kiteline/internal/mixer/publish"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/trunk"
)

const opening = clock.Time(1_800_000_000e9)

// A show is a thin room of two, with the test in the place of the relay and of the publisher.
type show struct {
	t        *testing.T
	now      clock.Time
	room     *Room
	seats    room.Seats
	cameras  [2]*synthetic.Camera
	history  []trunk.Run
	filmedTo clock.Time

	turn    uint64
	pending []publish.Part
	way     publish.Way // of the next commit, unless it applies when it is answered
	head    feed.Head
	reader  synthetic.Reader
}

func newShow(t *testing.T) *show {
	s := &show{t: t, now: opening, filmedTo: opening, head: feed.Head{Profile: feed.Thin}}
	s.cameras = [...]*synthetic.Camera{synthetic.NewCamera(feed.Thin, 1), synthetic.NewCamera(feed.Thin, 2)}
	s.takeOver()
	s.change(room.Join, 1)
	s.change(room.Invite, 0)
	s.change(room.Join, 2)
	return s
}

func (s *show) change(op room.Op, who room.Speaker) {
	var err error
	if s.seats, _, err = s.seats.Apply(room.Change{Op: op, Speaker: who, By: room.Host}); err != nil {
		s.t.Fatal(err)
	}
	s.room.Seat(s.now, s.seats, int64(s.seats.Version))
}

func (s *show) takeOver() {
	s.room = NewRoom("show", feed.Thin, synthetic.NewEngine(feed.Thin))
	s.room.Seat(s.now, s.seats, int64(s.seats.Version))
	s.refuse()
	for _, run := range s.history {
		s.room.Receive(run)
	}
}

func (s *show) refuse() {
	s.turn, s.pending = s.turn+1, nil
	s.room.Hear(s.now, publish.Outcome{Kind: publish.Resume, Head: s.head, Turn: s.turn, SeatsRev: int64(s.seats.Version)})
}

// wait lets time pass, with the cameras running and nothing cut.
func (s *show) wait(d time.Duration) {
	for s.now = s.now.Add(d); s.filmedTo < s.now; s.filmedTo = s.filmedTo.Add(feed.Thin.FrameTime(1)) {
		for i, camera := range s.cameras {
			shot, payloads := camera.Capture(int64(s.filmedTo))
			// Padding fills each frame up to four packets, so that numbers follow from the frame's.
			run := trunk.Run{Speaker: room.Speaker(i + 1), Stream: trunk.NewStream(s.seats.Seat[i].Since, 1)}
			for j := range 4 {
				p := trunk.Packet{Video: true, Seq: int64(shot.Index)*4 + int64(j), Time: int64(shot.Index), Capture: s.filmedTo}
				if j < len(payloads) {
					p.Key, p.Marker, p.Payload = shot.Key && j == 0, j == len(payloads)-1, payloads[j]
				}
				run.Records = p.Append(run.Records)
			}
			s.history = append(s.history, run)
			s.room.Receive(run)
		}
	}
}

func (s *show) cut() {
	for due, ok := s.room.Due(s.now); ok && due <= s.now; due, ok = s.room.Due(s.now) {
		s.pending = append(s.pending, s.room.Cut(s.now).Encode(nil))
	}
}

// commit returns a line for each part: its number, then each frame's pictures by
// their cameras' numbers. A keyframe has a star.
func (s *show) commit() (lines []string) {
	for _, p := range s.pending {
		if s.head.Ended = p.Last; p.Last {
			lines = append(lines, "end")
			break
		}
		part, err := s.reader.Read(p.Data)
		if err != nil || part.Number != s.head.Next {
			s.t.Fatalf("after %d parts, part %d: %v", s.head.Next, p.Number, err)
		}
		line := fmt.Sprintf("%d.%d", p.Number.Segment(), p.Number.Index())
		if p.Anchor != 0 {
			s.head.Anchors = append(s.head.Anchors, feed.Anchor{Segment: p.Number.Segment(), At: p.Anchor})
			line += fmt.Sprintf(" @%v", p.Anchor.Sub(opening))
		}
		if at := s.head.CapturedAt(p.Number); part.Frames[0].At != at {
			s.t.Fatalf("part %d shows %v, and the head says %v", p.Number, part.Frames[0].At, at)
		}
		s.head.Next, s.head.Cursors = p.Number+1, p.Cursors
		lines = append(lines, line+describe(part.Frames))
	}
	s.pending = nil
	s.room.Hear(s.now, publish.Outcome{Kind: publish.Committed, Head: s.head, Way: cmp.Or(s.way, publish.Way{Applied: s.now})})
	s.way = publish.Way{}
	return lines
}

func describe(frames []synthetic.Frame) (line string) {
	for _, f := range frames {
		var indexes []uint32
		for _, in := range f.Inputs {
			indexes = append(indexes, in.Index)
		}
		if line += fmt.Sprint(" ", indexes); f.Key {
			line += "*"
		}
	}
	return line
}

func (s *show) expect(want ...string) {
	s.t.Helper()
	s.cut()
	if got, want := strings.Join(s.commit(), "\n"), strings.Join(want, "\n"); got != want {
		s.t.Fatalf("the feed got\n%s\nwant\n%s", got, want)
	}
}

// started returns a show whose feed stands in the middle of segment 1.
func started(t *testing.T) *show {
	s := newShow(t)
	s.wait(2*time.Second - s.room.phase())
	s.expect(
		"0.0 @-857ms []* [] []",
		"0.1 [] []",
		"1.0 [1 1]* [2 2] [3 3]")
	return s
}

func TestASuccessorFillsTheMissedTimeAndOpensWithAKeyframe(t *testing.T) {
	s := started(t)
	s.wait(500 * time.Millisecond)
	s.cut() // This part dies with its mixer.
	s.wait(time.Second)
	s.takeOver()
	s.expect(
		"1.1 [4 4]* [5 5]",
		"2.0 [6 6]* [7 7] [8 8]",
		"2.1 [9 9] [10 10]")
}

func TestARefusedPartIsCutAgainUnderTheNewSeats(t *testing.T) {
	s := started(t)
	s.wait(time.Second)
	s.cut()
	s.seats, _, _ = s.seats.Apply(room.Change{Op: room.Kick, Speaker: 2, By: room.Host})
	s.refuse()
	s.expect() // The room has not heard of the kick yet, and waits until it has.
	s.room.Seat(s.now, s.seats, int64(s.seats.Version))
	s.expect(
		"1.1 [4]* [5]",
		"2.0 [6]* [7] [8]")
}

func TestAnOutageTooLongToFillMovesTheAnchorAtTheNextSegment(t *testing.T) {
	s := started(t)
	s.wait(time.Minute)
	s.history = s.history[len(s.history)-40:]
	s.takeOver()
	s.expect(
		"1.1 []* []",
		"2.0 @1m0.143s [301 301]* [302 302] [303 303]")
}

func TestARefusalAtTheEndOfAShortOutageSkipsNothing(t *testing.T) {
	s := started(t)
	s.wait(5 * time.Second)
	s.refuse()
	for range 3 {
		s.cut()
		s.commit()
	}
	if behind := s.now.Sub(s.head.CapturedAt(s.head.Next)); len(s.head.Anchors) > 1 || behind > time.Second {
		t.Errorf("the feed has %d anchors, and is %v behind", len(s.head.Anchors), behind)
	}
}

// standStill commits nothing until the feed is so far behind.
func (s *show) standStill(behind time.Duration) {
	for end := s.head.CapturedAt(s.head.Next).Add(behind); s.now < end; s.cut() {
		s.wait(min(100*time.Millisecond, end.Sub(s.now)))
	}
}

// catchUp returns how much time the feed has left out, once it is live again.
func (s *show) catchUp() time.Duration {
	for range 4 {
		s.cut()
		s.commit()
	}
	end := s.head.CapturedAt(s.head.Next)
	if behind := s.now.Sub(end); behind > time.Second || behind < Deadline {
		s.t.Errorf("the feed is %v behind", behind)
	}
	return end.Sub(s.head.CapturedAt(0)) - feed.Thin.Start(s.head.Next)
}

func TestAFeedLeavesOutASecondAfterALapseThatIsTooLongForAFailover(t *testing.T) {
	for lapse := 5 * time.Second; lapse < 6800*time.Millisecond; lapse += 100 * time.Millisecond {
		for extraParts := range time.Duration(feed.PartsPerSegment) {
			for name, resume := range map[string]func(*show){
				"commit": func(*show) {}, "refusal": (*show).refuse, "takeover": (*show).takeOver,
				"commit and a refusal": func(s *show) { s.pending = s.pending[:1]; s.commit(); s.refuse() },
				"refused skip":         func(s *show) { s.commit(); s.cut(); s.refuse() },
			} {
				s := started(t)
				s.wait(extraParts * 500 * time.Millisecond)
				s.cut()
				s.commit()
				s.standStill(lapse)
				resume(s)
				want := time.Duration(0)
				if lapse > 5750*time.Millisecond {
					want = time.Second
				}
				if got := s.catchUp(); got != want {
					t.Errorf("after a %s at %v behind, the feed left out %v", name, lapse, got)
				}
			}
		}
	}
}

func TestALapseCountsByWhatHeldTheFeedUp(t *testing.T) {
	s := started(t)
	s.standStill(6 * time.Second)
	s.way = publish.Way{Applied: s.now.Add(-5 * time.Second)}
	if got := s.catchUp(); got != 0 {
		t.Errorf("after a late answer, the feed left out %v", got)
	}
	for _, tt := range []struct{ saving, want time.Duration }{{4600 * time.Millisecond, 0}, {4700 * time.Millisecond, time.Second}} {
		s.standStill(5500 * time.Millisecond)
		s.way = publish.Way{Sealed: s.now.Add(-tt.saving), Saved: s.now, Applied: s.now}
		if got := s.catchUp(); got != tt.want {
			t.Errorf("after the stores were away for %v, the feed left out %v", tt.saving, got)
		}
	}
}

func TestTheSecondThatIsLeftOutFollowsThePartsInHandAndIsWaitedFor(t *testing.T) {
	s := started(t)
	s.standStill(6 * time.Second)
	s.refuse()
	s.pending = append(s.pending, s.room.Cut(s.now).Encode(nil))
	s.commit()
	s.expect(
		"2.0 [6 6]* [7 7] [8 8]",
		"2.1 [9 9] [10 10]",
		"3.0 [11 11]* [12 12] [13 13]",
		"3.1 [14 14] [15 15]",
		"4.0 [16 16]* [17 17] [18 18]",
		"4.1 [19 19] [20 20]")
	if due, _ := s.room.Due(s.now); due != s.head.End().Add(time.Second+feed.Thin.Start(1)+Deadline) {
		t.Errorf("the next part is due %v after the last one's end", due.Sub(s.head.End()))
	}
	s.pending = append(s.pending, s.room.Cut(s.now).Encode(nil))
	if got := s.commit()[0]; got != "5.0 @5.143s [26 26]* [27 27] [28 28]" {
		t.Errorf("the feed goes on with %s", got)
	}
}

func TestAnOutageCostsOneSkipThoughEveryPackInHandWasLate(t *testing.T) {
	for _, behind := range []time.Duration{6500 * time.Millisecond, 20 * time.Second} {
		s := started(t)
		s.standStill(behind)
		for range mostAhead {
			rest := s.pending[1:]
			s.pending, s.way = s.pending[:1], publish.Way{Sealed: s.now.Add(-5 * time.Second), Saved: s.now, Applied: s.now}
			s.commit()
			s.pending = rest
			s.cut()
		}
		s.catchUp()
		s.wait(3 * time.Second)
		if s.catchUp(); len(s.head.Anchors) != 2 {
			t.Errorf("from %v behind, the feed skipped %d times", behind, len(s.head.Anchors)-1)
		}
	}
}

func TestARefusalAtTheEndOfALongOutageKeepsWhatWasInHand(t *testing.T) {
	s := started(t)
	for range 40 {
		s.wait(500 * time.Millisecond)
		s.cut()
	}
	s.change(room.Kick, 2)
	s.refuse()
	s.pending = append(s.pending, s.room.Cut(s.now).Encode(nil))
	s.refuse() // Nor does a second one lose it.
	s.expect(
		"1.1 [4]* [5]",
		"2.0 [6]* [7] [8]",
		"2.1 [9] [10]",
		"3.0 [11]* [12] [13]",
		"3.1 [14] [15]",
		"4.0 [16]* [17] [18]")
	s.expect(
		"4.1 [19] [20]",
		"5.0 @20.143s [101]* [102] [103]")
}

func TestARefusedSkipIsMadeAgain(t *testing.T) {
	s := started(t)
	s.wait(time.Minute)
	s.history = s.history[len(s.history)-40:]
	s.takeOver()
	s.cut()
	s.refuse()
	s.expect(
		"1.1 []* []",
		"2.0 @1m0.143s [301 301]* [302 302] [303 303]")
}

func TestAFeedGoesOnWhenTheCellComesBackWithAnEarlierTime(t *testing.T) {
	s := started(t)
	s.now, s.filmedTo, s.history = opening.Add(-time.Hour), opening.Add(-time.Hour), nil
	s.cameras[0].RequestKeyframe()
	s.takeOver()
	s.wait(1400 * time.Millisecond)
	s.expect(
		"1.1 []* []",
		"2.0 @-59m59.857s [7]* [8] [9]")
}

func TestARoomWaitsWhenAWindowOfPartsIsUncommitted(t *testing.T) {
	s := started(t)
	for range 20 {
		s.wait(500 * time.Millisecond)
		s.cut()
	}
	if len(s.pending) != mostAhead {
		t.Errorf("%d parts are under way", len(s.pending))
	}
}

func TestAnEndedRoomFinishesItsSegment(t *testing.T) {
	s := started(t)
	s.change(room.End, 0)
	s.wait(400 * time.Millisecond)
	s.expect("1.1 []* []")
	s.wait(600 * time.Millisecond)
	s.expect("end")
	s.wait(time.Second)
	s.expect()
}
