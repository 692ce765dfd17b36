package check

import (
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"

	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/lab/report"
	"kiteline.dev/kiteline/internal/lab/scenario"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
)

// with adds a fault at 10 s to what plant does.
func with(plant func(*sample), do scenario.Action, nodes ...string) func(*sample) {
	return func(s *sample) {
		plant(s)
		s.fault(10, do, nodes...)
	}
}

// lasting sets how many seconds the last fault of plant lasts.
func lasting(seconds float64, plant func(*sample)) func(*sample) {
	return func(s *sample) {
		plant(s)
		f := &s.Faults[len(s.Faults)-1]
		f.Undone = f.At + sec(seconds)
	}
}

func TestWhatAFaultExcusesOfFrames(t *testing.T) {
	unheard := func(from, to float64) func(*sample) {
		return func(s *sample) { s.delayAll(rtc.Video, during(from, to), record.Never) }
	}
	unmixed := func(from, to float64) func(*sample) {
		return func(s *sample) { unmix(s.quiet, rtc.Video, during(from, to), s.good...) }
	}
	// besieged has the room's relay suffer from the start of an outage, and its speakers later in it.
	besieged := func(do scenario.Action, from ...string) func(*sample) {
		return func(s *sample) {
			with(unheard(15, 16), scenario.Kill, "control-0", "control-1")(s)
			s.fault(10, do, "relay").From = from
		}
	}
	expect(t, []planting{
		{"a relay, from 500 ms before to 3 s after", with(unheard(9.5, 13), scenario.Kill, "relay"), nothing},
		{"a relay, not earlier", with(unheard(9.1, 13), scenario.Kill, "relay"), delayGroup},
		{"a relay, not later", with(unheard(9.5, 13.4), scenario.Kill, "relay"), delayGroup},
		{"a relay, in the feed too", with(unmixed(9.5, 13), scenario.Degrade, "relay"), nothing},
		{"not a standby", with(unheard(10, 11), scenario.Kill, "standby"), delayGroup},
		{"not an undoing", with(unheard(14, 15), scenario.Pause, "relay"), delayGroup},
		{"not a drain", with(unheard(10, 11), scenario.Drain, "relay"), delayGroup},
		{"not a skew", with(unheard(10, 11), scenario.Skew, "relay"), delayGroup},
		{"a mixer, in the feed", with(unmixed(9.5, 13), scenario.Cut, "mixer"), nothing},
		{"a mixer, not later", with(unmixed(9.5, 13.4), scenario.Cut, "mixer"), mixGroup},
		{"a mixer, not between speakers", with(unheard(10, 11), scenario.Kill, "mixer"), delayGroup},
		{"not the leader", with(unmixed(10, 11), scenario.Kill, "control-0"), mixGroup},
		{"not a mixer that the room had left", func(s *sample) {
			with(unmixed(10, 11), scenario.Kill, "mixer")(s)
			s.quiet.Mixers = append(s.quiet.Mixers, record.Visit{At: sec(9.9), Node: "mixer-9"})
		}, mixGroup},
		{"not an outage of the stores, in the feed", with(unmixed(11, 12), scenario.Kill, "store-0", "store-1"), mixGroup},
		{"nor of control", with(unmixed(11, 12), scenario.Kill, "control-1", "control-2"), mixGroup},
		{"nor of stores that are cut off", with(unmixed(11, 12), scenario.Cut, "store-0", "store-1", "store-2"), mixGroup},
		{"nor one of 20 s", lasting(20.01, with(unmixed(11, 12), scenario.Kill, "store-0", "store-1")), mixGroup},
		{"but a longer one", func(s *sample) {
			unmixed(20, 36)(s)
			s.fault(15.5, scenario.Kill, "store-0", "store-1").Undone = sec(35.8)
		}, nothing},
		{"or one that takes the relay", with(unmixed(9.5, 24), scenario.Kill, "store-0", "store-1", "relay"), nothing},
		{"an outage of another role, and 10 s after", with(unmixed(9.5, 24), scenario.Kill, "edge-0", "edge-1"), nothing},
		{"that outage, not earlier", with(unmixed(9.1, 24), scenario.Kill, "edge-0", "edge-1"), mixGroup},
		{"an outage that takes the mixer", with(unmixed(8.5, 24), scenario.Kill, "store-0", "store-1", "mixer"), nothing},
		{"nor that one earlier", with(unmixed(8.1, 24), scenario.Kill, "store-0", "store-1", "mixer"), mixGroup},
		{"an outage, not later", with(unmixed(10, 24.4), scenario.Kill, "edge-0", "edge-1"), mixGroup},
		{"an outage, not where the relay lives", with(unheard(15, 16), scenario.Kill, "control-0", "control-1"), delayGroup},
		{"nor where it is degraded", besieged(scenario.Degrade), delayGroup},
		{"nor where it is cut from a node", besieged(scenario.Cut, "mixer-0"), delayGroup},
		{"but where it is cut from speakers", besieged(scenario.Cut, "speakers"), nothing},
		{"or from everyone", besieged(scenario.Cut), nothing},
		{"nor where it is back before the room comes", func(s *sample) {
			with(unheard(20, 21), scenario.Kill, "control-0", "control-1", "relay-9")(s)
			s.quiet.Relays = append(s.quiet.Relays, record.Visit{At: sec(18), Node: "relay-9"})
		}, delayGroup},
		{"an outage, where it does not", with(unheard(10, 24), scenario.Kill, "relay-0", "relay-1", "relay-2"), nothing},
	})
}

