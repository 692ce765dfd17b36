package room

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

// A stored room is one whose record and details pass through JSON at each change, and lose what is no longer needed.
type stored struct {
	Seats
	details Details
	record  []byte
}

func openStored(host User) *stored {
	r := new(stored)
	r.Seats, r.details = Open(host, "")
	return r
}

func (r *stored) do(c Change) (Event, error) {
	d, err := r.Decide(c, r.details)
	if err != nil {
		return Event{}, err
	}
	needs := d.Seats.Identities.Needs()
	r.Seats, r.details = Seats{}, d.Details
	maps.DeleteFunc(r.details, func(key DetailKey, _ Detail) bool { return !needs[key] })
	r.record, _ = json.Marshal(d.Seats)
	return d.Event, json.Unmarshal(r.record, &r.Seats)
}

func user(id string) User {
	return User{ID: id, Name: strings.ToUpper(id), Metadata: "large text of " + id}
}

func TestWhoMayDoWhatToWhom(t *testing.T) {
	const ada, mo, mia, ben, adasPhone, anonymous Speaker = 1, 2, 3, 4, 5, 6
	r := openStored(user("ada"))
	for i, step := range []struct {
		Change
		err error
	}{
		{Change{Op: Invite, By: ada, User: user("mo"), Moderator: true}, nil},
		{Change{Op: Invite, By: ada, User: user("mia"), Moderator: true}, nil},
		{Change{Op: Invite, By: ada, User: user("ben")}, nil},
		{Change{Op: Invite, By: ada, User: user("ada")}, nil},
		{Change{Op: Ask, Name: "Someone"}, nil},
		{Change{Op: Promote, Speaker: anonymous, By: ada}, ErrWaiting},
		{Change{Op: HandOver, Speaker: anonymous, By: ada}, ErrWaiting},
		{Change{Op: Accept, Speaker: anonymous, By: mo}, nil},
		{Change{Op: BanUser, Speaker: anonymous, By: mo}, ErrAnonymous},
		{Change{Op: Join, Speaker: ada, By: ada}, nil},
		{Change{Op: Join, Speaker: ben, By: mo}, ErrForbidden},
		{Change{Op: Join, Speaker: ben, By: ben}, nil},
		{Change{Op: Mute, Speaker: ben, By: mo}, nil},

		{Change{Op: End, By: mo}, ErrForbidden},
		{Change{Op: Invite, By: mo}, ErrForbidden},
		{Change{Op: SetMetadata, By: mo}, ErrForbidden},
		{Change{Op: Promote, Speaker: ben, By: mo}, ErrForbidden},
		{Change{Op: HandOver, Speaker: mo, By: mo}, ErrForbidden},
		{Change{Op: Mute, Speaker: ada, By: mo}, ErrProtected},
		{Change{Op: Kick, Speaker: adasPhone, By: mo}, ErrProtected},
		{Change{Op: Kick, Speaker: mia, By: mo}, ErrProtected},
		{Change{Op: BanUser, User: User{ID: "mia"}, By: mo}, ErrProtected},
		{Change{Op: BanUser, User: User{ID: "mo"}, By: ben}, ErrForbidden},
		{Change{Op: BanUser, Speaker: adasPhone, By: ada, Operator: true}, ErrBanHost},

		{Change{Op: BanUser, User: User{ID: "troll"}, By: ada, Operator: true}, nil},
		{Change{Op: BanUser, User: User{ID: "troll"}, By: mo}, nil},
		{Change{Op: UnbanUser, User: User{ID: "troll"}, By: ada}, ErrOperatorsBan},
		{Change{Op: Ask, User: user("troll")}, ErrBanned},
		{Change{Op: Invite, By: ada, User: user("mo"), Moderator: true}, nil},
		{Change{Op: Demote, Speaker: anonymous + 1, By: ada}, nil},
		{Change{Op: Kick, Speaker: ben, By: mo}, ErrForbidden},

		{Change{Op: HandOver, Speaker: ben, By: ada}, nil},
		{Change{Op: End, By: ada}, ErrForbidden},
		{Change{Op: Unmute, Speaker: ben, By: mia}, ErrProtected},
		{Change{Op: Unmute, Speaker: ben, By: ben}, nil},
		{Change{Op: Mute, Speaker: ada, By: mia}, nil},
		{Change{Op: Unmute, Speaker: ada, By: ada}, ErrHostsMute},
		{Change{Op: Leave, Speaker: ben, Timeout: Disconnected}, nil},
		{Change{Op: Kick, Speaker: ben, By: ada, Operator: true}, ErrKickHost},
		{Change{Op: BanUser, Speaker: ada, By: ben}, nil},
		{Change{Op: Join, Speaker: adasPhone, By: adasPhone}, ErrNotInvited},
		{Change{Op: End, By: ben}, nil},
	} {
		if _, err := r.do(step.Change); !errors.Is(err, step.err) {
			t.Fatalf("step %d, %+v: %v", i, step.Change, err)
		}
	}
}

