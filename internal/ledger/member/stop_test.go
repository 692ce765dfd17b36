package member

import (
	"net"
	"syscall"
	"testing"
	"time"
)

// newTimedCell returns a cell whose processes exit without the race detector's pause of a second.
func newTimedCell(t *testing.T) *cell {
	t.Setenv("GORACE", "atexit_sleep_ms=0")
	return newCell(t)
}

// expectPromptStop fails if a member takes as long to stop as one of etcd's or gRPC's timeouts. A cold start would wait as long.
func (c *cell) expectPromptStop(member int) {
	began := time.Now()
	c.signal(syscall.SIGTERM, member)
	if c.reap(member); time.Since(began) > 3500*time.Millisecond {
		c.Errorf("the member took %v to stop", time.Since(began))
	}
}

func TestAClientInItsHandshakeHoldsUpNoStop(t *testing.T) {
	c := newTimedCell(t)
	_, follower, _ := c.roles()
	silent, err := net.Dial("tcp", c.endpoints[follower])
	c.must(err)
	defer silent.Close()
	c.awaitVoting(follower) // So it has accepted the silent one.
	c.expectPromptStop(follower)
}

// A new leader at once asks its peers for their versions, the one that it has replaced too.
func TestASilentPeerHoldsUpNoStop(t *testing.T) {
	c := newTimedCell(t)
	paused, leader, other := c.roles()
	c.pause(paused)
	c.eventually("another leader", func() bool { return c.client.Leader() != "" && c.client.Leader() != c.endpoints[paused] })
	if c.write(1); c.client.Leader() == c.endpoints[other] {
		leader = other
	}
	c.expectPromptStop(leader)
}
