package room

import (
	"errors"
	"testing"
)

func TestASeatThatTimesOutCanBeTakenAgainUnderTheHostsMute(t *testing.T) {
	const guest = Host + 1
	var seats Seats
	for _, c := range []Change{
		{Op: Invite, By: Host},
		{Op: Join, Speaker: guest, By: guest},
		{Op: Mute, Speaker: guest, By: Host},
		{Op: Leave, Speaker: guest, Timeout: Disconnected},
		{Op: Join, Speaker: guest, By: guest},
	} {
		next, e, err := seats.Apply(c)
		if err != nil || e.Change() != c && c.Op != Invite {
			t.Fatalf("%+v gives %+v, %v", c, e, err)
		}
		seats = next
	}
	if seat := seats.Seat[1]; seat.Speaker != guest || seat.MutedBy != Host {
		t.Errorf("the seat is %+v, want the guest in it, muted by the host", seat)
	}
	for _, c := range []Change{
		{Op: Kick, Speaker: guest, Timeout: Disconnected},
		{Op: End, Timeout: Disconnected},
		{Op: End, By: guest, Timeout: Empty},
	} {
		if _, _, err := seats.Apply(c); !errors.Is(err, ErrForbidden) {
			t.Errorf("%+v gives %v, want it forbidden", c, err)
		}
	}
}
