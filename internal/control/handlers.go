package control

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"slices"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"kiteline.dev/kiteline/internal/api"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/token"
	"kiteline.dev/kiteline/internal/trunk"
)

const (
	// tokenLife outlasts any show.
	tokenLife = 24 * time.Hour
	// relayPatience is how long a relay may take to answer an offer. A dead one is silent.
	relayPatience = 3 * time.Second
)

// InRoom is the part of a request that names a room.
type InRoom struct {
	Room room.ID `path:"room" pattern:"^[a-z0-9-]{1,32}$" patternDescription:"a room's id"`
}

// Keyed is the part of a request that makes it safe to repeat.
type Keyed struct {
	Key string `header:"Idempotency-Key" maxLength:"128" doc:"Any text that is new to this change, such as a UUID. It is remembered for two minutes, and for a room's opening for good."`
}

func (k Keyed) key() string {
	if k.Key == "" {
		return rand.Text()
	}
	return k.Key
}

type keyedInRoom struct {
	InRoom
	Keyed
}

type output[T any] struct{ Body T }

func respond[T any](body T, refusal *api.Error) (*output[T], error) {
	if refusal != nil {
		return nil, reply(refusal)
	}
	return &output[T]{body}, nil
}

func (s *server) createRoom(ctx context.Context, in *struct {
	Keyed
	Body *api.NewRoom
},
) (*output[api.CreatedRoom], error) {
	// The id follows from the key, so all the tries of one request open one room.
	mac := hmac.New(sha256.New, s.roomKey)
	mac.Write([]byte(in.key()))
	r := &Request{Room: room.IDFrom(mac.Sum(nil)), Open: cmp.Or(in.Body, &api.NewRoom{})}
	if refusal := s.queue.submit(ctx, r); refusal != nil {
		return nil, reply(refusal)
	}
	return respond(api.CreatedRoom{Room: describe(ledger.Room{ID: r.Room, Placement: r.Placement}), HostToken: s.sign(r.Room, room.Host)}, nil)
}

func (s *server) sign(id room.ID, who room.Speaker) string {
	return s.tokens.Sign(token.Speaker(id, who), s.clock.Now().Add(tokenLife).UTC())
}

func describe(r ledger.Room) api.Room {
	p := r.Placement
	return api.Room{ID: r.ID, Profile: p.Profile, Relay: p.Relay.Node, Standby: p.Standby.Node, Mixer: p.Mixer.Node, Speakers: r.Seats.Taken()}
}

func (s *server) listRooms(ctx context.Context, _ *struct{}) (*output[api.RoomList], error) {
	ctx, cancel := context.WithTimeout(ctx, ledgerPatience)
	defer cancel()
	rev, err := ledger.LastAdmission(ctx, s.ledger)
	if err == nil {
		err = s.mirror.WaitFor(ctx, rev)
	}
	if err != nil {
		return nil, reply(refuse(api.Unavailable, "%v", err))
	}
	list := api.RoomList{Rooms: []api.Room{}}
	for _, r := range s.mirror.Rooms() {
		if !r.Seats.Ended {
			list.Rooms = append(list.Rooms, describe(r))
		}
	}
	return respond(list, nil)
}

// lookUp returns a live room that welcomes the request's holder. The mirror's word
// is taken only if it satisfies enough: it may be behind a change that another
// node has just acknowledged, so a refusal comes from the ledger itself.
func (s *server) lookUp(ctx context.Context, id room.ID, enough func(*ledger.Room) bool) (ledger.Room, *api.Error) {
	who := holder(ctx).Speaker
	if r, ok := s.mirror.Room(id); ok && !r.Seats.Ended && r.Seats.Admits(who) && enough(&r) {
		return r, nil
	}
	ctx, cancel := context.WithTimeout(ctx, ledgerPatience)
	defer cancel()
	files, err := ledger.ReadFiles(ctx, s.ledger, []room.ID{id})
	if err != nil {
		return ledger.Room{}, refusalOf(id, err)
	}
	r := files[0].Room
	switch refusal := missing(files[0]); {
	case refusal != nil:
		return r, refusal
	case r.Seats.Ended:
		return r, refusalOf(id, room.ErrEnded)
	case !r.Seats.Admits(who):
		return r, refusalOf(id, room.ErrNotInvited)
	}
	return r, refusalOf(id, s.mirror.WaitFor(ctx, max(r.SeatsRev, r.PlacementRev)))
}

func (s *server) showRoom(ctx context.Context, in *InRoom) (*output[api.RoomDetail], error) {
	r, refusal := s.lookUp(ctx, in.Room, func(*ledger.Room) bool { return false })
	detail := api.RoomDetail{Room: describe(r), State: r.Seats, Feeds: []string{}}
	detail.State.History = nil
	for _, edge := range s.mirror.Nodes(ledger.Edge) {
		if edge.State == ledger.Up {
			detail.Feeds = append(detail.Feeds, edge.URL+"/live/"+string(r.ID)+"/index.m3u8")
		}
	}
	return respond(detail, refusal)
}

