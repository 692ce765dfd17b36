package ledger

import (
	"context"
	"encoding/json"
	"slices"
)

// maxService is the bytes of JSON that a stamp has space for, which hold about five cells.
const maxService = 1000

// A Service is what a stamp keeps of the [Directory], so that a recovered cell knows its name, and that it is not alone. It is JSON
// for the cell's own record and as many others as fit, with no versions, so that the service's records replace them.
type Service string

// serviceOf gives the removed cells their addresses too, if all fit. They may have to hand their keys over again.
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
		brief := Cell{ID: c.ID, Name: c.Name, State: c.State, BareIDs: c.BareIDs, Named: c.Named, Term: c.Term, Forgotten: c.Forgotten}
		if c.ID != d.Self && addressed(c) {
			for _, e := range c.Control[:min(3, len(c.Control))] {
				brief.Control = append(brief.Control, Endpoint{Addr: e.Addr})
			}
		}
		kept = append(kept, brief)
		text, _ := json.Marshal(kept) // Records always encode.
		if len(text) > maxService {
			return s, false
		}
		s = Service(text)
	}
	return s, true
}

// Recall returns the directory for a recovered cell, given the one that its ledger holds. It is zero if that one is to stay.
func (s Service) Recall(cell string, found Directory) (d Directory) {
	var cells []Cell
	if json.Unmarshal([]byte(s), &cells) != nil || found.Self == cell && (len(found.Cells) > 1 || len(cells) == 1) {
		return Directory{}
	}
	return Directory{Self: cell, Recalled: len(cells) > 1}.Merge(cells...)
}

// FollowService keeps the Service in a bound client's stamp current, until ctx ends.
func (c *Client) FollowService(ctx context.Context) {
	WatchDirectory(ctx, c, func(d Directory) {
		c.fence.mu.Lock()
		defer c.fence.mu.Unlock()
		if d.Self == c.fence.stamp.Cell {
			c.fence.stamp.Service = serviceOf(d)
		}
	})
}
