package ledger

import (
	"fmt"
	"testing"
)

func TestASuperblockRemembersItsCellAndSomeOthersOfAnyService(t *testing.T) {
	d := Directory{Self: "id7"}
	for i := range 40 {
		control := []Endpoint{{Addr: "control-a.example.com:7000"}, {Addr: "control-b.example.com:7000"}, {Addr: "control-c.example.com:7000"}}
		d = d.With(Cell{ID: fmt.Sprint("id", i), Name: fmt.Sprint("c", i), State: CellDraining, Control: control, Version: 9})
	}
	s := serviceOf(d)
	recalled := s.Recall("id7", Directory{Self: "empty"})
	if own := recalled.Own(); len(s) > maxService || own.Name != "c7" || own.State != CellDraining || len(recalled.Others()) < 2 {
		t.Errorf("%d bytes recall %+v", len(s), recalled)
	}
	if merged := recalled.Merge(d.Cells...); merged.Own().Version != 9 || len(merged.Cells) != 40 {
		t.Errorf("the service's records do not replace those that were recalled: %+v", merged.Own())
	}
	if kept := s.Recall("id7", d); len(kept.Cells) != 40 || len(kept.Cells[39].Control) != 3 {
		t.Error("a ledger's own directory is replaced by less")
	}
}

func TestARecoveredCellEndsInItsLatestState(t *testing.T) {
	at := func(version uint64) Directory {
		state := []CellState{CellActive, CellDraining}[version%2]
		return Directory{Self: "b"}.Merge(Cell{ID: "a", Name: "a", State: CellActive, Version: 1},
			Cell{ID: "b", Name: "b", State: state, Version: version})
	}
	for _, tc := range []struct{ ledger, superblock, service uint64 }{{1, 2, 2}, {2, 3, 3}, {1, 1, 2}, {3, 3, 2}, {1, 4, 3}, {4, 3, 3}} {
		d := serviceOf(at(tc.superblock)).Recall("b", at(tc.ledger))
		if !d.Recalled || d.Own().Version != 0 {
			t.Errorf("%+v: the restored record may pass for a later one: %+v", tc, d)
		}
		want, service := at(max(tc.ledger, tc.superblock, tc.service)).Own().State, at(tc.service)
		for _, d := range []Directory{d, serviceOf(d).Recall("b", Directory{})} { // The second is recovered twice.
			if met := d.Meet(service.Cells...); met.Own().State != want || service.Merge(met.Cells...).Own().State != want {
				t.Errorf("%+v: the cell is %s, want %s", tc, met.Own().State, want)
			}
		}
	}
}

func TestALoneCellIsRecoveredInItsLatestState(t *testing.T) {
	at := func(version uint64) Directory {
		return Directory{Self: "a"}.With(Cell{ID: "a", Name: "a", State: []CellState{CellActive, CellDraining}[version%2], Version: version})
	}
	for _, tc := range []struct{ ledger, superblock uint64 }{{0, 1}, {1, 2}, {2, 1}, {1, 1}} {
		d := serviceOf(at(tc.superblock)).Recall("a", at(tc.ledger))
		if d.Self == "" {
			d = at(tc.ledger)
		}
		if want := at(max(tc.ledger, tc.superblock)).Own(); d.Own().State != want.State || d.Own().Version != want.Version || d.Recalled {
			t.Errorf("%+v: the directory is %+v", tc, d)
		}
	}
}

// The first cell that b meets was recovered too. A third was away, and has b's old record.
func TestACellThatWasAwayUndoesNoDrainOfARecoveredOne(t *testing.T) {
	old := Cell{ID: "b", Name: "b", State: CellActive, Version: 8, Edges: []Endpoint{{Addr: "edge"}}}
	before := Directory{Self: "b"}.Merge(Cell{ID: "a", Name: "a", State: CellActive, Version: 5}, old)
	drain := func(d Directory) Directory {
		own := d.Own()
		own.State, own.Stated, own.Version = CellDraining, own.Stated+1, own.Version+1
		return d.With(own)
	}
	recoverAndMeet := func(d Directory) Directory {
		d = serviceOf(d).Recall("b", Directory{})
		return d.Meet(d.Cells...)
	}
	for name, d := range map[string]Directory{
		"before the recovery": recoverAndMeet(drain(before)), "after it": drain(recoverAndMeet(before)),
		"before two": serviceOf(recoverAndMeet(drain(before))).Recall("b", Directory{}),
	} {
		if own := d.Meet(old).Own(); own.State != CellDraining || !own.supersedes(old) || len(own.Edges) == 0 {
			t.Errorf("drained %s, the cell has %+v", name, own)
		}
	}
}

// Cell b was drained after its backup, and first meets a cell that was away for the drain.
func TestACellThatIsRestoredFromABackupTakesALaterDrain(t *testing.T) {
	old := Cell{ID: "b", Name: "b", State: CellActive, Version: 8}
	backup := Directory{Self: "b"}.Merge(Cell{ID: "a", Name: "a", State: CellActive, Version: 5}, old)
	drained := old
	drained.State, drained.Version = CellDraining, 11
	if own := serviceOf(backup).Recall("b", Directory{}).Meet(old).Meet(drained).Own(); own.State != CellDraining {
		t.Errorf("the cell has %+v", own)
	}
}
