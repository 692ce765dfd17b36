package relay

import (
	"cmp"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"slices"

	"golang.org/x/time/rate"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// After a cut, a far relay sends its backlog to the mixers and the stores over TCP. Unpaced, that fills the path
// between the regions, and the live streams queue behind it. So it may use a few times the rate at which its speakers send.
const (
	catchUpFactor = 3
	// leastCatchUp, in bytes a second, carries an upload within its timeout beside the trunks.
	leastCatchUp = 2 << 20
	catchUpBurst = 16 << 10
)

// intake returns about how many bytes a second the speakers send to the core's rooms.
func (c *core) intake(now clock.Time) (bytes int64) {
	for _, s := range c.rooms {
		for i := range s.seats {
			if conn := s.seats[i].conn; conn != nil && now.Sub(conn.rtpAt) < longestMediaGap {
				bytes += s.spec.tariff().Stream
			}
		}
	}
	return bytes
}

// paceCatchUp updates a far relay's rate limit for backlogs. The limit follows the sum of all loops' intakes, of which this loop's is new.
func (l *loop) paceCatchUp(now clock.Time) {
	if r := l.relay; r.catchUp != nil {
		was := l.intake
		l.intake = l.core.intake(now)
		r.catchUp.SetLimit(rate.Limit(max(leastCatchUp, catchUpFactor*r.intake.Add(l.intake-was))))
	}
}

// serveTrunkOverTCP serves a mixer, or the other relay of our region. At a far relay only the mixer is in another
// region, so only its trunk is paced.
func (r *relay) serveTrunkOverTCP(conn net.Conn) {
	if r.catchUp != nil && r.isMixer(conn) {
		conn = pacedConn{conn, r.ctx, r.catchUp}
	}
	r.serveTrunk(conn)
}

func (r *relay) isMixer(conn net.Conn) bool {
	secure, ok := conn.(*tls.Conn)
	if !ok {
		return false
	}
	peer, _ := r.node.Mirror.Node(secure.ConnectionState().PeerCertificates[0].Subject.CommonName)
	return peer.Role != ledger.Relay // A new mixer may dial before we have heard of it. A relay dials only for a room that we share.
}

type pacedConn struct {
	net.Conn
	ctx   context.Context
	limit *rate.Limiter
}

func (c pacedConn) Write(b []byte) (written int, _ error) {
	for burst := range slices.Chunk(b, catchUpBurst) {
		if err := c.limit.WaitN(c.ctx, len(burst)); err != nil {
			return written, err
		}
		n, err := c.Conn.Write(burst)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

// uploader returns the client with which to hand in late media.
func (r *relay) uploader() *http.Client {
	if r.catchUp == nil {
		return r.node.Mesh.HTTP
	}
	return &http.Client{Transport: pacedTransport{r.node.Mesh.HTTP.Transport, r.catchUp}}
}

type pacedTransport struct {
	http.RoundTripper
	limit *rate.Limiter
}

func (t pacedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	paced := request.Clone(request.Context())
	paced.Body = pacedBody{request.Body, request.Context(), t.limit}
	return t.RoundTripper.RoundTrip(paced)
}

type pacedBody struct {
	io.ReadCloser
	ctx   context.Context
	limit *rate.Limiter
}

func (p pacedBody) Read(b []byte) (int, error) {
	n, err := p.ReadCloser.Read(b[:min(len(b), catchUpBurst)])
	return n, cmp.Or(p.limit.WaitN(p.ctx, n), err)
}