func TestACapsOneExcuseMayCountFromWhenItFilled(t *testing.T) {
	// capped narrows the relay's link from 10 s to 30 s, and loses the video of some times.
	capped := func(filled float64, lost ...record.Span) func(*sample) {
		return func(s *sample) {
			f := s.fault(10, scenario.Degrade, "relay")
			f.Filled, f.Undone = sec(filled), sec(30)
			for _, span := range lost {
				s.delayAll(rtc.Video, span, record.Never)
			}
		}
	}
	held := func(from, to float64) func(*sample) {
		return func(s *sample) {
			capped(20)(s)
			s.viewer().Stalls = []record.Span{during(from, to)}
		}
	}
	expect(t, []planting{
		{"from the fault", capped(20, during(9.5, 13)), nothing},
		{"from the filling", capped(20, during(19.5, 23)), nothing},
		{"not for longer", capped(20, during(19.5, 23.4)), delayGroup},
		{"not between them", capped(20, during(15, 16)), delayGroup},
		{"not both", capped(20, during(10, 11), during(20, 21)), delayGroup},
		{"not if it never filled", capped(0, during(20, 21)), delayGroup},
		{"a hold within 8 s of the filling", held(25, 27.9), nothing},
		{"a later hold", held(27, 28.1), holdNone},
		{"not one for frames and the other for a hold", func(s *sample) {
			capped(20, during(20, 21))(s)
			s.viewer().Stalls = []record.Span{during(10, 11)}
		}, delayGroup},
	})
}

// announceNoMore holds back the busy room's parts after last, until a change has been answered.
func (s *sample) announceNoMore(last *record.Part, until *record.Change) {
	for i := range s.busy.Feed {
		if part := &s.busy.Feed[i]; part.Captured.From > last.Captured.From {
			part.Announced = max(part.Announced, until.Answered)
		}
	}
}

func TestAnEndingInAFailoverReachesBackToTheLastAnnouncedPart(t *testing.T) {
	kicked := func(failover bool) func(*sample) {
		return func(s *sample) {
			kick := s.change(room.Kick)
			last := partAt(s.busy, kick.Asked-sec(3.5))
			s.announceNoMore(last, kick)
			unmix(s.busy, rtc.Video, record.Span{From: last.Captured.To, To: record.Never}, speakerOf(s.busy, kick.Speaker))
			if failover {
				s.fault(kick.Asked.Seconds()-2, scenario.Kill, "control-0")
			}
		}
	}
	expect(t, []planting{{"in one", kicked(true), nothing}, {"outside one", kicked(false), mixGroup}})
}

