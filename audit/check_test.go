package main

import (
	"slices"
	"strings"
	"testing"
	"time"
)

const second = time.Second

// faultless is the record of half a minute in which a host and a guest join, and the guest is muted after 10 s.
func faultless() *record {
	room := &roomRecord{
		ID: "a", Real: true, Whole: true, Voices: []*voice{{Speaker: host, Tone: hostTone, To: 30 * second}, {Speaker: 2, To: 30 * second}},
	}
	for i, e := range []event{
		{Version: 1, Speaker: 1, By: 1, Op: "join"}, {Version: 2, Speaker: 2, By: 1, Seat: -1, Op: "invite"},
		{Version: 3, Speaker: 2, By: 2, Seat: 1, Op: "join"}, {Version: 4, Speaker: 2, By: 1, Seat: 1, Op: "mute", Mutes: mutes{Host: true}},
		{Version: 5, By: 1, Seat: -1, Op: "message"}, {Version: 6, By: 1, Seat: -1, Op: "layout"},
	} {
		at := []moment{0, 10, 20, 10000, 20000, 21000}[i] * time.Millisecond
		room.Changes = append(room.Changes, change{e.Op, e.By, e.Speaker, at, at + time.Millisecond, []answer{{Event: e}, {Event: e}}})
		room.Told[0], room.Told[1] = append(room.Told[0], e), append(room.Told[1], e)
	}
	for n := range uint64(30) {
		s := segment{Number: int(n), Captured: moment(n) * second, Keyframe: true, Joined: true,
			Video: [2]uint64{n * 90000, (n + 1) * 90000}, Audio: [2]uint64{wholeBlocks(n * 48000), wholeBlocks((n + 1) * 48000)}}
		for i := range s.Tones {
			if s.Tones[i] = 1 << clockTone(s.Captured+moment(i)*frameLength); n < 10 {
				s.Tones[i] |= 1
			}
		}
		s.Colors = s.Tones
		for i := 0; n > 20 && i < frames; i++ {
			s.Layouts[i] = 1
		}
		room.Segments = append(room.Segments, s)
	}
	room.Hooked = []delivery{{Opened: true, Events: slices.Clone(room.Told[0])}, {State: &hookedState{6, true}}, {Recorded: &completion{30}}}
	room.Renditions = []rendition{{Name: "the tiles of 1/", Segments: slices.Clone(room.Segments)}}
	room.Messages = map[string][]feedEvent{"1/": {{Version: 5, Data: messageData(4), Time: 20}}}
	for i := range 60 {
		at := moment(i) * second / 2
		room.ReadBack = append(room.ReadBack, part{i, uint32(i), at, at + second, second / 2})
	}
	room.Watched = [2][]part{slices.Clone(room.ReadBack), slices.Clone(room.ReadBack)}
	room.Newcomers = []newcomer{{20 * second, 17 * second}}
	for at := moment(0); at < 30*second; at += packetLength {
		room.Voices[1].Heard = append(room.Voices[1].Heard, packet{hostTone, at, at + packetLength})
	}
	for at := moment(0); at < 30*second; at += pictureLength {
		key := at%(30*pictureLength) == 0
		room.Voices[1].Seen = append(room.Voices[1].Seen, picture{packet{hostTone, at, at + packetLength}, key})
		if at < 10*second {
			room.Voices[0].Seen = append(room.Voices[0].Seen, picture{packet{0, at, at + packetLength}, key || at == pictureLength})
		}
	}
	room.Voices[1].Asked = []moment{second, 2 * second, 3 * second, 4 * second}
	room.Voices[0].Slots = []*slot{{Video: true, Stints: []stint{
		{CSRC: 2, Key: true, Last: header{65535, 90000, second}},
		{CSRC: 2, Key: true, First: header{0, 180000, 2 * second}},
	}}}
	room.Tracks = []savedTrack{{Speaker: 2, Sound: []packet{{0, second, second}}}}
	room.EarlyTracks = slices.Clone(room.Tracks)
	saved := download{200, 7}
	brief := &life{Answers: []string{"201 b", "201 b"}, ID: "b", Opened: second, Ending: 6 * second, Part: saved, End: "200 version 1",
		Looks: []look{
			{20 * second, 21 * second, [3]int{200, 503, 0}, [3]download{saved, {Status: 503}}, "422 key_reused", "410 ended", "200 version 1"},
		}}
	return &record{To: 30 * second, Rooms: []*roomRecord{room}, Lives: []*life{brief},
		RoomCap: 2, Peak: &peak{Viewers: peakViewers, Rooms: peakRooms},
		TrackAsks: []trackAsk{{Bearer: "the host", Status: 200}, {Bearer: "a guest", Status: 403}},
		Openings:  []opening{{Status: 201}, {Status: 503, Explained: true}}}
}

