package room

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/sys/clock"
)

// A writer changes seats as control does, a second apart.
type writer struct {
	Seats
	t *testing.T
}

func (w *writer) now() clock.Time { return clock.Time(w.Version) * clock.Time(time.Second) }

// change reports whether the seats had room for it.
func (w *writer) change(op Op, who, by Speaker) bool {
	next, event, err := w.Apply(Change{Op: op, Speaker: who, By: by})
	if err != nil {
		w.t.Fatal(err)
	}
	if !w.CanRemember(event, &next) {
		return false
	}
	next.PlaceRevocations(w.Version, Position{Relayed: w.now()})
	next.Date(&w.Seats, w.now())
	w.Seats = next
	return true
}

func TestARoomForgetsOnlyTheRevocationsThatAreSaved(t *testing.T) {
	w := writer{t: t}
	w.change(Join, Host, Host)
	revocations := 0
	for guest := Host + 1; w.change(Invite, Nobody, Host) && w.change(Join, guest, guest); guest++ {
		own := 1
		for ; w.change(Mute, guest, guest) && w.change(Unmute, guest, guest); own++ {
			w.MakeRoom(0)
		}
		if revocations += own; own != maxOwn && revocations <= maxUnsaved-MaxSeats {
			t.Fatalf("guest %d stays off the air after %d revocations, of %d in all", guest, own, revocations)
		}
	}
	if !w.change(End, Nobody, Host) || len(w.Revocations.Latest) != revocations+1 || w.Revocations.Forgotten != 0 {
		t.Fatalf("of %d revocations, the seats have %d", revocations+1, len(w.Revocations.Latest))
	}
	first := w.Revocations.Latest[0]
	if w.MakeRoom(first.Relayed); len(w.Revocations.Latest) != revocations || w.Permits(first.Version-1, Position{Relayed: 1}) {
		t.Error("a revocation that is saved is kept, or a part from before it is permitted")
	}
	if w.MakeRoom(w.now()); len(w.Revocations.Latest) != recentRevocations {
		t.Errorf("when all is saved, the seats have %d revocations", len(w.Revocations.Latest))
	}
}

func TestVideoStaysOffWhileItsPausesCannotBeRemembered(t *testing.T) {
	w := writer{t: t}
	w.change(Join, Host, Host)
	pauses := 0
	for ; w.change(VideoOff, Host, Host) && w.change(CameraOn, Host, Host); pauses++ {
		w.MakeRoom(0)
	}
	if pauses != maxOwn || len(w.VideoPauses) != pauses {
		t.Errorf("the seats have %d of %d pauses", len(w.VideoPauses), pauses)
	}
	if w.MakeRoom(w.now()); len(w.VideoPauses) != 0 || !w.change(CameraOn, Host, Host) {
		t.Error("the video stays off when all is saved")
	}
}
