package check

import (
	"slices"
	"strings"
	"testing"

	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/lab/scenario"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
)

// wholeTracks returns a room's tracks with all that its speakers captured outside their bans, unless saves says otherwise.
func (s *sample) wholeTracks(r *record.Room) *record.SavedTracks {
	saved := &record.SavedTracks{Room: r.Name, Speakers: map[room.Speaker]*record.SavedTrack{}, Failure: s.tracksFailure, Exposed: s.exposed}
	history := newHistory(r)
	bans := history.bans()
	for _, who := range r.Speakers {
		t := new(record.SavedTrack)
		for kind := range rtc.Kind(rtc.Kinds) {
			for number, at := range who.Captured[kind].All() {
				held := !slices.ContainsFunc(bans, func(b ban) bool { return b.Speaker == who.ID && b.Has(at) })
				playable := held
				if e := s.saves; e.who == who && e.kind == kind && e.span.Has(at) {
					held, playable = e.held, false
				}
				s.quarantine.add(t, who, kind, number)
				if held {
					t.Held[kind].Add(number)
				}
				if held && (who != s.poor || !s.damaged.Has(at)) {
					t.Intact[kind].Add(number)
				}
				if playable {
					t.Playable[kind].Add(number)
				}
			}
		}
		saved.Speakers[who.ID] = t
	}
	return saved
}

// A saving makes some frames unplayable in their track, which holds them or not.
type saving struct {
	who  *record.Speaker
	kind rtc.Kind
	span record.Span
	held bool
}

// lose takes some frames out of both the feed and the track.
func (s *sample) lose(r *record.Room, who *record.Speaker, kind rtc.Kind, span record.Span) {
	unmix(r, kind, span, who)
	s.saves = saving{who: who, kind: kind, span: span}
}

// lost loses the video that the poor link's speaker captured in a span, which the others had 140 ms later, and plants more.
func lost(from, to float64, more ...func(*sample)) func(*sample) {
	return func(s *sample) {
		s.lose(s.quiet, s.poor, rtc.Video, during(from, to))
		for _, listener := range s.good {
			delay(s.poor, listener, rtc.Video, during(from, to), sec(0.14))
		}
		for _, plant := range more {
			plant(s)
		}
	}
}

