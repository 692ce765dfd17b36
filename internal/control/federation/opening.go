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

// One idempotency key must open one room, though its tries reach nodes with different news of the cells' space.
//
// A cell gives each key one answer, a room or a refusal, and records it. So tries that ask the same cells in
// the same order open the same room. That order is the key's plan. The key hashes to one cell, its arbiter,
// whose ledger keeps the first plan that any try proposes. Plans and refusals are forgotten after a minute
// or two, so each try also looks the key up in every cell. Both take one round of requests, in parallel.
//
// A cell that cannot be reached is passed over, as the arbiter and in a plan. Otherwise its loss would stop
// openings everywhere. That is the one case in which a key may open a second room.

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
	hash := sha256.Sum256(in.Key)
	plan := func() ([]string, error) {
		return ledger.Plan(ctx, f.config.Ledger, hex.EncodeToString(hash[:16]), in.Propose, f.config.Clock.Now())
	}
	for found.Plan, err = plan(); err != nil; found.Plan, err = plan() { // A change of leader fails a write.
		if !clock.Sleep(ctx, pollInterval/10) {
			return found, err
		}
	}
	// A cell that cannot read its catalog has only ended rooms there, and must not stop the keys that it arbitrates.
	ctx, cancel := context.WithTimeout(ctx, pollTimeout/2)
	defer cancel()
	found.Opened, _ = f.config.Opened(ctx, string(in.Key))
	return found, nil
}

// An Opening asks for a room in some cell.
type Opening struct {
	Key string
	Ask api.NewRoom
	// Only is the ID of the one cell that may be chosen, or "".
	Only string
	// Request is the opening as a cell's API takes it.
	Request Request
}

// Open opens the room of an idempotency key, or finds it.
func (f *Federation) Open(ctx context.Context, o Opening) (api.CreatedRoom, error) {
	findings, err := f.lookUp(ctx, o)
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
	// If two cells have opened the key, the later in the plan did so when the earlier could not answer.
	opened := slices.DeleteFunc(findings, func(found finding) bool { return !found.Opened })
	if len(opened) > 0 {
		last := slices.MaxFunc(opened, func(a, b finding) int { return slices.Index(plan, a.peer.ID) - slices.Index(plan, b.peer.ID) })
		return Ask[api.CreatedRoom](ctx, f, last.peer.Cell, o.Request)
	}
	var full, passedOver error
	for _, id := range plan {
		switch p := f.view.Load().peer(id); {
		case p == nil:
		case !p.reachable():
			passedOver = api.Refusal(api.Unavailable, "cell %s, which may have opened the room, cannot be reached, and no other can take it", p.Name)
		default:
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

// lookUp asks all reachable cells about a key, and returns their findings by rank, the arbiter's first.
func (f *Federation) lookUp(ctx context.Context, o Opening) ([]finding, error) {
	patience, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	for {
		findings := f.askAll(ctx, o)
		if len(findings) == 0 {
			return nil, api.Refusal(api.Unavailable, "this node can reach no cell; try another")
		}
		arbiter := findings[0]
		settled := !slices.ContainsFunc(findings, func(found finding) bool { return found.OtherMembership })
		switch answered := arbiter.err == nil && !arbiter.OtherMembership; {
		case answered && (settled || patience.Err() != nil):
			return findings, nil
		case !arbiter.peer.reachable() && ctx.Err() == nil: // It has just failed, so the next in rank takes over.
		case !clock.Sleep(patience, pollInterval/10) && !answered:
			return nil, api.Refusal(api.Unavailable, "cell %s, which arbitrates that idempotency key, has not answered (%v); ask again with the same key",
				arbiter.peer.Name, cmp.Or(arbiter.err, errMembership))
		}
	}
}

var errMembership = errors.New("the directory of cells is changing")

func (f *Federation) askAll(ctx context.Context, o Opening) (findings []finding) {
	v := f.view.Load()
	for _, p := range v.peers {
		if p.reachable() {
			findings = append(findings, finding{peer: p})
		}
	}
	// This is rendezvous hashing. A draining cell ranks last, so it has no plan that matters when it is removed.
	slices.SortFunc(findings, func(a, b finding) int {
		return cmp.Or(cmp.Compare(a.peer.State, b.peer.State), cmp.Compare(xxhash.Sum64String(a.peer.ID+o.Key), xxhash.Sum64String(b.peer.ID+o.Key)))
	})
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	var all sync.WaitGroup
	for i, found := range findings {
		in := lookup{Key: []byte(o.Key), Membership: v.membership}
		if i == 0 {
			allowed := slices.DeleteFunc(v.members(), func(m Member) bool { return o.Only != "" && m.ID != o.Only })
			in.Propose = append(choose(allowed, o.Ask, rand.New(rand.NewPCG(rand.Uint64(), 0))), endOfPlan)
		}
		all.Go(func() {
			findings[i], found.err = Ask[finding](ctx, f, found.peer.Cell, post(lookupPath, in))
			findings[i].peer, findings[i].err = found.peer, found.err
		})
	}
	all.Wait()
	return findings
}
