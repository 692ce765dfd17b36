package ledger_test

import (
	"testing"

	"kiteline.dev/kiteline/internal/lab/knownbug"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/ledger/memory"
	"kiteline.dev/kiteline/internal/room"
)

func TestAnAirLogKeepsARoomsFirstRevocation(t *testing.T) {
	bug, kv := knownbug.Expect(t, "Late media from before a room's last 10,000 changes is not saved"), memory.New()
	firstAfter := func(version uint64) uint64 {
		seats := room.Seats{Version: version}
		seats.Revocations.Latest = []room.Revocation{{Version: version, Speaker: room.Host, Since: version - 1}}
		write(t, kv, ledger.Vacate(ledger.Room{ID: "show"}, seats).Then...)
		annex, err := ledger.ReadAnnex(t.Context(), kv, "show")
		must(t, err)
		return annex.AirLog.Revocations[0].Version
	}
	if firstAfter(2) != 2 || firstAfter(10_002) != 2 {
		t.Error("it is forgotten within 10,000 changes")
	}
	if firstAfter(10_003) != 2 {
		bug.Errorf("it is forgotten after 10,001 changes")
	}
}
