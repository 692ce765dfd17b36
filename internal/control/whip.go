package control

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// This file is WHIP (RFC 9725), with which an encoder takes a seat and connects in one request.
//
// A seat has one session, which is named after the key of the request that opened it. The ledger
// knows which, so the end of an earlier session cannot free the seat of a later one. A request that fails frees none.

const sdpType = "application/sdp"

var errReplaced = errors.New("that session has ended, and another connection has the seat")

// These changes record what the relay has said of a session's offer. They make no event, so they are always refused.
const (
	offerRefused room.Op = "offer_refused"
	offerTaken   room.Op = "offer_taken"
	offerUnused  room.Op = "offer_unused"
)

func hasSeat(s ledger.Sessions, session uint64) bool {
	return session == s.Latest || session == s.Earlier && s.Refused
}

// checkSession refuses the leave of a session that no longer has the seat, and what it says of its devices or its name.
func (u *update) checkSession(c room.Change, r *Request) error {
	if c.Op == offerRefused || c.Op == offerTaken || c.Op == offerUnused {
		return room.ErrSeated
	}
	seat := u.Seats.Find(c.Speaker)
	if r.Session == 0 || seat < 0 {
		return nil
	}
	switch s := u.Tally.Sessions[seat]; {
	case hasSeat(s, r.Session) && (r.whip || s.Refused): // For the end of a WHIP session, yieldIfUnused has asked the relays.
	case c.Op == room.Leave && len(u.clientsIn(seat).Present) > 0:
		return u.leaveClient(seat, r.Session)
	case u.maySwitch(seat, r.Session):
	case c.Op == room.Leave:
		return errReplaced
	case c.Op.SwitchesDevice() || c.Op == room.Rename:
		return trunk.ErrReplaced
	}
	return nil
}

// trackSession notes which client has joined last, even if its speaker had the seat already:
// that client is about to replace the connection.
func (u *update) trackSession(c room.Change, r *Request, a ledger.Answer) {
	seat := u.Seats.Find(c.Speaker)
	if seat < 0 {
		return
	}
	s, maker := &u.Tally.Sessions[seat], r.SeenBy
	if a.Code != "" && maker != s.Maker {
		maker = room.Nobody
	}
	switch {
	case c.Op == offerRefused:
		s.Refused = s.Refused || s.Latest == r.Session
	case c.Op == offerTaken && !s.Taken && (r.Session == s.Latest || r.Session == s.Earlier):
		last := &u.Seats.Takeovers[seat]
		*last = room.Takeover{Count: last.Count + 1, Relay: r.Relay, Session: r.Session, Left: u.Seats.Seat[seat].Devices}
		u.Reseated, s.Taken = true, r.Session == s.Latest
	case c.Op.SwitchesDevice() && a.Code == "":
		u.Seats.Takeovers[seat].Left.Forget(c.Op)
	case c.Op == offerUnused && s.Latest == r.Session:
		clients := u.clientsIn(seat).Left(r.Session)
		*s = ledger.Sessions{Latest: s.Earlier, Taken: true} // That one may never have connected either.
		u.setClients(seat, clients)
	case c.Op != room.Join:
	case a.Code == "":
		*s, u.Seats.Takeovers[seat].Left = ledger.Sessions{Latest: r.Session, Maker: maker}, room.Devices{}
	case a.Code != string(api.Seated) || c.By != c.Speaker:
	default:
		clients, earlier := u.joinClient(seat, r), s.Latest
		if s.Refused {
			earlier = s.Earlier
		}
		*s = ledger.Sessions{Latest: r.Session, Earlier: earlier, Maker: maker}
		u.setClients(seat, clients)
	}
}

type whipOffer struct {
	InRoom
	Keyed
	Name       string `query:"name" maxLength:"40" doc:"What to call the speaker."`
	Site       string `query:"site" maxLength:"64" doc:"The site nearest to the encoder. If that has no space, it gets a relay in the cell's own region."`
	EncodingMS int64  `query:"encoding_ms" minimum:"0" maximum:"10000" default:"1000" doc:"The longest that a frame of video takes from its capture until it is sent. Video goes on air that long after an unmute."`
	RawBody    []byte `contentType:"application/sdp"`
}

