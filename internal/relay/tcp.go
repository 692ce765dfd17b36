package relay

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"strconv"
	"strings"
	"sync"
	"time"

	"kiteline.dev/kiteline/internal/rtc"
)

const (
	// maxBridges bounds the speakers on TCP, who take two files and two goroutines
	// each. Further connections are closed at once.
	maxBridges = 2048
	// acceptPause keeps us from spinning while the process is out of files.
	acceptPause = 100 * time.Millisecond
)

// newCredentials returns credentials whose fragment opens with the loop's lane,
// which is all that a bridge needs to know.
func (l *loop) newCredentials() rtc.Credentials {
	c := rtc.NewCredentials()
	c.Ufrag = fmt.Sprintf("%d+%s", l.core.lane, c.Ufrag)
	return c
}

// portOf returns where this machine reaches the loop that made a fragment.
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
	local, public := r.loops[0].socket.Addr(), r.loops[0].public
	listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(netip.AddrPortFrom(local.Addr(), local.Port()+1)))
	if err != nil {
		return fmt.Errorf("%w; a relay needs the TCP port after --port", err)
	}
	r.publicTCP = netip.AddrPortFrom(public.Addr(), public.Port()+1)
	context.AfterFunc(r.ctx, func() { _ = listener.Close() })
	running.Go(func() {
		for bridges := make(chan struct{}, maxBridges); r.ctx.Err() == nil; {
			conn, err := listener.AcceptTCP()
			if err != nil {
				time.Sleep(acceptPause)
				continue
			}
			select {
			case bridges <- struct{}{}:
				running.Go(func() { r.bridge(conn); <-bridges })
			default:
				r.counters[countBridgeRefused].Inc()
				_ = conn.Close()
			}
		}
	})
	return nil
}

func (r *relay) bridge(conn *net.TCPConn) {
	err := rtc.Bridge(r.ctx, conn, r.portOf)
	slog.Debug("a TCP connection has ended", "from", conn.RemoteAddr(), "err", err)
}
