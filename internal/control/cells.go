package control

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"net/http"
	"slices"

	"kiteline.dev/kiteline/internal/control/federation"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/catalog"
	"kiteline.dev/kiteline/internal/wire/api"
)

// This file has the operator's routes for whole cells. A cell changes its own state, so that the change is
// ordered with its openings. Only a removal by force is written by another.

// NamedCell is the part of a request that names a cell.
type NamedCell struct {
	Name string `path:"name"`
}

func describeCell(m federation.Member) api.Cell {
	if m.State != ledger.CellActive {
		m.Capacity = m.Capacity.Closed()
	}
	c := api.Cell{
		Name: m.Name, State: string(m.State), Reachable: m.Err == nil, Control: m.URLs(ledger.Control),
		Rooms: m.Capacity.Rooms, RoomsLeft: m.Capacity.RoomsLeft, Kinds: m.Capacity.Kinds, Sites: m.Capacity.Sites,
	}
	if m.Err != nil {
		c.Reason = m.Err.Error()
	}
	return c
}

func (s *server) listCells(context.Context, *struct{}) (*output[api.CellList], error) {
	if s.cells.Directory().Unjoined() {
		return nil, reply(refuse(api.Unavailable, "cell %s has not joined its service yet; ask another cell", s.cells.Name()))
	}
	var list api.CellList
	members, home := s.cells.Members(), s.cells.Directory().Home()
	for _, m := range members {
		c := describeCell(m)
		c.Keys = keysOf(m.Cell, home, members)
		list.Cells = append(list.Cells, c)
	}
	return respond(list, nil)
}

// keysOf returns [api.Cell.Keys].
func keysOf(c, home ledger.Cell, members []federation.Member) string {
	hasImported := func(m federation.Member) bool {
		return m.ID == home.ID && slices.Contains(m.Imports, ledger.Import{Cell: c.ID, Term: c.Term})
	}
	switch {
	case c.ID == home.ID:
		return "home"
	case slices.ContainsFunc(members, hasImported):
		return "imported"
	}
	return "pending"
}

// changed describes a cell whose record has just been written.
func (s *server) changed(c ledger.Cell, err error) (*output[api.Cell], error) {
	now := federation.Member{Cell: c}
	for _, m := range s.cells.Members() {
		if m.ID == c.ID {
			now.Status = m.Status
		}
	}
	return respond(describeCell(now), api.AsRefusal(err))
}

func (s *server) addCell(ctx context.Context, in *struct{ Body api.NewCell }) (*output[api.Cell], error) {
	if _, _, err := net.SplitHostPort(in.Body.Peer); err != nil {
		return nil, reply(refuse(api.BadRequest, "peer must be the HOST:PORT of one of the cell's control nodes: %v", err))
	}
	return s.changed(s.cells.Add(ctx, in.Body.Peer))
}

func (s *server) drainCell(ctx context.Context, in *NamedCell) (*output[api.Cell], error) {
	return s.setCellState(ctx, in.Name, "/drain", ledger.CellDraining)
}

func (s *server) undrainCell(ctx context.Context, in *NamedCell) (*output[api.Cell], error) {
	return s.setCellState(ctx, in.Name, "/undrain", ledger.CellActive)
}

func (s *server) setCellState(ctx context.Context, name, verb string, state ledger.CellState) (*output[api.Cell], error) {
	c, refusal := s.cellNamed(ctx, name)
	switch {
	case refusal != nil:
		return nil, reply(refusal)
	case c.ID != s.cells.Directory().Self:
		return respond(askCell[api.Cell](ctx, s, c, http.MethodPost, "/v1/cells/"+name+verb))
	}
	return s.changed(s.cells.Amend(ctx, c.ID, func(d ledger.Directory, c *ledger.Cell) error {
		if !d.IsMember(c.ID) {
			return refuse(api.Forbidden, "cell %s is no longer part of its service", name)
		}
		c.State = state
		return nil
	}))
}

type cellRemoval struct {
	NamedCell
	AbandonRecordings bool `query:"abandon_recordings" doc:"Remove the cell although it has recordings. They stay on its disks, and only its own edges serve them."`
	Force             bool `query:"force" doc:"Remove the cell without asking it, as when it is lost. Whatever rooms and recordings it has leave the service."`
}

