package relay

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
)

const (
	// A loop starts one DTLS handshake every handshakeCost at most, after a first handshakeBurst. A
	// handshake takes about 0.5 ms of CPU, so a storm of them leaves two thirds of a core to each loop.
	handshakeCost  = 1500 * time.Microsecond
	handshakeBurst = 16
	// maxHello bounds the datagrams kept for a handshake that waits. It holds two copies of a
	// ClientHello in two fragments. The speaker retransmits whatever is dropped.
	maxHello = 4
	// maxEarly bounds the datagrams kept while a handshake ends. It holds a 1080p keyframe.
	maxEarly = 256
)

// A handshakeQueue holds the connections that are ready for their DTLS handshake, until the loop can afford it. Waiting
// here needs no signaling, since any DTLS client retransmits by itself. So the pace and the order of handshakes hold even
// if every speaker connects at once.
type handshakeQueue struct {
	waiting []*conn
	budget  tokenBucket
}

// receiveDTLS passes a datagram to the connection's handshake, or keeps it until that has started.
func (c *conn) receiveDTLS(now clock.Time, d rtc.Datagram) count {
	if c.proven {
		return countReceived // an alert or a repeated flight, which changes nothing
	}
	if !c.admitSetup(now, len(d.Data)) {
		return countFlood
	}
	c.follow(now, d.Addr)
	switch {
	case c.handshake != nil && !c.handshake.Feed(d.Data):
		return countFlood
	case c.handshake != nil || len(c.hello) == maxHello:
		return countReceived
	}
	c.queueHandshake(now)
	c.hello = append(c.hello, slices.Clone(d.Data))
	return countReceived
}

// keepEarly keeps an SRTP datagram that came before our handshake finished, to be read once we have the keys.
//
// The passive end of DTLS finishes first, and sends media right after its last flight. That media is its first keyframe, and an encoder
// that ignores keyframe requests would not send another for seconds.
func (c *conn) keepEarly(d rtc.Datagram) count {
	if !c.passive || c.handshake == nil || len(c.early) == maxEarly {
		return countGarbage
	}
	c.early = append(c.early, rtc.Datagram{Addr: d.Addr, Data: slices.Clone(d.Data)})
	return countReceived
}

// queueHandshake puts the connection in the queue, unless it has been there.
func (c *conn) queueHandshake(now clock.Time) {
	if q := &c.core().handshakes; c.greeted == 0 {
		c.rank, c.greeted = c.room.newcomers(now), now
		q.waiting = append(q.waiting, c)
	}
}

// logFailure logs why a connection did not come up. Our own clients tell their users, and fail by the thousand when a network does. An
// encoder seldom shows its user a reason, so only an encoder's failure is a warning.
func (c *conn) logFailure(reason error) {
	level := slog.LevelDebug
	if c.sendOnly() {
		level = slog.LevelWarn
	}
	c.logger().Log(context.Background(), level, "a speaker could not connect", "err", reason)
}

var (
	errNoICE  = errors.New("no ICE check has arrived; see that the speaker can reach this relay's public address and ports")
	errNoDTLS = errors.New("ICE succeeded, but the DTLS handshake did not finish")
)

// abandonSilent closes the seat's pending connections that have not been heard for long.
func (s *seat) abandonSilent(now clock.Time) {
	for _, c := range slices.Backward(s.pending) {
		if now.Sub(c.heard) > deliveryLife {
			c.abandon()
		}
	}
}

// closePending closes some of a seat's pending connections, each of which leaves that list.
func (c *core) closePending(conns []*conn) {
	for _, conn := range slices.Backward(conns) {
		c.close(conn)
	}
}

// abandon closes a connection that has fallen silent while it was being set up.
func (c *conn) abandon() {
	if len(c.checked) == 0 {
		c.logFailure(errNoICE)
	} else {
		c.logFailure(errNoDTLS)
	}
	c.core().close(c)
}

// newcomers counts the room's connections that began a handshake lately. Older ones are left out, so
// that a guest who joins a settled room does not wait behind every speaker of a failover.
func (s *roomState) newcomers(now clock.Time) (n int) {
	for i := range s.seats {
		for c := range s.seats[i].conns {
			if c.greeted != 0 && now.Sub(c.greeted) < deliveryLife {
				n++
				break
			}
		}
	}
	return n
}

// connecting reports whether any of the room's speakers has a connection that is being set up.
func (s *roomState) connecting() bool {
	for i := range s.seats {
		if len(s.seats[i].pending) > 0 {
			return true
		}
	}
	return false
}

// startHandshakes starts as many waiting handshakes as the budget allows. Speakers who need this relay
// now go before those who want it as a standby, and the first speaker of every room before the second of
// any. Standbys also wait while the loop is behind with its media.
func (c *core) startHandshakes(now clock.Time) {
	q := &c.handshakes
	q.waiting = slices.DeleteFunc(q.waiting, func(conn *conn) bool { return conn.closed })
	slices.SortStableFunc(q.waiting, func(a, b *conn) int { return a.priority() - b.priority() })
	started := 0
	for _, conn := range q.waiting {
		if c.shedder.behind() && !conn.room.spec.primary || !q.budget.take(now, handshakeCost, handshakeBurst*handshakeCost) {
			break
		}
		conn.handshake, conn.greeted = c.driver.accept(conn), now
		for _, datagram := range conn.hello {
			conn.handshake.Feed(datagram)
		}
		conn.hello = nil
		c.pools.Gauge.CreditSetup(conn.setupTime())
		started++
	}
	q.waiting = slices.Delete(q.waiting, 0, started)
}

// priority orders the handshakes that wait. The lowest goes first.
func (c *conn) priority() int {
	if c.room.spec.primary {
		return c.rank
	}
	return len(c.room.seats) + c.rank
}

// dismiss closes a connection, which may be nil. An encoder is also sent a close_notify, upon which OBS posts a new offer. So an encoder
// that a later client has replaced must be closed and not dismissed, or the two would take the seat from each other for ever.
// A peer that answers no ICE checks gets no alert either, since it reads nothing after its handshake. FFmpeg would hang on the
// alert, and gives up by itself.
func (c *core) dismiss(conn *conn) {
	if c.close(conn); conn != nil && conn.hangUp != nil && conn.checkedAt != 0 {
		conn.hangUp()
	}
}
