package federation

import (
	"cmp"
	"context"
	"slices"

	"kiteline.dev/kiteline/internal/ledger"
)

// A service's registrars are its three oldest cells. They record every idempotency key before it may open a room.
// Any two quorums of them share a cell, so a quorum knows whether a key was used, wherever its room is.
//
// The set changes as a service gets its second and third cell, and when a registrar is removed. Keys are not handed over.
// Instead each cell's record keeps the sets under which the cell has had rooms or keys, and a quorum is one of each such set.
// A cell that opened rooms while it was alone is a set of its own, since only it knows their keys. So is each
// cell that shared a set with one that has lost its ledger, and its latest keys with that.

const registrarCount = 3

// registrars are the sets of cells that may have recorded a key, the smallest first.
type registrars struct {
	sets    [][]string
	members []string // the IDs of the service's cells
}

func registrarsOf(d ledger.Directory) registrars {
	r := registrars{sets: [][]string{currentRegistrars(d)}}
	for _, c := range d.Cells {
		if r.sets = append(r.sets, c.Registrars...); d.IsMember(c.ID) {
			r.members = append(r.members, c.ID)
			if len(c.Registrars) == 0 { // It has yet to say whether it has rooms.
				r.sets = append(r.sets, []string{c.ID})
			}
		}
	}
	r.sets = distinct(r.sets)
	return r
}

// distinct returns a copy with each set once, the smallest first.
func distinct(sets [][]string) [][]string {
	bySize := func(a, b []string) int { return cmp.Or(cmp.Compare(len(a), len(b)), slices.Compare(a, b)) }
	return slices.CompactFunc(slices.SortedFunc(slices.Values(sets), bySize), slices.Equal)
}

// currentRegistrars puts a service's first cell first, whatever the others' clocks said when they were named.
func currentRegistrars(d ledger.Directory) (ids []string) {
	members, late := d.Members(), map[bool]int{false: 1}
	slices.SortStableFunc(members, func(a, b ledger.Cell) int {
		return cmp.Or(cmp.Compare(late[a.HasBareIDs()], late[b.HasBareIDs()]), cmp.Compare(a.Named, b.Named))
	})
	for _, c := range members[:min(registrarCount, len(members))] {
		ids = append(ids, c.ID)
	}
	return ids
}

// left returns the cells of a set that have not been removed.
func (r registrars) left(set []string) []string {
	return slices.DeleteFunc(slices.Clone(set), func(id string) bool { return !slices.Contains(r.members, id) })
}

// ids returns the registrars in the order in which they arbitrate.
func (r registrars) ids() (ids []string) {
	for _, id := range r.left(slices.Concat(r.sets...)) {
		if !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	return ids
}

// quorum reports whether the cells that agree are enough: two of three, the first of two, or all that are left after a removal.
func (r registrars) quorum(agrees func(id string) bool) bool {
	return !slices.ContainsFunc(r.sets, func(set []string) bool {
		left := r.left(set)
		missing := slices.DeleteFunc(slices.Clone(left), agrees)
		switch {
		case len(left) < len(set):
			return len(missing) > 0
		case len(set) < registrarCount:
			return slices.Contains(missing, set[0])
		}
		return len(missing) > 1
	})
}

// lostKeys reports whether a whole quorum has been removed. Any key may then have been used.
func (r registrars) lostKeys() bool {
	return slices.ContainsFunc(r.sets, func(set []string) bool { return len(set) == registrarCount && len(r.left(set)) < 2 })
}

// hasOldRegistrars reports whether the cell's own record lacks the current set, or is from before a recovery.
func (f *Federation) hasOldRegistrars(d ledger.Directory) bool {
	own := d.Own()
	sets := own.Registrars
	return isShared(d) && d.IsMember(d.Self) && (len(sets) == 0 || !slices.Equal(sets[len(sets)-1], currentRegistrars(d)) || own.Lineage != f.lineage)
}

// witnessesOf returns, each as a set of its own, the cells that may be alone in knowing a key that one registrar has lost.
func witnessesOf(lost string, sets [][]string) (witnesses [][]string) {
	for _, set := range sets {
		if set[0] != lost && (len(set) < registrarCount || !slices.Contains(set, lost)) {
			continue
		}
		for _, id := range set {
			if id != lost {
				witnesses = append(witnesses, []string{id})
			}
		}
	}
	return witnesses
}

// withRegistrars returns d with the current set in the cell's own record. The earlier ones stay, unless the cell has never seen a key.
func (f *Federation) withRegistrars(ctx context.Context, d ledger.Directory) (ledger.Directory, error) {
	if !f.hasOldRegistrars(d) {
		return d, nil
	}
	used, err := ledger.HasPlans(ctx, f.config.Ledger) // A plan leaves a head, so the plans are read first.
	if err == nil && !used {
		used, err = ledger.HasRooms(ctx, f.config.Ledger)
	}
	own := d.Own()
	switch {
	case len(own.Registrars) > 0 && own.Lineage != f.lineage:
		own.Registrars = slices.Concat(own.Registrars, witnessesOf(own.ID, own.Registrars))
	case !used:
		own.Registrars = nil
	case len(own.Registrars) == 0:
		own.Registrars = [][]string{{own.ID}}
	}
	current := currentRegistrars(d)
	earlier := slices.DeleteFunc(distinct(own.Registrars), func(set []string) bool { return slices.Equal(set, current) })
	own.Registrars, own.Lineage, own.Version = append(earlier, current), f.lineage, own.Version+1
	return d.With(own), err
}
