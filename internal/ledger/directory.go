package ledger

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"reflect"
	"slices"
	"strings"

	"kiteline.dev/kiteline/internal/room"
)

// directoryKey holds this cell's copy of the [Directory].
const directoryKey = "directory"

// closedToRoomsKey is present while the directory says that this cell takes no new rooms. Every opening compares it.
const closedToRoomsKey = "closed-to-rooms"

// CellState says what part a cell plays in its service.
type CellState string

// A draining cell gets no new rooms. A removed one stays in the directory, so that no old copy can bring it back.
const (
	CellActive   CellState = "active"
	CellDraining CellState = "draining"
	CellRemoved  CellState = "removed"
)

// An Endpoint is where a control node or an edge listens.
type Endpoint struct {
	Addr string `json:"addr"` // of its mesh port
	URL  string `json:"url"`  // for the public
	// NoPeer says that a control node has no --peer in another cell.
	NoPeer bool `json:"no_peer,omitempty"`
}

// Cell is the directory's record of one cell. Only that cell writes it, except to remove it, forget it or add it back.
type Cell struct {
	// ID is the cell's [Identity.Cell], which tells apart two cells that were given one name.
	ID    string    `json:"id"`
	Name  string    `json:"name"`
	State CellState `json:"state"`
	// Stated is when the cell last changed its own state, in Unix milliseconds.
	// It orders the changes where a recovery has used versions again.
	Stated int64 `json:"stated,omitempty"`
	// Control and Edges list the cell's registered nodes, up or not.
	Control []Endpoint `json:"control"`
	Edges   []Endpoint `json:"edges"`
	// BareIDs says that the cell had rooms before it got its name, so it has ids that name no cell.
	BareIDs bool `json:"bare_ids,omitempty"`
	// Named is when the cell took its name, in Unix seconds. If two cells with one name join
	// on different sides of a partition, the earlier keeps it.
	Named int64 `json:"named"`
	// ServedAlone says that the cell had rooms before it met another.
	ServedAlone bool `json:"served_alone,omitempty"`
	registrarFields
	// Forgotten says that the cell was removed, and that the operator has given up the keys that it alone knew.
	Forgotten bool `json:"forgotten,omitempty"`
	// RecoveryGeneration is the cell's [Identity.RecoveryGeneration], by which the others learn of its recovery.
	RecoveryGeneration uint64 `json:"lineage,omitempty"`
	// Moves counts the times that the operator has confirmed the cell's addresses, with `kiteline cell add`.
	Moves uint64 `json:"moves,omitempty"`
	// Term counts the times that the cell was added back after a removal, and Version its own writes.
	Term    uint64 `json:"term,omitempty"`
	Version uint64 `json:"version"`
}

// URLs returns the public addresses of the cell's control nodes or of its edges.
func (c Cell) URLs(role Role) []string {
	urls := []string{}
	for _, e := range map[Role][]Endpoint{Control: c.Control, Edge: c.Edges}[role] {
		urls = append(urls, e.URL)
	}
	return urls
}

// HasBareIDs reports whether the cell may have rooms whose ids name no cell.
func (c Cell) HasBareIDs() bool { return c.BareIDs || c.Name == room.DefaultCell }

func (c Cell) mayHold(id room.ID) bool {
	name := id.Cell()
	return c.Name == name || name == "" && c.HasBareIDs()
}

// supersedes is a total order on the records of one cell, so merging gives the same result in any order.
func (c Cell) supersedes(old Cell) bool {
	if removed := c.State == CellRemoved; c.Term == old.Term && removed != (old.State == CellRemoved) {
		return removed
	}
	if order := cmp.Or(cmp.Compare(c.Term, old.Term), cmp.Compare(c.Version, old.Version)); order != 0 {
		return order > 0
	}
	// A cell whose ledger was rebuilt uses its versions again.
	a, _ := json.Marshal(c)
	b, _ := json.Marshal(old)
	return string(a) > string(b)
}

// lacksStateOf reports whether another record of the cell has a drain or an undrain that came after c's.
func (c Cell) lacksStateOf(other Cell) bool {
	return c.Stated < other.Stated && c.Term == other.Term && c.State != CellRemoved && other.State != CellRemoved
}