// AtSession is the URL of a WHIP session.
type AtSession struct {
	InRoom
	Session uint64 `query:"session" doc:"From the session's Location. A DELETE then frees the seat only if that session still has it."`
}

type whipSession struct {
	Location    string   `header:"Location"`
	ContentType string   `header:"Content-Type"`
	Link        []string `header:"Link" doc:"The cell's TURN servers, if it has any."`
	Body        []byte
}

// whip opens a session. An encoder has no standby; when its relay dies it posts again, and still has its seat.
func (s *server) whip(ctx context.Context, in *whipOffer) (*whipSession, error) {
	e := encoder{s, in.Room, holder(ctx).Speaker, in.key()}
	answer, refusal := e.seat(ctx, in.Name, api.Offer{SDP: string(in.RawBody), Site: in.Site, EncodingMS: &in.EncodingMS})
	if refusal != nil {
		// Most encoders show their user only the status.
		slog.Warn("refused a WHIP offer", "room", in.Room, "speaker", holder(ctx).Speaker, "reason", refusal.Reason)
		return nil, reply(refusal)
	}
	session := &whipSession{
		Location: fmt.Sprintf("/v1/rooms/%s/whip?session=%d", in.Room, e.session()), ContentType: sdpType, Body: []byte(answer),
	}
	r, _ := s.mirror.Room(in.Room)
	for _, server := range s.iceServers(holder(ctx), &r.Seats) {
		for _, url := range server.URLs {
			session.Link = append(session.Link,
				fmt.Sprintf(`<%s>; rel="ice-server"; username=%q; credential=%q`, url, server.Username, server.Credential))
		}
	}
	return session, nil
}

// An encoder is one request for a session. All of its changes have keys that follow from
// the request's, so a copy of the request repeats none.
type encoder struct {
	*server
	room room.ID
	who  room.Speaker
	key  string
}

func (e encoder) session() uint64 { return hashOf(e.key) }

func (e encoder) request(op room.Op, name string) *Request {
	c := room.Change{Op: op, Speaker: e.who, By: e.who, Name: name}
	return &Request{Room: e.room, Key: e.key + "\n" + string(op), Session: e.session(), Change: c, OwnSeat: true, whip: true}
}

func (e encoder) do(ctx context.Context, op room.Op, name string) *api.Error {
	r := e.request(op, name)
	r.encoder = true
	_, refusal := e.submit(ctx, r)
	return refusal
}

// seat takes a seat, unless the speaker has one, and returns the relay's answer to the offer.
func (e encoder) seat(ctx context.Context, name string, offer api.Offer) (string, *api.Error) {
	// The relay will parse the offer in the same way, but by then a refusal would have taken a seat.
	parsed, err := rtc.ParseOffer(offer.SDP, rtc.Opus)
	if err == nil {
		err = parsed.CheckIngest()
	}
	if err != nil {
		return "", badOffer(e.room, err)
	}
	began := time.Now()
	refusal := e.do(ctx, room.Join, name)
	joined := refusal == nil
	if !joined && refusal.Code != api.Seated {
		return "", refusal
	}
	offer.AgeMS = time.Since(began).Milliseconds()
	answer, refusal := e.connect(ctx, e.room, Keyed{e.key}, offer)
	if refusal != nil && refusal.Code == api.AtCapacity && offer.Site != "" {
		offer.Site = ""
		answer, refusal = e.connect(ctx, e.room, Keyed{e.key}, offer)
	}
	switch {
	case refusal == nil && joined:
	case refusal == nil:
		refusal = e.takeOver(ctx, answer.Relay)
	case slices.Contains([]api.Code{api.BadRequest, api.Moved, api.RateLimited}, refusal.Code):
		_ = e.do(ctx, offerRefused, "") // If this fails too, the earlier session's seat times out when it has gone.
		// The session keeps the seat, since a copy of the request may yet connect. So the refusal must not say that nothing happened.
		refusal = refuse(api.Unavailable, "%s", refusal.Reason)
	}
	return answer.SDP, refusal
}

