package control

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"

	"kiteline.dev/kiteline/internal/control/federation"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

// A client takes a signed id that names a cell, and then opens it. Every try of the opening goes to that cell, whose
// ledger gives the id one answer. So no two cells need to agree on anything.

// newRoomID chooses a cell and has it sign an id, which also shows that it is alive.
func (s *server) newRoomID(ctx context.Context, in *struct {
	InCell
	Body *api.NewRoom
},
) (*output[api.RoomID], error) {
	ask := cmp.Or(in.Body, &api.NewRoom{})
	to, refusal := s.checkOpening(ctx, ask, in.Cell)
	switch {
	case refusal != nil:
		return nil, reply(refusal)
	case to.ID == s.cells.Directory().Self:
		return respond(s.signRoomID(ctx))
	}
	request := s.openingRequest(ctx, http.MethodPost, "/v1/room-ids", ask)
	if to.ID != "" {
		id, err := federation.Ask[api.RoomID](ctx, s.cells, to, request)
		return respond(id, s.cells.SuggestAnother(to, *ask, err))
	}
	id, err := s.cells.NewRoomID(ctx, *ask, request)
	return respond(id, api.AsRefusal(err))
}

func (s *server) signRoomID(ctx context.Context) (api.RoomID, *api.Error) {
	salts, err := s.roomIDSalts(ctx)
	if err != nil {
		return api.RoomID{}, api.AsRefusal(err)
	}
	name, d := s.cells.Name(), s.cells.Directory()
	id := salts.NewID(name)
	if name != room.DefaultCell || len(d.Cells) > 1 {
		id = id.In(name)
	}
	control, fallback := s.signals.steering.ownURLs()
	return api.RoomID{ID: id, Cell: name, Control: control, Fallback: fallback}, nil
}

func (s *server) openRoom(ctx context.Context, in *inRoomBody[*api.NewRoom]) (*output[api.CreatedRoom], error) {
	ask := cmp.Or(in.Body, &api.NewRoom{})
	to, refusal := s.checkOpening(ctx, ask, cmp.Or(in.Room.Cell(), room.DefaultCell))
	switch {
	case refusal != nil && refusal.Code == api.NotFound:
		return nil, reply(s.refuseForeign(in.Room))
	case refusal != nil:
		return nil, reply(refusal)
	case to.ID != s.cells.Directory().Self:
		request := s.openingRequest(ctx, http.MethodPut, "/v1/rooms/"+string(in.Room), ask)
		created, err := federation.Ask[api.CreatedRoom](ctx, s.cells, to, request)
		return respond(created, s.cells.SuggestAnother(to, *ask, err))
	}
	if refusal := s.checkSigned(ctx, in.Room); refusal != nil {
		return nil, reply(refusal)
	}
	return respond(s.openHere(ctx, &Request{Room: in.Room, Open: ask}))
}

const takeAnID = "take an id from POST /v1/room-ids"

// refuseForeign refuses an id that names no member of the service.
func (s *server) refuseForeign(id room.ID) *api.Error {
	d := s.cells.Directory()
	if c, removed := d.RemovedHolder(id); removed {
		return refuse(api.KeyReused, "id %s is of cell %s, which was removed from the service, and may have opened its room; %s",
			id, c.Name, takeAnID)
	}
	if id.Cell() == "" {
		return unsigned(id)
	}
	// Another try may have reached a node that knows the cell, so the outcome stays open.
	refusal := refuse(api.Unavailable, "id %s names a cell %s, which is of another service or has joined this one just now; %s",
		id, id.Cell(), takeAnID)
	refusal.Instead = s.cells.Name()
	return refusal
}

// checkSigned refuses an id that this ledger has not signed. A ledger that was rebuilt cannot know which earlier ids have had rooms.
func (s *server) checkSigned(ctx context.Context, id room.ID) *api.Error {
	salts, err := s.roomIDSalts(ctx)
	if err != nil {
		return api.AsRefusal(err)
	}
	switch signed, stale := salts.Signed(s.cells.Name(), id); {
	case stale:
		return refuse(api.KeyReused, "id %s is from before its cell was recovered, and may have had a room then; %s", id, takeAnID)
	case !signed:
		return unsigned(id)
	}
	return nil
}

func unsigned(id room.ID) *api.Error {
	return refuse(api.BadRequest, "this service has not signed the id %q; %s", id, takeAnID)
}

// checkOpening refuses what no cell would open. It returns the cell to ask, which is zero if any of several will do.
func (s *server) checkOpening(ctx context.Context, ask *api.NewRoom, cell string) (ledger.Cell, *api.Error) {
	if err := cmp.Or(ask.CheckLadder(), ask.Host.Validate(), room.CheckMetadata(ask.Metadata, room.MaxRoomMetadata)); err != nil {
		return ledger.Cell{}, refuse(api.BadRequest, "%v", err)
	}
	switch err := s.cells.Standing(); {
	case err != nil:
		return ledger.Cell{}, refuse(api.Unavailable, "%v", err)
	case forwarded(ctx), cell == "" && !s.cells.Several():
		return s.cells.Directory().Own(), nil
	case cell == "":
		return ledger.Cell{}, nil
	}
	return s.cellNamed(ctx, cell)
}

// openingRequest is a request about a new room, for another cell.
func (s *server) openingRequest(ctx context.Context, method, path string, ask *api.NewRoom) federation.Request {
	body, _ := json.Marshal(ask) // It was JSON a moment ago.
	return federation.Request{Method: method, Path: path, Header: s.asHolder(ctx), Body: body}
}
