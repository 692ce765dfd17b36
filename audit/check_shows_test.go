package main

import (
	"slices"
	"testing"
)

// faultlessShow is the record of a show with a change in each second. Speaker 2 is backstage from 9 s, and 4 has no video from 10 s.
func faultlessShow() *record {
	room := &roomRecord{Show: true, Segments: []segment{{Captured: 8 * second}, {Captured: 12 * second}}}
	room.Voices = []*voice{{Speaker: host, Tone: hostTone}, {Speaker: 2}, {Speaker: 4, Tone: 1}}
	state := firstCast
	for i, c := range []change{
		{Op: "invite", By: host}, {Op: "invite", By: host}, {Op: "invite", By: host}, {Op: "promote", By: host, Speaker: 3},
		{Op: "join", By: host, Speaker: host}, {Op: "join", By: 2, Speaker: 2}, {Op: "join", By: 4, Speaker: 4},
		{Op: "demote", By: host, Speaker: 2}, {Op: "go_live", By: host},
		{Op: "backstage", By: host, Speaker: 2}, {Op: "mute_video", By: host, Speaker: 4},
		{Op: "hand_over", By: host, Speaker: 2}, {Op: "ban", By: 2, Speaker: host},
	} {
		var events []event
		state, events = state.apply(c)
		c.Call, c.Return, c.Answers = moment(i)*second, moment(i)*second+packetLength, []answer{{Event: events[len(events)-1]}}
		room.Changes, room.Told[0], room.Told[1] = append(room.Changes, c), append(room.Told[0], events...), append(room.Told[1], events...)
	}
	return &record{Drill: "shows", Rooms: []*roomRecord{room}}
}

func TestWhatIsPlantedInAShowIsCaught(t *testing.T) {
	const late = 20 * second
	grant := func(op string, by, speaker int) func(*roomRecord) {
		return func(r *roomRecord) { r.Changes = append(r.Changes, change{op, by, speaker, late, late, []answer{{}}}) }
	}
	for name, c := range map[string]struct {
		check string
		plant func(*roomRecord)
	}{
		"a former host gets the tracks":     {"linearizable", grant("read_tracks", host, 0)},
		"a demoted moderator gets the bans": {"linearizable", grant("read_bans", 3, 0)},
		"a banned user gets a token":        {"linearizable", grant("read_pass", 2, host)},
		"a ban's kick is not told": {"told", func(r *roomRecord) {
			r.Told[0] = slices.DeleteFunc(r.Told[0], func(e event) bool { return e.Op == "kick" })
		}},
		"backstage in the feed":    {"absent", func(r *roomRecord) { r.Segments[1].Tones[0] = 1 }},
		"backstage in a track":     {"track_absent", func(r *roomRecord) { r.Tracks = []savedTrack{{2, []packet{{Sent: late}}, nil}} }},
		"the rehearsal in a track": {"track_absent", func(r *roomRecord) { r.Tracks = []savedTrack{{2, []packet{{Sent: 7 * second}}, nil}} }},
		"muted video in a track":   {"track_absent", func(r *roomRecord) { r.Tracks = []savedTrack{{4, nil, []packet{{1, late, late}}}} }},
	} {
		rec := faultlessShow()
		before := judge(rec).Results[c.check].Broken
		if c.plant(rec.Rooms[0]); before != nil || judge(rec).Results[c.check].Broken == nil {
			t.Errorf("%s is not what breaks %s: %q", name, c.check, before)
		}
	}
}

func TestTheLossOfEveryFolderExcusesOnlyWhatCouldNotBeSaved(t *testing.T) {
	for name, c := range map[string]struct {
		relays, missing int
		watched         moment
		excused         bool
	}{
		"the last second":          {3, 19, 19 * second, true},
		"a relay keeps its folder": {2, 19, 19 * second, false},
		"it was announced":         {3, 19, 20 * second, false},
		"an earlier second":        {3, 17, 17 * second, false},
		"a later second":           {3, 25, 19 * second, false},
	} {
		rec, v := faultless(), result{}
		wipes := append(slices.Repeat([]blow{{Do: "wipe", Role: "relay"}}, c.relays), slices.Repeat([]blow{{Do: "wipe", Role: "mixer"}}, 3)...)
		rec.Faults = []fault{
			{From: 20 * second, To: 22 * second, Blows: []blow{{Do: "kill", Role: "store"}}},
			{From: 20*second + 30*packetLength, To: 22 * second, Blows: wipes},
		}
		room := rec.Rooms[0]
		room.Segments[c.missing].Tones, room.Watched = [frames]uint32{}, [2][]part{{{Captured: c.watched, Got: 20 * second}}}
		if checkRecorded(rec, room, &v); (v.Broken == nil) != c.excused {
			t.Errorf("%s: excused should be %v, and the findings are %q", name, c.excused, v.Broken)
		}
	}
}
