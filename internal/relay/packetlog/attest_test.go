package packetlog

import (
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"kiteline.dev/kiteline/internal/room"
)

func TestWhatARelayAttestsOutlivesItAndGoesWithThePackets(t *testing.T) {
	onAirUntil := func(n int) room.AirLog {
		return room.AirLog{Revocations: []room.Revocation{{Speaker: room.Host, Position: room.Position{Relayed: second(n)}}}}
	}
	for _, damaged := range []bool{false, true} {
		dir := filepath.Join(t.TempDir(), Folder)
		s := open(dir)
		add(s, "late", 1, 2, 3)
		add(s, "saved", 1)
		s.Commit("saved", second(2), savedTo(2))
		if owing := s.Owing(); !slices.Equal(owing, []room.ID{"late"}) {
			t.Errorf("the rooms with unsaved packets are %v", owing)
		}
		s.Attest(map[room.ID]room.AirLog{"late": onAirUntil(2), "gone": onAirUntil(2)})
		s.Attest(map[room.ID]room.AirLog{"late": onAirUntil(3)})
		s.Attest(nil) // The ledger is lost.
		s.Work()

		want := onAirUntil(3)
		if damaged { // One bit could make the time later.
			data, err := os.ReadFile(s.airPath())
			if err != nil {
				t.Fatal(err)
			}
			data[len(data)-len("0}]}}")] ^= 1
			if want = (room.AirLog{}); os.WriteFile(s.airPath(), data, 0o600) != nil {
				t.Fatal("the file cannot be damaged")
			}
		}
		s = open(dir)
		s.End("saved", savedTo(2))
		s.End("late", nil)
		u := s.Late(2)
		if len(u.Logs) != 1 || !reflect.DeepEqual(u.Logs[0].Vouched, want) {
			t.Fatalf("the next process hands in %+v, want it to attest %+v", u.Logs, want)
		}
		s.HandedIn(u)
		s.Work()
		if _, err := os.Stat(s.airPath()); err == nil {
			t.Error("the air log stays on the disk without its packets")
		}
	}
}
