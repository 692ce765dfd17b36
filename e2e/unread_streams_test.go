package e2e

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

// A viewer has the audience's links of six rooms in cell b. They follow those rooms through a control node of
// cell main, within their rate limits, and do not read. That node must go on serving b's other rooms.
//
//e2e:cores 3
func TestUnreadStreamsCannotCutOneCellOffFromAnother(t *testing.T) {
	main := planCell(t)
	front, client := main.addControlWithTLS()
	b := main.planPeer("b")
	startNodes(slices.Concat(main.nodes, b.nodes)...)
	awaitReady(slices.Concat(main.nodes, b.nodes)...)
	main.awaitCells("b active, main active")
	b.awaitCells("b active, main active")
	base := strings.Replace(front.url(), "http:", "https:", 1)

	openInB := func() *targetRoom {
		r := &targetRoom{nodes: b.API}
		eventually(t, "a room in b", func() bool {
			_, answer := request(t, http.MethodPost, b.API[0]+"/v1/rooms?cell=b",
				b.AdminToken, `{"engine":"synthetic","profile":"thin","speakers":2}`)
			return json.Unmarshal(answer, &r.CreatedRoom) == nil && r.ID != ""
		})
		return r
	}
	for _, node := range b.API {
		eventually(t, "b's API", func() bool { _, ok := tryDownload(node + "/openapi.json"); return ok })
	}
	honest := openInB()
	guest := seatSilentGuest(t, b.cell, honest)
	heard := main.openSignals(client, base, honest.ID, honest.HostToken)

	// 30 asks give each room a history of 13 KB, and leave the viewer with 8 tokens that may follow it.
	type follower struct {
		room  room.ID
		token string
	}
	var followers []follower
	for range 6 {
		r, tokens := openInB(), map[room.Speaker]string{}
		for n := range 30 {
			asker := r.post(t.Context(), n, "/asks", r.AudienceToken, fmt.Sprintf(`{"name":%q}`, strings.Repeat("<", 40)))
			var asked api.Invitation
			_ = json.Unmarshal([]byte(asker.text), &asked) // A refusal leaves no token.
			tokens[asked.Speaker] = asker.Token
		}
		for _, asker := range must(b.operator.Room(t.Context(), r.ID)).State.Asking {
			followers = append(followers, follower{r.ID, tokens[asker.Speaker]})
		}
	}

	// Each token opens 28 streams, with an HTTP/2 window of one byte. There are three waves, one for each of b's control nodes.
	var opened atomic.Int64
	var opening sync.WaitGroup
	for i, f := range followers {
		transport := &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, ForceAttemptHTTP2: true}
		transport.HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerStream: 1}
		opening.Go(func() {
			time.Sleep(time.Duration(i%3) * 6 * time.Second)
			for range 28 {
				r := must(http.NewRequestWithContext(t.Context(), http.MethodGet, base+"/v1/rooms/"+string(f.room)+"/signals", nil))
				r.Header = http.Header{"Authorization": {"Bearer " + f.token}, "Last-Event-Id": {"0"}}
				go func() {
					if res, err := transport.RoundTrip(r); err == nil && res.StatusCode == http.StatusOK {
						opened.Add(1)
					}
				}()
				time.Sleep(100 * time.Millisecond)
			}
		})
	}
	opening.Wait()
	if opened.Load() < 320 { // That many fill the window between two nodes.
		t.Fatalf("only %d streams were opened, on %d connections", opened.Load(), len(followers))
	}
	time.Sleep(3 * time.Second) // The viewer sends nothing more.

	through := api.NewClient([]string{base}, main.AdminToken, client)
	cells, err := through.Cells(t.Context())
	for _, c := range cells {
		if !c.Reachable {
			t.Errorf("the node finds cell %s unreachable", c.Name)
		}
	}
	if err != nil {
		t.Error(err)
	}
	patience, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	if _, err := through.As(honest.HostToken).Change(patience, honest.ID, room.Mute, guest.Speaker); err != nil {
		t.Errorf("a mute in another of b's rooms, through that node, after 10 s: %v", err)
	}

	must(b.operator.Change(t.Context(), honest.ID, room.Kick, guest.Speaker))
	told := make(chan bool, 1)
	go func() { told <- hears(heard, `"kick"`) }()
	select {
	case ok := <-told:
		if !ok {
			t.Error("the other room's signaling stream was closed")
		}
	case <-time.After(5 * time.Second):
		t.Error("the other room's signaling stream has not told of a kick after 5 s")
	}
}
