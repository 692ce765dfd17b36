package ledger

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// One cell of a service, its home, records the idempotency keys of openings. This file has what the directory says of that.
// The protocol is in control/federation/opening.go.

// keyEpochKey holds the directory's [KeyEpoch], unless that is [Alone]. An opening under an idempotency key compares it.
const keyEpochKey = "key-epoch"

// A KeyEpoch names one state of a service: its cells, their ledgers, and its home. A cell never returns to one that it has left.
type KeyEpoch string

// Alone is the epoch of a cell that has never met another.
const Alone KeyEpoch = "alone"

// holds is true in a ledger whose directory has that epoch.
func (e KeyEpoch) holds() Compare {
	if e == Alone {
		return Absent(keyEpochKey)
	}
	return ValueIs(keyEpochKey, Equal, []byte(e))
}

func keyEpochIn(e Entry) KeyEpoch { return cmp.Or(KeyEpoch(e.Value), Alone) }

// KeyEpoch returns the directory's epoch. A drain begins a new one only if it can move the home.
func (d Directory) KeyEpoch() KeyEpoch {
	if len(d.Cells) <= 1 {
		return Alone
	}
	digest, pastHome := xxhash.New(), false
	for _, c := range d.bySeniority() {
		member := d.IsMember(c.ID)
		fmt.Fprintln(digest, c.ID, c.Term, c.State == CellRemoved, member)
		if member {
			fmt.Fprintln(digest, c.RecoveryGeneration)
		}
		if member && !pastHome {
			fmt.Fprintln(digest, c.State, c.Stated)
			pastHome = c.State == CellActive
		}
	}
	return KeyEpoch(fmt.Sprintf("%016x", digest.Sum64()))
}

// Home returns the oldest member that is not draining, or the oldest if all are.
func (d Directory) Home() Cell {
	members := slices.DeleteFunc(d.bySeniority(), func(c Cell) bool { return !d.IsMember(c.ID) })
	if len(members) == 0 {
		return Cell{}
	}
	return members[max(0, slices.IndexFunc(members, func(c Cell) bool { return c.State == CellActive }))]
}

// bySeniority returns the cells, oldest first. The service's first cell is that, whatever the others' clocks said when they were named.
func (d Directory) bySeniority() []Cell {
	rank := map[bool]int{false: 1}
	return slices.SortedStableFunc(slices.Values(d.Cells), func(a, b Cell) int {
		return cmp.Or(cmp.Compare(rank[a.HasBareIDs()], rank[b.HasBareIDs()]), cmp.Compare(a.Named, b.Named))
	})
}

// An Import says that this cell knows every key that may have a room in another: it has copied that cell's into its
// catalog, and has been the home ever since. It lapses when this cell ceases to be the home, unless it is final.
type Import struct {
	Cell string `json:"cell"` // its ID
	Term uint64 `json:"term,omitempty"`
	// Final says that the cell has been removed, so that it gets no more keys.
	Final bool `json:"final,omitempty"`
}

// Unimported returns the other cells that may have keys which this one does not know, but for those that the operator has given up.
func (d Directory) Unimported() []Cell {
	return slices.DeleteFunc(slices.Clone(d.Cells), func(c Cell) bool {
		imported := slices.ContainsFunc(d.Imports, func(i Import) bool { return i.Cell == c.ID && i.Term == c.Term })
		return imported || c.ID == d.Self || c.Forgotten
	})
}

// FinalImports returns the imports that pass to any cell that copies this one's keys.
func (d Directory) FinalImports() []Import {
	return slices.DeleteFunc(slices.Clone(d.Imports), func(i Import) bool { return !i.Final })
}

// WithImports returns d with more imports, and the namings that came with their keys.
func (d Directory) WithImports(imports []Import, namings []Naming) Directory {
	d.Imports, d.Namings = union(d.Imports, imports), union(d.Namings, namings)
	return d
}

// importsAfter returns those of d's imports that still hold, now that it replaces old.
func (d Directory) importsAfter(old Directory) (kept []Import) {
	stillHome := d.Home().ID == d.Self && d.Own().Term == old.Own().Term
	for _, i := range d.Imports {
		c, _ := d.ByID(i.Cell)
		removed := c.State == CellRemoved
		if i.Final && !removed || !i.Final && !stillHome {
			continue
		}
		if c.Term == i.Term {
			kept = union(kept, []Import{{c.ID, c.Term, removed}})
		}
	}
	return kept
}

func union[T comparable](list, more []T) []T {
	for _, one := range more {
		if !slices.Contains(list, one) {
			list = append(slices.Clip(list), one)
		}
	}
	return list
}
