package federation

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"kiteline.dev/kiteline/internal/api"
	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/ledger"
)

// One idempotency key must open one room, though its tries reach nodes with different news of the cells' space,
// and an opening must cost the same in a service of any size.
//
// A key ranks the cells by rendezvous hashing. Its room opens in one of the first few, its homes, so a later try has
// few cells to look in. If the room must go elsewhere, for space or for its site, pointers to that cell are written first.
//
// A cell gives each key one answer, a room or a refusal, and records it. So tries that run at once open the same
// room if they ask the same cells in the same order. That order is the key's plan. The first cell in rank is the
// key's arbiter, whose ledger keeps the first plan that any try proposes, for a minute or two.
//
// A cell that cannot be reached is passed over, as the arbiter and in a plan. Otherwise its loss would stop
// openings everywhere. docs/cells.md lists the cases in which a key may open a second room.

const (
	// homes is how many of a key's first cells can take its room without a pointer.
	homes = 3
	// searched is how many of a key's first cells each try looks in. It exceeds homes because a new cell may outrank them.
	searched = homes + 2
	// pointerCopies is how many cells keep each pointer, so that one of them may be lost or removed.
	pointerCopies = 2
	// maxPlan is how many cells are asked for one room before it is refused.
	maxPlan = homes + 2
)

// endOfPlan is the ID of no cell. With it, a plan that has no cells is recorded too, so that refusal is final like any other.
const endOfPlan = ""

// A lookup asks a cell what it knows of an idempotency key.
type lookup struct {
	Key []byte `json:"key"` // A header need not be UTF-8.
	// Membership is the caller's digest of the members. Nodes that disagree on it might disagree on the arbiter.
	Membership uint64 `json:"membership"`
	// Propose is set for the arbiter.
	Propose []string `json:"propose,omitempty"`
}

// A finding answers a lookup.
type finding struct {
	OtherMembership bool     `json:"other_membership,omitempty"`
	Opened          bool     `json:"opened,omitempty"`
	Plan            []string `json:"plan,omitempty"`
	// Pointers has the IDs of the cells, other than the key's homes, that have been asked for its room.
	Pointers []string `json:"pointers,omitempty"`

	peer *peer
	err  error
}

func (f *Federation) serveLookup(ctx context.Context, in lookup) (found finding, err error) {
	if in.Membership != f.view.Load().membership {
		return finding{OtherMembership: true}, nil
	}
	if err := f.config.Turn(ctx); err != nil {
		return finding{}, err
	}
	err = persist(ctx, func() (err error) {
		found.Plan, found.Pointers, err = ledger.Plan(ctx, f.config.Ledger, ledgerName(in.Key), in.Propose, f.config.Clock.Now())
		return err
	})
	if err != nil {
		return found, err
	}
	// A cell that cannot read its catalog has only ended rooms there, and must not stop the keys that it arbitrates.
	ctx, cancel := context.WithTimeout(ctx, pollTimeout/2)
	defer cancel()
	found.Opened, _ = f.config.Opened(ctx, string(in.Key))
	return found, nil
}

// A pointer says that a key's room may be in the cell with that ID.
type pointer struct {
	Key  []byte `json:"key"`
	Cell string `json:"cell"`
}

func (f *Federation) servePointer(ctx context.Context, in pointer) (struct{}, error) {
	return struct{}{}, persist(ctx, func() error { return ledger.PutPointer(ctx, f.config.Ledger, ledgerName(in.Key), in.Cell) })
}

// persist repeats a write until it succeeds or ctx ends, since a change of the ledger's leader fails those under way.
func persist(ctx context.Context, write func() error) error {
	for {
		if err := write(); err == nil || !clock.Sleep(ctx, pollInterval/10) {
			return err
		}
	}
}

func ledgerName(key []byte) string {
	hash := sha256.Sum256(key)
	return hex.EncodeToString(hash[:16])
}