// stall keeps one viewer's parts from the twentieth on back until a moment.
func stall(room *roomRecord, until moment) {
	for i := 20; i < 60; i++ {
		room.Watched[0][i].Got = max(room.Watched[0][i].Got, until)
	}
}

func failover(do, role string) []fault {
	return []fault{{From: 10 * second, To: 13 * second, Blows: []blow{{Do: do, Role: role}}}}
}

// liftMute has one side set the guest's mute, and another lift it.
func liftMute(room *roomRecord, setter, lifter int, set mutes) {
	room.Changes = room.Changes[:3]
	for i, by := range []int{setter, lifter} {
		e := event{Version: 4 + i, Speaker: 2, By: by, Seat: 1, Op: []string{"mute", "unmute"}[i], Mutes: []mutes{set, {}}[i]}
		if e.Operator = by == operator; e.Operator {
			e.By = host
		}
		at := moment(10+i) * second
		room.Changes = append(room.Changes, change{e.Op, by, 2, at, at + time.Millisecond, []answer{{Event: e}}})
	}
}

func TestAMuteMayBeLiftedByItsOwnSide(t *testing.T) {
	for sides, set := range map[[2]int]mutes{
		{2, 2}: {Self: true}, {host, host}: {Host: true}, {host, operator}: {Host: true}, {operator, operator}: {Operator: true},
	} {
		rec, v := faultless(), result{}
		liftMute(rec.Rooms[0], sides[0], sides[1], set)
		if checkOrder(rec, rec.Rooms[0], &v); len(v.Broken) > 0 {
			t.Errorf("a mute that is set and lifted by %v: %q", sides, v.Broken)
		}
	}
}

func TestOnlyASilentGuestMayTimeOutAndOnlyAfterAMinute(t *testing.T) {
	for name, c := range map[string]struct {
		silent, allowed bool
		seen            moment // by then a read shows the seat empty
	}{"silent": {true, true, 61 * second}, "talking": {false, false, 61 * second}, "too soon": {true, false, 59 * second}} {
		rec := faultless()
		room, after := rec.Rooms[0], seating{version: 7, invited: 1 << 2, seats: [9]seatState{{Speaker: host}}}
		if c.silent {
			room.Voices = room.Voices[:1]
		}
		room.Changes = append(room.Changes, change{"read", host, 0, c.seen, c.seen, []answer{{State: after.String()}}})
		for i := range room.Told {
			room.Told[i] = append(room.Told[i], event{Version: 7, Speaker: 2, Seat: 1, Op: "leave"})
		}
		got := judge(rec).Results
		if broken := slices.Concat(got["linearizable"].Broken, got["told"].Broken); (len(broken) == 0) != c.allowed {
			t.Errorf("%s: %q", name, broken)
		}
	}
}

func TestAnUpgradeKeepsAnOldMute(t *testing.T) {
	for lifter, allowed := range map[int]bool{host: true, 2: false} {
		rec, v := faultless(), result{}
		room := rec.Rooms[0]
		liftMute(room, operator, lifter, mutes{})
		room.OldBuild, rec.Upgraded, room.Changes[3].Answers[0].Event.Operator = true, 10500*time.Millisecond, false
		if checkOrder(rec, room, &v); (len(v.Broken) == 0) != allowed {
			t.Errorf("the operator's old mute, lifted by %d: %q", lifter, v.Broken)
		}
	}
}

