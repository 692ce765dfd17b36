package room

import (
	"testing"

	"kiteline.dev/kiteline/internal/lab/knownbug"
	"kiteline.dev/kiteline/internal/sys/clock"
)

func TestAFeedThatIsBehindHasEachLayoutAtItsTime(t *testing.T) {
	bug := knownbug.Expect(t, "A feed that is many changes behind is drawn as the room looked later")
	var seats Seats
	const changes = 4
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
		switch hidden := seats.Looks.From(clock.Time(10*i - 5)).Layout(seats.Layout).HideNames; {
		case hidden == hiddenUntil(i):
		case i == changes:
			bug.Errorf("the last change shows before its time")
		default:
			t.Errorf("before change %d, names are hidden: %v", i, hidden)
		}
	}
}
