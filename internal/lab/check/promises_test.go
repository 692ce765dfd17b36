package check

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/lab/scenario"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
)

func TestEveryClauseHasAPlantedViolation(t *testing.T) {
	files, _ := filepath.Glob("*.go")
	var code, tests string
	for _, name := range files {
		text, err := os.ReadFile(name)
		if err != nil {
			t.Fatal(err)
		}
		if strings.HasSuffix(name, "_test.go") {
			tests += string(text)
		} else {
			code += string(text)
		}
	}
	for _, match := range regexp.MustCompile(`(\w+) += clause\{"`).FindAllStringSubmatch(code, -1) {
		if !strings.Contains(tests, ", "+match[1]+"},") {
			t.Errorf("no test plants a violation of %s", match[1])
		}
	}
}

func TestSaved(t *testing.T) {
	part := record.File{Segment: 9, Part: 1}
	elsewhere := func(hash func(uint64) uint64) func(*sample) {
		return func(s *sample) {
			s.audience.Shared = true
			other := record.Print{Hash: hash(s.audience.Files[part].Prints[0].Hash)}
			s.Audiences = append(s.Audiences, &record.Audience{
				Room: s.quiet.Name, Shared: true, Files: map[record.File]*record.Copies{part: {Prints: []record.Print{other}}},
			})
		}
	}
	expect(t, []planting{
		{"the run as it was", func(*sample) {}, nothing},
		{"other bytes", func(s *sample) { s.audience.Files[part].Add(record.Print{Hash: 1}) }, savedSame},
		{"other bytes in another process", elsewhere(func(h uint64) uint64 { return h + 1 }), savedSame},
		{"the same bytes in another process", elsewhere(func(h uint64) uint64 { return h }), nothing},
		{"a part is lost", func(s *sample) { s.audience.Files[part].Lost = "404" }, savedBack},
		{"the replay is lost", func(s *sample) { s.audience.Replay.Failure = "404" }, savedBack},
	})
}

func TestNumbers(t *testing.T) {
	expect(t, []planting{
		{"no first segment", func(s *sample) { s.quiet.Feed = s.quiet.Feed[2:] }, numbersRun},
		{"a gap", func(s *sample) { s.quiet.Feed = slices.Delete(s.quiet.Feed, 10, 12) }, numbersRun},
		{"a repeat", func(s *sample) { s.quiet.Feed = slices.Insert(s.quiet.Feed, 12, s.quiet.Feed[10:12]...) }, numbersRun},
		{"a shorter replay", func(s *sample) { s.audience.Replay.Count-- }, numbersRun},
		{"a replay from the second", func(s *sample) { s.audience.Replay.First++ }, numbersRun},
		{"video a tick late", func(s *sample) { s.quiet.Feed[10].Video.From++ }, numbersTimestamps},
		{"audio a sample early", func(s *sample) { s.quiet.Feed[10].Audio.From-- }, numbersTimestamps},
	})
}

func TestContent(t *testing.T) {
	shifted := func(poor bool, kind rtc.Kind, by float64) func(*sample) {
		return func(s *sample) {
			who := s.good[1]
			if poor {
				who = s.poor
			}
			s.shift(who, kind, time.Duration(by*float64(time.Second)))
		}
	}
	expect(t, []planting{
		{"a part that does not decode", func(s *sample) { s.quiet.Feed[10].Flaw = "no keyframe" }, contentDecodes},
		{"a speaker of another room", func(s *sample) { s.quiet.Feed[10].Pictures[0].Speaker = 77 }, contentSent},
		{"a packet that was never sent", func(s *sample) { s.quiet.Feed[10].Sounds[0].Frame += 1e6 }, contentSent},
		{"a picture runs backward", func(s *sample) { s.quiet.Feed[10].Pictures[0].Frame -= 2 }, contentForward},
		{"a picture is held", func(s *sample) { s.quiet.Feed[10].Pictures[0].Frame-- }, nothing},
		{"a packet repeats", func(s *sample) {
			part := &s.quiet.Feed[10]
			part.Sounds = slices.Insert(part.Sounds, 1, part.Sounds[0])
		}, contentForward},
		{"sound 60 ms from the others", shifted(false, rtc.Audio, 0.06), nothing},
		{"sound 95 ms from the others", shifted(false, rtc.Audio, 0.095), contentTogether},
		{"pictures 220 ms from the others", shifted(false, rtc.Video, 0.22), contentTogether},
		{"a poor link 250 ms from the others", shifted(true, rtc.Audio, 0.25), nothing},
		{"a poor link 330 ms late", shifted(true, rtc.Audio, 0.33), contentOnTime},
		{"a poor link 400 ms early", shifted(true, rtc.Video, -0.4), contentOnTime},
	})
}

