package bucket

import (
	"context"
	"errors"
	"fmt"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
)

// These are the calls that stores make to each other.

// Pass saves a pack on the named store.
func (d *Disks) Pass(ctx context.Context, name string, pk pack.Pack) error {
	store, ok := d.mirror.Node(name)
	if !ok {
		return fmt.Errorf("pass pack %s on: there is no store %s", pk.ID, name)
	}
	return d.peer(store).write(ctx, pk, d.generation, nil, 1, func(string) {})
}

// List returns the sequence numbers of the packs that a store has in a pack range.
func (d *Disks) List(ctx context.Context, store ledger.Node, packRange pack.Range) ([]uint64, error) {
	body, err := d.peer(store).ask(ctx, request{Verb: verbList, Ref: feed.Ref{Pack: packRange.Pack(packRange.First)}})
	var seqs []uint64
	for ; len(body) >= 8; body = body[8:] {
		seqs = append(seqs, order.Uint64(body))
	}
	return seqs, err
}

// ErrNoCopy says that every store has answered, and that none had a sound copy of a pack.
var ErrNoCopy = errors.New("every store has answered")

// Fetch returns a whole pack, verified. If every copy is damaged, it puts one
// together from the entries that are sound in each. If that fails too, it returns the best that it has beside the error.
func (d *Disks) Fetch(ctx context.Context, id feed.PackID) ([]byte, error) {
	line, _ := d.lineUp(id)
	var best []byte
	var failures error
	conclusion := ErrNoCopy
	for _, p := range d.peersOf(line) {
		data, err := p.ask(ctx, request{Verb: verbFetch, Ref: feed.Ref{Pack: id}})
		if err != nil && !refused(err) {
			conclusion = nil
		} else if err == nil {
			best = pack.Mend(id, data, best)
			if err = pack.Verify(id, best); err == nil {
				return best, nil
			}
		}
		failures = errors.Join(failures, err)
	}
	return best, fmt.Errorf("no store has a sound copy of pack %s now: %w", id, errors.Join(failures, conclusion))
}
