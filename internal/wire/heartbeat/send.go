package heartbeat

import (
	"context"
	"log/slog"
	"maps"
	"net"
	"sync/atomic"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/dial"
)

// Send sends what report returns to every control node that controls lists, at the interval of
// self's role, until ctx ends. Only report can hold a heartbeat up: controls is called on another
// goroutine, and each control node has its own for looking up its address.
func Send(ctx context.Context, keys Keys, self ledger.Node, controls func() []ledger.Node, report func() Report) {
	s := &sender{keys: keys, self: self, born: time.Now()}
	s.links.Store(&map[destination]*link{})
	s.follow(ctx, controls())
	go func() {
		for clock.Sleep(ctx, Interval(ledger.Mixer)) {
			s.follow(ctx, controls())
		}
	}()
	tick := time.NewTicker(Interval(self.Role))
	defer tick.Stop()
	for {
		latest := report()
		for _, l := range *s.links.Load() {
			select {
			case l.reports <- latest:
			default: // It is still looking up its address.
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-tick.C:
		}
	}
}

type sender struct {
	keys  Keys
	self  ledger.Node
	born  time.Time
	links atomic.Pointer[map[destination]*link]
}

// A destination is one incarnation of a control node. After a restart its name may have another IP address.
type destination struct {
	addr string
	run  uint64
}

type link struct {
	reports chan Report
	stop    context.CancelFunc
}

// follow keeps one link for each of controls.
func (s *sender) follow(ctx context.Context, controls []ledger.Node) {
	old, links := maps.Clone(*s.links.Load()), map[destination]*link{}
	for _, n := range controls {
		to := destination{n.Addr, n.Run}
		l := old[to]
		if delete(old, to); l == nil {
			ctx, stop := context.WithCancel(ctx)
			l = &link{make(chan Report, 1), stop}
			go s.serve(ctx, to.addr, l.reports)
		}
		links[to] = l
	}
	s.links.Store(&links)
	for _, l := range old {
		l.stop()
	}
}

// serve sends each of reports to addr. After an error it looks the address up again.
func (s *sender) serve(ctx context.Context, addr string, reports <-chan Report) {
	var conn net.Conn
	var seq uint64
	hangUp := func() {
		if conn != nil {
			conn.Close()
			conn = nil
		}
	}
	defer hangUp()
	for {
		select {
		case <-ctx.Done():
			return
		case report := <-reports:
			var err error
			if conn == nil {
				conn, err = dial.Context(ctx, "udp", addr)
			}
			if err == nil {
				err = s.write(conn, report, &seq)
			}
			if err != nil {
				slog.Debug("cannot send a heartbeat", "to", addr, "err", err)
				hangUp()
			}
		}
	}
}

// write sends the copies of one heartbeat. seq counts them.
func (s *sender) write(conn net.Conn, report Report, seq *uint64) error {
	copies := Copies(s.self.Role)
	for range copies {
		if copies > 1 {
			*seq++
		}
		datagram, err := s.keys.seal(Heartbeat{Node: s.self.Name, Run: s.self.Run, Sent: time.Since(s.born), Seq: *seq, Report: report})
		if err == nil {
			_, err = conn.Write(datagram)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