func TestOnlyAPictureThatBelongsInAPartThatNobodySawIsForgiven(t *testing.T) {
	// missed kills both edges a second after a part's end. The feed lacks everyone's last pictures before that end.
	missed := func(pictures uint64, outage, seenLater bool) (missed int) {
		s := loadSample(t)
		last := *partAt(s.quiet, sec(20))
		end := last.Captured.To
		unmix(s.quiet, rtc.Video, record.Span{From: end - feed.Profile(s.Scenario.Profile).FrameTime(pictures), To: end}, s.quiet.Speakers...)
		for i := range s.quiet.Feed {
			if part := &s.quiet.Feed[i]; part.Captured.From >= end {
				part.Announced = sec(3600)
			}
		}
		if !seenLater {
			s.quiet.Feed = slices.DeleteFunc(s.quiet.Feed, func(p record.Part) bool { return p.Captured.From >= end })
		}
		if outage {
			s.fault(end.Seconds()+1, scenario.Kill, "edge-0", "edge-1").Undone = record.Never
		}
		group := slices.IndexFunc(s.Scenario.Rooms, func(g scenario.Group) bool { return g.Name == s.quiet.Group })
		delivery := s.judge(t).Groups[group].Delivery
		return delivery[slices.IndexFunc(delivery, func(d report.Delivery) bool {
			return d.Path == goodToFeed.String() && d.Kind == "video"
		})].Missed
	}
	each := missed(1, true, true)
	if each == 0 || missed(1, true, false) != 0 || missed(2, true, false) != each || missed(1, false, false) <= each {
		t.Errorf("the last picture: %d missed if the next part was seen, %d if not, and %d with no outage; the last two: %d",
			each, missed(1, true, false), missed(1, false, false), missed(2, true, false))
	}
}

func TestOfAPacketThatTheLastAnnouncedPartCutsOnlyTheStartIsDue(t *testing.T) {
	// missed kicks a guest 3.5 s after the last announced part, whose end comes 7 ms into one of their packets. That
	// is 56 samples. The feed has those from one to another, and none of so many packets before.
	missed := func(failover bool, from, to uint16, before uint32) int {
		s := loadSample(t)
		kick := s.change(room.Kick)
		who, last := speakerOf(s.busy, kick.Speaker), partAt(s.busy, kick.Asked-sec(3.5))
		s.announceNoMore(last, kick)
		unmix(s.busy, rtc.Audio, always, who)
		who.Captured[rtc.Audio] = record.Timeline{}
		for number := range before + 1 {
			who.Captured[rtc.Audio].Set(before-number, last.Captured.To-sec(0.007+0.02*float64(number)))
		}
		at := who.Captured[rtc.Audio].At(before) - last.Captured.From
		last.Sounds = append(last.Sounds, record.Sound{Input: record.Input{Speaker: who.ID, Frame: before, At: at}, From: from, To: to})
		if failover {
			s.fault(kick.Asked.Seconds()-2, scenario.Kill, "control-0")
		}
		group := slices.IndexFunc(s.Scenario.Rooms, func(g scenario.Group) bool { return g.Name == s.busy.Group })
		delivery := s.judge(t).Groups[group].Delivery
		return delivery[slices.IndexFunc(delivery, func(d report.Delivery) bool {
			return d.Path == goodToFeed.String() && d.Kind == "audio"
		})].Missed
	}
	others := missed(true, 0, 160, 0) // of the sample's other speakers
	for name, c := range map[string]struct{ got, want int }{
		"all that is due":           {missed(true, 0, 56, 0), 0},
		"all but its last 1 ms":     {missed(true, 0, 48, 0), 1},
		"all but its first sample":  {missed(true, 1, 56, 0), 1},
		"none of it":                {missed(true, 0, 0, 0), 1},
		"only what is not due":      {missed(true, 60, 130, 0), 1},
		"not the packets before it": {missed(true, 0, 56, 2), 2},
		"not outside a failover":    {missed(false, 0, 56, 0), 1},
	} {
		if c.got-others != c.want {
			t.Errorf("%s: %d packets missed; want %d", name, c.got-others, c.want)
		}
	}
}

