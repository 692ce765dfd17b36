package health

import (
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/wire/heartbeat"
)

// Headroom says how much more work a node can take, going by how long its present work waits. It is 1 while every wait is usual,
// and falls to 0 before any is long enough to harm a room. Unlike the node's own CPU time, waits also show what other programs take.
func Headroom(role ledger.Role, r *heartbeat.Report) float64 {
	// The load is 1 at the longest wait that is usual.
	load := share(r.WakeDelay, maxWakeDelay)
	switch role {
	case ledger.Relay:
		load = max(load, share(r.Lateness, heartbeat.LatePacket/5))
		if r.LatePercent != nil {
			load = max(load, float64(*r.LatePercent)/(maxLatePercent/2.0))
		}
	case ledger.Mixer:
		load = max(load, share(r.Lateness, maxFeedDelay/4), share(r.SaveLatency, maxFeedDelay/2))
	case ledger.Control:
		load = share(r.Lateness, unreadFor)
	}
	return min(max(0, 2-load), 1)
}