// slowReach makes the busy room's last join take so long to show at the host, who must not be muted then.
func slowReach(took float64) func(*sample) {
	return func(s *sample) {
		join := s.change(room.Join)
		delay(speakerOf(s.busy, join.Speaker), s.busy.Speakers[0], rtc.Video, record.Span{To: join.Asked + sec(took)}, record.Never)
	}
}

func TestSeatOrder(t *testing.T) {
	unmuteHost := room.Change{Op: room.Unmute, Speaker: room.Host, By: room.Host}
	signals := func(s *sample) *[]record.Signal { return &s.busy.Speakers[0].Signals }
	expect(t, []planting{
		{"two changes in one place", func(s *sample) { s.change(room.Mute).Event.Version-- }, orderLinear},
		{"an order against time", func(s *sample) {
			c := s.change(room.Mute)
			c.Asked, c.Answered = sec(37), sec(37.1)
		}, orderLinear},
		{"a refusal without cause", func(s *sample) { s.request(unmuteHost, record.NotSeated, 0) }, orderLinear},
		{"a mute of the wrong side", func(s *sample) { s.change(room.Mute).Event.Mutes = room.Mutes{Operator: true} }, orderLinear},
		{"a room called full", func(s *sample) { s.change(room.Join).Outcome = record.Full }, orderLinear},
		{"a refusal with cause", func(s *sample) { s.request(room.Change{Op: room.Kick, Speaker: 3, By: 2}, record.Forbidden, 0) }, nothing},
		{"a change is left out", func(s *sample) { *signals(s) = slices.Delete(*signals(s), 3, 4) }, orderTold},
		{"a change is told twice", func(s *sample) { *signals(s) = slices.Insert(*signals(s), 3, (*signals(s))[3]) }, orderTold},
		{"another change is told", func(s *sample) { (*signals(s))[3].Event.Seat++ }, orderTold},
		{"a wrong state is told", func(s *sample) { (*signals(s))[0].Seats.Seat[0].MutedBy = 1 }, orderTold},
		{"the telling stops", func(s *sample) { *signals(s) = (*signals(s))[:3] }, orderTold},
		{"a change takes 1 s", func(s *sample) { c := s.change(room.Invite); c.Asked = c.Answered - sec(1) }, nothing},
		{"a change takes longer", func(s *sample) { c := s.change(room.Invite); c.Asked = c.Answered - sec(1.001) }, orderQuick},
		{"a change is never answered", func(s *sample) { s.request(unmuteHost, record.Unknown, 0) }, orderQuick},
		{"a join shows after 1.8 s", slowReach(1.8), nothing},
		{"a join shows after 2 s", slowReach(2), orderReach},
		{"a join shows after 5 s", slowReach(5), orderReaches},
		{"and so does one in the ramp", func(s *sample) {
			delay(s.good[3], s.good[0], rtc.Video, record.Span{From: -time.Hour, To: sec(5)}, record.Never)
		}, orderReaches},
	})
}

func TestALostAnswerIsSettledByWhatSpeakersWereTold(t *testing.T) {
	s := loadSample(t)
	c := s.change(room.Mute)
	c.Outcome, c.Event = record.Unknown, room.Event{}
	for _, b := range s.judge(t).Promises["seat_order"].Breaches {
		if b.Clause != orderQuick.says {
			t.Errorf("%+v", b)
		}
	}
}

// lingers makes the host of the busy room play, or discard, a kicked guest so long after the acknowledgement.
func lingers(after float64, played bool) func(*sample) {
	return func(s *sample) {
		kick, host := s.change(room.Kick), s.busy.Speakers[0]
		if at := kick.Answered + sec(after); played {
			host.Heard[kick.Speaker][rtc.Audio].Set(3000, at)
		} else {
			host.Ignored = map[room.Speaker]record.Spans{kick.Speaker: {{From: kick.Answered, To: at}}}
		}
	}
}

