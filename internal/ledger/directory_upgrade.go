package ledger

import (
	"bytes"
	"encoding/json"
	"slices"
)

// Before a service had a home, a quorum of up to three cells recorded each idempotency key. This file reads a directory of that time.
// The keys themselves were stored as they are now, and the home imports them as it does any cell's.

// registrarFields is what a cell's record had for that. It is passed on unchanged, for the cells that are upgraded later.
type registrarFields struct {
	Registrars json.RawMessage `json:"registrars,omitempty"`
	Holds      json.RawMessage `json:"holds,omitempty"`
	Namings    json.RawMessage `json:"namings,omitempty"`
	Turns      uint64          `json:"turns,omitempty"`
	IntactFrom uint64          `json:"intact_from,omitempty"`
}

// An oldRegistry is the cells that recorded keys in one era.
type oldRegistry struct {
	Cells []string `json:"cells"`
	Era   uint64   `json:"era"`
}

// UnmarshalJSON also reads the bare list of cells that format 3 wrote.
func (r *oldRegistry) UnmarshalJSON(text []byte) error {
	if bytes.HasPrefix(text, []byte("[")) {
		return json.Unmarshal(text, &r.Cells)
	}
	type fields oldRegistry
	return json.Unmarshal(text, (*fields)(r))
}

func (r *oldRegistry) is(other oldRegistry) bool {
	return r.Era == other.Era && slices.Equal(r.Cells, other.Cells)
}

type oldCell struct {
	ID string `json:"id"`
	// Registries are those in which the cell took part, and Holds those of whose keys it has a full copy.
	Registries []oldRegistry `json:"registrars"`
	Holds      []oldRegistry `json:"holds"`
	Namings    []Naming      `json:"namings"`
	// IntactFrom is the first era of which no recovery has cost the cell keys.
	IntactFrom uint64 `json:"intact_from"`
}

// upgraded returns d, which was decoded from such a directory, with what that said of the keys.
func (d Directory) upgraded(stored Entry) (Directory, error) {
	old, err := Decode[struct{ Cells []oldCell }](stored)
	if err != nil {
		return d, err
	}
	d.Cells = slices.Clone(d.Cells)
	allKnown := true
	for i, c := range old.Cells {
		lone := oldRegistry{Cells: []string{c.ID}}
		if len(c.Registries) == 0 { // Format 2 had none.
			c.Registries = []oldRegistry{lone}
		}
		d.Cells[i].ServedAlone = slices.ContainsFunc(c.Registries, lone.is)
		for _, r := range c.Registries {
			allKnown = allKnown && d.membersKnow(r, old.Cells)
		}
		if c.ID == d.Self {
			d.Namings = union(d.Namings, c.Namings)
		}
	}
	// The home needs every member's keys in any case. If those include the removed cells', it need not wait for these.
	for _, c := range d.Cells {
		if allKnown && c.State == CellRemoved && d.IsMember(d.Self) {
			d.Imports = union(d.Imports, []Import{{c.ID, c.Term, true}})
		}
	}
	return d, nil
}

// membersKnow reports whether the members have all of a registry's keys: in one copy, or in a quorum,
// which was two of three or else the first.
func (d Directory) membersKnow(r oldRegistry, cells []oldCell) bool {
	voters, needed := r.Cells[:min(1, len(r.Cells))], 1
	if len(r.Cells) == 3 {
		voters, needed = r.Cells, 2
	}
	for _, c := range cells {
		switch {
		case !d.IsMember(c.ID):
		case slices.ContainsFunc(c.Holds, r.is):
			return true
		case slices.Contains(voters, c.ID) && c.IntactFrom <= r.Era:
			needed--
		}
	}
	return needed <= 0
}