func TestEachCheckCatchesWhatIsPlanted(t *testing.T) {
	type rec = *record
	type room = *roomRecord
	plants := map[string]map[string]func(rec, room){
		"saved": {
			"changed": func(_ rec, r room) { r.Watched[1][7].Sum++ },
			"lost":    func(_ rec, r room) { r.ReadBack = r.ReadBack[:58] },
			"probed":  func(_ rec, r room) { r.Probed = []part{{Index: 7, Sum: 8}} },
			"redated": func(_ rec, r room) { r.Watched[0][8].Captured += second },
			"apart":   func(_ rec, r room) { r.Segments[3].Joined = false },
		},
		"numbers": {
			"half":        func(_ rec, r room) { r.Segments[4].Half, r.Segments[4].Video[1] = true, 4*90000+48000 },
			"gap":         func(_ rec, r room) { r.Segments = slices.Delete(r.Segments, 4, 5) },
			"short sound": func(_ rec, r room) { r.Segments[4].Audio[1]-- },
			"backward":    func(_ rec, r room) { r.Segments[4].Captured -= second },
		},
		"overheard": {
			"backstage":   func(_ rec, r room) { r.Voices[2].Heard = []packet{{Sent: 20 * second}} },
			"muted video": func(_ rec, r room) { r.Voices[1].Seen = []picture{{packet: packet{Tone: 1, Sent: 20 * second}}} },
		},
		"first_segment": {
			"early": func(_ rec, r room) { r.Segments[0].Captured -= second },
			"late":  func(_ rec, r room) { r.Segments[0].Captured += second },
		},
		"decodes": {"undecodable": func(_ rec, r room) { r.Undecoded = "no" }},
		"aligned": {"old sound": func(_ rec, r room) { r.Segments[5].Tones = r.Segments[4].Tones }},
		"linearizable": {
			"stale read": func(_ rec, r room) {
				r.Changes = append(r.Changes, change{"read", host, 0, 11 * second, 12 * second, []answer{
					{State: seating{version: 3, invited: 1 << 2, seats: [9]seatState{{Speaker: host}, {Speaker: 2}}}.String()},
				}})
			},
			"the host lifts the operator's mute": func(_ rec, r room) { liftMute(r, operator, host, mutes{Operator: true}) },
			"the operator lifts a guest's own":   func(_ rec, r room) { liftMute(r, 2, operator, mutes{Self: true}) },
			"a guest lifts the host's":           func(_ rec, r room) { liftMute(r, host, 2, mutes{Host: true}) },
			"wrong seat":                         func(_ rec, r room) { r.Changes[2].Answers[0].Event.Seat++ },
			"wrong refusal":                      func(_ rec, r room) { r.Changes[3].Answers[0] = answer{Refusal: "409 not_seated"} },
			"out of turn":                        func(_ rec, r room) { r.Changes[0].Call, r.Changes[0].Return = 20*second, 21*second },
			"unanswered":                         func(_ rec, r room) { r.Changes[3].Answers = nil },
		},
		"one_answer": {"twice": func(_ rec, r room) { r.Changes[3].Answers[1].Event.Version++ }},
		"told": {
			"swapped":   func(_ rec, r room) { slices.Reverse(r.Told[1][1:3]) },
			"cut short": func(_ rec, r room) { r.Told[0] = r.Told[0][:3] },
			"invented":  func(_ rec, r room) { r.Told[0][3].Op = "kick" },
		},
		"change_delay": {"slow": func(_ rec, r room) { r.Changes[3].Return += 2 * second }},
		"absent": {"one frame, in an outage": func(c rec, r room) {
			c.Faults = []fault{{To: 30 * second, Outage: true}}
			r.Segments[10].Tones[secondPart] |= 1
		}},
		"present": {"a second missing": func(_ rec, r room) { r.Segments[5].Tones = [frames]uint32{} }},
		"unforwarded": {
			"sound":   func(_ rec, r room) { r.Voices[0].Heard = []packet{{0, 12 * second, 12 * second}} },
			"picture": func(_ rec, r room) { r.Voices[0].Seen[0].packet = packet{0, 12 * second, 12 * second} },
			"held back until the unmute": func(_ rec, r room) {
				r.Changes = append(r.Changes, change{"unmute", host, 2, 20 * second, 20 * second, []answer{{}}})
				r.Voices[0].Heard = []packet{{0, 19 * second, 21 * second}}
			},
		},
		"pictures": {
			"a broken chain":  func(_ rec, r room) { r.Voices[1].Seen = slices.Delete(r.Voices[1].Seen, 301, 302) },
			"a late keyframe": func(_ rec, r room) { r.Voices[1].Seen[300].Got += second },
		},
		"unmuted": {
			"slow":  func(_ rec, r room) { r.Voices[0].Seen = r.Voices[0].Seen[31:] },
			"never": func(_ rec, r room) { r.Voices[0].Seen = nil },
		},
		"calm": {"a fourth request": func(_ rec, r room) { r.Voices[1].Asked[3]-- }},
		"speakers": {"silent while control is out": func(c rec, r room) {
			c.Faults = failover("kill", "control")
			c.Faults[0].Outage = true
			r.Voices[1].Heard = slices.Delete(r.Voices[1].Heard, 550, 600)
		}},
		"live": {
			"stale edge": func(_ rec, r room) { r.Newcomers[0].StartsAt -= 2 * second },
			"old part":   func(_ rec, r room) { r.Watched[0][30].Captured -= 2 * second },
		},
		"hold": {
			"no fault":  func(_ rec, r room) { stall(r, 13*second) },
			"a drain":   func(c rec, r room) { c.Faults = failover("drain", "mixer"); stall(r, 13*second) },
			"a store":   func(c rec, r room) { c.Faults = failover("kill", "store"); stall(r, 13*second) },
			"too long":  func(c rec, r room) { c.Faults = failover("kill", "mixer"); stall(r, 16*second) },
			"skip":      func(_ rec, r room) { r.Watched[0] = slices.Delete(r.Watched[0], 9, 10) },
			"never end": func(_ rec, r room) { r.Watched[0] = r.Watched[0][:40] },
		},
		"capacity": {
			"overshoot": func(c rec, _ room) { c.Openings[1].Status = 201 },
			"unclear":   func(c rec, _ room) { c.Openings[1].Explained = false },
		},
		"cap": {"overshoot": func(c rec, _ room) { c.Lives = append(c.Lives, &life{ID: "c", Opened: 2 * second, Ending: 7 * second}) }},
		"recording": {
			"changed":    func(c rec, _ room) { c.Lives[0].Looks[0].Part[1] = download{200, 8} },
			"denied":     func(c rec, _ room) { c.Lives[0].Looks[0].Replay[1] = 404 },
			"at no edge": func(c rec, _ room) { c.Lives[0].Looks[0].Replay[0] = 503 },
		},
		"ended": {
			"reopened":  func(c rec, _ room) { c.Lives[0].Looks[0].Room = "200 version 0" },
			"forgotten": func(c rec, _ room) { c.Lives[0].Looks[0].Room = "404 not_found" },
			"another":   func(c rec, _ room) { c.Lives[0].Looks[0].Open = "201 c" },
		},
		"remembered":  {"forgotten": func(c rec, _ room) { c.Lives[0].Looks[0].End = "410 ended" }},
		"one_opening": {"refused and opened": func(c rec, _ room) { c.Lives[0].Answers[0] = "503 at_capacity" }},
		"kept": {"time left out in an outage": func(c rec, r room) {
			c.Faults = []fault{{To: 30 * second, Outage: true}}
			r.Segments = slices.Delete(r.Segments, 20, 21)
		}},
		"recorded": {"in a mixer's failover": func(c rec, r room) {
			c.Faults = failover("kill", "mixer")
			r.Segments[11].Tones = [frames]uint32{}
		}},
		"preserved": {
			"while a relay was cut off": func(c rec, r room) {
				c.Faults = failover("cut", "relay")
				r.Segments[11].Tones = [frames]uint32{}
			},
			"long before a relay's death": func(c rec, r room) {
				c.Faults = failover("kill", "relay")
				r.Segments[6].Tones = [frames]uint32{}
			},
			"not in a whole track": func(_ rec, r room) { r.WholeTracks = true },
		},
		"somewhere": {
			"in another speaker's quarantine": func(_ rec, r room) {
				r.Segments[11].Tones, r.Quarantine = [frames]uint32{}, []savedTrack{{Speaker: 2, Sound: r.Voices[1].Heard}}
			},
		},
		"track_absent": {
			"muted sound":     func(_ rec, r room) { r.Tracks[0].Sound = []packet{{0, 10*second + packetLength, 10 * second}} },
			"a muted picture": func(_ rec, r room) { r.Tracks[0].Pictures = []packet{{0, 11 * second, 11 * second}} },
			"after a kick": func(_ rec, r room) {
				r.Changes[3].Op, r.Tracks[0].Sound = "kick", []packet{{0, 29 * second, 29 * second}}
			},
			"video that was off": func(_ rec, r room) {
				r.Changes[3].Op, r.Tracks[0].Pictures = "video_off", []packet{{0, 11 * second, 11 * second}}
			},
			"another's sound": func(_ rec, r room) { r.Tracks[0].Speaker = host },
			"after the end": func(_ rec, r room) {
				r.Changes[3].Op, r.Changes[3].Speaker, r.Tracks[0].Sound = "end", 0, []packet{{0, 11 * second, 11 * second}}
			},
		},
		"in_step": {"late": func(_ rec, r room) { r.Tracks[0].Sound[0].Got += second / 2 }},
		"tracks_last": {
			"lost in a restart": func(_ rec, r room) { r.Tracks = nil },
			"unreadable":        func(_ rec, r room) { r.Unread = "no answer" },
			"twice":             func(_ rec, r room) { r.Tracks[0].Sound = slices.Repeat(r.Tracks[0].Sound, 2) },
		},
		"track_access": {
			"to a guest":       func(c rec, _ room) { c.TrackAsks[1].Status = 200 },
			"after a deletion": func(c rec, _ room) { c.TrackAsks[0].Deleted = true },
			"denied":           func(c rec, _ room) { c.TrackAsks[0].Status = 404 },
		},
		"peak": {
			"a viewer short": func(c rec, _ room) { c.Peak.Viewers-- },
			"a room short":   func(c rec, _ room) { c.Peak.Rooms-- },
		},
		"hooked": {
			"a gap":     func(_ rec, r room) { r.Hooked[0].Events = slices.Delete(r.Hooked[0].Events, 1, 2) },
			"cut short": func(_ rec, r room) { r.Hooked = []delivery{{Opened: true, Events: r.Hooked[0].Events[:3]}} },
		},
		"completed": {
			"never":     func(_ rec, r room) { r.Hooked = r.Hooked[:2] },
			"too short": func(_ rec, r room) { r.Hooked[2].Recorded.Segments-- },
			"too soon":  func(_ rec, r room) { slices.Reverse(r.Hooked[1:]) },
		},
		"renditions": {
			"undecodable": func(_ rec, r room) { r.Renditions[0].Undecoded = "no" },
			"empty":       func(_ rec, r room) { clear(r.Renditions[0].Segments[10:]) },
		},
		"all_absent": {"one frame": func(_ rec, r room) { r.Renditions[0].Segments[11].Tones[frames-1] |= 1 }},
		"messages": {
			"lost":    func(_ rec, r room) { r.Messages["1/"] = nil },
			"twice":   func(_ rec, r room) { r.Messages["1/"] = slices.Repeat(r.Messages["1/"], 2) },
			"changed": func(_ rec, r room) { r.Messages["1/"][0].Data += "x" },
			"early":   func(_ rec, r room) { r.Messages["1/"][0].Time = 19.9 },
		},
		"layouts": {"an older one": func(_ rec, r room) { r.Renditions[0].Segments[25].Layouts[3] = 0 }},
		"tiles": {
			"shown when off":      func(_ rec, r room) { r.Changes[3].Op, r.Changes[3].By, r.Segments[11].Colors[0] = "video_off", 2, 1 },
			"held too long":       func(_ rec, r room) { r.Voices[1].Dark = []span{{second, 6 * second}} },
			"large for no reason": func(_ rec, r room) { r.Segments[3].Large[0] = 1 },
			"a small spotlight":   func(_ rec, r room) { r.Changes[3].Op, r.Segments[11].Colors[0] = "spotlight", 1|1<<hostTone },
		},
		"slots": {
			"another's name":     func(_ rec, r room) { r.Voices[0].Slots[0].Stints[1].CSRC = 3 },
			"another seat":       func(_ rec, r room) { r.Voices[0].Slots[0].Number = 1 },
			"no keyframe":        func(_ rec, r room) { r.Voices[0].Slots[0].Stints[1].Key = false },
			"numbers jump":       func(_ rec, r room) { r.Voices[0].Slots[0].Stints[1].First.Sequence = 900 },
			"timestamps jump":    func(_ rec, r room) { r.Voices[0].Slots[0].Stints[1].First.Timestamp += 900000 },
			"timestamps go back": func(_ rec, r room) { r.Voices[0].Slots[0].Stints[1].First.Timestamp = 90000 },
		},
		"video_absent":  {"one frame": func(_ rec, r room) { r.Segments[10].Colors[secondPart] |= 1 }},
		"video_present": {"a second missing": func(_ rec, r room) { r.Segments[5].Colors = [frames]uint32{} }},
	}
	for _, check := range checks {
		faultless, v := faultless, result{}
		if check.name == "overheard" || check.name == "first_segment" {
			faultless = faultlessShow
		}
		if check.run(faultless(), &v); len(v.Broken) > 0 || v.Checked == 0 || len(plants[check.name]) == 0 {
			t.Errorf("%s must pass a faultless record, and have a violation planted: %+v", check.name, v)
		}
		for name, plant := range plants[check.name] {
			rec, v := faultless(), result{}
			plant(rec, rec.Rooms[0])
			if check.run(rec, &v); len(v.Broken) == 0 {
				t.Errorf("%s misses %q", check.name, name)
			}
		}
	}
}

