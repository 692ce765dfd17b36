package e2e

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

// A stream may be closed, but must never tell of seats that the room did not have, or go back in its order.
//
//e2e:shared 3
func TestAStreamAtANodeThatWasAwayDoesNotGoBackToVersionZero(t *testing.T) {
	// It is a race, so one member and three nodes that only serve the API each get a try.
	c := planCell(t)
	for range 3 {
		c.add(ledger.Control)
	}
	startUnlimited(c)
	const rooms = 20
	away, heard := c.ofRole(ledger.Control)[2:], make(chan string, rooms)
	var opened []singleReply
	for i := range rooms {
		r := openSmallRoom(c, c.API[0]+"/v1/rooms", fmt.Sprint("show-", i))
		must(c.operator.As(r.HostToken).JoinAs(t.Context(), r.ID, "Ada"))
		// This client is a browser's EventSource, or curl: it waits for as long as the connection lasts.
		stream := must(http.Get(away[i%len(away)].url() + "/v1/rooms/" + string(r.ID) + "/signals?access_token=" + r.HostToken))
		defer stream.Body.Close()
		go func() {
			text, _ := io.ReadAll(stream.Body)
			heard <- string(text)
		}()
		opened = append(opened, r)
	}
	time.Sleep(time.Second)

	signalNodes(syscall.SIGSTOP, away...)
	operator := api.NewClient(c.API[:2], c.AdminToken, nil)
	for _, r := range opened {
		must(operator.Change(t.Context(), r.ID, room.Mute, room.Host))
		must(operator.EndRoom(t.Context(), r.ID))
	}
	eventually(t, "the rooms to be retired", func() bool {
		last := opened[rooms-1] // Until then, a client that resumes is told of the end.
		resume := must(http.NewRequest(http.MethodGet, c.API[0]+"/v1/rooms/"+string(last.ID)+"/signals?access_token="+last.HostToken, nil))
		resume.Header.Set("Last-Event-ID", "1")
		res := must(http.DefaultClient.Do(resume))
		check(res.Body.Close())
		return res.StatusCode == http.StatusGone
	})
	time.Sleep(time.Second)
	signalNodes(syscall.SIGCONT, away...)

	var wrong []string
	for range rooms {
		select {
		case text := <-heard:
			if _, after, _ := strings.Cut(text, "id: 1\n"); strings.Contains(after, "id: 0\n") {
				wrong = append(wrong, strings.ReplaceAll(text, ":\n\n", ""))
			}
		case <-time.After(20 * time.Second):
			t.Fatal("a stream of an ended room is still open")
		}
	}
	if len(wrong) > 0 {
		t.Errorf("%d of %d streams went back to version 0, a room that has not ended, and said farewell. One said:\n%s",
			len(wrong), rooms, wrong[0])
	}
}

// Once the end of a room is acknowledged, no list that is asked for afterwards may show it as live.
//
//e2e:shared 3
func TestAListShowsNoRoomWhoseEndWasAcknowledged(t *testing.T) {
	c := startUnlimited(planCell(t))
	operator, away := api.NewClient(c.API[:2], c.AdminToken, nil), c.node("control-2")
	list := singleTry{method: http.MethodGet, url: away.url() + "/v1/rooms", token: c.AdminToken}
	busy := openSmallRoom(c, c.API[0]+"/v1/rooms", "")
	for try := range 30 { // It is a race.
		r := openSmallRoom(c, away.url()+"/v1/rooms", "")
		eventually(t, "the room to be listed", func() bool { return strings.Contains(list.send().text, string(r.ID)) })

		signalNodes(syscall.SIGSTOP, away)
		time.Sleep(time.Second)
		for range 20 { // The cell is in use meanwhile.
			must(operator.Invite(t.Context(), busy.ID))
		}
		must(operator.EndRoom(t.Context(), r.ID))
		time.Sleep(500 * time.Millisecond)
		time.AfterFunc(100*time.Millisecond, func() { signalNodes(syscall.SIGCONT, away) })
		var asking sync.WaitGroup
		var stale atomic.Pointer[singleReply]
		for range 4 {
			asking.Go(func() {
				if reply := list.send(); reply.status == http.StatusOK && strings.Contains(reply.text, string(r.ID)) {
					stale.Store(&reply)
				}
			})
		}
		if asking.Wait(); stale.Load() != nil {
			t.Fatalf("in try %d, the end of room %s was acknowledged, and a list that was asked for 500 ms later is %s",
				try+1, r.ID, stale.Load().text)
		}
		time.Sleep(time.Second)
	}
}

