package federation

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"sync"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

// A plan lists the cells that every try of one idempotency key asks. The home cell keeps the first plan that it is offered for a key.
// After a minute it forgets the plan, as cells forget refusals, and keeps a tombstone for good. A key with neither a plan nor a tombstone
// is new, unless its room is in a cell whose keys the home has yet to import (imports.go).
//
// A key that has a tombstone, or a plan from another epoch, is looked for in every cell. It opens a room only if all say that it has none.
// A removed cell cannot be asked, so a tombstone's name records whether its plan may have listed a cell that was removed since.

// planLife is how long a plan is followed. Its last try ends well before it, or a refusal in it, is forgotten.
const planLife = room.AnswerLife - 10*time.Second

// A keyRequest asks the home for a key's assignment, or any cell for what it knows of the key.
type keyRequest struct {
	Key      []byte          `json:"key"` // A header need not be UTF-8.
	Epoch    ledger.KeyEpoch `json:"epoch"`
	Proposal []string        `json:"proposal,omitempty"`
}

// An assignment is the cells that a try is to ask, and the epoch in which they may open its room.
type assignment struct {
	Cells []string        `json:"cells"`
	Epoch ledger.KeyEpoch `json:"epoch"`
}

func existsIn(cell string) assignment { return assignment{[]string{cell}, roomExists} }

// A finding is what one cell knows of a key.
type finding struct {
	Opened bool `json:"opened,omitempty"`
	// Orphaned says that the key may have a room in a cell that has left the service.
	Orphaned bool `json:"orphaned,omitempty"`
	// Covers has the removed cells whose keys this one knows.
	Covers []ledger.Import `json:"covers,omitempty"`

	hasTombstone bool
	cell         ledger.Cell
	err          error
}

func (found finding) opened() bool { return found.Opened }

// nameOf returns the name under which a key's plan and its tombstones are stored.
func nameOf(key []byte) room.ID {
	hash := sha256.Sum256(key)
	return "key-" + room.IDFrom(hash[:])
}

func (f *Federation) serveAssign(ctx context.Context, in keyRequest) (assignment, error) {
	if err := f.config.Turn(ctx); err != nil {
		return assignment{}, err
	}
	if v := f.view.Load(); v.epoch == in.Epoch {
		return f.assign(ctx, v, in.Key, in.Proposal)
	}
	return assignment{}, ErrChanging
}

// assign returns the cell that has a key's room, or else the plan that all its tries follow.
func (f *Federation) assign(ctx context.Context, v *view, key []byte, proposal []string) (assignment, error) {
	if v.home != v.Self {
		return assignment{}, ErrChanging
	}
	plan, err := f.recordPlan(ctx, v, key, proposal)
	if err != nil {
		return assignment{}, err
	}
	own, err := f.find(ctx, v.Directory, key, plan)
	if err != nil || own.Opened {
		return existsIn(v.Self), err
	}
	ending := len(v.peers) > 0 && f.config.Clock.Now().Sub(plan.At) > planLife
	mayHaveRoom := own.hasTombstone || plan.Epoch != v.epoch || ending
	findings := f.askEach(ctx, v.toAsk(mayHaveRoom), keyRequest{Key: key, Epoch: v.epoch})
	if i := slices.IndexFunc(findings, finding.opened); i >= 0 {
		return existsIn(findings[i].cell.ID), nil
	}
	if err := v.checkUnopened(append(findings, own), proposal); err != nil {
		return assignment{}, err
	}
	if ending {
		return assignment{}, api.Refusal(api.Unavailable, "earlier tries of that idempotency key may be under way")
	}
	return assignment{plan.Cells, v.epoch}, nil
}

// recordPlan returns a key's plan, once no rollback of the ledger can lose it. A home that is the only member records none.
func (f *Federation) recordPlan(ctx context.Context, v *view, key []byte, proposal []string) (ledger.Plan, error) {
	if len(v.peers) == 0 {
		return ledger.ReadPlan(ctx, f.config.Ledger, nameOf(key))
	}
	plan := ledger.Plan{At: f.config.Clock.Now(), Cells: proposal, Epoch: v.epoch}
	plan, recorded, err := ledger.RecordPlan(ctx, f.plans, v.Directory, nameOf(key), plan)
	switch {
	case err != nil:
		return plan, err
	case recorded:
		return plan, f.config.AwaitWitnessesOfWrites(ctx)
	case plan.At == 0:
		return plan, ErrChanging
	}
	return plan, f.config.AwaitWitnesses(ctx)
}

// toAsk returns all the other members, or only those whose keys the home has yet to import.
func (v *view) toAsk(all bool) []*peer {
	return slices.DeleteFunc(slices.Clone(v.peers), func(p *peer) bool { return p.ID == v.Self || !all && !v.lacksKeysOf(p.ID) })
}