// An Opening asks for a room in some cell.
type Opening struct {
	// Key is the client's idempotency key, or "" if it sent none.
	Key string
	Ask api.NewRoom
	// Request is the opening as a cell's API takes it.
	Request Request
}

// Open opens the room of an idempotency key, or finds it.
func (f *Federation) Open(ctx context.Context, o Opening) (api.CreatedRoom, error) {
	if o.Key == "" { // No other try can exist, so there is nothing to agree on or to find again.
		return f.follow(ctx, o, propose(f.view.Load().members(), o.Ask, nil), func(*peer) error { return nil })
	}
	findings, homeIDs, err := f.lookUp(ctx, o)
	if err != nil {
		return api.CreatedRoom{}, err
	}
	// A cell that has just come, or come back, may be the new arbiter of a key that has a plan elsewhere.
	// That plan is the older one, and its cell ranks lower.
	var plan []string
	for _, found := range findings {
		if found.Plan != nil {
			plan = found.Plan
		}
	}
	pointedAt, err := f.followPointers(ctx, o.Key, findings)
	if err != nil {
		return api.CreatedRoom{}, err
	}
	// If two cells have opened the key, the later in the plan did so when the earlier could not answer.
	opened := slices.DeleteFunc(slices.Concat(findings, pointedAt), func(found finding) bool { return !found.Opened })
	if len(opened) > 0 {
		last := slices.MaxFunc(opened, func(a, b finding) int { return slices.Index(plan, a.peer.ID) - slices.Index(plan, b.peer.ID) })
		return Ask[api.CreatedRoom](ctx, f, last.peer.Cell, o.Request)
	}
	return f.follow(ctx, o, plan, func(p *peer) error {
		if slices.Contains(homeIDs, p.ID) {
			return nil
		}
		return f.writePointer(ctx, findings, pointer{Key: []byte(o.Key), Cell: p.ID})
	})
}

// follow asks the cells of a plan in turn, until one has space. It calls prepare before it asks each.
func (f *Federation) follow(ctx context.Context, o Opening, plan []string, prepare func(*peer) error) (api.CreatedRoom, error) {
	var full, passedOver error
	for _, id := range plan {
		switch p := f.view.Load().peer(id); {
		case p == nil:
		case !p.reachable():
			passedOver = api.Refusal(api.Unavailable, "cell %s, which may have opened the room, cannot be reached, and no other can take it", p.Name)
		default:
			if err := prepare(p); err != nil {
				return api.CreatedRoom{}, err
			}
			created, err := Ask[api.CreatedRoom](ctx, f, p.Cell, o.Request)
			if api.CodeOf(err) != api.AtCapacity {
				return created, err
			}
			full = cmp.Or(full, err)
		}
	}
	return api.CreatedRoom{}, cmp.Or(full, passedOver, errNoCell)
}

var errNoCell error = api.Refusal(api.AtCapacity, "every cell that could take the room is draining or cannot be reached; `kiteline cell list` shows them")

func propose(members []Member, ask api.NewRoom, homeIDs []string) []string {
	return append(choose(members, ask, homeIDs, rand.New(rand.NewPCG(rand.Uint64(), 0))), endOfPlan)
}

// rank orders the IDs of cells for a key. A cell that is added or removed leaves the others in their order.
func rank(ids []string, key string) []string {
	return slices.SortedFunc(slices.Values(ids), func(a, b string) int { return cmp.Compare(xxhash.Sum64String(a+key), xxhash.Sum64String(b+key)) })
}

// search returns the IDs of a key's homes, and an empty finding for each cell to look in, the arbiter's first.
func (v *view) search(key string) (homeIDs []string, findings []finding) {
	var ids []string
	for _, p := range v.peers {
		ids = append(ids, p.ID)
	}
	ids = rank(ids, key)
	for _, id := range ids {
		if p := v.peer(id); len(findings) < searched && p.reachable() {
			findings = append(findings, finding{peer: p})
		}
	}
	// A draining cell comes last, so it has no plan that matters when it is removed.
	slices.SortStableFunc(findings, func(a, b finding) int { return cmp.Compare(a.peer.State, b.peer.State) })
	return ids[:min(homes, len(ids))], findings
}