func TestWhatAFaultExcusesOfViewers(t *testing.T) {
	twice := stalls(during(11, 12.5), during(16.5, 18))
	// beside has one viewer fall behind, in a room of which another is at edge-1 for a time.
	beside := func(from, to float64) func(*sample) {
		return func(s *sample) {
			behind(12, 13, 5)(s)
			s.audience.AddVisits(&record.Viewer{
				Stay: during(from, 36), Visits: []record.Visit{{At: sec(from), Node: "edge-1"}, {At: sec(to), Node: "edge-0"}},
			})
		}
	}
	expect(t, []planting{
		{"3 s in all, for a mixer", with(twice, scenario.Kill, "mixer"), nothing},
		{"for a relay", with(twice, scenario.PowerLoss, "relay"), nothing},
		{"for the leader", with(twice, scenario.Rewind, "control-0"), nothing},
		{"for its own edge", with(twice, scenario.Pause, "edge-0"), nothing},
		{"not for another edge", with(twice, scenario.Pause, "edge-1"), holdNone},
		{"not for a follower", with(twice, scenario.Kill, "control-1"), holdNone},
		{"not for one store", with(twice, scenario.Wipe, "store-0"), holdNone},
		{"not for a slow disk", with(twice, scenario.SlowDisk, "control-0"), holdNone},
		{"no more than 3 s", with(stalls(during(11, 12.501), during(16.5, 18)), scenario.Kill, "mixer"), holdShort},
		{"nor for two nodes at once", with(stalls(during(11, 14.5)), scenario.Kill, "mixer", "control-0"), holdShort},
		{"a freeze adds to a stall", with(func(s *sample) { twice(s); freezes(during(10, 11))(s) }, scenario.Kill, "mixer"), holdShort},
		{"not past 8 s", with(stalls(during(17, 18.001)), scenario.Kill, "mixer"), holdNone},
		{"not before the fault", with(stalls(during(9.999, 11)), scenario.Kill, "mixer"), holdNone},
		{"any hold in an outage", with(stalls(during(11, 24)), scenario.Kill, "edge-0", "edge-1"), nothing},
		{"not after its 10 s", with(stalls(during(11, 24.001)), scenario.Kill, "edge-0", "edge-1"), holdNone},
		{"a rejoin after an outage", with(func(s *sample) { s.viewer().Jumps = []record.Jump{{At: sec(15), By: sec(4)}} },
			scenario.Kill, "control-1", "control-2"), nothing},

		{"6.9 s behind, for 20 s", with(behind(12, 30, 6.9), scenario.Kill, "mixer"), nothing},
		{"not over 7 s", with(behind(12, 30, 7.1), scenario.Kill, "mixer"), liveExcused},
		{"not for longer", with(behind(12, 30.001, 5), scenario.Kill, "mixer"), liveAgain},
		{"for the edge of any viewer of the room", with(beside(0, 10.5), scenario.Kill, "edge-1"), nothing},
		{"not for one that all had left", with(beside(0, 9.9), scenario.Kill, "edge-1"), liveBehind},
		{"nor for one that was back when they came", with(beside(14.1, 20), scenario.Kill, "edge-1"), liveBehind},
		{"not for a drain", with(behind(12, 13, 5), scenario.Drain, "mixer"), liveBehind},
		{"any distance in an outage", with(behind(12, 20, 12), scenario.SlowDisk, "store-0", "store-2"), nothing},
	})
}

