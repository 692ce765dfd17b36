package room

import (
	"encoding/json"
	"errors"
	"reflect"
	"testing"

	"pgregory.net/rapid"
)

const guest = Host + 1

func after(t *testing.T, s Seats, changes ...Change) Seats {
	t.Helper()
	for _, c := range changes {
		var err error
		if s, _, err = s.Apply(c); err != nil {
			t.Fatalf("%+v: %v", c, err)
		}
	}
	return s
}

func asGuest(op Op) Change    { return Change{Op: op, Speaker: guest, By: guest} }
func asHost(op Op) Change     { return Change{Op: op, Speaker: guest, By: Host} }
func asOperator(op Op) Change { return Change{Op: op, Speaker: guest, By: Host, Operator: true} }

func TestEachSideLiftsOnlyItsOwnMute(t *testing.T) {
	seats := after(t, Seats{}, asHost(Invite), asGuest(Join))
	all := Mutes{Self: true, Host: true, Operator: true}
	for i, step := range []struct {
		change Change
		want   Mutes
		err    error
	}{
		{asGuest(Mute), Mutes{Self: true}, nil},
		{asHost(Unmute), Mutes{Self: true}, ErrOwnMute},
		{asOperator(Unmute), Mutes{Self: true}, ErrOwnMute},
		{asHost(Mute), Mutes{Self: true, Host: true}, nil},
		{asGuest(Unmute), Mutes{Self: true, Host: true}, ErrHostsMute},
		{asHost(Unmute), Mutes{Self: true}, nil},
		{asOperator(Mute), Mutes{Self: true, Operator: true}, nil},
		{asHost(Mute), all, nil},
		{asHost(Leave), Mutes{}, nil},
		{asHost(Join), all, nil},
		{asHost(Unmute), all, ErrOperatorsMute},
		{asGuest(Unmute), all, ErrOperatorsMute},
		{asOperator(Unmute), Mutes{Self: true}, nil},
		{asGuest(Unmute), Mutes{}, nil},
	} {
		var err error
		if seats, _, err = seats.Apply(step.change); !errors.Is(err, step.err) || seats.Seat[1].Mutes != step.want {
			t.Fatalf("step %d, %+v: got %+v, %v", i, step, seats.Seat[1], err)
		}
	}
}

func TestASpeakerIsOnAirExactlyWhenEverySideAgrees(t *testing.T) {
	invited := after(t, Seats{}, asHost(Invite))
	rapid.Check(t, func(t *rapid.T) {
		who, seats, objects := rapid.SampledFrom([]Speaker{Host, guest}).Draw(t, "speaker"), invited, map[string]bool{}
		for range 100 {
			side := rapid.SampledFrom([]string{"self", "operator", "host"}[:who+1]).Draw(t, "side") // The host has no host.
			op := rapid.SampledFrom([]Op{Join, Leave, Mute, Unmute, Unmute}).Draw(t, "op")
			c := Change{Op: op, Speaker: who, By: Host, Operator: side == "operator"}
			if side == "self" {
				c.By = who
			}
			next, e, err := seats.Apply(c)
			if err != nil {
				continue
			}
			if op == Mute || op == Unmute {
				objects[side] = op == Mute
				objects["host"] = objects["host"] && (side != "operator" || op == Mute)
			}
			objected := objects["self"] || objects["host"] || objects["operator"]
			if op != Leave && (next.Seat[e.Seat].Live() == objected || e.Mutes != next.Seat[e.Seat].Mutes) {
				t.Fatalf("after %+v the seat is %+v, and the objections are %v", e, next.Seat[e.Seat], objects)
			}
			told, _ := next.EventsAfter(seats.Version)
			if followed, _, _ := seats.Public().Apply(told[0].Change()); told[0] != e || !reflect.DeepEqual(followed.Public(), next.Public()) {
				t.Fatalf("%+v is told as %+v, which leads to %+v", e, told, followed)
			}
			seats = next
		}
	})
}

// format5 returns the seats as they read if that format has stored them.
func format5(t *testing.T, s Seats) (old Seats) {
	s.Seat[0].Mutes, s.Seat[1].Mutes, s.LeftMuted = Mutes{}, Mutes{}, nil
	stored, err := json.Marshal(s)
	if err := errors.Join(err, json.Unmarshal(stored, &old)); err != nil {
		t.Fatal(err)
	}
	return old
}

func TestTheMutesOfAnOlderFormatAreKept(t *testing.T) {
	seated := after(t, Seats{}, asHost(Invite), asGuest(Join))
	forgotten := after(t, seated, asGuest(Mute), asHost(Mute))
	for range Remembered {
		forgotten = after(t, forgotten, asHost(Invite))
	}
	for _, c := range []struct {
		seats Seats
		want  Mutes
	}{
		{after(t, seated, asGuest(Mute)), Mutes{Self: true}},
		{after(t, seated, asGuest(Mute), asGuest(Unmute), asHost(Mute)), Mutes{Host: true}},
		{after(t, seated, asGuest(Mute), asHost(Mute)), Mutes{Self: true, Host: true}},
		{forgotten, Mutes{Self: true, Host: true}},
	} {
		old := format5(t, c.seats)
		unmuted, _, _ := old.Apply(asHost(Unmute))
		if got := old.Public().Seat[1].Mutes; got != c.want || unmuted.Seat[1].Live() == c.want.Self {
			t.Errorf("want %+v, got %+v, and after the host's unmute %+v", c.want, got, unmuted.Seat[1])
		}
	}
	left := format5(t, after(t, seated, asHost(Mute), asGuest(Leave)))
	if got := after(t, left, asGuest(Join)).Seat[1].Mutes; got != (Mutes{Host: true}) {
		t.Errorf("a guest who left under the host's mute joins under %+v", got)
	}
}

func TestOnlyASpeakerRenamesTheirSeat(t *testing.T) {
	rename := asGuest(Rename)
	rename.Name = "Bob"
	seats := after(t, Seats{}, asHost(Invite), asGuest(Join), rename)
	if _, _, err := seats.Apply(asHost(Rename)); seats.Seat[1].Name != "Bob" || !errors.Is(err, ErrNotOwn) {
		t.Errorf("the seat is %+v, and the host's renaming gives %v", seats.Seat[1], err)
	}
}

func TestARepeatedUnmuteInterruptsNobodyBackstage(t *testing.T) {
	var s Seats
	for _, op := range []Op{Join, Backstage, Unmute} {
		s, _, _ = s.Apply(Change{Op: op, Speaker: Host, By: Host})
	}
	if s.Version != 3 || s.Seat[0].Since != 2 {
		t.Errorf("at version %d the seat is %+v", s.Version, s.Seat[0])
	}
}
