package leftover

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc/capture"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// A moderated room has a quarantine, and a ledger that the keeper may or may not follow. Its host has joined at frame 0.
type moderated struct {
	*rig
	seats room.Seats
	log   room.AirLog
	reads int // of the whole log
}

func newModerated(t *testing.T) *moderated {
	m := &moderated{rig: &rig{t: t}}
	m.change(room.Join, 0)
	return m
}

// write changes the seats at the time of a frame, as control does, without telling the keeper.
func (m *moderated) write(op room.Op, frame int64) {
	before, at := m.seats, frameTime(frame)
	m.seats.MakeRoom(at)
	next, _, err := m.seats.Apply(room.Change{Op: op, Speaker: room.Host, By: room.Host})
	if err != nil {
		m.t.Fatal(err)
	}
	next.Date(&before, at)
	next.PlaceRevocations(before.Version, room.Position{Relayed: at})
	next.SetCutoff(before.Version, room.Cutoff{At: at.Add(room.NoticeTime), Sources: [2]uint64{1}})
	m.seats = next
	m.log.Add(next.AirLogAfter(before.Version))
}

func (m *moderated) change(op room.Op, frame int64) {
	m.write(op, frame)
	m.Seat(frameTime(frame), new(m.seats))
}

// answer reads the ledger for the keeper, if that has a question.
func (m *moderated) answer() {
	if q, ok := m.Question(); ok {
		var log room.AirLog
		if q.History {
			log.Add(m.log)
			m.reads++
		}
		m.Answer(q, m.seats.Version, log)
	}
}

// send delivers packets that are dated exactly, and reach their relay at once. Each is numbered by the frame at which it was captured.
func (m *moderated) send(stream trunk.Stream, kind trunk.Packet, frames ...int64) {
	for _, n := range frames {
		p := kind
		p.Seq, p.Time, p.Marker, p.Payload = n, 800*n, p.Video, []byte{0x10}
		if p.Bounds = (capture.Bounds{Capture: frameTime(n)}); p.Video {
			p.Time = 9000 * n
		}
		m.Watermark(1, p.Capture)
		m.Receive(trunk.Run{Speaker: room.Host, Stream: stream, Source: 1, Arrived: p.Capture, Slack: 1, Records: p.Append(nil)})
		m.Watermark(1, p.Capture+1)
	}
}

var (
	sound, picture = trunk.Packet{}, trunk.Packet{Video: true, VP8: true}
	straggler      = trunk.Packet{Straggler: true}
	quarantined    = trunk.QuarantineStream(1)
)

func TestWhatARelayThatMissedAMuteSendsIsSavedQuarantinedOrDropped(t *testing.T) {
	m := newModerated(t)
	m.change(room.Mute, 50)
	m.change(room.Unmute, 200)
	m.send(stream, sound, 40, 54, 55, 120, 190, 210, 230)
	m.want(Cut{}, "-40 -54 -230 q55 q190 q210")
	if got := m.last.Offsets.Of(1); got > frameTime(120) {
		t.Errorf("the offset has passed a packet that an unheard unmute could still save, by %v", got.Sub(frameTime(120)))
	}
	m.answer()
	if m.want(Cut{}, ""); m.last.Offsets.Of(1) <= frameTime(230) || m.reads != 0 {
		t.Errorf("the offsets are %v, after %d reads of the whole log", m.last.Offsets, m.reads)
	}
}

func TestAQuarantinedPacketIsNeverInATrackAndIsDroppedOnlyIfItIsOffAir(t *testing.T) {
	m := newModerated(t)
	m.change(room.Mute, 50)
	m.send(quarantined, straggler, 20, 51, 120)
	m.want(Cut{}, "q20 q51")
	m.answer()
	m.want(Cut{}, "")

	unknownAge := trunk.Packet{Seq: 130, Time: 800 * 130, Straggler: true, Bounds: capture.Bounds{Capture: frameTime(130)}, Payload: []byte{1}}
	m.Receive(trunk.Run{Speaker: room.Host, Stream: quarantined, Source: 1, Records: unknownAge.Append(nil)})
	m.want(Cut{}, "q130")
}

func TestAMixerThatIsBehindTheLedgerDropsNothingFromAnIntervalThatItLacks(t *testing.T) {
	m := newModerated(t)
	m.change(room.Mute, 50)
	m.write(room.Unmute, 200)
	m.send(quarantined, straggler, 201)
	for range 3 {
		m.want(Cut{}, "")
		m.answer()
	}
	m.Seat(frameTime(290), &m.seats)
	m.want(Cut{}, "q201")
}

// The video goes on in the same stream, so nothing in it shows that the mixer's seats are out of date.
func TestAMixerThatIsBehindTheLedgerDropsNoVideoFromAfterTheEndOfAPause(t *testing.T) {
	for off, on := range map[room.Op]room.Op{room.VideoOff: room.CameraOn, room.MuteVideo: room.UnmuteVideo} {
		for quarantines, want := range map[bool]string{true: "-210 q200", false: "-210"} {
			m := newModerated(t)
			m.Policy.NoQuarantine = !quarantines
			m.change(off, 50)
			m.write(on, 200)
			m.send(quarantined, trunk.Packet{Video: true, VP8: true, Straggler: true}, 200)
			m.send(stream, trunk.Packet{Video: true, VP8: true, Unmutes: 1}, 210)
			for range 3 {
				m.want(Cut{}, "")
				m.answer()
			}
			m.Seat(frameTime(290), &m.seats)
			m.want(Cut{}, want)
		}
	}
}