func TestOnlyItsOwnFailoverExcusesASlowJoin(t *testing.T) {
	const slow, never = 31, 150 // pictures that are lost
	for name, c := range map[string]struct {
		do, node, op string
		at           moment
		lost         int
		excused      bool
	}{
		"its relay":                     {"kill", "relay-0", "join", second, never, true},
		"its relay, drained":            {"drain", "relay-0", "join", second, slow, false},
		"its relay, when already late":  {"kill", "relay-0", "join", 3 * second, slow, false},
		"its relay, long before":        {"kill", "relay-0", "join", -9 * second, slow, false},
		"a relay that it had left":      {"kill", "relay-1", "join", second, slow, false},
		"a relay that it gets later":    {"kill", "relay-2", "join", second, slow, false},
		"the leader":                    {"pause", "control-0", "join", second, never, true},
		"the offer's node":              {"cut", "control-1", "join", 0, slow, true},
		"the offer's node, for 10 s":    {"cut", "control-1", "join", 0, never, false},
		"the offer's node, afterwards":  {"cut", "control-1", "join", 2 * second, slow, false},
		"the offer's node, and no join": {"cut", "control-1", "unmute", 0, slow, false},
		"another control node":          {"cut", "control-2", "join", 0, slow, false},
	} {
		rec, v := faultless(), result{}
		room := rec.Rooms[0]
		rec.Faults = []fault{{From: c.at, To: c.at + faultLength, Blows: []blow{{Do: c.do, Node: c.node}}, Leader: "control-0"}}
		room.Relays = []posting{{-20 * second, "relay-1"}, {-10 * second, "relay-0"}, {9 * second, "relay-2"}}
		room.Changes[2].Op, room.Voices[1].Offers = c.op, []offer{{0, second, "control-1"}}
		room.Voices[0].Seen = room.Voices[0].Seen[c.lost:]
		if checkUnmuted(rec, &v); (len(v.Broken) == 0) != c.excused {
			t.Errorf("a fault on %s: excused should be %v, and the findings are %q", name, c.excused, v.Broken)
		}
	}
}