// Directory lists the cells of a service. Every cell's ledger holds a copy, and control nodes merge each other's.
// It is a value: its methods return changed copies. It is zero until a control node has named the cell.
type Directory struct {
	// Self is the ID of the cell that holds this copy.
	Self string `json:"self"`
	// Cells is ordered by name, and then by who has the better claim to the name.
	Cells []Cell `json:"cells"`
	// Joining says that the cell was told to join a service. It matters only while no other cell is listed.
	Joining bool `json:"joining,omitempty"`
	// Recalled says that a recovery has made this copy from a [Service], and that it has met no other since.
	Recalled bool `json:"recalled,omitempty"`
	// RecalledVersion is the version that the cell's own record had before that recovery, and counts its changes of state since.
	// The record's own starts again at 0, so that the service's replaces it.
	RecalledVersion uint64 `json:"recalled_version,omitempty"`
	// Accepted is the cell's own control nodes as of its last exchange with another cell. The members exchange nothing
	// with a copy of the cell's disks, so a copy keeps the original's here.
	Accepted []Endpoint `json:"accepted,omitempty"`
	// Imports say whose idempotency keys this cell has, and Namings how those cells named their rooms. No other cell merges them.
	Imports []Import `json:"imports,omitempty"`
	Namings []Naming `json:"namings,omitempty"`
}

// Unjoined reports whether the cell belongs to a service of which it knows nothing yet.
func (d Directory) Unjoined() bool { return d.Joining && len(d.Cells) == 1 }

// ByID returns the record of a cell, whatever its state.
func (d Directory) ByID(id string) (Cell, bool) {
	if i := slices.IndexFunc(d.Cells, func(c Cell) bool { return c.ID == id }); i >= 0 {
		return d.Cells[i], true
	}
	return Cell{}, false
}

// Own returns the record of the cell that holds this copy.
func (d Directory) Own() Cell {
	own, _ := d.ByID(d.Self)
	return own
}

// Named returns the member of the service that has this name.
func (d Directory) Named(name string) (Cell, bool) {
	if i := slices.IndexFunc(d.Cells, func(c Cell) bool { return c.Name == name && c.State != CellRemoved }); i >= 0 {
		return d.Cells[i], true
	}
	return Cell{}, false
}

// IsMember reports whether a cell is part of the service: it is listed, has not been removed, and holds its name.
func (d Directory) IsMember(id string) bool {
	c, _ := d.ByID(id)
	holder, ok := d.Named(c.Name)
	return ok && holder.ID == id
}

// Members returns the cells of the service, ordered by name. A cell that is no member sees only itself.
func (d Directory) Members() []Cell {
	alone := !d.IsMember(d.Self)
	return slices.DeleteFunc(slices.Clone(d.Cells), func(c Cell) bool { return c.ID != d.Self && (alone || !d.IsMember(c.ID)) })
}

// Others returns the members but for the cell that holds this copy.
func (d Directory) Others() []Cell {
	return slices.DeleteFunc(d.Members(), func(c Cell) bool { return c.ID == d.Self })
}

// Elsewhere returns the other cell that a room belongs to. It reports false if the room is this
// cell's to answer for: it is its own, or of no cell that is known. It allocates nothing.
func (d Directory) Elsewhere(id room.ID) (Cell, bool) {
	if i := slices.IndexFunc(d.Cells, func(c Cell) bool { return c.mayHold(id) && c.State != CellRemoved }); i >= 0 && !d.Own().mayHold(id) {
		return d.Cells[i], true
	}
	return Cell{}, false
}

// MayBeElsewhere returns why a room that this cell lacks may still be in its service, or nil.
func (d Directory) MayBeElsewhere(id room.ID) error {
	name := id.Cell()
	switch other := slices.IndexFunc(d.Cells, func(c Cell) bool { return c.ID != d.Self && c.State != CellRemoved && c.mayHold(id) }); {
	case other >= 0:
		return fmt.Errorf("room %s is not in cell %s, but may be in cell %s; ask there", id, d.Own().Name, d.Cells[other].Name)
	case d.Unjoined() && name != d.Own().Name:
		return fmt.Errorf("cell %s has not joined its service yet, and does not know where room %s is; ask another cell", d.Own().Name, id)
	case len(d.Cells) > 0 && name != "" && !slices.ContainsFunc(d.Cells, func(c Cell) bool { return c.Name == name }):
		return fmt.Errorf("cell %s has not heard of a cell %s, which may have joined the service just now", d.Own().Name, name)
	}
	return nil
}

