package room

import (
	"errors"
	"slices"
	"testing"
)

func TestRestreamsAreListedByTheVersionsThatAddedThem(t *testing.T) {
	var seats, follower Seats
	apply := func(c Change) error {
		next, event, err := seats.Apply(c)
		if seats = next; err == nil {
			follower, _, _ = follower.Apply(event.Change())
		}
		return err
	}
	restream := func(by Speaker, remove uint64) error {
		return apply(Change{Op: Restream, By: by, Restream: &RestreamChange{Remove: remove}})
	}
	for range MaxRestreams {
		if err := restream(Host, 0); err != nil {
			t.Fatal(err)
		}
	}
	for i, step := range [][2]error{
		{restream(Host, 0), ErrRestreams},
		{restream(Host, 3), nil},
		{restream(Host, 3), ErrNoRestream},
		{restream(Host, 0), nil},
		{apply(Change{Op: Invite, By: Host}), nil},
		{apply(Change{Op: Promote, By: Host, Speaker: 2}), nil},
		{restream(2, 1), ErrForbidden},
	} {
		if !errors.Is(step[0], step[1]) {
			t.Errorf("step %d: %v, want %v", i, step[0], step[1])
		}
	}
	if want := []uint64{1, 2, 4, 5, 6, 7, 8, 10}; !slices.Equal(seats.Restreams, want) || seats.Public().Restreams != nil {
		t.Errorf("the restreams are %v, and %v in public; want %v, and none", seats.Restreams, seats.Public().Restreams, want)
	}
	if events, _ := seats.EventsAfter(0); follower.Version != seats.Version || events[0].Op != Restream {
		t.Errorf("a follower is at version %d of %d, and the first event is %+v", follower.Version, seats.Version, events[0])
	}
}
