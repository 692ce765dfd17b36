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
}

func newHost(name string, role ledger.Role) *host {
	return &host{name: name, role: role, unheardBy: map[*host]int{}}
}

func (h *host) reaches(peer *host) bool { return h.unheardBy[peer] == 0 }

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

// call has serve run at a host, and waits for its reply. If that does not come in
// time, serve may have run, or may yet.
func (t *task) call(to *host, timeout time.Duration, serve func(reply func())) bool {
	return t.await(timeout, func(done func()) {
		t.world.send(t.host, to.process, func() {
			serve(func() { t.world.send(to, t.process, done) })
		})
	})
}

// A stream carries messages as TCP does: it can stall, but loses and reorders nothing.
type stream struct {
	from     *process
	to       *process
	queue    []func()
	underway bool
}

// retransmit is how long a loss stalls a stream.
const retransmit = 200 * time.Millisecond

func (s *stream) send(deliver func()) {
	if s.to.dead {
		return
	}
	if s.queue = append(s.queue, deliver); !s.underway {
		s.flush()
	}
}

func (s *stream) flush() {
	if s.underway = len(s.queue) > 0; !s.underway {
		return
	}
	delay, lost := s.to.world.transit(s.from.host, s.to.host)
	if lost {
		s.from.after(retransmit, s.flush)
		return
	}
	batch := s.queue
	s.queue = nil
	s.to.after(delay, func() {
		for _, deliver := range batch {
			deliver()
		}
		s.flush()
	})
}