func TestKept(t *testing.T) {
	at := func(at float64, do scenario.Action, node string) func(*sample) {
		return func(s *sample) { s.fault(at, do, node) }
	}
	unheard := func(s *sample) {
		for _, listener := range s.good {
			delay(s.poor, listener, rtc.Video, s.saves.span, record.Never)
		}
	}
	unplayed := func(s *sample) { s.good[0].Unplayed = map[room.Speaker]*record.Tracks{s.poor.ID: &s.poor.Captured} }
	// The track has the frames of that second, of which the first is damaged.
	afterAHole := func(s *sample) { s.saves.held, s.damaged = true, during(19, 19.067) }
	holeUnheard := func(s *sample) {
		for _, listener := range s.good {
			delay(s.poor, listener, rtc.Video, s.damaged, record.Never)
		}
	}
	delivered := func(at float64) func(*sample) { // all at once
		return func(s *sample) {
			frames := new(record.Tracks)
			for number, captured := range s.poor.Captured[rtc.Video].All() {
				if s.saves.span.Has(captured) {
					frames[rtc.Video].Set(number, sec(at))
					s.poor.Offered[rtc.Video].Set(number, sec(1))
				}
			}
			s.poor.Link.Stall = scenario.Outage{Every: sec(1000), For: sec(1)}
			s.poor.Deliveries = map[string]*record.Tracks{s.poor.Relays[0].Node: frames}
		}
	}
	restarted := func(offered float64) func(*sample) {
		return func(s *sample) {
			s.fault(15, scenario.Kill, "relay").Undone = sec(16)
			for number := range s.poor.Captured[rtc.Video].All() {
				s.poor.Offered[rtc.Video].Set(number, sec(offered))
			}
		}
	}
	stalled := func(from, to float64) func(*sample) {
		return func(s *sample) {
			s.poor.FirstOutage, s.poor.Link.Outage = sec(from), scenario.Outage{}
			s.poor.Link.Stall = scenario.Outage{Every: sec(1000), For: sec(to - from)}
		}
	}
	beforeKick := func(by float64) func(*sample) {
		return func(s *sample) {
			kick := s.change(room.Kick)
			s.lose(s.busy, speakerOf(s.busy, kick.Speaker), rtc.Video, record.Span{From: kick.Asked - sec(by), To: kick.Asked})
			quarantined(s)
		}
	}
	expect(t, []planting{
		{"frames that only the track has", func(s *sample) { unmix(s.quiet, rtc.Video, during(19, 20), s.poor) }, nothing},
		{"frames that only the feed has", func(s *sample) { s.saves = saving{who: s.good[0], kind: rtc.Video, span: during(19, 20)} }, nothing},
		{"one picture", lost(19, 19.067), keptFrames},
		{"one that only the quarantine has", lost(19, 19.067, quarantined), keptFrames},
		{"some sound", func(s *sample) { s.lose(s.quiet, s.poor, rtc.Audio, during(18, 20)) }, keptFrames},
		{"on a link that earns nothing else", lost(19, 20, func(s *sample) { s.poor.Link.Kbps = 100 }), keptFrames},
		{"saved without their keyframe", lost(19, 20, func(s *sample) { s.saves.held = true }), keptFrames},
		{"saved behind a frame that nobody got", lost(19, 20, afterAHole, holeUnheard), nothing},
		{"saved behind a damaged frame that somebody got", lost(19, 20, afterAHole), keptFrames},
		{
			"not saved, behind a frame that nobody got", lost(19, 20, afterAHole, holeUnheard, func(s *sample) { s.saves.held = false }), keptFrames,
		},
		{"damaged, behind a frame that nobody got", lost(19, 20, afterAHole,
			holeUnheard, func(s *sample) { s.damaged.To += sec(0.2) }), keptFrames},
		{"frames that nobody got", lost(19, 20, unheard), nothing},
		{"frames that were received and not played", lost(19, 20, unheard, unplayed), keptFrames},
		{"frames that nobody got, and that a stalled link delivered", lost(17, 18, unheard, delivered(20)), keptDelivered},
		{"and that only the quarantine has", lost(17, 18, unheard, delivered(20), quarantined), keptDelivered},
		{"to a dead relay", lost(17, 18, unheard, delivered(20), at(19, scenario.Kill, "relay")), nothing},
		{"400 ms before its death", lost(17, 18, unheard, delivered(20), at(20.4, scenario.Kill, "relay")), nothing},
		{"600 ms before its death", lost(17, 18, unheard, delivered(20), at(20.6, scenario.Kill, "relay")), keptDelivered},
		{"on a connection from before its relay's restart", lost(17, 18, unheard, delivered(20), restarted(14)), nothing},
		{"on one from after it", lost(17, 18, unheard, delivered(20), restarted(16.5)), keptDelivered},
		{"still on the old one 3 s after the death", lost(18.1, 19, unheard, delivered(20), restarted(14)), keptDelivered},
		{"since its link stalled before it could move", lost(18.1, 22.9, unheard, delivered(23), restarted(14), stalled(17, 20)), nothing},
		{"and 3 s after that stall", lost(23.1, 24, unheard, delivered(24), restarted(14), stalled(17, 20)), keptDelivered},
		{"or in a stall that began too late", lost(19, 20, unheard, delivered(21), restarted(14), stalled(18.5, 21)), keptDelivered},
		{"captured before the death, and sent on a new one", lost(14, 15, unheard, delivered(20), restarted(16.5)), keptDelivered},
		{"to a relay that is long dead", lost(17, 18, unheard, delivered(20), at(13, scenario.Kill, "relay")), keptDelivered},
		{"to a paused relay", lost(17, 18, unheard, delivered(20), at(19, scenario.Pause, "relay")), nothing},
		{"to one that is long paused", lost(17, 18, unheard, delivered(20), at(13, scenario.Pause, "relay")), keptDelivered},
		{"to one that drains", lost(17, 18, unheard, delivered(20), at(19, scenario.Drain, "relay")), keptDelivered},
		{"to one with a slow disk", lost(17, 18, unheard, delivered(20), at(19, scenario.SlowDisk, "relay")), keptDelivered},
		{"beside a dead standby", lost(17, 18, unheard, delivered(20), at(19, scenario.Kill, "standby")), keptDelivered},
		{"1.5 s before a kick, in the quarantine", beforeKick(1.5), nothing},
		{"1.6 s before a kick, in the quarantine", beforeKick(1.6), keptFrames},
		{"500 ms before a relay's death", lost(19.4, 19.9, at(20, scenario.Kill, "relay")), nothing},
		{"or its loss of power", lost(19.4, 19.9, at(20, scenario.PowerLoss, "relay")), nothing},
		{"600 ms before it", lost(19.3, 19.9, at(20, scenario.Kill, "relay")), keptFrames},
		{"after it", lost(20.1, 20.5, at(20, scenario.Kill, "relay")), keptFrames},
		{"before its pause", lost(19.8, 19.9, at(20, scenario.Pause, "relay")), keptFrames},
		{"before its cut", lost(19.8, 19.9, at(20, scenario.Cut, "relay")), keptFrames},
		{"before a mixer's death", lost(19.8, 19.9, at(20, scenario.Kill, "mixer")), keptFrames},
		{"before a standby's death", lost(19.8, 19.9, at(20, scenario.Kill, "standby")), keptFrames},
		{"2 s before both relays die", lost(17.9, 19.9, at(20, scenario.Kill, "relay"), at(21.9, scenario.Kill, "standby")), nothing},
		{"2.1 s before", lost(17.8, 19.9, at(20, scenario.Kill, "relay"), at(21.9, scenario.Kill, "standby")), keptFrames},
		{"the standby lives 2 s longer", lost(19, 19.9, at(20, scenario.Kill, "relay"), at(22, scenario.Kill, "standby")), keptFrames},
		{"the tracks are lost", func(s *sample) { s.tracksFailure = "404" }, keptBack},
	})
}

