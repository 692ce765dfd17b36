package relay

import (
	"context"
	"fmt"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// seated names one speaker of one room.
type seated struct {
	room    room.ID
	speaker room.Speaker
}

// allowOffer charges a speaker for an offer, before any work is done on it.
func (r *relay) allowOffer(who seated) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	a := r.offers[who]
	allowed := a.take(r.node.Clock.Now(), offerCost, offerBurst)
	r.offers[who] = a
	return allowed
}

// awaitSeat returns once we know the room and the seat that an offer is for. Control may have sent us the seat ahead of the ledger.
func (r *relay) awaitSeat(ctx context.Context, o trunk.Offer) error {
	state, _ := r.node.Mirror.Room(o.Room)
	_, ours := r.specOf(o.Room, state)
	i := state.Seats.Find(o.Speaker)
	if ours && i >= 0 && state.Seats.Seat[i].Since >= o.Since && state.Seats.Takeovers[i].Count >= o.Takeovers {
		return nil
	}
	return r.node.Mirror.WaitFor(ctx, o.Revision)
}

// answer admits a speaker's offer, and returns the SDP with which they can connect.
func (r *relay) answer(ctx context.Context, o trunk.Offer) (string, error) {
	if o.Run != 0 && o.Run != r.node.Run {
		return "", trunk.ErrNotHere
	}
	who := seated{o.Room, o.Speaker}
	if !r.allowOffer(who) {
		r.counters[countOfferRefused].Inc()
		return "", trunk.ErrTooManyOffers
	}
	if err := r.awaitSeat(ctx, o); err != nil {
		return "", err
	}
	audio, video := rtc.PCMU, rtc.H264
	state, _ := r.node.Mirror.Room(o.Room)
	realRoom := state.Placement.Engine == room.Real
	if realRoom {
		audio, video = rtc.Opus, rtc.VP8
	}
	offer, err := rtc.ParseOffer(o.SDP, audio)
	if err != nil {
		return "", fmt.Errorf("%w: %w", trunk.ErrBadOffer, err)
	}
	offer.PreferredVideo = video
	if !realRoom {
		offer.MaxVideoBitrate = syntheticVideoBitrate
	}
	l := r.update(o.Room)
	if l == nil {
		return "", trunk.ErrNotHere
	}
	spec, _ := r.specOf(o.Room, state)
	r.learnRival(ctx, l, &spec, o)
	credentials, admitted := l.newCredentials(who), make(chan error, 1)
	l.post(func(now clock.Time) {
		var err error
		if credentials, err = l.core.admit(now, o, offer, credentials); err == nil {
			offer.PreferredVideo = l.core.codecFor(o)
		}
		admitted <- err
	})
	select {
	case err = <-admitted:
	case <-ctx.Done():
		err = ctx.Err()
	}
	if err != nil {
		return "", err
	}
	udp, tcp, others := r.candidates(l)
	return offer.Answer(credentials, r.identity, udp, tcp, others...), nil
}