func TestWithNoQuarantineAMixerStillAwaitsAnUnmuteThatItAndTheRelayHaveMissed(t *testing.T) {
	m := newModerated(t)
	m.Policy.NoQuarantine = true
	m.change(room.Mute, 50)
	m.write(room.Unmute, 200)
	m.send(stream, sound, 230)
	m.want(Cut{}, "")
	m.answer()
	m.Seat(frameTime(290), &m.seats)
	m.want(Cut{}, "-230")
}

func TestAPacketThatTheLedgerNeverSpeaksForEndsInTheQuarantine(t *testing.T) {
	m := newModerated(t)
	m.change(room.Mute, 50)
	m.send(quarantined, straggler, 200)
	m.want(Cut{}, "")
	m.later = memory + time.Second
	m.want(Cut{}, "q200")
}

func TestARoomWithNoQuarantineCountsWhatItDrops(t *testing.T) {
	m := newModerated(t)
	m.change(room.Mute, 50)
	m.Policy.NoQuarantine = true
	m.send(quarantined, straggler, 120)
	m.send(stream, sound, 40, 55, 56, 120)
	if m.want(Cut{}, "-40"); m.last.Unverified != 2 || m.last.Quarantined {
		t.Errorf("the result is %+v", m.last)
	}
	m.answer()
	if m.want(Cut{}, ""); m.last.Unverified != 0 || m.last.Offsets.Of(1) <= frameTime(120) {
		t.Errorf("the result after the ledger's answer is %+v", m.last)
	}
}

func TestAVerdictDoesNotDependOnHowManyRevocationsTheSeatsStillList(t *testing.T) {
	for _, mutes := range []int64{0, 10, 11, 40} {
		for _, video := range []bool{false, true} {
			t.Run(fmt.Sprint(mutes, video), func(t *testing.T) {
				m := newModerated(t)
				m.write(room.VideoOff, 10)
				m.write(room.CameraOn, 30)
				m.write(room.Mute, 50)
				for i := range mutes {
					m.write(room.Unmute, 1000+2*i)
					m.write(room.Mute, 1001+2*i)
				}
				m.rig = &rig{t: t, later: 80 * time.Second}
				m.Seat(frameTime(1100), &m.seats)
				late, want := straggler, "-20 -40 -5 q60"
				if late.Video, late.VP8, late.Unmutes = video, video, 1; video {
					want = "-40 -5 q60"
				}
				m.send(stream, late, 5, 20, 40, 60)
				got := strings.Fields(m.cut(Cut{}))
				m.answer()
				got = append(got, strings.Fields(m.cut(Cut{}))...)
				if slices.Sort(got); strings.Join(got, " ") != want || m.reads > 1 {
					t.Errorf("it saves %q, want %q, after %d reads of the whole log", got, want, m.reads)
				}
			})
		}
	}
}

func TestAKeeperRecallsAnIntervalThatItHasForgottenItself(t *testing.T) {
	m := newModerated(t)
	m.change(room.Mute, 50)
	for i := range int64(12) {
		m.change(room.Unmute, 100+2*i)
		m.change(room.Mute, 101+2*i)
	}
	m.Cut(Cut{Now: frameTime(2000), Passed: frameTime(2000)})
	m.next, m.later = 1, 170*time.Second
	m.send(stream, straggler, 40)
	m.want(Cut{}, "")
	m.answer()
	m.want(Cut{}, "-40")
}

func TestTheEndOfAFeedLeavesToTheStoresWhatItsMixerCannotJudge(t *testing.T) {
	m := newModerated(t)
	m.change(room.Mute, 50)
	m.send(quarantined, straggler, 200)
	if m.want(Cut{Last: true}, ""); m.last.Offsets.Of(1) > frameTime(200) {
		t.Errorf("the offsets are %v", m.last.Offsets)
	}
}

func TestVideoUnderAPauseIsQuarantinedOnlyAtItsEdgesAndBringsNoContext(t *testing.T) {
	m := newModerated(t)
	key := picture
	key.Key = true
	m.change(room.VideoOff, 10)
	m.send(stream, picture, 5, 8, 11)
	m.send(stream, key, 14)
	m.send(stream, picture, 15)
	m.want(Cut{}, "-5 q8 q11")
	m.answer() // Until a pause has ended, only the ledger can say that it goes on.
	m.change(room.CameraOn, 20)
	m.send(stream, picture, 16, 17, 18, 19)
	m.send(stream, trunk.Packet{Video: true, VP8: true, Unmutes: 1}, 20)
	if m.want(Cut{}, "-20 q17 q18 q19"); m.recall.wanted {
		t.Error("a pause that has ended makes the keeper read the ledger")
	}
}

func TestQuarantinedVideoHoldsNoMemoryOnceItIsCommitted(t *testing.T) {
	m := newModerated(t)
	m.send(quarantined, trunk.Packet{Video: true, VP8: true, Key: true, Straggler: true}, 1, 2, 3)
	m.want(Cut{}, "q1 q2 q3")
	if m.want(Cut{}, ""); len(m.flows[0].packets) > 0 {
		t.Errorf("the keeper still holds %d packets", len(m.flows[0].packets))
	}
	m.send(quarantined, trunk.Packet{Video: true, VP8: true, Key: true, Straggler: true}, 3, 4)
	m.want(Cut{}, "q4")
}
