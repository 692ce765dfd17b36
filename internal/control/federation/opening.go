package federation

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"kiteline.dev/kiteline/internal/api"
	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
)

// One idempotency key must open one room, though its tries reach nodes with different news of the cells,
// and an opening must cost the same in a service of any size.
//
// A cell gives each key one answer, a room or a refusal, and records it. So tries open the same room if they
// ask the same cells in the same order, and pass over none. That order is the key's plan. Each registrar keeps the first
// plan that it is offered, and a try follows only one that a quorum holds. So that they seldom differ,
// the first registrar that answers is the arbiter, and the others are offered what it holds.
//
// Refusals are forgotten after a minute, and so is a plan, which leaves a mark for good. A key with a mark
// is looked for in every cell, and opens a room only if all say that it has none. A removed cell cannot be asked,
// so a mark's name tells whether its plan may have had one.
//
// A recovery loses a cell's refusals too. So that cell takes no try that was agreed without news of it, and a key whose plan
// is older than that news, or was handed over, is also looked for in every cell.

const (
	// maxPlan is how many cells are asked for one room before it is refused.
	maxPlan = 5
	// planLife is how long a plan is followed. Its last try ends well before it, or a refusal in it, is forgotten.
	planLife = room.AnswerLife - 10*time.Second
)

// endOfPlan is the ID of no cell. With it, a plan that has no cells is recorded too, so that refusal is final like any other.
const endOfPlan = ""

// A lookup asks a cell what it knows of an idempotency key.
type lookup struct {
	Key []byte `json:"key"` // A header need not be UTF-8.
	// Membership is the caller's digest of the members and registrars. Nodes that disagree on it might have no quorum in common.
	Membership uint64      `json:"membership"`
	Proposal   ledger.Plan `json:"proposal"`
}

// A finding answers a lookup.
type finding struct {
	OtherMembership bool        `json:"other_membership,omitempty"`
	Opened          bool        `json:"opened,omitempty"`
	Plan            ledger.Plan `json:"plan"`
	// Marked says that the key has had an earlier plan, or was handed over by another cell.
	Marked bool `json:"marked,omitempty"`
	// Orphaned says that such a mark may stand for a room in a cell that has left the service.
	Orphaned bool `json:"orphaned,omitempty"`
	// Earlier says that the plan was recorded before the directory's last change.
	Earlier bool `json:"earlier,omitempty"`

	peer *peer
	err  error
}

func (f *Federation) serveLookup(ctx context.Context, in lookup) (finding, error) {
	if err := f.config.Turn(ctx); err != nil {
		return finding{}, err
	}
	v := f.view.Load()
	if in.Membership != v.membership {
		return finding{OtherMembership: true}, nil
	}
	for { // A change of the ledger's leader fails what is under way.
		found, err := f.find(ctx, v.Directory, in.Key, in.Proposal)
		if err == nil && !found.Opened { // The view may be behind, and a plan that comes after a handover of the keys must not count.
			var now reading
			now, err = f.readMembership(ctx)
			found.OtherMembership = err == nil && now.membership != in.Membership
			found.Earlier = found.Plan.Cells != nil && found.Plan.Rev < now.rev
		}
		if err == nil && found.Plan.Cells != nil && !found.Opened && !found.OtherMembership { // The room may be in another cell.
			err = f.config.AwaitWitnesses(ctx)
		}
		if err == nil || !clock.Sleep(ctx, pollInterval/10) {
			return found, err
		}
	}
}

// A reading is the membership of the ledger's directory at one revision.
type reading struct {
	rev        int64
	membership uint64
}

// readMembership returns the ledger's membership, and decodes the directory only if it has changed.
func (f *Federation) readMembership(ctx context.Context) (reading, error) {
	e, err := ledger.ReadDirectoryEntry(ctx, f.config.Ledger)
	if last := f.lastReading.Load(); err == nil && last != nil && last.rev == e.Rev {
		return *last, nil
	}
	var d ledger.Directory
	if err == nil {
		d, err = ledger.Decode[ledger.Directory](e)
	}
	if err != nil {
		return reading{}, err
	}
	now := &reading{e.Rev, registrarsOf(d).digest()}
	f.lastReading.Store(now)
	return *now, nil
}

