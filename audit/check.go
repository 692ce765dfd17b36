package main

import (
	"errors"
	"fmt"
	"log"
	"time"
)

// A verdict counts what one check looked at, and keeps what it found.
type verdict struct {
	checked int
	broken  []string
	figure  string
	room    string
	worst   time.Duration
}

func (v *verdict) require(ok bool, format string, args ...any) {
	if v.checked++; !ok {
		v.broken = append(v.broken, v.room+fmt.Sprintf(format, args...))
	}
}

// measure keeps the worst of a check's figure.
func (v *verdict) measure(what string, d time.Duration) {
	if d >= v.worst {
		v.worst, v.figure = d, fmt.Sprint(what, " ", d.Round(time.Millisecond))
	}
}

func clock(at moment) string { return fmt.Sprintf("%.2fs", at.Seconds()) }

var checks = []struct {
	name string
	run  func(*record, *verdict)
}{
	{"saved", eachRoom(checkSaved)},
	{"numbers", eachRoom(checkNumbers)},
	{"content", eachRoom(checkContent)},
	{"linearizable", eachRoom(checkLinearizable)},
	{"one_answer", eachRoom(checkOneAnswer)},
	{"told", eachRoom(checkTold)},
	{"change_delay", checkChangeDelay},
	{"absent", eachRoom(checkAbsent)},
	{"present", eachRoom(checkPresent)},
	{"unforwarded", eachRoom(checkUnforwarded)},
	{"speakers", eachRoom(checkSpeakers)},
	{"pictures", eachRoom(checkPictures)},
	{"unmuted", checkUnmuted},
	{"calm", eachRoom(checkCalm)},
	{"live", eachRoom(checkLive)},
	{"hold", eachRoom(checkHold)},
	{"capacity", checkCapacity},
	{"cap", eachLife(checkCap)},
	{"recording", eachLife(checkRecording)},
	{"ended", eachLife(checkEnded)},
	{"remembered", eachLife(checkRemembered)},
	{"one_opening", eachLife(checkOneOpening)},
	{"claims", checkClaims},
}

func eachRoom(check func(*record, *roomRecord, *verdict)) func(*record, *verdict) {
	return func(rec *record, v *verdict) {
		for _, room := range rec.Rooms {
			v.room = "room " + room.ID + ": "
			check(rec, room, v)
		}
	}
}

// report prints every verdict. A check that had nothing to look at fails, and so does a run on a starved machine.
func report(rec *record) (err error) {
	for _, check := range checks {
		var v verdict
		check.run(rec, &v)
		log.Printf("%-13s %7d checked %5d broken  %s", check.name, v.checked, len(v.broken), v.figure)
		for _, finding := range v.broken[:min(5, len(v.broken))] {
			log.Print("    ", finding)
		}
		if len(v.broken) > 0 || v.checked == 0 {
			err = errors.Join(err, fmt.Errorf("%s did not hold", check.name))
		}
	}
	lag := p99(rec.Lag)
	log.Printf("The audit's own lag was %v at p99. Its clock began at %s.", lag.Round(100*time.Microsecond), began.Format("15:04:05.000"))
	if lag > 20*time.Millisecond {
		err = errors.Join(err, errors.New("the machine was starved, so what is said of delays is invalid; what is said of safety stands"))
	}
	return err
}

func checkCapacity(rec *record, v *verdict) {
	rooms := len(rec.Rooms)
	for _, o := range rec.Openings {
		if o.Status == 201 {
			rooms++
			continue
		}
		v.require(o.Status == 503 && o.Explained && o.Took <= time.Second, "an unclear or slow refusal: %+v", o)
		v.measure("slowest refusal", o.Took)
	}
	v.require(rooms <= rec.RoomCap && 10*rooms >= 9*rec.RoomCap, "%d rooms were admitted under a cap of %d", rooms, rec.RoomCap)
}

func checkClaims(rec *record, v *verdict) {
	for _, c := range rec.Claims {
		v.require(c.Got == c.Want, "%s: got %s, want %s", c.Says, c.Got, c.Want)
	}
}
