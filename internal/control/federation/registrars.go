package federation

import (
	"cmp"
	"context"
	"slices"

	"kiteline.dev/kiteline/internal/ledger"
)

// A service's registrars are its three oldest cells, the draining ones last. They record every idempotency key before it may
// open a room. Any two quorums of them share a cell, so a quorum knows whether a key was used, wherever its room is.
//
// The registrars change as cells are added, drained, removed or recovered, and each change begins a new registry. A cell that
// opened rooms while it was alone is a registry of its own. Each cell's record keeps the registries under which it has
// had rooms or keys, and a key is new only if, for each of them, cells that know all its keys say so. Those are
// a quorum of that registry, or any one cell to which its keys have been handed over (handover.go).

const registrarCount = 3

// A registry is a [ledger.Registry], with who knows its keys.
type registry struct {
	ledger.Registry
	// Covers are the sets of cells that together know all its keys. They may include cells that have been removed.
	Covers [][]string
	// usable are the covers that have only members.
	usable [][]string
	// damaged says that no quorum and no holder is among those.
	damaged bool
}

// registrars are a service's registries, the smallest first.
type registrars struct {
	registries []registry
	members    []string // the IDs of the service's cells, the oldest first
}

func registrarsOf(d ledger.Directory) (r registrars) {
	all := []ledger.Registry{currentRegistry(d)}
	for _, c := range d.Cells {
		if all = append(all, c.Registrars...); len(c.Registrars) == 0 { // It has yet to say whether it has rooms.
			all = append(all, loneRegistry(c))
		}
	}
	for _, c := range slices.SortedStableFunc(slices.Values(d.Cells), bySeniority) {
		if d.IsMember(c.ID) {
			r.members = append(r.members, c.ID)
		}
	}
	slices.SortFunc(all, ledger.Registry.Compare)
	for _, one := range slices.CompactFunc(all, ledger.Registry.Equal) {
		quorums, holders := quorumsOf(d, one), holdersOf(d, one)
		reg := registry{Registry: one, Covers: slices.Concat(holders, quorums, [][]string{roomCellsOf(d, one)})}
		for i, cover := range reg.Covers {
			if lastResort := i == len(reg.Covers)-1; every(cover, r.isMember) && (!lastResort || reg.usable == nil) {
				reg.usable, reg.damaged = append(reg.usable, cover), lastResort
			}
		}
		r.registries = append(r.registries, reg)
	}
	return r
}

func every(ids []string, holds func(id string) bool) bool {
	return !slices.ContainsFunc(ids, func(id string) bool { return !holds(id) })
}

func (r registrars) isMember(id string) bool { return slices.Contains(r.members, id) }

func (r registrars) digest() uint64 { return digestOf([]any{r.registries, r.members}) }

func loneRegistry(c ledger.Cell) ledger.Registry { return ledger.Registry{Cells: []string{c.ID}} }

// bySeniority puts a service's first cell first, whatever the others' clocks said when they were named.
func bySeniority(a, b ledger.Cell) int {
	return cmp.Or(falseFirst(!a.HasBareIDs(), !b.HasBareIDs()), cmp.Compare(a.Named, b.Named))
}

func falseFirst(a, b bool) int {
	one := map[bool]int{true: 1}
	return cmp.Compare(one[a], one[b])
}

func currentRegistry(d ledger.Directory) (r ledger.Registry) {
	members := d.Members()
	slices.SortStableFunc(members, func(a, b ledger.Cell) int {
		return cmp.Or(falseFirst(a.State == ledger.CellDraining, b.State == ledger.CellDraining), bySeniority(a, b))
	})
	for _, c := range members[:min(registrarCount, len(members))] {
		r.Cells = append(r.Cells, c.ID)
	}
	r.Era = d.Era()
	return r
}

// quorumsOf returns each two of three, or the first of fewer, but for those with a cell that has lost its ledger since.
func quorumsOf(d ledger.Directory, r ledger.Registry) [][]string {
	quorums := [][]string{r.Cells[:1]}
	if len(r.Cells) == registrarCount {
		quorums = [][]string{r.Cells[:2], {r.Cells[0], r.Cells[2]}, r.Cells[1:]}
	}
	intact := func(id string) bool { c, _ := d.ByID(id); return c.IntactFrom <= r.Era }
	return slices.DeleteFunc(quorums, func(quorum []string) bool { return !every(quorum, intact) })
}

