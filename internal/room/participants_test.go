package room

import (
	"slices"
	"testing"
)

func TestAWholeListOfBansMendsMissedVerdictsInAnyOrder(t *testing.T) {
	var seats Seats
	var saved []Participants
	for i, c := range []struct {
		op   Op
		user string
	}{{BanUser, "pardoned"}, {UnbanUser, "pardoned"}, {BanUser, "troll"}, {BanUser, "last"}} {
		next, err := seats.Decide(Change{Op: c.op, By: Host, User: User{ID: c.user}}, nil)
		if err != nil {
			t.Fatal(err)
		}
		seats = next.Seats
		switch news, _ := next.Event.AccessNews(true); i {
		case 0, 3:
			saved = append(saved, news)
		case 2:
			whole, _ := seats.AccessAfter(1, true)
			saved = append(saved, whole)
		}
	}
	for range 2 {
		var all Participants
		for _, news := range saved {
			all.Merge(news)
		}
		if got := all.Banned(); len(got) != 2 || slices.Contains(got, KeyOf("pardoned")) {
			t.Errorf("the verdicts are %v", all.Verdicts)
		}
		slices.Reverse(saved)
	}
}

// A mixer saves the bans as of a change that is never acknowledged. A rollback undoes that, and a ban gets its version.
func TestAListOfBansThatARollbackUndidVoidsNoLaterBan(t *testing.T) {
	decide := func(op Op, user string) Decision {
		d, err := Seats{}.Decide(Change{Op: op, By: Host, User: User{ID: user}}, nil)
		if err != nil {
			t.Fatal(err)
		}
		return d
	}
	for _, op := range []Op{BanUser, UnbanUser} {
		undone, lasting := decide(op, "other"), decide(BanUser, "troll")
		verdict, _ := lasting.Event.AccessNews(true)
		for _, saved := range [][]Participants{{undone.Seats.BanNewsAfter(0), verdict}, {verdict, undone.Seats.BanNewsAfter(0)}} {
			var all Participants
			all.Merge(saved[0])
			if all.Merge(saved[1]); !slices.Contains(all.Banned(), KeyOf("troll")) {
				t.Errorf("after a %s that was undone, the verdicts are %v", op, all.Verdicts)
			}
		}
	}
}

func TestTwoChangesThatARollbackUndidVoidNoLaterBan(t *testing.T) {
	decide := func(s Seats, op Op, user string) Decision {
		d, err := s.Decide(Change{Op: op, By: Host, User: User{ID: user}}, nil)
		if err != nil {
			t.Fatal(err)
		}
		return d
	}
	before := decide(Seats{}, BanUser, "earlier").Seats
	undone := decide(decide(before, BanUser, "other").Seats, UnbanUser, "other").Seats
	lasting := decide(before, BanUser, "troll")
	verdict, _ := lasting.Event.AccessNews(true)
	var all Participants
	all.Merge(undone.BanNewsAfter(0))
	all.Merge(verdict)
	if all.Merge(lasting.Seats.BanNewsAfter(0)); !slices.Contains(all.Banned(), KeyOf("earlier")) {
		t.Errorf("a ban from before the undone changes is void: %v", all.Verdicts)
	} else if !slices.Contains(all.Banned(), KeyOf("troll")) {
		t.Error("the ban that has the first one's version is void")
	}
}

func TestAHostThatAMixerSavedOutranksNoHandOverAfterARollback(t *testing.T) {
	after := func(s Seats, op Op, who Speaker) Decision {
		d, err := s.Decide(Change{Op: op, By: Host, Operator: true, Speaker: who}, nil)
		if err != nil {
			t.Fatal(err)
		}
		return d
	}
	before := after(after(Seats{}, Invite, Nobody).Seats, HandOver, 2).Seats
	undone := after(after(before, Invite, Nobody).Seats, Invite, Nobody).Seats
	lasting := after(before, HandOver, Host)
	all, _ := lasting.Event.AccessNews(false)
	if all.Merge(undone.AirNews(0).Participants); all.LastHost() != Host {
		t.Errorf("the tracks go to speaker %d", all.LastHost())
	}
}