func TestAbsent(t *testing.T) {
	// stays keeps a speaker in the part that begins with the acknowledgement, or a moment before it.
	stays := func(op room.Op, early time.Duration, sound bool) func(*sample) {
		return func(s *sample) {
			c := s.change(op)
			part := partAt(s.busy, c.Answered)
			c.Answered = part.Captured.From + early
			part.Pictures = slices.DeleteFunc(part.Pictures, func(in record.Input) bool { return in.At == 0 })
			var held record.Input
			for _, earlier := range s.busy.Feed {
				for _, in := range earlier.Pictures {
					if in.Speaker == c.Speaker && earlier.Captured.From < part.Captured.From {
						held = record.Input{Speaker: in.Speaker, Frame: in.Frame}
					}
				}
			}
			if sound {
				part.Sounds = append(part.Sounds, record.Sound{Input: held})
			} else {
				part.Pictures = append(part.Pictures, held)
			}
		}
	}
	expect(t, []planting{
		{"a kicked guest's held picture", stays(room.Kick, 0, false), absentFeed},
		{"a muted speaker's sound", stays(room.Mute, 0, true), absentFeed},
		{"a part that began before the acknowledgement", stays(room.Kick, 1, false), nothing},
		{"played for 0.99 s", lingers(0.99, true), nothing},
		{"played for 1.01 s", lingers(1.01, true), absentPlayed},
		{"forwarded for 0.99 s, and 40 ms on the way", lingers(1.03, false), nothing},
		{"forwarded for 1.01 s", lingers(1.05, false), absentRelayed},
	})
}

func TestSpeakerDelay(t *testing.T) {
	// poor loses the first seconds of the 36 in one direction.
	poor := func(sends bool, kind rtc.Kind, seconds float64, took time.Duration) func(*sample) {
		return func(s *sample) {
			for _, good := range s.good {
				if sends {
					delay(s.poor, good, kind, during(2, 2+seconds), took)
				} else {
					delay(good, s.poor, kind, during(2, 2+seconds), took)
				}
			}
		}
	}
	expect(t, []planting{
		{"all take 400 ms", func(s *sample) { s.delayAll(rtc.Video, during(5, 30), sec(0.4)) }, nothing},
		{"under 1% take longer", func(s *sample) { s.delayAll(rtc.Video, during(5, 5.33), sec(0.401)) }, nothing},
		{"over 1% of video does", func(s *sample) { s.delayAll(rtc.Video, during(5, 5.4), sec(0.401)) }, delayGroup},
		{"over 1% of audio never comes", func(s *sample) { s.delayAll(rtc.Audio, during(5, 5.7), record.Never) }, delayGroup},
		{"one speaker is not heard", func(s *sample) { delay(s.good[0], s.good[1], rtc.Video, during(5, 11), record.Never) }, delayFloor},
		{"one speaker never sees another", func(s *sample) { delay(s.good[0], s.good[1], rtc.Video, always, record.Never) }, delayFloor},
		{"2 s after a rebind", func(s *sample) {
			s.good[1].Rebinds = []record.Time{sec(5)}
			for _, other := range slices.Delete(slices.Clone(s.good), 1, 2) {
				delay(other, s.good[1], rtc.Video, during(5, 7), record.Never)
				delay(s.good[1], other, rtc.Video, during(5, 7), record.Never)
			}
		}, nothing},
		{"a poor link takes 1 s", poor(true, rtc.Audio, 30, sec(1)), nothing},
		{"a poor link sends 75% of its audio", poor(true, rtc.Audio, 9.5, sec(1.001)), delayPoor},
		{"a poor link gets 53% of the video", poor(false, rtc.Video, 17, record.Never), nothing},
		{"a poor link gets 47% of the video", poor(false, rtc.Video, 19, record.Never), delayPoor},
		{"not heard after an outage", func(s *sample) { clear(s.tunnel.Speakers[0].Heard) }, delayBack},
		{"not hearing after an outage", func(s *sample) { clear(s.tunnel.Speakers[1].Heard) }, delayBack},
	})
}

