package relay

import (
	"errors"
	"testing"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

func TestAnOfferFromBeforeAHandOverTakesNoSeatFromTheSuccessor(t *testing.T) {
	const handedOverAt = 100
	c, guests := start(t, clean, clean)
	core, successor := c.relays[primary].core, guests[1].id
	offer := func(client string, rev int64) (*conn, error) {
		o := trunk.Offer{Room: testRoom, Speaker: successor, Client: client, Revision: rev}
		ours, err := core.admit(c.now, o, testOffer, rtc.NewCredentials())
		return core.byUfrag[ours.Ufrag], err
	}
	copied, _ := offer("the host's copy", handedOverAt-1)
	own, _ := offer("the successor's", handedOverAt-1)

	seats, spec := c.seats, core.roomsByID[testRoom].spec
	seats.Host, seats.Identities.Secrets = successor, room.Secrets{successor: room.SecretOf(own.client)}
	spec.seatsRev = handedOverAt
	spec.setStaging(&seats)
	core.carry(c.now, spec)
	if !copied.closed || own.closed {
		t.Errorf("the copy's connection is closed: %v, and the successor's: %v", copied.closed, own.closed)
	}
	if _, err := offer(copied.client, handedOverAt-1); !errors.Is(err, trunk.ErrBusy) {
		t.Errorf("an offer by way of a control node that is behind gets %v", err)
	}
	for client, rev := range map[string]int64{own.client: handedOverAt - 1, "a device with the claimed token": handedOverAt} {
		if _, err := offer(client, rev); err != nil {
			t.Errorf("the offer of %s gets %v", client, err)
		}
	}
}
