package check

import (
	"testing"

	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/lab/scenario"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
)

// A quarantining puts the frames that a speaker captured in a span into the quarantine.
type quarantining struct {
	who     *record.Speaker
	kind    rtc.Kind
	span    record.Span
	damaged bool
}

func (q quarantining) add(t *record.SavedTrack, who *record.Speaker, kind rtc.Kind, number uint32) {
	if q.who != who || q.kind != kind || !q.span.Has(who.Captured[kind].At(number)) {
		return
	}
	if t.Quarantined[kind].Add(number); !q.damaged {
		t.QuarantinedIntact[kind].Add(number)
	}
}

// quarantined puts into the quarantine what has been taken out of the feed and the track.
func quarantined(s *sample) {
	s.quarantine = quarantining{who: s.saves.who, kind: s.saves.kind, span: s.saves.span}
}

// nobodyGot takes the lost frames from every listener. If delay is not Never, the link hands them to the relay so long after their capture.
func nobodyGot(r func(*sample) *record.Room, delivery record.Time) func(*sample) {
	return func(s *sample) {
		who, kind, frames := s.saves.who, s.saves.kind, new(record.Tracks)
		for _, listener := range r(s).Speakers {
			delay(who, listener, kind, s.saves.span, record.Never)
			delete(listener.Unplayed, who.ID)
		}
		for number, at := range who.Captured[kind].All() {
			if s.saves.span.Has(at) && delivery != record.Never {
				frames[kind].Set(number, at+delivery)
				who.Offered[kind].Set(number, who.Relays[0].At)
			}
		}
		who.Deliveries = map[string]*record.Tracks{who.Relays[0].Node: frames}
	}
}

func all(plants ...func(*sample)) func(*sample) {
	return func(s *sample) {
		for _, plant := range plants {
			plant(s)
		}
	}
}

// expectIn is expect for one promise, whatever the others say. It also demands that no other clause of that promise is broken.
func expectIn(t *testing.T, promise string, plantings []planting) {
	for _, p := range plantings {
		t.Run(p.name, func(t *testing.T) {
			t.Parallel()
			s := loadSample(t)
			p.plant(s)
			var broken string
			for _, b := range s.judge(t).Promises[promise].Breaches {
				broken += b.Clause
			}
			if broken != p.want.says {
				t.Errorf("%q is broken, want %q", broken, p.want.says)
			}
		})
	}
}

func TestKeptAtTheEdgesOfOnAirIntervals(t *testing.T) {
	busy, quiet := func(s *sample) *record.Room { return s.busy }, func(s *sample) *record.Room { return s.quiet }
	// before and after lose the pictures of some time before a change was asked for, or after its answer.
	before := func(op room.Op, from, to float64) func(*sample) {
		return func(s *sample) {
			c := s.change(op)
			s.lose(s.busy, speakerOf(s.busy, c.Speaker), rtc.Video, record.Span{From: c.Asked - sec(from), To: c.Asked - sec(to)})
		}
	}
	after := func(op room.Op, from, to float64) func(*sample) {
		return func(s *sample) {
			c := s.change(op)
			s.lose(s.busy, speakerOf(s.busy, c.Speaker), rtc.Video, record.Span{From: c.Answered + sec(from), To: c.Answered + sec(to)})
		}
	}
	beforeTheEnd := func(s *sample) {
		history := newHistory(s.quiet)
		s.lose(s.quiet, s.good[0], rtc.Audio, record.Span{From: history.closed() - sec(1.4), To: history.closed()})
	}
	// The fault is on the relay of the speaker whose frames are lost, so long after the last of them.
	fault := func(do scenario.Action, after float64) func(*sample) {
		return func(s *sample) { s.fault(s.saves.span.To.Seconds()+after, do, s.saves.who.Relays[0].Node) }
	}
	videoMute := func(from, to float64) func(*sample) { // from 20 to 25 s
		return func(s *sample) {
			for i, op := range []room.Op{room.MuteVideo, room.UnmuteVideo} {
				at, event := sec(20+5*float64(i)), room.Event{Version: 1000 + uint64(i), Op: op, Speaker: s.good[1].ID}
				request := record.Request{Asked: at, Answered: at + sec(0.01), Outcome: record.Done}
				s.quiet.Changes = append(s.quiet.Changes, record.Change{Request: request, Change: event.Change(), Event: event})
			}
			s.lose(s.quiet, s.good[1], rtc.Video, during(from, to))
		}
	}
	capped := func(s *sample) { s.saves.who.Link.Kbps = 300 }
	rebound := func(after float64) func(*sample) { // the last of the lost frames
		return func(s *sample) { s.saves.who.Rebinds = []record.Time{s.saves.span.To + sec(after)} }
	}
	delivered, undelivered := nobodyGot(busy, sec(0.04)), nobodyGot(busy, record.Never)
	firstWords, lastWords := all(after(room.Unmute, 0, 0.3), delivered), before(room.Kick, 1.4, 0)
	expectIn(t, "kept", []planting{
		{"heard before a kick", lastWords, keptEdges},
		{"one picture before a mute", all(before(room.Mute, 0.2, 0.133), delivered), keptEdges},
		{"sound before the room's end", beforeTheEnd, keptEdges},
		{"delivered just after that", all(beforeTheEnd, nobodyGot(quiet, sec(0.04))), keptEdges},
		{"by a capped link, just before the lab's last kill", all(beforeTheEnd, nobodyGot(quiet, sec(0.2)), capped), nothing},
		{"by a capped link, after a kick", all(lastWords, nobodyGot(busy, sec(0.2)), capped), keptEdges},
		{"in the quarantine", all(lastWords, quarantined), nothing},
		{"in part in the quarantine", all(lastWords, quarantined, func(s *sample) { s.quarantine.damaged = true }), keptEdges},
		{"in the track, without their keyframe", all(lastWords, func(s *sample) { s.saves.held = true }), nothing},
		{"after the kick was asked for", before(room.Kick, 0, -1), nothing},
		{"heard 300 ms before its relay's death", all(before(room.Kick, 0.1, 0), fault(scenario.Kill, 0.3)), nothing},
		{"heard 5 s before it", all(lastWords, fault(scenario.Kill, 5)), keptEdges},
		{"delivered before a kick, and not heard", all(lastWords, delivered), keptEdges},
		{"on its way at a rebind", all(before(room.Kick, 0.067, 0), nobodyGot(busy, sec(0.1)), rebound(0)), nothing},
		{"delivered before one", all(before(room.Kick, 0.067, 0), delivered, rebound(0.1)), keptEdges},
		{"lost on the link", all(lastWords, undelivered), nothing},
		{"delivered after an unmute", firstWords, keptEdges},
		{"and in the quarantine", all(firstWords, quarantined), nothing},
		{"before the unmute's answer", all(after(room.Unmute, -0.3, 0), delivered), nothing},
		{"just before its relay's death", all(firstWords, fault(scenario.Kill, 0.1)), nothing},
		{"2 s before it", all(firstWords, fault(scenario.Kill, 2)), keptEdges},
		{"29 s before it", all(firstWords, fault(scenario.Kill, 29)), keptEdges},
		{"31 s before it", all(firstWords, fault(scenario.Kill, 31)), keptEdges},
		{"5 s before its pause", all(firstWords, fault(scenario.Pause, 5)), keptEdges},
		{"during its pause", all(firstWords, fault(scenario.Pause, -1)), nothing},
		{"5 s before its drain", all(firstWords, fault(scenario.Drain, 5)), keptEdges},
		{"at a relay that never learns of the end", all(firstWords, fault(scenario.Cut, 5), func(s *sample) {
			s.Faults[0].Undone = record.Never
		}), nothing},
		{"in a room with no quarantine", all(firstWords, func(s *sample) { s.busy.NoQuarantine = true }), nothing},
		{"which excuses no other frame", all(lost(19, 20), func(s *sample) { s.quiet.NoQuarantine = true }), keptFrames},
		{"before a mute of video", videoMute(19, 20), keptEdges},
		{"under it", videoMute(20, 25), nothing},
		{"after its unmute", all(videoMute(25.1, 26), nobodyGot(quiet, sec(0.04))), keptEdges},
	})
}

