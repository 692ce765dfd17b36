package control

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha1"
	"encoding/base64"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// offersInFlight bounds the offers that one control node has at one relay. It is below the number of
// connections that the mesh keeps open, so a storm of offers causes no storm of TLS handshakes, and a
// relay that answers slowly is sent fewer.
const offersInFlight = 32

// relaySlots holds a semaphore of offersInFlight for each relay. A relay that has restarted gets a new
// one, as the old one may be full of offers that will never be answered.
type relaySlots struct {
	mu     sync.Mutex
	byName map[string]runSlots
}

type runSlots struct {
	run uint64
	*semaphore.Weighted
}

func (r *relaySlots) of(assignment room.Assignment) *semaphore.Weighted {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.byName == nil {
		r.byName = map[string]runSlots{}
	}
	if slots, ok := r.byName[assignment.Node]; !ok || slots.run < assignment.Run {
		r.byName[assignment.Node] = runSlots{assignment.Run, semaphore.NewWeighted(offersInFlight)}
	}
	return r.byName[assignment.Node].Weighted
}

func badOffer(id room.ID, why error) *api.Error {
	return refusalOf(id, fmt.Errorf("%w: %w", trunk.ErrBadOffer, why))
}

func (s *server) offer(ctx context.Context, in *keyedBody[api.Offer]) (*output[api.Answer], error) {
	if err := rtc.CheckLimits(in.Body.SDP); err != nil { // An oversized SDP must cost no relay anything.
		return nil, reply(badOffer(in.Room, err))
	}
	return respond(s.connect(ctx, in.Room, in.Keyed, in.Body))
}

// connect passes the offer of the request's holder to a relay of the room.
func (s *server) connect(ctx context.Context, id room.ID, k Keyed, o api.Offer) (api.Answer, *api.Error) {
	if refusal := s.prepareSite(ctx, id, o); refusal != nil {
		return api.Answer{}, refusal
	}
	c := holder(ctx)
	assignmentIn := func(r *ledger.Room) room.Assignment {
		switch p := r.Placement.At(o.Site); o.Relay {
		case "", p.Relay.Node:
			return p.Relay
		case p.Standby.Node:
			return p.Standby
		}
		return room.Assignment{}
	}
	r, refusal := s.lookUp(ctx, id, func(r *ledger.Room) bool {
		who := c.in(&r.Seats)
		return r.Seats.Find(who) >= 0 && !assignmentIn(r).Vacant() && !isReplaced(&r.Seats, who, o.Client)
	})
	who, assignment := c.in(&r.Seats), assignmentIn(&r)
	switch {
	case refusal != nil:
		return api.Answer{}, refusal
	case r.Seats.Find(who) < 0:
		return api.Answer{}, refusalOf(id, room.ErrNotSeated)
	case assignment.Vacant():
		return api.Answer{}, refusalOf(id, trunk.ErrNotHere)
	case isReplaced(&r.Seats, who, o.Client):
		return api.Answer{}, refusalOf(id, trunk.ErrReplaced)
	}
	if refusal := s.checkOfferer(ctx, &r, &o); refusal != nil {
		return api.Answer{}, refusal
	}
	slots := s.relaySlots.of(assignment)
	if slots.Acquire(ctx, 1) != nil {
		return api.Answer{}, refusalOf(id, trunk.ErrBusy)
	}
	defer slots.Release(1)
	relay, _ := s.mirror.Node(assignment.Node)
	offer := trunk.Offer{Room: id, Speaker: who, Key: k.key(), Client: o.Client, Revision: max(r.SeatsRev, r.PlacementRev), SDP: o.SDP}
	offer.Run = assignment.Run
	seat := r.Seats.Find(who)
	offer.Age, offer.Since, offer.Takeovers = time.Duration(o.AgeMS)*time.Millisecond, r.Seats.Seat[seat].Since, r.Seats.Takeovers[seat].Count
	if offer.Encoding, offer.Muxed = api.DefaultEncoding, o.Muxed; o.EncodingMS != nil {
		offer.Encoding = time.Duration(*o.EncodingMS) * time.Millisecond
	}
	if err := yieldToSuccessor(new(r.Placement.At(o.Site)), r.Seats.Clients[seat], o.Client, s.clock.Now()); err != nil {
		return api.Answer{}, refusalOf(id, err)
	}
	sdp, err := offer.Send(ctx, s.clientFor(&relay), relay.Addr)
	if err == nil {
		refusal = s.recordAnswer(ctx, id, o)
	}
	return api.Answer{Relay: assignment, SDP: sdp}, cmp.Or(refusal, refusalOf(id, err))
}

// iceServers returns the TURN servers, with the kind of expiring credential that
// coturn checks under use-auth-secret. Any viewer can become an asker, so askers get none.
func (s *server) iceServers(h client, seats *room.Seats) []api.ICEServer {
	if len(s.config.TURN) == 0 || !seats.Admits(h.in(seats)) {
		return []api.ICEServer{}
	}
	user := fmt.Sprintf("%d:%s-%d", s.clock.Now().Add(tokenLife).UTC().Unix(), h.Room, h.Speaker)
	mac := hmac.New(sha1.New, []byte(s.config.TURNSecret))
	mac.Write([]byte(user))
	return []api.ICEServer{{URLs: s.config.TURN, Username: user, Credential: base64.StdEncoding.EncodeToString(mac.Sum(nil))}}
}
