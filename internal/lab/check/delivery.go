package check

import (
	"fmt"

	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/lab/report"
	"kiteline.dev/kiteline/internal/lab/scenario"
	"kiteline.dev/kiteline/internal/rtc"
)

// This file adds up the frames that missed, for speaker_delay and mix_complete alike.

// floorFrames is how many frames a floor needs before it applies.
const floorFrames = 200

// Percentages of the frames that count, which must get through.
var (
	groupShare   = [rtc.Kinds]int{99, 99}
	speakerShare = [rtc.Kinds]int{95, 95}
	poorShare    = [rtc.Kinds]int{rtc.Audio: 80, rtc.Video: 50}
	longShare    = [rtc.Kinds]int{rtc.Audio: 90, rtc.Video: 50}
)

// A share counts the frames of one kind that were due somewhere, and those that missed.
type share struct {
	due, missed, excused int
	// worst is the longest run of misses, to start looking from.
	worst struct {
		record.Span
		room *roomTally
		flow *flow
	}
}

func (s *share) add(other share) {
	if other.missed > 0 && (s.missed == 0 || other.worst.Length() > s.worst.Length()) {
		s.worst = other.worst
	}
	s.due, s.missed, s.excused = s.due+other.due, s.missed+other.missed, s.excused+other.excused
}

func (s share) under(percent int) bool { return (s.due-s.missed)*100 < s.due*percent }

func (s share) String() string {
	to := "the feed"
	r, f := s.worst.room, s.worst.flow
	if f.To != theFeed {
		to = fmt.Sprint("speaker ", r.Speakers[f.To].ID)
	}
	return fmt.Sprintf("%d of %d missed (%.2f%% got through); the longest run was %s from speaker %d to %s in %s",
		s.missed, s.due, 100-100*float64(s.missed)/float64(s.due), brief(s.worst.Length()), r.Speakers[f.From].ID, to, r.Name)
}

// shares weighs a flow's frames, leaving out those captured at excused times.
func (j *judgment) shares(r *roomTally, f *flow, troubles record.Spans, excused []record.Span) (shares [rtc.Kinds]share) {
	judged := r.counted(f, j.judged, troubles).Without(excused...)
	for kind := range shares {
		s := &shares[kind]
		s.due, _ = r.Speakers[f.From].Sent[kind].within(judged)
		s.missed, s.worst.Span = f.Missed[kind].within(judged.Without(f.forgiven(kind, troubles)...))
		all, _ := f.Missed[kind].within(record.Spans{j.judged})
		s.due = max(s.due, s.missed) // Each set spaces its own runs evenly, so they may differ by a frame at an edge.
		s.excused = all - s.missed
		s.worst.room, s.worst.flow = r, f
	}
	return shares
}

// A path is a kind of flow: from a class of link to another, or to the feed.
type path struct {
	from, to scenario.Class
	toFeed   bool
	long     bool // from a long link
}

var (
	goodToGood = path{from: scenario.Good, to: scenario.Good}
	goodToPoor = path{from: scenario.Good, to: scenario.Poor}
	poorToGood = path{from: scenario.Poor, to: scenario.Good}
	goodToFeed = path{from: scenario.Good, toFeed: true}
	poorToFeed = path{from: scenario.Poor, toFeed: true}
	longToFeed = path{from: scenario.Worse, toFeed: true, long: true}
)

func (p path) String() string {
	if p.long {
		return "long to feed"
	}
	if p.toFeed {
		return fmt.Sprintf("%v to feed", p.from)
	}
	return fmt.Sprintf("%v to %v", p.from, p.to)
}

func (r *roomTally) path(f *flow) path {
	if f.To == theFeed {
		return path{from: r.Speakers[f.From].Class, toFeed: true, long: r.Speakers[f.From].Long}
	}
	return path{from: r.Speakers[f.From].Class, to: r.Speakers[f.To].Class}
}

// A namedPath is what frames are added up over: a path in one group, or in one room.
type namedPath struct {
	name string
	path path
}

type pathSums map[namedPath][rtc.Kinds]share

func (all pathSums) add(key namedPath, shares [rtc.Kinds]share) {
	sums := all[key]
	for kind, s := range shares {
		sums[kind].add(s)
	}
	all[key] = sums
}

func (j *judgment) addToPath(r *roomTally, f *flow, shares [rtc.Kinds]share) {
	j.paths.add(namedPath{r.Group, r.path(f)}, shares)
	j.roomPaths.add(namedPath{r.Name, r.path(f)}, shares)
}

// judgePath holds every group's frames on a path to the percentage that is promised there.
func (j *judgment) judgePath(c clause, p path) {
	for i, g := range j.run.Scenario.Rooms {
		shares, used := j.paths[namedPath{g.Name, p}]
		if !used {
			continue
		}
		for kind := range rtc.Kind(rtc.Kinds) {
			s := shares[kind]
			j.report.Groups[i].Delivery = append(j.report.Groups[i].Delivery,
				report.Delivery{Path: p.String(), Kind: kind.String(), Due: s.due, Missed: s.missed, Excused: s.excused})
			j.checked(c, 1)
			j.excused(c, s.excused)
			if p.falls(kind, s) {
				j.broken(c, "", s.worst.From, "group %s, %v from %v: %v", g.Name, kind, p, s)
			}
		}
	}
}

// judgeFloor holds one speaker's frames to a percentage.
func (j *judgment) judgeFloor(c clause, r *roomTally, speaker int, role string, shares [rtc.Kinds]share, percent [rtc.Kinds]int) {
	for kind, s := range shares {
		if s.due < floorFrames {
			continue
		}
		j.checked(c, 1)
		if s.under(percent[kind]) {
			j.broken(c, r.Name, s.worst.From, "speaker %d %s, %s: %v", r.Speakers[speaker].ID, role, rtc.Kind(kind), s)
		}
	}
}
