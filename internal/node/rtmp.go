package node

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"net/url"

	"kiteline.dev/kiteline/internal/sys/connlimit"
)

// rtmpPort is an offset from Flags.Port. Only edges use it, and they have no member of the ledger.
const rtmpPort = 2

// ListenRTMP opens an edge's port for encoders, or its default one for 0, with TLS if the node has a certificate.
// It returns the URL that the port has by default.
func (n *Node) ListenRTMP(ctx context.Context, port int) (_ net.Listener, address string, _ error) {
	port = cmp.Or(port, n.Port+rtmpPort)
	l, err := n.open(connlimit.Listen, "RTMP", hostPort(n.Listen, port))
	if err != nil || n.TLSCert == "" {
		return l, "rtmp://" + hostPort(n.Advertise, port) + "/live", err
	}
	config, err := publicTLS(ctx, n.TLSCert, n.TLSKey)
	if err != nil {
		l.Close()
		return nil, "", err
	}
	config.NextProtos = nil
	public, _ := url.Parse(n.url()) // The flags have been validated. Its host is the one in the certificate.
	return tls.NewListener(l, config), "rtmps://" + hostPort(public.Hostname(), port) + "/live", nil
}
