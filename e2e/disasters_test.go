package e2e

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
)

// loseLedger restarts the control nodes on empty folders.
func (c *manualCell) loseLedger() {
	wipeNodes(c.ofRole(ledger.Control)...)
	startNodes(c.ofRole(ledger.Control)...)
}

// mustRecover runs `kiteline recover`, and waits for the nodes that are running.
func (c *manualCell) mustRecover(flags ...string) {
	c.t.Helper()
	if _, err := c.recover(flags...); err != nil {
		c.t.Fatalf("kiteline recover: %v", err)
	}
	for _, n := range c.nodes {
		if n.running() {
			awaitReady(n)
		}
	}
}

// finalStatus returns the first status under 500 that the edge gives for a file, or else the last one in that time.
func (c *cell) finalStatus(id room.ID, file string, limit time.Duration) (status int) {
	client := http.Client{Timeout: 5 * time.Second}
	within(limit, func() bool {
		res, err := client.Get(c.file(id, file))
		if err != nil {
			return false
		}
		res.Body.Close()
		status = res.StatusCode
		return status < http.StatusInternalServerError
	})
	return status
}

// wantServed checks that the edge serves a room's segments as they were announced.
func (c *cell) wantServed(id room.ID, announced [][]byte) {
	c.t.Helper()
	missing, deadline := 0, time.Now().Add(20*time.Second)
	for n, want := range announced {
		name := fmt.Sprint(n, ".m4s")
		c.finalStatus(id, name, time.Until(deadline)) // The edge may have some in its cache before it reaches the stores.
		if got, ok := tryDownload(c.file(id, name)); !ok || !bytes.Equal(got, want) {
			missing++
		}
	}
	if missing > 0 {
		c.t.Errorf("room %s had %d segments, and %d of them are lost or changed", id, len(announced), missing)
	}
}

// showsInvited reports whether a control node shows a speaker as invited, within some time.
func (c *cell) showsInvited(id room.ID, who room.Speaker, limit time.Duration) bool {
	return within(limit, func() bool {
		ctx, cancel := context.WithTimeout(c.t.Context(), time.Second)
		defer cancel()
		r, err := c.operator.Room(ctx, id)
		return err == nil && r.State.Admits(who)
	})
}

// wantKickHeld checks, for some seconds, that no control node shows a kicked speaker as invited.
func (c *cell) wantKickHeld(id room.ID, who room.Speaker) {
	c.t.Helper()
	if c.showsInvited(id, who, 8*time.Second) {
		c.t.Errorf("the API shows speaker %d as invited, after their kick was acknowledged", who)
	}
}
