package sim

import (
	"time"

	"kiteline.dev/kiteline/internal/ledger"
)

// A host is a machine. It outlives the processes that run on it.
type host struct {
	name       string
	role       ledger.Role
	boot       func(*process) // Starts the host's node.
	process    *process
	clockError time.Duration
	// unheardBy counts, for each peer, the cuts that lose what this host sends there.
	unheardBy map[*host]int
	// flakiness is the share of its messages, either way, that are lost or very late.
	flakiness float64
	// slowdowns holds the speeds that the present overloads leave it. wasSlow says that there has been one.
	slowdowns []float64
	wasSlow   bool
	// These count the faults stallWatch and ignoreQuestions.
	deafness, stalledWatches int
}

func newHost(name string, role ledger.Role) *host {
	return &host{name: name, role: role, unheardBy: map[*host]int{}}
}

func (h *host) reaches(peer *host) bool { return h.unheardBy[peer] == 0 }

// inTouch reports whether a peer would answer this host's probes.
func (h *host) inTouch(peer *host) bool {
	return !peer.process.dead && !peer.process.paused && h.reaches(peer) && peer.reaches(h)
}

// send runs deliver as an event of to, unless the message is lost on the way.
// Messages may overtake each other.
func (w *world) send(from *host, to *process, deliver func()) {
	if delay, lost := w.transit(from, to.host); !lost {
		to.after(delay, deliver)
	}
}

func (w *world) transit(from, to *host) (delay time.Duration, lost bool) {
	if !from.reaches(to) {
		return 0, true
	}
	if w.chance(max(from.flakiness, to.flakiness)) {
		return w.between(50*time.Millisecond, 2*time.Second), w.chance(0.5)
	}
	return w.between(200*time.Microsecond, 4*time.Millisecond), false
}

// A conn carries messages as TCP does: it can stall, but loses and reorders nothing.
type conn struct {
	from     *process
	to       *process
	queue    []func()
	underway bool
}

// retransmit is how long a loss stalls a conn.
const retransmit = 200 * time.Millisecond

func (c *conn) send(deliver func()) {
	if c.to.dead {
		return
	}
	c.queue = append(c.queue, deliver)
	if !c.underway {
		c.flush()
	}
}

// flush sends all that is queued as one batch, and what has queued behind it once that has arrived.
func (c *conn) flush() {
	c.underway = len(c.queue) > 0
	if !c.underway {
		return
	}
	delay, lost := c.to.world.transit(c.from.host, c.to.host)
	if lost {
		c.from.after(retransmit, c.flush)
		return
	}
	batch := c.queue
	c.queue = nil
	c.to.after(delay, func() {
		for _, deliver := range batch {
			deliver()
		}
		c.flush()
	})
}
