package cluster

import (
	"fmt"

	"kiteline.dev/kiteline/internal/lab/hog"
	"kiteline.dev/kiteline/internal/lab/proc"
	"kiteline.dev/kiteline/internal/lab/scenario"
)

// checkHogs refuses a starve or a steal that this machine can't carry out.
func checkHogs(s *scenario.Scenario) error {
	for _, f := range s.Faults {
		if !f.Do.TakesCPU() {
			continue
		}
		if err := hog.Check(f.Share); err != nil {
			return fmt.Errorf("cannot carry out %v: %w", f, err)
		}
	}
	return nil
}

// A hogging is the process, if any, that takes a share of one node's cores, whether or not the node is running.
type hogging struct {
	load    hog.Load
	process *proc.Process
}

// set changes the load. A share of zero ends the process.
func (h *hogging) set(cores []int, load hog.Load) (err error) {
	if load == h.load {
		return nil
	}
	h.stop()
	if h.load = load; load.Share > 0 {
		h.process, err = hog.Start(cores, load)
	}
	return err
}

func (h *hogging) stop() {
	if h.process != nil {
		h.process.Kill()
	}
	*h = hogging{}
}

// setHogs starts and ends the hogs on a node's cores.
func (c *Cluster) setHogs(n *node, p plight) error {
	cores := c.cfg.Cores.Nodes[n.name]
	if err := n.starving.set(cores, hog.Load{Share: p.starved}); err != nil {
		return err
	}
	return n.stealing.set(cores, hog.Load{Share: p.stolen, Bursty: true, Seed: c.cfg.Scenario.Seed})
}

func (n *node) stopHogs() {
	n.starving.stop()
	n.stealing.stop()
}
