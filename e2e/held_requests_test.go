package e2e

import (
	"fmt"
	"net/http"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/pion/webrtc/v4"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

// A host unmutes a guest with our own client. The control node is paused just then, so the client asks the next, gets
// 200, and hangs up on the first. Later the host mutes the guest. When the paused node resumes, the guest must stay muted.
//
//e2e:shared 3
func TestAResumedNodeDoesNotRepeatAnUnmute(t *testing.T) {
	// It is a race, so one member and three nodes that only serve the API each get a try.
	c := planCell(t)
	for range 3 {
		c.add(ledger.Control)
	}
	startUnlimited(c, "--seat-timeout=0")
	paused := c.ofRole(ledger.Control)[2:]
	operator := api.NewClient(c.API[:2], c.AdminToken, nil)
	var all []singleReply
	for _, node := range paused {
		var rooms []singleReply
		for range 10 {
			r := openSmallRoom(c, c.API[0]+"/v1/rooms", "")
			must(operator.As(must(operator.Invite(t.Context(), r.ID)).Token).JoinAs(t.Context(), r.ID, "Ben"))
			must(operator.As(r.HostToken).Change(t.Context(), r.ID, room.Mute, 2))
			rooms = append(rooms, r)
		}
		pauseAmidRequests(t, c, node, rooms, func(host *api.Client, r singleReply) {
			if _, err := host.Change(t.Context(), r.ID, room.Unmute, 2); err != nil {
				t.Errorf("the unmute failed: %v", err)
			}
		})
		all = append(all, rooms...)
	}

	time.Sleep(62 * time.Second)
	for _, r := range all {
		if e := must(operator.As(r.HostToken).Change(t.Context(), r.ID, room.Mute, 2)); e.Version != 5 {
			t.Fatalf("the mute is %+v, want version 5", e)
		}
	}
	signalNodes(syscall.SIGCONT, paused...)
	time.Sleep(5 * time.Second)

	var onAir []room.ID
	for _, r := range all {
		if must(operator.Room(t.Context(), r.ID)).State.Seat[1].Live() {
			onAir = append(onAir, r.ID)
		}
	}
	if len(onAir) > 0 {
		t.Errorf("in %d of %d rooms the guest is back on air after the host's mute, and nobody has asked for that; room %s is at version %d",
			len(onAir), len(all), onAir[0], must(operator.Room(t.Context(), onAir[0])).State.Version)
	}
}

// pauseAmidRequests has each room's host make a request of node first, and pauses the node while those wait for its next round.
func pauseAmidRequests(t *testing.T, c *manualCell, node *manualNode, rooms []singleReply, ask func(host *api.Client, r singleReply)) {
	client := api.NewClient([]string{node.url(), c.API[0]}, c.AdminToken, nil)
	// The next round is 25 ms after this one.
	must(client.Via(0).CreateRoom(t.Context(), api.NewRoom{Engine: room.Synthetic, Profile: "thin"}))
	var hosts sync.WaitGroup
	for _, r := range rooms {
		hosts.Go(func() { ask(client.Via(0).As(r.HostToken), r) })
	}
	time.Sleep(8 * time.Millisecond)
	signalNodes(syscall.SIGSTOP, node)
	hosts.Wait()
}

// A request that is forwarded to a paused control node is repeated at the next, and acknowledged. When the first
// node resumes, it must not carry the request out again. A client asks again only if its request was shed.
//
//e2e:cores 3
func TestAForwardedEndOfASessionDoesNotEndTheNext(t *testing.T) {
	main, b := startUnlimitedService(t)
	direct, paused := api.NewClient(b.API[1:], b.AdminToken, nil), b.node("control-0") // The first control node of main prefers that of b.
	var rooms []singleReply
	for range 40 {
		rooms = append(rooms, openSmallRoom(b, b.API[1]+"/v1/rooms?cell=b", ""))
	}
	join := func() {
		for _, r := range rooms {
			must(direct.As(r.HostToken).JoinAs(t.Context(), r.ID, "Ada"))
		}
	}
	join()
	for try := range 20 { // It is a race.
		signalNodes(syscall.SIGSTOP, paused)
		var clients sync.WaitGroup
		for _, r := range rooms {
			clients.Go(func() {
				url := fmt.Sprintf("%s/v1/rooms/%s/whip", main.API[0], r.ID)
				reply, tries := untilAnswered(singleTry{method: http.MethodDelete, url: url, token: r.HostToken}.send)
				if endedEarlier := tries > 1 && reply.Code == api.NotSeated; reply.status != http.StatusOK && !endedEarlier {
					t.Errorf("the end of the session got %v", reply)
				}
			})
		}
		keepForwarding(main, rooms, &clients)
		clients.Wait()
		join()
		signalNodes(syscall.SIGCONT, paused)
		time.Sleep(3 * time.Second)

		var freed []room.ID
		for _, r := range rooms {
			if must(direct.Room(t.Context(), r.ID)).Speakers == 0 {
				freed = append(freed, r.ID)
			}
		}
		if len(freed) > 0 {
			t.Fatalf("after pause %d, the hosts of %d rooms have lost the seats that they took after their sessions had ended; %s is one",
				try+1, len(freed), freed[0])
		}
	}
}

// A change that has a key is repeated too, once the pause has outlasted the key. This has one try at the race.
//
//e2e:cores 3
func TestAForwardedUnmuteDoesNotUndoALaterMute(t *testing.T) {
	main, b := startUnlimitedService(t)
	direct, paused := api.NewClient(b.API[1:], b.AdminToken, nil), b.node("control-0")
	var rooms []singleReply
	for range 40 {
		r := openSmallRoom(b, b.API[1]+"/v1/rooms?cell=b", "")
		must(direct.As(must(direct.Invite(t.Context(), r.ID)).Token).JoinAs(t.Context(), r.ID, "Ben"))
		rooms = append(rooms, r)
	}
	change := func(r singleReply, op room.Op) {
		url, body := fmt.Sprintf("%s/v1/rooms/%s/changes", main.API[0], r.ID), fmt.Sprintf(`{"op": %q, "speaker": 2}`, op)
		reply, _ := untilAnswered(singleTry{method: http.MethodPost, url: url, token: r.HostToken, key: string(op), body: body}.send)
		if reply.status != http.StatusOK {
			t.Errorf("the %s got %v", op, reply)
		}
	}
	signalNodes(syscall.SIGSTOP, paused)
	var clients sync.WaitGroup
	for _, r := range rooms {
		clients.Go(func() { change(r, room.Unmute) })
	}
	keepForwarding(main, rooms, &clients)
	clients.Wait()
	time.Sleep(62 * time.Second)
	for _, r := range rooms {
		change(r, room.Mute)
	}
	signalNodes(syscall.SIGCONT, paused)
	time.Sleep(5 * time.Second)

	onAir := 0
	for _, r := range rooms {
		if must(direct.Room(t.Context(), r.ID)).State.Seat[1].Live() {
			onAir++
		}
	}
	if onAir > 0 {
		t.Errorf("in %d of %d rooms the guest is back on air after the host's mute", onAir, len(rooms))
	}
}

// keepForwarding sends other requests the same way, as a busy service does.
func keepForwarding(via *manualCell, rooms []singleReply, clients *sync.WaitGroup) {
	time.Sleep(50 * time.Millisecond)
	for i := range 400 {
		url := fmt.Sprintf("%s/v1/rooms/%s", via.API[0], rooms[i%len(rooms)].ID)
		clients.Go(func() { singleTry{method: http.MethodGet, url: url, token: via.AdminToken}.send() })
	}
}

// An encoder whose first WHIP request met a hung relay posts again, and is on air. The first request must not free its seat afterwards.
//
//e2e:shared 3
func TestAFailedWHIPRequestLeavesALaterSessionAlone(t *testing.T) {
	c := planCell(t)
	c.add(ledger.Relay)
	startUnlimited(c)
	var r singleReply
	eventually(t, "a room on two relays", func() bool {
		r = openSmallRoom(c, c.API[0]+"/v1/rooms", "")
		return must(c.operator.Room(t.Context(), r.ID)).Standby != ""
	})
	post := func(node int, offer string) singleReply {
		return singleTry{
			method: http.MethodPost, url: fmt.Sprintf("%s/v1/rooms/%s/whip", c.API[node], r.ID), token: r.HostToken, body: offer,
		}.send()
	}
	told := c.followSignals(r.ID)
	hung := must(c.operator.Room(t.Context(), r.ID)).Relay
	signalNodes(syscall.SIGSTOP, c.node(hung))

	_, offer := newStockEncoder(t)
	first, began := make(chan singleReply), time.Now()
	go func() { first <- post(0, offer) }()
	eventually(t, "the standby to take over", func() bool { return must(c.operator.Room(t.Context(), r.ID)).Relay != hung })

	encoder, offer2 := newStockEncoder(t)
	second, _ := untilAnswered(func() singleReply { return post(1, offer2) })
	if second.status != http.StatusCreated {
		t.Fatalf("the second offer got %v", second)
	}
	check(encoder.SetRemoteDescription(webrtc.SessionDescription{Type: webrtc.SDPTypeAnswer, SDP: second.text}))
	eventually(t, "the encoder to connect", func() bool { return encoder.ConnectionState() == webrtc.PeerConnectionStateConnected })
	t.Logf("after %v the second offer has its 201, and is connected", time.Since(began).Round(time.Millisecond))
	reply := <-first
	t.Logf("after %v the first offer gets %v", time.Since(began).Round(time.Millisecond), reply)

	time.Sleep(time.Second)
	if now := must(c.operator.Room(t.Context(), r.ID)); now.State.Find(room.Host) < 0 {
		told.mu.Lock()
		defer told.mu.Unlock()
		t.Errorf("the encoder has lost its seat, though nobody asked for that; its connection is %v, and signaling said %q",
			encoder.ConnectionState(), told.lines)
	}
}
