package sim

import (
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/control"
	"kiteline.dev/kiteline/internal/control/admission"
	model "kiteline.dev/kiteline/internal/control/cell"
	"kiteline.dev/kiteline/internal/control/health"
	"kiteline.dev/kiteline/internal/control/placement"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/heartbeat"
)

// planInterval is longer than the real one, which only makes takeovers a little later.
const planInterval = 50 * time.Millisecond

// A controlNode drives the real batcher and the real planner.
type controlNode struct {
	waiting []ticket
	serving bool
	monitor *health.Monitor
	batcher *control.Batcher
}

type ticket struct {
	request   *control.Request
	reply     func()
	abandoned func() bool
	// answered reports whether another try of the request has been.
	answered func() bool
}

func (c *cell) bootControl(p *process) {
	delete(c.controls, p.host)
	monitor, mirror := health.NewMonitor(p.host.name), c.mirror(p)
	account := model.New(mirror, monitor)
	admitter := admission.New(account, c.admission)
	report := func() heartbeat.Report { return monitor.Report(p.monotonic(), mirror.LastChange()) }
	c.register(p, report, func(self ledger.Node) {
		batcher := control.NewBatcher(account, admitter)
		if !c.noRelayTime {
			batcher.RelayTime = func(of *room.Placement) clock.Time { return monitor.RelayTime(p.monotonic(), of) }
		}
		c.controls[p.host] = &controlNode{batcher: batcher, monitor: monitor}
		p.spawn(func(t *task) {
			for planner := placement.NewPlanner(account, self.Name, false); ; t.sleep(planInterval) {
				t.compute(planCost)
				actions, _ := planner.Step(ctx, c.kv(t), p.clock())
				for _, d := range actions {
					c.note("%s: %s is %s: %s", self.Name, d.Subject, d.Kind, d.Reason)
				}
			}
		})
	})
}

// accept models the shedding in front of the API. A request that has waited for the CPU until its
// client would ask another node, or whose client has hung up, costs only its reading.
func (c *cell) accept(h *host, w ticket) {
	arrived, cpu := c.now, &h.process.cpu
	cpu.submit(acceptCost, func() {
		if c.sheds && (c.now.Sub(arrived) > api.HedgeAfter || w.abandoned()) {
			c.result.Shed++
			return
		}
		cpu.submit(requestCost, func() { c.submit(h, w) })
	})
}

// submit hands a request to a control node's batcher.
func (c *cell) submit(h *host, w ticket) {
	n := c.controls[h]
	if n == nil {
		return
	}
	n.waiting = append(n.waiting, w)
	if !n.serving {
		n.serving = true
		h.process.spawn(func(t *task) { c.serve(n, t) })
	}
}

func (c *cell) serve(n *controlNode, t *task) {
	kv := c.kv(t)
	t.decides = true
	for {
		if n.waiting = slices.DeleteFunc(n.waiting, func(w ticket) bool { return w.abandoned() }); len(n.waiting) == 0 {
			break
		}
		var batch []*control.Request
		for _, w := range n.waiting[:min(len(n.waiting), ledger.RoomsPerTxn)] {
			batch = append(batch, w.request)
		}
		_ = n.batcher.Decide(ctx, kv, t.clock, batch) // What is not answered goes into the next round.
		n.waiting = slices.DeleteFunc(n.waiting, func(w ticket) bool {
			if w.request.Answered {
				c.acknowledge(t.process, w)
			}
			return w.request.Answered
		})
	}
	n.serving = false
}
