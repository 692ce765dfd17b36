package sim

import (
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/control"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

// promptly is the limit that the scenarios set for a seat change, and for the answer to an opening.
const promptly = time.Second

// isBlameless reports whether a node has had no trouble of its own. That is known only in a run without faults.
func (c *cell) isBlameless(name string) bool {
	return c.result.Faults == 0 && slices.ContainsFunc(c.hosts, func(h *host) bool { return h.name == name && !h.wasSlow })
}

// carriersAreBlameless reports whether every relay and mixer is.
func (c *cell) carriersAreBlameless() bool {
	return c.result.Faults == 0 && !slices.ContainsFunc(c.hosts, func(h *host) bool {
		return h.wasSlow && (h.role == ledger.Relay || h.role == ledger.Mixer)
	})
}

// witnessPlacement checks that no room is taken from a healthy node because others are slow. A move
// from a node that the ledger holds to be up only evens the load, and is allowed.
func (s *show) witnessPlacement(next room.Placement) {
	c, old := s.cell, s.placement
	s.placement = next
	c.note("%s is placed: %v, %v, %v", s.id, next.Relay, next.Standby, next.Mixer)
	for _, move := range [][2]room.Assignment{{old.Relay, next.Relay}, {old.Mixer, next.Mixer}} {
		from, to := move[0].Node, move[1].Node
		if from == to || from == "" || c.nodes[from].State == ledger.Up {
			continue
		}
		if c.nodes[from].State == ledger.Degraded {
			c.result.Evacuations++
		}
		if c.isBlameless(from) {
			c.breach(Containment, "room %s was taken from %s, which is healthy but marked %s", s.id, from, c.nodes[from].State)
		}
	}
}

// witnessJump checks that a recording has no gap where only control, the ledger or the stores were slow.
func (s *show) witnessJump(by time.Duration) {
	c := s.cell
	c.result.Jumps++
	if c.carriersAreBlameless() {
		c.breach(MixComplete, "room %s: its recording skips %v, though every relay and mixer is healthy", s.id, by)
	}
}

// checkLedgerQueue checks that an overload has not fed itself: at its end, the ledger has little left to do.
// A pause or a cut may release any number of old transactions, so runs with faults are not judged.
func (c *cell) checkLedgerQueue() {
	var queued time.Duration
	for _, j := range c.etcd.process.cpu.queue {
		queued += j.cost
	}
	if c.result.Faults == 0 && queued > promptly/2 {
		c.breach(Progress, "the ledger still has %v of work queued", queued)
	}
}

// checkNodes checks that a live room's relay, standby and mixer are running, and not marked down.
func (s *show) checkNodes() {
	c, p := s.cell, s.placement
	for _, assigned := range []room.Assignment{p.Relay, p.Standby, p.Mixer} {
		if n := c.nodes[assigned.Node]; assigned.Vacant() || n.Run != assigned.Run || n.State == ledger.Down {
			c.breach(LiveNodes, "room %s lacks a live node: it has %v, %v and %v", s.id, p.Relay, p.Standby, p.Mixer)
		}
	}
}

// probeControl checks that a seat change in each room is answered promptly, and that a new room is admitted.
// The first room is ended to make space for that one.
func (c *cell) probeControl() {
	live := slices.DeleteFunc(slices.Clone(c.opened), func(s *show) bool { return s.seats().Ended })
	if len(live) == 0 {
		c.probeAdmission()
	}
	for i, s := range live {
		if i > 0 {
			s.probe(Prompt, control.Request{Change: room.Change{Op: room.Invite, By: s.host()}}, func(*control.Request) {})
			continue
		}
		s.probe(Prompt, control.Request{Change: room.Change{Op: room.End, By: s.host()}}, func(*control.Request) {
			c.after(100*time.Millisecond, c.probeAdmission) // The other control nodes' mirrors must hear of the end.
		})
	}
	c.runFor(2*promptly + 200*time.Millisecond)
}

func (c *cell) probeAdmission() {
	c.newShow("probe").probe(Admission,
		control.Request{Open: &api.NewRoom{Engine: room.Synthetic, Profile: c.profile, Speakers: 3}}, func(r *control.Request) {
			if r.Refusal != nil {
				c.breach(Admission, "a room that fits is refused: %v", r.Refusal)
			}
		})
}

func (s *show) probe(promise Promise, request control.Request, then func(*control.Request)) {
	a := s.ask(request, then)
	s.cell.after(promptly, func() {
		if a.answered == 0 {
			s.cell.breach(promise, "room %s: request %s is not answered within %v", s.id, a.request.Key, promptly)
		}
	})
}
