package cluster

import (
	"reflect"
	"testing"

	"kiteline.dev/kiteline/internal/wire/api"
)

func TestEachMoveCountsOnceInTheSecondThatShowsIt(t *testing.T) {
	m := newMoveCounter(4)
	old := api.Room{ID: "old", Relay: "relay-0", Standby: "relay-1", Mixer: "mixer-0"}
	opened := api.Room{ID: "new", Relay: "relay-1", Standby: "relay-2", Mixer: "mixer-0"}
	m.note(-1, []api.Room{old})
	old.Relay, old.Standby = "relay-1", ""
	m.note(0, []api.Room{old, opened})
	m.note(1, nil) // Control does not answer.
	old.Standby, old.Mixer, opened.Mixer = "relay-2", "mixer-1", "mixer-1"
	m.note(2, []api.Room{old, opened})
	m.note(3, []api.Room{old, opened})
	want := map[string][]int{"relay": {1, 0, 0, 0}, "standby": {0, 0, 1, 0}, "mixer": {0, 0, 2, 0}}
	if !reflect.DeepEqual(m.counts, want) {
		t.Errorf("the moves are %v, want %v", m.counts, want)
	}
}
