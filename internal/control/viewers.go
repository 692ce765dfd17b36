package control

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/audience"
)

// viewerTokenLife outlasts most shows, since a stock player cannot change its URL.
const viewerTokenLife = 6 * time.Hour

// admitViewer gives out a viewer's token for a live or ended room. It writes nothing.
func (s *server) admitViewer(ctx context.Context, in *inRoomBody[*api.ViewerRequest]) (*output[api.ViewerToken], error) {
	ask := cmp.Or(in.Body, &api.ViewerRequest{})
	if refusal := badInput(ask.User.Validate()); refusal != nil {
		return nil, reply(refusal)
	}
	// The mirror may lack a ban that another node has just acknowledged.
	r, refusal := s.lookUp(ctx, in.Room, func(*ledger.Room) bool { return ask.User.ID == "" })
	if refusal != nil && refusal.Code != api.Ended {
		return nil, reply(refusal)
	}
	if refusal := s.checkBan(ctx, in.Room, &r, ask.User.ID); refusal != nil {
		return nil, reply(refusal)
	}
	life := cmp.Or(time.Duration(ask.TTLS)*time.Second, viewerTokenLife)
	expires := s.clock.Now().UTC().Add(life + time.Second - 1).Truncate(time.Second)
	t := api.ViewerToken{Token: s.viewerKeys.SignFor(ask.User.ID, in.Room, expires), Expires: expires, Feeds: []string{}}
	own, others := s.edgeURLs()
	edges := slices.Concat(own, others)
	if len(edges) == 0 {
		return respond(t, nil)
	}
	for _, edge := range edges {
		t.Feeds = append(t.Feeds, api.FeedURL(edge, t.Token, in.Room)+"main.m3u8")
	}
	chosen := rand.IntN(cmp.Or(len(own), len(edges)))
	t.Feed, t.Watch = t.Feeds[chosen], edges[chosen]+"/watch/"+string(in.Room)+"#viewer="+t.Token
	return respond(t, nil)
}

// checkBan refuses a user who is banned from a room, or was at its end. Of a room that has been retired, r is empty.
func (s *server) checkBan(ctx context.Context, id room.ID, r *ledger.Room, user string) *api.Error {
	banned := r.Seats.Bans(user)
	if user != "" && r.SeatsRev == 0 {
		air, refusal := s.airLogOf(ctx, id)
		if refusal != nil && refusal.Code == api.Unavailable {
			return refusal
		}
		banned = slices.Contains(air.Banned(), room.KeyOf(user))
	}
	if banned {
		return refusalOf(id, room.ErrBanned)
	}
	return nil
}

// edgeURLs returns those of this cell's edges that are up, and those of the other cells that are in reach.
func (s *server) edgeURLs() (own, others []string) {
	for _, n := range s.mirror.Nodes(ledger.Edge) {
		if n.State == ledger.Up {
			own = append(own, n.URL)
		}
	}
	for _, c := range s.cells.Directory().Others() {
		if s.cells.Reachable(c) {
			others = append(others, c.URLs(ledger.Edge)...)
		}
	}
	return own, others
}

// countViewers asks every edge of the service for the viewers of this cell's rooms, until ctx ends.
func (s *server) countViewers(ctx context.Context) {
	for census := &s.signals.census; clock.Sleep(ctx, audience.Interval); {
		var edges []string
		for _, n := range s.mirror.Nodes(ledger.Edge) {
			if n.State != ledger.Down {
				edges = append(edges, n.Addr)
			}
		}
		d := s.cells.Directory()
		for _, c := range d.Others() {
			for _, edge := range c.Edges {
				edges = append(edges, edge.Addr)
			}
		}
		before := census.Totals()
		census.Round(ctx, edges, func(ctx context.Context, addr string) (audience.Report, error) {
			return audience.Fetch(ctx, s.peers, addr, d.Self)
		})
		s.signals.wakeForViewers(before, census.Totals())
	}
}

// wakeForViewers wakes the streams of the rooms whose count has changed.
func (s *signals) wakeForViewers(before, after audience.Counts) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for id, streams := range s.streams {
		if before[id] == after[id] {
			continue
		}
		for _, st := range streams {
			if st.viewers.wanted {
				st.wakeUp()
			}
		}
	}
}

// viewerNews is what a stream's client has been told of the room's viewers.
type viewerNews struct {
	wanted bool
	told   *int
}

func (n *viewerNews) append(text []byte, viewers int) []byte {
	if !n.wanted || n.told != nil && *n.told == viewers {
		return text
	}
	n.told = new(viewers)
	return api.AppendSignal(text, api.Signal{Viewers: n.told})
}
