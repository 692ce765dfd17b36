package ledger_test

import (
	"testing"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/ledger/memory"
	"kiteline.dev/kiteline/internal/room"
)

func TestAnAirLogKeepsARoomsFirstRevocation(t *testing.T) {
	kv := memory.New()
	firstAfter := func(version uint64) uint64 {
		seats := room.Seats{Version: version}
		seats.Revocations.Latest = []room.Revocation{{Version: version, Speaker: room.Host, Since: version - 1}}
		write(t, kv, ledger.Vacate(ledger.Room{ID: "show"}, seats).Then...)
		annex, err := ledger.ReadAnnex(t.Context(), kv, "show")
		must(t, err)
		return annex.AirLog.Revocations[0].Version
	}
	for _, version := range []uint64{2, 10_002, 10_003, 1 << 30} {
		if firstAfter(version) != 2 {
			t.Errorf("it is forgotten by version %d", version)
		}
	}
}