func TestMixComplete(t *testing.T) {
	// beforeKick takes out the last seconds of a kicked guest's pictures.
	beforeKick := func(seconds float64) func(*sample) {
		return func(s *sample) {
			kick := s.change(room.Kick)
			unmix(s.busy, rtc.Video, record.Span{From: kick.Asked - sec(seconds), To: record.Never}, speakerOf(s.busy, kick.Speaker))
		}
	}
	expect(t, []planting{
		{"under 1% is missing", func(s *sample) { unmix(s.quiet, rtc.Video, during(5, 5.33), s.good...) }, nothing},
		{"over 1% of the video", func(s *sample) { unmix(s.quiet, rtc.Video, during(5, 5.4), s.good...) }, mixGroup},
		{"over 1% of the audio", func(s *sample) { unmix(s.quiet, rtc.Audio, during(5, 5.7), s.good...) }, mixGroup},
		{"one sample of every audio packet", func(s *sample) {
			for _, part := range s.quiet.Feed {
				for i, in := range part.Sounds {
					part.Sounds[i].To = min(in.To, 159)
				}
			}
		}, mixGroup},
		{"over 5% of one speaker", func(s *sample) { unmix(s.quiet, rtc.Video, during(5, 7), s.good[0]) }, mixFloor},
		{"a speaker who never shows", func(s *sample) { unmix(s.quiet, rtc.Video, always, s.good[0]) }, mixFloor},
		{"a speaker who is never let on the air", func(s *sample) {
			unmix(s.quiet, rtc.Video, always, s.poor)
			unmix(s.quiet, rtc.Audio, always, s.poor)
			s.poor.Captured = record.Tracks{}
		}, mixJoined},
		{"the time until a join shows", func(s *sample) { unmix(s.quiet, rtc.Video, during(-1, 4), s.good[0]) }, nothing},
		{"but for no more than 5 s", func(s *sample) { unmix(s.quiet, rtc.Video, during(-1, 7), s.good[0]) }, mixFloor},
		{"1.5 s before a kick", beforeKick(1.5), nothing},
		{"2.5 s before a kick", beforeKick(2.5), mixGroup},
		{"47% of a poor link's video", func(s *sample) { unmix(s.quiet, rtc.Video, during(2, 19), s.poor) }, nothing},
		{"53% of a poor link's video", func(s *sample) { unmix(s.quiet, rtc.Video, during(2, 21), s.poor) }, mixPoor},
		{"25% of a poor link's audio", func(s *sample) { unmix(s.quiet, rtc.Audio, during(2, 11.5), s.poor) }, mixPoor},
		{"a long link", far(450, always), nothing},
		{"47% of a long link's video", far(450, during(2, 19), rtc.Video), nothing},
		{"53% of a long link's video", far(450, during(2, 21), rtc.Video), mixLong},
		{"a little of a long link's audio", far(91, during(2, 3.5), rtc.Audio), nothing},
		{"a sixth of a long link's audio", far(91, during(2, 8), rtc.Audio), mixLong},
		{"all from a long link", far(450, always, rtc.Audio, rtc.Video), mixLong},
		{"all from a link that is longer still", far(451, always, rtc.Audio, rtc.Video), nothing},
		{"a long link's first 2.8 s", entersAfter(2.8), nothing},
		{"a long link's first 3.1 s", entersAfter(3.1), mixEnters},
		{"not back after an outage", func(s *sample) {
			unmix(s.tunnel, rtc.Audio, during(10, 30), s.tunnel.Speakers[1])
			unmix(s.tunnel, rtc.Video, during(10, 30), s.tunnel.Speakers[1])
		}, mixBack},
		{"not back after a stall", func(s *sample) {
			who := s.tunnel.Speakers[1]
			who.Link.Stall, who.Link.Outage = who.Link.Outage, scenario.Outage{}
			unmix(s.tunnel, rtc.Audio, during(10, 30), who)
			unmix(s.tunnel, rtc.Video, during(10, 30), who)
		}, mixBack},
	})
}

// far gives a guest a clean link with so many ms of delay, and takes some of their frames out of the feed.
func far(delay time.Duration, span record.Span, kinds ...rtc.Kind) func(*sample) {
	return func(s *sample) {
		s.good[1].Link = scenario.Link{Loss: 0.01, Delay: delay * time.Millisecond, Jitter: 40 * time.Millisecond}
		for _, kind := range kinds {
			unmix(s.quiet, kind, span, s.good[1])
		}
	}
}

func entersAfter(seconds float64) func(*sample) {
	return func(s *sample) {
		first, _ := framesOf(&s.good[1].Captured[rtc.Video]).first()
		far(300, record.Span{From: -record.Never, To: first + sec(seconds)}, rtc.Audio, rtc.Video)(s)
	}
}

func behind(from, to, peak float64) func(*sample) {
	return func(s *sample) {
		s.viewer().Excursions = []record.Excursion{{Span: during(from, to), Behind: sec(peak)}}
	}
}