// lookUp asks a key's first cells about it. It returns their findings, the arbiter's first, and the IDs of the key's homes.
func (f *Federation) lookUp(ctx context.Context, o Opening) ([]finding, []string, error) {
	patience, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	for {
		v := f.view.Load()
		homeIDs, findings := v.search(o.Key)
		if len(findings) == 0 {
			return nil, nil, api.Refusal(api.Unavailable, "this node can reach no cell; try another")
		}
		f.askEach(ctx, findings, lookup{Key: []byte(o.Key), Membership: v.membership, Propose: propose(v.members(), o.Ask, homeIDs)})
		arbiter := findings[0]
		settled := !slices.ContainsFunc(findings, func(found finding) bool { return found.OtherMembership })
		switch answered := arbiter.err == nil && !arbiter.OtherMembership; {
		case answered && (settled || patience.Err() != nil):
			return findings, homeIDs, nil
		case !arbiter.peer.reachable() && ctx.Err() == nil: // It has just failed, so the next in rank takes over.
		case !clock.Sleep(patience, pollInterval/10) && !answered:
			return nil, nil, api.Refusal(api.Unavailable, "cell %s, which arbitrates that idempotency key, has not answered (%v); ask again with the same key",
				arbiter.peer.Name, cmp.Or(arbiter.err, errMembership))
		}
	}
}

var errMembership = errors.New("the directory of cells is changing")

// askEach fills in the findings of their cells, in parallel. Only the first cell gets the lookup's proposal.
func (f *Federation) askEach(ctx context.Context, findings []finding, in lookup) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	var all sync.WaitGroup
	for i, found := range findings {
		request := post(lookupPath, in)
		all.Go(func() {
			findings[i], found.err = Ask[finding](ctx, f, found.peer.Cell, request)
			findings[i].peer, findings[i].err = found.peer, found.err
		})
		in.Propose = nil
	}
	all.Wait()
}

// followPointers looks a key up in the reachable cells that the findings point at. A new key has no pointers.
func (f *Federation) followPointers(ctx context.Context, key string, findings []finding) (more []finding, _ error) {
	v := f.view.Load()
	for _, found := range findings {
		for _, id := range found.Pointers {
			p := v.peer(id)
			if p != nil && p.reachable() && !slices.ContainsFunc(more, func(m finding) bool { return m.peer == p }) {
				more = append(more, finding{peer: p})
			}
		}
	}
	f.askEach(ctx, more, lookup{Key: []byte(key), Membership: v.membership})
	for _, found := range more {
		if found.OtherMembership || found.err != nil && found.peer.reachable() {
			return nil, api.Refusal(api.Unavailable, "cell %s, which may have opened the room, has not answered (%v); ask again with the same key",
				found.peer.Name, cmp.Or(found.err, errMembership))
		}
	}
	return more, nil
}

// writePointer records a pointer in the first cells that answered the key's lookup. It fails if none has taken it.
func (f *Federation) writePointer(ctx context.Context, findings []finding, in pointer) error {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	answered := slices.DeleteFunc(slices.Clone(findings), func(found finding) bool { return found.err != nil })
	errs := make([]error, min(pointerCopies, len(answered)))
	var all sync.WaitGroup
	for i := range errs {
		all.Go(func() { _, errs[i] = Ask[struct{}](ctx, f, answered[i].peer.Cell, post(pointerPath, in)) })
	}
	all.Wait()
	if slices.Contains(errs, nil) {
		return nil
	}
	return api.Refusal(api.Unavailable, "no cell has recorded where the room goes (%v); ask again with the same key", errs[0])
}
