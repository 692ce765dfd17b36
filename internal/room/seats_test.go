package room

import (
	"errors"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestAnEveningInARoom(t *testing.T) {
	const ann, bob Speaker = 2, 3
	var seats Seats
	for i, step := range []struct {
		by   Speaker
		op   Op
		who  Speaker
		seat int
		err  error
	}{
		{by: ann, op: Join, who: ann, err: ErrNotInvited},
		{by: Host, op: Invite, seat: -1},
		{by: Host, op: Invite, seat: -1},
		{by: bob, op: Join, who: bob, seat: 1}, // the host's seat is kept for the host
		{by: bob, op: Join, who: bob, err: ErrSeated},
		{by: Host, op: Join, who: Host, seat: 0},
		{by: Host, op: Mute, who: ann, err: ErrNotSeated},
		{by: ann, op: Join, who: ann, seat: 2},

		{by: ann, op: Kick, who: bob, err: ErrForbidden},
		{by: ann, op: Mute, who: bob, err: ErrForbidden},
		{by: ann, op: Invite, who: ann, err: ErrForbidden},
		{by: ann, op: End, who: ann, err: ErrForbidden},

		{by: ann, op: Mute, who: ann, seat: 2},
		{by: ann, op: Unmute, who: ann, seat: 2},
		{by: Host, op: Mute, who: ann, seat: 2},
		{by: ann, op: Mute, who: ann, seat: 2}, // does not make the mute her own
		{by: ann, op: Unmute, who: ann, err: ErrHostsMute},
		{by: ann, op: Leave, who: ann, seat: 2},
		{by: ann, op: Join, who: ann, seat: 2}, // nor does leaving shake it off
		{by: ann, op: Unmute, who: ann, err: ErrHostsMute},

		{by: bob, op: Leave, who: bob, seat: 1},
		{by: bob, op: Join, who: bob, seat: 1},
		{by: Host, op: Kick, who: bob, seat: 1},
		{by: bob, op: Join, who: bob, err: ErrNotInvited},
		{by: Host, op: Kick, who: Host, err: ErrKickHost},

		{by: Host, op: End, seat: -1},
		{by: Host, op: Join, who: Host, err: ErrEnded},
	} {
		next, event, err := seats.Apply(Change{Op: step.op, Speaker: step.who, By: step.by})
		if !errors.Is(err, step.err) || event.Seat != step.seat {
			t.Fatalf("step %d, %+v: got seat %d, %v", i, step, event.Seat, err)
		}
		seats = next
	}
}

func TestATenthSpeakerIsRefused(t *testing.T) {
	var seats Seats
	for guests := 1; guests <= MaxSeats; guests++ {
		invited, event, _ := seats.Apply(Change{Op: Invite, By: Host})
		var err error
		seats, _, err = invited.Apply(Change{Op: Join, Speaker: event.Speaker, By: event.Speaker})
		if full := errors.Is(err, ErrFull); full != (guests == MaxSeats) {
			t.Fatalf("guest %d: %v", guests, err)
		}
	}
}

func TestInvitationsAreBoundedAndNoneLapses(t *testing.T) {
	seats, asker, _ := Seats{}.Apply(Change{Op: Ask})
	for range 2 * MaxInvited {
		seats, _, _ = seats.Apply(Change{Op: Invite, By: Host})
	}
	if len(seats.Invited) != MaxInvited || !seats.Admits(asker.Speaker+1) || seats.Version != 1+MaxInvited {
		t.Fatalf("at version %d, invited: %v", seats.Version, seats.Invited)
	}
	accept := Change{Op: Accept, Speaker: asker.Speaker, By: Host}
	if _, _, err := seats.Apply(accept); !errors.Is(err, ErrInvitations) {
		t.Errorf("one more guest got %v", err)
	}
	seats, _, _ = seats.Apply(Change{Op: Kick, Speaker: asker.Speaker + 1, By: Host})
	if _, _, err := seats.Apply(accept); err != nil {
		t.Errorf("after a kick, one more guest got %v", err)
	}
}

// Speakers rebuild the seats from the events, and the desk keeps old states.
func TestEventsReplayAndOldStatesStayValid(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var seats, replayed Seats
		for range rapid.IntRange(1, 200).Draw(t, "changes") {
			before := seats
			before.Invited = slices.Clone(seats.Invited)
			next, event, err := seats.Apply(Change{
				Op:      rapid.SampledFrom([]Op{Invite, Join, Join, Leave, Kick, Mute, Unmute}).Draw(t, "op"),
				Speaker: Speaker(rapid.IntRange(0, 12).Draw(t, "speaker")),
				By:      Speaker(rapid.IntRange(1, 2).Draw(t, "by")),
			})
			if !slices.Equal(seats.Invited, before.Invited) {
				t.Fatalf("Apply changed the old state from %v to %v", before, seats)
			}
			if err == nil {
				replayed, _, _ = replayed.Apply(event.Change())
			}
			if seats = next; !reflect.DeepEqual(seats, replayed) {
				t.Fatalf("replay gives %+v, not %+v", replayed, seats)
			}
		}
	})
}

