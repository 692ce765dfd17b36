package bucket

import (
	"fmt"
	"slices"
	"sync"

	"kiteline.dev/kiteline/internal/ledger"
)

// holders is the set of stores that have synced a pack. It is safe for concurrent use.
type holders struct {
	quorum ledger.Quorum
	listed []ledger.Node

	mu     sync.Mutex
	stores []ledger.Node
}

// add notes a store that has synced the pack, and reports whether the pack is now durable.
func (h *holders) add(name string) (durable bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	named := func(s ledger.Node) bool { return s.Name == name }
	if i := slices.IndexFunc(h.listed, named); i >= 0 && !slices.ContainsFunc(h.stores, named) {
		h.stores = append(h.stores, h.listed[i])
	}
	return h.quorum.MetBy(h.stores)
}

// helpedBy reports whether a copy on a store would count.
func (h *holders) helpedBy(store ledger.Node) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.quorum.HelpedBy(h.stores, store)
}

// laggard finds the one home that a pack is waiting for, and a store beyond the homes that is up and would do as well.
// There is such a home if the first in line has the pack, and the only other is in its zone. Asking the laggard again would cost a hedge.
func (h *holders) laggard(line []ledger.Node, homes int) (laggard, spare int, found bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	helps := func(s ledger.Node) bool { return h.quorum.HelpedBy(h.stores, s) }
	firstHasIt := slices.ContainsFunc(h.stores, func(s ledger.Node) bool { return s.Name == line[0].Name })
	if homes < Copies || !firstHasIt || h.quorum.MetBy(h.stores) || helps(line[1]) == helps(line[2]) {
		return 0, 0, false
	}
	spare = slices.IndexFunc(line[homes:], func(s ledger.Node) bool { return s.State == ledger.Up && helps(s) })
	return slices.IndexFunc(line, helps), homes + spare, spare >= 0
}

// shortfall returns nil if the pack is durable, and otherwise says where it is.
func (h *holders) shortfall() error {
	h.mu.Lock()
	defer h.mu.Unlock()
	switch {
	case h.quorum.MetBy(h.stores):
		return nil
	case len(h.stores) < h.quorum.Stores:
		return fmt.Errorf("is on %d of the %d stores that it needs", len(h.stores), h.quorum.Stores)
	}
	return fmt.Errorf("is only in zone %s, and needs a store in another", h.stores[0].Zone)
}

// spanZones reorders a line of stores, if its first few make no quorum, so that the first two are in different zones.
func spanZones(line []ledger.Node, first int, q ledger.Quorum) {
	if q.SpannedBy(line[:first]) {
		return
	}
	i := slices.IndexFunc(line, func(s ledger.Node) bool { return !s.SharesZone(&line[0]) })
	other := line[i]
	copy(line[2:], line[1:i])
	line[1] = other
}

// ZonesFirst passes on the outcomes of a pack's copies on the named stores. A store stops answering a writer after two
// successes, so a second success in one zone is held back until the copies in the other zones have succeeded or failed.
func (d *Disks) ZonesFirst(names []string, copies <-chan Copy) <-chan Copy {
	if len(names) <= Quorum {
		return copies
	}
	listed := d.mirror.Nodes(ledger.Store)
	quorum, ordered := ledger.QuorumOf(listed), make(chan Copy, len(names))
	go func() {
		var counted []ledger.Node
		var heldBack []Copy
		for range names {
			c := <-copies
			if i := slices.IndexFunc(listed, func(s ledger.Node) bool { return s.Name == c.Store }); i >= 0 && c.Err == nil {
				if !quorum.HelpedBy(counted, listed[i]) {
					heldBack = append(heldBack, c)
					continue
				}
				counted = append(counted, listed[i])
			}
			ordered <- c
		}
		for _, c := range heldBack {
			ordered <- c
		}
	}()
	return ordered
}