// find looks a key up in this cell. The plan is read before the mark that it turns into.
func (f *Federation) find(ctx context.Context, d ledger.Directory, key []byte, proposal ledger.Plan) (found finding, err error) {
	hash := sha256.Sum256(key)
	name := "key-" + room.IDFrom(hash[:])
	if found.Plan, err = ledger.RecordPlan(ctx, f.config.Ledger, name, proposal, f.config.Clock.Now()); err != nil {
		return found, err
	}
	if found.Opened, err = f.config.Opened(ctx, string(key)); err != nil || found.Opened {
		return found, err
	}
	outlasted, err := f.marksOf(ctx, d, string(key), name)
	if found.Plan.Age > room.AnswerLife {
		outlasted, found.Plan = append(outlasted, d.Outlasted(found.Plan.Cells)), ledger.Plan{}
	}
	found.Marked = len(outlasted) > 0
	found.Orphaned = found.Marked && slices.ContainsFunc(d.Cells, func(c ledger.Cell) bool {
		// A cell that has lost its name leaves with no removal.
		return !d.IsMember(c.ID) && (slices.Min(outlasted) < d.Removals() || c.State != ledger.CellRemoved)
	})
	return found, err
}

// marksOf returns the removals that each of a key's marks counts, be it this cell's or a copy. The copied id of its room counts none.
func (f *Federation) marksOf(ctx context.Context, d ledger.Directory, key string, name room.ID) (outlasted []uint64, _ error) {
	var rooms []room.ID
	for _, naming := range d.Own().Namings {
		rooms = append(rooms, naming.RoomIDs(key)...)
	}
	for removals := range d.Removals() + 1 {
		mark := ledger.MarkName(name, removals)
		has, err := f.config.Known(ctx, mark)
		if err == nil && !has {
			has, err = f.config.Marks.Copied(ctx, append(rooms, mark))
		}
		if err != nil {
			return nil, err
		}
		if rooms = nil; has {
			outlasted = append(outlasted, removals)
		}
	}
	return outlasted, nil
}

var errRemoved error = api.Refusal(api.KeyReused, "that idempotency key was used before, and may have opened a room in a cell that has been removed; use a new one")

// CheckAlone refuses a key that may have opened a room in one of the cells that have left this one alone,
// and any key if the node has missed that another has joined.
func (f *Federation) CheckAlone(ctx context.Context, key string) error {
	d, err := ledger.ReadDirectory(ctx, f.config.Ledger)
	switch {
	case err != nil || len(d.Cells) <= 1:
		return err
	case len(d.Others()) > 0 || !d.IsMember(d.Self):
		return errMembership
	}
	switch found, err := f.find(ctx, d, []byte(key), ledger.Plan{}); {
	case err != nil || found.Opened:
		return err
	case found.Orphaned || d.LacksAny(found.Plan.Cells):
		return errRemoved
	}
	return newView(d).checkAbsent(d.Own().Name)
}

// An Opening asks for a room in some cell.
type Opening struct {
	// Key is the client's idempotency key, or "" if it sent none.
	Key string
	Ask api.NewRoom
	// Request is the opening as a cell's API takes it.
	Request Request
}

var errMembership = errors.New("the directory of cells is changing")

// Open opens the room of an idempotency key, or finds it.
func (f *Federation) Open(ctx context.Context, o Opening) (api.CreatedRoom, error) {
	if o.Key == "" { // No other try can exist, so there is nothing to agree on or to find again.
		return f.follow(ctx, o, propose(f.view.Load().members(), o.Ask), ledger.Directory{})
	}
	patience, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	before := f.Directory()
	plan, err := f.agree(ctx, o, true)
	for patient := true; patient && errors.Is(err, errMembership); {
		patient = clock.Sleep(patience, pollInterval/10)
		before = f.Directory()
		plan, err = f.agree(ctx, o, patient)
	}
	if err != nil {
		return api.CreatedRoom{}, err
	}
	created, err := f.follow(ctx, o, plan, before)
	return created, f.explainFull(o, err)
}

