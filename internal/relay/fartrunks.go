package relay

import (
	"net"
	"net/netip"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
	"kiteline.dev/kiteline/internal/wire/trunk/wan"
)

// listenFar opens the UDP port of the trunks to other regions, which follows those of the loops.
func (r *relay) listenFar() (*wan.Server, error) {
	r.farPeers.mu.Lock()
	defer r.farPeers.mu.Unlock()
	if r.farServer != nil {
		return r.farServer, nil
	}
	var err error
	r.farServer, err = wan.Listen(r.ctx, netip.AddrPortFrom(r.local, uint16(r.node.Port+len(r.loops))))
	return r.farServer, err
}

func (r *relay) serveFarTrunk(stream net.Conn) {
	server, err := r.listenFar()
	if err == nil {
		err = server.Serve(stream, r.serveTrunk)
	}
	if err != nil {
		r.node.Log.Warn("cannot serve a relay in another region", "from", stream.RemoteAddr(), "err", err)
	}
}

// A farSubscription is a link whose watermarks pass through the loop's inbox along with its packets. So UpTo never runs ahead of the
// packets, and no part waits for an extra tick.
type farSubscription struct {
	*trunk.Subscription
	taken clock.Time
}

func (s *farSubscription) UpTo() clock.Time { return s.taken }

func (l *loop) followFar(peer string, id room.ID, since clock.Time) link {
	s, request := new(farSubscription), trunk.Request{Room: id, Scope: trunk.Far, Since: since}
	s.Subscription = l.relay.farPeers.client(peer).Mix(request, func(run trunk.Run, upTo clock.Time) {
		if run.Records != nil {
			l.enqueue(roomRun{room: id, run: run})
		} else {
			l.enqueue(roomRun{far: s, upTo: upTo})
		}
	})
	return s
}
