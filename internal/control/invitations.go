package control

import (
	"cmp"
	"context"
	"slices"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

// This file lists a room's invitations, and keeps what that list says beyond the seats: names, and which seats are encoders'.

func (s *server) listInvitations(ctx context.Context, in *InRoom) (*output[api.InvitationList], error) {
	r, refusal := s.lookUpDetails(ctx, in.Room)
	if refusal != nil {
		return nil, reply(refusal)
	}
	files, err := ledger.ReadFiles(ctx, s.ledger, []room.ID{in.Room})
	if err != nil {
		return nil, reply(refusalOf(in.Room, err))
	}
	participants, err := ledger.Participants(ctx, s.ledger, in.Room)
	list := api.InvitationList{Invitations: []api.InvitedGuest{}}
	for _, who := range r.Seats.Invited {
		guest := api.InvitedGuest{Speaker: who, User: r.Details.User(who).Brief(), Moderator: r.Seats.Moderates(who)}
		guest.Name = cmp.Or(guest.User.Name, participants.Names[who])
		if seat := r.Seats.Find(who); seat >= 0 {
			guest.Seated, guest.Name, guest.Encoder = true, cmp.Or(r.Seats.Seat[seat].Name, guest.Name), hasEncoder(&files[0], who)
		}
		list.Invitations = append(list.Invitations, guest)
	}
	return respond(list, refusalOf(in.Room, err))
}

// noteEncoder records the session of an encoder that has joined in a seat, whether that was free or not.
func (u *update) noteEncoder(c room.Change, r *Request) {
	if seat := u.Seats.Find(c.Speaker); r.encoder && c.Op == room.Join && seat >= 0 && u.Tally.Sessions[seat].Latest == r.Session {
		u.Tally.Encoders[seat] = r.Session
	}
}

// hasEncoder reports whether the last client to join in a speaker's seat is an encoder.
func hasEncoder(f *ledger.File, who room.Speaker) bool {
	seat := f.Seats.Find(who)
	return seat >= 0 && f.Tally.Encoders[seat] != 0 && f.Tally.Encoders[seat] == f.Tally.Sessions[seat].Latest
}

// maxNameBytes is the size, in bytes, at which a room's list of participants takes no more names. The rest is kept for users.
const maxNameBytes = maxParticipantBytes / 4

// enrolName adds to the room's list of participants the name that a guest has chosen, so that it outlasts their seat.
// An asker's is added only when they are accepted, since anyone can ask.
func (u *update) enrolName(e *room.Event) {
	name := e.Name
	if i := slices.IndexFunc(u.Seats.Asking, func(a room.Asker) bool { return a.Speaker == e.Speaker }); e.Op == room.Accept && i >= 0 {
		name = u.Seats.Asking[i].Name
	}
	if name == "" || name == e.User.Name || e.Op == room.Ask || u.Tally.ParticipantBytes >= maxNameBytes {
		return
	}
	u.Tally.ParticipantBytes += len(`"1000":"",`) + len(name)
	u.Participants.Merge(room.Participants{Names: map[room.Speaker]string{e.Speaker: name}})
}