var errLeftWithKeys = errors.New("it has left the service, and the home lacks its keys: " +
	"start it until they are imported, or give them up with `kiteline cell forget`")

// checkUnopened refuses a key unless the findings show that it has no room in any cell, present or past.
func (v *view) checkUnopened(findings []finding, proposal []string) error {
	waitFor := func(c ledger.Cell, why error) error {
		if isChanging(why) {
			return why
		}
		other, _ := v.ByID(cmp.Or(slices.DeleteFunc(slices.Clone(proposal), func(id string) bool { return id == c.ID })...))
		return needs(c.Name, why, cmp.Or(other.Name, v.Own().Name))
	}
	var covered []ledger.Import
	for _, found := range findings {
		if covered = append(covered, found.Covers...); found.err != nil {
			return waitFor(found.cell, found.err)
		}
	}
	if slices.ContainsFunc(findings, func(found finding) bool { return found.Orphaned }) {
		return errRemoved
	}
	for _, c := range v.unimported {
		if !v.IsMember(c.ID) && !slices.Contains(covered, ledger.Import{Cell: c.ID, Term: c.Term, Final: true}) {
			return waitFor(c, errLeftWithKeys)
		}
	}
	return nil
}

// askEach returns the findings of some cells, which it asks in parallel.
func (f *Federation) askEach(ctx context.Context, cells []*peer, in keyRequest) []finding {
	findings := make([]finding, len(cells))
	var all sync.WaitGroup
	for i, p := range cells {
		all.Go(func() {
			found, err := askWithin[finding](ctx, f, pollTimeout, p, post(lookupPath, in))
			found.cell, found.err = p.Cell, err
			findings[i] = found
		})
	}
	all.Wait()
	return findings
}

// askWithin is [Ask] for a cell that must be ready.
func askWithin[T any](ctx context.Context, f *Federation, timeout time.Duration, p *peer, r Request) (answer T, _ error) {
	if !p.reachable() {
		return answer, errUnreachable
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return Ask[T](ctx, f, p.Cell, r)
}

func (f *Federation) serveLookup(ctx context.Context, in keyRequest) (found finding, err error) {
	if err := f.config.Turn(ctx); err != nil {
		return found, err
	}
	if found.Opened, err = f.config.Opened(ctx, string(in.Key)); found.Opened || in.Epoch == roomExists {
		return found, err // That holds in any epoch.
	}
	d, err := ledger.ReadDirectory(ctx, f.config.Ledger)
	if err != nil {
		return found, err
	}
	if d.KeyEpoch() != in.Epoch {
		return found, ErrChanging
	}
	plan, err := ledger.ReadPlan(ctx, f.config.Ledger, nameOf(in.Key))
	if err == nil {
		err = f.config.AwaitWitnesses(ctx) // A rollback would take the cell back to an earlier epoch.
	}
	if err != nil {
		return found, err
	}
	return f.find(ctx, d, in.Key, plan)
}

// find looks a key up in this cell. Its plan must have been read first, since that turns into a tombstone.
func (f *Federation) find(ctx context.Context, d ledger.Directory, key []byte, plan ledger.Plan) (found finding, err error) {
	if found.Opened, err = f.config.Opened(ctx, string(key)); err != nil || found.Opened {
		return found, err
	}
	outlasted, hasTombstone, err := f.oldestTombstone(ctx, d, key)
	leftSince := func(c ledger.Cell) bool { // A cell that has lost its name leaves with no removal.
		return !d.IsMember(c.ID) && (outlasted < d.Removals() || c.State != ledger.CellRemoved)
	}
	return finding{Orphaned: d.LacksAny(plan) ||
		hasTombstone && slices.ContainsFunc(d.Cells, leftSince), Covers: d.FinalImports(), hasTombstone: hasTombstone}, err
}

// oldestTombstone returns the fewest removals that a tombstone of the key counts, be it this cell's or a copy.
// The copied id of its room counts none.
func (f *Federation) oldestTombstone(ctx context.Context, d ledger.Directory, key []byte) (removals uint64, hasTombstone bool, _ error) {
	var rooms []room.ID
	for _, naming := range d.Namings {
		rooms = append(rooms, naming.RoomIDs(string(key))...)
	}
	for removals := range d.Removals() + 1 {
		tombstone := ledger.PlanTombstoneName(nameOf(key), removals)
		hasTombstone, err := f.config.Known(ctx, tombstone)
		if err == nil && !hasTombstone {
			hasTombstone, err = f.config.Tombstones.Copied(ctx, append(rooms, tombstone))
		}
		if rooms = nil; err != nil || hasTombstone {
			return removals, hasTombstone, err
		}
	}
	return 0, false, nil
}
