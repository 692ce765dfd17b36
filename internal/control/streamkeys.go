package control

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/token"
)

// defaultRTMPEncoding covers x264's default preset, which keeps a frame for about 2 s.
const defaultRTMPEncoding = 3 * time.Second

func (s *server) makeStreamKey(ctx context.Context, in *inRoomBody[*api.StreamKeyRequest]) (*output[api.StreamKey], error) {
	ask := cmp.Or(in.Body, new(api.StreamKeyRequest))
	r, refusal := s.lookUp(ctx, in.Room, nothing)
	who, urls := cmp.Or(ask.Speaker, r.Seats.HostNow()), s.ingestURLs(&r)
	maker, notTheirs := holder(ctx).speakFor(who, &r)
	switch badName := (room.User{ID: "any", Name: ask.Name}).Validate(); {
	case refusal != nil:
	case badName != nil:
		refusal = refusalOf(in.Room, room.ErrBadName)
	case !r.Seats.Admits(who):
		refusal = refusalOf(in.Room, room.ErrNotInvited)
	case notTheirs != nil:
		refusal = notTheirs
	case r.Placement.Engine != room.Real:
		refusal = refuse(api.BadRequest, "room %s takes only synthetic media; an encoder needs a real room", in.Room)
	case len(urls) == 0:
		refusal = refuse(api.AtCapacity, "no edge that is up takes RTMP; an edge's log says why it does not")
	}
	if refusal != nil {
		return nil, reply(refusal)
	}
	life := cmp.Or(time.Duration(ask.TTLS)*time.Second, tokenLife)
	key := token.StreamKey{Room: in.Room, Speaker: who, Maker: maker, Name: ask.Name, Encoding: defaultRTMPEncoding}
	if key.Expires = s.clock.Now().Add(life).UTC().Truncate(time.Second); ask.EncodingMS != nil {
		key.Encoding = time.Duration(*ask.EncodingMS) * time.Millisecond
	}
	return respond(api.StreamKey{URL: urls[0], URLs: urls, Key: key.Sign(s.secret), Speaker: who, Expires: key.Expires}, nil)
}

// ingestURLs returns those of the edges that are up, in a random order, but for those in the site of the room's relay, which come first.
func (s *server) ingestURLs(r *ledger.Room) (urls []string) {
	relay, _ := s.mirror.Node(r.Placement.Relay.Node)
	edges := s.mirror.Nodes(ledger.Edge)
	for _, i := range rand.Perm(len(edges)) {
		switch edge := edges[i]; {
		case edge.State != ledger.Up || edge.RTMP == "" || slices.Contains(urls, edge.RTMP):
		case edge.Site == relay.Site:
			urls = slices.Insert(urls, 0, edge.RTMP)
		default:
			urls = append(urls, edge.RTMP)
		}
	}
	return urls
}

// troubledEdges returns the edges whose heartbeats say that they have a problem of an encoder to report.
func (s *server) troubledEdges() []ledger.Node {
	edges := s.mirror.Nodes(ledger.Edge)
	s.cell.Open()
	defer s.cell.Close()
	return slices.DeleteFunc(edges, func(n ledger.Node) bool {
		edge := s.cell.Node(n.Name)
		return edge == nil || !edge.Report.EncoderProblems
	})
}
