package control

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/token"
)

const (
	// maxMetadataBody holds a room's metadata and a user's, with every byte escaped.
	maxMetadataBody = maxJSON + 8*(room.MaxRoomMetadata+room.MaxUserMetadata)
	// maxParticipantBytes is the size, in bytes, at which a room's list of participants takes no more metadata.
	// At twice that it takes no more users.
	maxParticipantBytes = 1 << 20
)

func withMetadata(op huma.Operation) huma.Operation {
	op.MaxBodyBytes = maxMetadataBody
	return op
}

// badInput returns the refusal of a request that is past a limit, or nil for nil.
func badInput(err error) *api.Error {
	if err == nil {
		return nil
	}
	return refuse(api.BadRequest, "%v", err)
}

func (s *server) setMetadata(ctx context.Context, in *keyedBody[api.RoomChange]) (*output[room.Event], error) {
	if refusal := badInput(room.CheckMetadata(in.Body.Metadata, room.MaxRoomMetadata)); refusal != nil {
		return nil, reply(refusal)
	}
	return respond(s.change(ctx, in.Room, in.Keyed, room.Change{Op: room.SetMetadata, Metadata: in.Body.Metadata}))
}

func (s *server) listBans(ctx context.Context, in *InRoom) (*output[api.BanList], error) {
	r, refusal := s.lookUpDetails(ctx, in.Room)
	list := api.BanList{Bans: []api.BannedUser{}}
	for _, b := range r.Seats.Identities.Bans {
		detail := r.Details[room.DetailKey{Version: b.Version}]
		list.Bans = append(list.Bans, api.BannedUser{User: detail.User, Name: detail.Name, Version: b.Version, Operator: b.Operator})
	}
	return respond(list, refusal)
}

// lookUpDetails returns a live room with its details, and with every change that was acknowledged before the call.
func (s *server) lookUpDetails(ctx context.Context, id room.ID) (ledger.Room, *api.Error) {
	if _, refusal := s.lookUp(ctx, id, nothing); refusal != nil { // This also brings the mirror up to date.
		return ledger.Room{}, refusal
	}
	r, held := s.mirror.Room(id)
	if !held {
		return r, refusalOf(id, room.ErrEnded)
	}
	return r, holder(ctx).unwelcome(&r)
}

func (s *server) renew(ctx context.Context, in *inRoomBody[api.TokenRequest]) (*output[api.Token], error) {
	who, user := in.Body.Speaker, cmp.Or(in.Body.User, room.User{ID: in.Body.Viewer})
	switch err := user.Validate(); {
	case err != nil:
		return nil, reply(badInput(err))
	case in.Body.Viewer != "" && in.Body.Viewer != user.ID:
		return nil, reply(refuse(api.BadRequest, "viewer is another name for the user's id; send only user"))
	case user.ID != "" && who != room.Nobody:
		return nil, reply(refuse(api.BadRequest, "a speaker keeps the user of their invitation or ask; send only speaker, or only user"))
	}
	if refusal := holder(ctx).name(user); refusal != nil {
		return nil, reply(refusal)
	}
	r, refusal := s.lookUpDetails(ctx, in.Room)
	made := token.Speaker(in.Room, who)
	switch made.User = user; {
	case refusal != nil:
	case r.Seats.Bans(user.ID):
		refusal = refusalOf(in.Room, room.ErrBanned)
	case who != room.Nobody && !r.Seats.Knows(who):
		refusal = refusalOf(in.Room, room.ErrNotInvited)
	case who != room.Nobody:
		made.User = r.Details.User(who)
		if made.Maker, refusal = holder(ctx).speakFor(who, &r); refusal == nil {
			refusal = s.noteOperatorsToken(ctx, &r, who)
		}
	}
	return respond(api.Token{Token: s.signAt(made, s.clock.Now())}, refusal)
}

// checkSubject refuses a change that does not name its subject in a way that its op takes.
func checkSubject(c *api.SeatChange) *api.Error {
	hasSpeaker, hasUser := c.Speaker != room.Nobody, c.User != ""
	switch {
	case c.Op == room.BanUser || c.Op == room.Demote:
		if hasSpeaker == hasUser {
			return refuse(api.BadRequest, "%s takes either a user or a speaker", c.Op)
		}
	case c.Op == room.UnbanUser:
		if hasSpeaker || !hasUser {
			return refuse(api.BadRequest, "unban takes a user, and no speaker")
		}
	case hasUser:
		return refuse(api.BadRequest, "only ban, unban and demote take a user; %s takes a speaker", c.Op)
	case !hasSpeaker && (c.Op == room.Promote || c.Op == room.HandOver):
		return refuse(api.BadRequest, "%s takes a speaker", c.Op)
	}
	return nil
}

// changeIn returns what r asks of a room. The operator's own seat is that of whoever is the host by then.
func (r *Request) changeIn(seats *room.Seats) room.Change {
	c := r.Change
	if c.Operator && r.OwnSeat {
		c.Speaker = seats.HostNow()
	}
	if c.Operator && c.By != room.Nobody {
		c.By = seats.HostNow()
	}
	return c
}

// concerned returns the speakers whose users are needed to decide a room's requests.
func concerned(seats *room.Seats, requests []*Request) (speakers []room.Speaker) {
	for _, r := range requests {
		speakers = append(speakers, seats.Concerns(new(r.changeIn(seats)))...)
	}
	slices.Sort(speakers)
	return slices.Compact(speakers)
}

// enrol adds to the room's list of participants a user who takes a seat for the first time, or a new host.
func (u *update) enrol(e *room.Event, next *room.Seats) {
	u.enrolName(e)
	if e.Op == room.HandOver {
		u.Participants.Merge(next.HostNews())
	}
	if e.Op != room.Join || e.User.ID == "" || u.Seats.HasJoined(e.Speaker) || u.Tally.ParticipantBytes >= 2*maxParticipantBytes {
		return
	}
	user := e.User
	if u.Tally.ParticipantBytes >= maxParticipantBytes {
		user = user.Brief()
	}
	text, _ := json.Marshal(user) // It has only strings.
	u.Tally.ParticipantBytes += len(text)
	u.Participants.Merge(room.Participants{Users: map[room.Speaker]room.User{e.Speaker: user}})
}

const (
	// userSaveInterval is how often a node saves users' metadata, so that all of that time share a pack.
	userSaveInterval = time.Second
	// userSavePatience is how long it tries for.
	userSavePatience = time.Minute
)

// saveUser gives the stores the metadata of a user who has taken a seat, so that their track has it after a recovery.
// No join waits for that.
func (s *server) saveUser(ctx context.Context, id room.ID, who room.Speaker, user room.User) {
	ctx, cancel := context.WithTimeout(ctx, userSavePatience)
	defer cancel()
	for clock.Sleep(ctx, time.Until(time.Now().Truncate(userSaveInterval).Add(userSaveInterval))) {
		if s.registerAccess(ctx, id, room.Participants{Users: map[room.Speaker]room.User{who: user}}) == nil {
			return
		}
	}
}
