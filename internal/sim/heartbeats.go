package sim

import (
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/heartbeat"
)

// monotonic is a process's monotonic clock, which no fault steps.
func (p *process) monotonic() clock.Time { return p.world.now }

// sendHeartbeats has p send a datagram to every control node at its role's interval.
// Sending waits behind no other work. Reading does, but the kernel notes each datagram's time of arrival.
func (c *cell) sendHeartbeats(p *process, self ledger.Node, report func() heartbeat.Report) {
	controls, reached := c.hostsOf(ledger.Control), p.monotonic()
	p.every(heartbeat.Interval(self.Role), func() {
		h := heartbeat.Heartbeat{Node: self.Name, Run: self.Run, Sent: time.Duration(p.monotonic()), Report: report()}
		// The real client learns this from its probes.
		if p.host.inTouch(c.etcd.host) && !c.refusesLedger(p) {
			reached = p.monotonic()
		}
		h.LedgerLost = max(0, p.monotonic().Sub(reached)-ledgerTimeout)
		for _, to := range controls {
			n, receiver := c.controls[to], to.process
			delay, lost := c.transit(p.host, to)
			if n == nil || lost {
				continue
			}
			arrived := p.monotonic().Add(delay)
			receiver.after(delay, func() {
				receiver.cpu.submit(messageCost, func() { c.hear(n.monitor, receiver.monotonic(), receiver.monotonic().Sub(arrived), h) })
			})
		}
	})
}
