package record

import (
	"time"

	"kiteline.dev/kiteline/internal/lab/scenario"
)

// An Audience is the record of those viewers of one room that one process played.
//
// It keeps the story of each viewer that met any trouble, and only sums over the rest.
type Audience struct {
	Room  string // the Name of the room
	Class scenario.Class
	// Shared says that other processes watch the room too, so the fingerprints must be kept for comparison.
	Shared bool

	Running Time // when the playlist was first seen to span its hold-back, or Never
	Left    Time // when the last viewer, or the probe, stopped
	Edges   []string

	Viewers      int             // how many started, the probe aside
	Watched      time.Duration   // the time that they spent, within the judged time
	FirstPicture Histogram       // of those that arrived within it
	Behind       []time.Duration // the farthest that any was behind capture, in each judged second
	Peak         Excursion       // the farthest that any of them was behind without making an excursion
	Troubled     []Viewer

	Files       map[File]*Copies
	Replay      []int  // the numbers of the segments in the replay playlist after the restart, in order
	ReadBack    bool   // whether this audience read the feed back
	Misnumbered []Note // what was wrong with the numbers in any playlist
}

// A Viewer is the story of one viewer.
type Viewer struct {
	Number       int // 0 is the probe
	Stay         Span
	FirstPicture Time    // or Never
	Visits       []Visit // the edges that it used
	Stalls       []Span  // when it had nothing to play
	Excursions   []Excursion
	Jumps        []Jump
}

// A Visit says that a client used a node from some time on.
type Visit struct {
	At   Time
	Node string
}

// An Excursion is a time in which a viewer was too far behind capture, and how far at worst.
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
	Segment int // -1 for the initialization section
	Part    int // Whole for a segment
}

// Whole stands for all the parts of a segment.
const Whole = -1

// Copies is what clients got when they asked for one announced file.
type Copies struct {
	Seen Time // when a viewer first saw it announced
	// Prints holds the first copy that came with each different fingerprint, so more than one is one too many.
	Prints []Print
	// Lost says why it could not be read back after the restart.
	Lost string
}

// A Print is the fingerprint of a copy, with where and when that copy was got.
type Print struct {
	Hash uint64
	Edge string
	At   Time
}

// A Note is something wrong that a client noticed by itself.
type Note struct {
	At   Time
	What string
}
