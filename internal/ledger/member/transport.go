package member

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"reflect"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"kiteline.dev/kiteline/internal/sys/fetch"
)

const (
	// streamTimeout is the silence after which a member opens a stream of Raft's messages anew.
	streamTimeout = 1200 * time.Millisecond
	// connTimeout bounds every other read and write between members.
	connTimeout = rafthttp.DefaultConnReadTimeout
)

// etcd sends a heartbeat on each stream three times in this period.
func init() { rafthttp.ConnReadTimeout = streamTimeout }

// replaceDialers gives a server that has not started yet our own connections to its peers.
//
// etcd's have no timeouts, so a connection that a firewall has forgotten would hold up Raft
// until TCP gave up, which takes minutes.
func (m *Member) replaceDialers(stopping context.Context, server *etcdserver.EtcdServer, verify func() error) {
	t := (*unexported[rafthttp.Transporter](server, "r", "transport")).(*rafthttp.Transport)
	t.RemoveAllPeers() // Each has a goroutine that dials.
	*unexported[http.RoundTripper](t, "streamRt") = m.raftTransport(streamTimeout)
	*unexported[http.RoundTripper](t, "pipelineRt") = snapshotGuard{m.raftTransport(0), verify}
	*unexported[http.RoundTripper](server, "peerRt") = untilStopped{m.raftTransport(0), stopping}
	t.Raft = promptRaft{server, t, *unexported[raft.Node](server, "r", "raftNodeConfig", "Node"), &m.synced}
	*unexported[rafthttp.Transporter](server, "r", "transport") = &thriftyTransport{Transport: t}
	for _, peer := range server.Cluster().Members() {
		if peer.ID != server.MemberID() {
			t.AddPeer(peer.ID, peer.PeerURLs)
		}
	}
}

// A promptRaft answers the leader's heartbeats at once while its disk is slow.
//
// etcd would send the same answer, but only after the fsyncs that are under way, and each read of the
// ledger waits for a majority of those answers. They promise nothing about the disk: only that
// this member has not gone on to a later term, and it never resumes from a disk that might have forgotten that.
type promptRaft struct {
	*etcdserver.EtcdServer
	transport *rafthttp.Transport
	node      raft.Node
	synced    *atomic.Int64
}

func (r promptRaft) Process(ctx context.Context, m *raftpb.Message) error {
	if m.GetType() == raftpb.MsgHeartbeat && time.Duration(r.synced.Load()) > tick {
		if s := r.node.Status(); s.GetTerm() == m.GetTerm() && s.Lead == m.GetFrom() {
			r.transport.Send([]*raftpb.Message{{Type: raftpb.MsgHeartbeatResp.Enum(), From: m.To, To: m.From, Term: m.Term, Context: m.Context}})
		}
	}
	return r.EtcdServer.Process(ctx, m)
}

// unexported returns a field of etcd's, by its path from the struct that parent points to.
// The tests fail if a new version of etcd moves it.
func unexported[T any](parent any, path ...string) *T {
	field := reflect.ValueOf(parent)
	for _, name := range path {
		field = reflect.Indirect(field).FieldByName(name)
	}
	return reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Interface().(*T)
}

// raftTransport returns a transport whose reads give up after readTimeout, unless that is 0.
func (m *Member) raftTransport(readTimeout time.Duration) *http.Transport {
	return &http.Transport{
		DialContext: func(ctx context.Context, network, addr string) (net.Conn, error) {
			conn, err := (&net.Dialer{Timeout: fetch.PeerTimeout}).DialContext(ctx, network, addr)
			if err != nil {
				return nil, err
			}
			return timedConn{conn, readTimeout}, nil
		},
		TLSClientConfig:       m.clientTLS,
		TLSHandshakeTimeout:   answerTTL,
		ResponseHeaderTimeout: 6 * connTimeout, // A peer syncs a whole snapshot before it answers.
		IdleConnTimeout:       streamTimeout,
		MaxIdleConnsPerHost:   8,
	}
}

type timedConn struct {
	net.Conn
	readTimeout time.Duration
}

func (c timedConn) Read(b []byte) (int, error) {
	if c.readTimeout > 0 {
		_ = c.SetReadDeadline(time.Now().Add(c.readTimeout)) // If this fails, so does the read.
	}
	return c.Conn.Read(b)
}

func (c timedConn) Write(b []byte) (int, error) {
	_ = c.SetWriteDeadline(time.Now().Add(connTimeout))
	return c.Conn.Write(b)
}

// untilStopped ends the requests with which a leader asks for its peers' versions. etcd's stop would wait
// five seconds for each silent peer, and the other members would wait for that stop.
type untilStopped struct {
	http.RoundTripper
	stopping context.Context
}

func (u untilStopped) RoundTrip(r *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithTimeout(u.stopping, connTimeout)
	context.AfterFunc(r.Context(), cancel) // The body is read after this returns.
	return u.RoundTripper.RoundTrip(r.WithContext(ctx))
}

// A snapshotGuard breaks off a snapshot just before its end, unless the database that it was read
// from passes verify. The peer then keeps what it has.
type snapshotGuard struct {
	http.RoundTripper
	verify func() error
}

func (g snapshotGuard) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path == rafthttp.RaftSnapshotPrefix {
		r = r.Clone(r.Context())
		r.Body = verifiedBody{r.Body, g.verify}
	}
	return g.RoundTripper.RoundTrip(r)
}

type verifiedBody struct {
	io.ReadCloser
	verify func() error
}

func (b verifiedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if errors.Is(err, io.EOF) {
		if err := b.verify(); err != nil {
			return 0, err
		}
	}
	return n, err
}
