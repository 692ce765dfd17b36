package bucket

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/node"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/wire/mesh"
)

// Disks is the [Bucket] that a cell's store nodes make together. A store that is
// dead or slow costs a few calls one hedge, and is then passed over.
type Disks struct {
	mesh          *mesh.Mesh
	mirror        *ledger.Mirror
	writes, reads *patience
	queued        readQueues
	generation    uint64 // of the ledger that this run of the node is bound to

	mu    sync.Mutex
	peers map[string]*peer
}

// OpenDisks returns a node's way to the stores.
func OpenDisks(n *node.Node) *Disks {
	d := &Disks{mesh: n.Mesh, mirror: n.Mirror, peers: map[string]*peer{}}
	d.writes, d.reads = newPatience(n.Metrics)
	if n.Ledger != nil {
		d.generation = n.Ledger.Superblock().RecoveryGeneration
	}
	return d
}

// RecoveryGeneration returns that which d's writes name.
func (d *Disks) RecoveryGeneration() uint64 { return d.generation }

func (d *Disks) peer(store ledger.Node) *peer {
	d.mu.Lock()
	defer d.mu.Unlock()
	p := d.peers[store.Name]
	if p == nil || p.run < store.Run {
		if p != nil {
			p.retire()
		}
		p = newPeer(d.mesh, store)
		d.peers[store.Name] = p
	}
	return p
}

// lineUp returns every store in the order in which to try them for a pack: those
// that are up and trusted, the doubted, and last those that are not up, of which
// it also returns the count.
func (d *Disks) lineUp(id feed.PackID) (line []ledger.Node, notUp int) {
	var tiers [3][]ledger.Node
	for _, s := range d.mirror.Nodes(ledger.Store) {
		switch trusted, _ := d.peer(s).standing(); {
		case s.State != ledger.Up:
			tiers[2] = append(tiers[2], s)
		case !trusted:
			tiers[1] = append(tiers[1], s)
		default:
			tiers[0] = append(tiers[0], s)
		}
	}
	for _, tier := range tiers {
		line = append(line, rank(id, tier)...)
	}
	return line, len(tiers[2])
}

// peersOf returns the way to each of some stores.
func (d *Disks) peersOf(stores []ledger.Node) []*peer {
	peers := make([]*peer, len(stores))
	for i, s := range stores {
		peers[i] = d.peer(s)
	}
	return peers
}

var errNoStores = errors.New("no store has joined the cell")

// Write implements [Bucket]. It sends the pack once, to a store that passes it on
// to the other two, because a mixer's CPU is the scarcest in the cell.
func (d *Disks) Write(ctx context.Context, pk pack.Pack) error {
	stores, notUp := d.lineUp(pk.ID)
	if len(stores) == 0 {
		return fmt.Errorf("write pack %s: %w", pk.ID, errNoStores)
	}
	quorum := ledger.QuorumOf(stores)
	homes := stores[:max(quorum.Stores, min(Copies, len(stores)-notUp))]
	spanZones(stores, len(homes), quorum)
	line := d.peersOf(stores)

	var tries sync.WaitGroup
	defer tries.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	saved, replaced := holders{quorum: quorum, listed: slices.Clone(stores)}, false
	late := func(i int) {
		if line[i].doubt(); i > 0 || replaced {
			return
		}
		// No later try has begun, so the line can still change.
		if laggard, spare, found := saved.laggard(stores, len(homes)); found {
			line[laggard].doubt()
			stores[laggard], stores[spare], line[laggard], line[spare] = stores[spare], stores[laggard], line[spare], line[laggard]
			replaced = true
		}
	}
	err := d.writes.hedge(ctx, len(line), &tries, late, func(i int) (bool, error) {
		if !saved.helpedBy(stores[i]) {
			return false, nil
		}
		var onward []string
		for _, s := range homes[min(i+1, len(homes)):] {
			onward = append(onward, s.Name)
		}
		// A quorum may be put together from the answers of several tries.
		told := 0
		err := line[i].write(ctx, pk, d.generation, onward, quorum.Stores, func(store string) {
			if told++; saved.add(store) && told < quorum.Stores {
				cancel()
			}
		})
		return saved.shortfall() == nil, err
	})
	if shortfall := saved.shortfall(); shortfall != nil {
		return fmt.Errorf("pack %s %w: %w", pk.ID, shortfall, err)
	}
	return nil
}

// Unreachable implements [Client].
func (d *Disks) Unreachable() []string {
	var names []string
	for _, s := range d.mirror.Nodes(ledger.Store) {
		p := d.peer(s)
		if s.State == ledger.Down {
			p.doubt() // it may only be cut off from control, so we see for ourselves
		}
		if _, silent := p.standing(); silent {
			names = append(names, s.Name)
		}
	}
	return names
}
