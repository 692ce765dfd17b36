package federation

import (
	"net/http"
	"testing"

	"kiteline.dev/kiteline/internal/lab/knownbug"
	"kiteline.dev/kiteline/internal/wire/api"
)

func TestNoKeyIsNewWhileAnyCellMayHaveOlderControlNodes(t *testing.T) {
	for _, last := range []string{"c0", "c2"} {
		s := newTestService(t, 3)
		s.recoverLedger(s.cells["c0"]) // The home has imported no keys, as at the start of an upgrade.
		s.cells[last].config.Upgrading = func() bool { return true }
		s.connect()
		s.expect("c1", "early", api.Unavailable)
		if err := s.cells[last].open(t.Context(), "by an older node"); err != nil {
			t.Fatal(err)
		}

		s.cells[last].config.Upgrading = nil
		s.connect()
		s.open(1, "early", "c1")
		if cell := s.open(1, "by an older node", "c1"); cell != last {
			t.Errorf("the key has rooms in %s and %s", last, cell)
		}
	}
}

func TestATryThatAnOlderNodePlannedFindsItsRoomAndOpensNone(t *testing.T) {
	s := newTestService(t, 2)
	s.open(0, "used", "c1")
	for key, found := range map[string]bool{"used": true, "new": false} {
		opening := Request{Method: http.MethodPost, Path: "/v1/rooms", Header: http.Header{api.KeyHeader: {key}, olderPlanHeader: {"1"}}}
		if _, err := Ask[api.CreatedRoom](t.Context(), s.cells["c0"].Federation, s.cells["c1"].record, opening); (err == nil) != found {
			t.Errorf("the %s key gets %v", key, err)
		}
	}
}

func TestANewKeyOpensARoomWhileAnotherCellIsUpgraded(t *testing.T) {
	bug := knownbug.Expect(t, "New idempotency keys are refused while several cells of format 6 are upgraded")
	s := newTestService(t, 3)
	s.recoverLedger(s.cells["c0"])
	s.cells["c2"].config.Upgrading = func() bool { return true }
	s.connect()
	if err := s.tryAnyhow(s.cells["c1"], "new", ""); err != nil {
		bug.Errorf("it gets %v", err)
		s.expect("c1", "new", api.Unavailable)
	}
	s.cells["c2"].config.Upgrading = nil
	s.connect()
	s.open(1, "new", "c1")
}
