package main

import (
	"slices"
	"strings"
	"time"
)

func eachLife(check func(*record, *life, *result)) func(*record, *result) {
	return func(rec *record, v *result) {
		for _, l := range rec.Lives {
			v.room = "room " + l.ID + ": "
			check(rec, l, v)
		}
	}
}

// checkCap counts the rooms that were open beyond doubt as each brief one was admitted. No fault excuses it.
func checkCap(rec *record, l *life, v *result) {
	if l.ID == "" {
		return
	}
	open := 0
	if l.Opened > rec.From {
		open = len(rec.Rooms)
	}
	for _, other := range rec.Lives {
		if other.Opened <= l.Opened && l.Opened < other.Ending {
			open++
		}
	}
	v.require(open <= rec.RoomCap, "it made %d rooms at %s, under a cap of %d", open, clock(l.Opened), rec.RoomCap)
}

// checkRecording wants an ended room's recording unchanged and never denied, and at some edge unless there is an outage.
func checkRecording(rec *record, l *life, v *result) {
	for _, k := range l.Looks {
		for edge, got := range k.Part {
			v.require(got == l.Part || got.Status == 0 || got.Status >= 500, "edge %d gave %v for the part %v at %s",
				edge, got, l.Part, clock(k.From))
		}
		v.require(!slices.Contains(k.Replay[:], 404), "its replay was denied at %s: %v", clock(k.From), k.Replay)
		_, electing := rec.excuse(k.From-faultLength, k.To, "control")
		v.require(slices.Contains(k.Replay[:], 200) && slices.Contains(k.Part[:], l.Part) || electing || rec.inOutage(k.From, k.To),
			"no edge served it at %s: %v %v", clock(k.From), k.Replay, k.Part)
	}
}

// checkEnded wants an ended room to stay so, and known, although the key that opened it is tried again and again.
func checkEnded(_ *record, l *life, v *result) {
	for _, k := range l.Looks {
		v.require(k.Open == "" || k.Open == "201 "+l.ID || strings.HasSuffix(k.Open, " key_reused"),
			"its key got %q at %s", k.Open, clock(k.From))
		v.require(k.Room == "" || strings.HasSuffix(k.Room, " ended"), "a read got %q at %s", k.Room, clock(k.From))
	}
}

// checkRemembered wants the key that ended a room to get the same answer for a minute.
func checkRemembered(_ *record, l *life, v *result) {
	for _, k := range l.Looks {
		if k.End != "" && k.To < l.Ending+time.Minute {
			v.require(k.End == l.End, "its end got %q, and %s later %q", l.End, clock(k.From-l.Ending), k.End)
		}
	}
}

// checkOneOpening wants no room opened under a key that was refused: nobody would know of it, or ever end it.
func checkOneOpening(_ *record, l *life, v *result) {
	for _, a := range l.Answers[min(1, len(l.Answers)):] {
		v.require(a == l.Answers[0], "one key got two answers: %q", l.Answers)
	}
}
