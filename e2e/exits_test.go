package e2e

import (
	"context"
	"sync"
	"syscall"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/api"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
)

// suspendFor stops the nodes' processes, and lets them go on after d.
func suspendFor(d time.Duration, nodes ...*manualNode) {
	for _, n := range nodes {
		process := n.cmd.Process
		check(process.Signal(syscall.SIGSTOP))
		time.AfterFunc(d, func() { _ = process.Signal(syscall.SIGCONT) })
	}
}

// expectKeptUntil fails unless a recording has a seat until shortly before its exit was asked for, and not after that was answered.
func expectKeptUntil(t *testing.T, last, asked, answered time.Time) {
	t.Helper()
	if missing := asked.Sub(last); missing > 2*time.Second {
		t.Errorf("the recording lacks the speaker's last %v", missing.Round(100*time.Millisecond))
	}
	if last.After(answered) {
		t.Errorf("the recording has the speaker %v after their exit", last.Sub(answered))
	}
}

// Control is down for 10 s. When it is back, the changes reach the ledger before the mixer does, which is paused.
//
//e2e:cores 3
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
	eventually(t, "the kick", func() bool { _, err := c.operator.Change(t.Context(), kick, room.Kick, room.Host+1); return err == nil })
	eventually(t, "the end", func() bool { _, err := c.operator.EndRoom(t.Context(), end); return err == nil })
	answered := time.Now()
	time.Sleep(8 * time.Second)
	must(c.operator.EndRoom(t.Context(), kick))
	expectKeptUntil(t, c.lastMoves(kick)[1], paused, answered)
	expectKeptUntil(t, c.lastMoves(end)[1], paused, answered)
}

// Two control nodes wake from a pause with the hosts' requests in their sockets.
//
//e2e:cores 3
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
