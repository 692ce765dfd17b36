package room

import (
	"slices"
	"testing"

	"kiteline.dev/kiteline/internal/clock"
)

func TestARoomForgetsTheExitsThatAreSavedAndThenThoseOfWhoeverHasTheMost(t *testing.T) {
	var s Seats
	change := func(op Op, who Speaker) {
		next, _, err := s.Apply(Change{Op: op, Speaker: who, By: Host})
		if err != nil {
			t.Fatal(err)
		}
		next.PlaceExits(s.Version, Position{Relayed: clock.Time(next.Version)})
		s = next
	}
	exitsOf := func(who Speaker) int {
		return len(slices.DeleteFunc(slices.Clone(s.Exits.Latest), func(x Exit) bool { return x.Speaker != who }))
	}
	for guest := Host + 1; guest <= maxExits+1; guest++ {
		change(Invite, Nobody)
		change(Join, guest)
		change(Leave, guest)
	}
	saved := clock.Time(s.Version)
	change(Join, 2)
	change(Join, 3)
	for _, who := range slices.Concat([]Speaker{2, 2, 2}, slices.Repeat([]Speaker{3}, 2*maxExits)) {
		s.Exits.MakeRoom(saved)
		change(Mute, who)
		change(Unmute, who)
	}
	if exitsOf(2) != 3 || exitsOf(3) != maxExits-3 {
		t.Errorf("the exits are %+v", s.Exits.Latest)
	}
	if s.Permits(uint64(saved), Position{Relayed: 1}) {
		t.Error("a part from before a forgotten exit is permitted")
	}
}
