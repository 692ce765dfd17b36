package presence

import "kiteline.dev/kiteline/internal/sys/clock"

// Conditions is what a control node knows of its own surroundings at one step.
type Conditions struct {
	// LedgerAvailable says that the ledger's writes are reaching this node.
	LedgerAvailable bool
	// Requested says that a request with a room's token has arrived since the last step. The operator's
	// prove nothing, since a monitor or the application may be on our side of the uplink.
	Requested bool
	// Signaling says that some speaker has a signaling stream open at this node.
	Signaling bool
}

// isolation detects that the whole cell may have lost its link to the outside, its API
// included. No relay can tell: no SDP offer reaches it, just as if everyone had left.
type isolation struct {
	// These are the last times at which a relay received a speaker, a request
	// arrived, and a signaling stream was open.
	received, requested, signaled clock.Time
}

// suspect takes one step's observations, and reports whether some speakers are
// disconnected, no relay receives anybody, and nothing else has come from outside since.
func (i *isolation) suspect(now clock.Time, c Conditions, receiving, disconnected bool) bool {
	if receiving || i.received == 0 {
		i.received = now
	}
	if c.Requested {
		i.requested = now
	}
	if c.Signaling {
		i.signaled = now
	}
	// A client that exits closes its stream, which shows that it could reach us. The
	// relays report the same exit up to Silence + MaxReportAge later. A stream that closes
	// long after the silence began may only have timed out.
	closed := !c.Signaling && i.received.Sub(i.signaled).Abs() <= Silence+MaxReportAge
	return disconnected && !receiving && i.requested < i.received && !closed
}
