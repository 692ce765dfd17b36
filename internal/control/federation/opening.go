package federation

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/api"
)

// An idempotency key names no cell, and must open one room though its tries reach nodes with different news of the cells.
//
// A cell gives each key one answer, a room or a refusal, and records it. So tries open the same room if they ask the
// same cells in the same order, and pass over none. That order is the key's plan, and the service's home keeps it (home.go).
//
// A plan is for one [ledger.KeyEpoch], and a cell opens the room only if its ledger is still in that epoch. So once a cell
// has heard of a new home, or of another's recovery, no try that was planned before can open a room there.

// maxPlan is how many cells are asked for one room before it is refused.
const maxPlan = 5

// roomExists is the epoch of no ledger. A try under it finds a room, and opens none.
const roomExists ledger.KeyEpoch = "exists"

// ErrChanging refuses a try whose epoch is not the cell's.
var ErrChanging = api.Refusal(api.Unavailable, "the service's cells are changing; ask again with the same key")

// isChanging also knows ErrChanging when another node has sent it.
func isChanging(err error) bool { return err != nil && err.Error() == ErrChanging.Reason }

var (
	errRemoved error = api.Refusal(api.KeyReused,
		"that idempotency key was used before, and may have opened a room in a cell that has been removed; use a new one")
	errNoCell error = api.Refusal(api.AtCapacity,
		"every cell that could take the room is draining or cannot be reached; `kiteline cell list` shows them")
	errUnreachable = errors.New("it cannot be reached")
)

// An Opening asks for a room in some cell, without an id.
type Opening struct {
	// Key is the client's idempotency key, or "" if it sent none.
	Key string
	Ask api.NewRoom
	// Request is the opening as a cell's API takes it.
	Request Request
}

// Open opens the room of an idempotency key, or finds it.
func (f *Federation) Open(ctx context.Context, o Opening) (api.CreatedRoom, error) {
	if v := f.view.Load(); o.Key == "" { // No other try can exist, so there is nothing to record or to find again.
		return f.follow(ctx, v, o, assignment{Cells: candidates(v.members(), o.Ask)})
	}
	patience, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	for {
		created, err := f.openKeyed(ctx, f.view.Load(), o)
		if !isChanging(err) || !clock.Sleep(patience, pollInterval/10) {
			return created, f.explainFull(o, err)
		}
	}
}

// CheckAlone is for a cell that is its service's only member. It returns the epoch in which a key may open its room here.
func (f *Federation) CheckAlone(ctx context.Context, key string) (ledger.KeyEpoch, error) {
	v := f.view.Load()
	switch {
	case v.epoch == ledger.Alone:
		return ledger.Alone, nil
	case len(v.peers) > 0:
		return "", ErrChanging
	}
	assigned, err := f.assign(ctx, v, []byte(key), nil)
	return assigned.Epoch, err
}

func (f *Federation) openKeyed(ctx context.Context, v *view, o Opening) (api.CreatedRoom, error) {
	if len(v.peers) == 0 {
		return api.CreatedRoom{}, ErrChanging
	}
	in := keyRequest{Key: []byte(o.Key), Epoch: v.epoch, Proposal: f.propose(ctx, v, o.Ask)}
	assigned, err := askWithin[assignment](ctx, f, 2*pollTimeout, v.peer(v.home), post(assignPath, in)) // The home may ask others in turn.
	if api.CodeOf(err) == api.Unavailable && !isChanging(err) && api.AsRefusal(err).Instead == "" {
		assigned, err = f.findWithoutHome(ctx, v, o, err)
	}
	if err != nil {
		return api.CreatedRoom{}, err
	}
	return f.follow(ctx, v, o, assigned)
}

// propose returns a plan whose first cell has just answered. The polls take over a second to give
// a silent cell up, and a key whose plan begins with that cell must wait for its return.
func (f *Federation) propose(ctx context.Context, v *view, ask api.NewRoom) []string {
	for {
		plan := candidates(v.mayTakeKeys(), ask)
		if len(plan) == 0 {
			return nil
		}
		p := v.peer(plan[0])
		if _, err := Ask[struct{}](ctx, f, p.Cell, post(probePath, nil)); err == nil || p.reachable() || ctx.Err() != nil {
			return plan
		}
	}
}

// findWithoutHome returns the cell that has a key's room, if that one answers. No key opens a room without the home.
func (f *Federation) findWithoutHome(ctx context.Context, v *view, o Opening, why error) (assignment, error) {
	findings := f.askEach(ctx, v.peers, keyRequest{Key: []byte(o.Key), Epoch: roomExists})
	if i := slices.IndexFunc(findings, finding.opened); i >= 0 {
		return existsIn(findings[i].cell.ID), nil
	}
	return assignment{}, needs(v.peer(v.home).Name, why, v.bestBut(v.home, o.Ask))
}

// needs is the refusal of a key that waits for the word of a cell.
func needs(cell string, why error, instead string) error {
	refusal := api.Refusal(api.Unavailable,
		"whether that idempotency key has opened a room cannot be told without cell %s (%v); ask again with the same key", cell, why)
	refusal.Instead = instead
	return refusal
}

// follow asks the assigned cells in turn, until one has space.
func (f *Federation) follow(ctx context.Context, v *view, o Opening, assigned assignment) (api.CreatedRoom, error) {
	o.Request.Header = o.Request.Header.Clone()
	o.Request.Header.Set(epochHeader, string(assigned.Epoch))
	var full error
	for _, id := range assigned.Cells {
		c, _ := v.ByID(id)
		created, err := Ask[api.CreatedRoom](ctx, f, c, o.Request)
		switch {
		case err == nil:
			return created, nil
		case api.CodeOf(err) != api.AtCapacity:
			return created, f.SuggestAnother(c, o.Ask, err)
		}
		full = cmp.Or(full, err)
	}
	return api.CreatedRoom{}, cmp.Or(full, errNoCell)
}