func holdersOf(d ledger.Directory, r ledger.Registry) (holders [][]string) {
	for _, c := range d.Cells {
		if slices.ContainsFunc(c.Holds, r.Equal) {
			holders = append(holders, []string{c.ID})
		}
	}
	return holders
}

// roomCellsOf returns the cells in which a registry's keys may have opened rooms, but for those that the operator has given up.
// Fewer than three registrars were the whole service.
func roomCellsOf(d ledger.Directory, r ledger.Registry) (ids []string) {
	for _, c := range d.Cells {
		if !c.Forgotten && (len(r.Cells) == registrarCount || slices.Contains(r.Cells, c.ID)) {
			ids = append(ids, c.ID)
		}
	}
	return ids
}

// ids returns the cells that are asked about every key, in the order in which they arbitrate. No drain changes that order.
func (r registrars) ids() (ids []string) {
	for _, reg := range r.registries {
		for _, id := range slices.Concat(reg.Cells, slices.Concat(reg.usable...)) {
			if r.isMember(id) && !slices.Contains(ids, id) {
				ids = append(ids, id)
			}
		}
	}
	slices.SortFunc(ids, func(a, b string) int { return cmp.Compare(slices.Index(r.members, a), slices.Index(r.members, b)) })
	return ids
}

// quorum reports whether the cells that agree know the keys of every registry.
func (r registrars) quorum(agrees func(id string) bool) bool {
	return !slices.ContainsFunc(r.registries, func(reg registry) bool {
		return !slices.ContainsFunc(reg.usable, func(cover []string) bool { return every(cover, agrees) })
	})
}

// absent returns the cells that have left the service with keys that no member may know.
func (r registrars) absent() (ids []string) {
	for _, reg := range r.registries {
		if reg.usable == nil {
			ids = append(ids, reg.Covers[len(reg.Covers)-1]...)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(slices.DeleteFunc(ids, r.isMember))))
}

// hasOldRegistrars reports whether the cell's own record lacks the current registry, or is from before a recovery.
func (f *Federation) hasOldRegistrars(d ledger.Directory) bool {
	own := d.Own()
	return isShared(d) && d.IsMember(d.Self) && (!slices.ContainsFunc(own.Registrars, currentRegistry(d).Equal) || own.Lineage != f.lineage)
}

// withRegistrars returns d with the current registry in the cell's own record.
func (f *Federation) withRegistrars(d ledger.Directory) ledger.Directory {
	if !f.hasOldRegistrars(d) {
		return d
	}
	own := d.Own()
	recovered := own.Lineage != f.lineage
	if len(own.Registrars) == 0 { // It is new to the service, or the cells that it has met were recovered too.
		own.Registrars, recovered = []ledger.Registry{loneRegistry(own)}, f.lineage > 1
	}
	if recovered { // It may have lost any key that it had. A lineage is a date, so no era of a record that it has not met is used again.
		own.Turns = max(own.Turns+1, f.lineage)
		own.IntactFrom, own.Holds = currentRegistry(d.With(own)).Era, nil
	}
	own.Registrars = append(slices.Clip(own.Registrars), currentRegistry(d.With(own)))
	own.Lineage, own.Version = f.lineage, own.Version+1
	return d.With(own)
}

// withoutUnused returns d without the cell's earlier registries, if it has never seen a key. They
// must have been replaced in the ledger already, so that none can get a key after it has looked.
func (f *Federation) withoutUnused(ctx context.Context, d ledger.Directory) (ledger.Directory, error) {
	own := d.Own()
	if len(own.Registrars) < 2 || own.IntactFrom > 0 || !d.IsMember(d.Self) {
		return d, nil
	}
	used, err := ledger.HasPlans(ctx, f.config.Ledger) // A plan leaves a head, so the plans are read first.
	if err == nil && !used {
		used, err = ledger.HasRooms(ctx, f.config.Ledger)
	}
	if err != nil || used {
		return d, err
	}
	own.Registrars, own.Version = own.Registrars[len(own.Registrars)-1:], own.Version+1
	return d.With(own), nil
}
