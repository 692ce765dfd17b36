package edge

import (
	"context"
	"errors"
	"net"
	"net/url"
	"slices"
	"sync"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/node"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtmp/ingest"
	"kiteline.dev/kiteline/internal/rtmp/restream"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// RTMPConfig holds an edge's flags for RTMP.
type RTMPConfig struct {
	In  ingest.Config   `embed:""`
	Out restream.Config `embed:""`
}

// serveRTMP serves an announced edge's restreams and encoders until ctx ends or a drain finds no encoder left.
// It then hands the restreams over, and closes drained.
func (s *hls) serveRTMP(
	ctx context.Context, n *node.Node, config restream.Config, encoders *encoderPort,
) (drained <-chan struct{}) {
	serving, stop := context.WithCancel(ctx)
	restreams := &restream.Service{
		Config: config, Edge: n.Name, Run: n.CurrentRun, Secret: n.Secret, Ledger: n.Ledger, Nodes: n.Mirror,
		Feeds: committed{s}, Now: n.Clock.Now, Hosts: s.serviceHosts, Metrics: n.Metrics, Sent: &s.restreamedBytes,
	}
	var running sync.WaitGroup
	running.Go(func() { restreams.Serve(serving) })
	if encoders.listener != nil {
		running.Go(func() { encoders.Serve(serving, encoders.listener) })
	}
	running.Go(func() {
		defer stop()
		select {
		case <-ctx.Done():
		case <-n.Draining():
			encoders.drain(ctx, n)
		}
	})
	done := make(chan struct{})
	go func() { running.Wait(); close(done) }()
	return done
}

// drain closes the port, and waits for the encoders, which cannot be moved. Meanwhile the cell must not be left without an edge.
func (p *encoderPort) drain(ctx context.Context, n *node.Node) {
	if p.listener == nil {
		return
	}
	for p.listener.Close(); p.Encoders() > 0 && clock.Sleep(ctx, pollTick); {
		self, _ := n.Mirror.Node(n.Name)
		if others := otherEdges(n); len(others) == 0 {
			n.StandIn(ctx)
		} else if isRelieved(self, others) {
			n.ResumeDrain(ctx)
		}
	}
	n.ResumeDrain(ctx)
}

// otherEdges returns those that are up.
func otherEdges(n *node.Node) []ledger.Node {
	return slices.DeleteFunc(n.Mirror.Nodes(ledger.Edge), func(e ledger.Node) bool { return e.Name == n.Name || e.State != ledger.Up })
}

// isRelieved reports whether an edge that stands in may leave the cell to others. One with no RTMP address may be standing in too,
// and two must not give way to each other, so of those only one that came up later counts.
func isRelieved(self ledger.Node, others []ledger.Node) bool {
	return slices.ContainsFunc(others, func(e ledger.Node) bool { return e.RTMP != "" || e.Rev > self.Rev })
}

// serviceHosts returns the hosts of this cell's nodes, and of those that the directory has of other cells.
func (s *hls) serviceHosts() (hosts []string) {
	var endpoints []ledger.Endpoint
	for _, n := range s.cell.Nodes() {
		endpoints = append(endpoints, ledger.Endpoint{Addr: n.Addr, URL: n.URL}, ledger.Endpoint{Addr: n.Probe, URL: n.RTMP})
	}
	for _, c := range s.others.known.Load().directory.Cells {
		endpoints = slices.Concat(endpoints, c.Control, c.Edges)
	}
	for _, e := range endpoints {
		if host, _, err := net.SplitHostPort(e.Addr); err == nil {
			hosts = append(hosts, host)
		}
		if public, err := url.Parse(e.URL); err == nil && public.Hostname() != "" {
			hosts = append(hosts, public.Hostname())
		}
	}
	slices.Sort(hosts)
	return slices.Compact(hosts)
}

// committed gives restreams the heads and the parts that viewers get, and shares their reads. It takes no viewer's token.
type committed struct{ *hls }

func (c committed) Head(ctx context.Context, id room.ID) (*feed.Head, error) {
	return headIn(c.heads.fresh(ctx, id))
}

func (c committed) Await(ctx context.Context, id room.ID, part feed.Part) (*feed.Head, error) {
	v, err := c.heads.await(ctx, id, part)
	c.heads.keepFollowing(id) // A sender that is behind waits for nothing, and must still learn how far behind it is.
	if errors.Is(err, errStalled) {
		return nil, restream.ErrStill
	}
	return headIn(v, err)
}

func headIn(v *view, err error) (*feed.Head, error) {
	if errors.Is(err, errNoRoom) { // It has ended in its rehearsal, or its recording was deleted.
		return &feed.Head{Ended: true}, nil
	}
	if err != nil {
		return nil, err
	}
	return &v.Head, nil
}

func (c committed) Init(ctx context.Context, id room.ID, head *feed.Head, rendition int) ([]byte, error) {
	if rendition >= len(head.Variants) {
		return nil, errNoFile
	}
	return c.cache.readLive(ctx, id, initOf(head, rendition))
}

func (c committed) Part(ctx context.Context, id room.ID, head *feed.Head, rendition int, part feed.Part) ([]byte, error) {
	return c.part(ctx, &view{Head: *head, room: id}, rendition, part)
}