func TestEveryOtherSeatHasASlotOfItsOwn(t *testing.T) {
	for listener := range MaxSeats {
		taken := [MaxSeats]bool{}
		for slot := range Slots {
			source := SeatInSlot(listener, slot)
			if source == listener || taken[source] {
				t.Errorf("seat %d gets seat %d in slot %d", listener, source, slot)
			}
			taken[source] = true
		}
	}
}

func TestAViewerAsksForASeat(t *testing.T) {
	const ann, bob, cy Speaker = 2, 3, 4
	var seats Seats
	for i, step := range []struct {
		Change
		err error
	}{
		{Change{Op: Ask, Name: "Ann"}, nil},
		{Change{Op: Ask, Name: "Bob"}, nil},
		{Change{Op: Ask, Name: "Cy"}, nil},
		{Change{Op: Ask, Name: "two\nlines"}, ErrBadName},
		{Change{Op: Invite}, ErrNotInvited},
		{Change{Op: Join, Speaker: ann, By: ann}, ErrWaiting},
		{Change{Op: Accept, Speaker: ann, By: ann}, ErrForbidden},
		{Change{Op: Accept, Speaker: ann, By: Host}, nil},
		{Change{Op: Spotlight, Speaker: ann, By: Host}, ErrNotSeated},
		{Change{Op: Join, Speaker: ann, By: ann, Name: "Ann"}, nil},
		{Change{Op: Spotlight, Speaker: ann, By: ann}, ErrForbidden},
		{Change{Op: Spotlight, Speaker: ann, By: Host}, nil},
		{Change{Op: Kick, Speaker: bob, By: Host}, nil},
		{Change{Op: Accept, Speaker: bob, By: Host}, ErrNotAsking},
		{Change{Op: Leave, Speaker: cy, By: cy}, nil},
		{Change{Op: Join, Speaker: cy, By: cy}, ErrNotInvited},
	} {
		var err error
		if seats, _, err = seats.Apply(step.Change); !errors.Is(err, step.err) {
			t.Fatalf("step %d, %+v: %v", i, step.Change, err)
		}
	}
	if seats.Seat[1].Name != "Ann" || seats.Spotlight != ann || len(seats.Asking) != 0 {
		t.Fatalf("the room is %+v", seats)
	}
	if seats, _, _ = seats.Apply(Change{Op: Leave, Speaker: ann, By: ann}); seats.Spotlight != Nobody {
		t.Error("the spotlight is on an empty seat")
	}
	for i := range MaxAsking + 1 {
		var err error
		if seats, _, err = seats.Apply(Change{Op: Ask}); errors.Is(err, ErrQueueFull) != (i == MaxAsking) {
			t.Fatalf("viewer %d: %v", i, err)
		}
	}
}
