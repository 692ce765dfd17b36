package relay

import (
	"fmt"
	"slices"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// A hand-over or a promotion binds a role to one client's secret, and control then refuses a former host's offers for that seat.
// An offer from before, or from a control node that has yet to hear of the change, must not take the seat either.

// A binding is the secret to which a seat's role is bound, and the revision of the seats in which we first saw that.
type binding struct {
	secret uint64
	rev    int64
}

func (a *roomSpec) setSecrets(seats *room.Seats) {
	for i, seat := range seats.Seat {
		if a.secrets[i] = 0; seats.Moderates(seat.Speaker) {
			a.secrets[i] = seats.Identities.Secrets[seat.Speaker]
		}
	}
}

// bindRole closes the connections that other clients are setting up in a seat whose role has just been bound.
// One that has a token with the role offers again.
func (s *roomState) bindRole(i int) {
	seat, secret := &s.seats[i], s.spec.secrets[i]
	if secret == seat.binding.secret {
		return
	}
	seat.binding = binding{secret, s.spec.seatsRev}
	for _, conn := range slices.Clone(seat.pending) {
		if seat.binding.excludes(conn.client) {
			s.core.close(conn)
		}
	}
}

func (b binding) excludes(client string) bool {
	return b.secret != 0 && b.secret != room.SecretOf(client)
}

// check refuses, for now, another client's offer that control has passed by the seats from before the binding.
func (b binding) check(o *trunk.Offer) error {
	if o.Revision < b.rev && b.excludes(o.Client) {
		return fmt.Errorf("%w: this speaker has just been given a role", trunk.ErrBusy)
	}
	return nil
}
