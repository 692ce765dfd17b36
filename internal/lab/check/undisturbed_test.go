package check

import (
	"testing"

	"kiteline.dev/kiteline/internal/lab/record"
)

func TestTheUndisturbedRoomsKeepOnlyTheirOwnBreaches(t *testing.T) {
	s := loadSample(t)
	partAt(s.quiet, sec(6)).Flaw = "planted" // A study finds this, and the judgment finds the stall.
	stalled := record.Viewer{Number: 1, Stay: record.Span{To: sec(20)}, Stalls: []record.Span{{From: sec(5), To: sec(6)}}}
	s.audience.Troubled = append(s.audience.Troubled, stalled)
	s.audience.Used = map[string]record.Spans{"edge-9": nil}
	s.quiet.Standbys = append(s.quiet.Standbys, record.Visit{At: sec(20), Node: "relay-9"})
	tally := NewTally(s.Scenario)
	for _, r := range s.Rooms {
		tally.AddRoom(r)
		tally.AddTracks(s.wholeTracks(r))
	}
	for _, a := range s.Audiences {
		tally.AddAudience(a)
	}
	for _, test := range []struct {
		room, node   string
		left, broken int
	}{
		{room: s.quiet.Name, left: 2}, {node: "relay-9", left: 2}, {node: "edge-9", left: 2},
		{room: s.busy.Name, left: 2, broken: 2}, {left: 3, broken: 2},
	} {
		rest, left := tally.Without(map[string]bool{test.room: true}, map[string]bool{test.node: test.node != ""})
		if broken := breaches(rest.Judge(s.Run)); left != test.left || broken != test.broken {
			t.Errorf("%d rooms with %d breaches are left, want %+v", left, broken, test)
		}
	}
}

func TestARoomThatOnlyItsStudyFoundBrokenIsNotKeptAmongTheUndisturbed(t *testing.T) {
	s := loadSample(t)
	partAt(s.quiet, sec(6)).Flaw = "planted"
	tally := NewTally(s.Scenario)
	for _, r := range s.Rooms {
		tally.AddRoom(r)
		tally.AddTracks(s.wholeTracks(r))
	}
	for _, a := range s.Audiences {
		tally.AddAudience(a)
	}
	for out, want := range map[string]int{s.quiet.Name: 0, s.busy.Name: 1} {
		rest, _ := tally.Without(map[string]bool{out: true}, nil)
		if broken := rest.Judge(s.Run).RoomsBroken; broken != want {
			t.Errorf("without %s, %d rooms are broken, want %d", out, broken, want)
		}
	}
}

func TestAMachineIsStarvedByItsMeanStealAfterTheRamp(t *testing.T) {
	for want, seconds := range map[bool][]float64{false: {0.9, 0.4, 0}, true: {0, 0.2, 0.4}} {
		if got := Starved(record.Steal{From: -sec(1), PerSecond: seconds}); got != want {
			t.Errorf("with a ramp of one second and a steal of %v, Starved is %v", seconds, got)
		}
	}
}
