package e2e

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/media/synthetic"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

// suspendFor stops the nodes' processes, and lets them go on after d.
func suspendFor(d time.Duration, nodes ...*manualNode) {
	for _, n := range nodes {
		process := n.cmd.Process
		check(process.Signal(syscall.SIGSTOP))
		time.AfterFunc(d, func() { _ = process.Signal(syscall.SIGCONT) })
	}
}

// expectKeptUntil fails unless a recording has a seat until shortly before its revocation was asked for, and not after that was answered.
func expectKeptUntil(t *testing.T, last, asked, answered time.Time) {
	t.Helper()
	if missing := asked.Sub(last); missing > 2*time.Second {
		t.Errorf("the recording lacks the speaker's last %v", missing.Round(100*time.Millisecond))
	}
	if last.After(answered) {
		t.Errorf("the recording has the speaker %v after their revocation", last.Sub(answered))
	}
}

// Control is down for 10 s. When it is back, the changes reach the ledger before the mixer does, which is paused.
//
//e2e:shared 3
func TestAKickOrAnEndThatOvertakesABacklogKeepsWhatWasSaid(t *testing.T) {
	c := startManualCell(t)
	kick, end := c.openShow(2), c.openShow(2)
	c.expectSpeakers(kick, 2)
	c.expectSpeakers(end, 2)
	control := c.ofRole(ledger.Control)[:2]

	killNodes(control...)
	time.Sleep(10 * time.Second)
	paused := time.Now()
	suspendFor(3*time.Second, c.node("mixer-0"))
	startNodes(control...)
	eventually(t, "the kick", func() bool {
		_, err := c.operator.Change(t.Context(), kick, room.Kick, room.Host+1)
		return succeeded(err)
	})
	eventually(t, "the end", func() bool { _, err := c.operator.EndRoom(t.Context(), end); return succeeded(err) })
	answered := time.Now()
	time.Sleep(8 * time.Second)
	must(c.operator.EndRoom(t.Context(), kick))
	expectKeptUntil(t, c.lastMoves(kick)[1], paused, answered)
	expectKeptUntil(t, c.lastMoves(end)[1], paused, answered)
}

// Two control nodes wake from a pause with the hosts' requests in their sockets.
//
//e2e:shared 3
func TestEndsThatWaitedInAPausedControlNodeKeepTheOutage(t *testing.T) {
	c := startManualCell(t)
	var rooms []room.ID
	for range 8 {
		rooms = append(rooms, c.openShow(1))
	}
	c.expectSpeakers(rooms[len(rooms)-1], 1)

	suspendFor(12*time.Second, c.ofRole(ledger.Control)[:2]...)
	time.Sleep(11500 * time.Millisecond)
	asked := time.Now()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	var hosts sync.WaitGroup
	for i, id := range rooms {
		hosts.Go(func() {
			for host := api.NewClient(c.API[i%2:][:1], c.AdminToken, nil); ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
				_, _ = host.EndRoom(ctx, id) // The answer may be lost.
				if r, err := host.Room(ctx, id); err == nil && r.State.Ended {
					return
				}
			}
		})
	}
	hosts.Wait()
	answered := time.Now()
	for _, id := range rooms {
		expectKeptUntil(t, c.lastMoves(id)[0], asked, answered)
	}
}

// dropHeartbeats keeps a node's heartbeats from a control node, or everybody's if from is nil.
func (c *manualCell) dropHeartbeats(from, control *manualNode) {
	shell(c.t, "nft add table ip deaf; nft add chain ip deaf in '{ type filter hook input priority 0; }'")
	if from == nil {
		shell(c.t, "nft add rule ip deaf in udp dport %d drop", control.port)
		return
	}
	shell(c.t, `ss -Huanp | grep 'pid=%d,' | while read _ _ _ from _; do
		nft add rule ip deaf in udp sport ${from##*:} udp dport %d drop
	done`, from.cmd.Process.Pid, control.port)
}

// The only mixer is away, and a control node that gets no heartbeats is the first to be asked for a kick and an end.
//
//e2e:shared 2
func TestAControlNodeThatHearsNobodyErasesNothing(t *testing.T) {
	if !inOwnNetwork(t) {
		return
	}
	c := startOpenManualCell(t)
	kick, end, mixer := c.openShow(2), c.openShow(2), c.node("mixer-0")
	c.expectSpeakers(kick, 2)
	c.expectSpeakers(end, 2)
	c.dropHeartbeats(nil, c.node("control-2"))
	time.Sleep(3 * time.Second)
	killNodes(mixer)
	time.Sleep(12 * time.Second)

	asked := time.Now()
	var hosts sync.WaitGroup
	ask := func(method, path, body string) {
		for _, base := range []string{c.API[2], c.API[0], c.API[1]} {
			if (singleTry{
				method: method, url: base + "/v1/rooms/" + path, token: c.AdminToken, key: "key", body: body,
			}).send().status == http.StatusOK {
				return
			}
		}
		t.Errorf("no control node takes %s %s", method, path)
	}
	hosts.Go(func() { ask(http.MethodPost, string(kick)+"/changes", `{"op":"kick","speaker":2}`) })
	hosts.Go(func() { ask(http.MethodDelete, string(end), "") })
	hosts.Wait()
	answered := time.Now()
	startNodes(mixer)
	awaitReady(mixer)
	must(c.operator.EndRoom(t.Context(), kick))
	expectKeptUntil(t, c.lastMoves(kick)[1], asked, answered)
	expectKeptUntil(t, c.lastMoves(end)[0], asked, answered)
}

