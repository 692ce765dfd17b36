package check

import (
	"testing"

	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/room"
)

// moderatedRoom returns the record of a room whose changes the system's own seats have answered, one after another.
func moderatedRoom(t *testing.T) *record.Room {
	user := func(id string) room.User { return room.User{ID: id, Name: id, Metadata: "about " + id} }
	r := &record.Room{Host: user("ada")}
	state, details := room.Open(r.Host, "")
	for i, c := range []room.Change{
		{Op: room.Invite, By: 1, User: user("mo"), Moderator: true},
		{Op: room.Invite, By: 1, User: user("troll")},
		{Op: room.Invite, By: 1, User: user("troll")},
		{Op: room.Invite, By: 1, User: user("ben")},
		{Op: room.Join, By: 3, Speaker: 3},
		{Op: room.Join, By: 5, Speaker: 5},
		{Op: room.BanUser, By: 2, User: room.User{ID: "troll"}},
		{Op: room.Demote, By: 1, Speaker: 2},
		{Op: room.HandOver, By: 1, Speaker: 5},
		{Op: room.Promote, By: 5, Speaker: 1},
	} {
		d, err := state.Decide(c, details)
		if state, details = d.Seats, d.Details; err != nil {
			t.Fatal(err)
		}
		request := record.Request{Asked: record.Time(2 * i), Answered: record.Time(2*i + 1), Outcome: record.Done}
		r.Changed(record.Change{Request: request, Change: c, Event: d.Event})
	}
	return r
}

func TestTheModelRefusesPowersThatHaveEnded(t *testing.T) {
	r := moderatedRoom(t)
	state := newSeats(r)
	for _, c := range r.Changes {
		unsigned := c
		unsigned.Event.Actor = room.User{}
		careless, _ := state.step(unsigned)
		ok, next := state.step(c)
		if state = next; !ok || careless {
			t.Fatalf("%s is accepted: %v; without its actor: %v", describe(c), ok, careless)
		}
	}
	for _, c := range []record.Change{
		{Change: room.Change{Op: room.Join, By: 4, Speaker: 4}, Request: record.Request{Outcome: record.NotInvited}},
		{Change: room.Change{Op: room.Invite, By: 5, User: room.User{ID: "troll"}}, Request: record.Request{Outcome: record.Banned}},
		{Change: room.Change{Op: room.UnbanUser, By: 2, User: room.User{ID: "troll"}}, Request: record.Request{Outcome: record.Forbidden}},
		{Change: room.Change{Op: room.End, By: 1}, Request: record.Request{Outcome: record.Forbidden}},
		{Change: room.Change{Op: room.Mute, By: 1, Speaker: 5}, Request: record.Request{Outcome: record.Forbidden}},
	} {
		refused, _ := state.step(c)
		_, c.Event = state.apply(c.Change)
		c.Outcome = record.Done
		if done, _ := state.step(c); done || !refused {
			t.Errorf("%s is accepted: %v; its refusal: %v", describe(c), done, refused)
		}
	}
}

func TestABanIsHeldToThePromiseOfAKick(t *testing.T) {
	r := moderatedRoom(t)
	h := newHistory(r)
	acknowledged := record.Span{From: r.Changes[6].Answered, To: record.Never}
	if got := h.bans(); len(got) != 2 || got[0].Speaker != 3 || got[1].Speaker != 4 || got[0].Span != acknowledged {
		t.Errorf("those who must be absent are %+v", got)
	}
}
