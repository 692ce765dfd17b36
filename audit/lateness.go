package main

import (
	"slices"
	"time"
)

// A lateness is a moment at which a check missed its limit by some time, though the media of that moment is saved.
// It is a finding like any other. The outcome lists it so that a reader can hold it against what the machine was doing then.
type lateness struct {
	At moment
	By time.Duration
}

// blameTime notes that a finding consists of nothing but some lateness.
func (v *result) blameTime(late []lateness) {
	if len(late) > 0 {
		v.Late, v.OnlyLate = slices.Concat(v.Late, late), v.OnlyLate+1
	}
}

// longestHole is how much of a speaker the recording must not lack at a stretch.
const longestHole = 500 * time.Millisecond

// requireNoHole wants the recording never to lack a speaker for longestHole between two moments. The format gets the longest hole's
// length, the speaker, the hole's end and the room's note. A hole is only lateness if their track lacks less than longestHole of it in all:
// the mix left out what came late.
func (v *result) requireNoHole(room *roomRecord, speaker int, during span, lacks func(at moment) bool, format string) {
	tracked := map[moment]bool{}
	sound, _ := inTracks(room.Tracks, speaker)
	for at := range sound {
		tracked[at/frameLength] = true
	}
	var hole, longest, unsaved, longestUnsaved time.Duration
	var until moment
	var late []lateness
	for at := during.From; at < during.To; at += frameLength {
		if hole, unsaved = hole+frameLength, unsaved+frameLength; !lacks(at) {
			hole, unsaved = 0, 0
		} else if tracked[at/frameLength] {
			unsaved -= frameLength
		}
		if longestUnsaved = max(longestUnsaved, unsaved); hole > longest {
			longest, until = hole, at
		}
		if hole >= longestHole {
			late = append(late, lateness{at, hole - longestHole + frameLength})
		}
	}
	v.require(longest < longestHole, format, longest.Round(100*time.Millisecond), speaker, clock(until), room.Note)
	v.measure("longest hole", longest)
	if longestUnsaved < longestHole {
		v.blameTime(late)
	}
}
