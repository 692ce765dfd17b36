package sim

import (
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
)

const (
	maxFaults = 16
	// trackingError is how far a node's reading of the room clock may be off when
	// nothing is wrong.
	trackingError = 20 * time.Millisecond
)

// A fault does its harm, and returns what undoes it.
type fault func(c *cell, h *host) (undo func())

// planFaults draws the run's faults, which may overlap in any way. A run uses
// only some kinds, so that each kind sometimes has the field to itself.
func (c *cell) planFaults() {
	kinds := []fault{crash, pause, cutOff, flake, stepClock, holdElection}
	if c.trial != nil {
		kinds = append(kinds, c.trial.faults...)
	}
	c.Shuffle(len(kinds), func(i, j int) { kinds[i], kinds[j] = kinds[j], kinds[i] })
	kinds = kinds[:1+c.IntN(len(kinds))]
	// Mixers have the most to get wrong, and get the most trouble.
	victims := slices.Concat(c.hosts, c.hostsOf(ledger.Mixer), c.hostsOf(ledger.Mixer))
	for range c.IntN(maxFaults + 1) {
		at := c.between(0, troubleTime)
		lasts := min(c.between(10*time.Millisecond, pick(c.world, []time.Duration{time.Second, 6 * time.Second})), troubleTime-at)
		strike, victim := pick(c.world, kinds), pick(c.world, victims)
		c.after(at, func() {
			c.result.Faults++
			c.after(lasts, strike(c, victim))
		})
	}
}

// crash ends a process without a word to its peers. A store keeps what it had synced.
func crash(c *cell, h *host) func() {
	c.note("%s crashes", h.name)
	h.process.kill()
	return func() {
		if h.process.dead {
			c.note("%s restarts", h.name)
			h.boot(c.newProcess(h))
		}
	}
}

func pause(c *cell, h *host) func() {
	c.note("%s pauses", h.name)
	p := h.process
	p.paused = true
	return func() {
		c.note("%s wakes", h.name)
		p.resume()
	}
}

func holdElection(c *cell, _ *host) func() { return pause(c, c.etcd.host) }

// cutOff parts a host from the ledger, from one role or from everyone, in one
// direction or in both.
func cutOff(c *cell, h *host) func() {
	peers := pick(c.world, [][]*host{
		{c.etcd.host}, c.hostsOf(ledger.Store), c.hostsOf(ledger.Relay),
		append([]*host{c.etcd.host, c.outside.host}, c.hosts...),
	})
	ways := pick(c.world, []struct{ out, in int }{{1, 0}, {0, 1}, {1, 1}})
	return c.cut(h, peers, ways.out, ways.in)
}

// cut loses what a host sends to some peers if out is 1, and what they send to it if in is.
func (c *cell) cut(h *host, peers []*host, out, in int) (heal func()) {
	c.note("%s is cut off from %d hosts, such as %s: out %d, in %d", h.name, len(peers), peers[0].name, out, in)
	apply := func(sign int) {
		for _, peer := range peers {
			h.unheardBy[peer] += sign * out
			peer.unheardBy[h] += sign * in
		}
	}
	apply(+1)
	return func() {
		c.note("a cut of %s heals", h.name)
		apply(-1)
	}
}

// flake makes the messages of a host, or of the ledger, unreliable.
func flake(c *cell, h *host) func() {
	if c.chance(0.25) {
		h = c.etcd.host
	}
	h.flakiness = c.Float64() / 2
	c.note("%s loses or delays %.0f%% of its messages", h.name, 100*h.flakiness)
	return func() { h.flakiness = 0 }
}

// stepClock steps a node's reading of the room clock. That is harsher than a step
// of its wall clock, which the room clock does not follow.
func stepClock(c *cell, h *host) func() {
	most := pick(c.world, []time.Duration{trackingError, 2 * time.Second, 30 * time.Second})
	h.clockError = c.between(-most, most)
	c.note("%s's clock is off by %v", h.name, h.clockError)
	return func() { h.clockError = 0 }
}