func TestAbsentFromTheQuarantine(t *testing.T) {
	// holds quarantines the picture from so long after a change was answered.
	holds := func(op room.Op, after float64) func(*sample) {
		return func(s *sample) {
			c := s.change(op)
			at := c.Answered + sec(after)
			s.quarantine = quarantining{who: speakerOf(s.busy, c.Speaker), kind: rtc.Video, span: record.Span{From: at, To: at + sec(0.067)}}
		}
	}
	beforeUnmute := func(by float64) func(*sample) { // The host is muted from 0.1 to 7.83 s.
		return func(s *sample) {
			s.quarantine = quarantining{who: speakerOf(s.busy, room.Host), kind: rtc.Video, span: during(7.83-by, 7.897-by)}
		}
	}
	fault := func(after float64) func(*sample) { // It lasts 4 s.
		return func(s *sample) { s.fault(s.quarantine.span.From.Seconds()+after, scenario.Pause, "relay") }
	}
	// The link takes so long for the picture from so long after the quarantined one. Its settings allow 40 ms.
	heldUp := func(after, took float64) func(*sample) {
		return func(s *sample) {
			who, frames := s.quarantine.who, new(record.Tracks)
			for number, at := range who.Captured[rtc.Video].All() {
				if frames[rtc.Video].Set(number, at+sec(0.04)); s.quarantine.span.Has(at - sec(after)) {
					frames[rtc.Video].Set(number, at+sec(took))
				}
			}
			who.Deliveries = map[string]*record.Tracks{who.Relays[0].Node: frames}
		}
	}
	expectIn(t, "absent", []planting{
		{"the lab was 90 ms late with it", all(holds(room.Kick, 5), heldUp(0, 0.13)), absentBounded},
		{"the lab was 110 ms late", all(holds(room.Kick, 5), heldUp(0, 0.15)), nothing},
		{"with a picture from 2 s before", all(holds(room.Kick, 5), heldUp(-2, 0.5)), nothing},
		{"with one from 3 s before", all(holds(room.Kick, 5), heldUp(-3, 0.5)), absentBounded},
		{"0.9 s after a kick", holds(room.Kick, 0.9), nothing},
		{"1.1 s after it", holds(room.Kick, 1.1), absentBounded},
		{"only a part of that picture", all(holds(room.Kick, 1.1), func(s *sample) { s.quarantine.damaged = true }), absentBounded},
		{"0.9 s before an unmute", beforeUnmute(0.9), nothing},
		{"1.1 s before it", beforeUnmute(1.1), absentBounded},
		{"on a poor link", all(holds(room.Kick, 3), func(s *sample) { s.quarantine.who.Link.Loss = 0.1 }), nothing},
		{"29 s before a fault", all(holds(room.Kick, 3), fault(29)), nothing},
		{"31 s before one", all(holds(room.Kick, 3), fault(31)), absentBounded},
		{"9 s after one has ended", all(holds(room.Kick, 3), fault(-13)), nothing},
		{"11 s after", all(holds(room.Kick, 3), fault(-15)), absentBounded},
		{"the host gets it", func(s *sample) { s.exposed = "the host was given its list" }, absentPrivate},
		{"a room has opted out", all(holds(room.Kick, 0), func(s *sample) { s.busy.NoQuarantine = true }), absentOptOut},
	})
}