// follow asks the cells of a plan in turn, until one has space. Each must still have the ledger that it had before the plan was agreed.
func (f *Federation) follow(ctx context.Context, o Opening, plan []string, before ledger.Directory) (api.CreatedRoom, error) {
	var full error
	for _, id := range plan {
		v := f.view.Load()
		_, listed := v.ByID(id)
		switch p := v.peer(id); {
		case id == endOfPlan, p == nil && o.Key == "":
		case p == nil && listed:
			return api.CreatedRoom{}, errRemoved
		case p == nil:
			return api.CreatedRoom{}, errMembership
		default:
			request := o.Request
			if c, _ := before.ByID(id); c.Lineage != 0 {
				request.Header = request.Header.Clone()
				request.Header.Set(lineageHeader, fmt.Sprint(c.Lineage))
			}
			created, err := Ask[api.CreatedRoom](ctx, f, p.Cell, request)
			if api.CodeOf(err) == api.Unavailable && !p.takesRooms() {
				err = f.inDoubt(o, p, err)
			}
			if api.CodeOf(err) != api.AtCapacity {
				return created, err
			}
			full = cmp.Or(full, err)
		}
	}
	return api.CreatedRoom{}, cmp.Or(full, errNoCell)
}

var errNoCell error = api.Refusal(api.AtCapacity, "every cell that could take the room is draining or cannot be reached; `kiteline cell list` shows them")

// inDoubt is the refusal of a key that needs the word of a cell which has not given it.
func (f *Federation) inDoubt(o Opening, p *peer, why error) error {
	if errors.Is(why, errMembership) {
		return why
	}
	refusal := api.Refusal(api.Unavailable, "whether that idempotency key has opened a room cannot be told without cell %s (%v); ask again with the same key", p.Name, why)
	others := slices.DeleteFunc(propose(f.view.Load().members(), o.Ask), func(id string) bool { return id == p.ID })
	other, _ := f.Directory().ByID(others[0])
	refusal.Instead = other.Name
	return refusal
}

func propose(members []Member, ask api.NewRoom) []string {
	return append(choose(members, ask, rand.New(rand.NewPCG(rand.Uint64(), 0))), endOfPlan)
}

// proposeProbed is propose with a first cell that has just answered. The polls take over a second to give
// a silent cell up, and a key whose plan begins with that cell must wait for its return.
func (f *Federation) proposeProbed(ctx context.Context, ask api.NewRoom) []string {
	for {
		plan := propose(f.view.Load().mayTakeKeys(), ask)
		p := f.view.Load().peer(plan[0])
		if p == nil {
			return plan
		}
		if _, err := Ask[struct{}](ctx, f, p.Cell, post(probePath, nil)); err == nil || p.reachable() || ctx.Err() != nil {
			return plan
		}
	}
}