func TestWhatAFaultExcusesOfRequests(t *testing.T) {
	slow := func(took float64, node string) func(*sample) {
		return func(s *sample) {
			c := s.change(room.Invite)
			c.Asked, c.Via = c.Answered-sec(took), []string{"control-1"}
			s.fault(c.Answered.Seconds()-1, scenario.Kill, node)
		}
	}
	joining := func(took float64) func(*sample) {
		return func(s *sample) {
			slowReach(took)(s)
			join := s.change(room.Join)
			speakerOf(s.busy, join.Speaker).Controls[0].Node = "control-9"
			s.fault(join.Asked.Seconds(), scenario.Degrade, "control-9")
		}
	}
	// lingering plants a fault on one of the host's nodes as the busy room's last kick is acknowledged.
	lingering := func(after float64, played bool, control, relay bool) func(*sample) {
		return func(s *sample) {
			lingers(after, played)(s)
			at, host := s.change(room.Kick).Answered.Seconds(), s.busy.Speakers[0]
			if control {
				s.fault(at, scenario.Pause, host.Controls[0].Node)
			}
			if relay {
				s.fault(at-1, scenario.Cut, host.Relays[0].Node)
			}
		}
	}
	// strays has some relays forward to a listener who does not send to them. Only relay-8 has a fault.
	strays := func(relays ...string) func(*sample) {
		return func(s *sample) {
			lingers(2, false)(s)
			kick, host := s.change(room.Kick), s.busy.Speakers[0]
			host.IgnoredFrom = map[record.Source]record.Spans{}
			for _, relay := range relays {
				host.IgnoredFrom[record.Source{Speaker: kick.Speaker, Relay: relay}] = host.Ignored[kick.Speaker]
			}
			s.fault(kick.Answered.Seconds()-1, scenario.Degrade, "relay-8")
		}
	}
	down := func(plant func(*sample), undone float64) func(*sample) {
		return func(s *sample) { plant(s); s.fault(5, scenario.Drain, "edge-1").Undone = sec(undone) }
	}
	expect(t, []planting{
		{"5 s for the leader", slow(5, "control-0"), nothing},
		{"no more", slow(5.001, "control-0"), orderQuick},
		{"through a follower", slow(5, "control-1"), nothing},
		{"not beside it", slow(2, "control-2"), orderQuick},
		{"not for a store", slow(2, "store-0"), orderQuick},
		{"a join in a failover", func(s *sample) {
			slowReach(5)(s)
			s.fault(s.change(room.Join).Asked.Seconds(), scenario.Kill, "control-0")
		}, nothing},

		{"a join whose signaling goes through a follower", joining(4.8), nothing},
		{"not for over 5 s", joining(5), orderReaches},
		{"not an unmute, which makes no offer", func(s *sample) {
			who := s.good[0]
			for _, op := range []room.Op{room.Mute, room.Unmute} {
				// Version 1 puts them just after the host's join, which is all that their on-air intervals need.
				s.request(room.Change{Op: op, Speaker: who.ID, By: room.Host}, record.Done, 0)
				s.quiet.Changes[len(s.quiet.Changes)-1].Event = room.Event{Version: 1, Op: op, Speaker: who.ID}
			}
			delay(who, s.good[1], rtc.Video, during(20, 22.2), record.Never)
			who.Controls[0].Node = "control-9"
			s.fault(20, scenario.Degrade, "control-9")
		}, orderReach},

		{"playing for 5 s without a control node", lingering(4.9, true, true, true), nothing},
		{"no longer", lingering(5.1, true, true, true), absentPlayed},
		{"playing, not for a relay", lingering(2, true, false, true), absentPlayed},
		{"forwarding, for a relay", lingering(2, false, false, true), nothing},
		{"forwarding, by a faulty relay that the listener has left", strays("relay-8"), nothing},
		{"not by a sound one as well", strays("relay-8", "relay-9"), absentRelayed},
		{"nor by a sound one while the listener's own has a fault", func(s *sample) {
			strays("relay-9")(s)
			s.fault(s.change(room.Kick).Answered.Seconds()-1, scenario.Cut, s.busy.Speakers[0].Relays[0].Node)
		}, absentRelayed},
		{"forwarding, not for a control node", lingering(2, false, true, false), absentRelayed},

		{"a room refused 10 s after a node is back", down(refused(record.NoCapacity, 5, false), 10), nothing},
		{"not later", down(refused(record.NoCapacity, 0, false), 9.999), capacityEnough},
		{"not slower", down(refused(record.NoCapacity, 5.001, false), 20), capacityClear},
		{"not a guest", down(guestRefused(0, false), 30), capacityEnough},
		{"a guest unanswered in an outage", with(guestUnanswered(room.Join, sec(11)), scenario.Kill, "control-0", "control-1"), nothing},
		{"not for one store", with(guestUnanswered(room.Join, sec(11)), scenario.Kill, "store-0"), capacityClear},
	})
}

