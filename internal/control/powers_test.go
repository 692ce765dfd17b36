package control

import (
	"cmp"
	"fmt"
	"net/http"
	"os"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/token"
)

var ranks = []string{"none", "audience", "guest", "moderator", "host", "operator", "nobody"}

// documentedRanks returns a table of docs/operations/security.md, as the cells that follow each name in its first column.
func documentedRanks(heading string) map[string][]string {
	_, table, _ := strings.Cut(string(must(os.ReadFile("../../docs/operations/security.md"))), "\n| "+heading)
	table, _, _ = strings.Cut(table, "\n\n")
	rows := map[string][]string{}
	for _, line := range strings.Split(table, "\n")[2:] {
		cells := strings.Split(strings.Trim(line, "| "), " | ")
		for _, name := range regexp.MustCompile("`(.+?)`").FindAllStringSubmatch(cells[0], -1) {
			rows[name[1]] = cells[1:]
		}
	}
	return rows
}

// TestEveryRouteAgainstEveryCredential holds the API to credentialTable, and this holds that to the manual.
func TestEveryRouteTakesTheRankThatTheManualNames(t *testing.T) {
	documented := documentedRanks("route")
	for route, row := range credentialTable {
		name := regexp.MustCompile(`/v1/rooms/\{room\}/?`).ReplaceAllString(route, "/")
		lowest := append(documented[name], "operator")[0]
		delete(documented, name)
		allowed := strings.Fields(row.allowed)
		for i, rank := range ranks {
			secondToken := name == "POST /asks" && (rank == "guest" || rank == "moderator")
			want := i >= slices.Index(ranks, lowest) && rank != "nobody" && !secondToken
			if got := slices.Contains(allowed, rank) || slices.Contains(allowed, actsAs[rank]); got != want {
				t.Errorf("%s: the manual names %s, and whether %s may use it is %v", route, lowest, rank, got)
			}
		}
	}
	if len(documented) > 0 {
		t.Errorf("the manual has routes that do not exist: %v", documented)
	}
}

// careers are the ways in which a speaker, whom the operator invites, comes to a rank. Their token is the same throughout.
var careers = []struct {
	changes []room.Op
	rank    string
}{
	{nil, "guest"},
	{[]room.Op{room.Kick}, "none"},
	{[]room.Op{room.Promote}, "moderator"},
	{[]room.Op{room.Promote, room.Demote}, "guest"},
	{[]room.Op{room.Promote, room.BanUser}, "none"},
	{[]room.Op{room.HandOver}, "host"},
	{[]room.Op{room.HandOver, room.HandOver}, "guest"},
	{[]room.Op{room.HandOver, room.HandOver, room.Kick}, "none"},
	{[]room.Op{room.HandOver}, "operator"},
	{nil, "audience"},
}

func TestEveryChangeTakesTheRankThatTheManualNames(t *testing.T) {
	t.Parallel()
	documented := documentedRanks("change")
	field, _ := reflect.TypeFor[api.SeatChange]().FieldByName("Op")
	for op := range strings.SplitSeq(field.Tag.Get("enum"), ",") {
		t.Run(op, func(t *testing.T) {
			if len(documented[op]) != 3 {
				t.Fatal("it is not in the manual's table")
			}
			f := newFront(t, Config{Admission: "off"})
			for column, lowest := range documented[op] {
				for _, career := range careers {
					if lowest == "-" {
						continue
					}
					status := f.tryChange(room.Op(op), column, career.changes, career.rank)
					if want := slices.Index(ranks, career.rank) >= slices.Index(ranks, lowest); want == (status == http.StatusForbidden) {
						t.Errorf("in column %d, which takes %s, %+v gets %d", column+1, lowest, career, status)
					}
				}
			}
		})
	}
}

// tryChange returns the status of a change in a new room. Its subject is that of a column in the manual's table.
func (f *front) tryChange(op room.Op, column int, career []room.Op, rank string) int {
	ctx := f.Context()
	r := must(f.operator.CreateRoom(ctx, api.NewRoom{Engine: room.Synthetic}))
	invite := func(id string) api.Invitation {
		return must(f.operator.InviteAs(ctx, r.ID, api.InvitationRequest{User: room.User{ID: id}}))
	}
	caller := invite("caller")
	for i, change := range career {
		to := caller.Speaker
		if change == room.HandOver && i > 0 {
			to = room.Host
		}
		must(f.operator.Change(ctx, r.ID, change, to))
	}
	subject := caller.Speaker
	if column > 0 {
		subject = invite([]string{1: "", 2: "subject"}[column]).Speaker
	}
	body := fmt.Sprintf(`{"op":%q,"speaker":%d}`, op, subject)
	body = cmp.Or(map[room.Op]string{room.UnbanUser: `{"op":"unban","user":"subject"}`, room.GoLive: `{"op":"go_live"}`}[op], body)
	others := map[string]string{"operator": token.ForOperator(secret, time.Hour), "audience": r.AudienceToken}
	res, _ := f.raw("POST /v1/rooms/"+string(r.ID)+"/changes", cmp.Or(others[rank], caller.Token), "", body)
	return res.StatusCode
}

func TestWhatAHostMadeEndsWithTheirRole(t *testing.T) {
	p, ctx := newFront(t, Config{Admission: "off"}).panel(), t.Context()
	p.makeReal(p.id)
	const destination = `{"url":"rtmp://example.com/app/key","name":%q}`
	for range room.MaxRestreams - 1 {
		p.raw("POST "+p.path("/restreams"), p.tokens[ada], "", fmt.Sprintf(destination, "Ada's"))
	}
	p.raw("POST "+p.path("/restreams"), token.ForOperator(secret, time.Hour), "", fmt.Sprintf(destination, "the operator's"))
	successor := p.invite(api.InvitationRequest{})
	adas, operators := must(p.as(ada).Token(ctx, p.id, successor)).Token, must(p.operator.Token(ctx, p.id, successor)).Token
	own := must(p.as(ada).Token(ctx, p.id, ada)).Token
	must(p.operator.As(adas).Change(ctx, p.id, room.Join, successor))

	before := p.state().Version
	if e := must(p.do(ada, room.HandOver, successor)); e.Op != room.HandOver || e.Version != before+room.MaxRestreams {
		t.Errorf("after version %d, the hand-over is %+v", before, e)
	}
	if _, list := p.raw("GET "+p.path("/restreams"), operators, "", ""); strings.Contains(list, "Ada") || !strings.Contains(list, "operator") {
		t.Errorf("the restreams are %s", list)
	}
	must(p.operator.As(own).Room(ctx, p.id))
	refused(t, api.Unauthorized)(p.operator.As(adas).Room(ctx, p.id))
	refused(t, api.Unauthorized)(p.operator.As(adas).Change(ctx, p.id, room.Kick, ben))
	refused(t, api.Unauthorized)(p.operator.As(adas).EndRoom(ctx, p.id))
}

func TestARepeatedInvitationGetsTheSameToken(t *testing.T) {
	p := newFront(t, Config{}).panel()
	_, first := p.raw("POST "+p.path("/invitations"), p.tokens[ada], "key", "")
	must(p.do(ada, room.HandOver, ben))
	time.Sleep(time.Second) // A token's expiry is in seconds.
	if _, again := p.raw("POST "+p.path("/invitations"), p.tokens[ada], "key", ""); again != first {
		t.Errorf("the invitation was %s, and its repeat is %s", first, again)
	}
}
