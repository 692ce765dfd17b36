package control

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/presence"
	"kiteline.dev/kiteline/internal/wire/problem"
)

var shedding = problem.Problem{Speaker: room.Nobody, Media: problem.Video, Reason: problem.Shed}

func TestARoomsProblemIsThatOfEachSpeakerWhoseMediaIsOnAndAGuestHearsOnlyTheirOwn(t *testing.T) {
	var r ledger.Room
	for _, c := range []room.Change{
		{Op: room.Join, Speaker: 1}, {Op: room.Invite}, {Op: room.Invite}, {Op: room.Invite},
		{Op: room.Join, Speaker: 2}, {Op: room.Join, Speaker: 3}, {Op: room.Join, Speaker: 4}, {Op: room.Mute, Speaker: 3},
	} {
		c.By = room.Host
		r.Seats, _, _ = r.Seats.Apply(c)
	}
	r.Seats.Seat[3].Video = room.NoVideo
	for who, want := range map[room.Speaker]int{1: 2, 2: 1, 3: 0, 4: 0} {
		text, _ := newStream("r", who, -1).news(0, &r, api.Presence{Problems: onAir([]problem.Problem{shedding}, &r.Seats)})
		if got := strings.Count(string(text), `"reason":"shed"`); got != want {
			t.Errorf("speaker %d is told of %d problems, want %d", who, got, want)
		}
	}
}

func TestTheWebhookHearsOfAProblemAndOfItsEndThroughFailures(t *testing.T) {
	lists := make(chan string, 100)
	var refused sync.Map // Both nodes of a front take themselves for the first, and each posts under ids of its own.
	receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var d api.Delivery
		if json.NewDecoder(r.Body).Decode(&d) != nil || d.Problems == nil {
			return
		}
		if _, retried := refused.LoadOrStore(r.Header.Get("webhook-id"), true); !retried { // Only a retry under the same id gets through.
			w.WriteHeader(http.StatusBadGateway)
			return
		}
		lists <- fmt.Sprint(d.Problems)
	}))
	defer receiver.Close()
	f := newFront(t, Config{Webhook: receiver.URL})
	id, _ := f.show(1)
	for _, s := range f.servers {
		go s.callWebhook(t.Context())
	}
	for i, want := range []string{"[{1 video shed } {2 video shed }]", "[]"} {
		for _, s := range f.servers {
			s.signals.setPresence(presence.Outcome{Problems: []map[room.ID][]problem.Problem{{id: {shedding}}, nil}[i]})
		}
		for got, deadline := "", time.After(time.Minute); got != want; {
			select {
			case got = <-lists:
			case <-deadline:
				t.Fatalf("the webhook last heard %q, want %s", got, want)
			}
		}
	}
}