func TestLive(t *testing.T) {
	runs := func(after float64) func(*sample) {
		return func(s *sample) { s.audience.Running = s.quiet.Opening.Answered + sec(after) }
	}
	expect(t, []planting{
		{"the feed runs after 5 s", runs(5), nothing},
		{"the feed runs later", runs(5.001), liveRuns},
		{"also in a failover", func(s *sample) {
			runs(5.001)(s)
			s.fault(s.quiet.Opening.Answered.Seconds()+1, scenario.Kill, "control-0")
		}, liveRuns},
		{"a first picture after 2 s", func(s *sample) { s.viewer().FirstPicture = sec(2) }, nothing},
		{"a later first picture", func(s *sample) { s.viewer().FirstPicture = sec(2.001) }, liveFirst},
		{"a wait that began in the ramp", func(s *sample) {
			v := s.viewer()
			v.Stay.From, v.FirstPicture = sec(-0.5), sec(2.001)
		}, liveFirst},
		{"no first picture", func(s *sample) { s.viewer().FirstPicture = record.Never }, liveFirst},
		{"over 4 s behind", behind(10, 11, 4.1), liveBehind},
		{"dates that hide the distance", func(s *sample) {
			s.audience.Peak.Behind = sec(3.9)
			for _, who := range s.good {
				s.shift(who, rtc.Video, sec(0.2))
			}
		}, liveBehind},
	})
}

func stalls(spans ...record.Span) func(*sample) {
	return func(s *sample) { s.viewer().Stalls = spans }
}

// freezes stops every picture in the quiet room's feed.
func freezes(span record.Span) func(*sample) {
	return func(s *sample) {
		unmix(s.quiet, rtc.Video, span, s.quiet.Speakers...)
		s.quiet.Group = "" // Its frames then count towards no group's 99%.
	}
}

func TestHold(t *testing.T) {
	jumps := func(by time.Duration) func(*sample) {
		return func(s *sample) { s.viewer().Jumps = []record.Jump{{At: sec(10), By: by}} }
	}
	expect(t, []planting{
		{"the least stall", stalls(during(10, 10.001)), holdNone},
		{"a stall in the ramp", stalls(record.Span{From: -time.Second}), nothing},
		{"no speaker moves for 467 ms", freezes(during(10, 10.4)), nothing},
		{"no speaker moves for 600 ms", freezes(during(10, 10.54)), holdNone},
		{"only a poor link moves", func(s *sample) { unmix(s.quiet, rtc.Video, during(10, 11), s.good...); s.quiet.Group = "" }, nothing},
		{"the picture goes backward", jumps(-time.Second), holdForward},
		{"the picture skips", jumps(time.Second), holdForward},
	})
}

func TestCalm(t *testing.T) {
	asked := func(last float64) func(*sample) {
		return func(s *sample) { s.poor.Keyframes = []record.Time{sec(10), sec(11), sec(12), sec(last)} }
	}
	signals := func(each int) func(*sample) {
		return func(s *sample) {
			s.Rooms = []*record.Room{s.quiet}
			s.fault(10, scenario.Kill, "relay")
			for _, who := range s.quiet.Speakers {
				who.Requests = slices.Repeat([]record.Time{sec(12)}, 5)
			}
			s.poor.Requests = slices.Repeat([]record.Time{sec(30)}, each)
		}
	}
	joins := func(requests int, after float64) func(*sample) {
		return func(s *sample) {
			join := s.change(room.Join)
			s.Rooms = []*record.Room{s.busy}
			s.fault(join.Answered.Seconds()+0.1, scenario.Kill, "control-9")
			for _, who := range s.busy.Speakers {
				who.Requests = nil
			}
			who := speakerOf(s.busy, join.Speaker)
			who.Controls[0].Node = "control-9"
			who.Requests = slices.Repeat([]record.Time{join.Answered + sec(after)}, requests)
		}
	}
	repairs := func(profile string) func(*sample) {
		return func(s *sample) {
			s.Rooms, s.Scenario.Profile = []*record.Room{s.quiet}, profile
			for _, who := range s.good {
				who.Repair = who.Media/2 + 1
			}
		}
	}
	expect(t, []planting{
		{"a keyframe request each second", asked(13), nothing},
		{"four within 3 s", asked(12.999), calmKeyframes},
		{"five requests a speaker", signals(5), nothing},
		{"one more", signals(6), calmSignaling},
		{"five beside those of a join", joins(8, 1.5), nothing},
		{"and one more", joins(9, 1.5), calmSignaling},
		{"too late to be the join's", joins(6, 2.1), calmSignaling},
		{"overhead over a half", repairs("standard"), calmRepair},
		{"overhead on a poor link", func(s *sample) { s.poor.Repair = 100 * s.poor.Media }, nothing},
	})
}