// takeOver records that the encoder replaces an earlier client in the seat. It connects to one relay, so that client could
// otherwise go on at the other. See also [server.followTakeovers].
func (e encoder) takeOver(ctx context.Context, at room.Assignment) *api.Error {
	taken := e.request(offerTaken, "")
	taken.Relay = at.Node
	if _, refusal := e.submit(ctx, taken); refusal != nil && refusal.Code != api.Seated {
		return refusal
	}
	return nil
}

// trickle accepts an encoder's later ICE candidates, and discards them: a relay is ICE-lite, and
// learns the encoder's address from its checks.
func (s *server) trickle(ctx context.Context, in *struct {
	AtSession
	IfMatch string `header:"If-Match" doc:"An asterisk asks for an ICE restart, which is refused."`
	RawBody []byte `contentType:"application/trickle-ice-sdpfrag"`
},
) (*struct{}, error) {
	r, refusal := s.lookUp(ctx, in.Room, nothing)
	switch {
	case refusal != nil:
	case r.Seats.Find(holder(ctx).in(&r.Seats)) < 0:
		refusal = refusalOf(in.Room, room.ErrNotSeated)
	case in.IfMatch == "*" || in.IfMatch == `"*"`:
		refusal = refuse(api.BadRequest, "room %s: ICE restarts are not supported; post a new offer, which keeps the seat", in.Room)
		refusal.Status = http.StatusUnprocessableEntity
	default:
		return nil, nil
	}
	return nil, reply(refusal)
}

// checkWHIP answers with no content, as the RFC requires of a GET.
func (s *server) checkWHIP(ctx context.Context, in *AtSession) (*struct{}, error) {
	if _, refusal := s.lookUp(ctx, in.Room, nothing); refusal != nil {
		return nil, reply(refusal)
	}
	return nil, nil
}

func (s *server) endWHIP(ctx context.Context, in *struct {
	AtSession
	Keyed
},
) (*output[room.Event], error) {
	who := holder(ctx).Speaker
	if refusal := s.yieldIfUnused(ctx, in.Room, who, in.Session); refusal != nil {
		return nil, reply(refusal)
	}
	leave := room.Change{Op: room.Leave, Speaker: who, By: who}
	return respond(s.submit(ctx, &Request{Room: in.Room, Key: in.key(), Session: in.Session, Change: leave, OwnSeat: true, whip: true}))
}

// yieldIfUnused gives a seat back to the client from which a session has taken it over, if a relay still hears that one.
// The session has then never connected, and its end must not take the other off the air.
func (s *server) yieldIfUnused(ctx context.Context, id room.ID, who room.Speaker, session uint64) *api.Error {
	files, err := ledger.ReadFiles(ctx, s.ledger, []room.ID{id})
	if err != nil {
		return refusalOf(id, err)
	}
	f := &files[0]
	seated := holder(ctx).in(&f.Seats)
	if seat := f.Seats.Find(seated); seat < 0 || f.Tally.Sessions[seat].Latest != session || !f.Tally.Sessions[seat].Taken {
		return nil
	}
	var heard []uint64 // sessions
	for _, assignment := range f.Placement.Relays() {
		if assignment.Vacant() {
			continue
		}
		relay, _ := s.mirror.Node(assignment.Node)
		key, err := trunk.Occupant(ctx, s.peers, relay.Addr, id, seated)
		if err != nil {
			return refusalOf(id, err)
		}
		if key != "" {
			heard = append(heard, hashOf(key))
		}
	}
	if len(heard) == 0 || slices.Contains(heard, session) {
		return nil
	}
	unused := &Request{Room: id, Key: fmt.Sprint(session, "\n", offerUnused), Session: session, OwnSeat: true}
	unused.Change = room.Change{Op: offerUnused, Speaker: who, By: who}
	if _, refusal := s.submit(ctx, unused); refusal != nil && refusal.Code != api.Seated {
		return refusal
	}
	return nil
}