func TestKeptCoversSpeechThatNobodyHeard(t *testing.T) {
	quiet := func(s *sample) *record.Room { return s.quiet }
	lose := func(kind rtc.Kind) func(*sample) {
		return func(s *sample) { s.lose(s.quiet, s.good[0], kind, during(19, 19.5)) }
	}
	at := func(at float64, do scenario.Action) func(*sample) {
		return func(s *sample) { s.fault(at, do, "relay").Share = 0.9 }
	}
	stalling := func(s *sample) { s.good[0].Link.Stall = scenario.Outage{Every: sec(1000), For: sec(1)} }
	overflowed := all(lose(rtc.Audio), nobodyGot(quiet, sec(0.04)))
	expectIn(t, "kept", []planting{
		{"delivered", overflowed, keptUnheard},
		{"lost on the link", all(lose(rtc.Audio), nobodyGot(quiet, record.Never)), nothing},
		{"in the quarantine", all(overflowed, quarantined), nothing},
		{"video", all(lose(rtc.Video), nobodyGot(quiet, sec(0.04))), nothing},
		{"to a starved relay", all(overflowed, at(18, scenario.Starve)), keptUnheard},
		{"to a starved relay, by a stalling link", all(overflowed, stalling, at(18, scenario.Starve)), keptDelivered},
		{"to a dead one", all(overflowed, at(15.6, scenario.Kill)), nothing},
		{"to a paused one", all(overflowed, at(15.6, scenario.Pause)), nothing},
		{"just after its pause", all(overflowed, at(14.9, scenario.Pause)), keptUnheard},
	})
}

func TestALostFrameIsNamed(t *testing.T) {
	s := loadSample(t)
	lost(19, 20)(s)
	s.fault(20, scenario.Pause, "relay")
	e := s.judge(t).Promises["kept"].Breaches[0].Examples[0]
	named := strings.HasPrefix(e.What, "video frames ") && strings.Contains(e.What, "from 19.")
	if e.Room != s.quiet.Name || !named || !strings.Contains(e.Fault, "pause") {
		t.Errorf("the breach is %+v", e)
	}
}

func TestAbsentFromSavedTracks(t *testing.T) {
	holds := func(op room.Op, from, to float64) func(*sample) {
		return func(s *sample) {
			c := s.change(op)
			s.saves = saving{speakerOf(s.busy, c.Speaker), rtc.Video, record.Span{From: c.Answered + sec(from), To: c.Answered + sec(to)}, true}
		}
	}
	expect(t, []planting{
		{"the last picture before a kick", holds(room.Kick, -0.1, 0), nothing},
		{"the first after it", holds(room.Kick, 0, 0.067), absentSaved},
		{"a later one", holds(room.Kick, 3, 3.067), absentSaved},
		{"the first under a mute", holds(room.Mute, 0, 0.067), absentSaved},
		{"in a relay's fault", func(s *sample) {
			holds(room.Kick, 0, 1)(s)
			s.fault(0, scenario.Cut, "relay").Undone = record.Never
		}, absentSaved},
	})
}
