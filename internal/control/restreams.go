package control

import (
	"context"
	"slices"
	"strconv"

	"github.com/danielgtaylor/huma/v2"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtmp/restream"
	"kiteline.dev/kiteline/internal/wire/api"
)

// noRestream reaches a client as not_found. From the batcher, that would say that there is no such room.
const noRestream api.Code = "no_restream"

func (s *server) registerRTMP(a huma.API) {
	huma.Register(a, created(ordered(s.route("POST /v1/rooms/{room}/restreams", room.Restream, "Add a restream"))), s.addRestream)
	huma.Register(a, s.route("GET /v1/rooms/{room}/restreams", room.Restream, "List the restreams"), s.listRestreams)
	huma.Register(a, ordered(s.route("DELETE /v1/rooms/{room}/restreams/{id}", room.Restream, "Remove a restream")), s.removeRestream)
	huma.Register(a, created(s.route("POST /v1/rooms/{room}/stream-keys", room.SpeakFor, "Make a stream key")), s.makeStreamKey)
}

func (s *server) addRestream(ctx context.Context, in *keyedBody[api.NewRestream]) (*output[api.Restream], error) {
	ask := in.Body
	to, err := restream.ParseDestination(ask.URL, ask.Key)
	if err != nil {
		return nil, reply(refuse(api.BadRequest, "%v", err))
	}
	added := ledger.Restream{Room: in.Room, Name: ask.Name, Server: to.String(), Rendition: ask.Rendition}
	added.Sealed = to.Seal(s.secret, in.Room)
	digest := hashOf(ask.URL, ask.Key, ask.Name, strconv.Itoa(ask.Rendition))
	change := room.Change{Op: room.Restream, By: holder(ctx).Speaker, Restream: &room.RestreamChange{Digest: digest}}
	event, refusal := s.submit(ctx, &Request{Room: in.Room, Key: in.key(), Change: change, Restream: &added})
	shown := api.Restream{ID: event.Version, Name: ask.Name, Server: added.Server, Rendition: ask.Rendition, State: api.RestreamWaiting}
	shown.Operator = event.Operator
	return respond(shown, refusal)
}

func (s *server) removeRestream(ctx context.Context, in *struct {
	InRoom
	Keyed
	ID uint64 `path:"id" minimum:"1"`
},
) (*output[room.Event], error) {
	event, refusal := s.change(ctx, in.Room, in.Keyed, room.Change{Op: room.Restream, Restream: &room.RestreamChange{Remove: in.ID}})
	if refusal != nil && refusal.Code == noRestream {
		refusal = refuse(api.NotFound, "%s", refusal.Reason)
	}
	return respond(event, refusal)
}

func (s *server) listRestreams(ctx context.Context, in *InRoom) (*output[api.RestreamList], error) {
	live, refusal := s.lookUp(ctx, in.Room, nothing)
	if refusal != nil {
		return nil, reply(refusal)
	}
	records, err := ledger.Restreams(ctx, s.ledger, in.Room)
	list := api.RestreamList{Restreams: []api.Restream{}}
	for _, r := range records {
		shown := s.describeRestream(&r)
		shown.Operator = slices.Contains(live.Seats.OperatorsRestreams, r.ID)
		list.Restreams = append(list.Restreams, shown)
	}
	return respond(list, refusalOf(in.Room, err))
}

func (s *server) describeRestream(r *ledger.Restream) api.Restream {
	shown := api.Restream{ID: r.ID, Name: r.Name, Server: r.Server, Rendition: r.Rendition, State: r.State, Edge: r.Edge}
	if f := r.Failure; f.Code != "" {
		shown.Error = &api.RestreamError{Code: f.Code, Reason: f.Reason, At: f.At.UTC()}
	}
	if r.State != api.RestreamEnded && !restream.HasSender(r, s.mirror) {
		shown.State, shown.Edge = api.RestreamWaiting, ""
		if now := s.clock.Now(); now.Sub(r.Changed) > requestTimeout {
			const reason = "no edge sends it just now; if that lasts, all are down or at their --max-restreams"
			shown.Error = &api.RestreamError{Code: "no_edge", Reason: reason, At: now.UTC()}
		}
	}
	return shown
}

// checkRestream refuses a destination for which the room has no rendition. A room's ladder never changes.
func (u *update) checkRestream(r *ledger.Restream) *api.Error {
	switch ladder := u.Placement.Ladder; {
	case r == nil:
	case len(ladder) == 0:
		return refuse(api.BadRequest, "room %s has a synthetic feed, whose audio RTMP cannot carry; restream a real room", u.ID)
	case r.Rendition >= len(ladder):
		return refuse(api.BadRequest, "room %s has the renditions 0 to %d, and no rendition %d", u.ID, len(ladder)-1, r.Rendition)
	}
	return nil
}

// noteRestreams adds to what will be written the destinations that a request, which leads to next, has added or removed.
func (u *update) noteRestreams(r *Request, next *room.Seats) {
	if slices.Equal(u.Seats.Restreams, next.Restreams) {
		return
	}
	if u.Restreams == nil {
		u.Restreams = ledger.RestreamChanges{}
	}
	for _, id := range u.Seats.Restreams {
		if !slices.Contains(next.Restreams, id) {
			u.Restreams[id] = nil
		}
	}
	if r.Restream != nil {
		added := *r.Restream
		added.ID, added.Changed = next.Version, u.now
		u.Restreams[added.ID] = &added
	}
}

// findOperatorsRestreams tells a hand-over which restreams outlast it, if the seats may not say. Those that 0.6.0 has written do not.
func (s *server) findOperatorsRestreams(ctx context.Context, r *Request) *api.Error {
	if r.Change.Op != room.HandOver {
		return nil
	}
	f, err := ledger.ReadRoom(ctx, s.ledger, r.Room)
	if byHost := r.changeIn(&f.Seats).By == f.Seats.HostNow(); byHost && len(f.Seats.Restreams) > len(f.Seats.OperatorsRestreams) {
		r.operatorsRestreams, err = ledger.OperatorsRestreams(ctx, s.ledger, r.Room)
	}
	return refusalOf(r.Room, err)
}
