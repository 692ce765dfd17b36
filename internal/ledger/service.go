package ledger

import (
	"context"
	"encoding/json"
	"slices"
)

// maxService is the bytes of JSON that a superblock has space for, which hold about five cells.
const maxService = 1000

// A Service is what a superblock keeps of the [Directory], so that a recovered cell knows its name, and that it is not alone. It is JSON
// for the cell's own record and as many others as fit. Those have no versions, so that the service's records replace them.
type Service string

// serviceOf gives the removed cells their addresses too, if all fit. Their keys may have to be imported again.
func serviceOf(d Directory) Service {
	s, whole := abridge(d, func(c Cell) bool { return !c.Forgotten })
	if !whole {
		s, _ = abridge(d, func(c Cell) bool { return c.State != CellRemoved })
	}
	return s
}

func abridge(d Directory, addressed func(Cell) bool) (s Service, whole bool) {
	cells := slices.Concat([]Cell{d.Own()}, d.Others(), d.Cells)
	var kept []Cell
	for _, c := range cells {
		if slices.ContainsFunc(kept, func(k Cell) bool { return k.ID == c.ID }) {
			continue
		}
		kept = append(kept, d.brief(c, addressed(c)))
		text, _ := json.Marshal(kept) // Records always encode.
		if len(text) > maxService {
			return s, false
		}
		s = Service(text)
	}
	return s, true
}

// brief returns what a recovery keeps of a record.
func (d Directory) brief(c Cell, addressed bool) Cell {
	brief := Cell{ID: c.ID, Name: c.Name, State: c.State, BareIDs: c.BareIDs, Named: c.Named, Term: c.Term, Forgotten: c.Forgotten}
	if c.ID == d.Self {
		brief.Version, brief.Stated, brief.ServedAlone = max(c.Version, d.RecalledVersion), c.Stated, c.ServedAlone
	} else if addressed {
		for _, e := range c.Control[:min(3, len(c.Control))] {
			brief.Control = append(brief.Control, Endpoint{Addr: e.Addr})
		}
	}
	return brief
}

// Recall returns the directory for a recovered cell, given the one that its ledger holds. It is zero if that one is to stay, as a lone
// cell's does unless it lacks a drain or an undrain.
// Any other may be an old copy, whose next version of the cell's own record would undo those that came after it.
func (s Service) Recall(cell string, found Directory) Directory {
	var cells []Cell
	_ = json.Unmarshal([]byte(s), &cells) // An older superblock has none.
	d := Directory{Self: cell}.Merge(cells...)
	if found.Self == cell {
		for _, c := range found.Cells {
			brief := found.brief(c, true)
			if old, known := d.ByID(c.ID); !known || c.ID == cell && brief.supersedes(old) {
				d = d.With(brief)
			}
		}
	}
	own := d.Own()
	if len(d.Cells) == 1 && found.Self == cell && own.Version > max(found.Own().Version, found.RecalledVersion) {
		restored := found.Own()
		restored.State, restored.Stated, restored.Version = own.State, own.Stated, own.Version
		return found.With(restored)
	}
	if len(d.Cells) == 0 || len(d.Cells) == 1 && found.Self == cell {
		return Directory{}
	}
	d.Recalled, d.RecalledVersion, own.Version = len(d.Cells) > 1, own.Version, 0
	return d.With(own)
}

// Meet is [Directory.Merge] for the records of another cell's directory. A recalled cell takes the service's record
// of itself, whichever cell brings it and whenever, but with the latest state of all. No cell gives up a drain or an undrain for
// a record that lacks it, as that of a cell that was restored from a backup may. That cell learns of it, and writes a record that has it.
func (d Directory) Meet(records ...Cell) Directory {
	met, latest := d, d.Own()
	for _, c := range records {
		if c.ID == d.Self && latest.lacksStateOf(c) {
			latest = c
		}
		if known, _ := d.ByID(c.ID); c.ID == d.Self || !c.lacksStateOf(known) {
			met = met.Merge(c)
		}
	}
	met.Recalled = false
	own := met.Own()
	// Changes before format 4 have no time.
	otherState := own.State != latest.State && own.State != CellRemoved
	older := own.Stated == latest.Stated && own.Version < d.RecalledVersion && own.Term == latest.Term && otherState
	if older || own.lacksStateOf(latest) {
		own.State, own.Stated, own.Version = latest.State, latest.Stated, max(own.Version, d.RecalledVersion)+1
		return met.With(own)
	}
	return met
}

// FollowService keeps the Service in a bound client's superblock current, until ctx ends.
func (c *Client) FollowService(ctx context.Context) {
	WatchDirectory(ctx, c, func(d Directory) {
		c.fence.mu.Lock()
		defer c.fence.mu.Unlock()
		if d.Self == c.fence.superblock.Cell {
			c.fence.superblock.Service = serviceOf(d)
		}
	})
}
