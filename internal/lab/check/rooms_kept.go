package check

import (
	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/lab/report"
	"kiteline.dev/kiteline/internal/rtc"
)

// This file works out the report's rooms_kept, for which each room is judged as if it were the run's only one.

// pathShares has the percentages of a group's frames that must get through on each path, and how many frames that needs.
var pathShares = map[path]struct {
	percent [rtc.Kinds]int
	least   int
}{
	goodToGood: {groupShare, 1}, poorToGood: {poorShare, floorFrames}, goodToPoor: {poorShare, floorFrames},
	goodToFeed: {groupShare, 1}, poorToFeed: {poorShare, floorFrames}, longToFeed: {longShare, floorFrames},
}

// falls reports whether the frames of a kind on a path miss the percentage that is promised there.
func (p path) falls(kind rtc.Kind, s share) bool {
	promised := pathShares[p]
	return s.due >= promised.least && s.under(promised.percent[kind])
}

// judgeRoomP99 applies a 99th percentile to each room alone, given how many cases each had, and those that missed the limit.
func (j *judgment) judgeRoomP99(cases map[string]int, stragglers []straggler) {
	missed := map[string]int{}
	for _, s := range stragglers {
		missed[s.room]++
	}
	for room, count := range missed {
		j.brokenAlone[room] = j.brokenAlone[room] || overP99(count, cases[room])
	}
}

// countRoomsKept must come after every promise has been judged. A breach of the whole cell's, such as too much signaling, is no room's.
func (j *judgment) countRoomsKept() {
	for key, shares := range j.roomPaths {
		for kind, s := range shares {
			j.brokenAlone[key.name] = j.brokenAlone[key.name] || key.path.falls(rtc.Kind(kind), s)
		}
	}
	for _, p := range j.verdicts {
		for _, b := range p.Breaches {
			if b.Clause == orderQuick.says || b.Clause == orderReach.says {
				continue // These are percentiles of the whole run.
			}
			for room := range b.Rooms {
				j.brokenAlone[room] = true
			}
		}
	}
	var judged, broken int
	for _, r := range j.Rooms {
		if j.brokenAlone[r.Name] {
			broken++
		}
		if j.brokenAlone[r.Name] || r.Opening.Outcome == record.Done {
			judged++
		}
	}
	addRoomsKept(j.report, judged, broken)
}

// addRoomsKept counts more rooms in a report.
func addRoomsKept(r *report.Report, judged, broken int) {
	r.RoomsJudged, r.RoomsBroken = r.RoomsJudged+judged, r.RoomsBroken+broken
	r.RoomsKept = ShareKept(r.RoomsJudged, r.RoomsBroken)
}

// ShareKept returns the share of some rooms that broke no promise. It is rounded down, so that it is 1 only if every room was kept.
func ShareKept(judged, broken int) float64 {
	const parts = 100_000
	return float64((judged-broken)*parts/max(1, judged)) / parts
}