func (s *server) change(ctx context.Context, in keyedInRoom, op room.Op, who room.Speaker) (room.Event, *api.Error) {
	r := &Request{Room: in.Room, Key: in.key(), Change: room.Change{Op: op, Speaker: who, By: holder(ctx).Speaker}}
	if refusal := s.queue.submit(ctx, r); refusal != nil {
		return room.Event{}, refusal
	}
	return r.Event, nil
}

func (s *server) endRoom(ctx context.Context, in *keyedInRoom) (*output[room.Event], error) {
	return respond(s.change(ctx, *in, room.End, room.Nobody))
}

func (s *server) invite(ctx context.Context, in *keyedInRoom) (*output[api.Invitation], error) {
	event, refusal := s.change(ctx, *in, room.Invite, room.Nobody)
	if refusal != nil {
		return nil, reply(refusal)
	}
	return respond(api.Invitation{Event: event, Token: s.sign(in.Room, event.Speaker)}, nil)
}

func (s *server) changeSeat(ctx context.Context, in *struct {
	InRoom
	Keyed
	Body api.SeatChange
},
) (*output[room.Event], error) {
	return respond(s.change(ctx, keyedInRoom{in.InRoom, in.Keyed}, in.Body.Op, cmp.Or(in.Body.Speaker, holder(ctx).Speaker)))
}

func (s *server) offer(ctx context.Context, in *struct {
	InRoom
	Body api.Offer
},
) (*output[api.Answer], error) {
	who := holder(ctx).Speaker
	postIn := func(r *ledger.Room) room.Post {
		switch p := &r.Placement; in.Body.Relay {
		case "", p.Relay.Node:
			return p.Relay
		case p.Standby.Node:
			return p.Standby
		}
		return room.Post{}
	}
	r, refusal := s.lookUp(ctx, in.Room, func(r *ledger.Room) bool { return r.Seats.Find(who) >= 0 && !postIn(r).Vacant() })
	post := postIn(&r)
	relay, _ := s.mirror.Node(post.Node)
	switch {
	case refusal != nil:
		return nil, reply(refusal)
	case r.Seats.Find(who) < 0:
		return nil, reply(refusalOf(r.ID, room.ErrNotSeated))
	case post.Vacant():
		return nil, reply(refusalOf(r.ID, trunk.ErrNotHere))
	}
	ctx, cancel := context.WithTimeout(ctx, relayPatience)
	defer cancel()
	offer := trunk.Offer{Room: r.ID, Speaker: who, Revision: max(r.SeatsRev, r.PlacementRev), SDP: in.Body.SDP}
	sdp, err := offer.Send(ctx, s.peers, relay.Addr)
	return respond(api.Answer{Relay: post, SDP: sdp}, refusalOf(r.ID, err))
}

func (s *server) follow(ctx context.Context, in *struct {
	InRoom
	After int64  `header:"Last-Event-ID" default:"-1" minimum:"-1" doc:"Resume after this version of the seats."`
	Token string `query:"access_token" doc:"The token, for a client that can set no header."`
},
) (*huma.StreamResponse, error) {
	if !s.signals.inTouch() {
		return nil, reply(refuse(api.Unavailable, "this node is out of touch with its cell; try another"))
	}
	if _, refusal := s.lookUp(ctx, in.Room, func(r *ledger.Room) bool { return int64(r.Seats.Version) >= in.After }); refusal != nil {
		return nil, reply(refusal)
	}
	st := newStream(in.Room, holder(ctx).Speaker, in.After)
	return &huma.StreamResponse{Body: func(ctx huma.Context) {
		_, w := humago.Unwrap(ctx)
		s.signals.serve(ctx.Context(), w, st)
	}}, nil
}

func (s *server) listNodes(context.Context, *struct{}) (*output[api.NodeList], error) {
	return respond(api.NodeList{Nodes: s.cell.Nodes()}, nil)
}

func (s *server) capacity(context.Context, *struct{}) (*output[api.Capacity], error) {
	return respond(s.cell.Capacity(), nil)
}

// drain marks a node, and leaves the rest to it and to the planner. A node that
// is down or draining already needs nothing.
func (s *server) drain(ctx context.Context, in *struct {
	Name string `path:"node"`
},
) (*output[api.Node], error) {
	n, ok := s.mirror.Node(in.Name)
	if !ok {
		return nil, reply(refuse(api.NotFound, "there is no node %q; GET /v1/nodes lists them", in.Name))
	}
	if n.State == ledger.Up {
		ctx, cancel := context.WithTimeout(ctx, ledgerPatience)
		defer cancel()
		if res, err := s.ledger.Do(ctx, ledger.SetState(n, ledger.Draining)); err != nil || !res.OK {
			return nil, reply(refuse(api.Unavailable, "cannot mark %s as draining just now; ask again", n.Name))
		}
		n.State = ledger.Draining
	}
	nodes := s.cell.Nodes()
	drained := nodes[slices.IndexFunc(nodes, func(other api.Node) bool { return other.Name == n.Name })]
	drained.State = string(n.State)
	return respond(drained, nil)
}