func TestASeatIsKeptForWhoeverIsTheHost(t *testing.T) {
	r := openStored(User{})
	join := func(who Speaker, seat int, want error) {
		t.Helper()
		if e, err := r.do(Change{Op: Join, Speaker: who, By: who}); !errors.Is(err, want) || e.Seat != seat {
			t.Fatalf("speaker %d gets seat %d, or %v", who, e.Seat, err)
		}
	}
	for seat := 1; seat < MaxSeats; seat++ {
		e, _ := r.do(Change{Op: Invite, By: Host})
		join(e.Speaker, seat, nil)
	}
	last, _ := r.do(Change{Op: Invite, By: Host})
	_, _ = r.do(Change{Op: HandOver, Speaker: 4, By: Host})
	join(last.Speaker, 0, nil)
	_, _ = r.do(Change{Op: Leave, Speaker: 4, By: 4})
	join(Host, 0, ErrFull)
	join(4, 3, nil)
}

func TestAnyChangesOfUsersAreToldAsTheyWereAnswered(t *testing.T) {
	ops := []Op{Invite, Invite, Ask, Accept, Join, Join, Leave, Kick, Mute, Unmute, BanUser, UnbanUser, Promote, Demote, HandOver, SetMetadata}
	rapid.Check(t, func(t *rapid.T) {
		users := rapid.SampledFrom([]User{{}, user("a"), user("b"), user("c"), {ID: "d"}})
		r := openStored(users.Draw(t, "host"))
		for range 3 * Remembered {
			speakers := rapid.Uint32Range(max(r.Guests, 5)-4, r.Guests+1)
			c := Change{Op: rapid.SampledFrom(ops).Draw(t, "op"), By: r.HostNow(), Operator: rapid.IntRange(0, 9).Draw(t, "operator") == 9}
			if rapid.IntRange(0, 3).Draw(t, "another") == 3 {
				c.By = Speaker(speakers.Draw(t, "by"))
			}
			switch c.Op {
			case Invite, Ask, BanUser, UnbanUser:
				c.User = users.Draw(t, "user")
			case SetMetadata:
				c.Metadata = users.Draw(t, "metadata").Metadata
			default:
				c.Speaker = Speaker(speakers.Draw(t, "speaker"))
			}
			checkChange(t, r, c)
		}
	})
}

func checkChange(t *rapid.T, r *stored, c Change) {
	before, followed := r.Seats, r.details.Public(&r.Seats)
	was, _ := json.Marshal(before)
	answer, err := r.do(c)
	if is, _ := json.Marshal(before); !bytes.Equal(was, is) {
		t.Fatalf("%+v has changed the old state from %s to %s", c, was, is)
	} else if err != nil {
		return
	}
	told, _ := r.details.EventsAfter(&r.Seats, before.Version)
	for _, e := range told {
		followed, _, _ = followed.Apply(e.Change())
	}
	bannedButKnown := func(who Speaker) bool { return r.Bans(r.details.User(who).ID) }
	switch shown := r.details.Public(&r.Seats); {
	case told[len(told)-1] != answer:
		t.Fatalf("the answer is %+v, and the signals are %+v", answer, told)
	case !reflect.DeepEqual(followed.Public(), shown):
		t.Fatalf("%+v lead to %+v, and not to %+v", told, followed.Public(), shown)
	case bytes.Contains(r.record, []byte("large text")):
		t.Fatalf("the record has metadata: %s", r.record)
	case slices.ContainsFunc(r.Invited, bannedButKnown) || bannedButKnown(r.HostNow()):
		t.Fatalf("a banned user is invited: %s", r.record)
	case c.Op == HandOver && (r.Silences(&before) || before.Silences(&r.Seats)):
		t.Fatalf("a hand-over has changed who is on air, from %+v to %+v", before.Seat, r.Seat)
	}
}

func TestTheLimitsOnUsersBoundTheRecord(t *testing.T) {
	longest := func(n int) User {
		return User{ID: fmt.Sprintf("%0*d", MaxUserID, n), Name: strings.Repeat("n", maxName), Metadata: strings.Repeat("m", MaxUserMetadata)}
	}
	var seats Seats
	fill := func(most int, full error, change func(int) Change) {
		t.Helper()
		for n := range most + 1 {
			d, err := seats.Decide(change(n), nil)
			if seats = d.Seats; errors.Is(err, full) != (n == most) {
				t.Fatalf("change %d of %d: %v", n, most, err)
			}
		}
	}
	fill(MaxModerators, ErrModerators, func(n int) Change { return Change{Op: Invite, By: Host, User: longest(n), Moderator: true} })
	fill(MaxPerUser, ErrPerUser, func(int) Change { return Change{Op: Invite, By: Host, User: longest(-1)} })
	fill(MaxInvited-len(seats.Invited), ErrInvitations, func(n int) Change { return Change{Op: Invite, By: Host, User: longest(n)} })
	fill(MaxBans, ErrBans, func(n int) Change { return Change{Op: BanUser, By: Host, User: longest(MaxInvited + n)} })
	if record, _ := json.Marshal(seats); len(record) > 90_000 {
		t.Errorf("the record has %d bytes", len(record))
	}
}
