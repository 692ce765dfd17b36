package edge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/media/real"
	"kiteline.dev/kiteline/internal/node"
	"kiteline.dev/kiteline/internal/rtmp/ingest"
	"kiteline.dev/kiteline/internal/sys/fetch"
	"kiteline.dev/kiteline/internal/wire/heartbeat"
	"kiteline.dev/kiteline/internal/wire/presence"
	"kiteline.dev/kiteline/internal/wire/problem"
)

// An encoderPort is where an edge takes RTMP encoders. It has no listener if the edge takes none.
type encoderPort struct {
	ingest.Server
	listener net.Listener
}

// listenForEncoders opens the port, and notes its URL for the node's record. An edge that cannot serves its viewers all the same,
// unless its flags ask for RTMP.
func listenForEncoders(ctx context.Context, n *node.Node, config ingest.Config) (*encoderPort, error) {
	p := &encoderPort{Server: ingest.Server{
		Config: config, Secret: n.Secret, Now: n.Clock.Now, Metrics: n.Metrics,
		Control: controlSlots, HTTP: &http.Client{Transport: toControl{n.Mirror, n.Mesh.HTTP.Transport}},
	}}
	u, ok := fetch.ParseURL(config.RTMPURL, "rtmp")
	switch {
	case config.RTMPURL != "" && (!ok || len(u.Path) < 2):
		return nil, fmt.Errorf("--rtmp-url must be like rtmps://in.example.com/live, not %q", config.RTMPURL)
	case config.MaxEncoders <= 0:
		return p, nil
	}
	var address string
	var err error
	if p.Codec, err = real.Program(); err == nil {
		p.listener, address, err = n.ListenRTMP(ctx, int(config.RTMPPort))
	}
	switch {
	case err == nil:
		n.RTMP = cmp.Or(config.RTMPURL, address)
		n.Mesh.Mux.Handle("GET "+presence.Path, presence.Handler(func(context.Context) (presence.Report, error) {
			return presence.Report{Problems: problem.NewReport(p.Problems()), OfEncoders: true}, nil
		}))
	case config.RTMPPort != 0 || config.RTMPURL != "":
		return nil, err
	default:
		n.Log.Warn("this edge takes no RTMP encoders", "why", err)
	}
	return p, nil
}

// reporter adds to an edge's heartbeats its encoders, and whether control should fetch its problems.
func (p *encoderPort) reporter(report func() heartbeat.Report) func() heartbeat.Report {
	return func() heartbeat.Report {
		r := report()
		r.Encoders, r.EncoderProblems = p.Encoders(), len(p.Problems()) > 0
		return r
	}
}

// controlSlots stand for control nodes, which may all be replaced during a show. They are never resolved.
var controlSlots = []string{"https://a.invalid", "https://b.invalid", "https://c.invalid", "https://d.invalid", "https://e.invalid"}

// toControl sends each slot's requests over the mesh, to one of the control nodes that are up now.
type toControl struct {
	cell *ledger.Mirror
	mesh http.RoundTripper
}

func (t toControl) RoundTrip(r *http.Request) (*http.Response, error) {
	nodes := slices.DeleteFunc(t.cell.Nodes(ledger.Control), func(n ledger.Node) bool { return n.State != ledger.Up })
	slot := slices.Index(controlSlots, "https://"+r.URL.Host)
	if len(nodes) == 0 || slot < 0 {
		return nil, errors.New("no control node is up")
	}
	r = r.Clone(r.Context())
	r.URL.Host, r.Host = nodes[slot%len(nodes)].Addr, ""
	return t.mesh.RoundTrip(r)
}