func TestWhatIsNeverExcused(t *testing.T) {
	dark := func(plant func(*sample)) func(*sample) {
		return func(s *sample) {
			plant(s)
			s.fault(0, scenario.PowerLoss, "control-0", "control-1", "store-0", "store-1", "relay", "mixer").Undone = record.Never
		}
	}
	expect(t, []planting{
		{"saved", dark(func(s *sample) { s.audience.Files[record.File{Segment: 9}].Lost = "503" }), savedBack},
		{"numbers", dark(func(s *sample) { s.quiet.Feed[20].Video.From++ }), numbersTimestamps},
		{"content", dark(func(s *sample) { s.shift(s.poor, rtc.Audio, sec(0.4)) }), contentOnTime},
		{"absent", dark(lingers(5.1, true)), absentPlayed},
		{"the order", dark(func(s *sample) { s.change(room.Mute).Event.Version++ }), orderLinear},
	})
}

func TestWhatWasExcusedIsStillReported(t *testing.T) {
	s := loadSample(t)
	s.delayAll(rtc.Video, during(10, 12), record.Never)
	stalls(during(12, 13), during(14, 14.5))(s)
	s.fault(10, scenario.Kill, "relay")
	r := s.judge(t)
	const frames = 2 * 15 * 4 * 3
	if !r.OK || r.Promises["speaker_delay"].Excused != frames || r.HoldMax != 1500 || r.PlayerStallMax != 1500 ||
		r.SpeakerGapMax < 2000 || r.SpeakerDelay.Video.P99 > 400 {
		t.Errorf("%d frames were excused: %+v", r.Promises["speaker_delay"].Excused, r)
	}
}

func TestOneStoreOfTwoIsAnOutage(t *testing.T) {
	cluster := map[scenario.Role]int{scenario.Control: 3, scenario.Relay: 1, scenario.Mixer: 2, scenario.Store: 2, scenario.Edge: 2}
	for _, c := range []struct {
		fault  record.Fault
		outage bool
	}{
		{record.Fault{Do: scenario.Kill}, true},
		{record.Fault{Do: scenario.Pause}, true},
		{record.Fault{Do: scenario.Cut}, true},
		{record.Fault{Do: scenario.Cut, From: []string{"mixer-0"}}, false},
		{record.Fault{Do: scenario.SlowDisk, Delay: sec(1.1)}, true},
		{record.Fault{Do: scenario.SlowDisk, Delay: sec(1)}, false},
		{record.Fault{Do: scenario.Degrade, Delay: sec(1.1)}, true},
		{record.Fault{Do: scenario.Degrade, Delay: sec(0.2)}, false},
		{record.Fault{Do: scenario.Drain}, false},
		{record.Fault{Do: scenario.Starve, Share: 0.5}, false},
		{record.Fault{Do: scenario.Steal, Share: 0.5}, false},
	} {
		c.fault.At, c.fault.Undone, c.fault.Nodes = sec(1), sec(5), []string{"store-1"}
		if got := Outages(cluster, []record.Fault{c.fault}); got.Covers(during(1, 15)) != c.outage {
			t.Errorf("%+v: the outages are %v", c.fault, got)
		}
	}
}