// RemovedHolder returns another cell that may have a room, and was removed from the service.
func (d Directory) RemovedHolder(id room.ID) (Cell, bool) {
	if i := slices.IndexFunc(d.Cells, func(c Cell) bool { return c.ID != d.Self && c.State == CellRemoved && c.mayHold(id) }); i >= 0 {
		return d.Cells[i], true
	}
	return Cell{}, false
}

// With returns the directory with c in place of that cell's record, whatever their versions.
func (d Directory) With(c Cell) Directory {
	d.Cells = append(slices.DeleteFunc(slices.Clone(d.Cells), func(old Cell) bool { return old.ID == c.ID }), c)
	slices.SortFunc(d.Cells, func(a, b Cell) int {
		return cmp.Or(strings.Compare(a.Name, b.Name), cmp.Compare(a.Named, b.Named), strings.Compare(a.ID, b.ID))
	})
	return d
}

// Merge returns the directory with those of the records that are new to it.
func (d Directory) Merge(records ...Cell) Directory {
	for _, c := range records {
		if old, known := d.ByID(c.ID); !known || c.supersedes(old) {
			d = d.With(c)
		}
	}
	return d
}

// ReadDirectory returns the ledger's directory, which a watch may have yet to show.
func ReadDirectory(ctx context.Context, kv KV) (Directory, error) {
	e, err := read(ctx, kv, directoryKey)
	if err != nil {
		return Directory{}, err
	}
	return Decode[Directory](e)
}

// UpdateDirectory replaces the ledger's directory by what change makes of it, and returns the result.
// It writes nothing if that is the same, and calls change again if another write came between.
func UpdateDirectory(ctx context.Context, kv KV, change func(Directory) (Directory, error)) (Directory, error) {
	for {
		old, rev, upgraded, err := readForUpdate(ctx, kv)
		if err != nil {
			return Directory{}, err
		}
		next, err := change(old)
		if next.Imports = next.importsAfter(old); err != nil || !upgraded && reflect.DeepEqual(next, old) {
			return old, err
		}
		res, err := kv.Do(ctx, Txn{If: []Compare{Unchanged(directoryKey, rev)}, Then: putDirectory(next)})
		if err != nil {
			return old, fmt.Errorf("write the directory of cells: %w", err)
		}
		if res.OK {
			return next, nil
		}
	}
}

// readForUpdate returns the ledger's directory and its revision. One of several cells that was stored without an epoch is upgraded.
func readForUpdate(ctx context.Context, kv KV) (d Directory, rev int64, upgraded bool, _ error) {
	res, err := kv.Do(ctx, Txn{Then: []Op{Get(directoryKey), Get(keyEpochKey)}})
	if err != nil {
		return d, 0, false, fmt.Errorf("read the directory of cells: %w", err)
	}
	stored := res.Ops[0].Entry()
	d, err = Decode[Directory](stored)
	if upgraded = len(d.Cells) > 1 && res.Ops[1].Entry().Rev == 0; upgraded {
		d, err = d.upgraded(stored)
	}
	return d, stored.Rev, upgraded, err
}

func putDirectory(d Directory) []Op {
	closed, epoch := Delete(closedToRoomsKey), Delete(keyEpochKey)
	if !d.IsMember(d.Self) || d.Own().State != CellActive {
		closed = Put(closedToRoomsKey, nil)
	}
	if e := d.KeyEpoch(); e != Alone {
		epoch = Put(keyEpochKey, []byte(e))
	}
	return []Op{PutJSON(directoryKey, d), closed, epoch}
}

// WatchDirectory calls apply with the directory, zero if there is none yet, and then with each later version, until ctx is done.
func WatchDirectory(ctx context.Context, w Watcher, apply func(Directory)) {
	w.Watch(ctx, directoryKey, func(u Update) {
		if u.Snapshot && len(u.Events) == 0 {
			apply(Directory{})
		}
		for _, e := range u.Events {
			if d, err := Decode[Directory](e.Entry); err != nil {
				slog.Error("ignoring the ledger's directory of cells", "err", err)
			} else {
				apply(d)
			}
		}
	})
}

// HasRooms reports whether a room was ever opened in the ledger, or recovered into it.
func HasRooms(ctx context.Context, kv KV) (bool, error) {
	res, err := kv.Do(ctx, Txn{Then: []Op{GetRange(HeadsPrefix, PrefixEnd(HeadsPrefix), 1), Get(catalogKey)}})
	if err != nil {
		return false, fmt.Errorf("look for rooms: %w", err)
	}
	return len(res.Ops[0].Entries)+len(res.Ops[1].Entries) > 0, nil
}
