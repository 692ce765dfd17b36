package control

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/catalog"
	"kiteline.dev/kiteline/internal/wire/api"
)

// This file has the operator's lists. Each covers every cell of the service, and names those that could not be asked.

// InCell is the part of a request that may narrow it to one cell.
type InCell struct {
	Cell string `query:"cell" doc:"The cell that is meant, in a service of several. A dot is that of the node that is asked."`
}

// allOthers stands for the cells of a service that this cell is not in.
const allOthers = "*"

// gather returns the answers of all cells to GET path, in order of their names. own gives this cell's.
// It fails only if no cell answers.
func gather[T any](
	ctx context.Context, s *server, in InCell, path string, own func() (T, *api.Error),
) (answers []T, _ api.Partial, _ *api.Error) {
	if in.Cell != "" || forwarded(ctx) {
		answer, refusal := own()
		return []T{answer}, api.Partial{}, refusal
	}
	var partial api.Partial
	d := s.cells.Directory()
	members := d.Members()
	if len(members) <= 1 {
		answer, refusal := own()
		if refusal == nil {
			refusal = s.confirm(ctx, d)
		}
		if err := s.cells.Standing(); err != nil {
			partial.Unreachable = []api.UnreachableCell{{Cell: allOthers, Reason: err.Error()}}
		}
		return []T{answer}, partial, refusal
	}
	if deadline, ok := ctx.Deadline(); ok { // A slow cell must leave time to answer without it.
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Until(deadline)/2)
		defer cancel()
	}
	all, refusals := make([]T, len(members)), make([]*api.Error, len(members))
	var asking sync.WaitGroup
	for i, c := range members {
		asking.Go(func() { all[i], refusals[i] = askCell[T](ctx, s, c, http.MethodGet, path) })
	}
	unconfirmed := s.confirm(ctx, d)
	asking.Wait()
	for i, c := range members {
		if refusals[i] == nil {
			answers = append(answers, all[i])
		} else {
			partial.Unreachable = append(partial.Unreachable, api.UnreachableCell{Cell: c.Name, Reason: refusals[i].Reason})
		}
	}
	if len(answers) == 0 {
		return nil, partial, refusals[0]
	}
	if unconfirmed != nil && partial.Unreachable == nil {
		return nil, partial, unconfirmed
	}
	return answers, partial, nil
}

func (s *server) listRooms(ctx context.Context, in *InCell) (*output[api.RoomList], error) {
	lists, partial, refusal := gather(ctx, s, *in, "/v1/rooms", func() (api.RoomList, *api.Error) { return s.ownRooms(ctx) })
	all := api.RoomList{Rooms: []api.Room{}, Partial: partial}
	for _, list := range lists {
		all.Rooms = append(all.Rooms, list.Rooms...)
	}
	slices.SortFunc(all.Rooms, func(a, b api.Room) int { return cmp.Compare(a.ID, b.ID) })
	return respond(all, refusal)
}

// catchUp comes before any list that is read from the mirror, which may be behind what another node has acknowledged.
func (s *server) catchUp(ctx context.Context) *api.Error {
	return api.AsRefusal(s.mirror.CatchUp(ctx, s.ledger))
}

func (s *server) ownRooms(ctx context.Context) (list api.RoomList, _ *api.Error) {
	if refusal := s.catchUp(ctx); refusal != nil {
		return list, refusal
	}
	for _, r := range s.mirror.Rooms() {
		if !r.Seats.Ended {
			r.Details = nil // With metadata, the list of a full service could take 80 MB.
			list.Rooms = append(list.Rooms, s.describe(r))
		}
	}
	return list, nil
}