func TestOutages(t *testing.T) {
	cluster := map[scenario.Role]int{scenario.Control: 3, scenario.Relay: 1, scenario.Mixer: 2, scenario.Store: 3, scenario.Edge: 2}
	do := func(at, undone float64, action scenario.Action, nodes []string, from ...string) fault {
		return fault{Fault: record.Fault{At: sec(at), Undone: sec(undone), Do: action, Nodes: nodes, From: from}}
	}
	one := func(node string) []string { return []string{node} }
	steal := func(share float64, nodes ...string) []fault {
		return []fault{{Fault: record.Fault{At: sec(1), Undone: sec(5), Do: scenario.Steal, Share: share, Nodes: nodes}}}
	}
	starve := func(share float64, nodes ...string) []fault {
		return []fault{{Fault: record.Fault{At: sec(1), Undone: sec(5), Do: scenario.Starve, Share: share, Nodes: nodes}}}
	}
	for name, c := range map[string]struct {
		faults []fault
		want   record.Spans
	}{
		"a relay loses a quarter": {faults: starve(0.25, "relay-0", "mixer-0")},
		"or more":                 {starve(0.26, "relay-0"), record.Spans{during(1, 15)}},
		"a host steals a quarter": {faults: steal(0.25, "relay-0", "mixer-0", "mixer-1", "control-0", "control-1", "store-0", "store-1")},
		"a host steals more":      {steal(0.26, "mixer-0", "mixer-1"), record.Spans{during(1, 15)}},
		"all mixers lose a tenth": {starve(0.1, "mixer-0", "mixer-1"), record.Spans{during(1, 15)}},
		"one store":               {faults: []fault{do(1, 5, scenario.Kill, one("store-0"))}},
		"two stores in turn":      {faults: []fault{do(1, 5, scenario.Kill, one("store-0")), do(5, 9, scenario.Kill, one("store-1"))}},
		"two stores that overlap": {
			[]fault{do(1, 5, scenario.Kill, one("store-0")), do(4, 9, scenario.Pause, one("store-1"))}, record.Spans{during(4, 15)},
		},
		"two slow disks":            {[]fault{do(1, 5, scenario.SlowDisk, []string{"control-0", "control-2"})}, record.Spans{during(1, 15)}},
		"slow disks of two roles":   {faults: []fault{do(1, 5, scenario.SlowDisk, []string{"control-0", "store-0", "relay-0"})}},
		"the only relay is drained": {[]fault{do(1, 5, scenario.Drain, one("relay-0"))}, record.Spans{during(1, 15)}},
		"or cut from speakers":      {[]fault{do(1, 5, scenario.Cut, one("relay-0"), "speakers")}, record.Spans{during(1, 15)}},
		"or from one mixer":         {faults: []fault{do(1, 5, scenario.Cut, one("relay-0"), "mixer-0")}},
		"a control node is cut off": {faults: []fault{do(1, 5, scenario.Cut, one("control-0"))}},
		"and then the two are split": {
			[]fault{do(1, 5, scenario.Cut, one("control-0")), do(2, 3, scenario.Cut, one("control-1"), "control-2")}, record.Spans{during(2, 13)},
		},
	} {
		if got, _ := downTimes(cluster, c.faults); !cmp.Equal(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}

func TestAFreezeThatTheProbeJumpedOverEndsWhenItWasPast(t *testing.T) {
	// frozen has nobody move from 10 s to 22 s. The probe is held until 22 s, and then plays it all or jumps.
	frozen := func(jumps, outage bool) func(*sample) {
		return func(s *sample) {
			unmix(s.quiet, rtc.Video, during(10, 22), s.quiet.Speakers...)
			for i := range s.quiet.Feed {
				if part := &s.quiet.Feed[i]; during(9, 22.5).Has(part.Captured.From) {
					if part.Played = part.Captured.From + sec(13); jumps {
						part.Played = sec(23)
					}
				}
			}
			if outage {
				s.fault(10, scenario.Cut, "edge-0", "edge-1").Undone = sec(22)
			}
		}
	}
	s := loadSample(t)
	frozen(true, true)(s)
	if hold := s.judge(t).Promises["hold"]; !hold.OK {
		t.Errorf("a freeze that was jumped over in an outage breaks %+v", hold.Breaches[0])
	}
	expect(t, []planting{
		{"played after it", frozen(false, true), holdNone},
		{"with no outage", frozen(true, false), holdNone},
	})
}
