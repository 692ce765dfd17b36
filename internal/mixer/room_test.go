package mixer

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/lab/knownbug"
	"kiteline.dev/kiteline/internal/media/synthetic"
	"kiteline.dev/kiteline/internal/mixer/publish"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc/capture"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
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
	dark     bool // the guest sends no video

	turn    uint64
	pending []publish.Part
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
	s.seats.PlaceRevocations(s.seats.Version-1, room.Position{Relayed: s.now})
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

func (s *show) refuse() (resubscribe bool) {
	s.turn, s.pending = s.turn+1, nil
	return s.room.Hear(s.now, publish.Outcome{Kind: publish.Resume, Head: s.head, Turn: s.turn, SeatsRev: int64(s.seats.Version)})
}

// wait lets time pass, with the cameras running and nothing cut.
func (s *show) wait(d time.Duration) {
	for s.now = s.now.Add(d); s.filmedTo < s.now; s.filmedTo = s.filmedTo.Add(feed.Thin.FrameTime(1)) {
		for i, camera := range s.cameras {
			shot, payloads := camera.Capture(int64(s.filmedTo))
			if i == 1 && s.dark {
				continue
			}
			// Padding fills each frame up to four packets, so that numbers follow from the frame's.
			run := trunk.Run{Speaker: room.Speaker(i + 1), Stream: trunk.NewStream(s.seats.Seat[i].Since, 1)}
			for j := range 4 {
				p := trunk.Packet{
					Video: true, Seq: int64(shot.Index)*4 + int64(j), Time: int64(shot.Index), Bounds: capture.Bounds{Capture: s.filmedTo},
					Unmutes: s.seats.VideoUnmutes[i],
				}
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
		part, err := s.reader.Read(p.Mix())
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
	s.room.Hear(s.now, publish.Outcome{Kind: publish.Committed, Head: s.head})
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

func TestAnOutageWithinTheBacklogLeavesNothingOut(t *testing.T) {
	for _, outage := range []time.Duration{5 * time.Second, 6 * time.Second, 20 * time.Second, feed.MaxBacklog} {
		for name, resume := range map[string]func(*show){
			"commit": func(*show) {}, "refusal": func(s *show) { s.refuse() },
			"commit and a refusal": func(s *show) { s.pending = s.pending[:1]; s.commit(); s.refuse() },
		} {
			s := started(t)
			s.standStill(outage)
			resume(s)
			if got := s.catchUp(); got != 0 {
				t.Errorf("after a %s at %v behind, the feed left out %v", name, outage, got)
			}
		}
	}
}

func TestATakeoverWithinTheRelaysReplayLeavesNothingOut(t *testing.T) {
	for lapse := 5 * time.Second; lapse < 6800*time.Millisecond; lapse += 100 * time.Millisecond {
		for extraParts := range time.Duration(feed.PartsPerSegment) {
			s := started(t)
			s.wait(extraParts * 500 * time.Millisecond)
			s.cut()
			s.commit()
			s.standStill(lapse)
			s.takeOver()
			if got := s.catchUp(); got != 0 {
				t.Errorf("after a takeover at %v behind, the feed left out %v", lapse, got)
			}
		}
	}
}

func TestAMoveJustBeforeAnOutageOfTheLedgerLeavesNothingOut(t *testing.T) {
	s := started(t)
	s.wait(feed.Replayable + 20*time.Second)
	got := s.takeOverLate(opening)
	for picture := 4; picture < 108; picture++ {
		if !strings.Contains(got, fmt.Sprintf("[%d %[1]d]", picture)) {
			t.Fatalf("the feed lacks picture %d:\n%s", picture, got)
		}
	}
}

func TestAJumpLeavesOutNothingThatWasSaidWhileTheClaimWaited(t *testing.T) {
	s := started(t)
	s.wait(20 * time.Second)
	s.room = NewRoom("show", feed.Thin, synthetic.NewEngine(feed.Thin))
	s.room.Seat(s.now, s.seats, int64(s.seats.Version))
	s.history = s.history[len(s.history)-40:]
	var oldest trunk.Packet
	oldest.Read(s.history[0].Records)
	s.wait(20 * time.Second)
	s.refuse() // The claim is answered.
	s.room.Replay(oldest.Capture)
	for _, run := range s.history {
		s.room.Receive(run)
	}
	s.cut()
	s.refuse() // The jump is refused, and made again.
	s.cut()
	got := strings.Join(s.commit(), "\n")
	for picture := 96; picture < 200; picture++ {
		if !strings.Contains(got, fmt.Sprintf("[%d %[1]d]", picture)) || len(s.head.Anchors) != 2 {
			t.Fatalf("the feed has %d anchors, or lacks picture %d:\n%s", len(s.head.Anchors), picture, got)
		}
	}
}

func TestALongerOutageKeepsItsBeginningAndCostsOneSkip(t *testing.T) {
	s := started(t)
	s.standStill(time.Minute)
	s.refuse()
	if got := s.catchUp(); len(s.head.Anchors) != 2 || got > time.Minute-feed.MaxBacklog {
		t.Errorf("the feed skipped %d times, and left out %v", len(s.head.Anchors)-1, got)
	}
}

func TestARefusalAtTheEndOfAnOutageKeepsEveryoneUpToTheRevocation(t *testing.T) {
	for name, revocation := range map[string]struct {
		position       time.Duration // before the kick
		together, gone int           // the guest's last picture, and the first that must lack them
	}{
		"a fresh position": {0, 150, 154}, "an old position": {20 * time.Second, 50, 54}, "no position": {time.Duration(opening), 3, 4},
	} {
		s := started(t)
		s.standStill(30 * time.Second)
		s.seats, _, _ = s.seats.Apply(room.Change{Op: room.Kick, Speaker: 2, By: room.Host})
		s.seats.PlaceRevocations(s.seats.Version-1, room.Position{Relayed: s.now.Add(-revocation.position)})
		s.wait(2 * time.Second) // The guest's relay has not heard of the kick, and goes on.
		s.room.Seat(s.now, s.seats, int64(s.seats.Version))
		s.refuse()
		s.pending = append(s.pending, s.room.Cut(s.now).Encode(nil))
		s.refuse() // Nor does a second one lose anything.
		s.cut()
		got := strings.Join(s.commit(), "\n")
		for picture := 4; picture < 158; picture++ {
			both, alone := strings.Count(got, fmt.Sprintf("[%d %[1]d]", picture)), strings.Count(got, fmt.Sprintf("[%d]", picture))
			if both+alone != 1 || picture <= revocation.together && both == 0 || picture >= revocation.gone && alone == 0 {
				t.Fatalf("with %s, the host's picture %d is in the feed %d times with the guest's, and %d alone:\n%s", name, picture, both, alone, got)
			}
		}
	}
}

func TestAnEndWhileTheFeedIsBehindKeepsWhatWasSaid(t *testing.T) {
	for name, resume := range map[string]func(*show){"the same mixer": func(*show) {}, "a successor": (*show).takeOver} {
		s := started(t)
		s.wait(4 * time.Second)
		s.change(room.End, 0)
		resume(s)
		s.wait(time.Second)
		s.cut()
		lines := s.commit()
		if got := strings.Join(lines, "\n"); !strings.Contains(got, "[23 23]") || strings.Contains(got, "[26") || lines[len(lines)-1] != "end" {
			t.Errorf("with %s, the feed of a room that ended at picture 25 is\n%s", name, got)
		}
	}
}

func TestAMuteThatIsUndoneWhileTheFeedIsBehindLeavesOutOnlyItsOwnTime(t *testing.T) {
	s := started(t)
	s.wait(2 * time.Second)
	s.change(room.Mute, 2)
	s.wait(time.Second)
	s.change(room.Unmute, 2)
	s.wait(200 * time.Millisecond)
	s.cameras[1].RequestKeyframe()
	s.wait(2 * time.Second)
	s.expect(
		"1.1 [4 4] [5 5]",
		"2.0 [6 6]* [7 7] [8 8]",
		"2.1 [9 9] [10 10]",
		"3.0 [11 11]* [12 12] [13 13]",
		"3.1 [14]* [15]",
		"4.0 [16]* [17] [18]",
		"4.1 [19] [20]",
		"5.0 [21]* [22 22]* [23 23]",
		"5.1 [24 24] [25 25]",
		"6.0 [26 26]* [27 27] [28 28]")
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

func TestAMixerLivesThroughABackwardStepOfTheClockAfterARevocation(t *testing.T) {
	for _, step := range []time.Duration{10 * time.Second, time.Hour} {
		s := started(t)
		s.change(room.Kick, 2) // The guest's relay has not heard of it, and goes on.
		s.now, s.filmedTo = s.now.Add(-step), s.filmedTo.Add(-step)
		var lines []string
		for i := range 60 {
			s.wait(250 * time.Millisecond)
			if s.cut(); i%4 == 3 {
				lines = append(lines, s.commit()...)
			}
		}
		got := strings.Join(lines, "\n")
		expectPictures(t, got, "[%d]", 8, 70)
	}
}

// The feed begins while the mixer's reading of the room clock is 10 s ahead, which is put right 5 s later.
func TestAFeedThatBeginsOnAClockThatIsAheadLosesNothing(t *testing.T) {
	s := newShow(t)
	s.now = opening.Add(10 * time.Second)
	s.takeOver()
	s.now = s.now.Add(time.Second)
	s.cut()
	s.commit()
	s.now = opening.Add(5 * time.Second)
	s.mixFor(15 * time.Second)
	got := strings.Join(s.commit(), "\n")
	if expectPictures(t, got, "[%d %[1]d]", 70, 90); !strings.Contains(got, "[35 35]") {
		t.Errorf("the feed lacks what was sent 2 s after the clock was put right")
	}
}

// The relays' clocks are right, so nothing is cut for as long as the mixer's is ahead, or only one part that had to wait for none.
func TestAFeedThatWasPostdatedGoesBackForWhatHasWaited(t *testing.T) {
	for _, ahead := range []time.Duration{5 * time.Second, 10 * time.Second, time.Hour} {
		for parts := range 3 {
			for _, refused := range []bool{false, true} {
				s := newShow(t)
				s.now = opening.Add(ahead)
				s.takeOver()
				for range parts {
					s.pending = append(s.pending, s.room.Cut(s.now).Encode(nil))
				}
				s.commit()
				s.now = opening
				s.wait(2 * time.Second)
				if s.cut(); refused && parts > 0 {
					s.refuse()
				}
				s.mixFor(8 * time.Second)
				expectPictures(t, strings.Join(s.commit(), "\n"), "[%d %[1]d]", 1, 40)
			}
		}
	}
}

func TestAnUnmuteThatIsLearnedOnAClockThatIsAheadLosesNothing(t *testing.T) {
	s := started(t)
	s.change(room.Mute, 2)
	s.mixFor(time.Second)
	s.now = s.now.Add(3 * time.Second)
	s.change(room.Unmute, 2)
	s.now = s.now.Add(-3 * time.Second)
	s.cameras[1].RequestKeyframe()
	first := int(s.filmedTo.Sub(opening) / feed.Thin.FrameTime(1))
	s.mixFor(6 * time.Second)
	expectPictures(t, strings.Join(s.commit(), "\n"), "[%d %[1]d]", first+1, first+20)
}

func TestAMixerWhoseClockIsBehindDoesNotTakeTheFeedBack(t *testing.T) {
	s := started(t)
	s.now = s.now.Add(-5 * time.Second)
	s.takeOver()
	s.mixFor(10 * time.Second)
	if s.commit(); len(s.head.Anchors) > 1 {
		t.Errorf("the feed has jumped: %v", s.head.Anchors)
	}
}

func TestARoomWaitsWhenAWindowOfPartsIsUncommitted(t *testing.T) {
	s := started(t)
	s.standStill(2 * feed.MaxBacklog)
	if len(s.pending) != publish.Window {
		t.Errorf("%d parts are under way", len(s.pending))
	}
}

// spoolFor commits nothing for a while, and has all parts spooled.
func (s *show) spoolFor(d time.Duration) {
	for end := s.now.Add(d); s.now < end; s.cut() {
		s.wait(time.Second)
		s.room.Hear(s.now, publish.Outcome{Kind: publish.Spooled, Spooled: s.head.Next + feed.Part(len(s.pending))})
	}
}

func TestARoomCutsOnWhileItsPartsAreSpooled(t *testing.T) {
	s := started(t)
	s.spoolFor(3 * time.Minute)
	s.pending = s.pending[:len(s.pending)-60]
	s.commit()
	s.refuse()
	if skipped := s.catchUp(); skipped != 0 {
		t.Errorf("the recording leaves out %v", skipped)
	}
}

// refusedLate cuts the mixer off from the ledger for 90 s, and no other takes its room. A guest is kicked early in that time.
func refusedLate(t *testing.T) *show {
	s := started(t)
	s.seats, _, _ = s.seats.Apply(room.Change{Op: room.Kick, Speaker: 2, By: room.Host})
	s.seats.PlaceRevocations(s.seats.Version-1, room.Position{Relayed: s.now})
	s.spoolFor(90 * time.Second)
	s.room.Seat(s.now, s.seats, int64(s.seats.Version))
	if !s.refuse() {
		t.Fatal("the room does not ask for the input that it has dropped")
	}
	return s
}

func TestARevocationThatTheMixerHearsOfLateCostsTheOthersNothing(t *testing.T) {
	s := refusedLate(t)
	s.wait(3 * time.Second)
	expectPictures(t, s.replay(opening), "[%d]", 6, 465)
	if skipped := s.catchUp(); skipped != 0 {
		t.Errorf("the recording leaves out %v", skipped)
	}
}

func TestAMixerThatHearsOfARevocationLateKeepsWhatTheRelaysHaveLost(t *testing.T) {
	s := refusedLate(t)
	expectPictures(t, s.replay(s.now.Add(-4*time.Second)), "[%d]", 260, 445)
}

func TestAMixerThatHearsOfARevocationLateNeedsNoRelayForItsLastSeconds(t *testing.T) {
	s := refusedLate(t)
	s.cut()
	got := strings.Join(s.commit(), "\n")
	for picture := 260; picture < 445; picture++ {
		if !strings.Contains(got, fmt.Sprintf("[%d]", picture)) {
			t.Fatalf("the last 40 s lack the host's picture %d, or have the guest's:\n%s", picture, got)
		}
	}
	s.catchUp()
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

// filmHost lets time pass with only the host's camera running, at so many packets a frame.
func filmHost(s *show, d time.Duration, packets int) {
	for s.now = s.now.Add(d); s.filmedTo < s.now; s.filmedTo = s.filmedTo.Add(feed.Thin.FrameTime(1)) {
		shot, payloads := s.cameras[0].Capture(int64(s.filmedTo))
		run := trunk.Run{Speaker: room.Host, Stream: trunk.NewStream(s.seats.Seat[0].Since, 1)}
		for j := range packets {
			p := trunk.Packet{
				Video: true, Seq: int64(int(shot.Index)*packets + j), Time: int64(shot.Index), Bounds: capture.Bounds{Capture: s.filmedTo},
			}
			if j < len(payloads) {
				p.Key, p.Marker, p.Payload = shot.Key && j == 0, j == len(payloads)-1, payloads[j]
			}
			run.Records = p.Append(run.Records)
		}
		s.history = append(s.history, run)
		s.room.Receive(run)
	}
}

func TestAMoveJustBeforeAnOutageKeepsAFastCamera(t *testing.T) {
	s, packets := newShow(t), 600/feed.Thin.FrameRate() // 5 Mbit/s
	filmHost(s, 2*time.Second, packets)
	s.cut()
	s.commit()

	filmHost(s, feed.Replayable+36*time.Second, packets)
	got := s.takeOverLate(opening)
	for picture := 10; picture < 190; picture++ {
		if !strings.Contains(got, fmt.Sprintf("[%d]", picture)) {
			t.Fatalf("the recording lacks the host's picture %d", picture)
		}
	}
}

// cutAgain has 20 s of parts refused, which the mixer cuts again at twice their speed. It returns how long that takes.
func (s *show) cutAgain() time.Duration {
	s.standStill(20 * time.Second)
	s.change(room.Kick, 2)
	s.refuse()
	refused := s.now
	for due, ok := s.room.Due(s.now); ok && due <= s.now; due, ok = s.room.Due(s.now) {
		s.pending = append(s.pending, s.room.Cut(s.now).Encode(nil))
		s.wait(250 * time.Millisecond)
		s.commit()
	}
	return s.now.Sub(refused)
}

func TestCuttingABacklogAgainSkipsNothing(t *testing.T) {
	s := started(t)
	s.cutAgain()
	if skipped := s.catchUp(); skipped != 0 {
		t.Errorf("the recording leaves out %v", skipped)
	}
}

func TestAFeedWhoseBacklogIsRefusedIsSoonLiveAgain(t *testing.T) {
	bug := knownbug.Expect(t, "A feed that has fallen far behind takes as long again to be live")
	if took := started(t).cutAgain(); took > 10*time.Second {
		bug.Errorf("the feed is live again after %v", took)
	}
}

// timeOfCut returns the least time that a part takes, once a guest has sent on each of four connections
// 6,000 packets of one frame that never ends. In a real room that is 4 s of what the relay allows for each.
func timeOfCut(t *testing.T, eachOpensAKeyframe bool) time.Duration {
	s := started(t)
	for connection := range uint64(4) {
		for seq := range int64(6000) {
			p := trunk.Packet{Video: true, Key: eachOpensAKeyframe, Seq: seq, Bounds: capture.Bounds{Capture: s.now}, Payload: []byte{0x67, 0}}
			s.room.Receive(trunk.Run{Speaker: 2, Stream: trunk.NewStream(s.seats.Seat[1].Since, 2+connection), Records: p.Append(nil)})
		}
	}
	least := time.Hour
	for part := range 12 {
		s.now, _ = s.room.Due(s.now)
		began := time.Now()
		draft := s.room.Cut(s.now) // The mixer holds the room's lock for this, and its rounds may wait for that lock.
		if part > 2 {              // The first are from before those packets.
			least = min(least, time.Since(began))
		}
		s.pending = append(s.pending, draft.Encode(nil))
		s.commit()
	}
	return least
}

func TestAFrameThatNeverEndsCostsLinearTime(t *testing.T) {
	if plain, hostile := timeOfCut(t, false), timeOfCut(t, true); hostile > 10*plain {
		t.Errorf("every part takes %v while the guest sends nothing more; with as many plain packets, %v", hostile, plain)
	}
}