func (s *server) listRecordings(ctx context.Context, in *struct {
	InCell
	Limit int    `query:"limit" default:"100" minimum:"1" maximum:"1000"`
	After string `query:"after" doc:"The next of the page before, or any recording's cursor. By default the list begins with the oldest."`
},
) (*output[api.RecordingList], error) {
	after, err := catalog.ParseCursor(in.After)
	if err != nil {
		return nil, reply(refuse(api.BadRequest, "after: %v", err))
	}
	own := func() (api.RecordingList, *api.Error) { return s.ownRecordings(ctx, after, in.Limit) }
	lists, partial, refusal := gather(ctx, s, in.InCell, fmt.Sprintf("/v1/recordings?limit=%d&after=%s", in.Limit, in.After), own)
	all := api.RecordingList{Recordings: []api.Recording{}, Partial: partial}
	for _, list := range lists {
		all.Recordings = append(all.Recordings, list.Recordings...)
	}
	slices.SortFunc(all.Recordings, func(a, b api.Recording) int { return cmp.Compare(a.Cursor, b.Cursor) })
	for i, r := range all.Recordings {
		all.Recordings[i].Cursor = after.Advance(r.Cursor)
	}
	if len(all.Recordings) >= in.Limit {
		all.Recordings, all.Next = all.Recordings[:in.Limit], all.Recordings[in.Limit-1].Cursor
	}
	return respond(all, refusal)
}

// exposedRooms counts, for each relay, its rooms whose speakers may have no connection to a standby.
// Those of a far site's only relay are alone instead, since operators wait for no room to be exposed.
func (s *server) exposedRooms() (exposed, alone map[string]int) {
	exposed, alone, now := map[string]int{}, map[string]int{}, s.clock.Now()
	relaysAt := map[string]int{"": 0}
	for _, n := range s.mirror.Nodes(ledger.Relay) {
		relaysAt[n.FarSite()]++
	}
	for _, r := range s.mirror.Rooms() {
		for site, relays := range relaysAt {
			switch p := r.Placement.At(site); {
			case r.Seats.Ended || p.Relay.Vacant():
			case site != "" && relays == 1:
				alone[p.Relay.Node]++
			case p.Standby.Vacant() || p.ConnectBy > now:
				exposed[p.Relay.Node]++
			}
		}
	}
	return exposed, alone
}

func (s *server) listNodes(ctx context.Context, in *InCell) (*output[api.NodeList], error) {
	lists, partial, refusal := gather(ctx, s, *in, "/v1/nodes", func() (api.NodeList, *api.Error) {
		if refusal := s.catchUp(ctx); refusal != nil {
			return api.NodeList{}, refusal
		}
		nodes := s.admission.Nodes()
		exposed, alone := s.exposedRooms()
		fatal := s.fatalMembers()
		for i := range nodes {
			nodes[i].ZoneHoldsLedger = slices.ContainsFunc(fatal, func(n ledger.Node) bool { return n.Name == nodes[i].Name })
			nodes[i].Cell, nodes[i].Exposed, nodes[i].Alone = s.cells.Name(), exposed[nodes[i].Name], alone[nodes[i].Name]
		}
		return api.NodeList{Nodes: nodes}, nil
	})
	all := api.NodeList{Nodes: []api.Node{}, Partial: partial}
	for _, list := range lists {
		all.Nodes = append(all.Nodes, list.Nodes...)
	}
	return respond(all, refusal)
}

func (s *server) capacity(ctx context.Context, in *InCell) (*output[api.Capacity], error) {
	cells, partial, refusal := gather(ctx, s, *in, "/v1/capacity", func() (api.Capacity, *api.Error) {
		if refusal := s.catchUp(ctx); refusal != nil {
			return api.Capacity{}, refusal
		}
		own := s.ownCapacity()
		if state := s.cells.Directory().Own().State; state == ledger.CellDraining || state == ledger.CellRemoved {
			own = own.Closed()
		}
		for i := range own.Resources {
			own.Resources[i].Cell = s.cells.Name()
		}
		return own, nil
	})
	all := api.Capacity{Partial: partial}
	for _, c := range cells {
		all = all.Plus(c)
	}
	return respond(all, refusal)
}