// The ledger's leader is paused, so the others' mirrors go on from the old leader for a moment, while a new one takes writes.
//
//e2e:shared 3
func TestNoListShowsAnEndedRoomAsLiveAfterAnElection(t *testing.T) {
	c := startUnlimited(planCell(t))
	for range 8 {
		var rooms []singleReply
		for range 5 {
			rooms = append(rooms, openSmallRoom(c, c.API[0]+"/v1/rooms", ""))
		}
		time.Sleep(time.Second)
		leader := c.leader()
		others := slices.DeleteFunc(slices.Clone(c.API), func(url string) bool { return url == leader.url() })
		signalNodes(syscall.SIGSTOP, leader)
		for _, r := range rooms {
			end := singleTry{method: http.MethodDelete, url: others[0] + "/v1/rooms/" + string(r.ID), token: c.AdminToken, key: "end"}
			for deadline := time.Now().Add(time.Minute); end.send().status != http.StatusOK; {
				if time.Now().After(deadline) {
					t.Fatal("the room cannot be ended")
				}
			}
			for _, node := range others {
				for list, live := range map[string]string{"rooms": `"id":%q`, "recordings": `"id":%q,"live":true`} {
					reply := singleTry{method: http.MethodGet, url: node + "/v1/" + list, token: c.AdminToken}.send()
					if strings.Contains(reply.text, fmt.Sprintf(live, r.ID)) {
						t.Errorf("the list of %s has room %s as live after its end", list, r.ID)
					}
				}
			}
		}
		signalNodes(syscall.SIGCONT, leader)
		time.Sleep(time.Second)
		awaitReady(c.nodes...)
	}
}

// A control node waits a moment for the heartbeats of a node that has just died. It must not say that it is ready meanwhile.
//
//e2e:cores 3
func TestANodeThatIsReadyServesItsPublicPort(t *testing.T) {
	c := planCell(t)
	node := c.add(ledger.Control)
	startUnlimited(c)
	killNodes(node, c.node("edge-0"))
	node.start()
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); {
		if (singleTry{method: http.MethodGet, url: node.url() + "/readyz"}).send().status == http.StatusOK {
			break
		}
	}
	reply := (singleTry{method: http.MethodGet, url: node.url() + "/openapi.json"}).send()
	if reply.status != http.StatusOK && !strings.Contains(reply.text, "overloaded") {
		t.Errorf("the node is ready, and answers %v", reply)
	}
}

// An ended room is retired 30 s after its end, whichever control nodes restart. Its key is key_reused after a minute.
//
//e2e:shared 3
func TestRestartsDoNotKeepAnEndedRoom(t *testing.T) {
	c := startUnlimited(planCell(t))
	awaitOpenings(c)
	r := openSmallRoom(c, c.API[1]+"/v1/rooms", "show-1")
	must(c.operator.EndRoom(t.Context(), r.ID))
	c.awaitClosedRecording(r.ID)
	must(c.operator.DeleteRecording(t.Context(), r.ID))
	for range 3 {
		time.Sleep(20 * time.Second)
		first := c.node("control-0")
		killNodes(first)
		first.start()
		awaitReady(first)
	}
	if again := openSmallRoom(c, c.API[1]+"/v1/rooms", "show-1"); again.status == http.StatusCreated || again.Code != api.KeyReused {
		t.Errorf("over a minute after room %s was ended and its recording deleted, its key gets %v", r.ID, again)
	}
}

// "One who was invited may join until kicked." A co-host steps out of a call-in show in which 64 others have had their turn.
//
//e2e:shared 3
func TestAnInvitationStandsUntilAKick(t *testing.T) {
	c := startUnlimited(planCell(t))
	r := openSmallRoom(c, c.API[0]+"/v1/rooms", "")
	ctx := t.Context()
	cohost := c.operator.As(must(c.operator.Invite(ctx, r.ID)).Token)
	must(cohost.JoinAs(ctx, r.ID, "Ben"))
	for range 63 {
		guest := c.operator.As(must(c.operator.Invite(ctx, r.ID)).Token)
		must(guest.JoinAs(ctx, r.ID, "a caller"))
		must(guest.Change(ctx, r.ID, room.Leave, room.Nobody))
	}
	must(cohost.Change(ctx, r.ID, room.Leave, room.Nobody))
	must(c.operator.Invite(ctx, r.ID))
	if _, err := cohost.JoinAs(ctx, r.ID, "Ben"); err != nil {
		t.Errorf("the co-host, who left a moment ago and was never kicked, cannot join: %v", err)
	}
}
