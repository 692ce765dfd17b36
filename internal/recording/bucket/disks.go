package bucket

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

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
func (d *Disks) lineUp(id feed.PackID) (line []*peer, notUp int) {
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
		for _, s := range rank(id, tier) {
			line = append(line, d.peer(s))
		}
	}
	return line, len(tiers[2])
}

var errNoStores = errors.New("no store has joined the cell")

// Write implements [Bucket]. It sends the pack once, to a store that passes it on
// to the other two, because a mixer's CPU is the scarcest in the cell.
func (d *Disks) Write(ctx context.Context, pk pack.Pack) error {
	line, notUp := d.lineUp(pk.ID)
	if len(line) == 0 {
		return fmt.Errorf("write pack %s: %w", pk.ID, errNoStores)
	}
	need := min(Quorum, len(line))
	homes := line[:max(need, min(Copies, len(line)-notUp))]

	var tries sync.WaitGroup
	defer tries.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	var saved holders
	err := d.writes.hedge(ctx, len(line), &tries, func(i int) { line[i].doubt() }, func(i int) (bool, error) {
		if saved.has(line[i].name) {
			return false, nil
		}
		var onward []string
		for _, p := range homes[min(i+1, len(homes)):] {
			onward = append(onward, p.name)
		}
		// A quorum may be put together from the answers of several tries.
		told := 0
		err := line[i].write(ctx, pk, d.generation, onward, need, func(store string) {
			if told++; saved.add(store) >= need && told < need {
				cancel()
			}
		})
		return saved.count() >= need, err
	})
	if count := saved.count(); count < need {
		return fmt.Errorf("pack %s is on %d of the %d stores that it needs: %w", pk.ID, count, need, err)
	}
	return nil
}

// holders is the set of stores that have synced a pack.
type holders struct {
	mu    sync.Mutex
	names []string
}

func (h *holders) add(name string) (count int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !slices.Contains(h.names, name) {
		h.names = append(h.names, name)
	}
	return len(h.names)
}

func (h *holders) has(name string) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.Contains(h.names, name)
}

func (h *holders) count() int {
	h.mu.Lock()
	defer h.mu.Unlock()
	return len(h.names)
}

// Read implements [Bucket].
func (d *Disks) Read(ctx context.Context, ref feed.Ref) ([]byte, error) {
	line, _ := d.lineUp(ref.Pack)
	if len(line) == 0 {
		return nil, fmt.Errorf("read from pack %s: %w", ref.Pack, errNoStores)
	}
	var found atomic.Pointer[[]byte]
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	err := d.reads.hedge(ctx, len(line), new(sync.WaitGroup), func(i int) { line[i].doubt() }, func(i int) (bool, error) {
		data, err := line[i].read(ctx, ref)
		if err != nil {
			return false, err
		}
		if !ref.Proves(data) {
			return false, fmt.Errorf("%s sent the wrong bytes", line[i].name)
		}
		found.Store(&data)
		return true, nil
	})
	if data := found.Load(); data != nil {
		return *data, nil
	}
	return nil, fmt.Errorf("no store can give %d bytes of pack %s now: %w", ref.Size, ref.Pack, err)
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