func refused(outcome record.Outcome, took float64, may bool) func(*sample) {
	return func(s *sample) {
		s.Scenario.Rooms[0].MayBeRefused = may
		s.refuse(outcome, sec(took))
	}
}

func guestRefused(took float64, may bool) func(*sample) {
	return func(s *sample) {
		s.Scenario.Rooms[0].MayBeRefused = may
		s.request(room.Change{Op: room.Join, Speaker: 6, By: 6}, record.NoCapacity, sec(took))
	}
}

// guestUnanswered has a guest of the quiet room get neither a seat nor a clear refusal.
func guestUnanswered(op room.Op, at record.Time) func(*sample) {
	return func(s *sample) {
		s.request(room.Change{Op: op, Speaker: 6, By: room.Host}, record.Unknown, 0)
		c := &s.quiet.Changes[len(s.quiet.Changes)-1]
		c.Asked, c.Answered = at, at+sec(0.1)
	}
}

func TestCapacity(t *testing.T) {
	capped := func(rooms int) func(*sample) {
		return func(s *sample) { refused(record.NoCapacity, 0, true)(s); s.Scenario.NodeRooms = rooms }
	}
	expect(t, []planting{
		{"a clean refusal", refused(record.NoCapacity, 1, true), nothing},
		{"a slow refusal", refused(record.NoCapacity, 1.001, true), capacityClear},
		{"an unclear refusal", refused(record.Unknown, 0, true), capacityClear},
		{"a refusal that may not be", refused(record.NoCapacity, 0, false), capacityEnough},
		{"a guest's clean refusal", guestRefused(1, true), nothing},
		{"a guest's slow refusal", guestRefused(1.001, true), capacityClear},
		{"a guest's refusal that may not be", guestRefused(0, false), capacityEnough},
		{"a guest's unclear refusal", guestUnanswered(room.Join, sec(20)), capacityClear},
		{"in the ramp too", guestUnanswered(room.Join, -time.Second), capacityClear},
		{"and of an invitation", guestUnanswered(room.Invite, -time.Second), capacityClear},
		{"3 rooms on 2 spare nodes of 1", capped(1), nothing},
		{"3 rooms on 2 spare nodes of 2", capped(2), capacityFilled},
	})
}

func TestValidity(t *testing.T) {
	late := func(h *record.Histogram, by time.Duration) {
		for range 1000 {
			h.Add(by)
		}
	}
	for name, c := range map[string]struct {
		plant     func(*sample)
		valid, ok bool
	}{
		"woken 20 ms late":   {func(s *sample) { late(&s.lag, 20*time.Millisecond) }, true, true},
		"woken 21 ms late":   {plant: func(s *sample) { late(&s.lag, 21*time.Millisecond) }},
		"sending 21 ms late": {plant: func(s *sample) { late(&s.poor.Lag, 21*time.Millisecond) }},
		"a speaker stops a second early": {plant: func(s *sample) {
			var captured record.Timeline
			for number, at := range s.poor.Captured[rtc.Video].All() {
				if at < sec(35) {
					captured.Set(number, at)
				}
			}
			s.poor.Captured[rtc.Video] = captured
		}},
		"a room is not read back": {plant: func(s *sample) { s.audience.Replay = nil }},
		"nor are its tracks":      {plant: func(s *sample) { s.tracksUnread = true }},
		"a node crashes":          {plant: func(s *sample) { s.Crashes = []string{"relay-0"} }, valid: true},
		"memory grows":            {plant: func(s *sample) { s.Gauges = map[string][]float64{"heap": {1, 10, 11, 12}} }, valid: true},
		"a cache fills":           {func(s *sample) { s.Gauges = map[string][]float64{"heap": {1, 10, 11, 11}} }, true, true},
	} {
		s := loadSample(t)
		c.plant(s)
		if r := s.judge(t); r.Valid != c.valid || r.OK != c.ok {
			t.Errorf("%s: valid is %v and ok is %v: %v", name, r.Valid, r.OK, r.Invalid)
		}
	}
}
