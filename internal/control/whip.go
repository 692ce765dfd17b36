package control

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"

	"kiteline.dev/kiteline/internal/api"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
)

// This file is WHIP (RFC 9725), with which an encoder takes a seat and connects in one request. A speaker has
// one session, so the token tells sessions apart, and the endpoint's URL serves as that of every session.

const sdpType = "application/sdp"

type whipOffer struct {
	InRoom
	Name    string `query:"name" maxLength:"40" doc:"What to call the speaker."`
	RawBody []byte `contentType:"application/sdp"`
}

type whipSession struct {
	Location    string   `header:"Location"`
	ContentType string   `header:"Content-Type"`
	Link        []string `header:"Link" doc:"The cell's TURN servers, if it has any."`
	Body        []byte
}

// whip opens a session. An encoder has no standby; when its relay dies it posts again, and still has its seat.
func (s *server) whip(ctx context.Context, in *whipOffer) (*whipSession, error) {
	answer, refusal := s.seatEncoder(ctx, in)
	if refusal != nil {
		// Most encoders show their user only the status.
		slog.Warn("refused a WHIP offer", "room", in.Room, "speaker", holder(ctx).Speaker, "reason", refusal.Reason)
		return nil, reply(refusal)
	}
	session := &whipSession{Location: "/v1/rooms/" + string(in.Room) + "/whip", ContentType: sdpType, Body: []byte(answer)}
	r, _ := s.mirror.Room(in.Room)
	for _, server := range s.iceServers(holder(ctx).Holder, &r.Seats) {
		for _, url := range server.URLs {
			session.Link = append(session.Link, fmt.Sprintf(`<%s>; rel="ice-server"; username=%q; credential=%q`, url, server.Username, server.Credential))
		}
	}
	return session, nil
}

// seatEncoder takes a seat, unless the speaker has one, and returns the relay's answer to the offer.
func (s *server) seatEncoder(ctx context.Context, in *whipOffer) (string, *api.Error) {
	if refusal := checkOffer(in.Room, string(in.RawBody)); refusal != nil {
		return "", refusal
	}
	who := holder(ctx).Speaker
	_, refusal := s.change(ctx, in.Room, Keyed{}, room.Change{Op: room.Join, Speaker: who, Name: in.Name})
	joined := refusal == nil
	if !joined && refusal.Code != api.Seated {
		return "", refusal
	}
	answer, refusal := s.connect(ctx, in.Room, Keyed{}, api.Offer{SDP: string(in.RawBody)})
	switch {
	case refusal != nil && joined:
		// With no session, the encoder would never give the seat back. If this fails too, the seat times out.
		undo, cancel := context.WithTimeout(context.WithoutCancel(ctx), requestTimeout)
		defer cancel()
		_, _ = s.change(undo, in.Room, Keyed{}, room.Change{Op: room.Leave, Speaker: who})
	case refusal == nil && !joined:
		refusal = s.resetDevices(ctx, in.Room, who)
	}
	return answer.SDP, refusal
}

// resetDevices undoes what an earlier client in the seat has said of its devices. An encoder says nothing
// of its own, so its video would otherwise stay hidden.
func (s *server) resetDevices(ctx context.Context, id room.ID, who room.Speaker) (refusal *api.Error) {
	r, _ := s.mirror.Room(id)
	i := r.Seats.Find(who)
	if i >= 0 && r.Seats.Seat[i].Video != room.Camera {
		_, refusal = s.change(ctx, id, Keyed{}, room.Change{Op: room.CameraOn, Speaker: who})
	}
	if i >= 0 && r.Seats.Seat[i].MicOff && refusal == nil {
		_, refusal = s.change(ctx, id, Keyed{}, room.Change{Op: room.MicOn, Speaker: who})
	}
	return refusal
}

// trickle accepts an encoder's later ICE candidates, and discards them: a relay is ICE-lite, and
// learns the encoder's address from its checks.
func (s *server) trickle(ctx context.Context, in *struct {
	InRoom
	IfMatch string `header:"If-Match" doc:"An asterisk asks for an ICE restart, which is refused."`
	RawBody []byte `contentType:"application/trickle-ice-sdpfrag"`
},
) (*struct{}, error) {
	seated := func(r *ledger.Room) bool { return r.Seats.Find(holder(ctx).Speaker) >= 0 }
	r, refusal := s.lookUp(ctx, in.Room, seated)
	switch {
	case refusal != nil:
	case !seated(&r):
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
func (s *server) checkWHIP(ctx context.Context, in *InRoom) (*struct{}, error) {
	if _, refusal := s.lookUp(ctx, in.Room, func(*ledger.Room) bool { return true }); refusal != nil {
		return nil, reply(refusal)
	}
	return nil, nil
}

func (s *server) endWHIP(ctx context.Context, in *InRoom) (*output[room.Event], error) {
	return respond(s.change(ctx, in.Room, Keyed{}, room.Change{Op: room.Leave, Speaker: holder(ctx).Speaker}))
}
