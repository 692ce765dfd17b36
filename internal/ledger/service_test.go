package ledger

import (
	"fmt"
	"testing"
)

func TestAStampRemembersItsCellAndSomeOthersOfAnyService(t *testing.T) {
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
	if kept := s.Recall("id7", d); kept.Self != "" {
		t.Error("a ledger's own directory is replaced by less")
	}
}
