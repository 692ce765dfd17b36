package control

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

// resume returns the status of a stream that resumes after a version, and then what it says until it closes.
func (f *front) resume(id room.ID, bearer string, after uint64) string {
	r := must(http.NewRequest(http.MethodGet, f.urls[1]+"/v1/rooms/"+string(id)+"/signals?access_token="+bearer, nil))
	r.Header.Set("Last-Event-ID", fmt.Sprint(after))
	res := must(http.DefaultClient.Do(r))
	defer res.Body.Close()
	said := regexp.MustCompile(`"op":"\w+"|"seats"|farewell`).FindAllString(string(must(io.ReadAll(res.Body))), -1)
	return strings.NewReplacer(`"op":`, "", `"`, "").Replace(fmt.Sprint(res.StatusCode, said))
}

func TestAFollowerWhoComesBackTooLateIsToldTheLastEvents(t *testing.T) {
	f := newFront(t, Config{})
	id, tokens := f.show(3)
	ctx := t.Context()
	asker := must(f.operator.Ask(ctx, id, "Ann"))
	early := must(f.operator.Change(ctx, id, room.Kick, 4)).Version
	must(f.operator.Change(ctx, id, room.Mute, 3))
	must(f.operator.Change(ctx, id, room.Kick, 3))
	must(f.operator.Change(ctx, id, room.Leave, asker.Speaker))
	expect := func(who, bearer string, after uint64, want string) {
		t.Helper()
		if got := f.resume(id, bearer, after); got != want {
			t.Errorf("%s got %s, want %s", who, got, want)
		}
	}
	must(f.operator.Change(ctx, id, room.Mute, 2))
	expect("a guest who missed their kick", tokens[3], early, "200 [mute kick farewell]")
	expect("an asker who missed their leave", asker.Token, early, "200 [mute kick leave farewell]")
	expect("a guest who heard of their kick", tokens[4], early, "403 []")

	end := must(f.operator.EndRoom(ctx, id)).Version
	expect("the host", tokens[room.Host], end-2, "200 [mute end farewell]")
	expect("a guest", tokens[2], end-2, "200 [mute end farewell]")
	expect("a guest who heard of the end", tokens[2], end, "410 []")
	expect("a guest who missed their kick", tokens[3], early, "200 [mute kick farewell]")
	expect("a guest who heard of their kick", tokens[4], early, "410 []")
}

func TestAStreamWhoseRoomHasLeftTheMirrorClosesWithoutAWord(t *testing.T) {
	w := httptest.NewRecorder()
	newFront(t, Config{}).servers[0].signals.serve(t.Context(), w, newStream("retired", room.Host, 1))
	if said := strings.ReplaceAll(w.Body.String(), string(plainPing), ""); said != "" {
		t.Errorf("it said %q", said)
	}
}

type roundTripper func(*http.Request) (*http.Response, error)

func (f roundTripper) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

// A speaker whose control node has failed must hear of a kick within 5 s.
func TestAClientLeavesABusyNodeWithinFiveSecondsOfItsDeath(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		nodes := roundTripper(func(r *http.Request) (*http.Response, error) {
			var said io.Reader = strings.NewReader(api.Farewell + "\n")
			if r.Host == "busy" {
				silence, w := io.Pipe()
				context.AfterFunc(r.Context(), func() { w.Close() })
				said = io.MultiReader(bytes.NewReader(busyPing), silence)
			}
			return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(said)}, nil
		})
		client := api.NewClient([]string{"http://busy", "http://well"}, "token", &http.Client{Transport: nodes}).Via(0)
		if err := client.Follow(t.Context(), "room", func(api.Signal) {}); err != nil || time.Since(began) > 5*time.Second {
			t.Errorf("it heard from the other node after %v (%v)", time.Since(began), err)
		}
	})
}
