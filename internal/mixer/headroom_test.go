package mixer

import (
	"testing"

	"kiteline.dev/kiteline/internal/ledger"
)

func TestAMixerKeepsHeadroomForItsShareOfADeadMixersRooms(t *testing.T) {
	up, down := ledger.Node{State: ledger.Up}, ledger.Node{State: ledger.Down}
	for name, test := range map[string]struct {
		own    int
		mixers []ledger.Node
		want   int
	}{
		"an empty mixer of three":     {0, []ledger.Node{up, up, up}, 1200},
		"one of four that are even":   {600, []ledger.Node{up, up, up, up}, 200},
		"one that has most rooms":     {2000, []ledger.Node{up, up, up}, 0},
		"one of two, after a death":   {1200, []ledger.Node{up, up, down}, 1200},
		"the last one, after a death": {100, []ledger.Node{up, down}, 0},
	} {
		if got := roomsToInherit(2400, roomCount{live: test.own}, test.mixers); got != test.want {
			t.Errorf("%s expects %d of the cell's 2,400 rooms, want %d", name, got, test.want)
		}
	}
}

func TestAMixerKeepsNoHeadroomForRoomsThatHaveEnded(t *testing.T) {
	var own roomCount
	for i := range 1000 {
		own.add(&assignment{over: i >= 100})
	}
	up := ledger.Node{State: ledger.Up}
	if got := roomsToInherit(2000, own, []ledger.Node{up, up}); got != 100 {
		t.Errorf("it expects %d rooms of a mixer that has 100 live ones and 900 that have ended", got)
	}
}

func TestTheHeadroomOutlastsATakeoverAndIsThenGivenUp(t *testing.T) {
	full := nextHeadroom(0, 1000)
	headroom := full
	for second := 1; second <= 60; second++ {
		if headroom = nextHeadroom(headroom, 0); second == 2 && headroom < full*3/4 {
			t.Errorf("2 s into a takeover, %d of %d bytes are left", headroom, full)
		}
	}
	if headroom > bytesPerTakeover {
		t.Errorf("%d bytes are left after a minute", headroom)
	}
}
