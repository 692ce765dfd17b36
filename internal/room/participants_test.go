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
			saved = append(saved, seats.BanNewsAfter(1))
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
