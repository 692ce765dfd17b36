package control

import (
	"context"
	"net/http"

	"kiteline.dev/kiteline/internal/api"
	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/dial"
	"kiteline.dev/kiteline/internal/fetch"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/node"
)

// A drain is written in the record of one run, and no later run inherits it. Control cannot tell whether a silent node is that
// run or a process that has yet to register. So a drain is answered with 200 only once the run has confirmed it, and otherwise with 202.

type drainInput struct {
	NamedNode
	Key string `header:"Idempotency-Key" maxLength:"128" doc:"A repeat of a node's latest drain under its key drains no later run."`
}

func (in *drainInput) key() string { return Keyed{in.Key}.key() }

type drainOutput struct {
	Status int
	Body   api.Drain
}

// drain marks a node's latest run, and leaves the rest to it and to the planner. One that
// is down is marked too, since it may only be silent for a moment.
func (s *server) drain(ctx context.Context, in *drainInput) (*drainOutput, error) {
	n, refusal := s.markDrained(ctx, in.Name, hashOf(in.key()))
	if refusal != nil {
		return nil, reply(refusal)
	}
	out := &drainOutput{http.StatusAccepted, api.Drain{Run: n.Run}}
	out.Body.Node = api.Node{Name: n.Name, Role: string(n.Role), Zone: n.Zone, Site: n.Site, URL: n.URL, Version: n.Version}
	for _, known := range s.admission.Nodes() {
		if known.Name == n.Name {
			out.Body.Node = known
		}
	}
	switch out.Body.State = string(n.State); {
	case !n.Drain: // The request was for a run that has ended.
		out.Body.Run = n.LastDrain.Run
	case s.awaitConfirmation(ctx, n):
		out.Status, out.Body.Confirmed = http.StatusOK, true
	}
	return out, nil
}

// markDrained returns the record of the named node, once that asks it to drain.
// It marks nothing under a key that has marked an earlier run.
func (s *server) markDrained(ctx context.Context, name string, key uint64) (ledger.Node, *api.Error) {
	c, refusal := s.readNodes(ctx, ifMember(name))
	n, ok := c.named(name)
	switch {
	case refusal != nil || n.Drain || n.LastDrain.Key == key:
		return n, refusal
	case !ok:
		return n, refuse(api.NotFound, "there is no node %q; GET /v1/nodes lists them", name)
	}
	n.LastDrain = ledger.DrainRequest{Key: key, Run: n.Run}
	if n.Drain = true; n.State != ledger.Down {
		n.State = ledger.Draining
	}
	mark := ledger.SetState(n, n.State)
	if refusal = c.mayDrain(n); n.Role == ledger.Store && !s.onS3 {
		mark.If, refusal = c.mayDrainStore(n)
	}
	if refusal == nil {
		refusal = s.commit(ctx, c, mark.If, mark.Then...)
	}
	return n, refusal
}

// awaitConfirmation reports whether the run of a drained record confirms that within a moment. An earlier
// confirmation counts unless another process, which the operator may mean, has since opened the node's port.
func (s *server) awaitConfirmation(ctx context.Context, n ledger.Node) bool {
	if n.DrainConfirmed {
		return node.Answers(ctx, s.peers, n) || !listens(ctx, n.Addr)
	}
	ctx, cancel := context.WithTimeout(ctx, ledger.MaxElection)
	defer cancel()
	for clock.Sleep(ctx, planInterval) {
		if now, _ := s.mirror.Node(n.Name); now.Run == n.Run && now.DrainConfirmed {
			return true
		}
	}
	return false
}

// listens reports whether a process, even a paused one, has the port at addr.
func listens(ctx context.Context, addr string) bool {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), fetch.PeerTimeout)
	defer cancel()
	conn, err := dial.Context(ctx, "tcp", addr)
	if err == nil {
		conn.Close()
	}
	return err == nil
}
