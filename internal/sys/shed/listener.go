package shed

import (
	"context"
	"net"
)

// acceptsPerRound is more than RequestsPerRound, because a request's class is known only once it has been read.
// A flood must wait in the Queue, where urgent requests can pass it, and not in the kernel.
const acceptsPerRound = 2 * RequestsPerRound

// Listener returns a listener that accepts only a few connections in each round of the scheduler. Accepting and
// reading a request cost more than serving it, and a connection that waits in the kernel's backlog costs nothing.
// Only one goroutine may call its Accept, as an http.Server does.
func Listener(l net.Listener) net.Listener { return &listener{Listener: l, rounds: newRounds()} }

type listener struct {
	net.Listener
	rounds   rounds
	accepted int
}

func (l *listener) Accept() (net.Conn, error) {
	if l.accepted++; l.accepted%acceptsPerRound == 0 {
		l.rounds.await()
	}
	for {
		conn, err := l.Listener.Accept()
		if err != nil || !HungUp(conn) {
			return conn, err
		}
		conn.Close()
	}
}

type connKey struct{}

// WithConn is for an http.Server's ConnContext. It makes [ConnOf] work.
func WithConn(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, connKey{}, conn)
}

// ConnOf returns the connection on which a request came, or nil.
func ConnOf(ctx context.Context) net.Conn {
	conn, _ := ctx.Value(connKey{}).(net.Conn)
	return conn
}