// agree returns the cell that has a key's room, or else the plan that all its tries follow.
func (f *Federation) agree(ctx context.Context, o Opening, patient bool) ([]string, error) {
	proposal := ledger.Plan{Cells: f.proposeProbed(ctx, o.Ask)}
	v := f.view.Load()
	if len(v.peers) == 0 {
		return nil, errMembership
	}
	findings, err := f.register(ctx, v, o.Key, proposal, patient)
	if err != nil {
		return nil, err
	}
	plan := v.agreed(findings)
	marked := slices.ContainsFunc(findings, func(found finding) bool { return found.Marked })
	orphaned := slices.ContainsFunc(findings, func(found finding) bool { return found.Orphaned })
	ending := slices.ContainsFunc(findings, func(found finding) bool { return found.Plan.Age > planLife })
	earlier := slices.ContainsFunc(findings, func(found finding) bool { return found.Earlier || found.Plan.Copied })
	opened := func(found finding) bool { return found.Opened }
	if !slices.ContainsFunc(findings, opened) {
		if plan != nil && !marked && !ending && !earlier {
			return plan, nil
		}
		asked := len(findings)
		for _, p := range v.peers {
			if !slices.Contains(v.registrars.ids(), p.ID) {
				findings = append(findings, finding{peer: p})
			}
		}
		f.askEach(ctx, findings[asked:], lookup{Key: []byte(o.Key), Membership: v.membership})
	}
	if i := slices.IndexFunc(findings, opened); i >= 0 {
		return []string{findings[i].peer.ID}, nil
	}
	if i := slices.IndexFunc(findings, func(found finding) bool { return found.err != nil }); i >= 0 {
		return nil, f.inDoubt(o, findings[i].peer, findings[i].err)
	}
	if orphaned || slices.ContainsFunc(findings, func(found finding) bool { return v.LacksAny(found.Plan.Cells) }) {
		return nil, errRemoved
	}
	instead, _ := v.ByID(proposal.Cells[0])
	if err := v.checkAbsent(instead.Name); err != nil {
		return nil, err
	}
	// No other plan can have had a quorum, if this one has it without the cells that have a mark.
	if firm := v.agreed(slices.DeleteFunc(slices.Clone(findings), func(found finding) bool { return found.Marked })); firm != nil && !ending {
		return firm, nil
	}
	// A try from before a handover may follow a plan of which the holders have only the mark.
	rival := func(found finding) bool { return found.Plan.Cells != nil && !slices.Equal(found.Plan.Cells, plan) }
	if plan == nil || ending || slices.ContainsFunc(findings, rival) {
		return nil, api.Refusal(api.Unavailable, "earlier tries of that idempotency key may be under way; ask again with the same key")
	}
	return plan, nil
}

// register offers a plan to the registrars, unless too few can be reached, and returns their findings.
// A patient try does not pass over an arbiter that has other news of the cells, since the next would record a rival plan.
func (f *Federation) register(ctx context.Context, v *view, key string, proposal ledger.Plan, patient bool) (findings []finding, _ error) {
	for _, id := range v.registrars.ids() {
		findings = append(findings, finding{peer: v.peer(id)})
	}
	mayAnswer := func(id string) bool {
		return slices.ContainsFunc(findings, func(found finding) bool { return found.peer.ID == id && found.err == nil && found.peer.reachable() })
	}
	in, next := lookup{Key: []byte(key), Membership: v.membership}, 0
	// The arbiter may have lost a plan that another still holds, and no rival of that could get a quorum.
	if slices.ContainsFunc(v.registrars.registries, func(r registry) bool { return r.damaged }) && v.registrars.quorum(mayAnswer) {
		held := slices.Clone(findings)
		f.askEach(ctx, held, in)
		if i := slices.IndexFunc(held, func(found finding) bool { return found.Plan.Cells != nil }); i >= 0 {
			proposal = held[i].Plan
		}
	}
	for ; next < len(findings) && in.Proposal.Cells == nil && v.registrars.quorum(mayAnswer); next++ {
		f.askEach(ctx, findings[next:next+1], lookup{Key: in.Key, Membership: v.membership, Proposal: proposal})
		if patient && errors.Is(findings[next].err, errMembership) {
			return nil, errMembership
		}
		in.Proposal = findings[next].Plan
	}
	f.askEach(ctx, findings[next:], in)
	return findings, nil
}

// agreed returns the plan that a quorum of the registrars holds, or nil.
func (v *view) agreed(findings []finding) []string {
	for _, one := range findings {
		holds := func(id string) bool {
			return slices.ContainsFunc(findings, func(found finding) bool { return found.peer.ID == id && slices.Equal(found.Plan.Cells, one.Plan.Cells) })
		}
		if one.Plan.Cells != nil && v.registrars.quorum(holds) {
			return one.Plan.Cells
		}
	}
	return nil
}

// askEach fills in the findings of their cells, in parallel.
func (f *Federation) askEach(ctx context.Context, findings []finding, in lookup) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	request := post(lookupPath, in)
	var all sync.WaitGroup
	for i, asked := range findings {
		all.Go(func() {
			found, err := finding{}, errors.New("it cannot be reached")
			if asked.peer.reachable() {
				found, err = Ask[finding](ctx, f, asked.peer.Cell, request)
			}
			if found.OtherMembership {
				found, err = finding{}, errMembership
			}
			found.peer, found.err = asked.peer, err
			findings[i] = found
		})
	}
	all.Wait()
}
