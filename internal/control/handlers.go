package control

import (
	"cmp"
	"context"
	"crypto/rand"
	"slices"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/token"
)

// tokenLife outlasts any show.
const tokenLife = 24 * time.Hour

// InRoom is the part of a request that names a room.
type InRoom struct {
	Room room.ID `path:"room" pattern:"^[a-z0-9-]{1,32}$" patternDescription:"a room's id"`
}

// Keyed is the part of a request that makes it safe to repeat.
type Keyed struct {
	Key string `header:"Idempotency-Key" maxLength:"128" doc:"Unguessable text that is new to this change, such as a UUID. Each caller has keys of their own. It is remembered until a minute after the room ends, and for a room's opening for good."`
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

type inRoomBody[T any] struct {
	InRoom
	Body T
}

type keyedBody[T any] struct {
	InRoom
	Keyed
	Body T
}

type output[T any] struct{ Body T }

func respond[T any](body T, refusal *api.Error) (*output[T], error) {
	if refusal != nil {
		return nil, reply(refusal)
	}
	return &output[T]{body}, nil
}

func (s *server) sign(id room.ID, who room.Speaker, user room.User) string {
	h := token.Speaker(id, who)
	h.User = user
	return s.signAt(h, s.clock.Now())
}

// signAt returns a token whose life begins at a time.
func (s *server) signAt(h token.Holder, at clock.Time) string {
	return s.tokens.Sign(h, at.Add(tokenLife).UTC())
}

func (s *server) describe(r ledger.Room) api.Room {
	p := r.Placement
	relay, _ := s.mirror.Node(p.Relay.Node)
	return api.Room{
		ID: r.ID, Cell: s.cells.Name(), Profile: p.Profile, Engine: p.Engine, Speakers: r.Seats.Taken(),
		Site: relay.Site, Relay: p.Relay.Node, Standby: p.Standby.Node, Mixer: p.Mixer.Node, WholeTracks: p.Booking.WholeTracks,
		Ladder: p.Ladder, Metadata: r.Details.Metadata(&r.Seats), Rehearsal: r.Seats.Rehearsal,
		Private: p.Booking.Private, RetentionS: int64(p.Booking.Retention.Seconds()), Viewers: s.signals.census.Totals()[r.ID],
		Quarantine: new(!p.Booking.NoQuarantine),
	}
}

// lookUp returns a live room that welcomes the request's holder. The mirror's copy
// is used only if the function enough accepts it. The mirror may be behind a change that another
// node has just acknowledged, so a refusal comes from the ledger itself.
func (s *server) lookUp(ctx context.Context, id room.ID, enough func(*ledger.Room) bool) (ledger.Room, *api.Error) {
	if r, ok := s.mirror.Room(id); ok && holder(ctx).unwelcome(&r) == nil && enough(&r) {
		return r, nil
	}
	file, err := ledger.ReadRoom(ctx, s.ledger, id)
	if err != nil {
		return ledger.Room{}, refusalOf(id, err)
	}
	r := file.Room
	if refusal := missing(file); refusal != nil {
		return r, s.recall(ctx, id, refusal)
	}
	if refusal := holder(ctx).unwelcome(&r); refusal != nil {
		return r, refusal
	}
	return r, refusalOf(id, s.mirror.WaitFor(ctx, max(r.SeatsRev, r.PlacementRev)))
}

// nothing makes lookUp ask the ledger.
func nothing(*ledger.Room) bool { return false }

func (s *server) showRoom(ctx context.Context, in *InRoom) (*output[api.RoomDetail], error) {
	r, refusal := s.lookUpDetails(ctx, in.Room)
	detail := api.RoomDetail{
		Room: s.describe(r), State: r.Details.Public(&r.Seats),
		Feeds: []string{}, AdaptiveFeeds: []string{}, Watch: []string{},
		ICEServers: s.iceServers(holder(ctx), &r.Seats),
		Presence:   s.signals.presenceIn(&r),
		Sites:      *s.signals.sites.Load(),
	}
	detail.Control, detail.Fallback = s.controlURLs()
	for _, edge := range slices.Concat(s.edgeURLs()) {
		detail.Feeds = append(detail.Feeds, edge+"/live/"+string(r.ID)+"/index.m3u8")
		detail.AdaptiveFeeds = append(detail.AdaptiveFeeds, edge+"/live/"+string(r.ID)+"/main.m3u8")
		detail.Watch = append(detail.Watch, edge+"/watch/"+string(r.ID))
	}
	return respond(detail, refusal)
}

// change has the batcher decide c, on behalf of the request's holder.
func (s *server) change(ctx context.Context, id room.ID, k Keyed, c room.Change) (room.Event, *api.Error) {
	c.By = holder(ctx).Speaker
	return s.submit(ctx, &Request{Room: id, Key: k.key(), Change: c})
}

// submit has the batcher decide r, under the keys and the budget of the request's holder.
func (s *server) submit(ctx context.Context, r *Request) (room.Event, *api.Error) {
	id := r.Room
	r.Caller, r.Maker, r.SeenBy = holder(ctx).caller(), holder(ctx).Maker, holder(ctx).SeenBy()
	r.roams, r.secret = holder(ctx).address.IsValid(), holder(ctx).Secret
	r.Change.Operator, r.Change.Actor = r.Caller.Role == token.Operator, holder(ctx).User
	if refusal := s.findOperatorsRestreams(ctx, r); refusal != nil {
		return room.Event{}, refusal
	}
	if refusal := s.submitWithConnections(ctx, r); refusal != nil {
		return room.Event{}, cmp.Or(s.forgotten(ctx, id, refusal), s.recall(ctx, id, refusal))
	}
	if r.Event.Op == room.Join && r.Event.User.Metadata != "" && r.written {
		go s.saveUser(context.WithoutCancel(ctx), id, r.Event.Speaker, r.Event.User)
	}
	// A recovery would otherwise give the tracks back to a former host, or the recording to a banned user.
	if news, changes := r.Event.AccessNews(r.State.Placement.Booking.Private); changes {
		if err := s.registerAccess(ctx, id, news); err != nil {
			return room.Event{}, refuse(api.Unavailable, "the change is made, but: %v; ask again with the same %s", err, api.KeyHeader)
		}
	}
	return r.Event, nil
}

func (s *server) endRoom(ctx context.Context, in *keyedInRoom) (*output[room.Event], error) {
	return respond(s.change(ctx, in.Room, in.Keyed, room.Change{Op: room.End}))
}

func (s *server) changeSeat(ctx context.Context, in *keyedBody[api.SeatChange]) (*output[room.Event], error) {
	c := room.Change{Op: in.Body.Op, Speaker: in.Body.Speaker, Name: in.Body.Name, Stopped: in.Body.Stopped}
	if c.Name != c.GivenName() && !slices.Contains(revocationOps, c.Op) { // Nobody stays on air because of a spare field.
		return nil, reply(refuse(api.BadRequest, "only join and rename take a name, and %s does not", c.Op))
	}
	if refusal := checkSubject(&in.Body); refusal != nil {
		return nil, reply(refusal)
	}
	if c.Backstage = in.Body.Backstage; c.Backstage && !c.ToBackstage() && !slices.Contains(revocationOps, c.Op) {
		return nil, reply(refuse(api.BadRequest, "only accept takes backstage, and %s does not; use the change backstage first", c.Op))
	}
	if refusal := checkUnconnected(&in.Body); refusal != nil {
		return nil, reply(refusal)
	}
	c.User.ID = in.Body.User
	ownSeat := c.Speaker == room.Nobody && c.User.ID == "" && c.Op != room.Spotlight
	if ownSeat {
		c.Speaker = holder(ctx).Speaker
	}
	r := &Request{Room: in.Room, Key: in.key(), Change: c, OwnSeat: ownSeat, askedRelays: in.Body.Unconnected}
	if r.Change.By = holder(ctx).Speaker; c.Speaker == r.Change.By {
		r.Session, r.encoder = hashOfName(in.Body.Client), strings.HasPrefix(in.Body.Client, api.EncoderClient)
	}
	return respond(s.submit(ctx, r))
}

func (s *server) invite(ctx context.Context, in *keyedBody[*api.InvitationRequest]) (*output[api.Invitation], error) {
	guest := cmp.Or(in.Body, &api.InvitationRequest{})
	if refusal := badInput(guest.User.Validate()); refusal != nil {
		return nil, reply(refusal)
	}
	c := room.Change{Op: room.Invite, By: holder(ctx).Speaker, User: guest.User, Moderator: guest.Moderator, Backstage: guest.Backstage}
	return s.nameGuest(ctx, in.Room, in.Keyed, c)
}

func (s *server) ask(ctx context.Context, in *keyedBody[api.SeatRequest]) (*output[api.Invitation], error) {
	c, k := holder(ctx), Keyed{in.key()}
	if c.Role != token.Audience {
		c.User = room.User{}
	}
	if c.User.Name == "" && in.Body.Name == "" {
		return nil, reply(refuse(api.BadRequest, "an ask needs a name, unless its token has one"))
	}
	origin := room.Origin{Viewer: c.caller().ID, Identified: !c.address.IsValid(), At: s.clock.Now()}
	// A repeated ask is answered with the guest's token again. Nothing but the secret shows
	// that a viewer with no identity is the one who asked, and not a neighbour with their key.
	switch {
	case c.Role != token.Audience:
		origin.Viewer = hashOf(k.Key) // The host and the operator ask for a different viewer each time.
	case !origin.Identified:
		k.Key += "\n" + cmp.Or(in.Body.Secret, rand.Text())
	}
	ask := room.Change{Op: room.Ask, Name: in.Body.Name, User: c.User, Origin: origin}
	if c.Role != token.Operator {
		ask.By = c.Speaker // The room refuses a guest: an ask yields a new guest's token, which would outlive a kick.
	}
	return s.nameGuest(ctx, in.Room, k, ask)
}

func (s *server) nameGuest(ctx context.Context, id room.ID, k Keyed, c room.Change) (*output[api.Invitation], error) {
	r := &Request{Room: id, Key: k.key(), Change: c}
	r.namesAnother = c.Op == room.Invite && holder(ctx).name(c.User) != nil
	if holder(ctx).Role != token.Operator {
		r.inviter = holder(ctx).Speaker
	}
	event, refusal := s.submit(ctx, r)
	if refusal != nil {
		return nil, reply(refusal)
	}
	guest := token.Speaker(id, event.Speaker)
	guest.User, guest.Inviter = event.User, r.inviter
	return respond(api.Invitation{Event: event, Token: s.signAt(guest, cmp.Or(r.signed, s.clock.Now()))}, nil)
}

func (s *server) follow(ctx context.Context, in *struct {
	InRoom
	After    int64           `header:"Last-Event-ID" default:"-1" minimum:"-1" doc:"Resume after this version of the seats."`
	Bookmark ledger.Bookmark `header:"Last-Bookmark" maxLength:"64" doc:"From the last comment ':bookmark' before that version. If a rollback has undone it, the seats come afresh."`
	Token    string          `query:"access_token" doc:"The token, for a client that can set no header."`
	Viewers  bool            `query:"viewers" doc:"Also send the count of the room's viewers."`
},
) (*huma.StreamResponse, error) {
	if s.signals.cutOff.Load() {
		return nil, reply(refuse(api.Unavailable, "this node is out of touch with its cell; try another"))
	}
	if s.signals.draining.Load() {
		return nil, reply(refuse(api.Unavailable, "this node is draining; try another"))
	}
	if refusal := s.signals.steering.awaitOpening(ctx); refusal != nil {
		return nil, reply(refusal)
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout) // Only for the opening.
	defer cancel()
	if undone, err := in.Bookmark.Undone(ctx, s.ledger, s.signals.timeline()); err != nil {
		return nil, reply(refusalOf(in.Room, err))
	} else if undone {
		in.After = -1
	}
	r, refusal := s.lookUp(ctx, in.Room, func(r *ledger.Room) bool { return int64(r.Seats.Version) >= in.After })
	if refusal != nil && in.After >= 0 && r.Seats.Owes(holder(ctx).in(&r.Seats), uint64(in.After)) {
		refusal = refusalOf(in.Room, s.mirror.WaitFor(ctx, r.SeatsRev))
	}
	if refusal != nil {
		return nil, reply(refusal)
	}
	st := newStream(in.Room, holder(ctx).Speaker, in.After)
	st.operator, st.maker, st.seenBy = holder(ctx).Role == token.Operator, holder(ctx).Maker, holder(ctx).SeenBy()
	renewed := token.Speaker(st.room, st.who)
	renewed.User, renewed.Maker, renewed.Inviter, renewed.FormerHost = holder(ctx).User, st.maker, holder(ctx).Inviter, holder(ctx).FormerHost
	st.secret, renewed.Secret = holder(ctx).Secret, holder(ctx).Secret
	sign := func() string {
		if st.bound {
			renewed.FormerHost, renewed.Secret = room.Nobody, 0
		}
		return s.signAt(renewed, s.clock.Now())
	}
	// With no bookmark, nothing says whether a cold start has undone an event that the client has heard.
	st.mayHaveUndone = in.Bookmark == "" && in.After > 0 && r.Seats.Identities.Timeline != s.signals.timelineHash()
	st.viewers.wanted = in.Viewers
	return &huma.StreamResponse{Body: func(ctx huma.Context) {
		_, w := humago.Unwrap(ctx)
		held := bearer(ctx, room.RankGuest)
		st.lease = lease{expires: token.Expiry(held), outgoing: !s.tokens.Signs(held), sign: sign}
		if forwarded(ctx.Context()) && r.Seats.Admits(st.who) {
			w.Header().Set(admittedHeader, "1")
		}
		s.signals.serve(ctx.Context(), w, st)
	}}, nil
}
