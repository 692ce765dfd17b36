package room

import (
	"errors"
	"testing"
)

func TestAHandOverMakesNoNinthGuest(t *testing.T) {
	r := openStored(User{})
	do := func(op Op, who Speaker, want error) {
		t.Helper()
		if _, err := r.do(Change{Op: op, Speaker: who, By: r.HostNow()}); !errors.Is(err, want) {
			t.Fatalf("the %s of speaker %d gets %v, and not %v", op, who, err, want)
		}
	}
	const successor = Host + MaxSeats
	for who := Host; who < successor; who++ {
		do(Join, who, nil)
		do(Invite, Nobody, nil)
	}
	do(HandOver, successor, ErrFull)
	do(HandOver, 2, nil)
	do(Leave, 3, nil)
	do(HandOver, successor, nil)
	do(Join, 3, ErrFull)
	do(Join, successor, nil)
}