// The only mixer is away, and control has not heard the relay for as long. The host ends the room as the mixer catches up.
//
//e2e:shared 2
func TestAnEndBesideAnUnheardRelayKeepsTheBacklog(t *testing.T) {
	if !inOwnNetwork(t) {
		return
	}
	c := startOpenManualCell(t)
	id, mixer := c.openShow(2), c.node("mixer-0")
	c.expectSpeakers(id, 2)
	for _, control := range c.ofRole(ledger.Control) {
		c.dropHeartbeats(c.node("relay-0"), control)
	}
	killNodes(mixer)
	time.Sleep(30 * time.Second)
	asked := time.Now()
	startNodes(mixer)
	end := singleTry{method: http.MethodDelete, url: c.API[0] + "/v1/rooms/" + string(id), token: c.AdminToken, key: "key"}
	eventually(t, "the end", func() bool { return end.send().status == http.StatusOK })
	answered := time.Now()
	expectKeptUntil(t, c.lastMoves(id)[0], asked, answered)
}

// The only mixer is away. A guest who has talked for 10 s of that is kicked, and another mutes and unmutes 21 times, within the limits.
//
//e2e:shared 2
func TestAGuestsTogglingErasesNobodyElse(t *testing.T) {
	c := startOpenManualCell(t)
	id, mixer := c.openShow(2), c.node("mixer-0")
	c.expectSpeakers(id, 2)
	toggler := c.operator.As(c.seatNewGuest(id).Token)
	killNodes(mixer)
	time.Sleep(10 * time.Second)
	asked := time.Now()
	must(c.operator.Change(t.Context(), id, room.Kick, room.Host+1))
	answered := time.Now()
	for range 21 {
		for _, op := range []room.Op{room.Mute, room.Unmute} {
			eventually(t, "the toggle", func() bool { _, err := toggler.Change(t.Context(), id, op, room.Nobody); return succeeded(err) })
		}
	}
	startNodes(mixer)
	awaitReady(mixer)
	must(c.operator.EndRoom(t.Context(), id))
	expectKeptUntil(t, c.lastMoves(id)[1], asked, answered)
}

//e2e:shared 2
func TestAPauseOfTheOnlyRelayLeavesNoGap(t *testing.T) {
	c := startManualCell(t)
	id := c.openShow(1)
	c.letRun(id, 2)
	suspendFor(1500*time.Millisecond, c.node("relay-0"))
	c.letRun(id, 6)
	c.end(id)
	var reader synthetic.Reader
	var last time.Time
	for _, data := range synthetic.Split(slices.Concat(c.announced(id)...)) {
		for _, frame := range must(reader.Read(data)).Frames {
			if len(frame.Inputs) == 0 || frame.Inputs[0].Held {
				continue
			}
			if gap := frame.At.UTC().Sub(last); !last.IsZero() && gap > 500*time.Millisecond {
				t.Errorf("the recording lacks the host for %v", gap)
			}
			last = frame.At.UTC()
		}
	}
}

// Nothing passes between the relay and control. So the kick cannot be acknowledged, but the feed obeys it at once.
//
//e2e:shared 2
func TestAKickBindsTheFeedWhileControlDoesNotHearTheRelay(t *testing.T) {
	if !inOwnNetwork(t) {
		return
	}
	c := startOpenManualCell(t)
	id := c.openShow(2)
	c.expectSpeakers(id, 2)
	for _, control := range c.ofRole(ledger.Control) {
		c.dropHeartbeats(c.node("relay-0"), control)
	}
	c.cutFromLedger("relay-0")
	c.cutFromControl("relay-0")
	time.Sleep(5 * time.Second)

	asked := time.Now()
	kick := singleTry{
		method: http.MethodPost, url: c.API[0] + "/v1/rooms/" + string(id) + "/changes",
		token: c.AdminToken, key: "key", body: `{"op":"kick","speaker":2}`,
	}
	if kick.send().status == http.StatusOK {
		t.Error("a kick that no relay has heard of is acknowledged")
	}
	answered := time.Now()
	time.Sleep(3 * time.Second)
	shell(t, "nft delete table ip cut; nft delete table ip deaf")
	eventually(t, "the kick's acknowledgement", func() bool { return kick.send().status == http.StatusOK })
	ended := time.Now()
	must(c.operator.EndRoom(t.Context(), id))
	moved := c.lastMoves(id)
	expectKeptUntil(t, moved[0], ended, time.Now())
	expectKeptUntil(t, moved[1], asked, answered)
}
