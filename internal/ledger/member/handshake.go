package member

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"

	"kiteline.dev/kiteline/internal/sys/connlimit"
)

// Anyone can open a connection to etcd's two ports. Until its TLS handshake has shown it
// to be a node of this cell, it counts against the process's limit and may be evicted.

// releasePeer exempts a connection to the peer port from the limit. net/http reports a
// connection as active only after its handshake has succeeded.
func releasePeer(conn net.Conn, state http.ConnState) {
	if state == http.StateActive {
		conn.(*tls.Conn).NetConn().(peerConn).Release()
	}
}

// clientPortOptions do the same for the client port.
func clientPortOptions(stopping context.Context, config *tls.Config) []grpc.ServerOption {
	return []grpc.ServerOption{
		grpc.Creds(releasingCredentials{credentials.NewTLS(config), stopping}),
		grpc.ConnectionTimeout(connlimit.HandshakeTimeout),
		// gRPC sets TCP_USER_TIMEOUT only on a bare TCP connection, so pings must find dead clients.
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: time.Minute}),
	}
}

// releasingCredentials also close every connection when the server stops. gRPC would wait for each handshake that is under way.
type releasingCredentials struct {
	credentials.TransportCredentials
	stopping context.Context
}

func (c releasingCredentials) ServerHandshake(raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	forget := context.AfterFunc(c.stopping, func() { _ = raw.Close() })
	conn, info, err := c.TransportCredentials.ServerHandshake(raw)
	if err != nil {
		forget()
		return nil, nil, err
	}
	connlimit.SlotOf(raw).Release()
	return clientConn{conn, forget}, info, nil
}

type clientConn struct {
	net.Conn
	forget func() bool
}

func (c clientConn) Close() error {
	defer c.forget()
	return c.Conn.Close()
}
