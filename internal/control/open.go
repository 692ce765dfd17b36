package control

import (
	"cmp"
	"context"
	"net/http"

	"kiteline.dev/kiteline/internal/control/federation"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/catalog"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

func (s *server) createRoom(ctx context.Context, in *struct {
	Keyed
	InCell
	Body *api.NewRoom
},
) (*output[api.CreatedRoom], error) {
	key, ask := in.key(), cmp.Or(in.Body, &api.NewRoom{})
	only, refusal := s.checkOpening(ctx, ask, in.Cell)
	if refusal != nil {
		return nil, reply(refusal)
	}
	if only.ID == s.cells.Directory().Self {
		epoch := federation.EpochOf(ctx)
		if !forwarded(ctx) && in.Cell == "" && in.Key != "" {
			var err error
			if epoch, err = s.cells.CheckAlone(ctx, in.Key); err != nil {
				return nil, reply(api.AsRefusal(err))
			}
		}
		return respond(s.openKeyed(ctx, key, ask, epoch))
	}
	request := s.openingRequest(ctx, http.MethodPost, "/v1/rooms", ask)
	request.Header.Set(api.KeyHeader, key)
	if in.Cell != "" { // The cell gives each key one answer, so no other needs to be asked.
		created, err := federation.Ask[api.CreatedRoom](ctx, s.cells, only, request)
		return respond(created, api.AsRefusal(err))
	}
	created, err := s.cells.Open(ctx, federation.Opening{Key: in.Key, Ask: *ask, Request: request})
	return respond(created, api.AsRefusal(err))
}

func (s *server) openKeyed(ctx context.Context, key string, ask *api.NewRoom, epoch ledger.KeyEpoch) (api.CreatedRoom, *api.Error) {
	ids, err := s.idsOf(ctx, key)
	var opened room.ID
	if err == nil {
		opened, err = s.firstOpened(ctx, ids[1:])
	}
	if err != nil {
		return api.CreatedRoom{}, refuse(api.Unavailable, "%v", err)
	}
	if ids[0].Cell() == "" { // A node that has heard of another cell would give the key another id.
		epoch = ledger.Alone
	}
	return s.openHere(ctx, &Request{Room: cmp.Or(opened, ids[0]), Open: ask, Epoch: epoch})
}

// openHere opens a room in this cell, or finds it open.
func (s *server) openHere(ctx context.Context, r *Request) (api.CreatedRoom, *api.Error) {
	if refusal := s.open(ctx, r); refusal != nil {
		return api.CreatedRoom{}, refusal
	}
	if err := s.register(ctx, r.Room, r.Placement.FirstHead()); err != nil {
		return api.CreatedRoom{}, refuse(api.Unavailable, "%v; ask again with the same %s", err, api.KeyHeader)
	}
	described := s.describe(ledger.Room{ID: r.Room, Placement: r.Placement})
	described.Metadata, described.Rehearsal = r.Open.Metadata, r.Open.Rehearsal
	host, audience := s.sign(r.Room, room.Host, r.Open.Host), s.sign(r.Room, room.Nobody, room.User{})
	return api.CreatedRoom{Room: described, HostToken: host, AudienceToken: audience, Sites: *s.signals.sites.Load()}, nil
}

// idsOf returns the id that an idempotency key gives a new room in this cell, and then those that it gave before:
// when the cell's ids did not name it, and in ledgers that were lost. The id follows from the key, so all its tries open one room.
func (s *server) idsOf(ctx context.Context, key string) (ids []room.ID, _ error) {
	salts, err := s.roomIDSalts(ctx)
	if err != nil {
		return nil, err
	}
	name, d := s.cells.Name(), s.cells.Directory()
	for _, bare := range salts.BareIDs(key) {
		switch {
		case name == room.DefaultCell && len(d.Cells) <= 1 && len(ids) == 0:
			ids = append(ids, bare)
		case d.Own().HasBareIDs():
			ids = append(ids, bare.In(name), bare)
		default:
			ids = append(ids, bare.In(name))
		}
	}
	return ids, nil
}

// firstOpened returns the first of the rooms that was ever opened, or "".
func (s *server) firstOpened(ctx context.Context, ids []room.ID) (room.ID, error) {
	if len(ids) == 0 {
		return "", nil
	}
	statuses, err := s.catalog.Statuses(ctx, s.ledger, ids)
	for i, status := range statuses {
		if status != catalog.Unknown {
			return ids[i], nil
		}
	}
	return "", err
}

// hasOpened reports whether an idempotency key has ever opened a room in this cell.
func (s *server) hasOpened(ctx context.Context, key string) (bool, error) {
	ids, err := s.idsOf(ctx, key)
	if err != nil {
		return false, err
	}
	opened, err := s.firstOpened(ctx, ids)
	return opened != "", err
}

func (s *server) isKnown(ctx context.Context, id room.ID) (bool, error) {
	status, err := s.statusOf(ctx, id)
	return status != catalog.Unknown, err
}

// roomIDSalts reads the salts once.
func (s *server) roomIDSalts(ctx context.Context) (ledger.Salts, error) {
	if salts := s.salts.Load(); salts != nil {
		return *salts, nil
	}
	salts, err := ledger.RoomIDSalts(ctx, s.ledger, s.secret.Key(ledger.FirstSaltPurpose))
	if err == nil {
		s.salts.Store(&salts)
	}
	return salts, err
}