// removeCell succeeds for a cell that is not there, so that it can be asked again.
func (s *server) removeCell(ctx context.Context, in *cellRemoval) (*output[api.Removal], error) {
	d := s.cells.Directory()
	c, refusal := s.cellNamed(ctx, in.Name)
	own := c.ID == d.Self
	switch {
	case refusal != nil && refusal.Code != api.NotFound:
	case refusal != nil || c.State == ledger.CellRemoved:
		// A slow removal is asked of two nodes, and both must say that the cell has left.
		name := cmp.Or(c.Name, in.Name) // The request may say only api.OwnCell.
		left := slices.ContainsFunc(s.cells.Directory().Cells, func(c ledger.Cell) bool {
			return c.Name == name && c.State == ledger.CellRemoved
		})
		return respond(api.Removal{Removed: left}, cmp.Or(s.confirm(ctx, d), api.AsRefusal(s.queue.awaitWitnesses(ctx))))
	case !s.cells.Several():
		refusal = refuse(api.Unsafe, "this node knows of no service that cell %s could leave", c.Name)
	case in.Force:
		slog.Warn("removing a cell by force; its rooms and recordings leave the service", "cell", c.Name)
	case own:
		refusal = cmp.Or(s.mayLeave(ctx, in.AbandonRecordings), api.AsRefusal(s.cells.MayLeave(ctx)))
	default:
		path := "/v1/cells/" + c.Name
		if in.AbandonRecordings {
			path += "?abandon_recordings=true"
		}
		removal, refusal := askCell[api.Removal](ctx, s, c, http.MethodDelete, path)
		if refusal != nil && refusal.Code == api.Unavailable && !s.cells.Reachable(c) {
			refusal = refuse(api.Unsafe, "%v; it may still have live rooms and recordings, so bring it back, or give them up with --force", refusal)
		}
		return respond(removal, refusal)
	}
	if refusal != nil {
		return nil, reply(refusal)
	}
	_, err := s.cells.Amend(ctx, c.ID, func(_ ledger.Directory, now *ledger.Cell) error {
		if now.Version != c.Version && !in.Force { // It may have been undrained since its rooms were counted.
			return refuse(api.Unavailable, "cell %s changed meanwhile; ask again", c.Name)
		}
		now.State = ledger.CellRemoved
		return nil
	})
	return respond(api.Removal{Removed: true}, api.AsRefusal(err))
}

func (s *server) forgetCell(ctx context.Context, in *NamedCell) (*output[api.Removal], error) {
	found, err := s.cells.Forget(ctx, in.Name)
	return respond(api.Removal{Removed: found}, api.AsRefusal(err))
}

// mayLeave refuses to take this cell out of its service while that would lose anything that the operator has not given up.
func (s *server) mayLeave(ctx context.Context, abandonRecordings bool) *api.Error {
	own := s.cells.Directory().Own()
	if own.State != ledger.CellDraining {
		return refuse(api.Unsafe, "cell %s still takes new rooms; first `kiteline cell drain %[1]s`, and let its rooms end", own.Name)
	}
	return s.mayStop(ctx, abandonRecordings)
}

// mayStop is mayLeave for a cell that opens no more rooms.
func (s *server) mayStop(ctx context.Context, abandonRecordings bool) *api.Error {
	own := s.cells.Directory().Own()
	switch live, refusal := s.ownRooms(ctx); {
	case refusal != nil:
		return refusal
	case len(live.Rooms) > 0:
		return refuse(api.Unsafe, "cell %s has %d live rooms; wait for them, or end them; `kiteline room list --cell %[1]s` shows them",
			own.Name, len(live.Rooms))
	case abandonRecordings:
		return s.checkTold(ctx)
	}
	switch recorded, refusal := s.ownRecordings(ctx, catalog.Cursor{}, 1); {
	case refusal != nil:
		return refusal
	case len(recorded.Recordings) > 0:
		return refuse(api.Unsafe,
			"cell %s has recordings, which the service could no longer play; `kiteline room recordings --cell %[1]s` shows them; "+
				"delete them, leave the cell draining, or give them up with --abandon-recordings", own.Name)
	}
	return s.checkTold(ctx)
}

// askCell makes an operator's request of another cell.
func askCell[T any](ctx context.Context, s *server, c ledger.Cell, method, path string) (T, *api.Error) {
	answer, err := federation.Ask[T](ctx, s.cells, c, federation.Request{Method: method, Path: path, Header: s.asHolder(ctx)})
	return answer, api.AsRefusal(err)
}

// asHolder returns the header with which to ask another cell on behalf of the request's holder.
func (s *server) asHolder(ctx context.Context) http.Header {
	return http.Header{"Authorization": {"Bearer " + s.signAt(holder(ctx).Holder, s.clock.Now())}}
}
