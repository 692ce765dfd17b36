package load

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/lab/scenario"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

// churn changes the seats at the group's rates, until the run is at a time.
func (s *show) churn(ctx context.Context, until record.Time) {
	rates := s.venue.group.SeatOps
	total := rates.Join + rates.Leave + rates.Kick + rates.Mute + rates.Unmute + rates.Moderate + rates.Stage
	if total == 0 {
		return
	}
	// The schedule has draws of its own, so that it stays the same however the races come out.
	schedule := seeded(s.job.Scenario.Seed, s.record.Name+" changes")
	mean := time.Duration(min(float64(time.Minute)/total, float64(record.Never)))
	for at := s.clock.Now() + about(mean, schedule); at < until && s.clock.Reach(ctx, at); at += about(mean, schedule) {
		point, racing := total*schedule.Float64(), schedule.Float64() < rates.Racing
		if point > total-rates.Moderate {
			s.moderate(ctx, racing)
			continue
		}
		if point > total-rates.Moderate-rates.Stage {
			s.restage(ctx, racing)
			continue
		}
		op := opAt(rates, point)
		c, ok := target(s.seats, op, s.draw)
		if op == room.Join {
			c, ok = s.invite(ctx)
		}
		switch {
		case !ok:
		case racing:
			s.change(ctx, c, s.contest(ctx, c))
		default:
			s.change(ctx, c)
		}
	}
}

// opAt returns the change that lies at a point of the rates, laid end to end.
func opAt(rates scenario.SeatOps, point float64) room.Op {
	for i, rate := range []float64{rates.Join, rates.Leave, rates.Kick, rates.Mute} {
		if point -= rate; point < 0 {
			return []room.Op{room.Join, room.Leave, room.Kick, room.Mute}[i]
		}
	}
	return room.Unmute
}

// target finds a seated speaker to whom op would make a difference, and someone who may ask for it.
func target(seats room.Seats, op room.Op, draw *rand.Rand) (room.Change, bool) {
	var choices []room.Change
	for _, seat := range seats.Seat {
		c := room.Change{Op: op, Speaker: seat.Speaker, By: seats.HostNow()}
		switch guest := seat.Speaker != room.Nobody && seat.Speaker != c.By; {
		case op == room.Kick && guest, op == room.Mute && seat.Speaks():
		case op == room.Leave && guest:
			c.By = seat.Speaker
		case op == room.Unmute && seat.MutedBy != room.Nobody:
			c.By = seat.MutedBy
		default:
			continue
		}
		choices = append(choices, c)
	}
	if len(choices) == 0 {
		return room.Change{}, false
	}
	c := choices[draw.IntN(len(choices))]
	if op == room.Mute && draw.IntN(3) == 0 {
		c.By = c.Speaker
	}
	return c, true
}

// contest returns a change whose answer or effect depends on whether it comes before c or after. Either way the room
// gains or loses the speaker that c alone would, so racing does not lighten the load.
func (s *show) contest(ctx context.Context, c room.Change) room.Change {
	if c.Op == room.Join && s.seats.Taken() == room.MaxSeats-1 {
		if lastSeat, ok := s.invite(ctx); ok {
			return lastSeat
		}
	}
	host := func(op room.Op) room.Change { return room.Change{Op: op, Speaker: c.Speaker, By: s.seats.HostNow()} }
	self := func(op room.Op) room.Change { return room.Change{Op: op, Speaker: c.Speaker, By: c.Speaker} }
	rivals := map[room.Op][2]room.Change{
		room.Join:   {host(room.Join), host(room.Mute)},
		room.Leave:  {host(room.Kick), host(room.Mute)},
		room.Kick:   {self(room.Leave), self(room.Unmute)},
		room.Mute:   {host(room.Unmute), self(room.Unmute)},
		room.Unmute: {host(room.Mute), self(room.Mute)},
	}
	return rivals[c.Op][s.draw.IntN(2)]
}

// invite names a new guest, and returns their request for a seat.
func (s *show) invite(ctx context.Context) (join room.Change, ok bool) {
	return s.inviteAs(ctx, s.newUser(), false)
}

func (s *show) inviteAs(ctx context.Context, user room.User, moderator bool) (join room.Change, ok bool) {
	var invitation api.Invitation
	c := record.Change{Change: room.Change{Op: room.Invite, By: s.seats.HostNow(), User: user, Moderator: moderator}}
	c.Backstage = s.viaBackstage()
	terms := api.InvitationRequest{User: user, Moderator: moderator, Backstage: c.Backstage}
	inviter := s.control
	if c.Operator = user.ID != ""; !c.Operator {
		inviter = inviter.As(s.people[c.By].token)
	}
	c.Request = s.request(ctx, func(ctx context.Context) (err error) {
		invitation, err = inviter.InviteAs(ctx, s.record.ID, terms)
		return err
	})
	if c.Event, ok = invitation.Event, c.Outcome == record.Done; ok {
		s.people[invitation.Speaker] = &person{token: invitation.Token}
	}
	s.settle(ctx, c)
	return room.Change{Op: room.Join, Speaker: invitation.Speaker, By: invitation.Speaker}, ok
}

// change asks for one change, or for several at the same moment and through different control nodes.
func (s *show) change(ctx context.Context, changes ...room.Change) {
	answers := make([]record.Change, len(changes))
	first := s.draw.IntN(len(s.job.access(s.cell).API))
	var asking sync.WaitGroup
	for i, c := range changes {
		client := s.control.As(s.people[c.By].token)
		if len(changes) > 1 {
			client = client.Via(first + i)
		}
		asking.Go(func() { answers[i] = s.ask(ctx, client, c) })
	}
	asking.Wait()
	s.settle(ctx, answers...)
}

func (s *show) ask(ctx context.Context, client *api.Client, c room.Change) record.Change {
	answer := record.Change{Change: c}
	answer.Request = s.request(ctx, func(ctx context.Context) (err error) {
		switch c.Op {
		case room.End:
			answer.Event, err = client.EndRoom(ctx, s.record.ID)
		case room.BanUser, room.UnbanUser:
			answer.Event, err = client.ChangeUser(ctx, s.record.ID, c.Op, c.User.ID)
		case room.SetMetadata:
			answer.Event, err = client.SetMetadata(ctx, s.record.ID, c.Metadata)
		default:
			answer.Event, err = client.Change(ctx, s.record.ID, c.Op, c.Speaker)
		}
		return err
	})
	return answer
}

// settle records answers, and brings the seats and the speakers in line with them. If they leave the seats in doubt
// it asks control. That only steers the load: whether the answers were right is for the checkers to say.
func (s *show) settle(ctx context.Context, answers ...record.Change) {
	slices.SortFunc(answers, func(a, b record.Change) int { return cmp.Compare(a.Event.Version, b.Event.Version) })
	doubt := false
	for _, c := range answers {
		s.record.Changed(c)
		s.counts.changes.Add(1)
		if c.Outcome == record.Done {
			s.seats, _, _ = s.seats.Apply(c.Event.Change()) // a refusal shows in the version, as do the kicks of a ban
			doubt = doubt || s.seats.Version != c.Event.Version
		}
		doubt = doubt || c.Outcome == record.Unknown
	}
	if doubt {
		if detail, err := s.control.Room(ctx, s.record.ID); err == nil {
			s.seats = detail.State
		}
	}
	s.follow()
}
