package record

import (
	"fmt"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/lab/scenario"
)

// An Audience is the record of those viewers of one room that one process played.
//
// It keeps the story of each viewer that met any trouble, and only sums over the rest.
type Audience struct {
	Room  string         // the Name of the room
	Class scenario.Class // of the link of every viewer but the probe, whose link is perfect
	// Shared says that other processes watch the room too, so the fingerprints must be kept for comparison.
	Shared bool
	Probed bool // the room's probe was among these viewers

	Running Time             // when the playlist was first seen to span its hold-back, or Never
	Used    map[string]Spans // when any viewer was at each edge
	Failure string           // the last error of any request

	Watched time.Duration // the judged time that all viewers but the probe spent

	// These are about the probe and the viewers on good links.
	Viewers      int
	FirstPicture Histogram // of those that arrived within it
	Behind       Peaks     // how far any was behind capture
	Peak         Excursion // the farthest that any was behind, then, without making an excursion
	Troubled     []Viewer

	Files  map[File]*Copies
	Replay *Replay // nil unless this audience read the feed back
}

// AddVisits notes which edges a viewer used during its stay.
func (a *Audience) AddVisits(v *Viewer) {
	if a.Used == nil {
		a.Used = map[string]Spans{}
	}
	until := v.Stay.To
	for _, visit := range slices.Backward(v.Visits) {
		a.Used[visit.Node], until = Union(append(a.Used[visit.Node], Span{visit.At, until})...), visit.At
	}
}

// The distances at which a viewer's story is worth keeping, because a promise speaks of them.
const (
	MaxFirstPicture = 2 * time.Second
	MaxBehind       = 4 * time.Second
)

// A Viewer is the story of one viewer.
type Viewer struct {
	Number       int // 0 is the probe
	Stay         Span
	FirstPicture Time    // or Never
	Visits       []Visit // the edges that it used
	Stalls       []Span  // when it had nothing to play
	Excursions   []Excursion
	Jumps        []Jump
	Failure      string // why it last left an edge
}

// Troubled reports whether the story holds anything that a promise could object to.
func (v *Viewer) Troubled() bool {
	return min(v.FirstPicture, v.Stay.To)-v.Stay.From > MaxFirstPicture || len(v.Stalls)+len(v.Excursions)+len(v.Jumps) > 0
}

// A Visit says that a client used a node from some time on.
type Visit struct {
	At   Time
	Node string
}

// visit adds a visit, unless the node is that of the last one.
func visit(visits []Visit, at Time, node string) []Visit {
	if len(visits) > 0 && visits[len(visits)-1].Node == node {
		return visits
	}
	return append(visits, Visit{at, node})
}

// Visited reports whether, by the visits of one client, it used the node at any time in span.
func Visited(visits []Visit, node string, span Span) bool {
	for i, v := range visits {
		if v.Node == node && v.At <= span.To && (i == len(visits)-1 || visits[i+1].At >= span.From) {
			return true
		}
	}
	return false
}

// An Excursion is a time in which a viewer was more than MaxBehind behind capture, and how far at worst.
type Excursion struct {
	Span
	Behind time.Duration
}

// A Jump is a break in the capture time of what a viewer showed. It is negative if the picture went backward.
type Jump struct {
	At Time
	By time.Duration
}

// A File is a segment, a part or the initialization section of a feed.
type File struct {
	Segment int
	Part    int // Whole for a segment
}

// Whole stands for all the parts of a segment.
const Whole = -1

// Init is the initialization section.
var Init = File{-1, Whole}

func (f File) String() string {
	switch {
	case f == Init:
		return "the initialization section"
	case f.Part == Whole:
		return fmt.Sprintf("segment %d", f.Segment)
	}
	return fmt.Sprintf("part %d.%d", f.Segment, f.Part)
}

// Copies is what clients got when they asked for one announced file.
type Copies struct {
	Seen Time // when a viewer first saw it announced
	// Prints holds the first copy that came with each different fingerprint, so a second is one too many.
	Prints []Print
	// Lost says why it could not be read back after the restart.
	Lost string
}

// A Print is the fingerprint of a copy, with where and when that copy was got.
type Print struct {
	Hash   uint64
	Source string
	At     Time
}

// Add notes a copy.
func (c *Copies) Add(p Print) {
	if !slices.ContainsFunc(c.Prints, func(known Print) bool { return known.Hash == p.Hash }) {
		c.Prints = append(c.Prints, p)
	}
}

// Replay is what a room's replay playlist held after the restart.
type Replay struct {
	First, Count int    // of its segments
	Failure      string // why it could not be had
}
