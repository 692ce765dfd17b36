package room

import (
	"testing"

	"kiteline.dev/kiteline/internal/sys/clock"
)

func TestAFeedThatIsBehindHasEachLayoutAtItsTime(t *testing.T) {
	var seats Seats
	const changes = 4 * maxLooks
	hiddenUntil := func(change int) bool { return change%2 == 0 }
	for i := 1; i <= changes; i++ {
		next, _, err := seats.Apply(Change{Op: SetLayout, By: Host, Layout: &LayoutChange{HideNames: new(!hiddenUntil(i))}})
		if err != nil {
			t.Fatal(err)
		}
		next.Date(&seats, clock.Time(10*i))
		seats = next
	}
	for i := 1; i <= changes; i++ {
		if hidden := seats.Looks.With(seats.FiledLooks.New).From(clock.Time(10*i - 5)).Layout(seats.Layout).HideNames; hidden != hiddenUntil(i) {
			t.Errorf("before change %d, names are hidden: %v", i, hidden)
		}
	}
	if seats.MakeRoom(10*changes + 1); seats.Looks != nil || seats.FiledLooks.Version != 0 {
		t.Errorf("once all is saved, the seats still have %+v and %+v", seats.Looks, seats.FiledLooks)
	}
}
