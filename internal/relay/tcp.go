package relay

import (
	"context"
	"fmt"
	"hash/maphash"
	"log/slog"
	"net/netip"
	"strconv"
	"strings"
	"sync"

	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/connlimit"
	"kiteline.dev/kiteline/internal/sys/retry"
)

const (
	// maxBridges bounds a relay's ICE-TCP connections, each of which is bridged to a loop's UDP port, and takes two files and two
	// goroutines. A new connection evicts the one with the least claim, so strangers are evicted before speakers.
	maxBridges = 2048
	// maxSeatBridges bounds one speaker's ICE-TCP connections. A browser opens one from each of its addresses, and keeps those of its last
	// offer until the next offer has connected.
	maxSeatBridges = 2 * maxAddresses
)

var ufragSeed = maphash.MakeSeed()

// newCredentials returns ICE credentials whose username fragment is LANE+SEAT+RANDOM. From that a bridge
// finds the loop, and tells which of its connections belong to one speaker.
func (l *loop) newCredentials(who seated) rtc.Credentials {
	c := rtc.NewCredentials()
	c.Ufrag = fmt.Sprintf("%d+%x+%s", l.core.index, maphash.Comparable(ufragSeed, who), c.Ufrag)
	return c
}

// portOf returns the local address of the loop that made an ICE username fragment.
func (r *relay) portOf(ufrag string) (netip.AddrPort, bool) {
	digits, _, _ := strings.Cut(ufrag, "+")
	lane, err := strconv.Atoi(digits)
	if err != nil || lane < 0 || lane >= len(r.loops) {
		return netip.AddrPort{}, false
	}
	return r.loops[lane].socket.Addr(), true
}

// listenTCP serves speakers whose networks block UDP, on the port after the mesh's.
func (r *relay) listenTCP(running *sync.WaitGroup) error {
	listener, err := connlimit.Listen(r.tcpAddr().String())
	if err != nil {
		return fmt.Errorf("%w; a relay needs the TCP port after --port", err)
	}
	context.AfterFunc(r.ctx, func() { _ = listener.Close() })
	b := &bridges{relay: r, all: connlimit.NewPool(maxBridges), bySeat: map[string]*connlimit.Pool{}}
	running.Go(func() {
		for r.ctx.Err() == nil {
			conn, err := listener.Accept()
			if err != nil {
				clock.Sleep(r.ctx, retry.Backoff(0)) // The process may be out of files.
				continue
			}
			running.Go(func() { b.serve(conn.(*connlimit.Conn)) })
		}
	})
	return nil
}

// bridges are the relay's ICE-TCP connections.
type bridges struct {
	relay *relay
	all   *connlimit.Pool

	mu     sync.Mutex
	bySeat map[string]*connlimit.Pool // by the LANE+SEAT of an authenticated fragment
}

// serve bridges a connection until it ends, or is evicted from any pool in which it holds a slot.
func (b *bridges) serve(conn *connlimit.Conn) {
	ctx, cancel := context.WithCancel(b.relay.ctx)
	defer cancel()
	evict := func() {
		b.relay.counters[countBridgeRefused].Inc()
		cancel()
	}
	// The bridge's UDP socket is a second file, and takes a second of the process's slots.
	slots := []*connlimit.Slot{conn.Slot, b.all.Admit(conn.Source(), evict), connlimit.Process().Admit(conn.Source(), evict)}
	var seat string
	err := rtc.Bridge(ctx, conn.TCPConn, b.relay.portOf, func(ufrag string) {
		if seat == "" {
			seat = ufrag[:max(1, strings.LastIndexByte(ufrag, '+'))]
			slots = append(slots, b.admitToSeat(seat, evict))
		}
		for _, slot := range slots {
			slot.Progress(connlimit.Authenticated)
		}
	})
	slog.Debug("a TCP connection has ended", "from", conn.RemoteAddr(), "err", err)

	for _, slot := range slots {
		slot.Release()
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if pool := b.bySeat[seat]; pool != nil && pool.Len() == 0 {
		delete(b.bySeat, seat)
	}
}

func (b *bridges) admitToSeat(seat string, evict func()) *connlimit.Slot {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.bySeat[seat] == nil {
		b.bySeat[seat] = connlimit.NewPool(maxSeatBridges)
	}
	return b.bySeat[seat].Admit(connlimit.Source{}, evict)
}
