package relay

import (
	"time"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/trunk"
)

// An archive that is the only copy of what was said, or that may outgrow its share of the memory, is also
// written to the relay's folder. A replay takes from there what is not in memory.

const (
	// saveAfter is how far behind a room's mixer must be for its archive to be written. No failover takes as long.
	saveAfter = 5 * time.Second
	// saveStep is about the most bytes that a room hands to the disk in one tick.
	saveStep = 1 << 20
	// maxReads bounds the files that one loop has the disk read for one mixer at a time.
	maxReads = 4
)

// save hands the disk what it has not had of the room, if the archive is to be written. While the
// disk is slow or full, that stays in memory. It reports whether there may be more.
func (s *stage) save() bool {
	a, disk := &s.archive, s.core.archives.disk
	if !a.saving || disk == nil {
		return false
	}
	audio, video := disk.Takes()
	if !audio {
		return false
	}
	for i := range s.seats {
		for _, st := range s.seats[i].streams {
			st.archiveAll()
		}
	}
	var runs []byte
	for t := a.oldestUnsaved(video); t != nil && len(runs) < saveStep; t = a.oldestUnsaved(video) {
		run := t.run()
		run.Records, t.passed = t.after(t.passed)
		runs = trunk.Message{Kind: trunk.Packets, Run: run}.Append(runs)
		trunk.Shift(runs[len(runs)-len(run.Records):], s.core.lead)
	}
	if len(runs) > 0 {
		disk.Append(s.assignment.room, runs)
	}
	return len(runs) >= saveStep
}

// oldestUnsaved returns the track with the earliest packet that the disk has not had, or nil.
func (a *archive) oldestUnsaved(video bool) (oldest *archivedTrack) {
	first := never
	for _, t := range a.tracks {
		if records, _ := t.after(t.passed); records != nil && (video || !t.video) && firstCapture(records) < first {
			oldest, first = t, firstCapture(records)
		}
	}
	return oldest
}

// restore sends a mixer what only the disk has of the next step of its replay, and reports whether that has all been sent.
func (s *subscription) restore(to *subscriber) bool {
	if s.fromDisk == nil {
		return true
	}
	if s.fromDisk.Reading() {
		runs, ok := s.fromDisk.Take()
		if !ok {
			return false
		}
		for _, run := range runs {
			if s.covers(!run.Spare) {
				to.say(trunk.Message{Kind: trunk.Packets, ID: s.id, Run: run})
			}
		}
		to.reads--
	}
	onRoomClock := func(t clock.Time) clock.Time { return min(t, never/2).Add(s.stage.core.lead) }
	lacks := s.fromDisk.Lacks(onRoomClock(s.stage.archive.whole), onRoomClock(s.since.Add(-longestHistory)), onRoomClock(s.until), to.reads < maxReads)
	if s.fromDisk.Reading() {
		to.reads++
	}
	return !lacks
}
