package control

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

func TestInvitationsAreListedByNameUntilTheyAreWithdrawn(t *testing.T) {
	p, ctx := newFront(t, Config{Admission: "off"}).panel(), t.Context()
	unused, left := p.invite(api.InvitationRequest{}), p.invite(api.InvitationRequest{})
	must(p.as(left).JoinAs(ctx, p.id, "Cyd"))
	must(p.as(left).ChangeSeat(ctx, p.id, api.SeatChange{Op: room.Rename, Name: "Cydney"}))
	must(p.do(left, room.Leave, left))
	accepted, waiting := must(p.as(ada).Ask(ctx, p.id, "Dee")).Speaker, must(p.as(ada).Ask(ctx, p.id, "Eve")).Speaker
	must(p.do(mo, room.Accept, accepted))

	want := []api.InvitedGuest{
		{Speaker: mo, Name: "Mo", User: person("Mo").Brief(), Moderator: true},
		{Speaker: ben, Name: "Ben", User: person("Ben").Brief(), Seated: true},
		{Speaker: unused}, {Speaker: left, Name: "Cydney"}, {Speaker: accepted, Name: "Dee"},
	}
	if diff := cmp.Diff(want, must(p.as(mo).Via(1).Invitations(ctx, p.id))); diff != "" {
		t.Errorf("the list differs (-want +got):\n%s", diff)
	}
	if names := must(ledger.Participants(ctx, p.kv, p.id)).Names; names[waiting] != "" {
		t.Errorf("the name of a viewer who has only asked is kept: %v", names)
	}

	must(p.do(mo, room.Kick, left))
	refused(t, api.NotInvited)(p.do(left, room.Join, left))
	if list := must(p.as(ada).Invitations(ctx, p.id)); len(list) != len(want)-1 || list[3].Speaker != accepted {
		t.Errorf("after a withdrawal, the list is %+v", list)
	}
}

func TestASeatIsAnEncodersWhileTheLastClientToJoinIsOne(t *testing.T) {
	p, ctx := newFront(t, Config{Admission: "off"}).panel(), t.Context()
	guest := p.invite(api.InvitationRequest{})
	expect := func(after string, want bool) {
		t.Helper()
		if list := must(p.operator.Invitations(ctx, p.id)); list[len(list)-1].Encoder != want || list[1].Encoder {
			t.Errorf("after %s, the list is %+v", after, list)
		}
	}
	join := func(client string) { // It is refused as seated if it takes the seat over.
		_, _ = p.as(guest).ChangeSeat(ctx, p.id, api.SeatChange{Op: room.Join, Client: client})
	}
	join(api.EncoderClient + "1")
	expect("an RTMP encoder's join", true)
	join("a browser")
	expect("a browser's", false)
	if res, body := p.raw("POST "+p.path("/whip"), p.tokens[guest], "", goodOffer); res.StatusCode != http.StatusCreated {
		t.Fatal(body)
	}
	expect("a WHIP encoder's", true)
	must(p.do(ada, room.Leave, guest))
	join("")
	expect("a new seat", false)
}

func TestABanKeepsTheNameThatItsUserHad(t *testing.T) {
	p, ctx := newFront(t, Config{Admission: "off"}).panel(), t.Context()
	seated := p.invite(api.InvitationRequest{User: room.User{ID: "seated"}})
	must(p.as(seated).JoinAs(ctx, p.id, "Cyd"))
	must(p.operator.As(must(p.operator.UserToken(ctx, p.id, room.User{ID: "asking"})).Token).Ask(ctx, p.id, "Dee"))
	p.invite(api.InvitationRequest{User: room.User{ID: "invited", Name: "Eve"}})
	must(p.do(mo, room.BanUser, seated))
	for _, id := range []string{"asking", "invited", "absent"} {
		must(p.as(mo).ChangeUser(ctx, p.id, room.BanUser, id))
	}
	var got []string
	for _, ban := range must(p.as(ada).Via(1).Bans(ctx, p.id)) {
		got = append(got, fmt.Sprint(ban.User.ID, "=", ban.Name))
	}
	if want := "seated=Cyd asking=Dee invited=Eve absent="; strings.Join(got, " ") != want {
		t.Errorf("the bans are %q", got)
	}
}
