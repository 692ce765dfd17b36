package room

import (
	"errors"
	"testing"

	"kiteline.dev/kiteline/internal/sys/clock"
)

func TestWhoGivesWayInTheQueueOfAsks(t *testing.T) {
	var seats Seats
	ask := func(origin Origin) (Speaker, error) {
		if who := seats.Displaced(origin); who != Nobody {
			seats, _, _ = seats.Apply(Change{Op: Leave, Speaker: who, By: who})
		}
		next, event, err := seats.Apply(Change{Op: Ask, Origin: origin})
		seats = next
		return event.Speaker, err
	}
	flood := func(origin Origin) {
		for range 3 * MaxAsking {
			_, _ = ask(origin)
		}
	}

	early, _ := ask(Origin{Viewer: 1})
	flood(Origin{Viewer: 1})
	flood(Origin{Viewer: 2, Identified: true})
	if len(seats.Asking) != asksPerAddress+1 || !seats.Knows(early) {
		t.Fatalf("after floods by an address and by a viewer, the queue is %v", seats.Asking)
	}

	flood(Origin{Viewer: 3})
	for address := range uint64(MaxAsking - 3) {
		if _, err := ask(Origin{Viewer: 100 + address}); err != nil {
			t.Fatalf("two addresses kept out another: %v", err)
		}
	}
	if _, err := ask(Origin{Viewer: 4}); !errors.Is(err, ErrQueueFull) {
		t.Errorf("with a place each for %d viewers, the next got %v", MaxAsking, err)
	}
	if _, err := ask(Origin{Viewer: 5, Identified: true}); err != nil {
		t.Errorf("anonymous viewers kept out an identified one: %v", err)
	}
	if _, err := ask(Origin{Viewer: 4, At: clock.Time(0).Add(2 * askLife)}); err != nil || seats.Knows(early) {
		t.Errorf("the oldest ask did not give way in the end: %v", err)
	}
	for _, a := range seats.Public().Asking {
		if a.Origin != (Origin{}) {
			t.Errorf("clients are shown %+v", a)
		}
	}
}