// The quietest guest who matters is one who sounds for a single packet, in the middle of a frame.
func TestOnePacketIsHeardAndNoOtherTone(t *testing.T) {
	for tone := range guestTones {
		samples := make([]int16, sampleRate/frames)
		for i, b := range hum(tone, second, 1) {
			size := (int16(^b&0xf)<<3+0x84)<<(^b>>4&7) - 0x84
			samples[190+i] = size * (int16(b>>7)*2 - 1)
		}
		if got := tonesIn(samples); got != 1<<tone {
			t.Errorf("tone %d is heard as %032b", tone, got)
		}
	}
}

func TestAFailedDownloadFailsTheRunAndIsNotTakenForALoss(t *testing.T) {
	rec := faultless()
	room := rec.Rooms[0]
	room.Tracks, room.WholeTracks, room.Unread = nil, true, "no answer"
	results := judge(rec).Results
	if found := results["tracks_last"].Broken; len(found) != 1 || !strings.Contains(found[0], room.Unread) {
		t.Errorf("tracks_last finds %q, want only the failed download", found)
	}
	if found := results["preserved"]; found.Checked != 0 {
		t.Errorf("preserved judges a room that it could not read: %+v", found)
	}
}

func TestQuarantinedSpeechIsSomewhereAndIsNotPreserved(t *testing.T) {
	rec := faultless()
	room := rec.Rooms[0]
	room.Segments[11].Tones, room.Quarantine = [frames]uint32{}, []savedTrack{{Speaker: host, Sound: room.Voices[1].Heard}}
	if results := judge(rec).Results; results["preserved"].Broken == nil || results["somewhere"].Broken != nil {
		t.Errorf("preserved finds %q, and somewhere %q", results["preserved"].Broken, results["somewhere"].Broken)
	}
}
