package relay

import (
	"sync"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/sys/clock"
)

const (
	// longestFarSilence is three ticks of a trunk between relays, and half of the next.
	longestFarSilence = spareEvery * 7 / 2
	// farHandshakeTime is how much longer the first tick may take.
	farHandshakeTime = 3 * time.Second
)

// A silenceWatch finds the trunks whose watermarks have stopped. The watermarks are from another node's clock, so it looks
// only at when they last changed.
type silenceWatch struct {
	mu     sync.Mutex
	trunks map[string]lastTick // by the peer's name
}

type lastTick struct {
	tick clock.Time
	seen time.Time
}

// silent takes each peer's newest tick, or 0 if it has sent none, and names those that have had no new one for too long.
func (w *silenceWatch) silent(now time.Time, ticks map[string]clock.Time) (names []string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	trunks := map[string]lastTick{}
	for name, tick := range ticks {
		last, known := w.trunks[name]
		if !known {
			last = lastTick{tick, now.Add(farHandshakeTime)}
		} else if last.tick != tick {
			last = lastTick{tick, now}
		}
		if trunks[name] = last; now.Sub(last.seen) > longestFarSilence {
			names = append(names, name)
		}
	}
	w.trunks = trunks
	return names
}

// silentFarPeers names the relays of other regions from which nothing comes.
func (r *relay) silentFarPeers() []string {
	byAddr, ticks := map[string]clock.Time{}, map[string]clock.Time{}
	r.farPeers.mu.Lock()
	for addr, client := range r.farPeers.clients {
		byAddr[addr] = client.Heard()
	}
	r.farPeers.mu.Unlock()
	if len(byAddr) == 0 {
		return nil
	}
	for _, peer := range r.node.Mirror.Nodes(ledger.Relay) {
		if tick, far := byAddr[peer.Addr]; far {
			ticks[peer.Name] = tick
		}
	}
	return r.farSilence.silent(time.Now(), ticks)
}
