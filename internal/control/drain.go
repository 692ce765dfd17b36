package control

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/node"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/api"
)

// A drain is written in the record of one run, and no process that starts later inherits it. Control cannot tell whether a silent node is
// that run or a process that has yet to register. So a drain is answered with 200 only once a run has confirmed it, and otherwise with 202.

// drainPatience is how long a drain waits for a silent node to confirm it, or for a starting process to register.
// It is within requestTimeout.
const drainPatience = 3 * time.Second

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
	n, drain, refusal := s.drainProcess(ctx, in.Name, hashOf(in.key()))
	if refusal != nil {
		return nil, reply(refusal)
	}
	out := &drainOutput{http.StatusAccepted, api.Drain{Run: drain.Run, Confirmed: drain.Confirmed}}
	out.Body.Node = api.Node{Name: n.Name, Role: string(n.Role), Zone: n.Zone, Site: n.Site, URL: n.URL, Version: n.Version}
	for _, known := range s.admission.Nodes() {
		if known.Name == n.Name {
			out.Body.Node = known
		}
	}
	if out.Body.State = string(n.State); drain.Confirmed {
		out.Status = http.StatusOK
	}
	return out, nil
}

// drainProcess marks the node's run, and waits for its confirmation. If another run registers instead, that process was starting
// when the operator asked, so it is marked too. A copy of the request marks nothing, and waits for the same confirmation.
func (s *server) drainProcess(ctx context.Context, name string, key uint64) (ledger.Node, ledger.DrainRequest, *api.Error) {
	until := time.Now().Add(drainPatience)
	var process string // If that has yet to register, it takes the drain over when it does.
	if listed, _ := s.mirror.Node(name); listed.Addr != "" {
		process = node.ProcessOf(ctx, s.peers, listed)
	}
	n, first, refusal := s.markDrained(ctx, name, process, key, false)
	if refusal != nil {
		return n, ledger.DrainRequest{}, refusal
	}
	// A run that had confirmed an earlier drain, and has gone, does not answer for a process that may be starting.
	asked := n
	gone := n.DrainConfirmed && !node.Answers(ctx, s.peers, n)
	for {
		drain, _ := n.DrainOf(key)
		doubtful := gone && drain.Run == asked.Run
		switch {
		case drain.Confirmed && !doubtful:
			return n, drain, nil
		case drain.Run != n.Run && first:
			if n, _, refusal = s.markDrained(ctx, name, process, key, true); refusal != nil {
				return n, drain, refusal
			}
		case time.Now().After(until) || !clock.Sleep(ctx, planInterval):
			drain.Confirmed = drain.Confirmed && !node.Listens(ctx, n.Addr)
			return n, drain, nil
		default:
			if now, _ := s.mirror.Node(name); now.Rev > n.Rev {
				n = now
			}
		}
	}
}

// markDrained asks the named node's run to drain, and returns its record.
// Unless told to mark again, it leaves a key that is on record alone.
func (s *server) markDrained(ctx context.Context, name, process string, key uint64, again bool) (_ ledger.Node, marked bool, _ *api.Error) {
	c, refusal := s.readNodes(ctx, ifMember(name))
	n, ok := c.named(name)
	switch _, repeated := n.DrainOf(key); {
	case refusal != nil || repeated && !again:
		return n, false, refusal
	case !ok:
		return n, false, refuse(api.NotFound, "there is no node %q; GET /v1/nodes lists them", name)
	}
	n.DrainedProcess = cmp.Or(process, n.DrainedProcess)
	if n.NoteDrain(key); n.Drain {
		note := ledger.SetState(n, n.State)
		return n, true, s.commit(ctx, c, note.If, note.Then...)
	}
	if n.Drain = true; n.State != ledger.Down {
		n.State = ledger.Draining
	}
	mark := ledger.SetState(n, n.State)
	if refusal = c.mayDrain(n); n.Role == ledger.Store && !s.onS3 {
		mark.If, refusal = c.mayDrainStore(n)
	}
	if n.Role == ledger.Edge {
		mark.If, refusal = s.mayDrainEdge(c, n)
	}
	if refusal == nil {
		refusal = s.commit(ctx, c, mark.If, mark.Then...)
	}
	return n, true, refusal
}

// mayDrainEdge refuses a drain that would either cut an encoder off, or leave the viewers with no edge until its show has ended.
// Otherwise it returns the compares that keep that true.
func (s *server) mayDrainEdge(c nodeSnapshot, n ledger.Node) (unchanged []ledger.Compare, _ *api.Error) {
	unchanged = append(unchanged, ledger.Unchanged(ledger.NodeKey(n.Name), n.Rev))
	for _, other := range c.nodes {
		if other.Role == ledger.Edge && other.State == ledger.Up && other.Name != n.Name {
			return append(unchanged, ledger.Unchanged(ledger.NodeKey(other.Name), other.Rev)), nil
		}
	}
	s.cell.Open()
	defer s.cell.Close()
	if heard := s.cell.Node(n.Name); n.State != ledger.Down && heard != nil && heard.Report.Encoders > 0 {
		return nil, refuse(api.Unsafe, "%s is the last edge that is up, and has RTMP encoders on air; "+
			"start another edge first, or wait for their shows to end; a SIGTERM stops it all the same", n.Name)
	}
	return unchanged, nil
}
