package packetlog

import (
	"os"
	"testing"
)

func TestARestartTellsAnErasedBlockFromOneThatTheDiskHasZeroed(t *testing.T) {
	s := open(t.TempDir())
	add(s, "ended", 1, 9)
	add(s, "live", 2, 3)
	s.Work()
	s.End("ended", savedTo(10))
	s.Work()

	s = open(s.dir)
	s.End("ended", nil) // Its head has left the ledger, and its offsets with it.
	upload := s.Late(1)
	if s.HandedIn(upload); len(upload.Logs) > 0 || s.Counts().Dropped > 0 || s.LostUpTo() != 0 {
		t.Errorf("of the erased room, %d logs are handed in, and %d bytes count as lost", len(upload.Logs), s.Counts().Dropped)
	}
	expectRead(t, replay(s, "live"), Span{Until: never}, 2, 3)

	data, victim := contents(t, s.dir), s.rooms["live"].blocks[0]
	clear(data[victim.Offset:][:victim.Size])
	if err := os.WriteFile(s.pathOf(victim.segment), data, 0o600); err != nil {
		t.Fatal(err)
	}
	if expectRead(t, replay(s, "live"), Span{Until: never}, 3); s.Counts().Dropped != int64(victim.Size) || s.LostUpTo() != second(2) {
		t.Errorf("of a block of %d bytes that the disk has lost, %d count as lost", victim.Size, s.Counts().Dropped)
	}
}

func TestAfterAStopOnlyRoomsWithUnsavedMediaAreHandedInToARecoveredCell(t *testing.T) {
	s := open(t.TempDir())
	add(s, "saved", 1, 2)
	add(s, "unsaved", 1, 4)
	s.Work()
	s.Commit("saved", second(5), savedTo(3))
	s.Commit("unsaved", second(5), savedTo(3))
	s.ReleaseSaved()
	s.Work()

	s = open(s.dir)
	s.End("saved", nil)
	s.End("unsaved", nil)
	if logs := s.Late(2).Logs; len(logs) != 1 || logs[0].Room != "unsaved" || len(logs[0].Runs) != 2 || s.Counts().Dropped > 0 {
		t.Errorf("%d bytes count as lost, and the upload is %+v", s.Counts().Dropped, logs)
	}
}

func TestAfterAKillNothingThatIsSavedIsSavedAgainInARecoveredCell(t *testing.T) {
	s := open(t.TempDir())
	add(s, "red", 1, 2, 4)
	s.Work()
	s.Commit("red", second(5), savedTo(3))
	s.Work()

	s = open(s.dir)
	s.End("red", nil)
	log := s.Late(1).Logs[0]
	if runs := log.Unsaved(savedTo(3)); len(runs) != 3 {
		t.Errorf("from a relay whose clock was set back, a store takes only %+v", runs)
	}
	log.Sent = second(9)
	if runs := log.Unsaved(savedTo(3)); len(runs) != 1 || runs[0].Arrived != second(4) || s.Counts().Dropped > 0 {
		t.Errorf("%d bytes count as lost, and a store takes %+v", s.Counts().Dropped, runs)
	}
}
